# A shrink under a fixed rate slowed a repair

**Found by** a model's independent test of repairs.

**How it showed.** With a `drainRate` of 192 KiB, a dead member's shards had three copies again after 74 s to over 90. With no shrink they took 52.

**Cause.** Repairs were first in the queue, but a member's cap is shared by all of its streams. The director's model showed three ways in which moves took that share.

1. A repair waited for one of the receiver's two streams.
2. New moves began at the repairs' sources and receivers.
3. A receiver that fell short of its cap opened up to 32 small copies. A repair that came next got a twentieth of the rate, for a minute.

**Fix.** Under a cap, repairs have two streams of their own. No move begins from a member that could send a running repair, or into one that receives a repair. A receiver that falls short stops at four small copies, once they hold a second's bytes.

| The model, with 256 shards | The repair, s |
|---|---|
| No shrink | 48 to 53 |
| Before | 70 to 110 |
| Own streams, and sources left to repairs | 65 to 114 |
| Also fewer small copies, and none beside a repair | 51 to 110 |
| **Also no move in a repair's stream** | 50 and 61 |

The fourth row's 110 s was our own mistake: when a repair had a stream but no source, moves took its place without limit. With 64 shards the repair takes 55 to 69 s, since moves that have begun go on to their end.
Holding those still, as `ebb pause` does, wasn't built. The leader would have to know of each member's pause, or it would take those copies for stuck.
With real processes the repair now takes 53 to 57 s.

**Cost.** Under a cap, a drain waits for the repairs wherever they share a member. Nothing changes with `drainRate: auto`.

**Tests.** `repair_overtakes_a_drain`, and `a_repair_takes_little_longer_in_a_shrink_under_a_cap`.
