# An outage of the members failed transactions at local gateways

**Found by** a model's independent test of the fix that gave [local gateways the cluster's holders](../watches-at-local-gateways.md).

**How it showed.** Every member was down for 2.5 s. `WATCH` and a connection's first transaction got `UNCERTAIN`, where 0.6.0 only delayed them.

**Cause.** Members carry a local gateway's letters, but the wait for holders was the 1.4 s of a gateway that dials them itself.

**Fix.** A local gateway begins new rounds until 0.3 s before its client's longest wait ends, and then refuses. A new line also forgets who was silent, or a live author's watches would seem lost. The wait counts towards the 3.5 s for which a possible resend is held, since the two together would pass redis-py's timeout.

**Cost.** If the holders are really gone, the refusal comes after up to 30 s instead of 1.4 s. A full disk is still reported in 1.4 s.

**Tests.** The script of this name, and `a_first_transaction_waits_for_members_as_long_as_its_client_does_and_misses_no_loss`.
