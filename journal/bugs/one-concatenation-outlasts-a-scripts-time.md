# One concatenation outlasted a script's time

**Found by** a model's independent test of commands.

**How it showed.** `t .. t .. t`, with 190 operands and `table.concat` as the table's `__concat`, held each member in turn
for seconds. A read-only user could send it.

**Cause.** That is one instruction, which calls the metamethod for each operand. With a function in C no instruction runs in
between, so the hook never looked at the time.

**Fix.** Once a script calls `setmetatable`, the hook also runs at every call, until the script ends. No other instruction
calls more than one function, and a script has no other way to a metamethod.

Timing the slowest single calls then found that one `table.concat` of 450,000 numbers takes 0.56 s. It now looks at the
budget [after each slice](guards-refuse-scripts-that-used-to-fit.md).

Wrapping each slow function of C in Lua was rejected. It needs a complete list, which has `upper`, `format`, `tonumber` and
`next` too, and it changes the line and the argument's number in their errors. A hook on all scripts' calls would also run
for each string that `mlua` makes.

**Cost.** Only scripts with a metatable pay for the hook.

**Test.** `one_concatenation_outlasts_a_scripts_time`, `a_halt_ends_a_concatenation_between_its_metamethods` and
`concat_is_luas_but_can_be_halted`.
