# A salvage went on without a replica that was restarting

**Found by** an independent test of the core and storage, by a model.

**How it showed.** Keys that only one replica could read were deleted when it was down for 3 s after `ebb recover`.

**Cause.** At each hole, the primary awaited only the holders that were up just then.

**Fix.** The leader takes the decision only while every holder that the plan counted on is up, and the primary awaits all that were up then. After 10 s the epoch opens with its holes, and the person decides again.

**Cost.** The shard serves nothing meanwhile.

**Test.** `a_recovery_waits_for_a_holder_that_goes_down_after_it_was_permitted`, and the script of this name.
