//! An accepted pause or cancel holds, and only a request about a guard lifts it.

use ebb_api::{Command, Scale, Stage};
use ebb_protocol::admin::{AdminRequest, Blockage, Hindrance};

use crate::model::*;

fn stop() -> Command {
    Command::DeleteCluster { cluster: NAME.into(), destroy_data: None }
}

fn cap_drains(members: u32) -> Command {
    let scale = Scale { members, drain_rate: "50MiB".parse().ok(), ..Scale::default() };
    Command::Scale { cluster: NAME.into(), scale }
}

#[test]
fn a_leaver_that_is_proved_but_not_yet_verified_stays_after_a_cancel() {
    let mut model = Model::cluster("members: 15");
    let before = model.members();
    model.ask(scale(14));
    model.run_until_stage(Stage::Drained);
    // The proof passes, and the ledger never hears of it.
    model.crash = Some(Crash { at_effect: model.effects, after_it: true, everything: false });
    model.step();
    assert!(model.crash.is_none() && model.reached(Stage::Verified).is_empty());
    assert_eq!(model.ask(cancel()).clusters[0].staying.len(), 1);
    model.converge();
    assert_eq!(model.members(), before);
}

#[test]
fn a_pause_reaches_the_coordinators_without_the_operator_and_a_resumption_does_not() {
    let mut model = Model::cluster("members: 15");
    model.ask(scale(9));
    model.run_until_stage(Stage::Excluded);
    model.operator_runs = false;
    let urgent = |model: &Model| {
        ebb_plan::urgent_policy(&model.snapshot(), &model.database.seen, jiff::Timestamp::UNIX_EPOCH)
    };
    model.ask(pause(true));
    let (fence, change) = (model.database.seen.fence, urgent(&model).unwrap());
    model.database.answer(AdminRequest::Change { fence, change });
    let copied = model.database.seen.copied_bytes;
    model.run_for(5);
    assert_eq!((model.database.seen.copied_bytes, urgent(&model)), (copied, None));
    model.ask(pause(false));
    assert_eq!(urgent(&model), None);
}

/// The command exits 1. See journal/bugs/unsaved-cancel-is-lost.md.
#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_cancel_that_only_the_store_had_holds_the_shrink() {
    let mut model = Model::cluster("members: 15, shards: 1024");
    let before = model.members();
    model.ask(scale(9));
    model.run_until_stage(Stage::Excluded);
    let old_copy = model.saved.len();
    (model.operator_runs, model.saves_labels) = (false, false);
    model.ask(cancel());
    model.restore_store(old_copy);
    model.kill_operator();
    (model.operator_runs, model.saves_labels) = (true, true);
    model.run_for(60);
    assert_eq!(model.members(), before);
}

#[test]
fn a_cancel_that_only_the_coordinators_have_heard_of_holds_the_shrink() {
    for operator_runs in [true, false] {
        let mut model = Model::cluster("members: 15, shards: 1024");
        let before = model.members();
        model.ask(scale(9));
        model.run_until_stage(Stage::Excluded);
        let old_copy = model.saved.len();
        (model.operator_runs, model.saves_labels) = (operator_runs, false);
        model.ask(cancel());
        model.run_for(1);
        // As the service does before it answers.
        if let Some(change) = ebb_plan::request_note(&model.snapshot(), &model.database.seen) {
            model.database.answer(AdminRequest::Change { fence: model.database.seen.fence, change });
        }
        model.restore_store(old_copy);
        model.kill_operator();
        (model.operator_runs, model.saves_labels) = (true, true);
        model.run_for(60);
        assert!(model.status().paused && model.members() == before);

        model.ask(cancel());
        model.ask(pause(false));
        model.converge();
        assert_eq!(model.members(), before);
    }
}

#[test]
fn a_paused_growth_stays_open_with_its_claims_and_can_be_cancelled() {
    let mut model = Model::cluster("members: 5, shards: 512");
    model.ask(scale(10));
    model.run_until("a copy", |model| model.database.seen.copied_bytes > 0 && model.members().len() == 10);
    model.ask(pause(true));
    model.run_for(10);
    model.assert_waits_on("the new members to get their share");
    assert_eq!(model.snapshot().cluster.requests.claims.len(), 10);
    model.ask(cancel());
    model.ask(pause(false));
    model.converge();
    assert_eq!(model.members().len(), 5);
}

#[test]
fn a_pause_outlasts_a_stop() {
    let mut model = Model::cluster("members: 15");
    model.ask(scale(9));
    model.run_until_stage(Stage::Excluded);
    model.ask(pause(true));
    model.ask(stop());
    model.run_for(2);
    model.ask(apply("members: 9"));
    model.run_for(30);
    assert_eq!(model.members().len(), 15);
    model.ask(pause(false));
    model.converge();
}

#[test]
fn a_held_config_stays_held_through_other_requests() {
    let mut model = Model::cluster("members: 15");
    (model.database.seen.requests_per_second, model.database.seen.mean_request_micros) = (1000, 1_000);
    model.ask(apply("members: 15, config: {logLevel: trace}"));
    model.run_until("a restart", |model| model.snapshot().cluster.state.restart.is_some());
    model.database.seen.mean_request_micros = 50_000;
    for request in [cap_drains(15), apply("members: 15, drainRate: 50MiB, config: {logLevel: debug}")] {
        model.run_for(20);
        model.ask(request);
        model.run_for(60);
        model.assert_waits_on("the new config goes no further");
        let members = model.status().members;
        assert_eq!(members.iter().filter(|member| member.config != Some(Default::default())).count(), 3);
    }
}

#[test]
fn volumes_that_the_data_does_not_fit_are_not_resized_after_a_stop() {
    for members in [5, 10] {
        let mut model = Model::cluster("members: 10, shards: 64");
        model.ask(stop());
        model.run_for(2);
        let warnings =
            model.ask(apply(&format!("members: {members}, shards: 64, volumeSize: 4MiB"))).clusters;
        assert!(warnings[0].warnings[0].contains("room for the data is checked"));

        // A new leader knows no sizes at first.
        let (text, shards, blocked) = Default::default();
        model.database.seen.blocked =
            vec![Blockage { kind: Hindrance::Registering, text, shards, members: blocked }];
        model.database.data_bytes = Some(0);
        model.run_for(2);
        (model.database.seen.blocked, model.database.data_bytes) = (Vec::new(), None);
        model.run_for(10);
        model.assert_waits_on("the data won't fit");
        assert!(model.ledger().is_empty() && model.members_where(|it| it.size == 4 << 20).is_empty());
        model.ask(cancel());
        model.converge();
    }
}

#[test]
fn the_shards_of_a_stopped_cluster_cannot_be_lowered() {
    let mut model = Model::cluster("members: 5, shards: 12");
    model.ask(apply("members: 5, shards: 100"));
    model.converge();
    model.ask(stop());
    model.run_for(2);
    assert!(model.refused(apply("members: 5, shards: 70")).contains("never merge, and there are 100"));
}

#[test]
fn a_protected_cluster_is_deleted_only_once_a_spec_has_lifted_that() {
    let mut model = Model::cluster("members: 5");
    model.ask(apply("members: 6, deletionProtection: true"));
    model.ask(cancel());
    let delete = |destroy_data| ebb_api::Command::DeleteCluster { cluster: NAME.into(), destroy_data };
    for command in [delete(None), delete(Some(NAME.into())), ebb_api::Command::Forced(delete(None).into())] {
        assert!(model.refused(command).contains("deletionProtection"));
    }
    model.ask(apply("members: 5"));
    model.ask(delete(None));
}
