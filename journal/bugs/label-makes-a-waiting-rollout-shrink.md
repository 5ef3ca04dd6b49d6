# A label made a waiting rollout shrink an autoscaled cluster

**Found by** a model's independent test of the fixes for old files. 0.6.0 has it too.

**How it showed.** A rollout's file had the old size of 3. Somebody applied the present spec with a new label, and in its turn the cluster went from 9 members to 3.

**Cause.** That apply emptied `scaled_away` without taking the step's place, so the step's size then passed for a new one.

**Fix.** A file that changes only labels or annotations leaves the list alone while a step waits. Every other request that empties it takes the step's place.

**Cost.** That file doesn't count as up to date, since the rollout's follows it.

**Tests.** `a_label_does_not_make_a_waiting_rollout_ask_for_its_files_old_size`, and `operator/label_makes_a_waiting_rollout_shrink`.
