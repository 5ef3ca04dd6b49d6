# Members that share a disk filled it together

**Found by** a test of the fix for full disks, [the floor](../floor-of-free-space.md).

**How it showed.** Three full disks had eight members each, and 128 clients sent `EXPIRE` for values of 8 MB. A disk stayed at 0 bytes free, and reads and deletions
of some shards failed, once even after a restart. 0.6.0 refused those `EXPIRE`s.

**The cause.** The free space is the whole disk's, but what is owed to it is known only to each member. So all took the same room, and all passed the floor at once.

**The first fix: turns.** The primary of a full shard counted its writes once for each member on the disk. Large values passed the floor only in the member's turn
of 250 ms, so that the next member saw them in the free space.

| Large values pass down to | Compactions | Runs with a disk at 0 | Least free otherwise | Rewrites done |
|---|---|---|---|---|
| 32 MiB, with no turns | At any time | 3 of 3, and shards stopped | | 37 in one |
| 64 MiB | At any time | 1 of 4 | 12 MiB | 184 to 235 |
| 64 MiB | In turns | 3 of 4 | 9 MiB | 69 to 126 |
| 88 MiB | In turns | 0 of 4 | 24 MiB | 9 to 31 |
| **80 MiB** | **At any time** | 0 of 3 | 7 MiB | 29, 301 and 328 |

Reads and deletions worked after the load in all 15 runs with turns. It was a wrong guess that compactions took the last room: making them wait was worse.

Followers and compactions still took room that a neighbor counted on, shards that weren't full yet took no turns, and the fixed 48 MiB [stopped small pops](shared-full-disk-stops-small-pops.md).

**The fix: claims.** They replace the turns. Each member writes what it owes into a file in the machine's memory, and counts what the others owe. Before a large value or a job it
claims first, then reads the others' claims, and then measures the disk, so of two rivals at least one sees the other. A claim has three parts, since they don't all bind everyone:

| Part | Who counts it | Why |
|---|---|---|
| The log and its mirror | Everyone | It is about to be written |
| Unflushed entries | All floors, and a primary that passes one | An overdue follower that waited for a flush would hold up deletions. The first 2 MiB are left out, since a resting store keeps them |
| Running jobs | Everyone, in place of the room to compact | That room comes back. If it were added, light writes would wait for a neighbor's compaction |

| Runs, alternated for the first three | Least free, MiB | Rewrites done in 25 s |
|---|---|---|
| Turns, release build | 13, 0, 0 | 45, 62, 37 |
| Claims, debug build | 31, 31, 37, 31, 38, 34, 38 | 122, 23, 19, 21, 13, 23, 33 |

The load average was about 200 on 32 cores, and the builds differ, so the last column can't say whether claims slow rewrites down.

Two options weren't built. A lock would let a frozen member stop the others. Claims made with `fallocate` would look like data to the coordinators, who would refuse writes early.

**The cost.** With over 8 GiB free, or alone on its disk, a member exchanges no claims. Otherwise each measurement takes three more system calls, and a large value four.
A member of 0.6.0 makes no claims, and never reads the file.

**What is left.** Rewrites of 8 MB wait while under about 85 MiB are free, since other disks' primaries send as much at the same time. With so many clients, most rewrites
end `UNCERTAIN` after 30 s, even with one member to a disk, and some blame an unreachable primary. That wasn't traced.
Under that load, debug builds failed `new_members_logs_fill_the_disk` in 4 of 5 runs with claims, and in 3 of 3 without. Each time a round took over its 30 s,
and a batch or two ended `UNCERTAIN`, with over 260 MiB free. That is the script's clock, and not a lack of room: it resends such a batch only in a round's first 30 s.
Three later runs passed, at a load average of 180 to 370, with all cores, with two and with one. Their rounds took 11 to 27 s. On one core each member's thread for requests ran for 2.3 s in all, and waited for a processor for 85 s.
No write got `OOM`, and at least 220 MiB were free after each round.

**The tests.** `room_on_a_shared_disk_goes_to_the_member_that_claims_it_first`, `a_flush_on_a_short_disk_waits_for_the_room_that_another_members_job_has_claimed`, and
`regressions/outage/members_that_share_a_disk_fill_it.py`.
