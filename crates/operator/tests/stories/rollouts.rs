//! A rollout has its own pause, and never overrides or undoes a person's request.

use std::time::Duration;

use ebb_api::{
    Action, Cluster, Command, Manifest, Period, Resize, RolloutPace, RolloutState, Selection, Stage,
    StepStage,
};

use crate::model::*;

const ROLLOUT: &str = "rollout-1";
/// Its turn comes before that of [`NAME`].
const FIRST: &str = "a";

fn fleet() -> Model {
    let mut model = Model::cluster("members: 10, shards: 256");
    model.ask(files(&[FIRST], "members: 10, shards: 256"));
    settle(&mut model);
    model
}

fn settle(model: &mut Model) {
    let is_over = |model: &Model| model.core.objects().rollouts.values().all(|it| !it.is_open());
    model.run_until("the end", |model| is_over(model) && model.statuses().all(|it| it.converged));
}

fn files(names: &[&str], keys: &str) -> Command {
    let manifests = names.iter().map(|name| Manifest::new(*name, spec(keys))).collect();
    Command::Apply { manifests, if_generation: None }
}

fn on(name: &str, action: Action) -> Command {
    Command::Each { clusters: Selection::Named(vec![name.into()]), action }
}

fn on_all(action: Action) -> Command {
    Command::Each { clusters: Selection::All, action }
}

fn size(members: u32) -> Resize {
    Resize { members: Some(members), ..Default::default() }
}

fn cap(rate: &str) -> Resize {
    Resize { drain_rate: Some(rate.parse().unwrap()), ..Default::default() }
}

fn roll_out(model: &mut Model, command: Command, soak_seconds: u64) {
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::from_secs(soak_seconds)) };
    model.ask(Command::Rollout { command: command.into(), pace });
}

fn cluster<'a>(model: &'a Model, name: &str) -> &'a Cluster {
    &model.core.objects().clusters[name]
}

fn state(model: &Model) -> RolloutState {
    model.core.objects().rollout_rows().pop().unwrap().summary.state
}

fn stage(model: &Model, name: &str) -> Option<StepStage> {
    model.core.objects().step_of(name).map(|(_, step)| step.stage)
}

fn run_until_step(model: &mut Model, name: &str, wanted: StepStage) {
    model.run_until("a step's stage", |model| stage(model, name) == Some(wanted));
}

fn paused(model: &Model) -> Vec<&str> {
    model.core.objects().clusters.values().filter(|it| it.requests.paused).map(Cluster::name).collect()
}

#[test]
fn a_cancel_leaves_a_persons_change_of_a_waiting_or_soaking_cluster() {
    let mut model = fleet();
    roll_out(&mut model, on_all(Action::Scale(size(5))), 600);
    run_until_step(&mut model, FIRST, StepStage::Soaking);
    model.ask(on_all(Action::Scale(size(12))));
    model.ask(on(ROLLOUT, Action::Cancel));
    settle(&mut model);
    assert_eq!([FIRST, NAME].map(|name| cluster(&model, name).spec.members), [12, 12]);
}

#[test]
fn a_cancel_undoes_only_the_rollouts_part_of_a_running_operation() {
    let mut model = Model::cluster("members: 10, shards: 1024");
    model.ask(scale(15));
    model.ask(replace(model.members().first().copied()));
    roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    model.ask(on(NAME, Action::Scale(cap("5MiB"))));
    model.ask(on(ROLLOUT, Action::Cancel));
    let Cluster { spec, requests, .. } = cluster(&model, NAME);
    assert_eq!((spec.members, spec.drain_rate.to_string(), requests.replace.len()), (15, "5MiB".into(), 1));
    model.converge();

    roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    model.ask(scale(12));
    model.ask(on("rollout-2", Action::Cancel));
    model.converge();
    assert_eq!(model.members().len(), 12);
}

#[test]
fn a_later_request_stands_even_if_it_changed_nothing() {
    let requests = [
        (on(NAME, Action::Scale(cap("5MiB"))), 5, "5MiB"),
        (on(NAME, Action::Scale(cap("auto"))), 5, "auto"),
        (scale(10), 10, "auto"),
        (apply("members: 10, shards: 256"), 10, "auto"),
    ];
    for (request, members, rate) in requests {
        let mut model = fleet();
        roll_out(&mut model, on_all(Action::Scale(Resize { members: Some(5), ..cap("9MiB") })), 0);
        assert_eq!(model.ask(request).clusters[0].warnings.len(), 1);
        settle(&mut model);
        let spec = &cluster(&model, NAME).spec;
        assert_eq!((spec.members, spec.drain_rate.to_string()), (members, rate.into()));
        assert_eq!(state(&model), RolloutState::Done);
    }
}

#[test]
fn a_later_label_stands_and_keeps_no_file_from_its_turn() {
    let mut model = fleet();
    roll_out(&mut model, files(&[FIRST, NAME], "members: 12, shards: 256"), 0);
    let mut labelled = Manifest::new(NAME, cluster(&model, NAME).spec.clone());
    labelled.metadata.labels.insert("tier".into(), "gold".into());
    model.ask(Command::Apply { manifests: vec![labelled], if_generation: None });
    settle(&mut model);
    assert_eq!((model.members().len(), cluster(&model, NAME).metadata.labels.len()), (12, 1));
}

#[test]
fn a_cluster_that_is_destroyed_while_it_waits_is_not_created_again() {
    let mut model = fleet();
    model.ask(Command::DeleteCluster { cluster: NAME.into(), destroy_data: None });
    roll_out(&mut model, files(&[FIRST, NAME], "members: 12, shards: 256"), 0);
    model.database = Default::default();
    model.ask(Command::DeleteCluster { cluster: NAME.into(), destroy_data: Some(NAME.into()) });
    settle(&mut model);
    assert!(!model.core.objects().clusters.contains_key(NAME));
}

#[test]
fn a_cluster_that_is_deleted_is_skipped_and_halts_a_rollout_only_in_its_turn() {
    for (destroy_data, is_in_turn) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut model = fleet();
        model.ask(files(&["last"], "members: 10, shards: 256"));
        settle(&mut model);
        roll_out(&mut model, on_all(Action::Scale(size(5))), 5);
        run_until_step(&mut model, if is_in_turn { NAME } else { FIRST }, StepStage::Soaking);
        if destroy_data {
            model.database = Default::default();
        }
        model.ask(Command::DeleteCluster {
            cluster: NAME.into(),
            destroy_data: destroy_data.then(|| NAME.into()),
        });
        if is_in_turn {
            model.run_until("a halt", |model| state(model) == RolloutState::Halted);
            model.ask(on(ROLLOUT, Action::Resume));
        }
        model.run_until("the end", |model| state(model) != RolloutState::Running);
        assert_eq!((state(&model), cluster(&model, "last").spec.members), (RolloutState::Done, 5));
    }
}

#[test]
fn a_paused_rollout_creates_no_cluster_and_a_resumed_one_leaves_none_paused() {
    for steer in [|action| on(ROLLOUT, action), on_all] {
        let mut model = Model::cluster("members: 5");
        roll_out(&mut model, files(&[NAME, "new"], "members: 6"), 2);
        run_until_step(&mut model, NAME, StepStage::Soaking);
        assert!(model.refused(on("new", Action::Pause)).contains("ebb pause rollout-1"));
        model.ask(steer(Action::Pause));
        model.run_for(10);
        model.restore_store(model.saved.len());
        model.run_for(10);
        assert_eq!((stage(&model, "new"), state(&model)), (Some(StepStage::Waiting), RolloutState::Paused));
        model.ask(steer(Action::Resume));
        assert!(paused(&model).is_empty());
        settle(&mut model);
        assert_eq!(cluster(&model, "new").spec.members, 6);
    }
}

#[test]
fn a_rollout_lifts_its_own_pauses_and_no_others() {
    for (end, is_earlier) in [(Action::Resume, true), (Action::Resume, false), (Action::Cancel, true)] {
        let mut model = fleet();
        roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
        run_until_step(&mut model, FIRST, StepStage::Changing);
        let order = if is_earlier { [NAME, ROLLOUT] } else { [ROLLOUT, NAME] };
        order.into_iter().for_each(|name| drop(model.ask(on(name, Action::Pause))));
        assert_eq!(paused(&model), [FIRST, NAME]);
        assert!(model.ask(on(ROLLOUT, end)).clusters.iter().all(|undone| undone.warnings.is_empty()));
        assert_eq!(paused(&model), [NAME]);
    }
}

#[test]
fn a_cancelled_cluster_keeps_its_place_until_its_change_is_undone() {
    let mut model = fleet();
    roll_out(&mut model, on_all(Action::Scale(size(15))), 0);
    model.run_until("the growth", |model| model.core.objects().volumes_of(FIRST).count() == 15);
    model.ask(on(FIRST, Action::Cancel));
    run_until_step(&mut model, NAME, StepStage::Changing);
    assert_eq!(model.core.objects().volumes_of(FIRST).count(), 10);
}

#[test]
fn a_cancelled_retirement_keeps_its_leavers_and_holds_up_no_later_rollout() {
    let mut model = Model::cluster("members: 15, shards: 1024");
    let (hosts, before) = (["a-1".to_owned()], model.members());
    roll_out(&mut model, retire(&hosts, false), 0);
    model.run_until_stage(Stage::Excluded);
    model.ask(on(ROLLOUT, Action::Cancel));
    model.run_for(60);
    assert_eq!(model.members(), before);

    roll_out(&mut model, on_all(Action::Scale(size(17))), 0);
    model.assert_waits_on("a new request to leave a-1");
    assert_eq!(model.status().blockers[0].help.as_deref(), Some("ebb retire --undo a-1"));
    model.run_until("the rollout's end", |model| state(model) == RolloutState::Done);
    assert_eq!(model.members().len(), 17);
    model.assert_waits_on("a new request to leave a-1");
}

#[test]
fn a_cancel_leaves_a_retirement_that_a_person_has_asked_for_since() {
    let mut model = Model::cluster("members: 15, shards: 1024");
    let hosts = ["a-1".to_owned()];
    roll_out(&mut model, retire(&hosts, false), 0);
    model.run_until_stage(Stage::Excluded);
    model.ask(retire(&hosts, false));
    model.ask(on(ROLLOUT, Action::Cancel));
    model.converge();
}

#[test]
fn a_rollout_of_retire_names_a_stopped_cluster() {
    let mut model = fleet();
    model.ask(Command::DeleteCluster { cluster: NAME.into(), destroy_data: None });
    let command = retire(&[model.host_of(*model.members().first().unwrap())], false).into();
    let outcome = model
        .ask(Command::Rollout { command, pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) } });
    assert!(outcome.warnings[0].contains("db is stopped"));
}

#[test]
fn a_rollouts_pause_holds_a_cluster_that_is_being_undone_and_lifts_no_persons_pause_of_it() {
    for (end, is_paused_by_name) in [(Action::Resume, false), (Action::Resume, true), (Action::Cancel, false)]
    {
        let mut model = fleet();
        model.ask(files(&["b"], "members: 10, shards: 256"));
        settle(&mut model);
        let pace = RolloutPace { at_once: 2, soak: Period(Duration::from_secs(600)) };
        model.ask(Command::Rollout { command: on_all(Action::Scale(size(15))).into(), pace });
        model.run_until("the growth", |model| model.core.objects().volumes_of(FIRST).count() == 15);
        model.ask(on(FIRST, Action::Cancel));
        assert_eq!(stage(&model, FIRST), Some(StepStage::Undoing));
        model.ask(on(ROLLOUT, Action::Pause));
        model.run_for(60);
        model.ask(on(NAME, Action::Cancel));
        assert_eq!(paused(&model), [FIRST, "b"]);
        if is_paused_by_name {
            model.ask(on(FIRST, Action::Pause));
        }
        model.ask(on(ROLLOUT, end));
        assert_eq!(paused(&model), Vec::from_iter(is_paused_by_name.then_some(FIRST)));
    }
}

#[test]
fn a_paused_rollout_stays_open_while_it_holds_a_cluster() {
    let mut model = fleet();
    roll_out(&mut model, on_all(Action::Scale(size(15))), 0);
    model.run_until("the growth", |model| model.core.objects().volumes_of(FIRST).count() == 15);
    for (name, action) in [(FIRST, Action::Cancel), (ROLLOUT, Action::Pause), (NAME, Action::Cancel)] {
        model.ask(on(name, action));
    }
    assert_eq!((paused(&model), state(&model)), (vec![FIRST], RolloutState::Paused));
    model.ask(on(ROLLOUT, Action::Resume));
    assert_eq!((paused(&model), state(&model)), (vec![], RolloutState::Cancelled));
}

#[test]
fn a_cancel_brings_back_no_config_that_was_rolled_back() {
    let mut model = Model::cluster("members: 10, shards: 1024, drainRate: 100KiB");
    let before = cluster(&model, NAME).spec.clone();
    roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    model.ask(apply("members: 5, shards: 1024, drainRate: 100KiB, config: {cacheSize: 1TiB}"));
    model.run_until("the rollback", |model| model.status().rollback.is_some());
    model.ask(on(ROLLOUT, Action::Cancel));
    assert_eq!(cluster(&model, NAME).spec, before);
}

#[test]
fn a_cancel_keeps_what_a_persons_later_keys_depend_on() {
    let (small, large) = ("members: 5, coordinators: 3", "members: 10, coordinators: 5");
    let floored = "members: 10, minMembers: 8";
    // The spec before, the rollout's, the person's, and what the cancel leaves.
    let cases = [
        [small, large, "members: 10, coordinatorZones: 5", "members: 5, coordinatorZones: 5"],
        [small, large, floored, "members: 10, coordinators: 3, minMembers: 8"],
        [
            small,
            large,
            "members: 10, coordinators: 7, coordinatorZones: 5",
            "members: 10, coordinators: 7, coordinatorZones: 5",
        ],
        [large, small, "members: 4, coordinators: 3", "members: 4, coordinators: 3"],
        [floored, "members: 7, minMembers: 5", "members: 6, minMembers: 5", "members: 6, minMembers: 5"],
    ];
    for [before, planned, asked, left] in cases {
        let mut model = Model::cluster(before);
        roll_out(&mut model, apply(planned), 0);
        run_until_step(&mut model, NAME, StepStage::Changing);
        model.ask(apply(asked));
        let warnings = model.ask(on(ROLLOUT, Action::Cancel)).warnings;
        assert_eq!((&cluster(&model, NAME).spec, state(&model)), (&spec(left), RolloutState::Cancelled));
        assert!(warnings[0].contains("db keeps"), "{warnings:?}");
        model.converge();
    }
}

#[test]
fn a_cancel_leaves_a_persons_change_that_only_the_labels_remember() {
    let mut model = Model::cluster("members: 10, shards: 1024");
    roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    let before_the_request = model.saved.len();
    model.ask(scale(15));
    model.run_for(1);
    model.restore_store(before_the_request);
    model.run_until("the labels", |model| cluster(model, NAME).spec.members == 15);
    model.ask(on(ROLLOUT, Action::Cancel));
    assert_eq!(cluster(&model, NAME).spec.members, 15);
}

#[test]
fn a_soak_counts_from_when_the_cluster_was_first_seen_converged() {
    let mut model = fleet();
    roll_out(&mut model, on_all(Action::Scale(size(5))), 4);
    run_until_step(&mut model, NAME, StepStage::Changing);
    let steps = &model.core.objects().rollouts[ROLLOUT].steps;
    let between = steps[1].started_at.unwrap().duration_since(steps[0].started_at.unwrap());
    let soaked = between.as_secs_f64() - steps[0].seconds;
    assert!(soaked > 3.999, "{soaked} s");
}

#[test]
fn a_cluster_that_is_still_on_its_way_to_the_rollouts_spec_takes_a_place_and_is_not_undone() {
    let mut model = fleet();
    model.ask(scale(5));
    roll_out(&mut model, on_all(Action::Scale(size(5))), 600);
    run_until_step(&mut model, NAME, StepStage::Soaking);
    assert_eq!((stage(&model, FIRST), model.members().len()), (Some(StepStage::Waiting), 5));
    model.ask(on(ROLLOUT, Action::Cancel));

    model.ask(scale(8));
    roll_out(&mut model, on_all(Action::Scale(size(8))), 600);
    assert_eq!(stage(&model, NAME), Some(StepStage::Changing));
    model.ask(on("rollout-2", Action::Cancel));
    settle(&mut model);
    assert_eq!([FIRST, NAME].map(|name| cluster(&model, name).spec.members), [10, 8]);
}

#[test]
fn a_cancel_undoes_a_step_that_began_during_its_clusters_creation() {
    let mut model = Model::with_zones("abcde");
    model.ask(apply("members: 10, shards: 256"));
    roll_out(&mut model, on_all(Action::Scale(size(15))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    model.ask(on(ROLLOUT, Action::Cancel));
    assert_eq!(cluster(&model, NAME).spec.members, 10);
}

#[test]
fn a_cancel_leaves_a_change_that_has_ended_though_the_rollout_has_yet_to_see_that() {
    let mut model = Model::cluster("members: 10, shards: 256");
    roll_out(&mut model, on_all(Action::Scale(size(15))), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    model.run_until("the change to end", |model| cluster(model, NAME).requests.origin.is_none());
    model.ask(on(NAME, Action::Scale(cap("5MiB"))));
    assert_eq!(stage(&model, NAME), Some(StepStage::Changing));
    model.ask(on(ROLLOUT, Action::Cancel));
    assert_eq!(cluster(&model, NAME).spec.members, 15);
}

#[test]
fn a_cancel_leaves_what_a_person_changed_and_then_set_back_to_the_rollouts_value() {
    let mut model = Model::cluster("members: 10, shards: 256");
    roll_out(&mut model, on_all(Action::Scale(Resize { members: Some(15), ..cap("5MiB") })), 0);
    run_until_step(&mut model, NAME, StepStage::Changing);
    let made = cluster(&model, NAME).spec.clone();
    for resize in [cap("9MiB"), cap("5MiB"), size(12), size(15)] {
        model.ask(on(NAME, Action::Scale(resize)));
    }
    model.ask(on(ROLLOUT, Action::Cancel));
    assert_eq!(cluster(&model, NAME).spec, made);
}

#[test]
fn a_waiting_file_leaves_a_label_that_a_person_changed_and_then_set_back() {
    let file = |name: &str, members: u32, tier: &str| {
        let mut manifest = Manifest::new(name, spec(&format!("members: {members}, shards: 256")));
        manifest.metadata.labels.insert("tier".into(), tier.into());
        manifest
    };
    let apply = |manifests| Command::Apply { manifests, if_generation: None };
    let mut model = fleet();
    model.ask(apply(vec![file(NAME, 10, "gold")]));
    roll_out(&mut model, apply(vec![file(FIRST, 12, "tin"), file(NAME, 12, "tin")]), 0);
    for tier in ["silver", "gold"] {
        model.ask(apply(vec![file(NAME, 10, tier)]));
    }
    settle(&mut model);
    assert_eq!((model.members().len(), cluster(&model, NAME).metadata.labels["tier"].as_str()), (12, "gold"));
}

#[test]
fn a_cancel_keeps_later_bounds_whole_and_the_size_that_they_need() {
    let file = |members, rest: &str| apply(&format!("members: {members}, shards: 256, {rest}"));
    for (later, members, bounds) in [
        ("autoscale: {min: 8, max: 12}", 9, (8, 12)),
        ("autoscale: {min: 5, max: 12}", 6, (5, 12)),
        ("autoscale: {min: 6, max: 12}, minMembers: 8", 9, (6, 12)),
        ("autoscale: {min: 6, max: 12}, replaceAfter: 1h", 6, (6, 7)),
    ] {
        let mut model = Model::cluster("members: 6, shards: 256, autoscale: {min: 6, max: 7}");
        model.operator_runs = false;
        roll_out(&mut model, file(9, "autoscale: {min: 6, max: 12}"), 0);
        run_until_step(&mut model, NAME, StepStage::Changing);
        model.ask(file(9, later));
        model.ask(on(ROLLOUT, Action::Cancel));
        let spec = &cluster(&model, NAME).spec;
        assert_eq!(
            (spec.members, spec.autoscale.map(|it| (it.min, it.max))),
            (members, Some(bounds)),
            "{later}"
        );
    }
}

#[test]
fn every_form_of_resume_gets_past_a_cluster_that_was_deleted_in_its_turn() {
    let both = Command::Each {
        clusters: Selection::Named(vec![ROLLOUT.into(), FIRST.into()]),
        action: Action::Resume,
    };
    let resumes = [on(ROLLOUT, Action::Resume), on_all(Action::Resume), both, on(FIRST, Action::Resume)];
    for (index, resume) in resumes.iter().enumerate() {
        for (destroys, is_paused) in [(false, false), (true, false), (false, index < 3), (true, index < 3)] {
            let mut model = fleet();
            model.operator_runs = false;
            roll_out(&mut model, on_all(Action::Scale(size(5))), 0);
            run_until_step(&mut model, FIRST, StepStage::Changing);
            if is_paused {
                model.ask(on(ROLLOUT, Action::Pause));
            }
            model.ask(Command::DeleteCluster {
                cluster: FIRST.into(),
                destroy_data: destroys.then(|| FIRST.into()),
            });
            model.run_for(2);
            model.ask(resume.clone());
            model.run_for(2);
            assert_eq!((stage(&model, FIRST), cluster(&model, NAME).spec.members), (None, 5), "{resume:?}");
        }
    }
}

#[test]
fn a_pace_of_no_clusters_at_once_is_refused_before_anything_is_rehearsed() {
    let mut model = fleet();
    roll_out(&mut model, files(&["new"], "members: 5"), 0);
    let resize = Resize { retire: Some(ebb_api::Retirement::Auto), ..size(5) };
    let pace = RolloutPace { at_once: 0, soak: Period(Duration::ZERO) };
    let command = Command::Rollout { command: on("new", Action::Scale(resize)).into(), pace };
    assert!(model.command(command, false).unwrap_err().message.contains("--at-once"));
}
