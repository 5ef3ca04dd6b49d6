# Short scripts ran out of steps

**Found by** a model's independent test of commands.

**How it showed.** 70 `INCRBYFLOAT`s "ran too long". So did one `SREM` of 13 members from a set of 90,000, and 2,000
`HINCRBYFLOAT`s.

**Cause.** One counter held a request's reads and the estimates of its work, such as 1 MiB for any `INCRBYFLOAT`. A script paid
a step for each 64 bytes of it, so its million steps were worth a sixteenth of what a transaction may do.

**Fix.** Steps pay for a command's arguments and its reply. Its work counts toward the request's limits on reads and on time,
as in a transaction. `INCRBYFLOAT` counts by its numbers' form, as `HINCRBYFLOAT` did.

**Cost.** A script that works on large collections may now use all its 100 ms.

**Test.** `short_scripts_run_out_of_steps`, and `no_estimate_of_a_commands_work_uses_up_a_scripts_steps`.
