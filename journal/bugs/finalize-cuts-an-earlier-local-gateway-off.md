# A finalize cut off an earlier local gateway, with no warning

**Found by** a review of the code, and then shown on real processes.

**How it showed.** `ebb upgrade --finalize` exited 0. Each request at a gateway that had been left alone then got `UNCERTAIN` after 30 s, and its log said nothing.

**Cause.** Local gateways reported their newest format, and nothing read it.

**Fix.** A finalize that raises the format waits for [the roll](removed-user-writes-at-an-unheard-local-gateway.md), and refuses while a gateway on it can't write the new format. One that was stopped meanwhile logs why members refuse it.

**Cost.** Such a finalize may wait 10 s after a change of leader.

**Test.** `outage/finalize_cuts_an_earlier_local_gateway_off`. The check runs in the later release, so `$EBB_NEXT` must be built from code that has it.
