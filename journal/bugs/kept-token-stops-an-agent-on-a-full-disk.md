# A kept token file stops an agent on a full disk

**Found by** an independent test of upgrades, by a model.

**How it showed.** `ebb agent` exited 1 at each start, so its members served no reads.

**Cause.** Each start wrote the token's path back into the settings.

**Fix.** A host that has an identity starts without the token if it can't write that.

**Cost.** None.

**Test.** The script `kept_token_stops_an_agent_on_a_full_disk`.
