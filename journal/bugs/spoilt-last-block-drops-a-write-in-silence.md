# Two spoilt last frames beside a lost disk undid a write

Found by an independent test of disks and storage, by a model.

**How it showed.** After a power cut on ext4, a key had its earlier value, and `status` said safe.

**Cause.** Both frames passed for torn writes, and two rebooted replicas were enough beside an empty third.

**Fix.** [They are no longer enough](../only-a-person-gives-up-a-replica.md). The same frame spoilt on all three still passes for a tear.

**Cost.** A disk that is lost in a power cut calls for `ebb recover`.

**Tests.** `two_sound_disks_wait_beside_an_empty_one_since_nothing_tells_them_from_old_ones`, and the script of this name.
