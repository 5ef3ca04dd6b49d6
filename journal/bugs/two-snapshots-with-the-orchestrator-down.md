# With no orchestrator, two snapshots went on beside a third whose host was up

Found by an independent test of the known bugs, by a model, and by seed 9071289.

**How it showed.** Reads were stale after 15 s, and 30 of 30 writes stayed undone.

**Cause.** Going on was the default, and only a running operator asked for the wait.

**Fix.** [Waiting is the default](../only-a-person-gives-up-a-replica.md), and the operator only passes on a person's word.

**Cost.** While the orchestrator is down, nothing but the third's return ends the wait.

**Tests.** That seed in `crates/sim/tests/quick.rs`, and the script of this name.
