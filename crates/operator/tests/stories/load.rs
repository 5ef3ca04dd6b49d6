//! What size is safe. A member that is at work for 50% of its time is at 37% of its capacity, and at 80% it is at 78%.

use std::time::Duration;

use ebb_api::{
    Action, Advice, Bound, Command, Manifest, Period, Resize, RolloutPace, RolloutState, Selection, Terms,
};

use crate::model::*;

pub const DAY: Duration = Duration::from_hours(24);

pub fn load(model: &mut Model, busy: f64) {
    (model.busy, model.database.seen.requests_per_second) = (Some(busy), (busy * 1e5) as u64);
    model.measured.is_reachable = true;
}

pub fn loaded(keys: &str, busy: f64) -> Model {
    let mut model = Model::cluster(keys);
    load(&mut model, busy);
    model.run_for(20);
    model
}

pub fn plan(model: &Model) -> Advice {
    let seen = model.database.observe();
    ebb_plan::advise(model.core.objects(), &model.snapshot(), seen.as_ref(), model.now())
}

fn least(model: &Model) -> (Option<u32>, Option<Bound>) {
    (plan(model).least_safe_members, plan(model).limited_by)
}

#[test]
fn the_least_safe_size_names_its_limit_and_is_accepted() {
    let small = "members: 15, shards: 256, volumeSize: 120MiB";
    for (keys, busy, members, bound) in [
        ("members: 15", 0.1, 5, Bound::Coordinators),
        ("members: 15, minMembers: 7", 0.1, 7, Bound::MinMembers),
        (small, 0.1, 10, Bound::Headroom),
        (&format!("{small}, headroom: none"), 0.1, 8, Bound::Space),
        ("members: 15", 0.5, 8, Bound::Load),
        ("members: 15", 0.95, 19, Bound::Load),
    ] {
        let mut model = loaded(keys, busy);
        assert_eq!(least(&model), (Some(members), Some(bound)), "{keys}");
        assert_eq!(model.ask(scale(members)).clusters[0].warnings, [""; 0]);
    }
}

#[test]
fn a_shrink_that_would_overload_is_refused_in_every_form_unless_forced() {
    let mut model = Model::cluster("members: 10");
    model.ask(scale(15));
    model.converge();
    load(&mut model, 0.8);
    model.run_for(20);
    let with = |terms| Command::With { command: apply("members: 11").into(), terms };
    let edit = with(Terms { is_edit: true, ..Terms::default() });
    for request in [scale(11), undo(NAME), edit, with(Terms { knows_spec: true, ..Terms::default() })] {
        assert!(model.refused(request.clone()).contains("The least safe size is 16 members"));
        let preview = model.command(Command::Forced(request.into()), true).unwrap().clusters.remove(0);
        assert!(preview.warnings[0].contains("the present load would be"), "{preview:?}");
    }
    let load = model.command(scale(12), true).unwrap().clusters[0].load.unwrap();
    assert!((load.before - 0.78).abs() < 0.01 && (load.after - 0.97).abs() < 0.01, "{load:?}");
}

#[test]
fn neither_a_burst_nor_a_load_that_has_just_ended_nor_a_repair_refuses_one() {
    let mut model = loaded("members: 15", 0.1);
    load(&mut model, 1.0);
    model.run_for(8);
    assert!(model.command(scale(5), true).is_ok());
    model.run_for(8);
    model.refused(scale(5));
    model.database.seen.requests_per_second /= 10;
    assert!(model.command(scale(5), true).is_ok());

    let mut model = loaded("members: 15", 0.1);
    model.frozen.extend(model.members().last());
    load(&mut model, 1.0);
    model.run_for(4);
    model.watch_for(Duration::from_secs(60));
    assert!(model.command(scale(5), true).is_ok());
}

#[test]
fn no_restart_lets_one_through() {
    let mut model = loaded("members: 15", 0.8);
    model.kill_everything();
    model.converge();
    for _ in 0..20 {
        model.refused(scale(10));
        model.run_for(1);
    }
}

/// Its clients get nothing through, so its members are idle.
fn fall_silent(model: &mut Model) {
    (model.busy, model.database.seen.requests_per_second) = (Some(0.01), 0);
}

#[track_caller]
fn is_refused_for(model: &mut Model, seconds: u64) {
    let end = model.now() + Duration::from_secs(seconds);
    while model.now() < end {
        assert!(model.refused(scale(10)).contains("couldn't carry the present load"));
        model.step();
    }
}

#[test]
fn no_restart_lets_one_through_before_the_requests_are_counted_again() {
    let restarts: [fn(&mut Model); 2] = [Model::kill_everything, |model| drop(model.ask(delete_all_pods()))];
    for restart in restarts {
        let mut model = loaded("members: 15", 0.8);
        restart(&mut model);
        model.step();
        fall_silent(&mut model);
        is_refused_for(&mut model, 12);
        load(&mut model, 0.8);
        is_refused_for(&mut model, 30);
    }
}

#[test]
fn an_outage_of_any_length_is_not_low_use_but_silence_after_it_is() {
    type Act = fn(&mut Model);
    let outages: [(Act, Act); 2] = [
        (|model| model.measured.is_reachable = false, |model| model.measured.is_reachable = true),
        (|model| model.frozen = model.members(), |model| model.frozen.clear()),
    ];
    for (begin, end) in outages {
        let mut model = loaded("members: 15", 0.8);
        begin(&mut model);
        model.run_for(4);
        fall_silent(&mut model);
        is_refused_for(&mut model, 60);
        end(&mut model);
        is_refused_for(&mut model, 12);
        model.run_for(12);
        assert!(model.command(scale(10), true).is_ok());
    }
}

#[test]
fn no_restart_brings_back_a_load_that_had_ended() {
    for is_degraded in [false, true] {
        let mut model = loaded("members: 15", 0.8);
        model.frozen.extend(model.members().last().filter(|_| is_degraded));
        fall_silent(&mut model);
        model.run_for(4);
        model.kill_everything();
        for _ in 0..20 {
            model.command(scale(10), true).unwrap();
            model.run_for(1);
        }
    }
}

#[test]
fn a_new_clusters_first_load_ends_at_once() {
    let mut model = Model::cluster("members: 15");
    load(&mut model, 0.8);
    model.run_until("a load", |model| model.snapshot().demands.present.is_some());
    fall_silent(&mut model);
    model.command(scale(10), true).unwrap();
}

#[test]
fn an_overloaded_cluster_can_always_grow_be_replaced_or_be_cancelled() {
    let mut model = loaded("members: 15", 1.0);
    for request in [replace(model.members().first().copied()), scale(20), cancel()] {
        model.ask(request);
    }
    model.converge();
}

#[test]
fn a_rollout_is_judged_again_in_each_turn_and_keeps_its_force() {
    for (is_forced, state) in [(false, RolloutState::Halted), (true, RolloutState::Done)] {
        let mut model = loaded("members: 10", 0.1);
        model.ask(Command::Apply {
            manifests: vec![Manifest::new("a", spec("members: 10"))],
            if_generation: None,
        });
        model.run_for(5);
        let resize = Resize { members: Some(5), ..Resize::default() };
        let command = Command::Each { clusters: Selection::All, action: Action::Scale(resize) }.into();
        let rollout = Command::Rollout {
            command,
            pace: RolloutPace { at_once: 1, soak: Period(Duration::from_secs(30)) },
        };
        model.ask(if is_forced { Command::Forced(rollout.into()) } else { rollout });
        load(&mut model, 0.9);
        model.run_for(60);
        assert_eq!(model.core.objects().rollout_rows()[0].summary.state, state);
    }
}

#[test]
fn more_members_are_no_help_to_hosts_that_lack_processors() {
    let model = loaded("members: 120", 0.9);
    assert_eq!(least(&model), (None, Some(Bound::Load)));
    assert!(plan(&model).notes[0].contains("add hosts"));
}

#[test]
fn a_peak_outlasts_restarts_bounds_the_size_for_a_day_and_is_warned_of_afterwards() {
    let mut model = loaded("members: 15", 0.8);
    load(&mut model, 0.1);
    model.kill_everything();
    model.converge();
    model.run_for(20);
    assert_eq!(least(&model).0, Some(16));
    model.watch_for(DAY + Duration::from_hours(2));
    assert_eq!(least(&model).0, Some(5));
    assert!(plan(&model).notes[0].contains("its peak in the hour from 1970-01-01T00:0"));
    assert!(model.command(scale(10), true).unwrap().clusters[0].warnings[0].contains("the peak in the hour"));
    for _ in 0..35 * 24 {
        model.skip(Duration::from_hours(1));
        model.watch_for(Duration::from_secs(1));
    }
    assert_eq!((model.core.objects().hours_of(NAME).len(), plan(&model).notes), (35 * 24, vec![]));
}

#[test]
fn it_says_when_the_data_and_the_load_will_outgrow_the_cluster() {
    let mut model = Model::cluster("members: 15, shards: 256, volumeSize: 1GiB");
    for hour in 0..5 * 24 {
        // Five members' worth of room holds 5 GiB, and 30% of the time is 10% of the capacity.
        model.database.data_bytes = Some(hour * (1 << 30) / 240);
        load(&mut model, 0.3 + hour as f64 / 2400.0);
        model.run_for(1);
        model.watch_for(Duration::from_secs(40));
        model.skip(Duration::from_secs(3600 - 41));
    }
    let Advice { full_at, overloaded_at, .. } = plan(&model);
    let [full, overloaded] = [full_at, overloaded_at].map(|at| at.unwrap().as_second() / 86_400);
    assert!((48..=51).contains(&full) && (60..90).contains(&overloaded), "{full} {overloaded}");
}
