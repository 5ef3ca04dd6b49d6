# A member made in the same change had no hold and no window

Found by a model's independent test of the operator's requests. During one retirement's hold, the new member's host was retired with both limits, and its volume went in 0.5 s. A test of the core saw the same
when a shrink followed a growth that was still running. Such a member also lifted the window for every other leaver.

Every new member that left was taken for part of a cancel. Its cause is now recorded once, by the request that makes it leave ([each leaver's own limits](../limits-of-each-leaver.md)). So a shrink that follows
a running growth now waits for the spec's window and hold, and only `ebb cancel` drops the new members at once.

Tests: `second_retirement_skips_its_hold_and_window` and `a_member_of_a_growth_that_is_still_running_has_its_window_and_hold_when_it_leaves`.
