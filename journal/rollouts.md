# Rollouts

## The problem

The real job is 40 shrinks. Commands took one cluster, and a file or a `retire` started all of them at once. A loop in a shell dies with its
terminal, and knows nothing of the disks that the clusters share.

## Who takes a rollout forward

| Option | Verdict |
|---|---|
| The command that started it | It doesn't survive a crash |
| The operator | It works on one cluster at a time and may not change specs. Starting a step would be two writes, with a crash possible between them |
| **The orchestrator's core** | Marking a step as started and changing its cluster are one transaction, so there is no step to recover. The shell only fetches observations |

How long a cluster has been well or in trouble is kept in memory. With stored timestamps, an orchestrator that had been down for a minute would
halt at its first look, and would count that minute as a soak. Forgetting can only delay.

## Admission

The changes are made one after another by the ordinary code, in a transaction that is then undone, so there is no second calculation of
capacity. Done plainly, that counts every cluster's growth and none of the leavers' space: at 90 to 54, two thirds more than the fleet holds. So
before each step the rehearsal rewrites the hosts' disk reports as if the cluster `at_once` places earlier had finished. In the test, six
clusters on disks that are 55% full are refused all at once, and accepted two at a time.

For the same reason the waiting steps hold no room. Each is admitted again at its turn. Steps can also finish out of order, which the
rehearsal ignores and that second admission covers.

## The gate

Deleting every pod makes every cluster unreachable, and the rollout must ride that out. So trouble stops new starts at once, which is what
protects the fleet, and becomes a halt only after 30 s. A fleet of 3,600 pods had taken 15.5 s to serve again.

A blocker alone is no trouble while data moves, because a sidelined member is a blocker, and some machine is always slow.

The latency limit (4 times the usual, and 20 ms more) is a judgement, not a measurement. Its first version held a config change for ever in 8 of
2,500 simulated runs. The leader updated its mean only in windows with enough requests, so under light load an old spike stayed in it, or it was still 0
when taken as the usual one. It now follows any request.

## Retiring hosts in turn

A retirement belongs to the host, and every cluster's planner acts on it at once. Hiding it from waiting clusters would let them put new members
there, and would pass a second retirement that leaves a zone without hosts. So the host is marked at once, and each cluster records that it stays
for now. That record is in its volumes' labels, so losing the store doesn't start all the moves together.

## A file that undoes a scale

| Option | Verdict |
|---|---|
| Refuse any apply that differs from a scaled spec | It also refuses a file that was edited on purpose |
| Keep the scaled values and apply the rest | The cluster then silently differs from its file |
| Compare with the last applied spec | It misses a file that was exported between two scales |
| **Compare with each spec that a scale has replaced since the last apply** | It refuses exactly a value that is put back |

At first only a file that *changed* a key took that key back from `ebb scale`. So a cluster was scaled from 10 to 15 for the peak, its file was set to 15 and applied, and the
edit to 10 afterwards was refused, with the advice to bring the file up to date. That can't be told from a second, stale file, so one of the two had to give, and the manual's own advice must work. Any applied file now
ends the comparison. An edit of the live object or of its labels doesn't, since no file has seen it.

`kubectl apply` had two more ways to refuse a current file. It sends nothing for a file that matches, so the next edit is now judged by the copy that it left in its annotation. And it keeps fields that no
file has named, so the zones that a scale had chosen outlived their size, and no longer added up to it.

## A step expects a generation

Six hooks wrote people's requests, rollbacks and adoptions into the steps. One had a list of the spec's keys, and a key left off it was silently undone by a cancel.

Plain compare-and-swap, which drops a step or its undoing at any other generation, would be simplest. It was rejected on the manual's own outcomes: a label would skip a cluster, and after
`ebb scale --drain-rate`, the likeliest request in a troubled shrink, `ebb cancel rollout-1` would no longer undo that shrink.

So a step records the generation that it expects, applies whole to that one, and is otherwise rebased once, by a three-way comparison that knows no key but the size. That removed three hooks and the list.
The other three stay, for requests that leave no trace in a generation: asking for what a cluster already has, retiring hosts, and destroying a cluster that is yet to be started. One outcome differs: a key
that a person changes and then sets back to the rollout's value is undone by a cancel. It costs nothing in speed. [That was later mended](record-of-requests.md#an-independent-test), with one hook.

## In the simulator

The main simulator holds one cluster's processes, and 40 would be too slow to sweep. So `sim run --fleet` puts the shipped orchestrator, planner and operator over three to six toy databases. It restarts and pauses the
orchestrator, crashes the operator at its effects, deletes every pod, puts back a store from before a cancel, and gives clusters each kind of trouble. Its checks go by the volumes, pods and troubles, not by the rollout's own steps.

| Guard switched off | Runs that notice |
|---|---|
| A step waits for a place | 200 of 200 |
| None starts while one is in trouble | 12 of 200 |
| Lasting trouble halts | 19 of 200 |
| Only time that was watched counts | 23 of 200 |
| An old store halts | 7 of 200 |
| Data must be seen to move | 20 of 600 |

The last rule was wrong twice. The first benchmark run of six clusters went past a broken one, because at the first look all that it had ever moved counted as moving. Then a sweep of 7,200 runs showed the same
just after an outage, when the count had dropped to zero and come back. The gate now compares two answers of the coordinators.

## What has been run

On real processes, the test rolls six clusters from 6 members to 3, two at a time and under checked load. It goes through a deletion of every pod and
a kill of every process, halts at a cluster that has lost a zone, and finishes after a resume. The events show that no more than two ever changed at once.

## Forty clusters of 90

`ebb-measure rollout --dir /dev/shm` shrinks 40 clusters from 90 to 54, four at a time, each with 16 MB of data, a capped drain and 60 checked requests a second. It deletes every pod while the eleventh drains, and keeps a zone of the
33rd down. It fails unless the rollout halts there and nowhere else, finishes after a resume, never has over four clusters losing members, and leaves every answer right. We ran it on an idle machine of 32 cores, three times for each version.

| Version | Every shard took writes after the deletion | Outcome |
|---|---|---|
| First | 12, 7, 13 s | It halted 30 s after the deletion, at a sound cluster, for latency. The leader's mean had again come to ignore windows of under 20 requests, so the requests that waited out the deletion stayed in it. A rework of the pacing had undone the fix above, which had no test of its own |
| Second | 11, 10, 9 s | It went through the deletion and halted at the broken cluster, but only after starting on it and on three more. Most likely its repair had just ended, so for one look it had all its copies and had moved data. Movement now excuses a blocker only once the change has begun |
| Third | 11.6, 9.0, 7.3 s | It passed each time |

| The three that passed | | | |
|---|---|---|---|
| Creating the fleet | 6.5 s | 5.4 s | 5.6 s |
| The dry run | 0.22 s | 0.25 s | 0.16 s |
| The whole rollout, with the 30 s before the halt | 74.9 s | 71.8 s | 68.7 s |
| Requests checked, of which none failed or had an unknown fate | 180,390 | 173,008 | 165,360 |
| An idle member, coordinators included, in % of a core | 0.09 | 0.10 | 0.10 |

Each time, four clusters at most were losing members, and the halt held back the last eight. A coordinators' leader still takes about 1.6% of a core when idle.

An earlier attempt had saturated the machine through [a cost that grew with the square of its members](capacity.md#a-cost-that-grew-with-the-square-of-a-machines-members). With that gone, we compared four idle clusters of 90 with the previous release, side by side on a
machine at a load of about 100:

| Idle, % of a core | Previous release | Now |
|---|---|---|
| A member | 0.05 | 0.11 |
| A coordinator | 0.44 | 0.55 |
| A host's gateway | | 0.29 |
| The orchestrator | 1.5 | 2.8 |

A member still has 2 threads and 2 MiB. It now wakes once a second for its gateway, and publishes its disk usage at each heartbeat. That comes to about 5 cores for 3,600, which we left. We did cut one more square: each of 15 agents on one
file system reported the usage of all its members, twice a second, and the orchestrator's core threw most of it away.
