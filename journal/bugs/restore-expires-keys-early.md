# Restored keys expire up to a second early

**Found by** an independent check of clients' histories, by a model.

**How it shows.** After five failovers over links of 100 ms, 30 of 30 keys with `PX` went 0.73 s early in a restored cluster.

**Cause.** Each failover loses a round trip of the shard's time. Its offset to Unix time, by which a backup dates keys, rises only once the lag passes a second.

**Open.** No fix has been tried.

**Test.** The script of this name, which is expected to fail.
