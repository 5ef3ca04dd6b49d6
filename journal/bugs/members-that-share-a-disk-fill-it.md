# Members that share a disk filled it together (partly open)

**Found by** a test of the fix for full disks, [the floor](../floor-of-free-space.md).

**How it showed.** Three full disks had eight members each, and 128 clients sent `EXPIRE` for values of 8 MB. A disk stayed at 0 bytes free, and reads and deletions
of some shards failed, once even after a restart. 0.6.0 refused those `EXPIRE`s.

**The cause.** The free space is the whole disk's, but what is owed to it is known only to each member. So all took the same room, and all passed the floor at once.

**The fix.** The primary of a full shard counts its writes once for each member on the disk. Large values pass the floor only in the member's turn of 250 ms,
so the next member sees them in the free space. No format changes, since the order is that of the disk's existing records.

| Large values pass down to | Compactions | Runs with a disk at 0 | Least free otherwise | Rewrites done |
|---|---|---|---|---|
| 32 MiB, with no turns | At any time | 3 of 3, and shards stopped | | 37 in one |
| 64 MiB | At any time | 1 of 4 | 12 MiB | 184 to 235 |
| 64 MiB | In turns | 3 of 4 | 9 MiB | 69 to 126 |
| 88 MiB | In turns | 0 of 4 | 24 MiB | 9 to 31 |
| **80 MiB** | **At any time** | 0 of 3 | 7 MiB | 29, 301 and 328 |

Reads and deletions worked after the load in all 15 runs with turns. It was a wrong guess that compactions took the last room: making them wait was worse.

**The cost.** Nothing unless a shard is full and its disk is shared. There a large rewrite may wait for a round of turns. If the members' logs keep the disk under
88 MiB free, as in one run of the three, rewrites of 8 MB wait until something is deleted.

**What is left.** Followers and compactions still take room that a neighbor counts on, so a disk may touch 0. Shards that aren't full yet take no turns.
A cure needs claims that all of a disk's members see at once. With so many clients, many rewrites also end `UNCERTAIN` after 30 s, even with one member to a disk,
and some blame an unreachable primary. That wasn't traced.

**The tests.** `a_large_rewrite_on_a_full_disk_that_is_shared_waits_for_its_members_turn`. `regressions/outage/members_that_share_a_disk_fill_it.py` stays marked as
expected to fail, since its margin is thin.
