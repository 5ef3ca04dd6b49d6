# An old disk passed for current after a start on another disk

Found by an independent test of storage and disks, by a model.

**How it showed.** Two replicas came back on empty disks, and were then put back from snapshots, with no reboot. They counted as two witnesses, and 53
of 400 acknowledged overwrites went back. Putting one snapshot back twice did the same.

**Cause.** A mark remembered one disk. The first sync under a new id wrote over the only record of how far the earlier id had got.

**Fix.** The last mark of every disk that the member has run on is kept, in a second file. A disk that returns is held to its own mark, so a whole one is
still a witness and an old one is not. A disk that is found damaged with no mark is remembered too, and no copy of it passes afterwards.

**The same mistake elsewhere.**
- Each start added its boot to the mark's list of 64, so 64 failed starts pushed out the boot that had last written, and the mark was begun again. Boots
  that left nothing on the disk are now dropped from the list.
- A mark that couldn't be read counted as no mark, and was written over. The start now fails.
- A coordinator or controller removed its mark while its log was in doubt. It now keeps one that exposes an older log and vouches for none. It also
  keeps the file open, since a failure to open it removed it.

**Cost.** One small file for a member that has changed disks. The marks of 02cd9fd are read as they are.

**Tests.** `a_disk_is_held_to_its_mark_...` and `a_backup_does_not_pass_...` in `crates/storage/tests/storage/restarts.rs`, `failed_starts_...` in
`mark.rs`, `a_node_in_doubt_...` in `crates/coordinator/tests/log.rs`, and `regressions/loss/old_disk_after_another.py`.
