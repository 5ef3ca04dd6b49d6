# A mark from a later epoch exposed no old disk, and stopped its shard much later

**Found by** an independent test of restoring, by a model.

**How it showed.** A home was put back from a backup, and four of its five hosts had rebooted. All 500 keys went back and `status` said safe, though the fifth member's marks named the
lost commits. And a destroyed cluster that had been restored ran well, until a plain deletion of every pod stopped 3 to 12 of its 32 shards.

**Cause.** A marked commit counted only while its epoch was the active one. A later one was ignored, and acted only when the restored history reached that number. In the second
case the mark was on a host that the cluster had left before it was destroyed.

**Fix.** A member registers with its marked commits. One from an epoch that the map never proposed shows that the map is old, as such an entry in a log does, and the
shards wait for `ebb recover`. That goes on from a higher epoch than any mark. An agent also drops a cluster's marks when it sees it destroyed, with or without a folder.

**Cost.** About 12 bytes for each shard in a registration. If such a host was away when the cluster was destroyed, a restored backup needs one `ebb recover`, which loses nothing that it has.

**Tests.** `one_mark_of_a_later_epoch_exposes_a_whole_cluster_of_old_disks` in the director's model, `later_epochs_mark_exposes_nothing.py` and `restored_cluster_sticks_at_a_later_restart.py`.
