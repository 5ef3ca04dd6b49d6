# The last leaver's death shortened the others' hold

Found by a model's independent test of the operator's requests. The sound leavers went 35 s early, of 45. The end was worked out at each pass from the newest `drained` of the live leavers, so it moved back when that one died.

The orchestrator now stores when the count began ([each leaver's own limits](../limits-of-each-leaver.md)).

Tests: `dead_leaver_cuts_the_others_hold_short` and `the_death_of_the_last_leaver_leaves_the_others_their_whole_hold`.
