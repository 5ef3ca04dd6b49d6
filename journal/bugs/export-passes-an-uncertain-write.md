# An export had a later write without an earlier uncertain one

**Found by** an independent check of recorded histories, by a model. A tester, also a model, reproduced and traced it.

**How it showed.** A client's write got `UNCERTAIN`, and its next, to another shard, got `OK`. An export then had only the second, and the cluster ended with both.
It first showed once in 799,000 operations on 43638041, with two disks stalled. With followers whose syncs take 4 s, and that lead no shard, it showed in 3 of 4 runs on 91919c92, and 2 of 2 on 200e88c9.

**Cause.** An export held each shard at its last commit, where its tree is. That left out an entry that was logged, but whose gateway had given it up. The round that confirms a cut needs no disk, so it passed.
Backups held at the log's end. The simulator's check of a cut accepts any entry between the two.

**Fix.** Every cut holds at the log's end, and is confirmed only once that entry is committed. For an export, the member lays the uncommitted entries over the tree that it takes.
No message changes. During an upgrade, a primary of 0.4.0 still holds at its commit.

Two other fixes weren't built. Taking the tree once the log's end commits would hold later writes until it was taken. Refusing a cut that has old uncommitted entries would rest on a timer.

**Cost.** Like a backup's cut, an export's is void if a write in flight takes over a second more to commit. It tries for 10 s, and then exits 1, as it did in 1 of 4 runs with those slow disks. The other three had both writes. The member indexes the writes in flight during the hold.

**What is left.** Neither of these has been reproduced.

- From the code: shards are held up to 0.5 s apart. A delayed write could be logged just after its shard's hold and be given up at once, and the client's next could precede another shard's hold. Backups share this.
- In the runs of the first sighting, one `PTTL` was at least 11 ms low after every process was killed. About 500,000 more reads under kills didn't repeat it, and it isn't traced.

**Tests.** `a_cut_has_an_uncertain_write_that_is_logged_and_waits_for_its_commit`, `an_export_through_an_uncommitted_entry_has_the_writes_up_to_it_and_commits_none`, and `regressions/wrong/export_passes_an_uncertain_write.py`.
