# `ASK` keeps a client at a sealed gateway for 9 s

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** In a plain maintenance, node-redis with both `disableClientInfo` and `useReplicas` had about 2,300 writes refused over 8.8 s. None doubled or changed its order.

**Cause.** Since [the fix of slow moves](slow-move-reorders-equal-calls.md), a client that got a notice is redirected with `ASK`. This one is shown its standby, and fails on a notice that names it. `ASK` then makes it load no map.

Its own resends had used its keys at the successor, so its next calls got no tickets. The gateway waited 10 s before it took the notice for ignored, since a slow link may deliver old calls for that long.

**It had already ended.** The script failed every run with 0.5.0, and passed all six with this release, from before any work on it. We didn't find which change did that. The client's replies show the difference:

| Release | `ASK` | Refusals | Then, 10 s after the notice |
| --- | --- | --- | --- |
| 0.5.0 | 8 | 2,411 | `MOVED` |
| 0.6.0 | 2,223, and each call ran | None | `MOVED` |

**Built and removed.** Before we had seen that, the gateway asked the successor whether a redirect had been followed, and took that to show that the notice had been read. It could only have moved such a client sooner, and ended no error.

**Test.** The script `ask_keeps_a_client_at_a_sealed_gateway`.
