# `ebb user` didn't name a local gateway that had been cut off for 10 s

**Found by** a model's review of the manual's exceptions.

**How it showed.** `ebb user remove` exited 0 with no warning, and the user went on writing at that gateway.

**Cause.** The [roll](removed-user-writes-at-an-unheard-local-gateway.md) took a silent gateway to have ended, and forgot it.

**Fix.** Nothing waits for such a gateway, but the roll keeps it, and each change of users names it for as long as its token lasts. A new leader names a token that it didn't make and hasn't seen used.

**Cost.** A gateway that was stopped for good is named too, until the leader changes. That is why `status` doesn't name them: its warning would never end.

**Left.** A new leader knows nothing of a silent gateway that shares its token with one that calls. Storing the roll would close that. It was only weighed, since gateways name themselves, and each name would be a write.

**Tests.** `a_silent_gateway_is_named_while_it_lacks_the_users_and_its_token_lasts`, and `silent_local_gateway_is_not_named`. `new_leader_misses_a_silent_local_gateway` shows what is left, and is expected to fail.
