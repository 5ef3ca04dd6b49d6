//! `autoscale` grows at once, and shrinks only on a day of evidence.

use std::time::Duration;

use ebb_api::{Autoscale, Change, Command, ErrorKind, Limits, Period, RolloutPace, Stage, Terms};
use ebb_orchestrator::Entry;
use ebb_protocol::admin::{Blockage, Hindrance};

use crate::load::{DAY, load, loaded, plan};
use crate::model::*;

const KEYS: &str = "autoscale: {min: 6, max: 20}, window: 01:00-05:00";
const HOUR: Duration = Duration::from_hours(1);

fn size(model: &Model) -> u32 {
    model.snapshot().cluster.spec.members
}

fn idle() -> Model {
    loaded(&format!("members: 15, {KEYS}"), 0.1)
}

#[test]
fn it_is_off_by_default() {
    assert_eq!(size(&loaded("members: 10", 0.95)), 10);
}

#[test]
fn it_grows_at_once_outside_the_window_but_not_past_its_max() {
    let mut model = Model::cluster(&format!("members: 10, {KEYS}"));
    load(&mut model, 0.95);
    model.run_until("a growth", |model| size(model) == 13);
    load(&mut model, 0.7);
    model.kill_everything();
    model.converge();
    model.run_for(60);
    assert_eq!(size(&model), 13);
    load(&mut model, 1.0);
    model.run_for(200);
    let failures = model.events().into_iter().filter(|it| *it == "AutoscaleFailed").count();
    assert_eq!((model.members().len(), failures), (20, 1));
}

#[test]
fn it_grows_for_its_data_and_up_to_its_min() {
    let mut model = Model::cluster(&format!("members: 5, {KEYS}, shards: 256, volumeSize: 300MiB"));
    model.run_until("its min", |model| model.members().len() == 6);
    model.database.data_bytes = Some(600 << 20);
    model.run_until("a growth", |model| size(model) > 6);
    model.converge();
    assert!(model.status().rebuild.unwrap().fits);
}

#[test]
fn it_shrinks_through_the_ledger_in_the_first_window_after_a_low_day_and_gives_way_to_a_growth() {
    let mut model = loaded(&format!("members: 15, {KEYS}, hold: 1h"), 0.1);
    model.watch_for(12 * HOUR);
    model.kill_everything();
    model.converge();
    model.watch_for(2 * DAY);
    assert_eq!((size(&model), model.now().as_second() / 3600), (6, 25));
    model.run_until_stage(Stage::Drained);
    assert_eq!(model.ledger()[0].by, ebb_plan::AUTOSCALER);
    load(&mut model, 0.5);
    model.run_until("a growth", |model| size(model) > 6);
}

#[test]
fn nothing_but_a_whole_day_of_health_counts_as_low_use() {
    type Act = fn(&mut Model);
    let mishaps: [(Act, Act); 5] = [
        (|model| model.skip(HOUR), |_| {}),
        (|model| model.measured.is_reachable = false, |model| model.measured.is_reachable = true),
        (|model| model.frozen = model.voters(), |model| model.frozen.clear()),
        (|model| model.busy = None, |model| model.busy = Some(0.1)),
        (|model| model.restore_store(0), |_| {}),
    ];
    for (begin, end) in mishaps {
        let mut model = idle();
        model.watch_for(12 * HOUR);
        begin(&mut model);
        model.run_for(10);
        model.watch_for(HOUR / 2);
        end(&mut model);
        model.run_for(20);
        model.watch_for(17 * HOUR);
        assert_eq!(size(&model), 15);
        assert!(
            plan(&model).notes.iter().any(|it| it.contains("for all of the last day")),
            "{:?}",
            plan(&model)
        );
    }
}

#[test]
fn a_gap_in_the_present_hour_counts_as_in_any_other() {
    for (minutes, members) in [(4, 6), (8, 15)] {
        let mut model = loaded("members: 15, autoscale: {min: 6, max: 20}, window: any", 0.1);
        model.ask(pause(true));
        model.watch_for(DAY + 2 * HOUR + HOUR / 6);
        model.skip(Duration::from_mins(minutes));
        model.ask(pause(false));
        model.run_for(30);
        assert_eq!(size(&model), members, "after {minutes} minutes");
    }
}

#[test]
fn it_shrinks_no_cluster_that_is_paused_degraded_or_without_a_window() {
    let mut model = idle();
    model.watch_for(DAY + HOUR - Duration::from_secs(60));
    model.frozen.extend(model.members().last());
    model.run_for(90);
    assert_eq!(size(&model), 15);
    model.ask(pause(true));
    model.frozen.clear();
    model.run_for(30);
    assert_eq!(size(&model), 15);
    model.ask(pause(false));
    model.run_until("the shrink", |model| size(model) == 6);

    let mut model = loaded("members: 15, autoscale: {min: 6, max: 20}", 0.1);
    model.watch_for(DAY + 2 * HOUR);
    assert!(size(&model) == 15 && plan(&model).notes[0].contains("no window"));
}

#[test]
fn a_persons_size_or_cancel_stands_for_a_day() {
    for request in [scale(10), cancel()] {
        let mut model = Model::cluster(&format!("members: 10, {KEYS}, shards: 1024"));
        load(&mut model, 0.95);
        model.run_until("a growth", |model| size(model) > 10);
        model.ask(request);
        model.converge();
        model.restore_store(0);
        model.run_for(30);
        model.watch_for(DAY - HOUR);
        assert_eq!(size(&model), 10);
        model.watch_for(2 * HOUR);
        assert_eq!(size(&model), 13);
    }
}

#[test]
fn a_file_with_its_old_size_still_applies_and_leaves_the_size_alone() {
    let mut model = Model::cluster(&format!("members: 5, {KEYS}"));
    model.run_until("its min", |model| size(model) == 6);
    for minutes in [6, 7] {
        model.ask(apply(&format!("members: 5, {KEYS}, replaceAfter: {minutes}m")));
        assert_eq!(size(&model), 6);
    }
    model.ask(apply(&format!("members: 8, {KEYS}")));
    assert_eq!(size(&model), 8);
}

#[test]
fn bad_bounds_are_named() {
    for (bounds, words) in [
        ("min: 9, max: 6", "max is 6"),
        ("min: 0, max: 6", "min is 0"),
        ("min: 3, max: 4", "max is 4"),
        ("min: 3", "max"),
    ] {
        let file = format!(
            "apiVersion: ebb/v1\nkind: Cluster\nmetadata: {{name: db}}\nspec: {{members: 5, autoscale: {{{bounds}}}}}"
        );
        let error = ebb_api::parse_manifests(file.as_bytes()).unwrap_err();
        assert!(error.kind == ErrorKind::Invalid && error.message.contains(words), "{error}");
    }
}

fn with(command: Command, terms: Terms) -> Command {
    Command::With { command: command.into(), terms }
}

fn warnings(model: &Model) -> usize {
    model.events().into_iter().filter(|it| *it == "AutoscaleFailed").count()
}

#[test]
fn crossed_bounds_in_the_store_are_named_and_can_be_mended() {
    let mut model = loaded(&format!("members: 6, {KEYS}"), 0.1);
    let mut cluster = model.snapshot().cluster;
    cluster.spec.autoscale = Some(Autoscale { min: 8, max: 7 });
    model.saved.push(Entry::Change(Change::Cluster(NAME.into(), Some(cluster.into())).into()));
    model.restore_store(model.saved.len());
    model.run_for(20);
    let names_it =
        |texts: &[String]| texts.iter().any(|it| it.contains("max is 7, which is under its min of 8"));
    assert!(names_it(&model.status().warnings) && names_it(&plan(&model).notes) && warnings(&model) == 1);
    model.ask(replace(model.members().first().copied()));
    model.converge();
    model.ask(apply("members: 7, autoscale: {min: 8, max: 9}"));
    assert!(model.refused(cancel()).contains("invalid spec"));
    model.run_until("its min", |model| size(model) == 8);
}

#[test]
fn only_a_forced_file_goes_back_to_the_size_that_was_last_applied() {
    let file = || apply(&format!("members: 5, {KEYS}, replaceAfter: 7m"));
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    let rolled_out = || Command::Rollout { command: file().into(), pace };
    for (request, members) in [
        (with(file(), Terms { knows_spec: true, ..Terms::default() }), 6),
        (rolled_out(), 6),
        (Command::Forced(file().into()), 5),
        (Command::Forced(rolled_out().into()), 5),
    ] {
        let mut model = Model::cluster(&format!("members: 5, {KEYS}"));
        model.run_until("its min", |model| size(model) == 6);
        model.converge();
        model.ask(request);
        model.run_for(2);
        assert_eq!(size(&model), members);
    }
}

#[test]
fn a_file_with_a_new_size_is_carried_out_or_refused_and_its_old_size_never_comes_back() {
    let file = |members: u32| apply(&format!("members: {members}, {KEYS}"));
    let mut model = Model::cluster(&format!("members: 6, {KEYS}"));
    model.ask(scale(12));
    model.ask(scale(9));
    assert!(model.refused(file(12)).contains("members 9 -> 12"));

    model.converge();
    model.ask(scale(6));
    model.ask(cancel());
    model.ask(file(6));
    assert_eq!(size(&model), 9, "a cancelled scale to the file's size");

    model.ask(file(9));
    model.ask(with(file(11), Terms { is_edit: true, ..Terms::default() }));
    model.ask(file(9));
    assert_eq!(size(&model), 11, "an edit of the live object");
    model.ask(file(12));
    assert_eq!(size(&model), 12);
}

#[test]
fn a_file_that_was_cancelled_with_other_requests_is_not_ignored_as_the_one_last_applied() {
    let file = |members: u32| apply(&format!("members: {members}, {KEYS}"));
    for requests in [vec![file(12), scale(7)], vec![scale(12), file(12), file(7)]] {
        let mut model = Model::cluster(&format!("members: 9, {KEYS}"));
        for request in requests.into_iter().chain([cancel()]) {
            model.ask(request);
        }
        assert!(model.command(file(12), false).is_err() || size(&model) == 12);
    }
}

#[test]
fn a_persons_size_stands_with_any_new_bounds_that_allow_it() {
    let file =
        |members, max| apply(&format!("members: {members}, autoscale: {{min: 6, max: {max}}}, window: any"));
    let mut model = loaded("members: 6, autoscale: {min: 6, max: 7}, window: any", 0.1);
    model.watch_for(DAY + 2 * HOUR);
    for max in [12, 15] {
        model.ask(file(10, max));
        model.converge();
        model.watch_for(HOUR / 2);
        assert_eq!(size(&model), 10);
    }
    model.ask(file(10, 8));
    model.run_until("a shrink", |model| size(model) == 6);
}

fn small() -> Model {
    loaded("members: 6, autoscale: {min: 6, max: 20}, window: any, shards: 256, volumeSize: 300MiB", 0.1)
}

#[test]
fn no_other_request_lets_it_shrink_on_the_day_of_a_growth() {
    let mut model = small();
    model.watch_for(DAY + 2 * HOUR);
    model.database.data_bytes = Some(600 << 20);
    model.run_until("a growth", |model| size(model) > 6);
    model.converge();
    let grown = size(&model);
    model.database.data_bytes = Some(1 << 20);
    model.ask(replace(model.members().first().copied()));
    model.converge();
    model.watch_for(DAY - HOUR);
    assert_eq!(size(&model), grown);
    model.watch_for(2 * HOUR);
    assert_eq!(size(&model), 6);
}

#[test]
fn it_grows_again_during_its_own_growth_whoever_has_asked_for_something_since() {
    let mut model = small();
    model.operator_runs = false;
    model.database.data_bytes = Some(500 << 20);
    model.run_until("a growth", |model| size(model) > 6);
    let grown = size(&model);
    model.ask(replace(model.members().first().copied()));
    model.database.data_bytes = Some(900 << 20);
    model.run_for(10);
    assert!(size(&model) > grown);
}

#[test]
fn it_grows_for_space_during_a_long_hold_and_a_cancel_of_that_leaves_the_growth() {
    let mut model = small();
    let host = model.host_of(*model.members().first().unwrap());
    let limits = Limits { hold: Some(Period(30 * DAY)), ..Limits::default() };
    model.ask(with(retire(&[host], false), Terms { limits, ..Terms::default() }));
    model.run_until_stage(Stage::Drained);
    model.database.data_bytes = Some(600 << 20);
    model.run_for(10);
    let grown = size(&model);
    model.database.data_bytes = Some(1 << 20);
    model.run_for(10);
    model.ask(cancel());
    assert!(grown > 6 && size(&model) == grown, "{grown}");
}

#[test]
fn a_cluster_in_a_rollout_grows_once_it_refuses_writes() {
    let mut model = small();
    model.operator_runs = false;
    let file = apply(
        "members: 6, autoscale: {min: 6, max: 20}, shards: 256, volumeSize: 300MiB, config: {logLevel: warn}",
    );
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    model.ask(Command::Rollout { command: file.into(), pace });
    model.database.data_bytes = Some(600 << 20);
    model.run_for(10);
    assert_eq!((size(&model), warnings(&model)), (6, 1));
    let (text, shards, members) = Default::default();
    model.database.seen.blocked.push(Blockage { kind: Hindrance::Full, text, shards, members });
    model.run_for(10);
    assert!(size(&model) > 6);
}

#[test]
fn it_says_so_if_a_pause_or_a_persons_size_keeps_a_cluster_too_small() {
    for (request, is_lifted) in [(pause(true), true), (scale(6), false)] {
        let mut model = small();
        model.ask(request);
        model.run_for(10);
        assert_eq!(warnings(&model), 0);
        model.database.data_bytes = Some(600 << 20);
        model.run_for(90);
        assert_eq!((size(&model), warnings(&model)), (6, 1));
        model.ask(pause(false));
        model.run_for(5);
        assert_eq!(size(&model) > 6, is_lifted);
    }
}

#[test]
fn an_old_file_shrinks_nothing_after_an_edit_of_the_zones_or_a_cancelled_file() {
    for (keys, is_edited) in [(KEYS, true), (KEYS, false), ("shards: 64", true), ("shards: 64", false)] {
        let file = |members: u32| apply(&format!("members: {members}, {keys}"));
        let mut model = Model::cluster(&format!("members: 6, {keys}"));
        if is_edited {
            let edit = apply(&format!("members: 6, zones: {{a: 1, b: 1, c: 1, d: 1, e: 2}}, {keys}"));
            model.ask(with(edit, Terms { is_edit: true, ..Terms::default() }));
        }
        model.ask(scale(12));
        model.converge();
        if !is_edited {
            model.ask(file(8));
            model.ask(cancel());
        }
        assert_eq!((model.command(file(6), false).is_ok(), size(&model)), (keys == KEYS, 12));
        model.ask(file(8));
        assert_eq!(size(&model), 8);
    }
}

#[test]
fn a_label_does_not_make_a_waiting_rollout_ask_for_its_files_old_size() {
    let mut model = Model::cluster(&format!("members: 6, {KEYS}"));
    model.ask(scale(12));
    model.converge();
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    model.ask(Command::Rollout { command: apply(&format!("members: 6, {KEYS}, maxP99: 50ms")).into(), pace });
    let mut labelled = ebb_api::Manifest::new(NAME, model.snapshot().cluster.spec);
    labelled.metadata.labels.insert("team".into(), "payments".into());
    model.ask(Command::Apply { manifests: vec![labelled], if_generation: None });
    model.run_for(2);
    assert_eq!((size(&model), model.snapshot().cluster.spec.max_p99.is_some()), (12, true));
}
