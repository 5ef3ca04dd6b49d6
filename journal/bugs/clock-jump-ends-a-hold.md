# A jump of the clock ended a hold

Found by models' independent tests of the requests and of the core. A step of two hours, in either direction, destroyed three volumes that were held for one. The hold's age was the absolute difference of two times of day.

A hold now ends only when the time of day and the orchestrator's stored running time both say so. It lasts longer by any time in which no orchestrator runs, and by as much as a clock is set back
([each leaver's own limits](../limits-of-each-leaver.md)).

Tests: `clock_step_ends_a_hold`, also with `AHEAD=1`, and `no_jump_of_the_clock_ends_a_hold_even_across_a_restart`.
