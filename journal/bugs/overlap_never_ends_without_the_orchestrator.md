# An old password never ended at a port that had lost the orchestrator

**Found by** a review of the manual's weakened promises, by a model.

**How it showed.** Only the orchestrator ended an overlap, so the old password worked for as long as that was down or cut off.

**Cause.** It was a choice, so that no host's wrong clock could end a password early.

**Fix.** A gateway counts down from when it first sees the overlap, by the orchestrator's time. It acts on that once it has been out of touch for 5 s, and only in memory, so the orchestrator's word wins again on its return.
A member [counts down too](slow-members-port-keeps-an-ended-password.md).

**What can't be done.** A gateway that is cut off sees the same whether or not a user has been removed since. Refusing everyone in both cases would stop a cluster with its orchestrator. So the command and `status` name it instead.

**Cost.** A gateway that restarts alone with a fast clock ends an overlap early, until it is back in touch. So does a member's own port on such a machine.

**Test.** `an_overlap_ends_at_every_port_without_the_orchestrator`.
