# A host that missed the upgrade never caught up

**Found by** a model's independent test of backups and upgrades.

**How it showed.** Once a spec had `maxP99`, a host of 0.5.0 rejoined 30 times a second, counted as ready, and ran no member. An absent control machine's endpoint stayed old too.

**Cause.** Each learns of an upgrade from its whole watch, which it could no longer parse.

**Fix.** A process that can't write the committed format [is shown only the upgrade](../machines-that-missed-an-upgrade.md), and its host counts as down.

**Cost.** A header in each call to the orchestrator.

**Tests.** `host_that_missed_the_upgrade_never_catches_up` and `controller_that_missed_the_upgrade_keeps_its_old_endpoint`.
