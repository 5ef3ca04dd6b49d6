//! Likely mistakes, and the gate that a change passes before it spreads.

use std::time::Duration;

use ebb_api::{Action, Command, Period, Resize, RolloutPace, RolloutState, RolloutSummary, Selection, State};
use ebb_protocol::ShardId;

use crate::model::*;

fn resize(resize: Resize) -> Command {
    Command::Each { clusters: Selection::All, action: Action::Scale(resize) }
}

fn maintenance(hosts: &[&str]) -> Command {
    let hosts = hosts.iter().map(|host| host.to_string()).collect();
    Command::Maintenance { hosts, duration: Duration::from_secs(600), run: None }
}

fn roll_out(command: Command) -> Command {
    Command::Rollout {
        command: command.into(),
        pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) },
    }
}

fn rollout(model: &Model) -> RolloutSummary {
    model.core.objects().rollout_rows().remove(0).summary
}

fn serve(model: &mut Model, mean_micros: u64) {
    (model.database.seen.requests_per_second, model.database.seen.mean_request_micros) = (1000, mean_micros);
}

#[test]
fn no_request_goes_under_min_members_unless_it_lowers_them() {
    let mut model = Model::cluster("members: 10, minMembers: 8");
    assert!(model.refused(scale(5)).contains("minMembers of 8"));
    assert!(model.refused(apply("members: 5")).contains("minMembers of 8"));
    assert!(model.refused(apply("members: 8, minMembers: 9")).contains("minMembers of 9"));
    model.ask(scale(8));
    model.ask(apply("members: 5, minMembers: 5"));
    model.converge();
}

#[test]
fn a_file_that_would_undo_a_scale_is_refused_unless_forced() {
    let mut model = Model::cluster("members: 5");
    model.ask(scale(10));
    model.ask(scale(15));
    model.ask(resize(Resize { drain_rate: "9MiB".parse().ok(), ..Default::default() }));
    assert_eq!(model.snapshot().cluster.spec.members, 15);
    let stale = apply("members: 5, config: {logLevel: warn}");
    assert!(model.refused(stale.clone()).contains("(members 15 -> 5, drainRate 9MiB -> auto)"));
    assert!(model.refused(apply("members: 10, drainRate: 9MiB")).contains("(members 15 -> 10)"));
    assert!(model.command(apply("members: 12, drainRate: 9MiB"), true).is_ok());
    assert!(model.command(Command::Forced(stale.clone().into()), true).is_ok());

    model.ask(apply("members: 12, drainRate: 8MiB"));
    model.ask(stale);
}

#[test]
fn a_file_that_was_brought_up_to_date_may_go_back_to_its_old_size() {
    let file = || apply("members: 15");
    for request in [file(), Command::Forced(file().into()), roll_out(file())] {
        let mut model = Model::cluster("members: 10");
        model.ask(scale(15));
        model.ask(request);
        model.ask(apply("members: 10"));
    }
}

#[test]
fn an_edit_of_the_live_spec_brings_no_file_up_to_date() {
    let mut model = Model::cluster("members: 10");
    model.ask(scale(15));
    for (edit, members) in [("replaceAfter: 10m", 15), ("drainRate: 9MiB", 15), ("volumeSize: 2TiB", 20)] {
        let terms = ebb_api::Terms { is_edit: true, ..Default::default() };
        model.ask(Command::With { command: apply(&format!("members: {members}, {edit}")).into(), terms });
        assert!(model.refused(apply("members: 10")).contains(&format!("(members {members} -> 10)")));
    }
    model.ask(apply("members: 12"));
    model.ask(apply("members: 10"));
}

#[test]
fn maintenance_leaves_a_copy_of_every_shard_and_most_coordinators() {
    let mut model = Model::cluster("members: 15");
    assert!(model.refused(maintenance(&["a-2", "b-2", "c-2"])).contains("zones a, b, c"));
    model.ask(maintenance(&["a-2", "b-2"]));
    model.ask(maintenance(&["a-2", "a-3"]));
    assert!(model.refused(maintenance(&["c-2"])).contains("zones a, b, c"));
    model.ask(Command::Forced(maintenance(&["c-2"]).into()));

    let mut model = Model::cluster("members: 15, coordinators: 3");
    let hosts = Vec::from_iter(model.voters().into_iter().map(|voter| model.host_of(voter)));
    assert!(model.refused(maintenance(&[&hosts[0], &hosts[1]])).contains("only 1 of its 3 coordinators"));
}

#[test]
fn maintenance_goes_by_where_the_live_copies_are() {
    let mut model = Model::cluster("members: 15");
    let holders = model.members_where(|volume| volume.host == "a-3" || volume.host == "b-3");
    model.database.seen.last_copies = [(ShardId(7), Vec::from_iter(holders))].into();
    assert!(model.refused(maintenance(&["a-3", "b-3"])).contains("1 shard would have no full live copy"));
    model.ask(maintenance(&["a-3", "b-2"]));
    assert!(model.refused(maintenance(&["b-3"])).contains("no full live copy"));

    model.frozen = model.voters();
    model.step();
    assert!(model.refused(maintenance(&["a-2"])).contains("don't answer"));
}

#[test]
fn maintenance_leaves_three_zones_to_write_in() {
    let mut model = Model::cluster("members: 8, zones: {a: 2, b: 2, c: 2, d: 2}, coordinatorZones: 4");
    let hosts_in = |model: &Model, zone: &str| {
        Vec::from_iter(model.members_where(|it| it.zone == zone).into_iter().map(|it| model.host_of(it)))
    };
    let (c, d) = (hosts_in(&model, "c"), hosts_in(&model, "d"));
    model.ask(maintenance(&[&c[0], &c[1], &d[0]]));
    assert!(model.refused(maintenance(&[&d[1]])).contains("live members in 2 zones"));
}

#[test]
fn a_later_shrink_keeps_the_third_zone_until_the_maintenance_ends() {
    let mut model = Model::cluster("members: 4, coordinators: 3, zones: {a: 1, b: 1, c: 1, d: 1}");
    let host = model.host_of(*model.members_where(|it| it.zone == "a").first().unwrap());
    model.ask(maintenance(&[&host]));
    model.ask(apply("members: 3, coordinators: 3, zones: {a: 1, b: 1, c: 1}"));
    model.run_for(60);
    assert_eq!(model.members().len(), 4);
    model.assert_waits_on("waits for maintenance to end");
    model.frozen = model.members_where(|it| it.zone == "d");
    model.run_for(5);
    model.frozen.clear();
    model.run_for(5);
    assert_eq!(model.members().len(), 4, "a leaver that is down for a moment is still held");
    model.ask(Command::Maintenance { hosts: vec![host], duration: Duration::ZERO, run: None });
    model.converge();
}

#[test]
fn a_shrink_waits_while_it_would_leave_half_of_the_weight_in_maintenance() {
    let mut model = Model::cluster("members: 8, zones: {a: 2, b: 2, c: 2, d: 2}, coordinatorZones: 4");
    let pairs = ["c", "d"].map(|zone| Vec::from_iter(model.members_where(|it| it.zone == zone)));
    let [resting, leaving] = [0, 1].map(|place| pairs.each_ref().map(|pair| model.host_of(pair[place])));
    model.ask(maintenance(&[&resting[0], &resting[1]]));
    model.operator_runs = false;
    model.ask(Command::Retire { hosts: leaving.into(), undo: false });
    model.ask(apply("members: 6, zones: {a: 2, b: 2, c: 1, d: 1}, coordinatorZones: 4"));
    model.operator_runs = true;
    model.run_for(20);
    model.assert_waits_on("no member leaves while");
    model.ask(Command::Maintenance { hosts: resting.into(), duration: Duration::ZERO, run: None });
    model.converge();
}

#[test]
fn maintenance_leaves_a_majority_of_the_coordinators_to_come() {
    let mut model = Model::cluster("members: 15");
    let voters = Vec::from_iter(model.voters());
    let hosts = [model.host_of(voters[0]), model.host_of(voters[1])];
    model.database.seen.quorum.target = Some(voters[..3].iter().copied().collect());
    assert!(model.refused(maintenance(&[&hosts[0], &hosts[1]])).contains("only 1 of its 3"));

    model.database.seen.quorum.target = None;
    model.ask(maintenance(&[&hosts[0], &hosts[1]]));
    model.ask(apply("members: 15, coordinators: 3"));
    model.converge();
    assert_eq!(Vec::from_iter(model.voters()), voters[2..]);
}

#[test]
fn a_config_that_slows_requests_stays_in_its_first_zone() {
    for goes_back in [true, false] {
        let mut model = Model::cluster("members: 15");
        serve(&mut model, 1_000);
        model.ask(apply("members: 15, config: {logLevel: trace}"));
        model.run_until("a restart", |model| model.snapshot().cluster.state.restart.is_some());
        serve(&mut model, 50_000);
        model.run_for(60);
        let status = model.status();
        let changed = status.members.iter().filter(|member| member.config != Some(Default::default()));
        assert_eq!((changed.count(), status.state), (3, State::Blocked));
        model.assert_waits_on("requests take 50.0 ms on average, against 1.0 ms");
        model.ask(if goes_back { apply("members: 15") } else { pause(false) });
        model.converge();
    }
}

#[test]
fn a_rollout_halts_when_latency_stays_high_and_goes_on_when_told_to() {
    let mut model = Model::cluster("members: 10, shards: 4096");
    serve(&mut model, 1_000);
    model.ask(roll_out(resize(Resize { members: Some(6), ..Default::default() })));
    for (micros, seconds, state) in [
        (15_000, 35, RolloutState::Running),
        (50_000, 20, RolloutState::Running),
        (1_000, 1, RolloutState::Running),
        (50_000, 20, RolloutState::Running),
        (50_000, 11, RolloutState::Halted),
    ] {
        model.step();
        serve(&mut model, micros);
        model.run_for(seconds);
        assert_eq!(rollout(&model).state, state, "{micros} µs for {seconds} s");
    }
    assert!(rollout(&model).reason.unwrap().contains("requests take 50.0 ms"));
    model.ask(pause(false));
    model.run_until("the rollout's end", |model| rollout(model).state == RolloutState::Done);
}

#[test]
fn a_rollout_halts_at_once_on_a_rollback() {
    let mut model = Model::cluster("members: 5");
    model.ask(roll_out(apply("members: 5, config: {cacheSize: 100TiB}")));
    model.run_for(5);
    assert!(rollout(&model).reason.unwrap().contains("db: its change was rolled back"));
}

#[test]
fn a_waiting_change_gives_way_to_a_later_request_and_stays_cancelled_after_an_old_store() {
    let waiting = || {
        let mut model = Model::cluster("members: 10");
        model.ask(roll_out(resize(Resize { members: Some(6), ..Default::default() })));
        model
    };
    let mut model = waiting();
    model.ask(scale(12));
    model.converge();
    assert_eq!((model.members().len(), rollout(&model).state), (12, RolloutState::Done));

    let mut model = waiting();
    let before_the_cancel = model.saved.len();
    model.ask(cancel());
    model.run_for(1);
    model.restore_store(before_the_cancel);
    // The labels are no news to the orchestrator that follows.
    model.restore_store(model.saved.len());
    model.run_for(20);
    assert_eq!((model.snapshot().cluster.spec.members, rollout(&model).state), (10, RolloutState::Cancelled));
}

#[test]
fn a_cluster_stays_on_a_retiring_host_until_its_turn() {
    let mut model = Model::cluster("members: 15");
    let hosts = ["a-1".to_owned()];
    model.ask(roll_out(retire(&hosts, false)));
    model.ask(cancel());
    model.run_for(20);
    model.assert_waits_on("a new request to leave a-1");
    assert_eq!(model.ledger(), []);

    model.ask(roll_out(retire(&hosts, false)));
    model.run_until("the rollout's end", |model| model.snapshot().turn.is_none());
    model.converge();
    assert_eq!(model.members_where(|volume| volume.host == "a-1"), [].into());
}

#[test]
fn a_growth_waits_if_it_would_need_hosts_that_may_be_switched_off() {
    for (zones, waits) in [("a", false), ("abc", true)] {
        let mut model = Model::with_zones("abc");
        model.ask(apply("members: 3, coordinators: 3"));
        model.converge();
        let used = Vec::from_iter(model.members().into_iter().map(|it| model.host_of(it)));
        let hosts = Vec::from_iter(model.core.objects().hosts.keys().cloned());
        let empty = hosts.iter().filter(|it| !used.contains(it) && zones.contains(&it[..1]));
        let empty = Vec::from_iter(empty.cloned());
        used.into_iter().for_each(|host| drop(model.ask(Command::Cordon { host })));
        model.ask(maintenance(&Vec::from_iter(empty.iter().map(String::as_str))));
        model.ask(scale(6));
        model.run_for(20);
        assert_eq!(model.members().len(), if waits { 3 } else { 6 });
        model.ask(Command::Maintenance { hosts: empty, duration: Duration::ZERO, run: None });
        model.converge();
    }
}

#[test]
fn a_shrink_that_retires_a_host_is_judged_with_the_data_of_all_its_tenants() {
    let mut model = Model::cluster("members: 15");
    let other = ebb_api::Manifest::new("other", spec("members: 15"));
    model.ask(Command::Apply { manifests: vec![other], if_generation: None });
    let retire = Some(ebb_api::Retirement::Hosts(vec!["a-1".into()]));
    let action = Action::Scale(Resize { members: Some(10), retire, ..Default::default() });
    let command = Command::Each { clusters: Selection::Named(vec!["other".into()]), action };
    assert!(ebb_orchestrator::clusters_to_observe(model.core.objects(), &command).contains(NAME));
}
