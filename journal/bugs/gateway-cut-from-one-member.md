# One cut link stopped a gateway's requests to some shards

**Found by** an independent test under faults, by a model.

**How it showed.** While one link between two hosts was cut, plain clients of their gateways got errors for some keys, for as long as it lasted. `status` said safe.

**Cause.** A gateway reached a primary only directly. The shards were sound, and any other gateway served them, so nothing failed over.

**Fix.** A dial that has had no answer for a second is also tried through two other members, which carry the link's bytes without reading them. Clocks, numbers and
receipts work from end to end as before. The gateway keeps dialling the member, and changes back as soon as it answers.

**Cost.** A new channel between peers. Such requests take one more hop, and stall if the relay freezes.

**What is left.** The old link is given up only after 6 s of silence, so those keys wait about 7 s. A link that is merely slow isn't gone round.
[A firewall that rejects](gateway-rejected-by-one-member.md) is.

**Test.** The script of this name.
