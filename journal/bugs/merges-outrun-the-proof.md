# Merges can still outrun a removal's proof

**Found by** a run of every regression script, at a load average of over 100.

**How it shows.** `merges_outrun_the_proof` caps reads at 15 MB/s, and overwrites 7.4 MB/s on each member. The removal takes about a minute, and has taken over 100 s. Writes get `OOM`, and stall for 5 to 10 s.
The data is safe. 0.4.0 took 33 s, with no stall.

**Cause.** Every new table is [read back](new-table-lands-on-old-bad-sectors.md). Flushes take 7.4 MB/s of the cap, and the merges that hold garbage steady take about as much, so the load alone fills the disk.
The removal adds 300 MB for each member to read, and its comparisons. Garbage then grows until these small disks pass 85%. The coordinators move more shards to even them out, up to three times the bytes in all, and each of those is read too.

**Still open.** Neither [more garbage, nor less, nor a reading that yields](../putting-merges-off.md#garbage) ends the stalls. The disk can't carry this load and a removal, so writes must slow down.
They should do so sooner and evenly, by the room that is left, and not at a fixed share of garbage. Merging an unread tree in place of reading it would also halve the garbage, by arithmetic. Neither was built.

**Two more runs,** at a load of about 400, ended in 83 and 64 s, with stalls of 3.7 and 3.3 s. One member's log shows two separate causes of slow writes. In the removal's first seconds it had under 5% of garbage,
but 117 MiB unflushed, where syncs stop at 120. So the flushes' own reading fell behind, on a cap that it shares with the copies' and the proof's. Only half a minute later did writes pay for 60% of garbage, with at most 161 ms a sync.
A flush that skipped its reading would end the first, and bring back the loss that the reading prevents. So we left it.

**Another attempt,** at a load of 150 to 190, with one run each. Since the extra moves are read too, we tried making none during a removal (`experiments/drain/no-levelling-in-a-removal.patch`).

| | Ends within 100 s | MiB read | `OOM` replies to the checker | Longest stall, s | MiB free in the end |
|---|---|---|---|---|---|
| As it is | No | 6,102 | 508 | 8.6 | 295 |
| No levelling | No | 5,814 | 0 | 8.7 | 843 |

It wasn't kept, since a removal can be held up for days, and a full member must still shed data then. But that run showed why the removal never ends. Its copies were done after 17 s. A survivor, slow from the reading, was then
sidelined and recalled twice. Each time its shards weren't whole, so the exclusion was [renewed](../readings-after-a-wait.md), three times in all, and 1.2 GiB had to be read again. The renewal is what keeps the proof sound. So the thing to try
is not to sideline a member while it reads back for drained leavers. That wasn't built.

**Test.** That script, which is marked as expected to fail, though it mostly passes.
