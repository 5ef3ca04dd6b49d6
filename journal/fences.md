# Fences, for the moves that tickets can't prove

## The problem

[A ticket](moving-clients-by-facts.md) knows its request only by its words. If a new call has the same words, the successor can't tell which of the two it has run. Timers of 4 s and 500 ms covered that in part.
Eight other kinds of move had no proof either, and `seal_closes_under_an_unread_redirect` reordered a write of 4 clients in 4.

## The rule

**If an equal call may have used a ticket, the successor refuses all that could be the real request, until its client has run for 4 s.** A pause counts as 1 s at most, so a client that stands still amid its resends finds the fence when it wakes.
A minute's silence ends it. The answer to an application acknowledges the fence, and a request that gets no answer is refused. This replaces both timers, and the pilots' twins.

| Option | Verdict |
| --- | --- |
| Fence the address and slot for 2 s from its first write | The first design. In a mock with six libraries it reordered nothing in 1,800 moves, and each move had errors. With the client frozen for 3 s, redis-rs reordered in 4 of 50. Not built |
| **Fence only equal requests** | Kept. A request with other words can't be the redirected one, so refusing it proves nothing. Its clock starts at the first equal request, which is never sooner than the slot's. Most of it needs no new letter, so it works before the finalize |
| 2 s, as in the mock | Rejected on paper. Pilots' twins were refused for 4 s, so a resend after 3 s would have begun to reorder |
| Count time by the clock | In the simulator, a frozen client's resend runs late by seed 5 (`FencesOutlastPauses`) |
| Let only a call behind `ASKING` use the ticket of an `ASK` | Built and removed. It spared node-redis some refusals, but reordered the simulator's latecomer, which follows `ASK` without `ASKING` |
| Doubt a nameless client only once it has sent ahead of a reply | The first rule, since each `redis-cli` loop would otherwise fail in each move. [It left a reorder](#a-nameless-client-first-sends-ahead), so all are now doubted |

## Redirects in parts

After its first redirect ioredis sends new calls to its stopover, so one can pass for any later redirect. Those later tickets are now doubted. That alone would fail ordinary clients, so two rules spare them:
a stream's pilot is a send of one request if there is one within about 2 s of the order, and a doubted stopover's replies wait until its client has a map, so that callers who await them go on at the main port.

At first it waited only 200 ms, and not after a silence. On a loaded machine `former_standby_drops_a_gateway` then had a refusal in 2 runs of 4. We took those for pilots of two calls, without a capture. Three runs of three passed after.

With three or more equal writes, a new call can shift each onto the next one's ticket, which no later refusal mends. So repeats are refused if the client is a stream, or sends ahead and its redirects can't leave in one segment.
Refusing all repeats would fail every pipeline that raises a counter twice. `ASK` for all but the first would prove the order, but by its source ioredis fails a pipeline whose errors differ.

## Closing

A hand-over closes idle connections, which would hang once the machine is off. A client that only stands still then writes to the closed connection, and resends that call late.
So the gateway asks the successor whether the last redirected request has come, and keeps the connection until then. It then ends only its own stream, and applies for tickets for what it still reads.
Fencing every closed connection's address was rejected on paper, since each idle client would wake to errors.

## Frozen redis-rs

We guessed that tickets had already ended this, since redis-rs resends at the unlisted port. A first script agreed, but it had frozen only 6 clients of 25 in time. With all of them frozen, **4 of 90 reordered a write.**
By the library's source, its connect to the unlisted port times out, and it retries 1.3 s later at the main port, where it had no ticket. That fits a write which ran about 25 places late on its key.
A stopover's ticket that was overtaken now also fences the main port. In one run after that, none of 40 reordered, which is too few by itself. The simulator has the case too.

## Pipelines that pass for streams

An unknown library may send a whole pipeline again, of which the start has run. Any write could be that start, so this fence refuses all the caller's writes for 2 s, with plain `UNCERTAIN`.

At first every unknown stream got it, and `unrecognized_neighbours_keep_order` failed on that reply. But nobody resends a pipeline whose end is unanswered. So such a pilot now waits for a request behind it, whose reply is held back.
If the pilot comes within 400 ms, it is a stream's, and no fence is raised.

## A third thread

A pool's third thread can use the ticket of a split pipeline's start. The end then comes over a connection that has carried nothing since that ticket was issued. A lone end gets `ASK`, which puts it behind its start.
A longer one fences the start's words, but only for lone requests, as resends are. Fencing pipelines too was rejected on paper: a thread's next pipeline often takes another idle connection.

That rule had three holes, which a second attempt provoked in the core. We had foreseen only the first.

| Hole | What ran behind the end | Now |
| --- | --- | --- |
| A used ticket was forgotten after 4 s | The start, if the end came 5 s late | A pool's is kept for a minute, as a fence is |
| A used ticket gave way to the next one on its key | Two of a start's three writes | The next one inherits its digest. It replaces only tickets with the same keys, and only if it writes |
| Only writes were fenced | A read of the start, which then saw the end's write | Reads are fenced too |

We had guessed that refusing a late end would fail default clients in most moves. But the fence needs a connection that is older than the ticket and has carried nothing since, so each connection raises it once at most.
Keeping every used ticket was rejected on paper, since a long pipeline on one key would cost the square of its length. So was fencing the whole key, which would refuse calls that can't be resends.
The ten minutes of an unused ticket would keep the caller's requests behind the tickets' lock for that long. No real client was run against this change, so its added errors are uncounted.

## Three smaller gaps

- A silent successor gets no redirect, even of a read, unless this gateway is itself isolated or slow.
- For a client that sends ahead, a move counts from the hand-over's start, and not from when its connection was made.
- A successor that started during the move takes every key for used.

## Counts

`generators/hand_overs` with seeds 21 to 23 made 1,092 moves, with debug builds at a load of up to 320 on 32 cores. **None doubled or reordered a write, and no scan was wrong.** 393 had a failed write, against 272 before the fence at a like load.
All three runs still fail, since some workers took over 20 s in most moves, and valkey-glide seems to have hung in one. Two reached their time limit in their last move.

| Client, of 84 moves each | With a failed write | Nameless | With RESP2 |
| --- | --- | --- | --- |
| redis-py | 8 | 17 | 4 |
| asyncio | 2 | 17 | |
| ioredis | 52 | 45 | |
| ioredis 5 | 49 | | |
| node-redis | 3 | 9 | 84 |
| redis-rs | 26 | | |
| valkey-glide | 77 | | |

ioredis's share rose from 37% to 62%, and glide's from 29% to 92%. We didn't separate the fence's part from the load's, which also caused timeouts.

## Cost

- A client that can't be proved, and repeats the redirected write, gets errors for 4 s where most got them for 500 ms. One that repeats it seldom loses three calls, if they are under a minute apart.
- A burst of ioredis with no lone send can have its equal calls refused. The simulator's crowds met that in 9 of 3,000 seeds, and its check now allows it. That hides the loss of `EqualPilotsTakeTurns` from random seeds, so a staged test has it.
- A connection that stays open hangs if its machine then loses power, unless its client has a timeout.
- Each write notes its caller in one more cell. That wasn't timed.

## What no gateway can tell

In each of these the successor gets the bytes of a client that meant that order, and nothing warns it in time. To refuse both, it would have to refuse ordinary clients after every death or close, or equal calls for good.

- A resend after a broken connection, as when a gateway dies or restarts. An isolated gateway counts as dead: it can reach no successor, and would otherwise keep its clients for good.
- A frozen client's call that crosses the close, if its resend outruns the old gateway's letter, or the machine is off.
- An equal call's resend that comes after its client has run for 4 s, or stood still for a minute. A stream of equal calls never shows that its resends are over.
- A split pipeline's end that comes over a minute after a third thread has used its start's ticket. It looks like any idle connection's next pipeline, so the ticket would have to be kept for good.

The first two rest on a choice as well. An isolated gateway could refuse its clients for good, and a sealed one could leave idle connections open. Either ends in a broken connection once the machine stops, which is the first case again.
Refusing at an isolated gateway, and longer limits for the last two, were [built and measured](stricter-refusals.md).

## Three that took further attempts

In each of these an ordinary client sends the same bytes, so refusing seemed too dear, and each stayed open for a while. Each has a test in `connections/unproved_moves.rs`, which was seen to fail.
A fourth, [ioredis's reads at replicas](bugs/hand-over-reorders-ioredis-replica-reads.md), has its own entry.

### A proxy cuts ioredis's redirects

Three equal writes of an ioredis that isn't a stream are redirected in one segment. A proxy cuts that, and the client makes an equal call after the first redirect. The stopover gets the first, the new one and the second, and runs them on the three tickets.
In the test the new call ran ahead of the second. An ordinary burst of three sends the same bytes, and the difference shows only with a fourth request, after the harm.

| Attempt | Result |
| --- | --- |
| Refuse repeats if the client is a stream, or sends ahead and its redirects need two segments | The first attempt, and kept. It trusts a segment to arrive whole |
| Refuse them whenever three or more are redirected together | Built and removed. The test passed, but `callers_that_await_their_equal_calls_get_no_error_from_a_stopovers_fence` failed. Any pipeline that raises a counter three times would fail in each move |
| The same, only for a client that has sent ahead | Built and removed. The test still failed, since a first burst looks like a pipeline |
| Hold the later ones until the client has a map | On paper. The rest of the redirects can come later still |
| `ASK` for the whole burst, so that resends are marked | Not built. A client that only sends bursts would need something else to move it |
| Redirect only the first, and run the rest behind it | On paper. A pipeline isn't resent until it has all its replies, and a frozen burst looks like one |
| **Name a spare slot in the `MOVED`** | Kept |

Every earlier attempt asked how the successor could tell the new call from a resend. The better question was why the new call goes there at all. ioredis keeps one array of nodes for each range of its map, and a `MOVED` overwrites that array's first entry.
With one range, that moves every slot. It resends the call by the slot that the `MOVED` names, and never compares that with the key. So its map now has slot 0 in a range of its own, and requests that are redirected together all name that slot.
Only they go to the stopover. New calls go on to the old gateway until the map has come, as they already did behind a redirected pipeline.

A lone redirect keeps its own slot, so a stream still follows its pilot. Where the spare slot can't help, three equal writes are refused as in the second attempt: for keys in slot 0, and on a connection that is older than the finalize or than its gateway's process, whose map may be 0.5.0's.

`cut_redirects_reorder_ioredis` makes the cut inside the real client. Before, two of 1,585 calls swapped and one was refused. After, none of 1,591 did either.

### A pool reads at a standby

A redis-py has kept a map of 0.4.0, and reads at its standby. Another at its address has stayed at that gateway, and writes. In the test a read was served ahead of the write before it in its pipeline.
One client that has stayed there, and reads and writes over two connections, sends the same bytes.

| Attempt | Result |
| --- | --- |
| Redirect an inherited connection that has only read, unless its pool's address writes there | The first attempt, and kept |
| Redirect it even then | Built and removed. The test passed, but it redirects the one client's reader too, which `an_inherited_connection_that_has_only_read_may_be_to_a_standby` forbids. That client would close its writer's connection and resend, so a reorder would become a doubled write |
| Refuse its reads | On paper. An error makes redis-py load no map, so every client that has stayed at a former gateway would fail for good after an upgrade |
| Tell by the port | On paper. 0.4.0 named standbys by their side ports too |
| Hand the whole address over after an upgrade | Built for every pool's reader, and narrowed: `upgrade_leaves_reads_at_a_standby` lost the idle connection of a neighbour that had every right to stay |
| **Hand over only if the pool's address also writes there** | Kept. The read waits, the gateway starts a spread, and the read is redirected with the rest. That suits both histories, and refuses neither |

Reading the rule again showed two more ways in. Such a client's *new* connections say `READONLY`, and were served for any slot but 0. And the read was served while another process had some of the connections, when nobody knows of writers. Both now follow the same rule.

The cost is that an upgrade, or a redis-py that reads from replicas and has stayed at a former gateway, can start a spread there. It moves only clients that belong elsewhere. No real 0.4.0 client was run against this.

### A nameless client first sends ahead

It has awaited every reply. It then makes an equal call at the successor, before it follows its redirect. In the test the two swapped. A `redis-cli` loop that follows its redirect and goes on sends the same bytes.
We first listed this as what no gateway can tell. But doubting every nameless client would end it, at the price of 4 s of errors for each such loop in each move. That was rejected on paper, twice.

| Attempt | Result |
| --- | --- |
| Doubt it once it has sent ahead | The first attempt. It misses the first time |
| Hold the first equal call's reply, and fence only if a second arrives meanwhile | On paper. A nameless client may wait 1.8 s at most, and one that follows its redirect only after that reply looks like a loop again |
| **Doubt every client but a pool** | Kept, since a refusal is better than a reorder. It removes a condition, and covers redis-rs's transactions and other libraries' reads, which had the same gap |

So a nameless loop that repeats one request gets `UNCERTAIN not run` for 4 s in each move. Requests that differ lose nothing.

That had a cost which we hadn't foreseen, and `maintenances_close_every_endpoint` found it. A script that keeps starting at a sealed gateway is redirected in each run. Each refused run renewed the fence, so none got in.
A nameless connection's first request, if it comes alone, now goes to the unlisted port, where its ticket needs no fence. Only a call of a connection that has stayed there is doubted. For other clients, no ticket is issued while an equal fence stands, so that the fence ends.

## Counts after those fixes

`generators/hand_overs` made 2,314 moves with 21 seeds, on three builds in a row that had all four fixes, at a load of 20 to 140 on 32 cores. **None doubled or reordered a write, and no scan was wrong.** 459 had a failed write.
Two runs failed: in one a scan of valkey-glide took over 20 s, and in the other a maintenance was refused.

| Client, of 178 moves each | With a failed write | Nameless | With RESP2 |
| --- | --- | --- | --- |
| redis-py | 11 | 29 | 7 |
| asyncio | 0 | 21 | |
| ioredis | 56 | 55 | |
| ioredis 5 | 53 | | |
| node-redis | 0 | 13 | 151 |
| redis-rs | 51 | | |
| valkey-glide | 12 | | |

The load was lower than for the earlier counts, so the shares don't compare. Most of ioredis's errors were for `ONCE`, and most of redis-rs's came as it woke from an idle move.
Some of those were needless: its calls behind the first redirect were refused until it had a map, though their tickets keep the order. They are now redirected too. The core's test shows that, but 80 idle moves of the real client had no error either before or after.

The simulator then found [one more reorder](bugs/ended-spread-runs-a-call-ahead-of-its-redirects.md), whose fix came after these runs.

## Counts with local gateways

`generators/hand_overs` with `LOCAL=1` and seeds 43 to 45 made 1,170 moves, with a debug build at a load of 140 to 225 on 32 cores. The build had the gateway of bf992b1f, but lacked the 22 unrelated commits that came just before that
and its four companions. It had the fix for [a reorder](bugs/old-ticket-reorders-the-next-move.md) that another script had just found.
Six more clients used one `ebb gateway` throughout, which was told to upgrade itself in each of the 51 rounds.

**None doubled or reordered a write, and no scan was wrong,** apart from valkey-glide's repeated keys in 20 moves. The workers read only by scanning, so this says nothing of stale reads.

| Client, of 90 hand-overs each | With a failed write | Nameless | With RESP2 | At the local gateway |
| --- | --- | --- | --- | --- |
| redis-py | 9 | 10 | 0 | 0 |
| asyncio | 0 | 6 | | 0 |
| ioredis | 38 | 43 | | 0 |
| ioredis 5 | 35 | | | |
| node-redis | 0 | 4 | 85 | 0 |
| redis-rs | 24 | | | 0 |
| valkey-glide | 65 | | | 83 |

All but two of valkey-glide's errors at the local gateway were its own timeouts.

**All three runs still fail,** since in nearly every hand-over some worker took over 20 s. Most were scans, and most of those were at the local gateway, whose one thread served six clients.
With seed 43, valkey-glide timed out from its fifth hand-over to the end, which fits [its known hang](bugs/second-redirect-hangs-glide.md).
Two earlier runs, of 143 moves, ended when a maintenance was refused. The generator now waits while a member is sidelined.

### Why workers took over 20 s

The clients starved, and the script made that worse. Linux shares a busy machine among sessions. Each host has its own, while all 19 clients and the local gateway had one between them.
We read each process's times from `/proc`, and had a probe in a session of its own write and scan meanwhile. Both runs are of 72305d66 with seed 43, at a load of 255 to 434.

| | One session, 4 hand-overs | A session each, 2 hand-overs |
|---|---|---|
| Processors for all the clients and the local gateway | 0.5 to 0.9 | 1.7 to 1.8 |
| The local gateway ran for | 3 to 5% of the time | 14% |
| It was ready and waited for a processor, summed over its threads | 105 to 116% | 54 to 56% |
| The probe's median write at a host's gateway | 9 to 57 ms | 61 to 97 ms |
| The same at the local gateway | 213 to 482 ms | 66 to 74 ms |
| The probe's scan at a host's gateway | 0.9 to 7.7 s | 5.5 to 8.1 s |
| The same at the local gateway | 64 to 154 s | 5.1 to 6.5 s |
| Workers that took over 20 s | 12 to 20 | 2 or 3, and 5 in a third that we cut short |

So the local gateway is no slower than a host's, once it gets the same share. The generator now gives each process a session, and keeps its limit.

The limit is also on whole calls, and some are long. A stream is 1,000 turns of a timer, which took over 20 s while no reply took over 3.7 s. A scan walks every key, and the workers keep adding keys,
so it grew from 66 pages to 499 in seven minutes. redis-rs scans with the default `COUNT`, which needs several times as many. Its scans and valkey-glide's were nearly all that stayed late, and with a session each they ended within 60 s.
valkey-glide's [known hang](bugs/second-redirect-hangs-glide.md) may account for some of its delays.

No run here doubled or reordered a write. With only redis-rs, valkey-glide and ioredis, each also at the local gateway, three hand-overs passed at a load of over 200.
**With all of its clients, the generator still fails its limit at that load,** and it hasn't been run on a quiet machine.
