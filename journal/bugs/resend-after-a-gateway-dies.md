# A default client resends a write when its gateway dies or freezes

Known from the project's own tests, and still open in part.

**What was removed.** A gateway no longer [exits by itself](agent-restart-kills-gateway.md) when its agent joins another controller, or [closes a client that reads](steady-reader-is-cut-off.md).
One that wakes from a freeze [runs nothing](unread-request-runs-later.md) that its clients have given up on, so that can neither double a write nor overwrite a later one.
Sending redis-py away from a retired host [was tried, and did more harm](retired-hosts-double-writes.md).

**What is left.** A write has run, and its gateway dies or freezes before the reply leaves. redis-py, ioredis, redis-rs and `redis-cli -c` then send it again on a new connection.
A [very slow link](slow-link-makes-redis-py-resend.md) has the same effect.

**Why no server can fix that.** Take two histories. In the first, a client sends `INCR k`, the reply is lost with the gateway, and the client sends `INCR k` again. In the second, that client
dies too, and another process on its machine sends `INCR k` of its own. The surviving processes receive the same bytes in both, since the protocol gives a request no id and a client no name that outlasts
its connection. The first must count once and the second twice. The lost gateway may also have sent its reply just before it died, and then even the same client's next `INCR k` is new.

| Option | Verdict |
| --- | --- |
| Answer an equal request from the old receipt | It loses an acknowledged write in the second history |
| Refuse equal requests with `UNCERTAIN` for a while | Each receipt would need its request, and nothing bounds when a resend comes. Every counter that the gateway had raised would fail for all clients meanwhile |
| Let a successor take over the sockets | It covers the death of the process, but not a freeze or the machine's. It also needs each connection's place in both streams to be saved atomically with each read and write |
| Commit only once the client has the reply | A reply must not come before the commit |

**A second look, by another model, on paper.** The two histories rule out counting rightly in both. They don't rule out `UNCERTAIN` in both, which a [living gateway](../missed-replies.md) now gives. So this is unfixed, and not impossible.
The survivors would need the dead gateway's digests.

| Where they could be | Verdict |
| --- | --- |
| In a mapped file | A client resends to its standby before the gateway has restarted, and a dead machine's file is out of reach |
| At the standby, before each write is forwarded | It adds a round trip to every write, and a client behind a load balancer resends elsewhere |
| In the primary's memory | It is lost for the shards that the dead machine led |
| In each write's receipt, with its caller | It covers all of those. The gateway must then keep receipts until its client has the replies to a whole pipeline, and a shard must judge which gateways are gone. It changes the stored and wire formats of every write |
| Nowhere: refuse each connection's first pipeline after a death | It fails every client at every death, and nothing marks where a stream's resends end |

The second and third were built. The fourth needs a new format.

**The first attempt: notes at the standby.** [The patch](../../experiments/attempts/notes-of-writes.patch) has a gateway send each burst's digests to its client's standby, and a beat every 100 ms. A write that equals one in the notes of a process that has been silent for 500 ms
gets `UNCERTAIN`, once its first try has expired. The standby also judges for a gateway that has restarted. If it doesn't answer in 800 ms, writes go without notes for 5 s.
With `EBB_WRITE_NOTES=wait` a write starts once its note is held. With `beside` the note is sent as it starts, and nothing is awaited.

`measures/resends_after_a_death.py` ran default redis-py and ioredis through three faults of each kind. A third of their writes show a doubling. The machine had 32 cores and a load of 200 to 360, which inflates every added hop.

| | No notes | `wait` | `beside` |
|---|---|---|---|
| Gateway killed: doubled writes | 17 | 0 | 25 |
| Its errors | 0 | 83, of which 29 for harmless `SET`s | 0 |
| Gateway frozen for 8 s: doubled writes | 4 | 0 | 1 |
| Maintenance: errors | 0 | 0 | 0 |
| `dead_gateway_doubles_a_plain_write`, with kills 2 s apart: doubled | 8 | 8 | 8 |
| `maintenance_doubles_writes`, with no fault in Ebb: errors | 0 | 37 | 85 |
| `retired_hosts_double_writes`, likewise | 0 | 16 | 23 |
| One client's median `SET`, in three alternating rounds | 0.7, 0.6, 0.8 ms | 13.1, 7.4, 9.0 ms | 3.4, 2.0, 2.1 ms |
| `SET`s a second from 50 clients | 2,763, 5,238, 3,734 | 889, 1,216, 1,186 | 1,990, 3,377, 3,389 |
| From 8, in pipelines of 64 | 15,335, 23,378, 20,404 | 8,504, 8,783, 10,185 | 12,535, 13,989, 11,525 |
| One client's median `SET` of 256 KiB | 10.3, 7.7, 7.8 ms | 23.9, 18.4, 21.2 ms | 8.2, 10.4, 14.8 ms |

So the idea works for a lone death, but only with the wait. We expected `beside` to stop most doublings, and it stopped none after a kill. Probably the resends went to the restarted gateway, which then asks nobody.

**Why it wasn't kept.** The wait about halves the rate of pipelines, and costs single writes more, though a millisecond of it is only polling. It misses deaths in quick succession, probably since the standby had died first. And plain retirements got errors:
by the code, a gateway that is switched off leaves notes of writes that were answered, and nothing withdraws those. The patch also sends its message to any release, and leaves out local gateways and the endpoint.

**The second attempt: notes in the primary.** A primary sees every write anyway, so [this patch](../../experiments/attempts/notes-in-the-primary.patch) adds no hop. It keeps each write's digest until that gateway has spoken 0.5 s after the answer, and gateways
send a beat every 250 ms on links that have had writes. If a link closes, or is silent for 1.5 s, each of its notes costs one equal write of another gateway `UNCERTAIN`. `EBB_PRIMARY_NOTES=1` turns it on.
The primary doesn't know the caller, so a neighbour's equal write can use a note up. The resend then runs, but a counter still rises by no more than its calls.

The same script ran with three faults a run, on five hosts at a load of 110 to 180. Each figure is one run.

| | No notes | Notes in the primary |
|---|---|---|
| Gateway killed: doubled writes | 26, 25 | 0, 0 |
| Its errors | 0, 0 | 348, 342 |
| Whole host lost: doubled writes | 7, 6 | 2, 2 |
| Its errors | 0, 0 | 71, 73 |
| Gateway frozen for 8 s: doubled writes | 4 | 0 |
| Its errors | 3,867 | 4,049 |
| Maintenance: errors | 0 | 0 |
| `dead_gateway_doubles_a_plain_write`: doubled | 8 | 0 |
| `maintenance_doubles_writes` and `retired_hosts_double_writes`: errors | Not rerun | 0 |
| Members' processor time for a pipelined `SET`, in µs | 22.4, 23.0, 23.3 | 24.6, 22.2, 23.2 |
| The same for 256 KiB, in ms | 4.3, 4.4, 4.2 | 4.6, 3.9, 4.0 |
| The same for a lone `SET`, in µs | 644, 1,016, 658 | 908, 626, 402 |

So its cost to a write is below this machine's noise. Most errors are needless: a client that repeats one write loses as many calls as it made in the last half second, and half of those were plain `SET`s.
In `measures/equal_writes_at_every_gateway.py`, four clients raised one key while a fifth's gateway had faults. They got no error with no fault, a stall of that gateway for 1 s, or one of the primary for 2 s. They got 59 when it stalled for 3 s, and 53 when it was killed.

**It should be finished,** but it came too late for this release, and no simulator or unit test has run it. What it lacks:

- Notes die with their primary. That probably explains the doublings after a host's loss, which weren't traced. They also stay behind when a primary moves.
- A pool resends a whole pipeline, whose head may have been answered over 0.5 s earlier. The beat should name the oldest write that a client may still resend, which would also end most of the needless errors.
- A gateway of 0.6.0 sends no beats, so it would pass for lost whenever it is idle. Both ends of a link must agree on notes first. No upgrade was run.
- Nothing bounds the notes' memory, and they live outside the member's core.

Digests in receipts would close the first gap too, so they remain the thing to try in the next format.

Until then it takes the client's help: the settings in `docs/clients.md`, or a write that is safe to resend.

**Tests.** `crates/cli/tests/clients/dead_machine.rs` shows the resend, and that those settings stop it. `gateway_dies` and `once_through_deaths` check that a token stops it too, and show the resend with `--plain`. `dead_gateway_doubles_a_plain_write` is expected to fail.
