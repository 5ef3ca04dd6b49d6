# Past the limit on `unpack`, half of a script stood

**Found by** a model's independent test of commands.

**How it showed.** A script read a list of 9,000 jobs, deleted it, and pushed `unpack(jobs)` to another key. The deletion
stood, and the jobs were gone. With 7,990 jobs the script had no effect, as the manual says of every limit.

**Cause.** From 8,000 results on, `unpack` raised an ordinary error, as Lua's does. Just below that, `mlua` ran out of stack,
which halted the script with a message about nesting.

**Fix.** `unpack` halts the script past the manual's 7,900, and both ways give an error that names this limit.

**A mistake.** At first `pcall` couldn't catch that. Dramatiq finds the limit with `pcall`, so it could send no message, and
`stock_applications_run_unchanged` failed. The error can now be caught, and halts only a script that ends with it.

**Cost.** Between 7,901 and about 7,960 results used to pass, beyond the stated limit.

**Test.** `unpack_past_its_limit_keeps_half_a_script`, and `unpack_past_its_limit_is_halted_unless_the_script_catches_that`.
