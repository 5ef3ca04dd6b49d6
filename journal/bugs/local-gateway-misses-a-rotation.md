# A local gateway that missed one rotation reached no member

**Found by** a model's independent test of local gateways.

**How it showed.** It was stopped during `ebb ca --rotate`, and started while the orchestrator was down. Every write failed until that was back.

**Cause.** Members showed it their chain for peers, which has a cross-certificate only during a rotation.

**Fix.** Members show local gateways the cross-certificates that clients get, so a saved permit lasts through four rotations. Nobody trusts an old key for any longer.

**Cost.** Up to four more certificates in such a handshake.

**Tests.** `a_guest_that_missed_four_rotations_still_knows_a_member`, and `outage/local_gateway_misses_a_rotation`.
