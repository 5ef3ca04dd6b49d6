# `ASK` keeps a client at a sealed gateway for 9 s

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** In a plain maintenance, node-redis with both `disableClientInfo` and `useReplicas` had about 2,300 writes refused over 8.8 s. None doubled or changed its order.

**Cause.** Since [the fix of slow moves](slow-move-reorders-equal-calls.md), a client that got a notice is redirected with `ASK`. This one is shown its standby, and fails on a notice that names it. `ASK` then makes it load no map.

**Open.** No fix was tried, for lack of time. `ASK` could be kept for clients that are shown no standby. We kept the change, since a wrong order is worse than an error.

**Test.** The script `ask_keeps_a_client_at_a_sealed_gateway`, which is expected to fail.
