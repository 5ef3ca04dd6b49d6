# `--recover-controllers` started from nothing beside two whole logs

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** One controller was recovered alone, and then lost. The other two returned, heard of its lineage from the agents, and set their logs aside.
A second recovery left none of the ledger.

**Cause.** A log is set aside on hearsay, before a leader has given another, and the command never looked at such logs.

**Fix.** A controller with no log offers the best of those that it has set aside, and is recovered from it. They still stop on hearsay, since the recovered
controller may be alive and out of their reach.

**Cost.** The two wait for a second `--recover-controllers`, where the released version went on by itself. A set-aside log that can't be read stops the command
on that controller until it is moved away.

**Test.** `regressions/loss/controllers_give_up_the_last_logs.py`.
