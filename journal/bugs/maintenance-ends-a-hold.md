# A maintenance ended a leaver's hold

Found by a model's independent test of the operator's requests. A held leaver whose host was off for longer than `replaceAfter` was destroyed, though it was within its maintenance.

There were two meanings of dead, and the one for holds ignored maintenance. A leaver that is kept for room went by it too. `World::is_dead` is now the only one, at no cost.

Tests: `maintenance_ends_a_leavers_hold` and `a_leaver_that_is_off_for_a_maintenance_is_not_dead`.
