//! Rolling a config out, and back.

use std::collections::BTreeSet;

use ebb_api::{RestartPhase, Stage};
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
