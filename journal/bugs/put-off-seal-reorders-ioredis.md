# A seal that waited for arriving clients reordered their writes

**Found by** a model's independent test of [hand-overs that overlap](../overlapping-hand-overs.md). No release had it.

**How it showed.** With a `WATCH` open and two maintenances 0.6 s apart, ioredis's acknowledged writes changed their order in 5 rounds of 9, with no fault. With slow syncs, redis-py got `UNCERTAIN` in 2 rounds of 4.

**Cause,** by reading. The second gateway put its seal off until the first was done. At a cut-off that is just when the redirects leave, so it left the maps at the worst moment.

| Design | Rounds with a reorder | Rounds with redis-py's errors | The three scripts of chained hand-overs |
|---|---|---|---|
| Wait until the first is done | 5 of 9 | 2 of 4 | Pass |
| Wait 1.5 s longer | 1 of 9 | 4 of 4 | Pass |
| **Don't wait** | 0 of 9 | 0 of 4 | Pass |

**Fix.** The wait is gone. It had been added as a precaution, beside the rule that keeps the order. A seal that begins at that very moment by chance may still reorder, as it may in 0.6.0.

**Tests.** `put_off_seal_reorders_a_watching_ioredis` and `put_off_seal_fails_redis_py`.
