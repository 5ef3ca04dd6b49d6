# The Raft library

## Problem

The coordinators need consensus with learners, joint changes and confirmed reads. A simulator must run
the shipped code from a seed, and 3,600 members on one machine must each cost almost nothing, although
only a few of them are coordinators.

## Options

Only the first was built into Ebb. The second was judged by its design, not by a trial here.

| | `raft` 0.7 | `openraft` 0.10 |
| --- | --- | --- |
| Shape | A state machine: messages in, batches of work out | Async tasks that call storage and network traits |
| In a simulator | Runs as it is, once its timer is bypassed | Needs a simulated async runtime under all of Ebb |
| Rules for old disks | A filter in front of `step`, and public progress fields | Would sit in the network layer, around tasks that keep running |
| Upkeep | Last released in 2023 | Active |
| Dependencies | `protobuf` 2.28, built by a bundled `protoc` | Pure Rust |

We chose `raft` for the first three rows. The cost is its age. `protobuf` 2.28 has an advisory for deeply
nested input (RUSTSEC-2024-0437); the library needs that crate even with its `prost` codec, and 0.7 is its last
release, so the advisory stayed in the lock file at first. We'd switch libraries if this one stopped building.

We wrote an encoding of our own for the library's messages, to keep peers' bytes from that parser, and then its test passed with the fix taken out. In 2.28,
`skip_group` doesn't recurse: a group inside a group is an error, and a megabyte of them is refused at once. The advisory's range takes in a version that lacks
its fault, so we dropped those 70 lines. The parser also reads only what an authenticated peer sent.

An advisory that every scanner reports still costs each user an explanation, so we then removed the crate.

| Option | Against |
| --- | --- |
| The `prost` codec | `raft` still needs `protobuf` 2 for one trait, and the build would need a `protoc` on the path |
| Vendor `raft` | Over 10,000 lines to own, for a change to a handful |
| `openraft` | The table above |
| **Patch in two small crates** | About 420 lines, nearly all declarations, which must follow `raft` if it is ever released again |

`patches/raft-proto` declares the messages with `prost`, under the same tags, and `patches/protobuf` is the one trait. Changes of membership are stored in
that encoding, so a test pins their bytes, and homes from both releases open. The bundled `protoc` went too.

Other dependencies are current, except four. `rand` 0.10 touches 85 files and gains us nothing. `postcard` is the disk format. `mimalloc` has an option that
we set by its number, and needs the memory benchmark again. `reqwest` 0.13 brings the platform's certificate verifier, where we trust only our own root. None of those was tried.

## What we had to add

| The library | Ebb |
| --- | --- |
| Draws election timeouts from a global random source | Followers never tick it. Our timer calls `campaign`, seeded, and also acts on a closed connection. |
| Confirms a read by its context alone | A context is the term and a counter, so none is used twice. |
| Panics when a heartbeat's commit index is past a follower's log | The index is clamped, and ignored unless the log ends in the leader's term. |
| Never resends below what a follower once acknowledged | A rejection below that point resets the follower's progress. |
| Counts a late pre-vote for an earlier attempt | It is dropped. |
| Lets a leader lead on after losing its vote | It hands over during the joint change, or steps down. |
| Sends a sole voter's entries before its term is on disk | They wait. |
| Holds heartbeat replies behind the follower's sync | They go at once, so a slow disk doesn't depose a leader. |
| Panics if a candidate wins with entries still unsynced | A call to take over is ignored until they are synced. |

## The log

A key-value store would have worked, but the simulator then couldn't tear its writes. The core emits
plain bytes, and the format with its recovery is about 150 lines. One record holds the vote, the commit
index and a batch of entries, so a commit costs one sync, and the leader's runs alongside its followers'.

## One hosting for two machines

The controllers need everything above, so it moved into a crate that is generic over a small `Machine` trait. The leader's own logic stays outside:
its user polls, proposes, and asks for a numbered round of confirmation. We weighed a second trait through which Raft would host that logic, as it had hosted
the director. The orchestrator's core runs on another thread and can't be called back, so only the polled shape fits both. The coordinators' files didn't change by a byte,
and the disk thread is shared. The transport isn't: controllers already had HTTPS between them.

Simulating controllers found a fault at once, in 3 of the first 300 seeds. A controller that had been the only voter came back on a backup from that time, with
no mark, and led beside the two that had joined since. A sole coordinator asks every member first, but this one knew of nobody to ask.

| Option | Against |
| --- | --- |
| Listen for a second before going on | Depends on a clock, and a partition or a slow boot of the others defeats it |
| Go on, and yield on meeting the real leader | It has answered from old state by then, and its log can outrank theirs |
| Go on under a lower lineage, which yields to any other | If it was right to go on and then grows, one forgotten machine could wipe the whole group |
| **Wait for the others' call, or for a person** | A reboot while a replicated installation is down to one controller takes a command |

The default single controller has no Raft log, and isn't affected.

In 3 of 3,000 more seeds the list of controllers showed all as ready while one that had been dropped still voted, so the next loss stopped the quorum. They now
show as ready only once that change is over. The 3,000 then passed, with 19,724 terms, 8,013 lost disks, and 14,509 tickets refused by a later leader within their lifetime.

| Guard switched off | Seeds of its faults that break a promise, of 100 |
| --- | --- |
| `ConfirmedLead` | 6 |
| `SaveInItsTerm` | 9 |
| `LoneReplicaWaits` | 92 |

## Time to a leader

Measured from the members' logs with 30 real members, on a 32-core machine that was busy with other
work. The load differed between the runs, so they don't show how much the change itself gained.

| | Five syncs in a row, load 115 to 245, 5 runs | Two syncs, load 80 to 100, 7 runs |
| --- | --- | --- |
| Leader killed, to the last session | 85 to 189 ms | 36 to 68 ms |
| Leader frozen, to the last session | 693 to 855 ms | 614 to 714 ms |
| Every pod deleted: last start to last session | 125 to 1,325 ms | 48 to 92 ms |

The first version synced the log and its folder at start, then the candidate's vote, the voters' votes
and the leader's first entry, one after another. Now a log that ends at its mark is known to be synced,
and voters sync alongside the candidate. No run in either column had a second election.

With 1,000 members, in 4 runs at a load average of 70 to 140, a killed leader was replaced in 727 to 1,085 ms (286 to 451 of that to
elect), and a frozen one in 1,010 to 1,281 ms. After every pod was deleted, the last session opened 448 to 740 ms after the last start, or
48 to 92 ms with 30 members. With 15 members and a saturating load all pinned to 2 cores, there was no election in 45 s.

## Handing over before a restart

In a rolling change of config, the batch that held the leader stalled its shards' writes for an election as well as an epoch
change. A leader that is about to be restarted now hands over first, to a voter that keeps up and isn't in the batch. At the main job's load,
the rollout's write p99 fell from between 340 and 470 ms to about 110 ms (ad5957a). It tries only once, since proposals wait during a hand-over
and the restart is safe without one.

## Bugs

- **A deposed leader blocked every election** (seeds 2, 5, 9, 15, 18 and 19 of the first 24). Our timer
  took any message from the leader as a sign of life. After it stepped down, its own requests for
  pre-votes kept the followers loyal, so they refused every candidate, including it.
- **A false election at 1,000 members** (1 of 6 changes of leader, load average about 160). The new leader
  gathered input for up to 64 rounds before each poll, and a thousand members registering kept it from its
  heartbeats, as far as its log shows. Gathering now stops after 5 ms, and followers give a new leader of a
  large cluster longer. The next 12 changes had no second election.
- **A panic after a late call to take over** (fixed in 4a7d47e). Our candidates ask for votes before their own sync ends, so one could
  win with entries still unwritten. Ordinary campaigns already waited for those entries; one that a hand-over began did not.

## The idle leader

With 1,000 sessions the leader used 25 to 29% of a core, two thirds of it in the kernel: it reads 4,000
heartbeats and writes 4,000 pulses a second. Sending pulses in five groups and skipping the poll after a
heartbeat gave 24%, which is within the noise of that machine. Fewer messages would be the next step.
