# Gaps in the unaided restart

An independent test, by a model, tried the [unaided restart](../one-dead-machine.md) on real processes under checked load. No run lost a write.

**The best log's host had not rebooted. Fixed.** Two voters of three lost power, and one stayed dead. The leader ran on, and so had a few more entries. Only a node that rejoins asked for the
others' logs, and it gave way to the longer one, so nothing was served 60 s later. Letting the shorter log restart was considered, but a follower's last entries may be committed, so controllers
would lose a commit with no old disk. A leaderless voter now asks in return, and writes resume after 13 s (`one_coordinator_reboots_beside_a_dead_one.py`). The wait also begins anew when another
voter answers, so that a restart doesn't race the election which that allows.

**A restart passed for a rival recovery. [Fixed](old-coordinator-wipes-recovered-quorum.md).**

**Two restarts meet. Fixed.** A candidate goes by answers of up to 3 s old, so one that is cut off just then restarts alone. If the third voter then boots, the other two restart too. Both lineages
had the same count, so their maps' versions overlapped. When the cut healed, every shard waited for `ebb recover` in 4 runs of 4, whichever lineage won (`two_unaided_restarts_meet.py`). Fresher
answers would only narrow the window. Taking the count from the time of day would compare two machines' clocks. So a candidate now claims its lineage in the questions that it asks anyway, and restarts
once the voters have echoed it. The next claim is higher, and the lone restart gives way. Claims are kept only in memory, since forgetting one costs a wait and no write.
It still takes `ebb recover` if the other two never rebooted, and so elect a leader in the old lineage.

| Also tried | Result |
|---|---|
| The third voter boots 8 to 12 s late, at eight moments | Converged each time, five times by a restart |
| One voter is dead, and another is a snapshot from 2 s earlier | Went on unaided |
| One zone of three is away through two power cuts | Converged when it returned |
| A home of each release is upgraded, split, cut with a dead voter, and split again before that returns | No alarm, and nothing set aside |
| Eight power cuts on ext4, in splits, while the logs are being read | No original passed for a copy |

## Two more, from 20,000 seeds

**Claims that outbid each other.** In seed 7009627, two voters reached the third but not each other. Each had the best log of a majority, and raised its claim whenever it heard of the other's. They restarted 0.2 s apart, the second on
answers from before the first, and every shard waited for `ebb recover`. A candidate that is outbid now begins its 10 s again.

**A lead that went back and forth.** In seed 7001918, a sidelined leader gave the lead to a resting voter, which gave it back. Each new leader began the sidelined member's probation again, so it never ended. A leader that is only
sidelined now keeps the lead unless a voter that doesn't rest can take it. One whose disk really lags still gives it up.
A review by another model found that it still chose its successor by log alone, and so could choose the resting one. It now prefers the others.

## Three more seeds

**A restart just after an election. Fixed.** In seeds 7133158 and 7133495, the third voter booted in the last 200 ms of a candidate's wait, between two rounds of its questions. It had its log confirmed, was elected and committed.
The candidate had answered it twice, but counted only answers to its own questions, and restarted. The members' notes refuted that map, so every shard waited for `ebb recover`. A voter's question now begins the wait anew too.
It does so once, or a voter that can send but not receive would stop the restart for good. Asking once more before restarting would leave the same race if that question were lost.

**A shrink that outruns its noters. Fixed.** In seed 7109376, five members shrank to three, one in each zone, as zone c's only host died. The two leavers were proved and destroyed, but the present noters were still all five.
The two that were up had a third of that weight, and two zones. So the next noters were never seated, the dead member's replacement joined no epoch, and writes waited for `ebb forget`.
The set changes in two steps as Raft's voters do, and the fault was Raft's classic one: stopping the old voters before the change has ended.

| Option | Verdict |
|---|---|
| Let most of the rest do whenever leavers are gone | A restart from the older map weighs the notes by all five, so it might not wait for those two. Not shown to be safe |
| Count a proved leaver as having noted everything, since a restart won't hear it | Its folder can stay, as both did in this seed, and it could then answer with an old note |
| Drop each leaver once it is drained, and prove it only then | Adds up to a sweep of 125 ms, two commits and a sync to the end of every shrink |
| Drop leavers at their exclusion | A cluster on its way to three members would need a person after a power cut with one dead machine, for the whole drain |
| **Drop them at their exclusion where two members of their zone stay, and otherwise once drained** | Chosen. The map refuses a proof for a leaver that is still a present or next noter |

Any set is safe, since only the two steps carry the argument. A proof's round stays open for the change, so that the operator needn't ask again. A shrink from 90 to 54 changes its noters once, as it begins.

The first version held back lost leavers too, and failed seed 8001132: a recovered map named three destroyed members as noters, and only their proof could make the rest enough. Those now pass, even in a round with others that must wait.
