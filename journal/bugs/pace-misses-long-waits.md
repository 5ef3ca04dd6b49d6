# The pace missed waits of over 100 ms

**Found by** a measurement on 90 machines, where the pace stayed at 97% while write p99 was 2.9 s.

**Cause.** The tail was estimated as the mean plus 2.5 deviations. A wait counted for 100 ms at most in the squares, and in full in the mean, so longer waits shrank the deviation. For the same reason, one slow gateway's waits
lowered every member's pace through the mean.

**Fix.** A member counts a wait for up to 1 s in both. It leaves out what only a few gateways or followers add, and the leader throttles those machines alone. [The design's entry](../pace-of-a-slow-machine.md) has the options and figures.

**Cost.** The calm latency is higher where the tail was already long, so a window's queue now has a limit of 20 ms.

**Tests.** `it_yields_when_a_tenth_of_the_requests_take_half_a_second`, which was expected to fail, `slow_gateways_lower_the_pace_only_if_most_are_slow`, and the director's `throttle` tests.
