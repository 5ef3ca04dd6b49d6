# Upgrades

## The problem

An upgrade stopped every machine. Scripted in parallel, each cluster was down for about 5 s, redis-py had 24 errors, and ioredis doubled 4 writes. A host that was upgraded
early converted its disks for good, and every release called itself 0.1.0.

## Choices

The alternatives were reasoned about, and not built. The gateway's part has [its own page](handshake-and-succession.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who says what runs? | One record, with the controllers, zones and clusters that have moved. Every host keeps it. | A version in each pod's config: that rolls by zone, so replication runs mixed for minutes, and going back needs an operator that may be the broken part. |
| Who restarts members? | Each agent, when a process isn't what the record says | Deleting the pods: an absent host, an old store and a crash midway would each need a case of their own. Now all three are the same comparison. |
| How do members learn of a finalization? | They look at the home's note twice a second, and only while there is something to finalize | A restart: a second stall, and a second rollout. The price is that new data must carry a mark. |
| Which program starts after a reboot? | The noted one. Whatever is started looks at the note first, and becomes that. | Replacing `/usr/local/bin/ebb`: it needs root, and fights package managers. |
| When is the first copy made? | At the first upgrade, or [when its file is replaced](bugs/newer-package-and-a-restart.md), from `/proc/self/exe` | At the first `ebb up`: a person who stops everything and replaces the file would silently keep the old one. |
| Who notices a new agent's failure? | A process of the old program, beside it | A parent, which would see exit codes: systemd and `ebb up` need the agent's pid to stay. |
| What is a failure? | Three deaths before it has worked, or panics after | The first death: any `kill -9` would roll a fleet back. |
| The hash | SHA-256, handed from parent to child | XXH3 is faster, but people compare with `sha256sum`. |

The usual gate is amended in two ways. It doesn't wait for a shrink to end. And a cluster that lacks nothing but members on absent hosts may go on, since
a large fleet always has one. Our first run halted on that.

The default soak is 5 s, which catches only what fails at once. Minutes would be safer, but 40 clusters would then take hours by default. So members that crash in two zones roll it back at any time.

## Finalizing takes two steps

With one, a single host could hear of it and write new data, and then be away while an old store accepted a rollback. So the record first says only that there is no way back, and
the format rises once the keepers have saved that. The orchestrator's tests give random commands while hosts come and go and old stores are put back. Without `FinalizeIsSavedFirst`, seed 403 is the first to go back on new data.
The main simulator doesn't upgrade: its members are one build.

## What the tests found

| Found | Fix |
|---|---|
| A rollback waited 15 s at each step for the very agent that had already fallen back. Four failed releases took 60 s. | Running the old program is never behind in a rollback: 28 s. |
| Every upgrade waited 20 s for a host that had just died, in case it was trying the program. | Only hosts of the zone that has just moved get that long. |
| An agent that panicked 0.5 s into a rollback stayed dead, since its watcher had left when the direction changed. | It watches until the upgrade is at rest. |
| Stock clients made the successor panic, in all of four runs, which closed every connection and doubled writes. It hadn't counted the unparsed bytes that it inherited, which only a library's connection looks at. The upgrade rolled itself back. | They are counted, and the tests' own connections now name a library. |
| A client that read nothing was closed a minute after it had moved, for not logging in. Only a slow run lasted that long. | It is admitted as it arrives. |
| Libraries' connections at several gateways stalled for 5 s. We take it that a request waited in the old process for another gateway's word, which went to the new one. | Such a request moves too, unless it is a `WATCH` or spans slots. Four runs then had 0.4 to 0.9 s. |
| With the gate taken out of the second build, a rollback failed for the log's change, but not for the table's: 8 MiB had made no table. With 80 it failed too. | The test writes until there is a new table. |
| By reading: either of two gateway processes could pass a barrier for a client whose connection the other had. | Neither passes one until the old process is gone. No test has a client move in those milliseconds. |

## What an independent test found

A model that hadn't written it read the succession, and then staged each suspicion on real processes.

| Found | Cause | Fix |
|---|---|---|
| A write that waited for a stopped gateway's earlier one ran as soon as its own gateway was replaced, and the key ended with the earlier value. 3 of 4 overtook. | A moved request counted as no bytes, and so as past every barrier. And the successor knew no introductions until they were repeated, up to 2 s later. | It counts. The successor gets all introductions with the listeners, and a client's latest with each connection. So no connection stays behind for another gateway's hand-over any more. |
| `ebb rebalance` during a rollback reordered the streams of ioredis and redis-rs, in 1 of 3 tries. | Only a seal put a succession off. The old process redirected the pilots, and the new one got the word that they had run. | A gateway waits until it spreads no clients and is handed none, for 30 s at most. An upgrade that meets a maintenance took about 12 s longer. |
| A client that had stopped reading was closed after 60 s, and a library then sends its writes again. | Its reads were parked, or its replies in a file. | After 5 s of silence those reads are refused, the file is read back, and it moves. Passing the file itself would spare up to 4 GiB of memory, but needs a second descriptor in a message. |
| Another client's write waited 4.3 s for one that had stopped in mid-pipeline. | No barrier passes until the last connection has moved. | Such a connection moves after 0.5 s of silence. The wait was then 0.03 s. |
| Once a cluster that was left out had been destroyed, the next upgrade was refused for leaving out nobody. | It looked at the record, and not at the clusters. | It asks as `--finalize` does. |

Our first script for the first of these stopped the wrong process, twice, and so failed with and without the fix. None of the fixes is on a request's path.

Nothing was found by a full stop from 735e710f with three controllers and four agents' homes, by `ebb down` and the old `ebb up` at four later stages, by four kills of every pod in
a soak, or with a paused cluster, a host in maintenance or one that died midway.

## A second build that CI can afford

| Way | Processor time |
|---|---|
| A line appended to a copy. It has another hash, and tells the example which fault to show. | None |
| An example that declares the next version and format | One link, 3 s |
| Patched copies of two crates, through Cargo's `paths` override. We expected it to rebuild those two, but it rebuilt every crate. | 930 s |
| **The same copies, swapped in by a wrapper of `rustc`, and unoptimised** | 68 s |

Switches in the product would be cheaper still, but then the old program has the code for the new formats, and the test shows nothing.

## Figures

The stall is the longest wait of a pipeline of 256 increments over all shards, from `regressions/run --control generators/upgrades.py`. These were debug builds with five stock
libraries at work and 16 MiB of data, on 32 cores with a load of 90 to 185 from other work. Nothing was measured on a quiet machine, or at 150,000 writes a second.

| Members | Forward | Back | Forward again | Finalize |
|---|---|---|---|---|
| 10 | 0.66 s | 1.00 s | 1.07 s | 0.07 s |
| 90 | 0.57 s | 0.88 s | 0.52 s | 0.04 s |
| Two clusters of 10, with every pod deleted in each move | 1.31, 2.08, 0.97 s | 2.16, 2.35, 1.19 s | 1.60, 1.65, 1.27 s | 1.42, 1.06, 1.16 s |

No client's connection closed in these, and every count was exact. One more run of the last kind failed, with the unoptimised second build at a load of 200: it had stalls of 4 s, two calls with
errors and workers that fell behind, but no wrong count. Replacing an endpoint alone kept its clients waiting for 50 to 200 ms at most.

An installation that never upgrades pays one hash of its program in `ebb up`, a thread and a watch in each controller, and one more call when an agent first joins. A frame costs two loads of a static.

## What remains

- A gateway that crashes after it has the connections closes them. Passing a few first would limit that.
- A release whose members hang [keeps its first cluster down](bugs/hung-release-stops-its-first-cluster.md) for the gate's 30 s.
- Once the upgrade is at rest, nothing but systemd restarts an agent or a controller.
- Nothing judges a new gateway by its answers. One that is slow goes to every zone.
- Every machine fetches from the controllers. For 3,600 machines and 35 MB that is 126 GB, or about 100 s at 10 Gbit/s.
- A hand-over that begins while a cluster's members restart failed an open scan of node-redis in 3 of 12 tries, and in 1 of 6 with no upgrade. With three scans at once and no restart, 11 failed in 12 hand-overs. Neither was traced.
- An `ebb rebalance` that comes during a succession moves none of that gateway's clients.
- By reading: while requests wait for a cluster that is down, the succession lasts, and the gateway's other clusters pass no barrier either.
- Clients on a member's own port lose their connections with the member.

## Aborts

A new program that had passed its trial and then aborted with no panic, as on a stack overflow, was started again for ever. Counting every death would roll an upgrade back after three `ebb down`s, and a parent
that reads the exit status would be one more process for each daemon. So a handler of `SIGABRT` appends a byte to a file beside the trial's, which counts as one failure (`release_that_aborts_late_stays`).
A kill for lack of memory still looks like a person's.

## What an upgrade doesn't hide

- A gateway lets a hand-over of clients end before it passes its connections on.
- A client that has read nothing for 5 s gets `UNCERTAIN` for the reads whose replies the gateway had no room for.
- A new gateway that crashes once it has the connections closes them, as any that dies does.
