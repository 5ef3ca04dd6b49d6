# A rollout that ended left a cluster paused

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** The last waiting cluster was left out of a paused rollout while another was `undoing`. The rollout
ended, its resume did nothing, and the other cluster stayed paused.

**Cause, fix and cost.** As in [the pause that a resume lifted](resumed-rollout-lifts-a-persons-pause.md).

**Test.** `a_paused_rollout_stays_open_while_it_holds_a_cluster`.
