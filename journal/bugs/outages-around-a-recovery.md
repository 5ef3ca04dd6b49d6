# Outages around a creation or a recovery

**Found by** a review of the journal, by a model. The first four are open. Each waits safely, and says why.

| Outage | What we tried | Result |
|---|---|---|
| [A power cut during creation](power-cut-during-creation.md), with two zones away | Letting the sole voter do without two zones | It leads. But so does an old log beside a quorum that had grown, and `the_seeds_old_log_waits_for_a_silent_member_...` fails |
| [A power cut just after `ebb recover`](reboot-beside-lost-disks.md) | Not taking members' shards as a sign that the quorum had grown | It leads. But so does an old log, and `a_member_with_shards_stops_the_seed_...` fails |
| [No writes after a recovery with a zone gone](recovery-writes-under-one-coordinator.md) | Nothing new. An earlier release took those writes | The guarantee of zone spread rules them out. `recovery_with_a_zone_gone` demands the wait, and its way out. `recovery_with_a_zone_gone_takes_no_writes` demands the writes, and is expected to fail |
| [A member that slept through two recoveries](old-coordinator-wipes-recovered-quorum.md) stops every shard | Keeping the list of recoveries in the store | [Fixed while the store has it](sleeper-through-two-recoveries.md) |

## A log that grows beside a bad block

We feared that a block that is bad everywhere lets the log fill the disks. In `bad_block_lets_logs_fill_the_disks`, 1,000 MiB of overwrites left at least 560 MiB free on disks of 800 MiB, and `ebb recover` then ended it.
So it was with `--last-copy`. By the code, a copy with holes is passed on, and two full copies cap the log. A shard that can't get a second copy wasn't tried.

A first run had a shard of a quarter of its disk, which is more than the runbook's sizing allows. After the recovery its copies waited for space, and `status` said so.
