# Two old coordinators passed over a late replica

**Found by** an independent test of the replication core, by a model.

**How it showed.** Over 100 of 800 keys lost 20 s of writes.

**Cause.** The record of commits went back with the two disks that it should have exposed, and timers then gave up the third.

**Fix.** The quorum [waits for a person](../waiting-for-a-person.md). If that person forgets the zone, only shards with no other sound disk lose writes, as the command warns.

**Test.** `regressions/loss/unaided_restart_trusts_an_old_record.py`.
