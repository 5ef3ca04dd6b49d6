# `status` said that `ebb recover` would lose nothing, and it lost shards

Found by an independent test of the runbook, by a model.

**How it showed.** After a reboot, two coordinators came back empty and one sound host was late. `status` gave its assurance, and following it emptied
13 shards.

**Cause.** The words spoke for every member's data, but the condition looked only at the coordinators.

**Fix.** `status` names late members first. It gives the assurance only if the command's own plan finds that every member has answered, fewer than
three zones have an empty disk, and each shard has a sound copy that reaches its newest log.

**Cost.** While the coordinators wait for a person, each probe of them also asks every member what it holds.

**Tests.** The script, and `status_promises_nothing_...` in `crates/cli/tests/recover.rs`.
