# Confirmed hosts with a second address were refused

**Found by** a model's independent test of [the fix for the shared token](lost-store-lets-the-shared-token-add-a-host.md), before its release.

**How it showed.** Three hosts of 735e710f advertise other addresses than they call from. The store is lost, and a person confirms the list that names all three. The conversion never ended, and a join token didn't help.

**Cause.** The confirmation stored the advertised address, and the join was judged by its source. Each host also held a certificate that the shared token had bought. An agent tries its present token only if both its join and a
renewal are `Unauthorized`, and here they were `Refused` and `NotJoined`. So a machine that the list had left out couldn't use a join token either.

**Fix.** The list shows the source where it differs, and the code covers both addresses. The leader remembers the confirmed pairs, and lets those machines join. Any other gets `Unauthorized`, for a renewal too.

We only weighed two other ways. Trusting the advertised address would let any holder of the token claim a confirmed host's. Storing the source would add a lasting field for a need of a few seconds.

**Cost.** If the leader changes between the confirmation and such a host's first certificate of its own, that host needs a join token.

**Tests.** `confirmed_hosts_with_a_second_address_are_refused`, `host_left_off_the_list_ignores_a_join_token` and `the_shared_token_makes_a_host_only_of_a_machine_that_was_on_the_confirmed_list`.
