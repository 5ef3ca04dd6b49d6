# Keeping a pipeline's order

## The problem

Default redis-py sent `SET k 0` to `SET k 1099` in one pipeline while the key's primary had restarted and the coordinators were frozen for 4 s. It got 1,100 OKs,
and `GET k` gave 1023. The member had taken 1,024 requests, refused them after 3 s, and then run the other 76. The client sent the refused ones again afterwards.
A timer of 100 ms and the size of a read had been all that stood in the way.

## Between the gateway and the shard

| Option | Verdict |
| --- | --- |
| One request for each key at a time | What the proxy did. A hot key gets one write for each round trip |
| Rely on the link's order | A refusal in the middle, or a second link, breaks it |
| **Each write names the open write before it on its slot, and the shard checks** | Chosen. All are sent at once, and any can be given up without leaving a gap |

Reads were the surprise. `GET k; SET k v`, with both answers lost, sends the read again after the write has run. Holding each write until the reads before it are answered
is right, but a pipeline of such pairs under one hash tag would take a round trip for each. So a read that is known to have a write behind it gets a number and a receipt. That logs its
value, and makes it fail with the write while a shard takes no writes. A write that arrived after such a read had left had to wait, until [that proved dear](slowest-reply.md).

## Between the client and the gateway

A server can't know whether a request was sent before or after its client read a refusal. `A, A` with a pause in the middle is the same bytes as `A`, refused, and sent again. So
after a refusal on which clients resend, every rule that ever serves that connection again is a guess.

| Option | Verdict |
| --- | --- |
| Refuse the slot until the connection has been quiet | The old rule. A sender that is blocked or paused looks quiet |
| Refuse it until the refused request comes again | A client that doesn't resend, or resends on another connection, is refused for ever |
| Close the connection | Sound, but clients then resend writes that were answered, or fail |
| Never refuse | redis-py times out after 5 s and resends everything |
| **Give a pipeline an error on which no client resends** | Chosen. Nothing is resent, so nothing can be overtaken |

That error begins with `UNCERTAIN`, the one code that callers already know not to retry blindly, and says that the command did not run. There is a second reason for it.
When redis-py meets `CLUSTERDOWN` in a pipeline, it resends every command that got *any* error, the uncertain ones too.

The price is that a pipeline sees an error where the outage is longer than its client's patience. In the case above, the client now gets that error, where it used to get 1,100 OKs
and a wrong value. With an outage of 1 s it gets 1,100 OKs and 1099.

A request that stands alone still gets `CLUSTERDOWN`: nothing else was open, and not one more byte came while it waited for seconds. What is assumed is that a client which sends exactly one
request and then falls silent is waiting for the reply.

## Redirects

`MOVED` is only an economy, since a gateway can carry any request. It is given to a whole burst or not at all, because some clients fail a pipeline that is redirected in part. From
then on the connection's requests for that slot are all redirected while the slot is elsewhere, which needs no guess.

If the slot comes back in the middle of a redirected pipeline, the rest is redirected to this same gateway, until one of the redirected requests arrives again. We first did that after a
lone `MOVED` too. But a rollout brings primaries back all the time, and the next pipeline on such a connection would then have been redirected in part. So the assumption above is used here as well.

## What is not promised

A write that got `UNCERTAIN` can't take effect after a later write through the same gateway, and its slot isn't redirected until a later write or a release has stopped it. We first had the simulator demand this
across gateways too. About one seed in a thousand on a lossy network showed why it can't hold: the client reads `UNCERTAIN`, sends its next write elsewhere, and the late copy arrives after it.

## Guards

With each rule switched off, the first simulator seed that broke a promise:

| Guard | Seed | Found |
| --- | --- | --- |
| `Receipts` | 0 | A write took effect twice |
| `LateCopies` | 2 | The same |
| `ForgottenSessions` | 0 | The same |
| `DoubtIsNoRefusal` | 3 | A refused write took effect |
| `ShortEpochReceipts` | 4 | An acknowledged write was on two disks |
| `Predecessors` | 12 | A request overtook another |
| `ReadsBeforeWrites` | 0 | The same |
| `LoneRefusals` | 6 | The same. This is the fault above |
| `RedirectFence` | 0 | The same |
