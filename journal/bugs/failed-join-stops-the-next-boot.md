# A failed join stops the next boot

**Found by** an independent test of the controllers, by a model.

**How it showed.** After a join that a firewall had stopped, the lone orchestrator needed a person at its next reboot.

**Cause.** The store became a replicated log before the newcomer had answered, and a sole replica can't tell that it isn't an old copy.

**Fix.** A lone controller first calls the newcomer back, and refuses the join if it can't. Going back to a lone store was rejected: any caller that remembers the newcomer would end that solitude again.

**Cost.** A reboot of the first machine in the second or so between that call and the newcomer's catching up still needs `--recover-controllers`.

**Test.** The script `failed_join_stops_the_next_boot`.
