# Brief backup gap has no event

Found by CI.

- **How it showed.** `log_that_a_backup_missed_shows_as_a_gap` waited in vain for its event, in 1 of 15 runs.
- **Cause.** Events came from a look at the status every 200 ms. With little data, a gap opens and closes between two looks.
- **Fix.** The event follows the count of gaps.
- **Test.** `a_gap_that_closed_between_two_looks_has_its_event`.
