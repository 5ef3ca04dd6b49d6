# After an upgrade, a member on a full disk doesn't start

**Found by** an independent test of the fixes to storage, by a model. **It is open**, and ends once a few KiB are freed.

**Cause.** The first start rewrites the volume's `identity` in the new format, and adds a spare. Each needs a free block. The format must be raised before the log is
written, or the last release would spoil that log.

**A fix to try.** Overwrite the file in place, since it is shorter than a sector, and write the spare later.

**Test.** The script of this name, which is expected to fail.
