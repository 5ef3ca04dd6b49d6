# A disk that 0.6.0 filled sometimes stays full

**Found by** repeated runs of `outage/disks_that_0_6_0_filled_free_themselves`, beside the work on [followers that pass their floor](followers-pass-their-floor.md). It is open, and no fix was tried.

**How it showed.** In 5 of 23 runs, one of the three disks still had 0 MiB free a minute after the deletions. Three of 13 were without that work's fix, and two of 10 were with it.
In four of the five, every key had been deleted. In the other, 127 of 364 deletions were refused for the whole minute, since 12 shards lacked a third replica. No key was lost.
These were debug builds, with up to 14 runs side by side on 32 busy cores.

**What we know.** The three runs whose logs we kept said `the disk is full, and flushes wait until space is freed` 63 to 125 times. So flushes were started, and found no room.
In the worst run the member had 113 MiB of log and no mirror. That is probably the case that [the floor](../floor-of-free-space.md) leaves open, but deleting every key doesn't always end it. We didn't trace it.

**Test.** That script, which is now marked.
