# Model worlds

Besides the simulator, tests build five smaller worlds, and each has a clock and a network of its own. We asked which do the same job. This was judged by
reading them, and no merge was tried.

| World | Shipped code in it | What it does that the simulator doesn't |
|---|---|---|
| The coordinators' | Raft and the director | Cuts the power at each of 60 moments of one change, holds one message back, and times an election |
| Replication's | One shard's nodes | The test plays the coordinators, so it can offer epochs that no director would |
| The operator's | The operator, the planner and the orchestrator | Sets what the database reports, such as its size, to test admission and `status` |
| The director's | The map and the director | Runs 1,000 members, with sizes in place of data |
| `drain-sim` | The director and the members' cores | Shares bandwidth between copies, to measure a drain of terabytes |

The last two are the same in kind: a leader, members with sizes for data, and no operator. The director's is the one to lose, since its members restate the
witness rule. Its 90 or so stories would have to move first, and many depend on its model of slow disks and links, which `drain-sim` lacks. That is still to do.
Its one switch for realism, by which a hung disk holds up an epoch, is now always on.
