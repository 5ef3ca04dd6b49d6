# Followers pass their floor, down to the last MiB

**Found by** the generator `writes_at_the_limits`, with `SEED=8117`: full disks, and 128 writers of the largest values. It is traced, and still open. One gap beside it is fixed.

**How it showed.** A disk once had 0 MiB free, which the generator rounds down. Deletions worked a second after the load.
It is no rare accident: in 11 more runs the least was 1, 1, 1, 1, 2, 3, 10, 15, 17, 33 and 38 MiB. Deletions worked within 5 s in all of them.
All figures are from debug builds, on tmpfs, with up to six runs side by side and a load average of 100 to 180 on 32 cores.

**Cause.** We sampled each disk's files, and in five runs logged every admission and job. There are two ways down, and [the floor](../floor-of-free-space.md) allows both.

1. *For a moment.* A lone compaction on a short disk may take all but 1 MiB, and small writes are logged beside it. One began with 69 MiB free and needed 68. The room is back a moment after it ends.
2. *For longer.* Shards have 25 to 70 MiB here, and the fullest disk has about 75 MiB free. Primaries on roomier disks go on rewriting, since a follower can't tell them that it is short.
   After 0.6 s, or when it has nothing to free, the follower takes whatever leaves 3 MiB. Four values of 7 or 8 MiB in three seconds left one with no room to compact its larger shards. From then on each rewrite was garbage that stayed.
   It fell from 60 MiB to 3 in 18 s, and small entries later took it under 1. Another disk stayed at 3.5 MiB for the last 12 s of a load.

**Wrong guesses.**
- Copies took no part. The shrink was refused, because the data wouldn't fit, in all 11 runs.
- The lowest samples had no mirrors, and files that were open but unlinked came only after compactions.
- Of about 1,300 compactions, none failed, and none passed its estimate by more than the trace's rounding.

**The attempt.** [`follower-keeps-room-to-compact.patch`](../../experiments/attempts/follower-keeps-room-to-compact.patch) has two variants, for a value that would leave a follower no room to compact that value's shard.

| The follower | Least MiB free in each run | Slowest recovery of deletions |
|---|---|---|
| Takes it, as today, with the fix below | 2, 7, 39 | 1.2 s |
| Turns it away while a job is freeing space | 2, 18, 44 | 0.1 s |
| Always turns it away | 2, 2, 8, 13, 27, 35 | 3.2 s |

Neither shows a sure gain, and neither touches the first way down. Those runs weren't traced. Both hold up the deletions that queue behind the value, so neither was kept.
The last did pass `trimming_lists_fills_full_disks`, `full_follower_and_a_death_stop_reads` and `pipeline_of_deadlines_fills_the_disks_for_good`.

Two more were only weighed. A follower could tell its primaries that it is short, so that they wait before they log. That goes to the cause, but needs a new message.
A lone compaction could leave more than 1 MiB, but then some disks that can free themselves today couldn't.

**The gap that is fixed.** An overdue follower counted running compactions, but not its own running flushes. So it could give a value the room that a flush was writing into. The flush or the log would then meet a full disk.
We found this in the code, and no traced run came to it. The follower now counts those flushes too. The cost is that such a value waits until the flush has ended.

**Tests.** `an_overdue_follower_leaves_a_running_flush_its_room` for that gap. For the rest there is only the seed, which seldom gets under 1 MiB during its load.
