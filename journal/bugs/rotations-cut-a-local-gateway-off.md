# Rotations of the authority cut a running local gateway off

**Found by** a model's independent test of local gateways.

**How it showed.** After five rotations, the gateway's next connection to the orchestrator failed. It kept ended passwords from then on, and after a sixth it reached no restarted member.

**Cause.** Its client of the orchestrator got the permit's authorities only at the start.

**Fix.** One function puts a permit in force, from the file or from the orchestrator, and renews the client. Five quick rotations could still have passed between two calls, so a rotation now also waits for the gateways on [the roll](removed-user-writes-at-an-unheard-local-gateway.md).

**Cost.** With local gateways, `ebb ca --rotate` takes up to 2 s longer, or 10 s after a change of leader. Those of 0.6.0 don't say what they trust, and aren't awaited.

**Test.** `security/rotations_cut_a_running_local_gateway_off`.
