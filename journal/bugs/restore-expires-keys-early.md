# Restored keys expired up to a second early

**Found by** an independent check of clients' histories, by a model.

**How it showed.** After five failovers over links of 100 ms, 30 of 30 keys with `PX` went 0.73 s early in a restored cluster.

**Cause.** Each failover loses a round trip of the shard's time. Its offset to Unix time, by which a backup dates keys, rises only once the lag passes a second.

**Fix.** When a key gets a time to live, the shard's clock record notes the lag, if that has grown by over 10 ms. Backups and both kinds of export add it.
It is stored as a negative `jumped_at`, which no earlier record has, so the record's layout in logs, manifests and copies stays.

Measuring the lag at each cut was drafted and set aside. Two exports of the same keys would differ, and `export --from` has nothing to measure.

## `PEXPIRETIME` was early too

It left the noted lag out, and was 0.91 s early after five failovers over links of 100 ms.

| Option | Result |
| --- | --- |
| The offset always follows forward at 10 ms, as far as every clock agrees | 0.00 s. But a `PXAT` key's reported deadline moves with most failovers. On paper it can also move with none, when a shard's first readings are slow |
| **The same, but only once a key gets a time to live** | 0.00 s. A shard that only gets Unix times reports them as they were given, until it lags by a second |

Only a key that is dated during a lag gets a wrong answer, so only such a key moves the offset. What some clock denies of the lag is still noted for backups, and the offset makes it up once all agree.

**Cost.** The `PEXPIRETIME` of the shard's other keys moves too, by what their lives really gained. A lagging shard keeps asking up to eight other members for the time, once a second, so that no write waits for them.
`PEXPIRETIME` can still be early by 10 ms, or by the delay of the slowest answer.

## Backups of format 1

Their cuts have no note of a lag, and their snapshots have no digests. A restore adds 1.5 s, the most that is ever noted, to each deadline from such a snapshot.

A key that format 1 dated, in a shard that has had no time to live since, has no note in a later backup either. It leaves with the deadline that its `PEXPIRETIME` gives, which can be a second early. Nothing in its record tells such a shard from one that has only had Unix times.

**Tests.** `a_life_that_began_while_the_shard_lagged_is_no_shorter_in_unix_time`, `the_offset_makes_up_a_lifes_lag_once_every_clock_agrees`, `the_backups_and_exports_of_earlier_releases_load_whole`, and the scripts `restore_expires_keys_early` and `pexpiretime_is_early_after_failovers`.
