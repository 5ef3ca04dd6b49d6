# What a move leaves behind: watches, pilots and patched maps

## The problem

A watch could be dropped unnoticed, and the clients' source suggested more ways to reorder a write or repeat a key. Each was provoked before it was mended. One run of each, with debug builds on a busy machine.

| Script and case | Before | After |
| --- | --- | --- |
| `shared_client_drops_a_long_watch` | The transaction passed | It fails |
| `moves_leave_a_watch_behind`: idle through a switch-off, behind a load balancer, or loading a map by itself | All three passed | All fail, and their next transactions run |
| `redirected_write_is_overtaken`: a map is loaded while the pilot is on its way | 2 out of order | 0, and one refusal |
| The same: two bursts of 200 and a stall | 201 out of order | 0, and the second burst is refused |
| The same: a client that first connects after the seal, which nobody had listed | 2 out of order | 0, and one refusal |
| `one_redirect_repeats_a_scan` | 556 of 500 keys, in RESP2 | 500 |

## Watches

| Option | Verdict |
| --- | --- |
| The old gateway fails the connection's next request | What there was. Another caller may get that error, and a client that moves by itself sends none |
| The successor fails every unwatched `EXEC` from that address for a while | Nothing bounds the while, and it fails clients that never watch |
| The successor takes the watch over | It can't tell which connection is that client's. A neighbour at the same address would use it up |
| **Each connection that may be that client's has its first transaction refused, if that is on the watched slot** | Kept. A needless refusal takes a neighbour's open watch on the same slot, and comes once for each move |

Reports go ahead of the letters that let a request start, so none can lose a race. They also go every 2 s, since an idle client asks for no barrier, and those who have heard one pass it on when the ranking changes, as it does in a rolling maintenance.
They last for a day. The old gateway's refusal is deleted, and so is its keeping such a connection open. A `WATCH` or `EXEC` of a library without a pool now takes a lock, which wasn't timed.

**What no server can fix.** In one history a client watches, loses its connection, and sends `MULTI` on a new one. In the other a new client sends the same `MULTI`. If the gateway has died, nothing is left that knows of the watch.
Against Valkey 9.1.0 in cluster mode, after `CLIENT KILL`, both ioredis 6.2 and redis-rs 1.8 passed a transaction whose key they had changed. Without the kill both aborted.

## Pilots

All three reorders had one cause: a request was redirected, and nothing that knew of it kept later ones back. So now every redirect that a sound connection gets is part of a pilot, and a pilot that has been given up is refused when it comes.
That alone mended neither of the first two: the old gateway said at its cut-off that it was done, a moment before it gave the pilot up. So the successor now also waits while it expects one.
After the seal there are no pilots, so the first redirects leave together, and what the client sent before it had read them is refused. That turns a wrong order into `UNCERTAIN not run`.

Two things are left, and neither can be told from a harmless history.

- A client that loads a map just then may send a request with the very words of its pilot, as a second `INCR` of a key is. The successor takes that for the pilot. The data is the same, but the two replies change places.
- Beyond 65,536 requests, or 64 on a connection made after the seal, more bytes are taken for the rest of a pipeline, and redirected.

## Scans

The guess was that only a gateway without side ports repeats keys. In fact redis-py adds any node that a redirect names to its map, unless that was its standby, and loads a map only at its fifth redirect. With a notice it loads one at once.

| Option | Verdict |
| --- | --- |
| `CLUSTERDOWN` in place of `MOVED` | By its source, pipelines don't retry on that |
| Close the connection | Old asyncio versions resend a pipeline's other parts. Kept only for a successor without side ports |
| Refuse scans wherever the address doesn't belong | It would move clients after a plain growth |
| **A notice always comes before the redirect. A client that takes none is sent to a port that is in no map, where a scan makes it load one** | Kept |

A scan of redis-py also no longer begins at a gateway that is handing it over. The groups of side ports, which nothing used, are deleted: a gateway takes 12 ports where it took 31.

The busy clients counted only distinct keys, which hid another repeat. node-redis goes on to its successor from cursor 0, if it reads a last page together with its notice or after it. The notice now follows a last page by 100 ms, and a later last page is an error.
A client that stands still for those 100 ms still reads both at once. It sends nothing by which a gateway could know, and its own manual allows repeats when its nodes change.

**node-redis can't be spared failed scans.** It fails one whose node has left its map, and one that it begins while it connects to the successor, without sending anything. If the old gateway stays in its map, it scans both.
A false last page would have it begin again at the successor, to which that is the same `SCAN 0` as a new scan's. So the choice is an error or repeated keys.

ioredis lists a redirect's node as a second master until its next map, and scanned both in 10 of 206 moves (`ioredis_scans_two_masters`). An empty page from the old gateway would be right only if the client had
already read the redirect, so that scan now fails.

The stricter count also showed valkey-glide giving each key up to four times. It scans a node again if `cluster_my_epoch` has changed, as it did with every map. That is now constant. It also does so if the node has lost its slots, as its own manual allows.

## Counts

`generators/hand_overs` made 103 hand-overs of two processes of each client, with seeds 1 and 2, on a crowded machine. That is 1,030 moves of the first five. It ran before ioredis's two masters were mended. **No write doubled or lost its order.**

| Client | Of its 206 moves, those with a failed write | With a failed scan | With repeated keys |
| --- | --- | --- | --- |
| Blocking redis-py, redis-rs | 0 | 0 | 0 |
| Asyncio redis-py | 0 | 4, each over 4 s after the request, when the host went off | 0 |
| ioredis | 0 | 4, in three retirements | 10 |
| node-redis | 1 | About 158 | 0 |
| valkey-glide | About 13 had timeouts | | About 114 |

- node-redis's was `DisconnectsClientError` for a pipeline, at its notice. By its source, it gives that to the rest of a pipeline that it has sent in part. That wasn't reproduced.
- ioredis closed its connection under a scan about 1.2 s after the request. It does that if a map lacks the old gateway. In 21 more moves by retirement, with its maps logged, none did, so the cause is unknown.
- The first run ended at its 51st hand-over, when two streams took over 20 s for their 1,000 writes, [as they have before](order-across-gateways.md#counts). Whether they would have gone on wasn't seen.

With the two masters mended, 405 more moves (seed 3) doubled, reordered and repeated nothing, and failed no write. Of each client's 81, scans failed in 51 of node-redis's, in 4 of ioredis's by the new rule, and in 2 of
asyncio redis-py's at one switch-off.

`once_through_deaths` with `FAULTS=200` counted 151,480 writes 151,480 times, through 200 deaths and freezes of gateways, with resizes and deletions of every pod.

## A second look

Each claim above that no server could do better was tried again, and each untraced failure was traced. These are single runs of debug builds, at a load of 60 to 130 on 32 cores. Nothing was timed.

| Claim | Finding | Now |
| --- | --- | --- |
| A broken connection drops a watch | Wrong while the gateway lives, since it knows whether the client closed in good order. After `CLIENT KILL` or a reset, 4 of 4 transactions ran unwatched | Such a watch counts as left behind: 0 of 4 (`cut_connection_drops_a_watch`) |
| Over 65,536 calls can be overtaken | That number is only the size of one letter. With 66,000, a later write ran first | A long send is several pilots in a row. In that run the late ones were refused (`huge_burst_is_overtaken`) |
| Two equal calls swap replies | The replies were 3, 5, 4. The calls look alike only because the pilot goes to a port that a map names too | [Since mended](a-port-for-pilots.md) |
| valkey-glide and node-redis repeat keys | It stands: each sends a new `SCAN 0`, and gets a right answer to that | Unchanged |

An orderly close still drops a watch, since a library that times out sends the same as a program that exits. So does a gateway's death. Recording each watch at a second gateway before its reply would narrow that, at a round trip for each `WATCH`. It wasn't built.

For the swap, the pilot could go to the unlisted port. But ioredis then sends everything there until it has a map, and no barrier orders two connections of one gateway. That would trade swapped replies for reordered writes, so it needs such a barrier first.

| Failure | Trace |
| --- | --- |
| ioredis closes a connection under a scan | It asks any node that it knows for its next map, and only the nodes of that next map had been introduced. A standby from before a growth gave a map without the old gateway, and the connection closed 9 ms later. That failed 4 scans of 8 clients, and none once the last 30 ranked gateways got copies (`former_standby_drops_a_gateway`). The four earlier cases kept no trace, so they are matched only by their error and timing |
| node-redis fails a pipeline | Once in 57 moves, with its stack: at a notice it stops writing, and rejects the rest of a pipeline that didn't fit its socket's buffer. With pipelines of 2 MB, 2 of 4 clients did (`hand_over_fails_node_redis_pipelines`). A pipeline can begin while the notice is on its way, so no timing of that is safe |
| A stream takes over 20 s | The client sends one write for each turn of its event loop. The stream that ended a run had sent 510 after 10 s and 838 after 20 s, with one reply outstanding, and none had taken over 156 ms. The clients in Node.js now print those figures |

With those fixes, 450 moves of the first five clients (seed 4) doubled, reordered and repeated nothing, and failed no write. Of each client's 90, scans failed in 65 of node-redis's, and in 2 of ioredis's by the rule for two masters.
The run with seed 3 was the one that a slow stream ended, after 6 hand-overs. An ioredis pipeline of 70,000 writes still came through a hand-over whole.

With 48 connections that read none of their 8 MB replies, a gateway grew to 681 MiB with four event loops, and to 770 MiB with eight, where it was still growing. An earlier build with four reached 512 and 651 MiB in two runs.
