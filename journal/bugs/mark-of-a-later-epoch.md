# A mark from a later epoch exposed no old disk, and stopped its shard much later

**Found by** an independent test of restoring, by a model.

**How it showed.** A home was put back from a backup, and four of its five hosts had rebooted. All 500 keys went back and `status` said safe, though the fifth member's marks named the
lost commits. And a destroyed cluster that had been restored ran well, until a plain deletion of every pod stopped 3 to 12 of its 32 shards.

**Cause.** A marked commit counted only while its epoch was the active one. A later one was ignored, and acted only when the restored history reached that number. In the second
case the mark was on a host that the cluster had left before it was destroyed.

**Fix.** A member registers with its marked commits. One from an epoch that the map never proposed shows that the map is old, as such an entry in a log does, and the
shards wait for `ebb recover`. That goes on from a higher epoch than any mark. An agent also drops a cluster's marks when it sees it destroyed, with or without a folder.

**Cost.** About 12 bytes for each shard in a registration. If such a host was away when the cluster was destroyed, a restored backup needs one `ebb recover`, which loses nothing that it has.

**Two follow-ups,** found by an independent test of this fix, by a model. A host kept the marks if a leaver's folder was still to be removed when the cluster was destroyed, since only
the destruction's own tombstones clear them. The agent now leaves the marks only to those (`destruction_in_a_removal_keeps_marks.py`).

The other needed [stamps](../stamps.md). A restored cluster that grows onto a host with marks from the lost history gives the new member the lost one's number, and so its marks. The shards then wait for `ebb recover`
at their next change of epoch, and `status` says meanwhile that they take no writes. Dropping those marks was rejected, since they are true evidence that writes were lost, and an agent can't
tell a new volume from a wiped one. A restored home now starts in a new lineage, whose epochs are above every such mark (`growth_of_a_restored_cluster_waits_for_recover.py`).

**Tests.** `one_high_water_mark_of_a_later_epoch_exposes_a_whole_cluster_of_old_disks` in the director's model, `later_epochs_mark_exposes_nothing.py` and `restored_cluster_sticks_at_a_later_restart.py`.
