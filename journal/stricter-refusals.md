# Stricter refusals, for seven wrong answers that had only been weighed

## The problem

Several wrong answers stayed open because refusing them seemed too dear, but nobody had run the refusal. Most had no script either.
[One patch](../experiments/attempts/stricter-refusals.patch) has a rule for each, which `EBB_STRICTER` chooses by name. None is in the product.

A model wrote a script for each case, and ran it on real processes without the rule and with it. The builds were debug ones, on 32 cores at a load of 90 to 195. A figure is from one run unless it says otherwise.
Six of the scripts fail, and pass with their controls. Only the first of those uses a stock library. The others are raw sockets that behave as one could.

## Results

| Case, and its script | Rule | With the rule | What plain use it refuses |
|---|---|---|---|
| Calls cross a close, and are resent at another gateway (`crossing_call_is_resent_at_another_gateway`) | `crossed`: a letter tells every gateway of each such call | 0 of 12 closes reordered a write, against 8 of 8 | One equal write for each call that crossed: about 110 a close, beside 3,000 errors for the freeze itself |
| An isolated gateway redirects a write with no ticket (`isolated_gateway_reorders_a_write`) | `isolated`: it redirects nothing without one | Passes | ioredis 5 and 6 hadn't written again after 50 s, so `isolated_gateway_keeps_ioredis` fails. node-redis left by its notice |
| An equal call's resend comes after its fence (`resend_outlasts_its_fence`) | `fences`: 30 s in place of 4 | Passes with a resend after 6 s | A nameless loop that repeats one write fails for 30 s in each move |
| The same after a silence of 62 s (that script, with `SILENCE=62` and `--control`) | `silence`: ten minutes in place of one | Passes | The same bytes from a client that had followed its redirect, and repeats the write a minute later |
| A split pipeline's end comes after 62 s (`late_end_of_a_split_pipeline_runs_first`) | `silence` | Passes | The same bytes from an idle connection's next pipeline: the lone write after it is refused |
| A neighbour's equal retries use a lost watch up (`neighbours_equal_retry_spares_a_lost_watch`) | `retries`: no retry is spared | Passes | The neighbour never got through in 15 s, where it does after 5. `lost_watch_stops_a_program_that_reconnects` fails. By the code, that lasts a day |
| The watcher returns from another address after a minute (`late_watcher_at_a_new_address_runs_exec`) | `addresses`: no limit of a minute | Passes | 30 of 30 transactions on that slot from ten other machines, against none. Each came on a new connection. By the code, that lasts a day too |

**`crossed` is the one to finish.** It adds nothing to a request's path, and refuses only what the closing gateway already would. Default ioredis shows the bug at every try, if a frozen host is put in maintenance before it wakes.
With the freeze alone it showed in none of four, since the client came back to the same gateway. The patch sends its letter once, to any release, and not between local gateways. It must also arrive within ioredis's 100 ms.
With `crossed` and `silence` on, `kill_reorders_ioredis_writes`, `thawed_gateway_reorders_ioredis_writes` and two scripts of retirements still passed. Finishing it takes a check of the receiver's release, and the close should wait for an answer.

`fences` and `silence` only move a limit, and a client that comes later still gets the wrong answer. `silence` is cheap in errors, but keeps a caller's requests behind the tickets' lock for ten minutes after a move, which wasn't timed.
`isolated`, `retries` and `addresses` close their cases, but each turns one fault into an outage for clients that did nothing unusual.

## Asyncio redis-py before 8.1

It closes all its connections at each fifth `MOVED`, and resends what they awaited. We expected that to double writes in most hand-overs. It seldom does, since the gateway [sees those closes](missed-replies.md) and refuses the resends.

`measures/old_asyncio_in_hand_overs.py` and earlier forms of it ran 5.2.1, 7.1.0 and 8.0.0 through 75 hand-overs in 11 runs. **Two of 1.4 million `INCR`s ran twice,** one with 5.2.1 and one with 8.0.0, and 427 calls got errors. Both runs had pipelines.
Neither doubling was traced, and no form of the script repeated it. A busy event loop, which we thought would widen the gap, gave no error at all.

| Rule: a close within 0.5 s of a reply counts as a missed reply | Doubled | Cost |
|---|---|---|
| `moving-closes`: only at a gateway that is handing over, or at the unlisted port | 0 of 424,000, in three runs | 90 and 116 errors, against 80 and 82 |
| `closes`: anywhere | 0 of 156,000 | With no fault, 9 of 10 runs of a short program that makes the same write got `UNCERTAIN` |

At that rate these runs can't show that either rule helps. `closes` is ruled out by its cost, and `moving-closes` needs a script that shows the bug first.

Two of the three runs with 8.0.0 ended after under 10,000 writes. In one the library raised an `AttributeError`, which the script then didn't catch. In the other, with no rule on, the client stopped in silence. That wasn't traced.

## Not built

A frozen client that wakes to a connection which its gateway has closed outright. No gateway reads that call, so there is nothing to put in a letter.
