//! `autoscale` grows at once, and shrinks only on a day of evidence.

use std::time::Duration;

use ebb_api::{ErrorKind, Stage};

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
