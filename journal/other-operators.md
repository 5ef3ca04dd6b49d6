# What other operators taught us

Before writing Ebb's operator we went through a survey of the code, manuals and bug reports of the operators for
FoundationDB, TiDB, CockroachDB, ScyllaDB, Elasticsearch and Kafka, of Oxide's Reconfigurator, and of the Sieve and
Acto testing papers. None of them was run for it. Most failures fell into a few kinds, and each kind became a rule
with a test.

| What went wrong elsewhere | Ebb's rule | Test |
|---|---|---|
| FoundationDB's operator once left marked members stopped after their pods were deleted, so they never drained | Pods come back until `verified`, from a loop that never asks the database | `a_pause_holds_the_ledger_but_pods_still_come_back` |
| It deletes on a status fetched when the pass began; Scylla's once trusted a leftover label and skipped a decommission | The ledger grants nothing. A deletion needs a new proof inside a ticket's life | `no_volume_goes_while_a_zone_is_frozen` |
| Growing in mid-shrink broke the TiDB and CockroachDB operators; Scylla's can't cancel | One function sizes a zone from staying members, leavers and the target. Cancel and retarget are no special case | `a_new_size_in_mid_shrink_keeps_the_choices_already_made` |
| TiDB's and Elastic's couldn't remove a member that never joined | Every volume's member is admitted, started or not, and a dead leaver takes no part in its proof | `a_member_that_never_started_can_be_removed` |
| A rolling update overwrote or skipped a removal, at Elastic and CockroachDB | Restarts and removals have separate records, and leavers are never rolled | `a_change_overlaps_a_shrink_and_skips_its_leavers` |
| FoundationDB's picks leavers with no regard to bytes or roles, and a new coordinator set with no regard to the old | Both choices rank by what they cost | [coordinator-choice.md](coordinator-choice.md) |
| It restarts all misconfigured processes together | One zone at a time, and a recreated pod keeps its old config | `a_change_rolls_one_zone_at_a_time` |
| Acto found operators that wait for health before they take the spec that would restore it | Admission never looks at health, and a rollback needs no database | `a_cluster_created_with_a_bad_config_says_so_and_takes_the_fix` |
| Sieve found most bugs in stale views and crashes between two writes | One compare-and-set transaction a step, and a crash tested around every effect | `a_crash_before_or_after_any_effect_ends_like_an_undisturbed_run` |

We borrowed two things outright. TiDB's tombstones and CockroachDB's decommissioned state make "safe to delete" a
fact that can't become false; Ebb's `retired` is the same. The Reconfigurator separates a pure planner from an executor
with nothing to choose; here that let admission, dry runs and `status` reuse the planner, so they can't disagree with
the operator.

We left one out: a switch that skips the safety check for a member, which several of them offer. Where they need it
for a dead member, Ebb's proof doesn't involve that member anyway.
