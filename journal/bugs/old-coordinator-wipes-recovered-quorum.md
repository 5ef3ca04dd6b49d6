# An old coordinator wiped a recovered quorum

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** A cluster that had been recovered before was recovered again from no log, while two coordinators
were down. When they returned, the new coordinators dropped their logs, and no leader was elected again.

**Cause.** The new lineage was the founder's plus one, and a founder with no log had 0. The epochs had the same flaw: they
leapt past those of the members that answered, so an absent member could hold equal or higher numbers.

**Fix.** The lineage outlives the logs, in the store and on every member's volume. A restart goes above all that it can
see, and above the clock, which covers a restart that nobody at hand has heard of. Epochs are numbered above their lineage.
A log that gives way is kept as `log.before-*`.

**Cost.** After a recovery, epoch numbers and map versions are near 2^60. Tools that read JSON numbers as doubles round them.

**What was left.** If nobody who answers knows of the last restart, the store is lost, and the clock has also been set back
to before that restart, the earlier of the two prevails when they meet.

Since [the fence](../fencing.md), two recoveries that each reach most members are ordered by one that both reach, whatever the
clock says. The case above now also takes `--switched-off` for every member of the first. Dropping the clock would turn it into a
coin's toss even where the clock is right. To the members the two orders look the same: each group was recovered while the other
was off. Only the store that is running knows which came last. Letting it decide needs a working quorum to refuse a higher lineage
and then move above it, which wasn't built.

`set_back_clock_orders_two_recoveries` shows it: 100 of 100 writes are undone, and `status` says converged. Every statement in it is true, so the fault model doesn't
cover it. An independent test, by a model, worked out three more ways, and built none.

| Way | Against |
|---|---|
| A leader that meets data of a lineage that it never knew stops every shard | It also stops where the clock is right, and is too late if its own side has served first |
| No write until most keepers have saved the lineage | Recoveries that write are then ordered without a clock. But one on a few hosts needs `ebb forget` to write, and while unwritten it can still outrank a later one |
| The same, and only a saved lineage keeps up with the clock | That closes it, unless forgotten hosts return. Then writes are lost with a right clock, where today none are |

**The second fix** is the first of those. The map keeps the upper halves of all the epoch numbers that it has had or been shown. A member that shows another, after shards were decided, makes every
shard wait, and the dry run says whose writes would be set aside. The objection that it stops where the clock is right was a bad one: there too the clock was choosing between two sets of acknowledged writes,
and nothing can check it. The script now undoes none of 100, and goes on to keep the side that the clock had ranked lower.

A first design kept only the range that the clock had skipped. That is forgotten by a later recovery from no log, which then misses a rival. A list of what is known fails the other way: a member that slept through two
recoveries, the last from no log, can stop the shards needlessly. Two clocks that are both behind the last known lineage would have given both sides the same epoch numbers, so those get a random count.

An independent test, by a model, found two more needless stops, since the list lacked some of the map's own past. It began only at the first restart by force, so a machine that had died
between two unaided restarts was a rival to a later recovery (`unaided_restart_passes_for_a_rival.py`). And it lacked the eras that `ebb forget` or one shard's recovery begins, so in a cluster that had
once been recovered, an unaided restart took live members for rivals. Every restart now starts the list, and every leap adds the eras behind it. That test also showed that blanking the map ends no epoch:
shards that are serving go on until they need a new one.

The other objection stands for any design. A side that was given up, and is started again apart from the rest with enough members to serve, does serve until it meets them. It sees just what it would if its `--switched-off` had been
false, which [no system can tell](../fencing.md#what-no-system-can-tell-a-false-switched-off).

**Test.** The simulator's `old_quorum` restarts twice, the second time on a member that missed the first. It fails without
`LineageOnlyRises`.
