# A rebuild from a stand-in's log filled memory and the disk

Found by an independent test of the replication core, by a model.

**How it showed.** Stand-ins had logged 400 MiB for a host that was away when two other zones lost their disks. The returning member took up to 1.9 GiB,
small disks filled for good, and `status` said that no full copy connected to the latest log and advised `ebb recover`.

**Cause.** A candidate committed nothing that it fetched, so none of it could be flushed, and each flush logged it all again. It fetched for all
its shards at once, as fast as the network allowed. The coordinators took the long wait, or one answer that was 200 ms late, for an unfit primary.

**Fix.** Before each fetch a candidate commits what its source had committed, as far as the two logs are one. A rebuild syncs each batch before it asks for the next,
and a member rebuilds 8 shards at a time. It reports that it is getting further, and the proposal's time runs from the last such report.

**Cost.** A sync for each MiB of a rebuilt shard's log. An ordinary failover, which fetches one batch at most, waits for no turn and no sync.

**Tests.** `a_rebuild_from_a_long_log_...` in `crates/replication/tests/stories.rs`, and `regressions/outage/rebuild_from_long_stand_in_log.py`.
