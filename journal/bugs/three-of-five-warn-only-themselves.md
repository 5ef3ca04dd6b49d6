# Three replicas of five members kept the only evidence against their own disks

Found by an independent test of the replication core, by a model.

**How it showed.** They served for 30 s while cut off. Two came back old and one empty, and about 296 writes were gone with no warning.

**Cause.** The wait rested on notes that most members had, and these three were most.

**Fix.** The wait [rests on no note](../only-a-person-gives-up-a-replica.md). That also ends the loss of the last 1 to 5 s, and the one after a host's folder is made anew without its marks.

**Cost.** A disk that is lost in a power cut calls for `ebb recover`.

**Tests.** `no_case_loses_a_write_and_none_waits_without_need`, and the script of this name, which now allows no loss.
