# After an upgrade, a member on a full disk doesn't start

**Found by** an independent test of the fixes to storage, by a model. It ended once a few KiB were freed.

**Cause.** The first start rewrites the volume's `identity` in the new format, and adds a spare. Each needs a free block. The format must be raised before the log is
written, or the last release would spoil that log.

**Fix.** The file is overwritten in place, since it is shorter than a sector. A spare that doesn't fit waits for a later start.

**Cost.** Until then the volume has one identity file, as it had in the last release.

**Test.** `an_earlier_releases_identity_is_taken_and_raised_so_that_it_refuses_the_volume`, and the script of this name.
