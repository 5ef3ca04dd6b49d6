# A firewall that rejected a gateway's packets to one member stopped its requests to some shards

**Found by** a model, while it fixed [the cut link](gateway-cut-from-one-member.md).

**How it showed.** Plain clients of that gateway got errors for the member's keys, for as long as the rule stood.

**Cause.** Relays were tried only while a dial went unanswered for a second. A rejected dial ends at once.

**Fix.** The same second counts across dials that are refused. Relays are then tried once, and the second starts again. The link is the same kind as for a cut, so
receipts and numbers keep writes single and in order.

**Cost.** While requests wait for a member that is really gone, each gateway makes two more dials a second, and so do the relays. If one of those relays is frozen, the
next direct dial comes up to a second late.

**Tests.** The script of this name, and `flapping_firewall_keeps_order`, which checks each reply to pipelined increments while the gateway changes ways.
