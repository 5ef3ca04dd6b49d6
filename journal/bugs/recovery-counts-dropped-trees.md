# A recovered shard took writes with one full copy

**Found by** the simulator, on seed 43033864 at 52810b0.

**How it showed.** Just after `ebb recover`, a shard acknowledged writes on one full copy and two stand-ins' logs. The loss of that one disk would have lost them.

**Cause.** Only members with trees join a recovered shard's epochs. But a member drops a spare copy without telling the coordinators, so they chose two that had none left.

**Fix.** Such an epoch is activated for writes only once its primary has heard from each replica that it has a tree. Otherwise the shard serves reads while copies are made, as
after any recovery. It costs nothing more.

**Test.** `a_recovered_shard_does_not_count_trees_that_were_dropped_unreported` in the director's model.
