# A step of the clocks that no shard had logged lengthened lives (partly open)

**Found by** a model's test of what [an earlier fix](set-back-clocks-lengthen-lives.md) had left by reasoning.

**How it showed.** Every member is stopped, and every clock is set back by ten minutes. Three of five members return at once, and the others after 7 s. In each of two runs, 52 of 300 keys of `EX 30` were still there 10 s after their time, with up to 17 s to live.
With no step, none was. No key went early.

**Cause,** as in that entry. With one recorded machine left, the time of day must confirm its uptime, and can't after a step that the record lacks. So the shard went on from its last record, which can be a minute old.

| Option | Verdict |
|---|---|
| Keep the old uptimes, and catch up when a second machine returns | Our plan, rejected on paper. A key that is dated meanwhile would lose all that the shard catches up |
| Trust the lone uptime once the time of day has plainly stepped | Rejected on paper. One machine whose uptime has jumped would then end keys |
| Record more machines than the replicas | Not built. Each write of a deadline carries the record, and it only makes the case rarer |
| Wait for a second machine, however long | Not built. Two dead machines and one slow clock would stop those keys for good, and `status` has no word for it |
| **Give out no time for up to 10 s, while a second machine may return** | Kept. None of the 300 keys is late |

The shard waits only if it would lose over 8 s of the lone count, and a recorded member is silent and not given up. The present replicas count the wait, so it lengthens no life if they are two or more.

**Cost.** In that case, requests that need the shard's time wait for up to 10 s, and may time out. A new primary begins the wait again. With right clocks nothing waits.

Those were first 2 s and 15 s. A model's independent test then cut the power of four machines of five, and booted two with clocks that were 5 s slow. Keys with lives were
out for 16 s on 9 of 20 shards, to save them 5 s of lateness (`slow_clocks_after_a_power_cut_stop_keys_with_lives`). Under writes it was 30 s, since the rebuild at 15 s began the wait again.
With 15 s for both, this bug's own script failed, so the 8 s were chosen between those two scripts' cases.

**What is left.** Keys can be up to 8 s late with no wait. If both machines stay away for longer, or have rebooted, keys are late as before. `an_unlogged_step_lengthens_no_life_though_two_replicas_stay_away` is expected to fail.

**Tests.** `unlogged_clock_step_lengthens_lives`, `a_lone_uptime_that_the_time_of_day_denies_waits_for_a_second`, and the two after it. All fail without the wait.
