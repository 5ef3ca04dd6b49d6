# Subvolumes counted as separate disks

**Found by** a reading of the capacity rules, by a model.

**How it showed.** A dry run admitted three copies of 100 MiB onto three subvolumes of one btrfs, which had room for two.

**Cause.** A disk was known by its device number, and each subvolume or ZFS dataset has its own.

**Fix.** A folder on btrfs is known by its superblock, and one on ZFS by its pool, both from the mount table.

**Cost.** Datasets with quotas of their own are planned as one disk, with the free space of one of them. Each receiver still checks its own. ZFS was tried only on a written
mount table. Two users' installations still don't see each other's claims.

**Tests.** `subvolumes_and_datasets_are_known_by_what_they_share`, and the script of this name, on a real btrfs.
