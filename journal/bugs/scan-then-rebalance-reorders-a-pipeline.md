# A scan beside a rebalance reorders a neighbour's pipeline

**Found by** an independent test of other tests' leads, by a model. 3 to 6 of 10 idle clients ran their first `SET` last.

**Cause.** The scan kept their connections open, with notices unread.

**Fix.** A pool's notice waits for a request. A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed. The special rule for scans is deleted.

**Test.** The script `scan_then_rebalance_reorders_a_pipeline`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
