# A second release bars the way back

**Found by** an independent test of upgrades, by a model.

**How it showed.** After trying a fixed build of an unfinalized release, no command led back to the first program.

**Cause.** The record held two releases.

**Fix.** It also lists the earlier ones, back to the last that was finalized. After a rollback, `--to` the one before rolls that upgrade back too, and so do crashes. A second `--rollback` doesn't, since a repeated command must not go further.

**Cost.** Machines keep those programs until a finalize.

**Test.** `the_way_back_outlasts_a_second_release`, and the script `second_release_bars_the_way_back`.
