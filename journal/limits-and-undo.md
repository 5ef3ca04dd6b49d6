# Windows, objectives, holds and undo

## The problem

Nothing held a shrink for a quiet hour, or to a latency. In one trial p99 reached 954 ms while every event was `Normal`. Volumes went 0.2 s after `drained`, and `ebb cancel` of a
finished rollout exited 0 and did nothing. After `--retire auto`, growing back put 30 members on the 18 hosts that were left.

The options below were weighed by reasoning, and only the chosen ones were built.

## Limits

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a flag go? | Into the running operation's requests, which end with it | The spec, like `--drain-rate`: one night's `--window any` would stay for ever, and each flag would make the file stale |
| How are copies held? | The coordinators' existing pause and cap, which the operator works out from the time | Holding back the exclusion: a window that closes in mid-drain would have to take leavers back, and lose half-made copies |
| Whose latency? | The gateways', which the orchestrator already gets every 2 s | The leader's: it has only a mean and a rough tail, as members see them, so it misses the waits at a gateway |
| Who steers? | The orchestrator's core, which stores each step in the cluster | The operator, which has no such figures and keeps no state |
| When does a hold start? | When the last leaver is drained | For each leaver: in a drain of hours, the first ones would be gone before the shrink could be judged |
| Which time zone data? | The copy that `jiff` bundles | The system's: a host without it couldn't read a stored spec |

The pause and the cap are one for the whole cluster. The pause spares repairs but the cap doesn't, so the cap is lifted while any shard lacks a copy. For the same reason a drain that can't wait, such as
that of a failing disk, lets the other leavers drain too. A hold for each leaver would need a new message to the coordinators.

A cancel first stored "no limits" for its operation. But a shrink that then joined that operation would have escaped the spec's window. Instead, a member that leaves in the operation that made it is never held.

The first run of the runbook's season showed a trap. A cancel has never lifted a retirement, so after `--retire auto --hold 1h` it would have made new members, ended the hold, and destroyed the very leavers
that `status` said it keeps. Under a hold, a cancel now keeps the cluster on those hosts. It lifts their retirement only once every cluster there has cancelled, since a cluster that is still shrinking would otherwise choose other leavers.

## History

The history is a row of its own in the store. In the cluster's requests it would survive a lost store, but 50 changes are about 50 kB, which every request would write to every volume's label and send
to every agent. So a store that is old must not undo too far. Each change has the number of its last request, and the undo is refused unless that is the cluster's latest. Comparing specs isn't enough: 10, then 12, then 10 again looks
unchanged (`an_old_store_does_not_undo_past_a_change_that_it_missed`).

An undo reverses a whole operation, as a cancel does. The likeliest request in a troubled shrink is `--drain-rate`, and undoing only that would surprise anyone.

A cancel keeps the stronger of two guards. An undo keeps the present ones exactly, since putting back `tls: required` or an old `backup` would be a change that its author may have no right to.
