# Two kinds of trial of snapshots still took production's backup

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** A restore gave a drill's data, though every control machine was started with `--from-copy`. One trial had three of them, and the other a store that hosts filled later.

**Cause.** Snapshots keep their stamps and need no recovery. The flag disowned only the clusters that a lone control machine's store had while the command ran.

**Fix.** The command leaves a note in the home, and the store [remembers that it is a copy](../a-store-knows-that-it-is-a-copy.md) before it hears any host.

**Cost.** A new leader makes one more round trip to most controllers before hosts can join.

**Tests.** `crates/orchestrator/tests/core/copies.rs`, `a_note_counts_unless_most_controllers_deny_it`, and the scripts `snapshot_of_three_controllers_takes_productions_backup` and
`snapshot_with_a_lost_store_takes_productions_backup`.
