//! The fixed set that runs with every other test. `docs/internals/testing.md` has the commands for longer runs.

use ebb_api::Stage;
use ebb_protocol::MemberId;
use ebb_protocol::guard::Guard;
use ebb_sim::guards::{Scheme, scheme, stress};
use ebb_sim::sweep;
use rayon::prelude::*;

#[test]
fn every_promise_holds_under_faults() {
    let broken = |seed| ebb_sim::run(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..150).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// A change to any core may give these seeds other stories.
#[test]
fn a_follower_hears_of_the_last_commit_though_its_answers_were_reordered() {
    assert_eq!(ebb_sim::run(45056579).err(), None);
}

#[test]
fn no_write_is_lost_when_two_coordinators_come_back_on_old_logs() {
    assert_eq!(ebb_sim::run(3100674).err(), None);
    (0..30)
        .into_par_iter()
        .for_each(|seed| assert_eq!(stress(Guard::OldMapIsNoticed, seed).err(), None, "seed {seed}"));
}

#[test]
fn a_host_is_not_spared_while_shards_lack_its_member_that_is_down() {
    assert_eq!(ebb_sim::run(4101170).err(), None);
}

#[test]
fn a_host_is_spared_only_if_three_zones_are_left() {
    assert_eq!(ebb_sim::run(5036270).err(), None);
}

#[test]
fn a_sidelined_leader_and_a_resting_one_do_not_pass_the_lead_back_and_forth() {
    assert_eq!(ebb_sim::run(7001918).err(), None);
}

#[test]
fn of_two_voters_that_reach_only_the_third_one_restarts_the_quorum() {
    assert_eq!(ebb_sim::run(7009627).err(), None);
}

#[test]
fn the_quorum_is_not_restarted_just_after_its_third_voter_has_returned() {
    for seed in [7133158, 7133495] {
        assert_eq!(ebb_sim::run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_host_that_dies_as_a_shrink_to_three_members_ends_is_replaced() {
    assert_eq!(ebb_sim::run(7109376).err(), None);
}

#[test]
fn destroyed_members_that_a_recovered_map_names_as_noters_pass_their_proof() {
    assert_eq!(ebb_sim::run(8001132).err(), None);
}

#[test]
fn a_recovered_shard_with_no_room_for_its_third_replica_says_so() {
    assert_eq!(ebb_sim::both_sides(8000180).err(), None);
}

#[test]
fn a_doubt_outlasts_the_only_member_that_noted_it() {
    assert_eq!(ebb_sim::run(7235290).err(), None);
}

#[test]
fn a_shard_is_mended_from_a_verified_leaver_whose_pod_was_deleted() {
    assert_eq!(ebb_sim::run(9020712).err(), None);
}

#[test]
fn a_copy_soon_gives_up_on_a_source_that_has_left_the_shard() {
    assert_eq!(ebb_sim::slow_survivor(9000143).err(), None);
}

#[test]
fn two_old_disks_wait_for_a_third_on_a_live_host_while_the_orchestrator_is_down() {
    assert_eq!(ebb_sim::run(9071289).err(), None);
}

#[test]
fn a_voter_whose_process_returns_late_is_waited_for() {
    assert_eq!(ebb_sim::run(9099561).err(), None);
}

#[test]
fn a_partial_list_of_members_does_not_confirm_a_sole_voter() {
    for old_seed in [Scheme::SeedWithRebuiltDirectory, Scheme::SeedWithPartialDirectory] {
        (0..30)
            .into_par_iter()
            .for_each(|seed| assert_eq!(scheme(old_seed, seed).err(), None, "seed {seed}"));
    }
}

#[test]
fn a_salvage_keeps_a_readable_key_whose_twin_is_given_up() {
    assert_eq!(ebb_sim::run(930005256).err(), None);
}

#[test]
fn an_old_store_does_not_let_the_seeds_first_log_lead_emptied_members() {
    assert_eq!(ebb_sim::run(920013753).err(), None);
}

#[test]
fn a_new_clusters_third_zone_is_not_spared_while_its_member_is_cut_off() {
    assert_eq!(ebb_sim::run(920016140).err(), None);
}

#[test]
fn a_slow_replica_and_no_other_is_sidelined_within_a_minute() {
    (0..24).into_par_iter().for_each(|seed| {
        let summary = ebb_sim::limp(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        assert!(
            summary.length.as_secs() < 60,
            "seed {seed} took {:?} on the simulated clock",
            summary.length
        );
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(ebb_sim::run(seed), ebb_sim::run(seed));
    }
}

#[test]
fn a_shrink_ends_the_same_after_a_crash_before_or_after_any_effect() {
    for seed in 0..3 {
        let sweep = sweep::sweep(seed).unwrap();
        assert_eq!(sweep.failures, [], "seed {seed}");

        let stages = [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified, Stage::Destroyed];
        let end = sweep.undisturbed;
        assert_eq!(Vec::from_iter(end.ledger.into_values()), [stages; 5]);
        // Member 1 gave up its seat, and 2 and 11 are both in its zone.
        assert_eq!(Vec::from_iter(end.members.difference(&end.voters)), [&MemberId(11)]);
        assert!(end.voters.contains(&MemberId(2)));
    }
}

#[test]
fn a_given_up_member_that_splits_as_it_wakes_commits_nothing_anew() {
    assert_eq!(ebb_sim::run(1799570131).err(), None);
}

#[test]
fn a_lone_stand_ins_long_log_stops_writes_only_while_its_disk_is_cramped() {
    assert_eq!(ebb_sim::run(1802001893).err(), None);
}

/// See `journal/the-last-check-of-0.6.1.md`.
#[test]
#[should_panic(expected = "the disk is nearly full")]
fn no_write_is_refused_for_room_beside_a_hung_disk_and_a_split() {
    assert_eq!(ebb_sim::run(1820073636).err().map(|broken| broken.to_string()), None);
}

#[test]
fn a_drain_ends_after_a_recovery_that_finds_two_members_due_to_rest() {
    assert_eq!(ebb_sim::run(1799760294).err(), None);
}
