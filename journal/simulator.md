# The simulator

**Problem.** The promises depend on rare orders of events: an old disk during an epoch change, a map that comes
late, an operator paused between two calls. Real processes take seconds for each try, can't lose unsynced writes,
and don't repeat a failure.

**Options.** `turmoil` would run the process wiring too, but only for code written against its socket and file
types, and the members use threads and blocking files. A model of the protocol had been done for the design, and
tests the model. So the deciding code takes time, randomness and I/O as arguments, and the simulator is a plain
event loop around it. The operator's passes are futures that the loop polls by hand, so a crash between any two
calls is dropping a future. A seed takes about 45 ms of one core.

**Answers are judged as they come.** Each value carries its writer and a count, which fixes the order of a key's
writes. No search is needed, no verdict is unknown, and a run stops at the first wrong answer. The other checks
read the disks, so an acknowledgement on two copies fails at once, without waiting for those two to be lost.

## Random faults were not enough

With guards switched off one at a time, 600 seeds of independent random faults missed four of the fifteen. Each
needs three or four things to coincide. Schemes, which script just those steps and leave the rest to chance,
found them, and are now among the faults of every run.

| Guard | Caught by random faults, of 600 | By its scheme, of 300 |
|---|---|---|
| `TwoRestartedWitnesses` | 0 | 110 |
| `WitnessReachesActivation` | 0 | 196 |
| `BootIds` | 0 | 130 |
| `FencedDrop` | 0 | 65 |
| `CoordinatorRestartRule` | 2 | 184 |
| `RestartMarkedMembers` | 5 | 50 |

`FencedDrop` also needed a new check, that a replica of an active epoch keeps its log: the lost copy does harm
only after two more faults. The weakest now are `CommittedReplies` and `ConfirmingRound`, at 5 and 7 of 300.

## Bugs found

A seed means the same only on the same code, so these numbers replay on the commit before each fix at best.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 1058, 596 | Two quorums, one with an empty map | The seed came back on a disk from when it was the sole voter. It had nobody to compare notes with, so it trusted itself | A sole voter in doubt hears from every member |
| 323, 1269 | Member ids were used twice, and the real volumes set aside | The operator planned from an old store before the agents had rejoined | Nothing is decided until every ready host has |
| 217021 | The same, with most hosts down | Hosts that were given up on still got a new cluster's volumes | Those go only on hosts that have reported |
| 10697, 417540 | A live cluster was bootstrapped again | An old store said that it wasn't initialised, and the bootstrap went out before any write could be refused | Labels record initialisation, and an empty conditional write comes first |
| 305370 | A shard stayed read-only for ever after a host died late in a shrink | Verified leavers, whose pods are stopped, counted as dead members being replaced, and used up the allowance of 3 | They don't count |
| 3697 | A removal never ended | A member that was never admitted looked forgotten to the operator and unknown to the coordinators | Both take it for forgotten |
| 310857 | Healthy new members were marked for removal | The seed is admitted first, so if its id wasn't the lowest, the lower ones looked forgotten | Nobody is forgotten before there are shards |
| 4956, 218278 | A zone stayed empty | A member that only the coordinators knew of counted toward its zone for ever | Not after `replaceAfter` |
| 83648 | The quorum was lost for good | Two of five voters died with their disks. 25 ms later the leader, which had heard them within 500 ms, shrank the set to three that included both | A closed connection ends "recently heard" at once |
| 42782 | Two quorums again | The seed's disk and the store were both from the cluster's first second, and the store's short list of members replaced the host's | A host's directory only grows while the store may be old |
| 118145 | `ebb recover` never finished | Every holder had only a log, and such a primary is unfit | A forced primary without files starts empty |
| 108160 | The same | Damage was reported only against the active epoch, so a restarted primary stayed full in the leader's eyes | It is reported against a proposal too |
| 3167, 31584 | A bad config was never rolled back | The store was lost, every old member was then marked, and only staying members were asked which config works | Leavers are asked too |
| 21950 | Member id 6 was used twice | It was created and never admitted, the store was lost, and its host rejoined late | Adoption skips 10,000 ids |
| 8316 | A new cluster's quorum never formed again | Two leavers were retired and stopped. The seed then lost power before it durably knew that it had company, and waited for them | Live leavers aren't retired while there is a sole voter |
| 10769 | A drain stood still | The leader's clock jumped during its roll call, and copies were held for as long as that seemed to take | The hold was capped, and later removed |
| 34302 | The quorum was lost after a power cut | Five voters became three, one of them dead for 8 s: each new leader had restarted its 15 s of grace | A smaller set waits 2 s for a voter that is down, and then passes it over |
| 1006304 | After `ebb recover`, a shard stayed at one copy | Its new primary had reported damage, and its word that a new copy was in was lost with a connection. Only a primary can report another member filled | A primary that prepares an epoch is no longer taken for damaged |
| 1362165 | As 8316 | The leaver was running, but slow to find a new leader, and so didn't count as live | It must have been down for 10 s |

The first four, and 42782, are splits or reuse of identity; all need a disk or a store from the first second of a cluster's
life. None of these is in the ordinary path of shard replication, where we had expected most.

A sole voter that lost its mark waits for every member, so a power cut during creation with one member dead needs
`ebb forget` or `ebb recover`. That was left as it is. The bugs in `ebb recover` are in [recovery](recovery.md).

Seeds 0 to 99,999 were run three times, with fixes in between. The first run failed 50944 and 83648, the second
42782 and 97469, and the third none. So the clean run is of seeds that had been used to find bugs, and fresh ones
may well find more at about one in 50,000. The other bugs came from shorter runs before it.

After recovery was rebuilt and deletes were added, two more runs of those seeds were stopped partway for fixes. The first
failed 3167 and 31584, the second 8316, 9513, 10769, 21950, 34302 and 53507, and a third, whole, none. The same caution holds.

It was warranted. Of 420,000 fresh seeds from 1,000,000 on, with fixes in between, four failed, all on convergence: 1006304 and
1362165, above, and two that were the simulator's own mistakes.

## Mistakes in the simulator itself

- It demanded an exclusion before any destruction. A member that was never admitted has none: the coordinators bar its
  id as they retire it (seeds 53507, and 21950 once fixed). That commit now counts as its exclusion.
- It took the quorum for whole on an observation from just before a wiped voter's swap began, and wiped a second of the three disks
  in mid-swap, with a power cut (seed 1168236). After a first loss it now asks Raft's own membership too.
- It counted both halves of a joint change as one set of five, and so expected it to outlast a power cut with a voter gone (seed
  1199765). Each half had three, which can't. It now judges each half, and the run goes on through `ebb recover`.
- It finished one sync at a time while the store began one for each batch. With slow disks the queue grew without
  bound and proofs timed out, which looked like a stuck removal. A real disk's sync covers all that came before.
- It damaged a tree that had not reached the disk yet. A crash then left damage on a shard with no files, a state
  that no disk can be in, and an assertion failed (seed 97469).

## The sweep and the choice of a voter

The first sweep shrank 10 members to 6, and two of 292 runs ended with another voter: a zone had two candidates, and
the usual one was still starting at the moment of choice. We called that allowed, and shrank to 5, where the choice
is forced. That only hid the question. Going back to 6 didn't bring it back either, because rounding had since moved
the sixth member to another zone: seven seeds passed with no choice to make.

The sweep now names its zone counts, and the test asserts that the losing candidate exists. Then 5 of 296, 2 of 320
and 3 of 280 runs (seeds 0 to 2) ended with the other voter, all after a power cut. The operator now ranks a member
that has been down for under 2 s as if it were up, and waits if that member wins. All runs of seeds 0 to 7 end alike.
A member that takes longer to return can still lose the seat, to another valid choice.

## Deletes

A deleted value can't carry the count that orders a key's writes, and without it answers would need a search. So each
key has a twin in the same slot. One entry writes the key and sets or deletes the twin, and the key's value says
which. A deleted twin that returns, from an overlay, a copy or a replayed log, fails the next read. This also checks
that an entry's two effects are atomic.

## Still open at 962dcf6

Seeds 3002457 and 3020232, 2 of the 30,000 from 3,000,000, don't converge in 300 s. Both have one shard, syncs of 60 ms, copies of 2 s and lossy links.
Epochs keep changing and copies keep being called stuck, so the shard never regains its third full copy. We suspected that commit's change to sole voters, but both
fail at b2d4366 too. The cause was found later: [health.md](health.md#what-went-wrong).

## A long run

`sim run --first 1300000 --seeds 100000 --jobs 8` took 75 minutes of processor time on a busy AMD EPYC, at commit `9c49ef9`.

| | |
|---|---|
| Seeds that broke a promise | 1 of 100,000, on convergence. It passes from `878a8b5` on, as do the 20,000 from 1,400,000 |
| Steps, and simulated time | 1.7 billion; 766 hours |
| Faults and requests drawn, including those held back or refused | 2.0 million |
| Acknowledged writes; volumes destroyed | 25.4 million; 198,621 |
| Runs that waited for `ebb recover` | 6,561, of which 2,284 had no coordinator's log left. All converged |
| `sim sweep` | 71 effects; all 284 runs ended as the undisturbed one did |

## What each guard catches

| Guard | Without it | The check that fails |
|---|---|---|
| `TwoRestartedWitnesses` | One restarted witness is trusted | Saved |
| `WitnessReachesActivation` | An empty or outdated replica counts as a witness | Saved |
| `BootIds` | A restarted process takes part in its old epoch | Saved |
| `ActivationBeforeServing` | A primary serves before the coordinators activate its epoch | Saved |
| `ConfirmingRound` | A read is answered without asking the replicas | Linearizable |
| `FilesMeetLog` | A replica without files says that it is full | Convergence |
| `FencedDrop` | A late map drops a copy that a newer epoch uses | Saved |
| `CommittedTrees` | Uncommitted entries enter a tree | Saved |
| `CommittedReplies` | A read shows an uncommitted write | Linearizable |
| `AllThreeCopies` | Two copies are enough to acknowledge | Saved |
| `SyncBeforeAck` | A replica acknowledges before it has synced | Saved |
| `ShortEpochReceipts` | A receipt acknowledges a write that an epoch of two replicas inherited | Saved |
| `Receipts`, `LateCopies` | A repeat runs again, or a copy runs after a later write has | Linearizable |
| `ForgottenSessions` | A write in doubt is sent again in a new session | Linearizable |
| `DoubtIsNoRefusal` | A write that may have run is refused | Linearizable |
| `Predecessors`, `ReadsBeforeWrites` | A write passes an earlier write, or an earlier read | Linearizable |
| `LoneRefusals`, `RedirectFence` | Part of a pipeline gets `CLUSTERDOWN` or `MOVED`, and the rest runs before its resend | Linearizable |
| `FreshProof` | A volume is destroyed on an old look at the cluster | Destroyed only on proof |
| `Ticket` | The ticket is ignored | Destroyed only on proof |
| `RestartMarkedMembers` | Deleted pods of marked members aren't recreated | Convergence |
| `CoordinatorRestartRule` | A coordinator trusts whatever disk it finds | Coordinators agree |
| `RewriteMemberLog`, `RewriteCoordinatorLog` | A start relies on bytes whose sync may have failed | Convergence |
| `SoleWitnessWaits` | One witness with no mark is trusted once the other replicas have answered | Saved |
| `DamagedMajorityWaits` | Coordinators that know their logs to be short elect a leader | Coordinators agree |
| `OldSeedIsDetected` | A sole voter's log that lacks a commit counts toward a majority | Coordinators agree |
| `SettledDirectory`, `EveryKnownMember` | A partial list of members confirms a sole voter | Coordinators agree |
| `NoBootstrapBesideLeader`, `NoForceBesideLeader` | A member that has a leader starts a second quorum | Coordinators agree |
| `CensusAtRestart` | `ebb recover` looks only at the members that an old log names | Best copy left |
| `LateDeletionNeedsProof` | A tombstone alone lets an agent delete a folder | Destroyed only on proof |
| `DeletionIsConfirmed` | An agent doesn't ask again after it has moved a folder aside | Destroyed only on proof |
| `PauseSurvivesAdoption` | A pause is lost with the store | Destroyed only on proof |
| `HostsRejoinFirst` | The operator acts on a store that no host has vouched for | Destroyed only on proof |
| `LaterRequestWins` | The higher generation wins, even if it is the earlier request | Convergence |
| `LaterNamesakeWins` | A destroyed cluster in an old store keeps its name | Convergence |
| `UnknownClustersRunOn` | An agent stops the members of a cluster that the store doesn't know | Convergence |
| `OldMembersStayListed` | A store that is being rebuilt shortens the list of members | No live member is omitted |
| `OneMachineForAHost`, `ResumeOnlyInPlace`, `RefusedMachineStops` | A copy of a machine is admitted, starts pods by itself, or keeps them after a refusal | A copy runs nothing |
| `ReserveAtReceiver` | A receiver takes a copy without reserving room for it | No copy fills a disk |
| `EmptyHostsAreJudged` | A host without members can always be retired | Zone spread |
| `IdsPassedOver` | After `ebb recover` or a lost store, new members take the next ids | No id twice |

## Two long runs with gateways, splits and finite disks

| Seeds | Coordinators disagree | A disk filled | `status` too hopeful | Not converged |
|---|---|---|---|---|
| 102,600 from 10,001,000, at `75f073d` | 6 | 1 | 5 | 0 |
| 102,600 from 11,001,000, at `32c8278` | 2 | 2 | 2 | 0 |

Five of the first six were [one fault](sole-witness.md), now fixed. Seeds 10049889, 11044714 and 11061830 each run both `OldVoterBesideLostLogs` and
`SeedWithRebuiltDirectory`, and each of those puts an old log back on a coordinator. They were [one fault in the product](sole-witness.md#the-seeds-old-log-beside-another),
now fixed. The disks are seeds 10020400, 11028157 and 11052027, which [planning by real disks](capacity.md#three-seeds-that-filled-a-disk) traces. The reports are 10019393, 10027491, 10061136, 10080410,
10098801, 11005202 and 11060485, which led to [a status that counts only fresh answers](status.md).

## After the seed's old log was detected

At `3fa01f1`, 100,800 fresh seeds, 7,200 rough ones and 7,200 of controllers broke no safety promise. Besides reports that were too hopeful, two failed.

| Seed | What happened | Fix |
|---|---|---|
| 20016598 | A lost store adopted a folder that its agent was about to discard, and the simulator started a pod with no folder | The simulator's mistake. Its folder and pod now wait for the deletion, as the real agent's do |
| 22003615, of controllers | One that had caught up from a short log was listed as ready while a slow disk still showed the loss. After a power cut the three waited for a person | It is ready only once that write is durable |

## Two runs that never converged

Two of 100,800 seeds at `5a8489c` ended with no quorum. Neither broke a safety promise.

| Seed | What happened | Fix |
|---|---|---|
| 40011030 | The seed came back on its first log, and the other two voters lost power. They saw that its log was old and waited for a person, [as they should](sole-witness.md#the-seeds-old-log-beside-another). The seed's directory listed no one else, so it asked no one and never marked its own log as lost, and that mark was all that the simulator went by | The simulator's mistake. It now counts a sole voter's log as lost once the group has grown and committed more, and runs `ebb recover` |
| 40013512 | A config that can't start reached one of three voters. Then the power failed and the store was lost, and with it the settled config. The operator learned a new one only from the coordinators, who needed that voter | The product's fault. With no settled config, the operator rolls back to one that another member's pod is running |

The second had been hidden by the simulator's person, who applies a good config to every adopted cluster. Here a request to replace a member had ended the
adoption first. If no member is left running another config, there is still nothing to go back to, and `status` asks for `ebb apply`.

## Later long runs

| Commit | Seeds | Safety broken | Other failures |
|---|---|---|---|
| `859fc01` | 100,800 | 2 by the checks' account | 2 said "converged" with a shard short of copies |
| `5a8489c` | 100,800 | 3, all [a list with only the seed](sole-witness.md#a-list-with-only-the-seed) | The 2 that never converged |
| `095d73c` | 101,500 | 0 | 1 never converged |

The last also ran 7,000 seeds each of `--rough`, `--controllers`, `--fleet` and `--aftermath`, with no failure.

Seed 30045682 at `859fc01` was the check's mistake. All three replicas went back to empty disks, and the only data was on a member that the forced restart itself retired. The check has always left retired members out, but hadn't seen that one.

Seed 50039721 at `095d73c` was the check's mistake too: it didn't count [a voter's empty log](bugs/reboot-beside-lost-disks.md) as lost.
