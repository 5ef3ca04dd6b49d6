# Restored keys expired up to a second early

**Found by** an independent check of clients' histories, by a model.

**How it showed.** After five failovers over links of 100 ms, 30 of 30 keys with `PX` went 0.73 s early in a restored cluster.

**Cause.** Each failover loses a round trip of the shard's time. Its offset to Unix time, by which a backup dates keys, rises only once the lag passes a second.

**Fix.** When a key gets a time to live, the shard's clock record notes the lag, if that has grown by over 10 ms. Backups and both kinds of export add it.
It is stored as a negative `jumped_at`, which no earlier record has, so the record's layout in logs, manifests and copies stays. That waits for format 2.

**Set aside.** The first was drafted but never run, and the second only reasoned about.

- Measuring the lag at each cut. Two exports of the same keys would differ, and `export --from` has nothing to measure.
- Moving the offset at 10 ms. `PEXPIRETIME` would then change with most failovers.

**Cost.** Other keys of such a shard leave it later than their `PEXPIRETIME`, by about a second at most. A key can still leave 10 ms early, and `PEXPIRETIME` itself still omits the lag.
Keys that were written before the upgrade was finalized gain only once their shard has noted a lag.

**Tests.** `a_life_that_began_while_the_shard_lagged_the_time_of_day_is_no_shorter_in_a_backup`, and the script of this name.
