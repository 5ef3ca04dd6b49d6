//! Windows, objectives and holds. The model's clock starts at midnight on a Thursday.

use std::time::Duration;

use ebb_api::{
    Action, Command, ErrorKind, Limits, Manifest, Period, Resize, RolloutPace, RolloutState, Selection,
    Stage, State, Terms, ThrottleStage,
};

use crate::model::*;

const NIGHTS: &str = "window: Mon-Fri 01:00-05:00 UTC";

pub fn limited(command: Command, keys: &str) -> Command {
    let limits = spec(&format!("members: 3, {keys}")).limits();
    Command::With { command: command.into(), terms: Terms { limits, ..Terms::default() } }
}

fn only_limits(keys: &str) -> Command {
    limited(Command::Each { clusters: Selection::All, action: Action::Scale(Resize::default()) }, keys)
}

pub fn copied_in(model: &mut Model, seconds: u64) -> u64 {
    let before = model.database.seen.copied_bytes;
    model.run_for(seconds);
    model.database.seen.copied_bytes - before
}

fn count(model: &Model, reason: &str) -> usize {
    model.events().into_iter().filter(|it| *it == reason).count()
}

fn stage(model: &Model) -> Option<ThrottleStage> {
    model.snapshot().cluster.state.throttle.map(|it| it.stage)
}

#[test]
fn a_drain_runs_only_in_its_window_through_any_restart_and_knows_its_time_left() {
    for (keys, request) in [(NIGHTS, scale(10)), ("window: any", limited(scale(10), NIGHTS))] {
        let mut model = Model::cluster(&format!("members: 15, shards: 4096, {keys}"));
        let preview = model.ask(request).clusters.remove(0);
        assert!((3500.0..3700.0).contains(&preview.eta_seconds.unwrap()), "{preview:?}");
        assert_eq!(copied_in(&mut model, 10), 0);
        model.kill_everything();
        assert_eq!(copied_in(&mut model, 10), 0);
        model.assert_waits_on("opens at 1970-01-01T01:00:00Z");
        let status = model.status();
        assert!(status.state == State::Converging && status.drain.eta_seconds > Some(3500.0), "{status:?}");

        model.skip(Duration::from_hours(1));
        assert!(copied_in(&mut model, 5) > 0);
        model.skip(Duration::from_hours(4));
        model.run_for(1);
        assert_eq!(copied_in(&mut model, 5), 0);
        model.skip(Duration::from_hours(20));
        model.converge();
        assert_eq!([count(&model, "DrainHeld"), count(&model, "DrainResumed")], [2, 2]);
        assert_eq!(model.snapshot().cluster.requests.limits, Limits::default());
    }
}

#[test]
fn the_specs_window_holds_no_growth_replacement_or_cancel() {
    let mut model = Model::cluster(&format!("members: 10, {NIGHTS}, maxP99: 1ms"));
    model.measured.p99_micros = Some(9_000);
    for request in [scale(15), replace(model.voters().first().copied()), limited(scale(12), "window: any")] {
        model.ask(request);
        model.converge();
    }
    for members in [20, 5] {
        model.ask(limited(scale(members), NIGHTS));
        assert_eq!(copied_in(&mut model, 5), 0);
        model.ask(cancel());
        model.converge();
        assert_eq!(model.members().len(), 12);
    }
}

#[test]
fn a_closed_window_holds_no_repair_no_change_of_coordinators_and_no_failing_disk() {
    let mut model = Model::cluster(&format!("members: 15, {NIGHTS}, replaceAfter: 20s"));
    let host = model.host_of(*model.voters().first().unwrap());
    model.ask(retire(std::slice::from_ref(&host), false));
    assert_eq!(copied_in(&mut model, 5), 0);
    assert!(model.voters().into_iter().all(|voter| model.host_of(voter) != host));

    let dead = *model.members_where(|it| it.zone == "e" && it.host != host).first().unwrap();
    model.frozen.insert(dead);
    model.run_until("the dead member's removal", |model| model.reached(Stage::Destroyed).contains(&dead));
    model.assert_waits_on("the window");

    model.break_disk(&host);
    model.run_until("the drain", |model| model.reached(Stage::Drained).len() == 2);
}

#[test]
fn a_drain_slows_holds_and_goes_on_by_itself() {
    let mut model = Model::cluster("members: 15, shards: 8192, maxP99: 50ms");
    model.measured.p99_micros = Some(80_000);
    model.ask(scale(10));
    model.run_until("a cap", |model| model.database.seen.policy.drain_rate.is_some());
    let first_cap = model.database.seen.policy.drain_rate;
    model.run_until("a hold", |model| model.database.seen.policy.paused);
    assert!(model.database.seen.policy.drain_rate < first_cap);
    model.kill_everything();
    assert_eq!(copied_in(&mut model, 6), 0);
    model.assert_waits_on("held to keep clients' p99 under 50ms");
    assert!(model.status().drain.eta_seconds.is_some());

    model.measured.p99_micros = Some(20_000);
    model.run_until("full speed", |model| model.database.seen.policy == Default::default());
    let events = ["DrainSlowed", "DrainHeld", "DrainResumed", "ObjectiveMissed"].map(|it| count(&model, it));
    assert_eq!(events, [1, 1, 2, 0]);
    model.converge();
}

#[test]
fn a_drain_that_is_not_the_cause_goes_on_at_a_floor_which_no_repair_is_held_to() {
    let mut model = Model::cluster("members: 15, shards: 8192");
    model.measured.p99_micros = Some(80_000);
    model.ask(limited(scale(10), "maxP99: 50ms"));
    model.run_until("the floor", |model| stage(model) == Some(ThrottleStage::Floor));
    assert!(copied_in(&mut model, 5) > 0 && model.database.seen.policy.drain_rate.is_some());
    assert!(model.status().warnings.iter().any(|it| it.contains("stayed over 50ms")));
    model.frozen.extend(model.members_where(|it| model.snapshot().stage(it.member).is_none()).last());
    model.run_for(1);
    assert_eq!(model.database.seen.policy.drain_rate, None);
    model.frozen.clear();
    model.run_until("the end", |model| model.status().converged && stage(model).is_none());
    assert_eq!(count(&model, "ObjectiveMissed"), 1);
}

fn held() -> Model {
    let mut model = Model::cluster("members: 15");
    model.ask(limited(scale(10), "hold: 1h"));
    model.run_until("the drain", |model| model.reached(Stage::Drained).len() == 5);
    model.kill_everything();
    model.skip(Duration::from_mins(58));
    model.run_for(30);
    model.assert_waits_on("`ebb cancel db` keeps them");
    assert!(model.reached(Stage::Verified).is_empty() && model.status().drain.held_until.is_some());
    model
}

#[test]
fn a_cancel_keeps_every_leaver_that_is_held() {
    let mut model = held();
    let members = model.members();
    model.ask(cancel());
    model.converge();
    assert_eq!(model.members(), members);
}

#[test]
fn a_cancel_keeps_held_leavers_whose_hosts_were_retired_with_them() {
    let mut model = Model::cluster("members: 15");
    model.ask(Command::Apply {
        manifests: vec![Manifest::new("a", spec("members: 15"))],
        if_generation: None,
    });
    model.run_for(5);
    let volumes = |model: &Model| Vec::from_iter(model.core.objects().volumes.keys().cloned());
    let (before, retire) = (volumes(&model), Some(ebb_api::Retirement::Auto));
    let action = Action::Scale(Resize { members: Some(10), retire, ..Resize::default() });
    model.ask(limited(Command::Each { clusters: Selection::All, action }, "hold: 1h"));
    model.run_until("both holds", |model| count(model, "LeaversHeld") == 2);
    model.ask(cancel());
    model.run_for(10);
    model.assert_waits_on("a new request to leave");
    model.ask(Command::Cancel { cluster: "a".into() });
    model.run_until("both to converge", |model| model.statuses().all(|it| it.converged));
    model.converge();
    assert!(volumes(&model) == before && model.core.objects().hosts.values().all(|it| !it.retiring));
}

#[test]
fn a_hold_ends_by_itself_or_on_request_and_the_proof_comes_afterwards() {
    let mut model = held();
    model.converge();
    let at = |stage| model.ledger().iter().filter(move |it| it.stage == stage).map(|it| it.at);
    assert!(
        at(Stage::Verified).min().unwrap().duration_since(at(Stage::Drained).max().unwrap()).as_hours() == 1
    );

    let mut model = held();
    model.ask(only_limits("hold: 0s"));
    model.run_for(5);
    assert_eq!(model.members().len(), 10);
}

/// Runs until the first of five leavers is proved, by when all their exclusions must be new.
fn assert_renewed_before_the_proof(mut model: Model) {
    assert_eq!(model.database.renewed, []);
    model.run_until_stage(Stage::Verified);
    assert_eq!(model.database.renewed.len(), 5);
    model.converge();
    assert_eq!(model.database.renewed.len(), 5);
}

#[test]
fn no_reading_from_before_the_end_of_a_hold_or_a_pause_counts() {
    assert_renewed_before_the_proof(held());

    let mut model = held();
    model.ask(pause(true));
    model.ask(only_limits("hold: 0s"));
    model.run_for(5);
    model.ask(pause(false));
    assert_renewed_before_the_proof(model);
}

#[test]
fn no_reading_from_before_the_end_of_a_pause_counts_after_a_lost_store() {
    let mut model = held();
    model.ask(pause(true));
    model.ask(only_limits("hold: 0s"));
    model.run_for(1);
    model.restore_store(0);
    model.run_for(20);
    model.ask(pause(false));
    assert_renewed_before_the_proof(model);
}

#[test]
fn a_shrink_that_nothing_holds_reads_once() {
    let mut model = Model::cluster("members: 15");
    model.ask(limited(scale(10), "hold: 0s"));
    model.converge();
    assert_eq!(model.database.renewed, []);
}

#[test]
fn a_hold_keeps_no_dead_member() {
    let mut model = Model::cluster("members: 15, hold: 1h, replaceAfter: 10s");
    model.frozen.extend(model.members().last());
    model.run_until_stage(Stage::Destroyed);
}

#[test]
fn a_rollout_gives_each_step_its_limits_and_does_not_halt_for_them() {
    let mut model = Model::cluster("members: 10");
    model.ask(Command::Apply {
        manifests: vec![Manifest::new("a", spec("members: 10"))],
        if_generation: None,
    });
    let resize = Resize { members: Some(5), ..Resize::default() };
    let command = Command::Each { clusters: Selection::All, action: Action::Scale(resize) }.into();
    model.run_for(5);
    model.ask(limited(
        Command::Rollout { command, pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) } },
        NIGHTS,
    ));
    let state = |model: &Model| model.core.objects().rollout_rows()[0].summary.state;
    model.run_for(60);
    assert_eq!((state(&model), model.core.objects().volumes.len()), (RolloutState::Running, 20));
    model.ask(only_limits("window: any, hold: 1m"));
    model.run_until("the second hold", |model| count(model, "LeaversHeld") == 2);
    model.run_until("the end", |model| state(model) == RolloutState::Done);
}

#[test]
fn a_hold_without_end_is_invalid() {
    let limits = Limits { hold: Some(Period(Duration::from_secs(1 << 40))), ..Limits::default() };
    let command = Command::With { command: scale(5).into(), terms: Terms { limits, ..Terms::default() } };
    assert_eq!(Model::cluster("members: 10").command(command, false).unwrap_err().kind, ErrorKind::Invalid);
}

#[test]
fn a_drain_rate_counts_as_a_limit_so_one_request_lifts_both() {
    let mut model = Model::cluster(&format!("members: 15, drainRate: 2KiB, {NIGHTS}"));
    model.ask(scale(10));
    model.run_for(5);
    let faster = Resize { drain_rate: Some(ebb_api::DrainRate::Auto), ..Resize::default() };
    let clusters = Selection::Named(vec![NAME.into()]);
    model.ask(limited(Command::Each { clusters, action: Action::Scale(faster) }, "window: any"));
    assert!(copied_in(&mut model, 10) > 0);
}
