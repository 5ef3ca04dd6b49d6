# A second watch fails in an outage of the members

Found by a model's independent test of [an earlier fix](members-outage-fails-local-transactions.md). With every member down for 2 s, 2 to 9 of 12 concurrent `WATCH`es at one local gateway got `UNCERTAIN not run`. 0.6.0 passes.

**Cause.** Notes spread one round at a time, and the gateway's own save counts only when a round ends. A watch that comes during another's round is therefore counted after its first time limit, and never gets the longer one.

**Fix.** The question is turned round. A local gateway's watch gets the longer limit unless a round has ended with its own disk silent for 1.4 s. Ending a round early for a new watch would have starved slow holders under steady watches.

**Cost.** A full disk is still reported in 1.4 s, or in 2.8 s to a watch that came during another's round.

**Tests.** `only_its_own_disk_makes_a_local_gateway_give_a_watch_up_early`, and `second_watch_fails_in_a_members_outage`. That lost 8 or 9 of 12 transactions in three runs of four before, and none in three after.
