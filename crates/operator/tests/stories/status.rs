//! How long it will take, and what it waits for.

use ebb_api::Stage;
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::copy::InFlight;

use crate::model::*;

/// Each of 4 leavers hands over 1 MiB a tick, which is 40 MiB a second for about 30 s.
fn long_shrink() -> Model {
    let mut model = Model::cluster("members: 10, shards: 1024");
    model.ask(scale(6));
    model
}

#[test]
fn a_shrink_has_bytes_and_time_left_from_the_moment_it_is_accepted() {
    let drain = long_shrink().status().drain;
    assert!(drain.bytes_left > 1 << 30 && drain.eta_seconds.is_some_and(|eta| eta > 1.0), "{drain:?}");
}

#[test]
fn the_time_left_is_right_as_soon_as_the_cluster_is_back_from_a_long_outage() {
    let mut model = long_shrink();
    model.run_for(12);
    let before = model.status().drain;
    model.frozen = model.members();
    model.run_for(60);
    let halted = model.status().drain;
    assert!(
        halted.bytes_moved > before.bytes_moved / 2 && halted.bytes_left >= before.bytes_left,
        "{halted:?}"
    );
    assert_eq!(halted.eta_seconds, None);

    model.frozen.clear();
    model.step();
    let (promised, mut ticks) = (model.status().drain.eta_seconds.unwrap(), 0.0);
    model.run_until("the drain", |model| {
        ticks += 1.0;
        model.reached(Stage::Drained).len() == 4
    });
    assert!(
        (promised / (ticks / 10.0) - 1.0).abs() < 0.1,
        "{promised} s were promised, and it took {ticks} ticks"
    );
}

#[test]
fn the_time_left_lasts_until_the_slowest_copy_or_receiver_ends() {
    let mut model = long_shrink();
    model.run_for(12);
    let (bytes_left, long) = (model.status().drain.bytes_left, std::time::Duration::from_secs(500));
    let slow_copy = InFlight { bytes_left, longest: long, ..InFlight::default() };
    for in_flight in [slow_copy, InFlight { latest_receiver: long, ..InFlight::default() }] {
        model.database.seen.in_flight = Some(in_flight);
        model.database.seen.copy_bytes_per_second = 40 << 20;
        let drain = model.status().drain;
        assert_eq!(drain.eta_seconds.map(f64::round), Some(500.0), "{drain:?}");
    }
}

#[test]
fn a_dry_run_goes_by_the_measured_rate_only_while_a_drain_runs() {
    let seconds_at = |model: &mut Model, rate: u64| {
        model.database.seen.bytes_left = 1 << 30;
        model.database.seen.copy_bytes_per_second = rate;
        model.command(scale(5), true).unwrap().clusters[0].eta_seconds.unwrap()
    };
    let mut settled = Model::cluster("members: 10, shards: 1024");
    assert_eq!(seconds_at(&mut settled, 1 << 20), seconds_at(&mut settled, 0));

    let mut shrinking = long_shrink();
    shrinking.run_for(2);
    shrinking.database.seen.in_flight = Some(InFlight { receivers: 1, ..InFlight::default() });
    assert_eq!(seconds_at(&mut shrinking, 1 << 20), seconds_at(&mut shrinking, 0), "a tail is no measure");
    shrinking.database.seen.in_flight = Some(InFlight { receivers: 6, ..InFlight::default() });
    assert!(seconds_at(&mut shrinking, 1 << 20) > 100.0 * seconds_at(&mut shrinking, 0));
    shrinking.ask(pause(true));
    assert_eq!(seconds_at(&mut shrinking, 1 << 20), seconds_at(&mut shrinking, 0));
}

#[test]
fn a_cancel_says_that_a_retirement_goes_on() {
    let mut model = Model::cluster("members: 10");
    model.ask(retire(&["a-1".into()], false));
    assert!(model.ask(cancel()).clusters[0].warnings[0].contains("`ebb retire --undo a-1`"));
}

#[test]
fn new_members_that_cannot_start_are_reported_and_not_replaced_over_and_over() {
    let mut model = Model::cluster("members: 5, replaceAfter: 10s");
    model.cramped = model.snapshot().hosts.into_keys().collect();
    model.ask(scale(7));
    for _ in 0..60 {
        model.run_for(1);
        model.ask(ebb_api::Command::DeletePods {
            pods: ebb_api::PodSelection::Named(vec![format!("{NAME}-{}", model.members().last().unwrap())]),
            new_addresses: false,
        });
    }
    model.run_for(1);
    model.assert_waits_on("can't start with its config: too little memory");
    assert_eq!(model.ledger(), []);
}

#[test]
fn progress_shown_by_a_leader_that_was_still_registering_outlasts_its_silence() {
    let mut model = long_shrink();
    model.run_for(12);
    let (shown, complete) = (model.status().drain, model.database.observe().unwrap());
    let hindsight = ebb_plan::Hindsight {
        last_seen: Some(&complete),
        last_copied: complete.copied_bytes + 1000,
        ..Default::default()
    };
    let silent = ebb_plan::status_with(&model.snapshot(), None, hindsight, jiff::Timestamp::UNIX_EPOCH).drain;
    assert_eq!((silent.bytes_moved, silent.bytes_left), (shown.bytes_moved + 1000, shown.bytes_left - 1000));
}

#[test]
fn old_figures_do_not_show_the_leader_that_failed_to_answer_as_up() {
    let model = Model::cluster("members: 6");
    let seen = model.database.observe().unwrap();
    let hindsight =
        ebb_plan::Hindsight { age: Some(std::time::Duration::from_secs(1)), ..Default::default() };
    let status = ebb_plan::status_with(&model.snapshot(), Some(&seen), hindsight, model.status().observed_at);
    let silent = Vec::from_iter(status.members.iter().filter(|row| !row.up).map(|row| &row.name));
    assert_eq!(silent, [&status.coordinator_health.leader.unwrap()]);
    assert_eq!(status.coordinator_health.up, status.coordinator_health.desired - 1);
    assert_eq!(status.zones.iter().map(|zone| zone.up).sum::<u32>(), 5);
}

#[test]
fn no_recovery_is_suggested_for_a_member_whose_host_has_yet_to_rejoin_a_new_store() {
    use ebb_protocol::admin::{Blockage, Hindrance};
    let model = Model::cluster("members: 6");
    let (mut snapshot, mut seen) = (model.snapshot(), model.database.observe().unwrap());
    let (away, _) = snapshot.volumes.pop_last().unwrap();
    let text = "no full copy is on a member that is up".into();
    seen.blocked.push(Blockage {
        kind: Hindrance::Impasse,
        text,
        shards: Vec::new(),
        members: [away].into(),
    });
    for (seconds_away, help) in [(10, "ebb get hosts"), (1000, "ebb recover db --dry-run")] {
        let view = seen.members.iter_mut().find(|view| view.spec.id == away).unwrap();
        (view.up, view.steady_millis) = (false, seconds_away * 1000);
        let status = ebb_plan::status(&snapshot, Some(&seen), jiff::Timestamp::UNIX_EPOCH);
        assert_eq!(status.blockers[0].help.as_deref(), Some(help));
    }
}

#[test]
fn a_damaged_shard_that_waits_for_a_member_says_how_to_go_on_without_it() {
    use ebb_protocol::admin::{Blockage, Hindrance};
    let model = Model::cluster("members: 6");
    let (mut snapshot, mut seen) = (model.snapshot(), model.database.observe().unwrap());
    let away = MemberId(6);
    snapshot.hosts.get_mut(&model.host_of(away)).unwrap().ready = false;
    let (text, members) = ("every copy that is up is damaged".into(), [MemberId(1), away].into());
    seen.blocked.push(Blockage { kind: Hindrance::Damaged, text, shards: Vec::new(), members });
    for (seconds_away, names_recovery) in [(0, false), (1000, true)] {
        let view = seen.members.iter_mut().find(|view| view.spec.id == away).unwrap();
        (view.up, view.steady_millis) = (false, seconds_away * 1000);
        let status = ebb_plan::status(&snapshot, Some(&seen), jiff::Timestamp::UNIX_EPOCH);
        let said = &status.waiting_on[0];
        assert_eq!(status.blockers[0].help.as_deref(), Some("ebb up"));
        assert_eq!(
            said.contains("bring back db-6") && said.contains("ebb recover"),
            names_recovery,
            "{said}"
        );
    }
}

#[test]
fn a_recovery_is_the_next_step_only_if_no_coordinators_return_can_help() {
    use ebb_protocol::admin::Abstention::{Awaits, LostLog, Unprovable};
    let mut model = Model::cluster("members: 6, coordinators: 3");
    let voters = Vec::from_iter(model.voters());
    let blocker = |model: &Model, accounts: &[_]| {
        let leaderless = Vec::from_iter(voters.iter().copied().zip(accounts.iter().cloned()));
        let hindsight = ebb_plan::Hindsight { leaderless: &leaderless, ..Default::default() };
        let mut status =
            ebb_plan::status_with(&model.snapshot(), None, hindsight, model.status().observed_at);
        let blocker = status.blockers.remove(0);
        (blocker.cause, blocker.help.unwrap().starts_with("ebb recover"))
    };
    assert!(!blocker(&model, &[None, None, Some(LostLog)]).1);
    let (cause, is_next) = blocker(&model, &[None, Some(Unprovable), Some(LostLog)]);
    assert!(cause.contains("too few of its coordinators") && is_next, "{cause}");

    let waiting = [0, 1].map(|_| Some(Awaits([voters[2]].into())));
    let (cause, is_next) = blocker(&model, &waiting);
    assert!(cause.ends_with(&format!("without db-{}", voters[2])) && !is_next, "{cause}");
    let host = model.host_of(voters[2]);
    (model.dark, model.operator_runs) = ([host.clone()].into(), false);
    model.run_for(7);
    let (cause, is_next) = blocker(&model, &waiting);
    assert!(cause.contains(&format!("if gone for good, run `ebb forget {host}`")) && !is_next, "{cause}");
    model.ask(ebb_api::Command::Forget { hosts: vec![host] });
    let (cause, is_next) = blocker(&model, &waiting);
    assert!(cause.contains("about to go on") && !is_next, "{cause}");
    assert!(blocker(&model, &[waiting[0].clone(), Some(Unprovable)]).1);
}

#[test]
fn a_lost_quorum_names_the_recovery_beside_a_member_that_cannot_start() {
    let model = Model::cluster("members: 6, coordinators: 3");
    let (mut snapshot, now) = (model.snapshot(), model.status().observed_at);
    let broken = (1..=6).map(MemberId).find(|id| !model.voters().contains(id)).unwrap();
    let pod = &mut snapshot.pods.get_mut(&broken).unwrap().status;
    *pod = Default::default();
    (0..5).for_each(|_| pod.note_exit(ebb_api::Exit { at: now, code: Some(1), message: String::new() }));
    let lost = |id| (id, Some(ebb_protocol::admin::Abstention::LostLog));
    let leaderless = Vec::from_iter(model.voters().into_iter().map(lost));
    let hindsight = ebb_plan::Hindsight { leaderless: &leaderless, ..Default::default() };
    let cause = ebb_plan::status_with(&snapshot, None, hindsight, now).blockers.remove(0).cause;
    assert!(cause.contains(&format!("first bring back db-{broken}")), "{cause}");
    assert!(
        cause.ends_with(&format!("`ebb recover db --accept-data-loss db --give-up db-{broken}`")),
        "{cause}"
    );
}

#[test]
fn a_drain_whose_only_heir_is_down_waits_for_that_member_and_not_for_space() {
    let mut model = Model::with_zones("abc");
    model.ask(apply("members: 3, coordinators: 3, shards: 1024"));
    model.converge();
    let leaver = *model.members().first().unwrap();
    model.ask(replace([leaver]));
    model.run_until_stage(Stage::Excluded);
    let heir = *model.members().last().unwrap();
    model.frozen.insert(heir);
    model.run_for(5);
    let (kind, text) = (Hindrance::NoRoom, "the drain waits for space".into());
    model.database.seen.blocked.push(Blockage { kind, text, shards: Vec::new(), members: [leaver].into() });
    model.assert_waits_on(&format!("the drain waits for {NAME}-{} to be up", heir.0));
}
