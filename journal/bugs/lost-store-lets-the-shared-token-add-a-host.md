# In a conversion with a lost store, the shared token added a host

**Found by** a model's test of what [an earlier fix](shared-token-takes-an-absent-hosts-identity.md) had left by reasoning.

**How it showed.** An installation from before 0.4.0 loses its store, and is converted. `ebb up --convert` lists the three hosts that it has read, and asks for `--confirm`. A machine that still has the old token then joins under a new name.
The same code confirms the conversion. That machine is a host with the cluster's key, and stays one after the token is revoked. It is refused if the store was kept, or if it comes after the conversion.

**Cause.** A lost store knows no host's address, so the old token counts for any unknown name while the conversion lasts. That relies on a person who reads the list of hosts. But the code covers only the records that differ, and a new machine brings none.

**Fix.** The list names each machine that has only the old token, with its address, and the code covers them. The confirmation puts those in the store. The token is then judged at the join, and not only when it buys a
certificate: it counts only from the address of a host that the store knows. So no identity has to be ended.

Our first plan was a new code for each new machine. But whoever repeats the command with each code that it prints would confirm the stranger too. So a code stays good, and a later machine is left out with a warning.

**Cost.** An empty host that comes after the list needs a join token. At first this fix also [shut out hosts with a second address](confirmed-hosts-with-a-second-address-are-refused.md).

**Tests.** `lost_store_lets_the_shared_token_add_a_host` and `the_shared_token_makes_a_host_only_of_a_machine_that_was_on_the_confirmed_list`.
