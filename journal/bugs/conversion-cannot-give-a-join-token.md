# A conversion can't give the join token that it asks for

**Found by** a variant of a model's test of [hosts with a second address](confirmed-hosts-with-a-second-address-are-refused.md), in which the store is kept. **The bug is open.**

**How it shows.** Three hosts of 735e710f call from other addresses than they advertise. Their agents are told to get a join token, `ebb token create` is refused until the conversion ends, and the conversion waits for those hosts.

**Cause.** The shared token [counts only from a host's recorded address](shared-token-takes-an-absent-hosts-identity.md). That fix counted on join tokens, which 735e710f lacks and a conversion can't yet make.

**Way around.** Make each host call from the address that it advertises, as with `ip route add CONTROL_IP dev DEVICE src ADVERTISED_IP`. With that route in place beforehand, the conversion ends.

**Options.** None was built, since each loosens a guard and no time was left to test that. Such a host could be listed for `--confirm`, as with a lost store, but any holder of the token could then speak for a known host
while the keepers are read. Or a conversion could make join tokens, but it stores nothing before it has read the keepers.

**Test.** `conversion_cannot_give_a_join_token`, which is expected to fail. Its control has the route.
