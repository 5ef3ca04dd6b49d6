# Reads from replicas leave their pipeline

**Found by** an independent test of stock clients, by a model. 51 of 300 `GET`s missed the `SET` before them.

**Cause.** redis-py sent them to standbys.

**Fix.** After `READONLY`, a map has replicas only for slot 0, so that the client still knows where to load maps. A standby redirects or refuses reads of that slot.

**Test.** The script `standby_reads_leave_their_pipeline`.
