# A doubted step was believed while the right clock's member was down

**Found by** an independent test of expiry, by a model.

**How it showed.** Four machines of five booted two hours fast. The fifth's member was then down for 5 s. After that, 300 of 300 keys with `EXAT` in an hour were gone at once, and the warning too.

**Cause.** What one clock denies of an outage counts as soon as all agree. Only members that were up were asked, so silence passed for agreement.

**Fix.** Such a step waits until every member is up or given up, and each that is asked has answered.

**Cost.** After a slow clock has been corrected, new Unix deadlines stay late while any member is down.

**Tests.** The script of this name, `short_cut_believes_fast_clocks`, in which a partition hides the right clocks, and `a_doubt_outlasts_the_absence_of_the_clock_that_raised_it`. `a_clock_that_boots_slow_counts_only_until_it_is_set` now ends with all five of its members up.
