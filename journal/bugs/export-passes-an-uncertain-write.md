# An export had a later write without an earlier uncertain one

**Found by** an independent check of recorded histories, by a model. A tester, also a model, reproduced and traced it.

**How it showed.** A client's write got `UNCERTAIN`, and its next, to another shard, got `OK`. An export then had only the second, and the cluster ended with both.
It first showed once in 799,000 operations on 43638041, with two disks stalled. With followers whose syncs take 4 s, and that lead no shard, it showed in 3 of 4 runs on 91919c92, and 2 of 2 on 200e88c9.

**Cause.** An export held each shard at its last commit, where its tree is. That left out an entry that was logged, but whose gateway had given it up. The round that confirms a cut needs no disk, so it passed.
Backups held at the log's end. The simulator's check of a cut accepts any entry between the two.

**Fix.** Every cut holds at the log's end, and is confirmed only once that entry is committed. For an export, the member lays the uncommitted entries over the tree that it takes.
No message changes.

Two other fixes weren't built. Taking the tree once the log's end commits would hold later writes until it was taken. Refusing a cut that has old uncommitted entries would rest on a timer.

**Cost.** Like a backup's cut, an export's is void if a write in flight takes over a second more to commit. It tries for 10 s, and then exits 1, as it did in 1 of 4 runs with those slow disks. The other three had both writes. The member indexes the writes in flight during the hold.

## A write that arrives during the hold

Shards are held up to 0.5 s apart. A delayed write could be logged just after its shard's hold and be given up at once, and the client's next could precede another shard's hold. Backups shared this.
It was first read from the code, and then shown on a member's core. It hasn't been seen on real processes.

**Fix.** During a hold, a member refuses each copy whose lifetime ends before the hold's limit. A gateway gives a write up only after its lifetime, so whatever is logged during the hold is still awaited at the cut's instant.
The refusal is that of an expired copy, so no message changes. It ends with the release, which usually comes within a round trip.

That argument needs the instant to come before the limit, and the first patch missed that this wasn't so. An overdue hold was voided only at the next tick, and a release that came before the tick revived it, as after a pause of the member.
The operator's own timeout doesn't help if it is paused between two holds. A late release now voids the cut.

**Cost.** A write in the last half second of its life may be refused while a hold lasts.

**What is left.** In the runs of the first sighting, one `PTTL` was at least 11 ms low after every process was killed. It isn't traced, but fits [a new primary that ran ahead](new-primary-runs-ahead.md).

**Tests.** `a_snapshot_has_an_uncertain_write_that_is_logged_and_waits_for_its_commit`, `an_export_through_an_uncommitted_entry_has_the_writes_up_to_it_and_commits_none`, and `regressions/wrong/export_passes_an_uncertain_write.py`.
For the hold, `a_held_shard_runs_no_write_that_may_be_given_up_before_the_snapshots_instant` and `a_release_after_the_holds_limit_voids_the_snapshot_even_before_the_next_tick`, which both failed before.
