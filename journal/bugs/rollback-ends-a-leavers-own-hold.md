# A rollback ends a leaver's own hold (open)

**Found by** a model's independent test of the upgrade from 0.6.0.

**How it shows.** Before the finalize, the spec's hold keeps a leaver. A file takes that key out and shrinks further, and 0.6.1 says that the first leaver keeps its hour. After `ebb upgrade --rollback`, its volume is destroyed within 4 s, on the usual proof.

**Cause.** 0.6.0 has no record of each leaver's limits, so a rollback brings its bug back.

**The fix to try.** A rollback that a person asks for could be refused in that state. One that follows crashes must go ahead, so that closes only a part. Nothing was built, and the manual names the cost.

**Test.** `rollback_ends_a_leavers_own_hold`, which is expected to fail.
