# A second hand-over reorders ioredis

**Found by** a model's independent test of recorded histories on slow machines.

**How it showed.** A host entered maintenance, and so did the next gateway's as a client was sent there. With syncs of 300 ms, acknowledged writes of one key changed their order in 3 of 4 rounds.

**Cause.** A gateway that was being sealed asked for no barrier. It ran the client's later calls, or sent them on, while the first gateway still held earlier ones.

**Fix.** It waits as any successor does. See [the decision](../overlapping-hand-overs.md).

**Cost.** A new connection at a gateway that is being sealed may wait at a barrier.

**Tests.** `second_hand_over_reorders_ioredis`, `hand_overs_that_overlap_double_and_reorder_nothing_and_refuse_nobody_for_good`, and the guards `SealsKeepTheOrder` and `EarlierSuccessorsAreAsked`.
