# The tests of each promise

These tests each show one rule behind a [promise](../docs/guarantees.md). `scripts/test NAME` runs one, and those in `long_faults` need
`--test long_faults` too. `the_loss_of_any_guard_is_noticed` switches off each safety rule in turn, and `audit/plant.py` plants a fault for each of
the audit's checks.

## 1. Saved

| Test | In |
|---|---|
| `a_write_and_a_read_that_saw_it_wait_for_all_three_disks` | `replication` |
| `with_two_zones_reads_go_on_and_no_write_is_acknowledged` | `replication` |
| `one_restarted_witness_is_not_trusted` | `replication` |
| `an_old_disk_beside_two_empty_ones_answers_nothing_until_a_person_accepts_it` | `recover` |
| `coordinators_whose_logs_are_all_damaged_wait_and_recover_brings_back_every_shard` | `recover` |
| `no_number_of_failed_syncs_leaves_a_hole_before_later_writes` | `storage` |
| `a_fifth_of_the_members_at_most_are_sidelined_and_no_shard_loses_two_at_once` | `director` |
| `losing_power_at_any_sync_loses_nothing_that_was_acknowledged` | `storage` |
| `an_old_disk_elects_no_one_who_lacks_what_it_forgot` | `coordinator` |
| `an_old_disk_beside_wiped_ones_waits_for_a_person_and_says_why` | `coordinator` |
| `two_zones_are_wiped` | `faults` |
| `two_zones_with_coordinators_are_wiped_while_every_machine_reboots`, and the same without coordinators | `long_faults` |
| `a_flipped_bit_in_a_table_is_never_served_or_copied` | `long_faults` |

## 2. Destroyed only on proof

| Test | In |
|---|---|
| `a_zone_that_froze_unnoticed_fails_the_proof` | `director` |
| `a_leaver_that_cannot_be_proved_holds_up_no_other` | `director` |
| `no_leaver_passes_a_proof_on_what_a_restarted_quorum_remembers_of_it` | `director` |
| `a_removed_table_fails_the_proof_though_it_is_still_open` | `storage` |
| `the_proof_must_be_new_cover_the_member_and_span_three_zones` | `orchestrator` |
| `no_stage_is_skipped_and_only_verified_members_are_destroyed` | `orchestrator` |
| `an_operator_paused_between_proof_and_delete_destroys_nothing_after_a_zone_drops` | `faults` |
| `no_volume_goes_while_a_zone_is_frozen_just_as_the_leavers_are_drained` | `reconfigure` |
| `an_operator_cut_off_from_the_database_destroys_nothing` | `long_faults` |

## 3. Linearizable

| Test | In |
|---|---|
| `a_deposed_primary_never_answers_a_stale_read` | `replication` |
| `an_epoch_that_lacks_an_old_replica_serves_only_once_it_is_activated` | `replication` |
| `an_escorted_epoch_serves_at_once_and_its_writes_outlive_it` | `replication` |
| `an_old_primary_learns_which_writes_in_flight_survived` | `replication` |
| `a_frozen_leader_is_replaced_and_answers_nothing_stale_when_it_wakes` | `coordinator` |
| `a_primary_that_was_frozen_or_cut_off_answers_nothing_stale` | `faults` |
| `each_pipelined_write_replaces_the_one_before_it_while_the_cluster_shrinks` | `clients` |
| `a_long_pipeline_of_redis_py_keeps_its_order_across_an_outage_of_any_length` | `clients` |
| `writes_whose_primary_dies_before_it_answers_get_their_original_replies` | `clients` |
| `default_clients_count_exactly_through_a_shrink_a_crash_and_the_deletion_of_every_pod` | `clients` |
| `a_slot_remembers_only_its_highest_sessions_and_never_takes_a_forgotten_one_back` | `replication` |
| `dedup_records_outlast_flushes_restarts_and_copies_and_are_neither_scanned_nor_counted` | `storage` |

## 4. Zone spread

| Test | In |
|---|---|
| `the_best_valid_set_is_found_whenever_there_is_one` | `plan` |
| `a_move_waits_whole_for_a_newcomer_that_is_down` | `coordinator` |
| `one_impossible_document_refuses_the_whole_file` | `orchestrator` |
| `five_coordinators_over_four_zones_is_refused_by_name_and_changes_nothing` | `contract` |
| `all_five_move_at_once_and_a_member_that_slept_through_it_finds_the_new_ones` | `reconfigure` |

## 5. Convergence

| Test | In |
|---|---|
| `a_shrink_ends_the_same_after_a_crash_before_or_after_any_effect` | `sim` |
| `a_slow_replica_and_no_other_is_sidelined_within_a_minute` | `sim` |
| `a_shrink_that_needs_the_sidelined_member_takes_it_back` | `director` |
| `random_chains_of_requests_and_crashes_converge` | `operator` |
| `marked_and_half_drained_members_come_back_on_their_own_volumes_and_finish` | `shrink_crashes` |
| `chains_of_random_requests_end_converged_on_the_last_accepted_spec` | `reconfigure` |
| `a_config_that_cannot_start_rolls_back_though_every_pod_is_deleted_midway` | `reconfigure` |
| `with_every_coordinators_log_lost_the_map_is_rebuilt_from_what_members_hold` | `recover` |
| `the_orchestrators_store_is_lost_in_mid_shrink` | `long_faults` |
