# New guards refused scripts that used to fit

**Found by** a model's independent test of the fixes for [errors that pass for limits](text-of-an-error-passes-for-a-limit.md)
and for [slow concatenations](one-concatenation-outlasts-a-scripts-time.md).

**How it showed.** 30,000 calls of `pcall(f, n)` "ran too long", and so did 2,000 joins of 1,000 strings. 0.6.0 ran both.

**Cause.** The Lua that gives `pcall` a handler was charged to the script: 49 steps a turn, up from 15. And `table.concat` took
each element through `mlua`, which is six times slower.

**Fix.** The fixed steps that the guards add to `pcall`, `setmetatable` and `table.concat` are waived. Their time still counts.
`table.concat` calls Lua's own on 4,096 elements at a time, and looks at the budget in between.

Taking steps back was rejected, since `os.clock` would then fall. A `pcall` in C would be faster, but needs unsafe code.

**Cost.** `pcall` still takes longer than in 0.6.0. A join takes a step for each 8 elements and each 64 bytes, where it took
none. `pcall({}, 1)` still names a variable of the sandbox in its error.

**Test.** `pcall_takes_three_times_the_steps`, `concat_is_six_times_slower` and `guards_take_none_of_a_scripts_steps`.
