# A trial of hard-linked homes destroyed production's cluster

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** The homes were copied with `cp -al`, and the trial deleted its cluster. Production set its own volumes aside at its next start.

**Cause.** Hosts write their records in place, and only a cold `ebb up` parted a copy's files from the original's.

**Fix.** An agent parts the records before it writes them, and `ebb up` parts the store beside a running agent too.

**Cost.** None.

**Tests.** The script `trial_of_linked_homes_destroys_productions_cluster`, also with `AGENT_FIRST=1`.
