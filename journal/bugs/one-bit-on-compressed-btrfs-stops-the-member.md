# One bit on compressed btrfs stopped a member for good

**Found by** an independent test of disks and storage, by a model.

**How it showed.** The member exited with an I/O error at each start, beside a sound mirror.

**Cause.** Btrfs fails a whole compressed extent, which is twice the blocks that a start allowed.

**Fix.** That of [the wide stretch](wide-bad-stretch-costs-the-whole-copy.md).

**Cost.** Nothing more.

**Test.** The same, and the script of this name.
