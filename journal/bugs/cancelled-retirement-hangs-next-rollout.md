# After a cancelled rollout of `retire`, the next one never ended

**Found by** an independent test of the operator, by a model.

**How it showed.** A cluster was resized, and then waited for a turn to leave a host, which that rollout would never
give it.

**Cause.** Any rollout was taken for the one that would vacate the host, and the gate counted that wait.

**Fix.** A turn names the hosts that it leaves. The gate overlooks hosts that a cluster is not yet asked to leave, and
`status` goes on naming them.

**Cost.** None.

**Test.** `a_cancelled_retirement_keeps_its_leavers_and_holds_up_no_later_rollout`.
