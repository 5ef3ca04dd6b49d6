# A blank store passes for a new installation

**Found by** an independent test of access guards and of the controllers, by a model.

**How it showed.** At a store from before the first host, a revoked token made another. At that one, or after `--recover-controllers` with no log, an empty cluster took a live one's name.

**Cause.** Only an empty file beside the keys counted as a lost store.

**Fix.** Controllers note outside the store, in `had-hosts`, that the installation has had keepers. The leader does so before it acknowledges a request, and the others copy it. Any blank store beside that note waits for an old host.

**What failed.** Writing the note only in the round of each second: the script was done before the first.

**Rejected.** Counting a store as new only in the run that made it. A control machine that reboots before its first host would then never take one.

**Left.** A snapshot of every control machine's whole disk from before the first host has no note. It equals a new installation byte for byte, until an old host arrives, unless it is [started as a copy](revoked-token-makes-another-at-an-early-copy.md).

**Cost.** None.

**Test.** `a_store_from_before_the_first_host_believes_no_token`, `first_store_gives_away_a_live_name`, `recovered_empty_log_passes_for_new`, and the script `revoked_token_makes_another_at_an_early_store`.
