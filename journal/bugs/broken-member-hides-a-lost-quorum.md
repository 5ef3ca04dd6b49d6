# A member that couldn't start kept `status` from naming `ebb recover`

**Found by** an independent test of the core, by a model.

**How it showed.** The coordinators' quorum was lost, and another member could never start again. `status` said only to bring that member back first.

**Cause.** The advice for a lost quorum took every stopped member for one that may return.

**Fix.** Once no host is awaited, it also gives the command that goes on without the members that keep failing to start. Bringing them back still comes first, since a full disk fails a start too.

**Cost.** None.

**Tests.** `a_lost_quorum_names_the_recovery_beside_a_member_that_cannot_start`, and the script of this name.
