# One judge of health

**Problem.** Eleven detectors with 68 constants had grown one incident at a time ([failure-detection.md](failure-detection.md), [overload.md](overload.md),
[slow-replicas.md](slow-replicas.md)). They read the same waits and excused one another, and still got the plain cases wrong:

- With no fault injected, a bulk load on 90 machines left 5 shards with one full live copy, and a member was emptied for syncs of 28 ms. Ebb's own back-pressure was timed as disk.
- A flood of reads sidelined 11 of 54 sound members.
- A 150 ms link went unnoticed for 121 s in the audit (seed 209).
- Simulator seeds 3002457 and 3020232 never converged.
- A member was emptied 8 s after it turned slow, whatever it held. A new leader emptied one that was only on trial.

The rules now are in [health.md](../docs/health.md). Figures here are single runs of `experiments/health/run` on 32 cores that other work kept at a load
average of 55 to 105. That makes them a hard test of false verdicts, and a poor one of speed.

## Options

| Option | Verdict |
| --- | --- |
| One more excuse for each case: reads, large values, back-pressure | Not built. It is how the eleven came about |
| Probes of their own: pings, and an empty sync | Not built. They give even evidence, but cost an idle member wake-ups, and a capped disk is quick for a probe |
| The kernel's round-trip times | Not built. They are blind to a slow process, and the simulator has none |
| The host's pressure figures as an excuse | Not built. On a small busy machine they are always high, and would hide every slow disk |
| Act on the worst members up to the budget | Not built. Under overload that changes the epochs of half the shards, for nothing |
| **Members report their load with their waits; one score; act only if all the trouble fits the budget** | Chosen |

## What each mechanism was for, and what covers it now

| Mechanism | It was for | Now |
| --- | --- | --- |
| Silence, tripled when most members are quiet | Freezes; a leader with a bad connection | Kept. Its limit stretches with the median member's lateness, which covers the tripling |
| Suspicion that doubled to 64 s | A member that stalls again and again | A stall keeps it out of that shard for 3 s, and it returns only by catching up. It is no first choice as a stand-in for 20 s |
| Congestion | Failovers feeding an overload | The budget |
| Strain, on top of congestion | Scattered faults that looked like congestion | A fifth of the members fit the budget wherever they are, and patience follows the bystanders' waits |
| Extensions of a proposal's deadline, and their exception for hung disks | Changing primaries in vain | A proposal gets the cluster's patience. It files no complaint, so it needs no exception |
| Hung disks, unless a quarter wait | Two hung followers deposing their primary | A member's report of its own sync is a stall like any other, within the same budget |
| Strikes, and comparing with members as busy | Slow disks and links; hot shards and receivers | The score, net of the member's own load |
| The excuse at 32 MiB/s, and for hot primaries | Bulk loads and hot keys | Reported bytes, throttling and busy time |
| The count of stalls | A lossy link | The same score, whose 20 s of memory span several stalls |
| Trials, probation, and no excuse for the last receiver | Wrong verdicts costing copies; a drain waiting for a slow survivor | Data moves only after the grace that an absent member gets, halved in a drain. Trials remain for emptied members only |
| Stuck and slow receivers | A bad disk holding a drain | The copies' own progress. It picks another receiver, and never marks a member |
| Out of disk | Syncs that hang for lack of space | Not a judgement: a threshold, with the other limits on space |
| The Raft leader's slow disk, 15 s in congestion | Handing over to an heir as slow | It takes the same patience |

Four back-offs stay where they were: the followers' election timeout, a member's search for a newer leader, its tick gap and a primary's probe gap. Each runs in a process that
can't ask the leader, just when the leader is the one that is late, and none gives a verdict on a member. One shared estimator for the first two was weighed. With the leader's factor,
one heartbeat 300 ms late would have added 4 s to the next failover, where it now adds 0.3 s, so it was not built.

| Back-off | It is for | Why the judge can't cover it |
| --- | --- | --- |
| A follower's election timeout | Not replacing a starved leader with one that has more to do | The judge runs in that leader |
| The delay before a member searches | Sparing a late leader a handshake from every member | The same |
| The gap between ticks | Resending less on a starved host | It is work that a member saves, and no verdict |
| The gap between a primary's probes | Not asking every 200 ms about a sync that is only queued | It is an ordinary retransmission timer |

Deleting them was tried, on 32 idle cores. These are single runs of 40 clusters of 90, bulk loaded at once, at three commits up to an hour apart, with other changes between them:

| Back-offs | Marked down | Sidelined | Epoch changes | Moved |
| --- | --- | --- | --- | --- |
| All four, at the first commit | 18 | 13 | 944 | 0 |
| None, at the same commit | 4 | 0 | 136 | 0 |
| Without the search delay and the tick gap, at the second | 99 | 39 | 3,804 | 3 MiB |
| All four, at the third, on a host that withheld more processor time | 813 | 66 | 20,412 | 3 MiB |

No run had a `CLUSTERDOWN` or an `UNCERTAIN`. The longest stall was 7 to 8 s, and 12 s in the last row. The rows get worse with the commits, whatever the back-offs, so either something
else regressed or the hosts differed. `ebb-measure fleet` failed with the code of both of the last two rows, on a cluster whose leader didn't answer for 5 s. Neither cause was found. The back-offs were kept, because what they guard against is a collapse, and the
failover targets are met. The deletions are `experiments/health/no-search-delay.patch` and the commit "Tick on time however late the last tick was". Several runs of each would settle it.

The sidelined members that were looked at, in the third row, had syncs of 1.4 to 2.7 s all in the same half second, against 22 to 60 ms for the median member. So the shared disk stalls
some members before the median has moved. That is not fixed.

## Measured

15 members. The slowdowns and the lost zones are under 25,000 requests a second.

| Story | Before | Now |
| --- | --- | --- |
| 60 ms on one disk, cured 6 s after it is out | Out in 4.0 s, emptied, back after 33 s | Out in 3.0, 3.1 and 3.5 s, back after 5.4 to 6.0 s, nothing copied |
| 150 ms on one link, the same | Out in 3.9 s, emptied, not back after 40 s | Out in 1.9 s, back after 5.9 s, nothing copied |
| 5% of one member's packets held for 200 ms | | Out in 1.9 s, back after 5.9 s, nothing copied |
| A bulk load; a flood of reads; 8 MiB values; a hot key; 512 pipelines on 2 cores | | No verdict and no epoch change in any |
| A zone crashes, 10 s after a bulk load, with 2,000 connections | | Longest write stall 0.50 and 0.23 s |
| A zone freezes, the same | | 1.50 and 1.13 s |

The times to be out include up to 0.45 s that `ebb chaos slow` takes to reach the member. A hiccup of 2 s must change no epoch, so a mild slowness can't be found much sooner. In a fourth run, beside 450
starved members, the disk was out in 4.8 s and back after 21 s.

The leader's time in the model, for 15 members, in a debug build:

| Shards | 5 s at rest | A zone is lost | 5 s with it away | A shrink to 6 |
| --- | --- | --- | --- | --- |
| 1,024 | 2 ms | 9 ms | 113 ms | 0.14 s |
| 4,096 | 8 | 52 | 220 | 0.73 |
| 16,384 | 73 | 250 | 272, and 2,155 before waiting shards took turns | 6.7 |

## What went wrong

**The median was the wrong measure of overload.** Five clusters of 90 were bulk loaded on 4 cores. The old detectors marked 17 members down. The first version of this one
marked 138 down, sidelined 16 and emptied 2. Patience was 20 times the median member's latest wait, and a recording of all heartbeats showed why that failed:

| | Median | 80th percentile | 96th |
| --- | --- | --- | --- |
| Members' latest waits | 20 to 140 ms | 40 to 230 | 130 to 2,000 |
| Their peaks over the last 5 s | 220 to 970 | 560 to 1,700 | 830 to 2,800 |

Starved members are late in turn, so at any moment most look quick. Patience now follows the median of the peaks, and a wait counts toward a score only beyond it. The members that
were sidelined all shared the host of the leaders, whose processes the kernel schedules as one group. Waiting for a core now counts as being busy.

| Code | Marked down | Epoch changes | Moved | Longest stall |
| --- | --- | --- | --- | --- |
| The old, in two runs | 17; 83 | 629; 3,047 | 0; 33 MiB | 4.2; 5.6 s |
| By the latest waits | 138 | 4,390 | 42 MiB | 12.6 s |
| By the peaks | 3 | 136 | 0 | 7.2 s |

Other work on those cores differed from run to run, so only large differences count. Those three members had been silent for the whole limit of 4.8 s, which is now 9.6 s. In one
more run, at a load average of 420 and cut off before its report, three were silent even for that long, and there was no other verdict.

**Seed 209: the guess was right.** With two members in a zone, a member's links are often the only ones between two zones, so their delay was taken for distance. In the model the
old code never finds some of ten members. A member's own links are now never the measure for it, except its own best when it is alone in its zone. Leaving that exception out
failed 13 of 200 runs of the simulator's slow replica, in which a shrink leaves it alone.

Its tests are `a_150_ms_link_is_found_whichever_of_ten_members_has_it` in the model, and `a_member_behind_a_150_ms_link_is_sidelined_and_comes_back_with_no_copy` on real processes.

**The two open seeds were not the detectors' fault,** though switching detectors off had reshuffled them into passing. As a scenario of its own (`--rough`), one shard has to regain a copy while
5% of messages are lost and the rest overtake each other:

| Code | Runs that are still short of a copy after 60 s |
| --- | --- |
| The old | 15 of 40 |
| This module, and a learner with a replica's window | 13 of 400 |
| And a batch of 1 MiB after each gap | 0 of 1,500 |

After a gap, only the first batch is sure to connect, and mending the stream takes two round trips. One batch of 128 KiB was less than the shard logged meanwhile, so no learner ever caught up.
A first version of the scenario only copied the seeds' conditions, and the old code passed 400 runs of it. It takes the loss of a replica as well.
Its test is `a_busy_shard_on_slow_disks_and_a_lossy_network_regains_its_third_copy`.

**A lossy member was let back in too soon.** It had to be quick for 10 s, and as a learner it has few enough links for such a lull. Slowness that comes in short spells now needs 20 s.

**A sidelined member was blamed for its new primary's links.** It had no benefit of the doubt at all, so on a network that was lossy everywhere it was emptied. The end with clearly more slow links now comes first.

**A trial held an operation open.** It counted as a move, and can take 40 s, so one simulator seed ran out of time. The shard is whole without it, and it no longer counts.

**Stall reports were believed one by one,** so the first few of an overload were acted on before the budget was spent: 74 of 256 shards in the model. Those that arrive together are now judged together.

## A sidelined survivor held a shrink for 35 s

On 90 machines ([machines-benchmark.md](machines-benchmark.md)) a receiver was sidelined for answers of 505 ms, 50 s into a shrink whose data had
nearly all moved. It came back at 84 s. The leader's log doesn't show each step, but the rules account for all of it:

| Cause | Change |
| --- | --- |
| Its network was full of Ebb's own copies. Load was taken to explain a wait as long as its bytes take at 512 MiB/s, and these machines manage 130 to 250 | From 64 MiB/s of reads and writes, a member's answers are no evidence. Nor are its syncs, if clients' writes make up that much |
| Any wait over 37 ms (four times the route's quickest link, and 20) started its time again, in a cluster whose p99 was 300 ms | Only a wait at least a quarter as long as the one that put it out counts |
| One short wait at the end made it count as slow now and then, which takes 20 s of calm in place of 5 | One long spell makes it steady for good. It then needs 1 s, plus twice its wait |
| A sidelined member was sent two shards at most, a limit meant for trials. The plan changed twice a second meanwhile | The limit is for trials only |
| Its shards were not whole, so no proof could be made | It is recalled |

**Recall, or vouch from outside the epoch?** A learner could log the nonce and vouch, and no client would wait for it. But the map would have to accept a
retirement on the word of a member that is in no epoch, which is a new stored command and a new safety rule. Leavers that are a shard's third full replica would
have to give way to stand-ins first, and the cluster would still not count as converged. Recalling the member for 5 s needs no new rule: the proof is the
same, with its guard (`FreshProof`). Clients pay its slowness for those 5 s. A member whose waits are over 1 s isn't recalled, and is emptied as before.

The first version looked only at excluded leavers, and failed 3 of 12 runs of the scenario. A leaver that is retired needs a second proof if its pod is slow to stop.

**Letting every member back after 1 s** was tried first. Two members on lossy links then took turns, and weren't both out within 20 s.

**Removing the halved grace in a drain** was tried too. A survivor that takes copies at 10 MiB/s then held the model's drain for 18 s, against under 12.

**The member that was out for 105 s** of the bulk load had been emptied after 18 s, held down for 30 s and tried for 43. A saturated member's grace
now starts again, so load alone empties nobody, and the trial of a member that was steadily slow takes 2 s after its copies.

**Two shards got no new epoch for over two minutes** of that load, under three primaries in turn. A new primary asks for 1 MiB of a better log at a time, gave
the answer up after 200 ms, and ignored it if it came later. So on a link that takes longer it never got any. A late answer is now taken. That this was the
cause on the machines is a guess from their log; the story that shows the fault is in `replication`.

## Faults that more runs found

**A leader hid its own bad link** (2 of 200 runs of the simulator's slow replica). It heard every member late, took that for overload, and so excused any wait
that it could have been blamed for. Members now say by their own clocks how late a heartbeat is, and only that excuses slowness. Lateness on arrival still stretches timeouts.

**A leader with syncs of 1.4 s held a shrink for good** (1 of 300 such runs). Its shards were moved away, but it kept the lead, which is passed on only after 2 s. Every proof then outlived
its ticket. A leader that is the only sidelined voter now passes the lead on as soon as its disk trails. One that is sidelined for its link still leads.

**A network that stalls all over emptied sound members.** The test for it passed with one layout of shards. A slow link was blamed on the end with more trouble, which is
the end with more links, and that member then took the blame for all of them. Its trouble for each link must now stand out from the median member's. These are
140 layouts of 15 to 90 members, for 180 s each, with 0.1 to 1% of heartbeats holding a stall:

| Trouble for each link, over the median | Runs that sidelined | That moved data | Time to find one lossy member of 15, median |
| --- | --- | --- | --- |
| Not compared | 33 | 22 | 9 s |
| 2 | 19 | 2 | 9 s |
| **2.5** | 9 | 0 | 9 s |
| 3 | 3 | 0 | 9 s |

Among four members every other one shares a third of the trouble, so 3 could miss a slow link there.

**A stalled member flapped** where no other could supply its zone. It was let in once it had caught up, and dropped again because the finding lasted 3 s: 116 epochs in the
model, with writes refused half of the time. An epoch that activates now clears the findings against its replicas.

**A shard's messages queue behind those of other shards,** up to 16 MiB for each, so in a bulk load one shard can hear nothing for over 1 s from a member that is at work. While clients'
writes saturate either end, a stall gets 5 s.

## On an idle machine

Single runs on 32 cores with nothing else on them. The zone that is lost has 18 of 90 members, under 150,000 requests a second on 2,000 connections, 10 s after a bulk load.

| Story | Result |
| --- | --- |
| 60 ms on one disk of 15 | Out 2.7 s after the command, back 1.6 s after the cure, nothing copied |
| 150 ms on one link | Out in 2.0 s, back in 2.1 s, nothing copied |
| A zone crashes | Longest write stall 0.40 s, also when it was the leader's |
| The members of the leader's zone freeze | 1.20 s |
| 40 clusters of 90, bulk loaded at once | Done in 35 s. No `CLUSTERDOWN` or `UNCERTAIN`, nothing moved, longest stall 7.1 s. 18 of 3,600 members were marked down and 13 sidelined |

Without two of the back-offs, the leader's zone took 0.35 and 1.26 s. With all four, at 40,000 requests a second and beside other work, it took 0.40 s, and 1.61 and 1.76 s.

Beside other work (a load average of 75 to 85) the disk was out after 3.5 and 3.8 s. A disk is now judged by its latest report alone, so that a spell can count in full, with no fading, and
a hiccup of 2 s still doesn't reach the margin.

The 40 clusters pass partly because the load generator is now kept waiting for 30 s. A client that must be answered within 4.5 s would have had errors.

**A frozen zone seemed to stall writes for the whole freeze,** though every shard had its new epoch after 1.05 s. The zone's gateways were frozen too, and a request inside one waits for
its client's timeout. The story now freezes the members alone, and always in the leader's zone.

## Left as it is

- A member that is short of processor time is excused for about half a second of delay. Sidelining it would lighten its load, so it would come back at once.
- A capped disk is quick as a learner once the writes stop, and is let back in. That costs nothing until they resume.
- On 30 real machines, some with two members, a plain bulk load sidelined 3 members 6 times, for waits of 156 to 2,663 ms. That was before saturation was allowed for. A neighbour's load
  still isn't in a member's report.
- Real packet loss has not been run since the change.

## What `status` says of a late member

For a while, `status` counted a member that didn't answer as up whenever the cluster was slow all over, so that 8 MiB values would not
show missing copies. On a busy machine a frozen member then passed for up, and `a_member_that_froze_a_moment_ago_is_not_taken_for_up`
failed. A report may err only toward caution. Under load the leader now waits longer for the answers, up to 1.1 s, and whoever is still
silent is shown as down. Nothing is done to such a member.
