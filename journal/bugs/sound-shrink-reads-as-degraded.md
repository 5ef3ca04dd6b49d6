# A sound shrink reads as degraded for a moment

**Found by** an independent test of health, by a model. 735e710f has it too.

**How it shows.** `ebb-measure --quick steady` counted 3 false failovers in each of 7 runs on a busy machine, though no member was sidelined or marked down. Just after a planned move, the map has one or two of a shard's
replicas as not full. `status` then says `degraded` or `atRisk` for a fraction of a second: 6 times in 21 resizes, and 4 times with 735e710f.

**Two guesses that didn't end it.**

- A round of pings might count copies from answers older than the move. Counting them earlier left 5 and 8 sightings against 10, and the map itself shows the gap.
- An escorted primary might take the order that filled a replica for news of lost files. Ignoring such orders until the activation left 7 short shards against 12.

**Cause.** It was the second after all. A new primary serves before its activation, and so follows the shard's copy orders. The order that had filled a learner was new to it, and it reported that replica as not full
until its next acknowledgement. If the activation came just then, the map kept that. Until the activation, a primary now takes orders only for learners. Why the first try fell short isn't known, as it wasn't kept.

**Test.** The script of this name found 18 short shards before, and none in three runs after.
