# A choice among replicas counted for a later dispute

**Found by** a review of [the fix before it](choice-in-one-shard-stops-the-others.md), by a model.

**How it showed.** A person replaced a member whose rows were in question. While it was still leaving, another shard's replicas were found to differ, or the same shard's again. Ebb chose against that member there too, and nobody had looked at the rows.

**Cause.** The store had only the member's id, and the operator passed it on whenever any shard waited for a choice. The coordinators also kept a choice for as long as its member was excluded.

**Fix.** From format 3 a choice holds the shards in which the member was in question, each with those known to differ there, and the last round of comparisons that had finished. The operator and the leader both check all of that.
The leader ends a choice once a comparison settles the shard by itself, or the member's rows are replaced.

| How to tell one dispute from the next | Verdict |
|---|---|
| By shard alone | It leaves a later dispute of the same shard |
| The operator deletes a choice once it is passed on, or out of date | An operator that is down, or a store that goes back, sends it again |
| By the map's version when the verdict changed | Exact, but the map would need a new field. A leader's memory won't do, since a replacement often moves the leader |
| By the round that had begun | `ebb compare` just after `ebb replace` would void the choice |
| By the verdict, and the round that had finished | Chosen. A mismatch is cleared only when a round finishes, so no later dispute can come before that |

Ending a choice at any clean comparison was rejected too. Copies of the chosen replica always agree with it, and the leavers' old rows would then have reopened the dispute.

**Cost.** A choice that the shard hasn't taken when the next round ends must be repeated, so [no round begins meanwhile](comparison-voids-a-choice.md). One that was made before the finalize keeps its old meaning until its member has left.

**What the tests found.** With the choice a moment after the exclusion, as it is in the product, a learner had begun to copy a damaged replica that was then chosen against. Its rows counted as beyond doubt,
so it was never given the chosen ones, and the shard stayed at two copies with no blockage. A learner now shares the fate of the rows that it took.

**Tests.** `a_later_dispute_needs_a_new_command` in the operator's stories. In the director's model, `a_choice_that_comes_late_counts_for_no_later_dispute` and `a_choice_ends_once_those_chosen_against_are_found_to_be_right`.
