# One clock that booted slow counted for a day

**Found by** an independent test of the fixes of clocks, by a model. [The rule for the time of day](../time-of-day.md) caused it.

**How it showed.** One machine of five was 30 s slow for 4 s after a power cut. Once every clock was right, 300 of 300 new keys still outlived their `EXAT`, and `status` warned of a jump.

**Cause.** The part of the outage that the slow clock denied was recorded as a jump, which is doubted for a day.

**Fix.** That doubt is recorded as already a day old, so it ends as soon as all clocks agree. The format is the same.

**Cost.** While it lasts, a real jump of every clock is believed too.

**Tests.** `a_clock_that_boots_slow_counts_only_until_it_is_set`, and the script of this name.
