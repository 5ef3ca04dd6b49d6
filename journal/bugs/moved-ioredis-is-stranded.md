# An ioredis that had been moved was stranded by the next seal

**Found by** `spare_node_strands_a_new_ioredis`, once, in a run of all scripts on a crowded machine. It had passed on a quiet one.

**How it showed.** Some idle clients scanned no key, and kept the earlier of two values. With eight clusters on three processors, it failed in 5 runs of 16.

**A wrong guess.** We expected a race between the map that a starting client is shown and its login, in the script's last move. A log of each client's nodes showed that they were stranded one seal earlier,
by a map that they had loaded in the rebalance.

**Cause.** [The first fix](spare-node-strands-a-new-ioredis.md) took a client that came by a stopover to be connected to its spare, and so still closed it at a seal. The logs showed two ways in which it isn't.

| Its one remaining node | How it got that | Runs |
|---|---|---|
| The main port of its former gateway | Its maps had timed out in the move before, so it had used only that gateway's unlisted port | 2 |
| A third gateway | Its map in the move named that. By the code, a recent ranking does so if that gateway is slow to pass a barrier. We didn't confirm this | 4 |

One run had both.

**Fix.** An ioredis that logs in while its address's maps have a spare is left open until it has been redirected, however it came. That removes the count of logins less stopovers.

| Option | Verdict |
|---|---|
| Name no gateway for its slow barrier | On paper. It leaves the first way, and a client with calls at that gateway would resend them |
| Have the old gateway say which port the client had used | On paper. It leaves the second way, and needs a new field |
| **Take no stopover for proof** | Kept. We had rejected this for its cost, when we believed that the count was exact |

**Cost.** An ioredis that a hand-over has moved, and that is idle in the next one, stays connected. Its next call is redirected. If that machine has lost power by then, the call
[hangs unless it has a `socketTimeout`](seal-leaves-an-idle-ioredis-connected.md).

A transaction that it resends behind a later write of its key gets `UNCERTAIN not run`, as all 12 now do in `spare_node_strands_idle_ioredis`.

**What is left,** by reasoning. ioredis connects to its new gateway only for a call. One that loads such a map, and makes no call until the move has been over for 5 s, logs in when the maps have no spare.

**Tests.** That script, which then passed 24 runs of 24 under the same crowding, and `a_seal_leaves_an_idle_ioredis_connected_if_it_came_by_a_stopover`.
The script's clients no longer start afresh, so `spare_node_strands_an_unmoved_ioredis` now covers those that do.

That second script later failed in two runs of four, for one and two clients of 12, at loads of 200 to 600 on 32 cores. It is the same wrong answer, and wasn't traced.
0.6.0 passed two runs of two, which is too few to say that it lacks the bug.
