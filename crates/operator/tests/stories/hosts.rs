//! Hosts and members that can't be used, and choices that have just failed.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Command, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Blockage, Hindrance};

use crate::model::*;

fn member_on(model: &Model, host: &str) -> MemberId {
    *model.members_where(|volume| volume.host == host).first().unwrap()
}

#[test]
fn a_replacement_goes_on_another_host() {
    let mut model = Model::cluster("members: 15");
    model.ask(replace([member_on(&model, "b-1")]));
    model.converge();
    assert!(model.members_where(|volume| volume.host == "b-1").is_empty());
}

#[test]
fn each_host_is_tried_before_one_is_tried_again() {
    let mut model = Model::cluster("members: 15, replaceAfter: 20s");
    model.ask(scale(20));
    for _ in 0..900 {
        model.frozen = model.members_where(|it| it.member.0 > 15 && it.zone == "b" && it.host != "b-3");
        model.step();
    }
    model.converge();
    assert_eq!((model.reached(Stage::Marked).len(), &*model.host_of(MemberId(22))), (2, "b-3"));
}

#[test]
fn a_replacement_that_takes_longer_than_replace_after_to_start_is_not_replaced_in_its_turn() {
    let mut model = Model::cluster("members: 10, replaceAfter: 3s");
    let mut steps_lived = BTreeMap::new();
    for _ in 0..1200 {
        model.members().into_iter().for_each(|member| *steps_lived.entry(member).or_insert(0) += 1);
        // Each new member takes 8 s to start.
        let is_starting = |member: MemberId| member.0 > 10 && steps_lived[&member] < 80;
        model.frozen = model.members_where(|it| it.member == MemberId(6) || is_starting(it.member));
        model.step();
    }
    assert_eq!(model.reached(Stage::Marked), [MemberId(6)].into());
    model.converge();
}

#[test]
fn a_member_in_a_crash_loop_is_replaced_unless_the_loop_has_ended() {
    let mut model = Model::cluster("members: 10, replaceAfter: 20s");
    for (member, crashes) in [(MemberId(6), 8), (MemberId(7), 15)] {
        for _ in 0..crashes {
            model.crash_member(member);
            model.run_for(2);
        }
    }
    model.converge();
    assert_eq!(model.reached(Stage::Marked), [MemberId(7)].into());
}

#[test]
fn a_member_that_stops_only_every_20_s_is_replaced() {
    let mut model = Model::cluster("members: 10, replaceAfter: 20s");
    for _ in 0..5 {
        model.crash_member(MemberId(7));
        model.run_for(20);
    }
    assert_eq!(model.reached(Stage::Marked), [MemberId(7)].into());
}

#[test]
fn a_member_that_is_mended_just_before_a_long_pause_ends_stays() {
    let mut model = Model::cluster("members: 10, replaceAfter: 20s");
    model.ask(pause(true));
    for _ in 0..30 {
        model.crash_member(MemberId(7));
        model.run_for(2);
    }
    model.run_for(3);
    model.ask(pause(false));
    model.run_for(60);
    model.converge();
    assert!(model.reached(Stage::Marked).is_empty());
}

#[test]
fn no_request_is_accepted_that_needs_a_host_where_every_disk_has_failed() {
    let mut model = Model::cluster("members: 5");
    ["b-2", "b-3"].into_iter().for_each(|host| model.break_disk(host));
    assert!(model.refused(retire(&["b-1".into()], false)).contains("zone b"));
    model.ask(retire(&["b-3".into()], false));
    model.break_disk("b-1");
    assert!(model.refused(scale(10)).contains("zone b"));
    assert!(model.refused(replace([member_on(&model, "b-1")])).contains("zone b"));
    model.ask(apply("members: 5, drainRate: 1MiB"));
}

#[test]
fn the_dead_are_replaced_while_a_change_is_held() {
    let mut model = Model::cluster("members: 5, replaceAfter: 5s");
    let dead = member_on(&model, "d-1");
    model.ask(retire(&["b-1".into()], false));
    ["b-2", "b-3"].into_iter().for_each(|host| model.break_disk(host));
    model.frozen.insert(dead);
    model.run_for(30);
    model.assert_waits_on("the change can't start");
    assert_eq!(model.reached(Stage::Marked), [dead].into());
    assert_eq!((model.reached(Stage::Destroyed), model.members().len()), ([dead].into(), 5));
}

#[test]
fn a_seat_passes_over_successors_that_never_take_the_log() {
    let mut model = Model::cluster("members: 20");
    let in_zone = model.members_where(|volume| volume.zone == "b");
    let [seat, first, second, sound] = Vec::from_iter(in_zone)[..] else { panic!() };
    model.database.hung = [first, second].into();
    model.ask(replace([seat]));
    model.converge();
    assert!(model.voters().contains(&sound));
}

#[test]
fn a_hung_coordinator_counts_for_nothing_and_loses_its_seat() {
    let mut model = Model::cluster("members: 10");
    let hung = *model.voters().last().unwrap();
    model.database.hung.insert(hung);
    model.run_for(5);
    let status = model.status();
    assert_eq!((status.coordinator_health.up, status.survives_zone_losses), (4, 1));
    let hosts = model.voters().into_iter().take(2).map(|voter| model.host_of(voter)).collect();
    let maintenance = Command::Maintenance { hosts, duration: Duration::from_secs(60), run: None };
    assert!(model.refused(maintenance).contains("no majority"));
    model.run_for(15);
    assert!(!model.voters().contains(&hung));
    assert_eq!(model.status().survives_zone_losses, 2);
}

#[test]
fn no_batch_restarts_on_the_strength_of_hung_coordinators() {
    let mut model = Model::cluster("members: 5");
    model.database.hung = [MemberId(4), MemberId(5)].into();
    model.run_for(3);
    let pods = |model: &Model| Vec::from_iter(model.snapshot().pods.into_values().take(3));
    let before = pods(&model);
    model.ask(apply("members: 5, config: {logLevel: debug}"));
    model.run_for(10);
    assert_eq!(pods(&model), before);
}

#[test]
fn more_than_three_dead_members_are_replaced_at_once_if_repairs_wait_for_room() {
    for (lacks_room, at_once) in [(false, 3), (true, 5)] {
        let mut model = Model::cluster("members: 20, replaceAfter: 5s");
        let dead = Vec::from_iter((&model.members() - &model.voters()).into_iter().take(5));
        model.frozen.extend(dead);
        let (text, shards, members) = Default::default();
        let no_room = Blockage { kind: Hindrance::NoRoom, text, shards, members };
        model.database.seen.blocked.extend(lacks_room.then_some(no_room));
        model.run_until_stage(Stage::Marked);
        assert_eq!(model.reached(Stage::Marked).len(), at_once);
    }
}

#[test]
fn a_zones_only_member_is_replaced_though_the_store_was_lost_with_it() {
    let mut model = Model::cluster("members: 5, replaceAfter: 5s");
    let dead = member_on(&model, "d-1");
    model.frozen.insert(dead);
    model.lose_folder(dead);
    model.restore_store(0);
    model.converge();
    assert!(model.members().len() == 5 && !model.members().contains(&dead));
}

#[test]
fn a_forgotten_host_takes_with_it_the_members_that_an_old_store_does_not_know() {
    let mut model = Model::cluster("members: 15");
    let (old_copy, known) = (model.saved.len(), model.members());
    model.ask(scale(20));
    model.converge();
    let unknown = *model.members().difference(&known).next().unwrap();
    let host = model.host_of(unknown);
    let lost = model.members_where(|volume| volume.host == host);
    model.ask(pause(true));
    model.run_for(1);
    model.dark.insert(host.clone());
    model.lose_folder(unknown);
    model.restore_store(old_copy);
    model.run_for(6);
    assert!(!model.members().contains(&unknown));
    model.ask(Command::Forget { hosts: vec![host] });
    model.run_for(2);
    assert_eq!(model.database.seen.given_up, lost);
    assert!(model.snapshot().cluster.requests.kept.is_superset(&lost));
}

#[test]
fn a_host_that_never_joined_a_lost_store_can_be_forgotten() {
    let mut model = Model::cluster("members: 5");
    let dead = member_on(&model, "d-1");
    model.dark.insert("d-1".into());
    model.lose_folder(dead);
    model.restore_store(0);
    model.run_for(6);
    model.ask(Command::Forget { hosts: vec!["d-1".into()] });
    model.run_for(2);
    assert!(model.database.seen.given_up.contains(&dead), "its member is not given up");
}

#[test]
fn the_cancel_of_a_replacement_holds_through_a_lost_store() {
    let mut model = Model::cluster("members: 10");
    let before = model.members();
    model.ask(replace([*(&before - &model.voters()).first().unwrap()]));
    model.run_until_stage(Stage::Excluded);
    model.operator_runs = false;
    model.ask(cancel());
    model.run_for(1);
    model.restore_store(0);
    model.operator_runs = true;
    model.converge();
    assert_eq!(model.members(), before);
}

#[test]
fn no_maintenance_leaves_too_little_of_the_cluster_to_grant_leases() {
    let mut model = Model::cluster("members: 10");
    let dead = model.members_where(|volume| volume.zone.as_str() >= "d");
    let spare = *model.members_where(|volume| volume.zone == "c").difference(&model.voters()).next().unwrap();
    model.dark = dead.iter().map(|member| model.host_of(*member)).collect();
    model.run_for(10);
    let hosts = vec![model.host_of(spare)];
    let refusal = model.refused(Command::Maintenance { hosts, duration: Duration::from_secs(60), run: None });
    assert!(refusal.contains("half of it or more"), "{refusal}");
}

#[test]
fn a_retired_host_that_is_only_cut_off_holds_its_removal_until_it_is_off() {
    let mut model = Model::cluster("members: 10");
    let leaver = *(&model.members() - &model.voters()).first().unwrap();
    let host = model.host_of(leaver);
    model.report_open_gateway(&host);
    (model.dark, model.running_in_the_dark) = ([host.clone()].into(), [host.clone()].into());
    model.run_for(10);
    model.ask(retire(&[host], false));
    model.run_for(300);
    assert!(model.reached(Stage::Drained).contains(&leaver) && model.reached(Stage::Verified).is_empty());
    model.running_in_the_dark.clear();
    model.converge();
}

#[test]
fn an_overdue_maintenance_stays_out_of_a_drains_way_once_the_leaver_leads_nothing() {
    use ebb_protocol::admin::Change;

    let mut model = Model::cluster("members: 10, shards: 1024");
    let (leaver, stayer) = (*model.members().first().unwrap(), *model.members().last().unwrap());
    let (hosts, duration) = (vec![model.host_of(stayer)], std::time::Duration::from_secs(2));
    model.ask(ebb_api::Command::Maintenance { hosts, duration, run: None });
    model.run_for(4);
    model.ask(replace([leaver]));
    model.run_until_stage(ebb_api::Stage::Excluded);
    let mut seen = model.database.observe().unwrap();
    assert!(seen.policy.resting.contains(&stayer));

    // The leaver has only empty shards left, and has just handed over the last one that it led.
    seen.bytes_left = 0;
    seen.members.iter_mut().filter(|it| it.spec.id == leaver).for_each(|it| it.primaries = 0);
    let step =
        ebb_plan::next_step(&model.snapshot(), Some(&seen), model.core.objects().lease.number, model.now());
    let ebb_plan::Step::Order(orders) = step else { panic!("{step:?}") };
    let ends_the_rest = |change: &Change| matches!(change, Change::SetPolicy(it) if it.resting.is_empty());
    assert!(orders.changes.iter().any(ends_the_rest), "{orders:?}");
}
