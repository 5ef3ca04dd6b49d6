//! Rolling a config out, and back.

use std::collections::BTreeSet;

use ebb_api::{RestartPhase, Stage, Write};
use ebb_protocol::{LogLevel, MemberConfig, MemberId};

use crate::model::*;

/// Runs to convergence, and returns the batches that restarted.
fn batches(model: &mut Model) -> Vec<BTreeSet<MemberId>> {
    let mut batches = Vec::new();
    model.run_until("convergence", |model| {
        batches.extend(
            model
                .snapshot()
                .cluster
                .state
                .restart
                .filter(|batch| batch.phase == RestartPhase::Starting)
                .map(|batch| batch.members),
        );
        model.status().converged
    });
    model.converge();
    batches.dedup();
    batches
}

fn given_a_bad_config(model: &Model) -> BTreeSet<MemberId> {
    let pods = model.snapshot().pods.into_iter();
    pods.filter(|(_, pod)| pod.config().unwrap().cache_size.0 > HOST_MEMORY).map(|(id, _)| id).collect()
}

#[test]
fn a_change_rolls_one_zone_at_a_time() {
    let mut model = Model::cluster("members: 15");
    model.ask(apply("members: 15, config: {logLevel: debug}"));
    let zones = ["a", "b", "c", "d", "e"].map(|zone| model.members_where(|volume| volume.zone == zone));
    assert_eq!(batches(&mut model), zones);
}

#[test]
fn with_three_zones_half_of_one_stays_up() {
    let mut model = Model::with_zones("abc");
    model.ask(apply("members: 12, coordinators: 3"));
    model.converge();
    model.ask(apply("members: 12, coordinators: 3, config: {logLevel: debug}"));
    assert_eq!(batches(&mut model).iter().map(BTreeSet::len).collect::<Vec<_>>(), [2; 6]);
}

#[test]
fn a_change_overlaps_a_shrink_and_skips_its_leavers() {
    let mut model = Model::cluster("members: 15");
    model.ask(apply("members: 9, config: {cacheSize: 32MiB}"));
    let restarted: BTreeSet<_> = batches(&mut model).into_iter().flatten().collect();
    assert_eq!(restarted, model.members());
    assert_eq!(model.reached(Stage::Destroyed).len(), 6);
}

#[test]
fn a_member_that_drifts_is_restarted_before_the_cluster_counts_as_converged() {
    let mut model = Model::cluster("members: 10");
    let pod = model.snapshot().pods[&MemberId(4)].metadata.uid;
    model.drifted.insert(pod, MemberConfig { log_level: LogLevel::Trace, ..Default::default() });
    model.step();
    model.assert_waits_on("db-4 to run the spec's config");
    assert_eq!(batches(&mut model), [[MemberId(4)].into()]);
}

#[test]
fn a_config_that_cannot_start_halts_after_one_batch_and_rolls_back() {
    for deleting_every_pod in [false, true] {
        let mut model = Model::cluster("members: 15, config: {logLevel: warn}");
        model.ask(apply("members: 15, config: {cacheSize: 1TiB}"));
        model.run_until("the first batch", |model| !given_a_bad_config(model).is_empty());
        if deleting_every_pod {
            model.ask(delete_all_pods());
        }
        model.run_until("the rollback", |model| {
            assert!(given_a_bad_config(model).len() <= 3);
            model.status().converged
        });
        model.converge();

        let (cluster, rollback) = (model.snapshot().cluster, model.status().rollback.unwrap());
        assert_eq!(
            (cluster.metadata.generation, cluster.spec),
            (3, spec("members: 15, config: {logLevel: warn}"))
        );
        assert!(rollback.reason.contains("too little memory"), "{}", rollback.reason);
    }
}

#[test]
fn a_cluster_created_with_a_bad_config_says_so_and_takes_the_fix() {
    let mut model = Model::with_zones("abcde");
    model.ask(apply("members: 5, config: {cacheSize: 1TiB}"));
    model.run_for(5);
    model.assert_waits_on("too little memory");
    model.ask(apply("members: 5"));
    model.converge();
}

#[test]
fn a_bad_config_that_costs_the_quorum_is_rolled_back_after_the_store_is_lost() {
    let mut model = Model::cluster("members: 15, config: {logLevel: warn}");
    let voters = model.voters();
    model.ask(apply("members: 15, config: {cacheSize: 1TiB}"));
    model.run_until("the first batch", |model| !given_a_bad_config(model).is_empty());
    model.operator_runs = false;
    model.step();
    let spared = &voters - &given_a_bad_config(&model);
    model.dark = spared.iter().take(voters.len() / 2).map(|voter| model.host_of(*voter)).collect();
    model.restore_store(0);
    model.step();
    assert!(model.database.observe().is_none());

    model.operator_runs = true;
    model.run_until("a quorum", |model| model.database.observe().is_some());
    model.dark.clear();
    model.converge();
    assert_eq!(model.snapshot().cluster.spec.config, spec("members: 15, config: {logLevel: warn}").config);
}

#[test]
fn a_bad_config_is_rolled_back_though_every_pod_and_the_store_are_lost() {
    let mut model = Model::cluster("members: 5, config: {logLevel: warn}");
    model.operator_runs = false;
    model.ask(delete_all_pods());
    model.ask(apply("members: 5, config: {cacheSize: 1TiB}"));
    model.run_for(2);
    model.restore_store(0);
    model.operator_runs = true;
    model.run_until("the rollback", |model| {
        assert!(given_a_bad_config(model).len() <= 1, "it reached more than one batch");
        model.statuses().any(|status| status.converged)
    });
    model.converge();
    assert_eq!(model.snapshot().cluster.spec.config, spec("members: 5, config: {logLevel: warn}").config);
}

#[test]
fn a_config_is_rolled_back_if_signals_keep_ending_its_members_and_no_others() {
    for is_a_storm in [false, true] {
        let mut model = Model::cluster("members: 10");
        let before = model.snapshot().cluster.spec.config;
        model.ask(apply("members: 10, config: {logLevel: debug}"));
        let given = |model: &Model| {
            let pods = model.snapshot().pods.into_iter();
            BTreeSet::from_iter(pods.filter(|(_, pod)| pod.config() != Some(before)).map(|(id, _)| id))
        };
        model.run_until("the first batch", |model| !given(model).is_empty());
        // So that no second batch begins between two deaths.
        model.ask(pause(true));
        for _ in 0..10 {
            let victims = if is_a_storm { model.members() } else { given(&model) };
            victims.into_iter().for_each(|member| model.crash_member(member));
        }
        assert_eq!(model.snapshot().cluster.spec.config != before, is_a_storm);
        assert_eq!(given(&model).is_empty(), !is_a_storm);
    }
}

fn on_the_new_config(model: &Model) -> BTreeSet<MemberId> {
    let pods = model.snapshot().pods.into_iter();
    pods.filter(|(_, pod)| pod.config() != Some(Default::default())).map(|(id, _)| id).collect()
}

#[test]
fn a_config_is_rolled_back_if_it_ends_the_members_of_a_later_zone_soon_after_they_start() {
    for (zone, reach, lifetime) in [("b", 4, 0), ("e", 10, 0), ("b", 4, 3)] {
        let mut model = Model::cluster("members: 10");
        let victims = model.members_where(|volume| volume.zone == zone);
        model.ask(apply("members: 10, config: {logLevel: debug}"));
        model.run_until("their turn", |model| victims.is_subset(&on_the_new_config(model)));
        for _ in 0..5 {
            (0..3).for_each(|_| model.step());
            assert!(on_the_new_config(&model).len() == reach && !model.status().converged);
            victims.iter().for_each(|victim| model.crash_member(*victim));
            model.run_for(lifetime);
        }
        model.converge();
        assert!(model.status().rollback.is_some() && on_the_new_config(&model).is_empty());
    }
}

/// Kills those of `victims` for which `dies` holds every 10 s, and returns after how many rounds the config was rolled back.
fn kill_slowly(
    model: &mut Model,
    victims: &[u32],
    dies: impl Fn(&Model, MemberId, u32) -> bool,
) -> Option<u32> {
    model.ask(apply("members: 10, config: {logLevel: debug}"));
    model.converge();
    model.restore_store(0);
    (1..20).find(|&round| {
        model.run_for(10);
        for victim in victims.iter().copied().map(MemberId) {
            if dies(model, victim, round) {
                model.crash_member(victim);
            }
        }
        model.status().rollback.is_some()
    })
}

#[test]
fn a_settled_config_is_rolled_back_if_the_earlier_one_cures_its_kills() {
    for victims in [&[3][..], &[3, 4, 7, 9]] {
        let mut model = Model::cluster("members: 10");
        let rounds = kill_slowly(&mut model, victims, |model, victim, round| {
            let status = model.status();
            assert!(round <= 3 || !status.converged || status.rollback.is_some(), "round {round}");
            on_the_new_config(model).contains(&victim)
        });
        assert!(rounds.is_some_and(|rounds| rounds <= 10), "{victims:?}: {rounds:?}");
        model.converge();
        assert!(on_the_new_config(&model).is_empty());
    }
}

#[test]
fn kills_that_meet_either_config_or_that_stop_roll_nothing_back() {
    for (victims, last_round) in [(&[3][..], 20), (&[3, 4, 7, 9], 20), (&[3], 3), (&[3, 4, 7, 9], 3)] {
        let mut model = Model::cluster("members: 10");
        assert_eq!(kill_slowly(&mut model, victims, |_, _, round| round <= last_round), None);
        let is_named = model.status().warnings.iter().any(|it| it.contains("signals keep ending db-3"));
        assert_eq!(is_named, last_round == 20);
        model.converge();
        assert_eq!(on_the_new_config(&model), model.members());
    }
}

#[test]
fn a_member_that_has_passed_its_trial_and_then_keeps_failing_rolls_nothing_back() {
    let mut model = Model::cluster("members: 10");
    model.ask(apply("members: 10, config: {logLevel: debug}"));
    model.run_until("the first batch", |model| !on_the_new_config(model).is_empty());
    let victim = *on_the_new_config(&model).first().unwrap();
    model.run_until("the third batch", |model| on_the_new_config(model).len() == 6);
    model.ask(pause(true));
    model.run_for(2);
    (0..8).for_each(|_| model.end_member(victim, Some(1)));
    assert!(model.status().rollback.is_none());
    model.ask(pause(false));
    model.converge();
    assert_eq!(on_the_new_config(&model), model.members());
}

#[test]
fn a_pod_that_its_host_cannot_start_rolls_nothing_back() {
    for reach in [1, 3] {
        let mut model = Model::cluster("members: 5");
        model.ask(apply("members: 5, config: {logLevel: debug}"));
        model.run_until("its batch", |model| on_the_new_config(model).len() == reach);
        model.ask(pause(true));
        let victim = *on_the_new_config(&model).last().unwrap();
        (0..8).for_each(|_| model.fail_to_start(victim));
        assert!(model.status().rollback.is_none(), "{reach}");
        model.end_member(victim, None);
        assert!(model.status().rollback.is_none(), "one kill after them, at {reach}");
    }
}

#[test]
fn one_death_only_delays_a_config() {
    let mut model = Model::cluster("members: 10");
    model.ask(apply("members: 10, config: {logLevel: debug}"));
    model.run_until("the second batch", |model| on_the_new_config(model).len() == 4);
    model.step();
    model.crash_member(*on_the_new_config(&model).last().unwrap());
    model.converge();
    assert_eq!(on_the_new_config(&model), model.members());
}

/// The first zone has had the config for long enough, and the next has yet to get it.
fn with_a_config_on_trial(micros: u64) -> Model {
    let mut model = Model::cluster("members: 10");
    (model.database.seen.requests_per_second, model.database.seen.mean_request_micros) = (1000, 1_000);
    model.ask(apply("members: 10, config: {logLevel: debug}"));
    model.run_until("the first batch", |model| !on_the_new_config(model).is_empty());
    model.database.seen.mean_request_micros = micros;
    model.operator_runs = false;
    model.run_for(2);
    model.operator_runs = true;
    model
}

#[test]
fn a_config_is_still_on_trial_after_the_store_is_lost() {
    let mut model = with_a_config_on_trial(1_000);
    model.restore_store(0);
    model.run_until("the second batch", |model| on_the_new_config(model).len() == 4);
    let victims = model.members_where(|volume| volume.zone == "b");
    (0..5).for_each(|_| victims.iter().for_each(|victim| model.crash_member(*victim)));
    model.converge();
    assert!(model.status().rollback.is_some() && on_the_new_config(&model).is_empty());
}

#[test]
fn a_config_is_still_on_trial_if_the_labels_lack_the_settled_one() {
    let model = with_a_config_on_trial(1_000);
    let mut snapshot = model.snapshot();
    snapshot.cluster.state.settled_config = None;
    let now = snapshot.cluster.requests.latest.at;
    let step = ebb_plan::next_step(&snapshot, model.database.observe().as_ref(), 1, now);
    let ebb_plan::Step::Write(writes) = step else { panic!("{step:?}") };
    let Write::SetState(state) = &writes[0] else { panic!("{writes:?}") };
    assert_eq!(state.settled_config, Some(Default::default()));
}

#[test]
fn a_held_config_stays_held_through_lost_and_old_stores_until_it_is_accepted() {
    let mut model = with_a_config_on_trial(50_000);
    let backup = model.saved.len();
    model.ask(apply("members: 10, drainRate: 50MiB, config: {logLevel: debug}"));
    model.run_for(5);
    for length in [backup, 0, 0] {
        model.restore_store(length);
        model.run_for(30);
        model.assert_waits_on("the new config goes no further");
        assert_eq!(on_the_new_config(&model).len(), 2);
    }
    model.ask(pause(false));
    model.step();
    model.restore_store(0);
    model.converge();
    assert_eq!(on_the_new_config(&model), model.members());
}

#[test]
fn a_slow_config_stays_accepted_in_a_lost_or_old_store_though_the_first_host_missed_that() {
    for is_lost in [true, false] {
        let mut model = with_a_config_on_trial(50_000);
        model.run_for(30);
        model.assert_waits_on("the new config goes no further");
        let (backup, folders, records) =
            (model.saved.len(), model.folders.clone(), model.records["a-1"].clone());
        model.ask(pause(false));
        model.step();
        model.folders.extend(folders.into_iter().filter(|(_, label)| label.volume.host == "a-1"));
        model.records.insert("a-1".into(), records);
        model.restore_store(if is_lost { 0 } else { backup });
        model.run_for(120);
        assert_eq!(on_the_new_config(&model), model.members(), "lost: {is_lost}");
    }
}

#[test]
fn a_burst_of_kills_long_after_a_change_of_config_does_not_hold_up_convergence() {
    for kills in [3, 4, 6] {
        let mut model = Model::cluster("members: 5");
        model.ask(apply("members: 5, config: {logLevel: debug}"));
        model.converge();
        model.run_for(120);
        for _ in 0..kills {
            model.crash_member(MemberId(3));
            model.run_for(1);
        }
        model.run_for(40);
        let status = model.status();
        assert!(status.converged && status.rollback.is_none(), "{kills}: {:?}", status.waiting_on);
    }
}
