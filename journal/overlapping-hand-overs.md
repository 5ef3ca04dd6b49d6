# A hand-over that begins while another is under way

## The problem

The rules of [order across gateways](order-across-gateways.md) were written for two gateways. With three, A hands an address to B while B hands it to C. An independent test showed a default ioredis's writes
[change their order](bugs/second-hand-over-reorders-ioredis.md) and [run twice](bugs/second-hand-over-doubles-ioredis.md) then. Two maintenances in a row do it, and so do two moves
[off starved hosts](hosts-that-cannot-keep-up.md).

## Options

| Option | Verdict |
| --- | --- |
| Let the orchestrator seal one host at a time | Not built. Coordinators and gateways begin hand-overs too, and a large retirement would take minutes |
| B begins nothing while A is bringing clients | Built, and [taken out](bugs/put-off-seal-reorders-ioredis.md). It can't be the whole rule in any case. The two can cross on the wire, and the coordinators change an address's map whatever its gateways do |
| Keep A's first successor for the whole hand-over | Not built. B may have died, and the client's maps name C anyway |
| Void every ticket once the successor has changed | Not built. Each retirement of two hosts at once would cost errors |
| **A gateway that is handing an address on is still a successor** | Kept |

## The rule

**A hand-over excuses a gateway from nothing that it owes as a successor.**

| Part | Its guard | Seeds of 300 that break without it |
| --- | --- | --- |
| A gateway that is being sealed waits at barriers before it runs or redirects a request | `SealsKeepTheOrder` | 7 or more |
| ioredis's maps name every gateway that says it has the client, or was just made its successor | `MapsNameEveryOrigin` | 10 |
| The barrier for stopovers is put to the other successors too, and a stopover holds any barrier until its map has come | `EarlierSuccessorsAreAsked` | 1 |

Two gateways that wait for each other both skip their waiters, which loses the order. So a gateway never waits for its own successors, and a connection that was in use when its hand-over came begins no new wait after a silence.
A pilot that reaches a connection which a seal has already shut is refused. It used to be sent on, while its first gateway waited for it.

No message changed, so a gateway of 0.6.0 can be any of the three. It has its old faults there.

## What the simulator added

`connections/chains.rs` has three gateways, and ioredis clients that load their maps from the gateways' real lists of spares. It draws seals and spreads, pauses, slow syncs and clients that reload on a timer.
The five scripts passed with the first version of the fix. The simulator then broke that in six more ways:

- A spread put a barrier in the middle of a pilot, so its redirects left apart, and a new call passed for the second.
- A seal waited only for gateways that had introduced the client. One that stood still before its first introduction was overtaken. Now only a gateway that is cut off is that narrow.
- B left the maps 250 ms before its first introduction, and A's maps lacked it meanwhile.
- The last call of a stopover at B became a pilot. That ended the stopover, and B's main port ran later calls first.
- A was cut off while its pilot ran at C. Its `Done` released later calls at B.
- C had not yet heard that the client belonged there, so its barrier skipped the calls that waited at B.

## Cost

A connection that is new at a gateway which is being sealed may wait at a barrier, as at any other. An ioredis that moves can be shown
one more spare, if another gateway serves an ioredis at its address. A request outside a move pays a few more branches, and nothing was timed.

## What is left

None of these was seen on real processes. The seeds and counts of this entry are from before the wait was taken out.

- A ticket knows only what ran at its own gateway. If the successor changes, a redirected call that comes late to C can be behind one that ran at B.
- A gateway that has stood still can give out its old map before it has read its news. The client then closes its connection to the new gateway, and resends what was open. The simulator showed that, with clients
  that reload several times a second, until we had its gateways read first.
- The simulator still breaks at about one seed in 500, all with a second hand-over that crosses the first. At seeds 1201 and 2080 a client follows its pilot to C, and then gets an older map that names B.
  At 927 and 1600, A wakes and sends a pilot to B, which is sealed by then. The next map lacks B's unlisted port, so the client drops a call that it had queued for it, and resends that behind later ones.
- If the coordinators move an address back to A while A is still handing it over, A can't tell the client's new calls from those behind its pilot.
- The simulator's chains have only ioredis.
