# An old map opened epochs before the members that knew better had booted

Found by an independent test of the known bugs, by a model.

**How it showed.** Two old coordinators and four members that had been down served 30 stale reads, and took 40 writes.

**Cause.** A leader heard a bare majority, which shared only the two old disks with the majority that had served.

**Fix.** Rebooted replicas wait until the unheard members and any two coordinators together are no more than half of the weight. Members heed that from format 2 on, since an earlier leader would never lift it.

**Cost.** After a power cut, all shards may wait for a few late members, or for `ebb forget`.

**Tests.** The script of this name.
