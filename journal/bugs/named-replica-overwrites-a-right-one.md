# A replica that was known to differ overwrote a damaged right one

**Found by** an independent test of differing replicas, by a model.

**How it showed.** One replica was named, and the other two each got a bad block. One of those ended with the wrong value, and the shard stayed at one live copy.

**Cause.** Replicas with holes didn't count as sound holders, so the odd one became the source. It also counted as a live copy, so the two didn't mend each other.

**Fix.** Holders are ranked by doubt first and by holes second. So a right replica with holes leads, and mends from the other.

**Cost.** If the right ones can't mend each other, the keys in their holes get errors, though the odd one could read them. `status` says so, and `ebb replace` of the damaged ones goes on from it.

**Tests.** The script of this name, `right_replicas_with_holes_mend_each_other_beside_a_whole_odd_one` and `only_a_person_gives_up_right_replicas_that_have_the_same_hole`.
