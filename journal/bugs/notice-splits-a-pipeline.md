# A notice splits a shared client's pipeline

**Found by** an independent test of stock clients, by a model. Keys ended on an earlier value.

**Cause.** Another thread changed the map in mid-pipeline. The start was redirected, or found its connection closed, and ran last.

**Fix.** A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed. A pool's connection stays open.

**Test.** The script `notice_splits_a_pipeline`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
