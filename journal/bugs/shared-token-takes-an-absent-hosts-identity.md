# The shared token takes an absent host's identity

**Found by** an independent test of access guards, by a model.

**How it showed.** Another machine joined with the old token, under the name of a host that was off.

**Cause.** Only the name was checked.

**Fix.** The token counts only on a connection from the host's recorded address.

If the store is lost in that upgrade, no address is known, so [a person confirms the hosts](lost-store-lets-the-shared-token-add-a-host.md).

**Cost.** A host that reaches the orchestrator from another address needs a join token for its upgrade from 735e710f.

**Test.** The script `shared_token_takes_an_absent_hosts_identity`.
