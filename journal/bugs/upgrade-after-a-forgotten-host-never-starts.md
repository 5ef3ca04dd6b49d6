# A store of 735e710f with a forgotten host doesn't open

**Found by** an independent test of upgrades, by a model.

**How it showed.** `ebb up` failed on the row `former-host/a-1`, and the old program then refused the store too.

**Cause.** Every row was decoded as an entry before the migration saw it, and that kind of entry no longer exists. Opening the file had already raised its format.

**Fix.** Those rows go only to the migration, at every start, so a store that was wrongly marked opens too. The format rises with the first write.

**Cost.** None.

**Test.** `tests/core/old_rows.rs` in the orchestrator, on rows that each release's program wrote, and the script `upgrade_after_a_forgotten_host_never_starts`.
