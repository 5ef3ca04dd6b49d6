# Fast clocks after a boot expire new keys

Found by an independent test of the known bugs, by a model.

- **How it showed.** Two machines of five booted two hours fast. 87 of 300 keys with `EXAT` in an hour were gone at once, with no warning.
- **Cause.** After a restart of all its machines, a shard took the middle of its own three clocks.
- **Fix.** It goes forward only as far as the earliest clock that could be right, of its replicas' and eight other members': [the rule for the time of day](../time-of-day.md).
- **Test.** The script, and `after_a_power_cut_the_earliest_clock_that_could_be_right_counts`.
- **Cost.** A clock that is slow by less than the outage makes new Unix deadlines late, with a warning beyond 10 s.
