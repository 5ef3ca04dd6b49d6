# Joins of long strings used up a script's steps

**Found by** a model's independent test of [an earlier fix](guards-refuse-scripts-that-used-to-fit.md). No release had it.

**How it showed.** A script fitted about 6,000 `table.concat`s of 10 KB, against 118,000 in 0.6.0.

**Cause.** Each 64 bytes cost a step. The charge was thought to be what kept one script from stalling a member for seconds. But that stall came from
one call that nothing could stop, and the slices of 4,096 elements had ended it.

**Fix.** A join of one slice takes no step for its bytes. It still looks at the script's 100 ms, as `..` does. A longer join pays as before, since
it copies its bytes three times.

**Cost.** Where a loop of such joins meets its limit depends on the machine.

**Tests.** `a_join_of_long_strings_takes_the_steps_of_a_short_one`, and the script `concat_of_long_strings_uses_up_the_steps`.
