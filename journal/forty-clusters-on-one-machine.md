# Forty clusters of 90 on one machine

This follows [the first attempts](control-plane-at-scale.md). *Quiet* figures are single runs of a release build on an idle machine of 32 cores, with homes in memory. Builds were not run alternately.
*Before* is 200e88c9. *After* is e654de23 with the agent's change below, and has other work in it too.

## A sealed gateway never rested

`fleet_hands_its_hosts_back` with 40 clusters of 90 failed a third time. At rest its 3,600 members and their hosts took 14 cores. From the deletion of every pod on they took all 32, and no host was free 240 s later.
The logs had 11,854 verdicts of a member being down, and 2,702 members given up for repair. Gateways took 11 cores, and their event loops led the profile.

We first guessed that those loops were taking in maps, one for each verdict. But the profile had waits and clock readings, and none of the sorting that a map takes. The cause was `--retire auto`, which seals 36 gateways at once.
Each then took a census of all its loops every 50 ms, for each cluster, to find latecomers. That is 115,000 wake-ups a second, for as long as the hosts drain.

| Option | Verdict |
| --- | --- |
| A longer step | Latecomers would wait for it, and the cost would still grow with the clusters |
| Ask only the loops that have connections | A quarter of the cost stays, and every loop needs the plan before it gets a connection |
| **Once every loop has a plan that names no client, wait for a connection** | Chosen. A latecomer is held by that plan from its first byte, as before |

By itself, that took a sealed gateway of six clusters from 2,174 wake-ups in 3 s to 43, where an open one has 42 to 48 (`sealed_gateway_never_rests`).

| The large run, quiet | Before | After |
| --- | --- | --- |
| 40 clusters created and loaded, one by one | 82 s | 88 s |
| From the accepted request until 36 hosts are safe to stop | Not in 240 s | 37 s |
| Bytes moved, over the leavers' | | 1.008 |
| New replicas, for the leavers' 49,120 | | 49,120 |
| A rolling reboot of the other 54 hosts | | 45 s, with no copy |
| Sessions closed for silence | 11,737 | 1,064, all during the restart |

**The script still fails at that size**, since it allows no error at all. Restarting 3,600 members on one machine outlasts the time for which a gateway holds redis-py's request. Each cluster has one client, and 40 calls got `UNCERTAIN`
before any host was switched off. None did afterwards. Some had got `UNCERTAIN not run` by then too, but we cut off the rest of the list in copying the output, so this run doesn't show that switching off added no other error.
Three clusters of 90 on two shared cores had the same six errors before and after their 36 hosts were switched off. That run was stopped during its reboots.
The counters ended 8 away from the 110,023 calls, refused ones included. We left the checks as they are. They pass with 4 clusters of 45.

## A collapse that remains

**A second large run, on 8c82351f, did not end.** Its machine lost about 4% of its time to other tenants. The restart saturated it for about 110 s, with 4,770 sessions closed for silence, and then it calmed down unaided.
Only the first four clusters had shrunk when we stopped it, 148 s after the request. The rollout had probably halted, as it does after 30 s of trouble.

With `shards: auto` and no data, 40 clusters were created at once in 8.3 s, against 2.7 s for 10. Every pod was deleted straight after that, with new addresses. Ten clusters are back in 1.3 s, but the 40 were not after 65 s.
Members took 21 cores and gateways 9. The logs had 8,915 verdicts and 48,861 copies, and each member had cost 330 dials, against 67.
On 8c82351f, 20 clusters were created in 3.8 s and back in 3.5. Forty were created in 9.6 s, rested, and were not back in 45.

We first took those copies for repairs of members that had been down for 15 s. But four such clusters on two shared cores, which were back in 17.5 s, made 349 copies with no repair. In one, 68 members found the new leader within 4 s, and 22 only after 8 s.
The leader had stopped waiting, so their shards went on without them, and they were then filled again. With 40 clusters, such copies probably starve the next members, though we haven't shown that.

The next thing to try is to stretch that wait by what members say they have waited for a core, as silence already is. We didn't, because the same wait decides how long a restart with one dead machine takes, and that needs measuring too.

## 1,000 hosts

They now start, shrink and grow, with every answer right. These are ms of processor time for each member, before, at 250 hosts and at 1,000. The run of 250 lost some time to other tenants of its machine.

| | Orchestrator | Agent | Gateway | Member | Slowest `status`, s |
| --- | --- | --- | --- | --- | --- |
| Creation | 11, 14 | 37, 96 | 20, 54 | 23, 47 | 0.1, 4.5 |
| 10 s of rest | 10, 8 | 22, 25 | 12, 11 | 20, 18 | 0.04, 0.1 |
| Deleting every pod | 4, 7 | 9, 23 | 9, 34 | 20, 36 | Not asked, 1.8 |
| Shrink | 9, 15 | 18, 41 | 22, 52 | 156, 189 | 0.4, 1.4 |
| Growth | 4, 9 | 9, 26 | 12, 31 | 57, 103 | 0.1, 1.0 |

So the work is flat only at rest. In a change, every host hears of every member. Telling each only of its partners would take a new design of gateways' maps, which we didn't try.

An agent also searched all the machine's processes three times as it started, and again for its first gateway. It now does so once. With 100 hosts on a busy machine, its start went from 49 ms to 27, and its part of a creation from 30 to 17.
With 1,000, quiet, those went from 55 and 96 ms to 24 each. Creation went from 10.9 s to 5.8, and the slowest `status` in it from 4.5 s to 1.7. A machine with one host gains nothing.

## 3,600 hosts without processes

`SHAPES=40x90x3600 cargo bench -p ebb-orchestrator --bench fleet` now ends. These are quiet, after.

| | Seconds | Orchestrator's ms for each member | Its kB |
| --- | --- | --- | --- |
| Join | 3.9 | 6.2 | 28 |
| Creation | 6.0 | 7.8 | 143 |
| Rest | 10 | 9.2 | 2 |
| Replacing every pod | 2.6 | 5.6 | 24 |
| Joining a restarted orchestrator | 4.3 | 9.7 | 142 |

Each new watch went through every host's records, which was 10 to 16% of a join's profile, and no longer does. We didn't time that by itself, and the earlier failure may have been only the busy machine:
on 8 shared cores, a release build without it joined in 24 s and then timed out. A join still reviews every host, which was a quarter of that profile. Narrowing that would touch the rules for an old store, so we left it.

## Many shards

Both `many_shards` scripts with 16,384 shards still fail, in a release build at a load of 100 to 280. The members' peaks were 343, 316 and 313 MiB. The shrink had moved every byte after its minute, and waited for proofs. Nothing was tried.

## Telling each process less

We profiled the deletion of every pod at `64d8845b`, on a crowded machine.

- **Six clusters of 90** took 44 ms for each member, spread thinly. Dials of dead addresses were an eighth, at 81 a member. Views and addresses were another eighth, and starting the program was 8%.
- **1,000 members on 1,000 hosts** took 558 ms each, over 44 s. A quarter went to views: a member builds a whole one for its gateway at each change, and the gateway goes through it twice more.
  Most of the rest was what processes cost at rest, for as long as the restart lasted. So every saving also shortens that.

| Change | Its own gain |
|---|---|
| A gateway that has never had a client, and is in no client's map, asks for a view at most once in 3 ms for each member. A connection or a seal ends that wait | With the next row, a gateway's part of a restart at 1,000 fell from 54 ms to 14, and of a shrink from 57 to 18 |
| Such a gateway dials a dead address twice a second, and a member forgets a coordinator's old address | Dials for each member fell from 44 to 16 at 250, and from 93 to 33 at 1,000 |
| An agent keeps its disk's meter, which read the list of mounts twice a second, and looks every 0.7 s | That reading was 3% of the profile. With the next row, an agent's part of a shrink fell from 32 ms to 19 |
| Hosts get other members' addresses in a third as many batches | Not measured alone |
| The endpoint asks a sealed gateway every 10 s whether it is only slow, in place of twice a second | 51 wake-ups in 3 s, against 330 to 400. `sealed_gateway_never_rests` had been failing |

The price is that a move of clients to an unused gateway may begin up to 0.3 s later among 90 members, and 3 s later among 1,000.

These are single runs of release builds on an idle machine, before (`ba3e6162`) and after. Each size has a host for every member.

| For each member, in a deletion of every pod and a shrink | 250, before | 1,000, before | 250, after | 1,000, after |
|---|---|---|---|---|
| Processor time, ms | 113 | 347 | 94 | 185 |
| Sent over TCP, kB | 164 | 303 | 156 | 255 |
| The two took, s | 1.7 | 17.2 | 1.7 | 10.7 |
| Slowest `status`, s | 0.02 | 1.7 | 0.00 | 1.6 |

| 40 clusters of 90, in `fleet_hands_its_hosts_back` | Before | After |
|---|---|---|
| Until every cluster answers | 29.7 s | 16.5 s |
| Processor time | 875 s | 474 s |

That is 54% of the same sitting's figure, and 71% of the earlier 668 s, so the target of half is missed. Both runs were stopped there, so we didn't count their `UNCERTAIN` replies. At 16 s there must still be some.

**The cost isn't flat.** It doubles from 250 members to 1,000, where it had tripled, and the target allows 1.5 times at 2,000. That size doesn't fit one machine: 1,000 hosts have 22,000 threads, and the kernel allowed 32,768.

- A member and its host take about 8 ms a second at rest, on a crowded machine. On one machine a larger change lasts longer, so that alone is up to 70 of the 91 ms that each member adds.
- Every host still learns every address, and every member still hears of every other. A quorum that resumes must hear from all members, and a lease weighs them all, so neither list can simply be cut. We didn't redesign those.

`benches/fleet.rs` now also times the fleet's `status` among 3,600 hosts. That step has not been run.
