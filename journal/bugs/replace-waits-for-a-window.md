# `ebb replace` waited for a rebalance's window

Found by a model's independent test of the operator's requests. A rebalance moves members by replacing them, so no replaced member counted as suspect while one ran.

Each leaver's cause is now recorded ([each leaver's own limits](../limits-of-each-leaver.md)). Naming a member that the rebalance was moving anyway makes it suspect too.

Tests: `replace_waits_for_a_rebalances_window` and `a_replacement_does_not_wait_for_a_rebalances_window_even_if_it_names_a_member_of_that`.
