# An upgrade from 0.4.0 brought destroyed members back into the map

**Found by** an independent test of upgrades, by a model.

**How it showed.** A cluster that had shrunk under 0.4.0 was upgraded with no fault. Its destroyed members were in the map again, as down, and writes stopped for 3 to 21 s. No write was lost.

**Cause.** [Our own fix](death-as-a-shrink-ends-stops-writes.md) changed who is named a noter, and when a proof is refused, inside the map's `apply`. A restart replays the coordinators' log, so retirements that 0.4.0 had committed were now refused. Our tests of upgrades had no finished shrink in that log.

**Fix.** The old steps have their old rules again. The new rules belong to two new steps, which a leader proposes only after `--finalize`. Asking for the format inside `apply` wouldn't do, since a later restart replays the same entries. We read every other change to `apply` since 0.4.0. They differ only in the record of commits and comparisons, and in what a split hands on, which a recovery reads.

**Cost.** Until the upgrade is finalized, a zone that drops just after a proof [stops reads](zone-drops-at-the-proof-and-reads-stop.md), as in 0.4.0.

**Tests.** `outage/upgrade_brings_destroyed_members_back`, which failed 6 times of 6 before the fix, and `the_steps_of_format_1_are_replayed_by_its_rules`.
