# The controllers were recovered from an empty log

Found by an independent test of upgrade and recovery, by a model. The project's own records had the second half.

**How it showed.** After a power loss the first of three controllers had no log. `ebb up --recover-controllers` went on
from that one, the other two dropped theirs, and the ledger was gone. Beside controllers that were only cut off, the same
command could leave two groups giving orders.

**Cause.** The command always used the home's first controller, and asked no other. Agents and commands followed any
leader, so the groups ended only if they still exchanged Raft's messages.

**Fix.** The command asks every controller that it can reach, refuses if one has a leader, and goes on from the best log.
Its lineage is above theirs and the clock. Each log that gives way is kept. Clients keep the highest lineage beside the
controllers' addresses, follow no lower one, and pass it to the controllers that they ask, which ends an older group.

The command isn't refused when most controllers are silent: a machine that is gone for good looks just the same, and that
is what the command is for.

**Cost.** Up to 3 s more for each round of silent controllers. Controllers that are put back to a backup from before a
recovery set their logs aside when an agent reaches them, and need the command again.

**Tests.** `the_controllers_go_on_from_the_best_log_that_any_of_them_has` and
`controllers_that_were_only_silent_give_way_even_once_the_survivor_is_gone`.
