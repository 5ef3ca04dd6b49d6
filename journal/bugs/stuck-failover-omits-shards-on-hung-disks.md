# `status` doesn't say that shards on hung disks wait for the coordinators (open)

**Found by** an independent test of the fixes to `status`, by a model.

**How it shows.** Two of three coordinators' disks are frozen, and 9 of 12 shards take no writes. Blockers name the disks, but none says that the failover can't be committed.

**Likely cause,** by reading. That blocker leaves out shards that the map has at rest, as these are. No fix was tried.

**Test.** The script of this name, which is expected to fail.
