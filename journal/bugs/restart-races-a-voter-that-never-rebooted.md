# An unaided restart races a voter whose host never rebooted

Open. **Found by** seed 9099561 of the simulator's default run, on 5c456df58.

**How it showed.** "status has wrongly said that it needs `ebb recover`", since no disk had been lost. But `status` was right: all 16 shards were waiting for that command. With the check off, they still were 5 minutes later.

| Second | Event, with voters 1, 4 and 6 |
|---|---|
| 9.23 | Member 4's zone loses power. |
| 10.71 | Member 1's process crashes. Its host stays up. |
| 14.13 | Member 4 boots. Its log can't be confirmed without member 1, so it becomes a candidate for an [unaided restart](../one-dead-machine.md). |
| 24.77 | Member 1 starts with a whole log, and is elected 10 ms later. |
| 24.84 | Member 4's wait ends, and it restarts the quorum on answers from before the election. |
| 24.88 | Member 1's registration refutes the restarted map, so every shard waits. |

**Cause.** The [earlier fix](gaps-in-the-unaided-restart.md#three-more-seeds) of this race begins the wait anew when another voter asks a *question*. A voter asks at once only if its log is unconfirmed. One whose host never
rebooted goes straight to an election. `receive_raft` in `consensus/src/inbound.rs` drops Raft's messages while the node's own log is unconfirmed, and doesn't tell the survey of their sender.

**What it costs.** The whole cluster serves nothing until a person acts. The faults, a crash and power cuts, are within the model, so convergence is broken. The known issues had this only with a partition.
No answer is wrong, and no acknowledged write is lost: no disk was harmed, and nothing was acknowledged after 10.72 s. In a trial, `ebb recover` brought every shard back.
It warns that it may lose writes, and the simulator checks no history across it.

**Likely fix.** Where `receive_raft` drops such a message, note its sender in `Survey::callers`. With that one line, the run is the same up to 24.84 s. There is then no restart, member 4's log is confirmed at 24.90 s,
and every check passes. Only this seed was run with it.

**Test.** `a_voter_whose_process_returns_just_before_an_unaided_restart_stops_it` in `crates/sim/tests/quick.rs`, which is ignored.
