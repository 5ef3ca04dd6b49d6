# `ebb token revoke` warned of the gateway that it had just ended

**Found by** a model's independent check of a recorded history.

**How it showed.** The gateway exited 3 at once, but the command waited 4.5 s, and said that it might keep the earlier users.

**Cause.** Every gateway that had lately reported was awaited, and a revoked one can never report again.

**Fix.** [The roll](removed-user-writes-at-an-unheard-local-gateway.md) counts only gateways whose tokens are in force, by id and not by name. `ebb clients` and `ebb user list` no longer ask the others either.

**Cost.** None.

**Tests.** `a_gateway_counts_until_its_token_ends_or_it_falls_silent`, and `operator/revoke_warns_of_the_gateway_that_it_ended`.
