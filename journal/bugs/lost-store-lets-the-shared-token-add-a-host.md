# In a conversion with a lost store, the shared token adds a host (open)

**Found by** a model's test of what [an earlier fix](shared-token-takes-an-absent-hosts-identity.md) had left by reasoning.

**How it shows.** An installation from before 0.4.0 loses its store, and is converted. `ebb up --convert` lists the three hosts that it has read, and asks for `--confirm`. A machine that still has the old token then joins under a new name.
The same code confirms the conversion. That machine is a host with the cluster's key, and stays one after the token is revoked. It is refused if the store was kept, or if it comes after the conversion.

**Cause.** A lost store knows no host's address, so the old token counts for any unknown name while the conversion lasts. That relies on a person who reads the list of hosts. But the code covers only the records that differ, and a new machine brings none.

**The fix to try.** Let the code cover the names and addresses of the hosts that the old token has enrolled, and end the identities of those that weren't confirmed. It wasn't built.

**Test.** `lost_store_lets_the_shared_token_add_a_host`, which is expected to fail.
