# `ebb recover` could go on without a retired member that it had yet to start

**Found by** the simulator, once it emptied disks freely (seed 743 of `--wipes`), and by reading the command against it.

**How it showed.** The simulated person went on while a retired member with the best copy was paused. The command did the same, but only if it had used up its 30 s by then.

**Fix.** Both call such members back and wait. When the time is up, the command is refused. This cost nothing.

**Test.** The simulator's `recovery` test runs the rule. The command's own refusal has no test.
