# The text of a script's error passed for a limit

**Found by** a model's independent test of commands.

**How it showed.** `error('unknown tag: ' .. ARGV[1])` halted the script if the input ended in "stack overflow". `pcall`
didn't return, and the earlier writes were dropped. So did "not enough memory", and an `xpcall` whose handler failed.

**Cause.** Lua reports its limits as strings, and Ebb knew them by their text, once the stack had unwound.

**Fix.** Every protected call has a message handler, which runs where the error is raised, and sees whether `error` or
`assert` raised it. Lua calls no handler when it is out of memory, so an error that has met none is a limit. A script's own
handler now runs after the unwinding, which a script can't tell, so its failures are ordinary errors.

Wrapping `error` in Lua to mark its text was rejected: `return error(...)` would then be a tail call, and lose its line. A
wrapper in Rust would cost each error a traceback, which takes 1,000 steps.

**Cost.** A `pcall` with arguments makes a table and a closure. A handler that always fails is tried 20 times, where Valkey
tries some 200.

**Test.** `text_of_an_error_passes_for_a_limit`, and `no_text_of_an_error_passes_for_a_limit`.
