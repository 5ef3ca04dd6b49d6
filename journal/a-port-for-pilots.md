# A port for ioredis's pilots

## The problem

A successor knew a [pilot](order-across-gateways.md#redirect-only-one-send) only by its words. `equal_calls_swap_replies` has ioredis load a map before it follows the redirect, and send the same `INCR` again. The replies were 3, 5, 4.

That had been taken to need a timer, and to leave the data right. Reading the code showed that neither holds. `SET a`, `SET a`, `SET b` would end on `a`. And a neighbour's equal call passes for a pilot just as well:
of six default clients at one address that raised one counter, two lost their order in a single hand-over (`neighbour_passes_for_a_pilot`). The busy clients of `generators/hand_overs` share no keys, and so never showed it.
The simulator as it was showed the first case only at a rare seed (8000159), where call 812 ran as the pilot 793.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Show the old map until the pilot has come | A map is for an address, so a neighbour that has moved would move back. And a map can be on its way before the pilot is chosen |
| Let map loads and pilots exclude each other | It takes a lock across every node that serves maps, and does nothing about neighbours |
| Refuse the second of two equal calls | Every healthy stream of `INCR`s would get an error, and what ran between the two is still out of order |
| Redirect with `ASK`, which marks the resend | The client loads no map, so it never moves |
| **Redirect to a port that no map names as a primary** | Kept. Only a redirect leads there, so a connection's first request is a pilot |

The successor's unlisted port was there already, for redis-py. It had been rejected because ioredis sends everything to a redirect's node until it has a map, and nothing ordered that *stopover* against the main port.
The missing fact was in its source: it sends `READONLY` on a connection whose node becomes a replica, and `READWRITE` for the reverse. So maps name that port as a replica, and the client itself marks the stopover's end.

| Rule | Its guard | Without it |
| --- | --- | --- |
| The pilot goes to the unlisted port | `PilotsHaveTheirOwnPort` | The two cases above |
| After the old gateway's barrier, the main port puts one to the stopovers | `MainPortWaits` | Later calls overtake those that followed the pilot |
| That barrier holds until `READONLY`, for 3.5 s at most | `StopoverEndsWithAMap` | They overtake those that the client still has queued |
| A connection keeps to the pilots of its first request | `StopoverCarriesOnePilot` | Its later calls pass for a neighbour's pilot |
| Pilots that begin alike take turns | `EqualPilotsTakeTurns` | A short one is taken for a long one |
| After `READWRITE`, only the pilot runs there | `SecondStopIsRefused` | The client has calls at the main port from before and after, which look alike |

## What went wrong on the way

- The simulator passed 400 seeds, and then the real client reordered up to 507 of 1,450 calls whenever its successor stood still. If the map comes before the connection is ready, ioredis sends one more `READONLY` ahead of its queue.
  So that ends a stopover only after a pilot, and the simulated client now does the same.
- When the successor stood still until the pilot was given up, both connections logged in at once, and 794 of 1,447 calls lost their order in one run of three. The barrier now also waits for a connection there that has sent no request yet.
- A `WATCH` at the stopover was left behind by the next map. It is refused there (`stopover_drops_a_watch`). A lone `WATCH` as a pilot still goes to the main port, so that a plain retry loop sees no error.
  An equal `WATCH` can pass for that one, so what was sent behind it is refused, and nothing depends on when it ran.
- In 1 of 1,200 seeds, a rebalance ended while a connection still waited for its turn, and its requests then ran behind later ones. Redirecting them would have been as wrong, since there were no pilots after the cut-off.
  So there are now *late* pilots. One is redirected only once the successor has said that it expects it, and is refused after `READWRITE` ("late-timer" in `redirected_write_is_overtaken`).
- Another seed doubled an `EXEC` that ran just before the cut-off, since the seal was complete before its reply had left. The last replies now always get 100 ms.
- A simulated client that moves between `WATCH` and `EXEC` ran unwatched at 1 seed of 800. The simulator, unlike the server, never told a gateway that its rebalance had ended, so it didn't introduce its clients again.

## What is left

redis-rs's pilots go to a gateway that is in none of its maps, and redis-py and node-redis move at a notice. Other libraries are still redirected to the main port.
Those give two histories with the same bytes. In one, the client follows its redirect, and then repeats the call. In the other, it or a neighbour has the next map, and sends that call first. Nothing is known of how they treat a node that is in no map,
so their order is promised only for calls that they await.

## Trying to beat that argument

At first it also excused ioredis 5, which gives no name, and a successor with no side ports. It holds for neither, since the two histories are equal only after the server has chosen where to redirect.

Of six default ioredis 5.6 clients on one counter, four lost their order in one run of two. It needed no equal calls either, since a nameless client's pilot was given up after a second and never refused.
But it can be known: it sends `auth` and then a bare `info`, both in lower case, and it names the connections on which it loads maps. So it now makes a stopover too, as does ioredis 6 with `disableClientInfo`.

| With `IOREDIS=ioredis-5`, one run each | Before | Known by its greeting | And waiting 4.5 s in a move |
| --- | --- | --- | --- |
| `equal_calls_swap_replies` | 3, 5, 4 | In order | In order |
| `redirected_write_is_overtaken` | 207 out of order | "late-timer" wrote nothing | Passes |
| `stalls_reorder_a_moving_stream` | 230 out of order | None, but refusals with no stall | Passes |

Those refusals came from the 1.8 s that a nameless client may wait. By its source, ioredis 5 can send `READONLY` while it logs in, ahead of its pilot, and its stopover then lasts the full 3.5 s.
Its wait for a shard stays short. redis-rb would pass for it by calling `info` first, and must not time out and resend. Two ioredis 5 clients then went through 7 hand-overs of `generators/hand_overs` with no mishap.

Two cases were left as bugs, and not limits, for [the next step](#pilots-at-the-main-port). A successor with no side ports could have been given one more port. ioredis 5 with no ready check still names its map connections, which no other node is told of.

valkey-glide has no order to keep. With bursts of 8 calls, all six clients reordered them with no hand-over, and against Valkey too. With a call each 10 ms, none of 38 clients did in five hand-overs.

ioredis 6 kept its order with 24 clients on one key, with TLS, with its successor retired 0.1 or 0.7 s into the hand-over, and with `scaleReads: "all"`, which had 27 calls refused.

## Pilots at the main port

Where a pilot can't have its own port, the call that ran in its place may be another. Two things relied on its being the real one, and both are now refused:

- what its connection sent behind it, which the old gateway used to run;
- for 4 s, any *twin*: a further call with its words, from that address and library. One of them may be the real pilot.

That applies to a client that is known to share one connection, or was seen to send ahead of its replies at either gateway. A client that awaits each reply is never seen to.
A recognized ioredis now has late pilots without side ports too.

| Option | Verdict |
| --- | --- |
| Send every unknown library to the unlisted port | Not built. A library may reject a redirect to a node that its map has as no primary, and only ioredis marks a stopover's end |
| Never redirect, and close the connection | Not built. ioredis resends what was under way, behind its later calls |
| Take four pauses between requests for sending ahead | Written, and dropped unrun: every blocking client has those |
| **Refuse followers and twins** | Kept |

| One run each, on a busy machine | Before | After |
| --- | --- | --- |
| `ioredis_is_overtaken_without_side_ports`, `unrecognized_ioredis_is_overtaken` | Out of order | 3, refused, 4 |
| Six clients on one counter, 1,200 calls a second, without side ports | In order that time, none refused | In order, 3,306 refused |
| The same with ioredis 5 and no ready check | In order that time, none refused | In order, 722 refused |

So a hot counter pays dearly. One more port for every gateway would spare the first kind. A request outside a hand-over costs nothing more, unless it is the first after a silence. Nothing was timed.

One case stays open (`unrecognized_ioredis_follows_late`). An unrecognized client that calls seldom loads a map, has its second call answered, and only then follows its redirect.
Both gateways get the bytes of a blocking client that followed at once and repeated its call, which must get no error. Only the name of its map connections, at some other node, differs.
By the code, such a client also keeps the 1 s timer for its pilot, and has no late pilot.

## Cost

A move of ioredis takes one more connection, which stays open, and one more barrier, within a process. Its map has one more replica on its gateway's machine, so a map load can take a second longer when that has lost power.
A request outside a hand-over costs two more branches. Nothing was timed.

## Counts

Debug builds, at a load of 100 to 250 on 32 cores.

| Run | Result |
| --- | --- |
| The simulator's connections, 1,500 seeds | Every promise held. Without any one of the new guards, one of the first 30 seeds broke |
| 33 scripts on hand-overs, watches and counts | All passed but `growth_leaves_one_address_on_an_old_gateway`'s case, which is open |
| `generators/hand_overs`, seed 108, two of each client | It ended after 4 hand-overs, when a stream of node-redis took over 20 s. No write had been out of order |
| Seed 109, one of each, 14 hand-overs | No write doubled or lost its order. ioredis failed a scan in 1, and node-redis a scan in 8 and a pipeline in 1. valkey-glide had errors, and gave a wrong scan in 8 |

The growth's script would pass if a rebalance moved its one address to a new host. That wasn't built: one gateway would be busy before and after, so it would risk a hand-over and spread nothing.
