# Seeds in which the simulator asked too much

**Found by** the simulator at 689a3edf, which a model ran.

## An older value that was announced (920009394)

The check said that a key was at count 7, though a copy with 8 was left. None was. All three trees were damaged, their logs were trimmed, and a retired member's copy ended at 7. `ebb recover` said that it would take older values from there.

The floor of 8 was what clients had been shown, which the check kept together with what the copies held. They are now apart, and announcing an older value lifts only the first. With that change the seed gives the same reply, and passes. The [fix to copies](copy-of-an-idle-shard-never-ends.md) gives it another story, so no test keeps it.

## A forgotten member that runs again (920004343)

Some keys were damaged on every replica, and sound only on two members that had been removed. A lost store started those again, and the coordinators refused their sessions. `status` named `ebb recover`. But `needs_salvage` takes any running member to be in service, so the simulated person never ran it. In a trial where the person did, nothing was lost and the cluster converged.

The check is unchanged, since there was no time to test a rule that is as strict about recalled members. The seed fails at 6f9c3e53 too, and has another story now.

## A host that is spared before there are shards (920016140)

A cluster of three members was still being created, and had no shards. Host b-1 was in maintenance and cut off, and was called safe to stop, though that leaves two zones. By the code, a member that is down and has no replica counts as replaced if no shard is short of copies, which is true of no shards at all.

Stopping that host loses nothing, but the creation waits for it. So the check was right, and since 0.6.1 a member counts as replaced only in a cluster that has shards. `a_new_clusters_third_zone_is_not_spared_while_its_member_is_cut_off` keeps the seed.

## A database that was rightly called down (270123746)

A later sweep of 50,000 seeds failed in one: "for 9 s, status has wrongly said that the database is down". The first guess was a report that lagged. It wasn't. Three of the five coordinators lost power seven times in those 9 s. At each of the seven questions, those three were off or followed no leader, so `status` was right.

The check took the database to be up whenever some member believed that it led. A leader believes so for up to 2 s after its majority has gone, and member 1 was elected again between the questions. The check now asks for a leader that a majority follows. The seed then passes, and a `status` that is made to say "down" always is still caught, in 33 seeds of 40.

## Old entries that a split had judged again (1799570131)

At 4ab60a8b the check said that member 3 "commits entry 6 of shard 2 from epoch 1", in place of a later epoch's. It had committed nothing. It was given up while frozen, and on waking it appended the recovery's abandoned proposal to its old log, and then split. The check began the new shard at entry 0, and so judged the parent's old entries again, now that the log ended in the recovery's era.

A new shard now begins where its parent had been judged to. Each of those entries was judged for both halves when it was committed, so none is left out. The seed then passes: member 3 gets a fresh copy before it leads the shard. `a_given_up_member_that_splits_as_it_wakes_commits_nothing_anew` keeps it. A restart still has a member's whole log judged again, so one at that moment could raise the same false alarm.

## A hold that had run out before a lost store (1799620348, with `--limits`)

The check said that a member went 0.4 s into its hold of 8 s. It had been drained for 45 s. The cluster was paused and its store lost, so the ledger named no leaver. One request then spared another drained member, and the next
asked for it again, while the pause kept it excluded and empty. The check took that one for a new leaver, and began everyone's hold anew at its second record.

Such a member's hold now counts from when the database began to show it as drained. Our first correction gave it no promise at all, which a second reader found too loose.

## Writes that a lone stand-in's log rightly stopped (1802001893)

One of 2,000 seeds failed with "the disk is nearly full", which the check never allowed. No copy had filled a disk. A zone's other member was down, the one that stood in had no more room than the shard's size, and values of 100 kB soon made its log half as large as
the shard. [The manual says](../../docs/capacity.md#room-that-is-kept-free) that such a shard refuses new data, and that rule is newer than the check.

The check now allows a refusal only if each member and each shard that it names had such a log, on such a disk, within the last 3 s. It goes by the members' reports and the simulated disks, and doesn't ask whether another member could have stood in.
The check that no copy fills a disk is unchanged. `a_lone_stand_ins_long_log_stops_writes_only_while_its_disk_is_cramped` keeps the seed.

## A file that a rollout never applied (1803000186, with `--sizes`)

The check said that a file with 9 members was ignored, though the last one applied had 6. That one never was. It had the size that the autoscaler had chosen, and came in a rollout, which [gave way](../../docs/rollouts.md) to someone's edit.
The check knew a step's end only by its no longer waiting, and the size was the file's either way. It now takes a skipped step to have asked for nothing, so a change of size by such a step fails too.
Our first correction left out a step that is cancelled before its turn, which seed 1805000137 then showed. `the_file_of_a_skipped_step_is_not_the_last_applied` keeps both seeds.

A model that didn't write that change read it. The old check was wrong by the manual, but the new one is looser than it need be: it doesn't ask whether another member could stand in, and
a former stand-in can stay excused for the rest of a run. Neither is mended.
