# A machine from staging finalized production's upgrade

**Found by** an independent test of upgrades, by a model.

**How it showed.** After an empty machine had moved over, `ebb upgrade` of one cluster moved them all, and `--rollback` was refused.

**Cause.** The home's `releases/upgrade.json` named no installation. The agent followed it and reported it, and the orchestrator took its higher serial.

**Fix.** The upgrade's record is [signed](../signed-records.md) like the others. That alone would leave the host running staging's program, so `ebb agent` also renames the note when its token is of
another installation. It renames it back if the host returns before it has enrolled. A home with such a note can't have a host of one installation and a controller of another, and a new installation sets the note aside.

**Tests.** `regressions/operator/moved_machine_finalizes_an_upgrade.py`, `reused_home_keeps_its_upgrade.py` beside it, and `forgeries.rs` among the orchestrator's core tests.
