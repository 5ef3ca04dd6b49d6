# A slow move reorders a stream of equal calls

**Found by** runs of `slow_gateways_hand_over_reorders_writes` and `generators/hand_overs` on an overloaded machine, by a model.

**How it showed.** With 150 ms of delay, an unawaited `INCR` of node-redis or ioredis ran 240 to 590 calls late, in 4 of 9 runs. With no delay, at a load of about 300, a stream of node-redis with RESP2 lost its order once in 84 moves.

## Causes and fixes

We had guessed at one cause. Captures of the clients' sockets showed the first three below, and only one of those has to do with equal calls. The others were found in the code, and provoked in the simulator.
A letter takes five delays, so on a slow link the hand-over is done before its first redirect has reached the client.

| Cause | Fix |
| --- | --- |
| node-redis moved at its notice. Its new calls used up the void tickets' 500 ms, and the redirected ones ran 4 s later | A client that takes notices, and is no pool, gets `ASK`. Its resend then comes behind `ASKING`, and such a write runs only with a valid ticket. A client that isn't known to be node-redis must first have sent ahead of its replies |
| ioredis's next map lacked the unlisted port. It ended that connection, the successor dropped the 190 calls that waited there, and it resent them behind later ones | The old gateway's maps name that port for as long as the redirected connection is open. If ioredis still ends its stream in a move, its calls are refused and not dropped |
| Its next map lacked the old gateway, which still owed it 320 replies. It closed that connection 2 s later, and resent those calls | A map that is loaded at the unlisted port names the origin of each stopover that is open or overdue |
| ioredis counted as loading no map after 1.5 s of calls, though it had sent them before the redirect reached it. They were redirected too | That time doesn't run at a sealed connection while a redirect is held, or for 10 s after one has left |
| New calls could use up the refusals of an overdue pilot, whose rest then ran | After two such refusals, the rest of that stopover is refused |
| node-redis with no notice resends along with its first new calls. If the successor took over 500 ms to get to the resend, its void ticket had ended. This fits the case with RESP2, which wasn't captured | Equal writes that had arrived on the connection are refused, however long they wait |

None of this applies until an upgrade is finalized, and no letter has changed.

**Counts.** With 150 to 450 ms of delay, 3 of 6 runs lost their order before. With 100 to 350 ms, none of 20 did after, at a load of about 200.
The generator's seeds 9, 11 and 12 made 429 moves, of which none lost its order and 106 had a failed write. That is too few to show anything about one in 1,092. All three runs still had workers that took over 20 s, and one ended early.

**Cost.** Calls that ran out of order now get `UNCERTAIN not run`. So do the other calls of a stopover whose pilot was refused twice, until its client has a map.
An ioredis that a stale map sends back to a sealed connection is refused there for 10 s longer. A pipeline of node-redis that failed with `MOVED` after a notice now fails with `ASK`.

## Attempts that failed

- A client that isn't a pool counts as staying only 10 s after its notice. We kept that, but node-redis lost its order in the next run.
- We refused all of a notified client's writes in place of redirecting them. One of three runs still failed, so we took that out. It would also fail calls that are awaited.
- The first fix of the maps did nothing, since ioredis is answered at the unlisted port as if that were the main one. Three of six runs still failed.
- `ASK` for node-redis with no notice was rejected on paper. By its source, a pipeline loads a map only at `MOVED`, so a client that sends only pipelines would never move.

## What is left

Redirects that reach ioredis in parts, an unknown library's late resend, and a call that a link holds back for over 10 s now meet [a fence](../fences.md).

**Tests.** The script `slow_gateways_hand_over_reorders_writes`. In CI, the simulator's `connections::slow_moves` has a test for each cause, and each fails with only its own fix taken out.
