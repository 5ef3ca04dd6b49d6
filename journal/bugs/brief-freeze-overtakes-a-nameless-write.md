# A brief freeze lets a nameless client's write run after a later one (open)

**Found by** a model's test of what [an earlier fix](frozen-gateway-runs-an-overtaken-write.md) had left by reasoning.

**How it shows.** A client that names no library sends `SET key 1` to a frozen gateway, and keeps that connection open. Once the map names another gateway, it sends `SET key 2` there. The first wakes after about 3 s, both writes get `OK`, and the key is 1.
That happened in five runs of five. An earlier form of the script, which sent its write without waiting for the stop to take effect, showed it in two of three. A client that calls itself redis-rs waits at the second gateway until the freeze is 5 s old, and its first write is then refused. The client is a script on raw sockets, and no stock library has been seen to do this.

**Cause.** The maps drop a gateway 2 to 3 s into a freeze, and it counts itself as frozen only at 5 s. Barriers cover that gap, but nameless clients pass none.

**Attempts.** [One patch](../../experiments/attempts/brief-freezes.patch) has three fixes, which `EBB_BRIEF_FREEZES` chooses. Each passed the script three times of three, where it otherwise failed three of three.
`measures/nameless_writes_in_a_stall.py` then counted what each does to nameless clients that await their writes, and so can't be overtaken. Each cell is the errors in five stalls. The machine's load was about 200.

| Fix | Writing in a stall of 1.5 s | In one of 3.5 s | Idle in 1.5 s, writing later | Idle in 3.5 s | New at the next gateway |
|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 0 |
| `unread`: after 2 s without a beat, refuse the writes that are waiting | 2 | 5 | 0 | 0 | 0 |
| `dismiss`: after 2 s, treat nameless connections as after a freeze | 2 | 5 | 2 | 5 | 0 |
| `barrier`: nameless clients pass barriers | 0 | 0 | 0 | 0 | 4 |

A stall of 0.5 s cost nothing. The pulse beats once a second, so a stall of 1.5 s often passes for 2 s, though no map has changed.

**Why none was kept.** Each gives errors to clients such as `redis-cli` and phpredis, to protect one that no library is known to be. By the code, `unread` also misses a write that arrives after the thaw or waits in the
listen queue, and `dismiss` misses the latter. Both miss a write of a `NO-TIMEOUT` client that was read before the stall. `barrier` has none of these gaps, and is the one to finish. But it would fail the first writes of
nameless clients after each machine's death, and it draws them into every rule of a move. We didn't run the scripts of hand-overs with it.

**Test.** `brief_freeze_overtakes_a_nameless_write`, which is expected to fail.
