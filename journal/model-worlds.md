# Model worlds

Besides the simulator, tests built five smaller worlds, each with a clock and a network of its own. We asked which do the same job, and made two of them one.

| World | Shipped code in it | What it does that the simulator doesn't |
|---|---|---|
| The coordinators' | Raft and the director | Cuts the power at each of 60 moments of one change, holds one message back, and times an election |
| Replication's | One shard's nodes | The test plays the coordinators, so it can offer epochs that no director would |
| The operator's | The operator, the planner and the orchestrator | Sets what the database reports, such as its size, to test admission and `status` |
| `ebb-model`, which was the director's and `drain-sim`'s | The director and the members' cores | Runs hundreds of members and terabytes, with sizes in place of data |

The first three stay apart. Each replaces a different neighbour of the code that it tests, in order to do what the real neighbour never would.

## Two worlds became one

The director's tests and `drain-sim` each had a leader, sessions, a log that commits after a delay, and members with sizes for data. `drain-sim` ran the shipped cores. The
director's members were 287 lines that restated replication's rules, the witness rule among them, and had to be kept in step with them.

| Option | Outcome |
|---|---|
| Share only the leader and its sessions | Not built. It would have left the restated rules |
| Give `drain-sim` the director's model members | Not built. It measures the real pace and the real resumption of copies, which those lack |
| Give the director's stories the real cores | Chosen |

We expected the last to break many stories, since their limits are tight: 50 ms for a failover, and exact counts of bytes. That guess was wrong. With real cores, and messages and
syncs that take no time, 100 of 103 passed at the first try. The three others concern `ebb recover`, and showed two ways in which the model members had differed from real ones.

- A real member that restarts with its mark is witness enough by itself, and the model had no marks. The stories now start every member without one, as after a reboot of its host.
- A real leaver escorts the move that removes it, so its log reaches the new epoch. See below.

`ebb-model` now holds the clock, the leader, the members and the streams. Its `Hardware` trait is what differs: the delays, how long a sync and a commit take, what a heartbeat
says, and how many bytes each stream carries in a step. The director's stories use fixed rates, and still put invented waits in heartbeats, since they have no load to measure.

| | Two worlds | One |
|---|---|---|
| The director's stories, debug build, processor time on a busy machine | 38 s | about 60 s |
| `ebb-drain-sim --gigabytes 9 --writes 200 --runs 6`: mean time (range) | 39.5 s (36.3 to 43.6) | 38.5 s (34.6 to 42.8) |
| The same: bytes moved, over the least | 1.002 | 1.003 |
| The same: processor time | 76 s | 79 s |

The amount of code is about the same as before. The gain is that no rule is restated. No story's assertion, size, limit or seed changed, and the random story also passes seeds 40 to 639.
Of six faults that we planted in the director, five failed exactly the same stories in the old world and the new. Neither caught the sixth (`is_void` always false).
Random numbers are drawn in another order, so a seed of `drain-sim` gives another run than it gave in earlier entries of this journal.

## What the real cores showed

After a quorum is restarted by force, `ebb recover` listed a shard as at risk unless three reachable logs ended in the newest epoch that it found. Leavers keep their files, so they can
be those three. We moved 16 shards from three members to three others, wrote once to each shard, killed some of the new members, and restarted the quorum, from an old log and from none.

| New members killed | Shards listed | Writes kept |
|---|---|---|
| None, or one | 0 | 16 |
| Two | 1 | 16 |
| All three | 4 | 0 |

There were two faults here.

- Leavers that escorted a shard's last move hold that epoch's first entry, so they were counted as its replicas. With two killed, all 16 shards had one replica left and should have been
  listed. No write is lost by this, because the new primary asks every holder for its log.
- With all three killed, 12 shards lost their write and were not listed. The same happens when the leavers are an epoch behind, so escorts aren't the cause: three old copies that agree
  look like the latest state.

| Mend | Outcome |
|---|---|
| Count only the replicas of the newest epoch | Not built. It leaves the second fault |
| List every shard while a member of the inventory is unreachable | Not built. Replicas that come back with empty disks are reachable, and those whose volumes were forgotten aren't in the inventory |
| List every shard after a forced restart | Chosen. Only the lost map could show that no later epoch began |

The cost is that shards which lose nothing are listed too, even with every member up. The reason beside each shard still tells the doubtful from the likely. Which copies a shard goes on from
is unchanged. A story in the director's `recovery.rs` has all three new replicas dead, wiped and forgotten in turn. Before the mend, it stopped at the first, with 4 of 16 shards listed.
