//! Each leaver keeps its own hold and window, whatever else happens to its cluster. The model's clock starts at midnight.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::*;
use ebb_protocol::MemberId;
use jiff::SignedDuration;

use crate::limits::{copied_in, limited};
use crate::model::*;

const NINE: &str = "members: 9, coordinators: 3, shards: 64, replaceAfter: 10s";
const SIX: &str = "members: 6, coordinators: 3, shards: 64, replaceAfter: 10s";
const MORNINGS: &str = "window: 06:00-07:00";

fn cluster(keys: &str) -> Model {
    let mut model = Model::with_zones("abc");
    model.ask(apply(keys));
    model.converge();
    model
}

fn each(name: &str, action: Action) -> Command {
    Command::Each { clusters: Selection::Named(vec![name.into()]), action }
}

fn rollout(command: Command) -> Command {
    Command::Rollout {
        command: command.into(),
        pace: RolloutPace { at_once: 1, soak: Period(Duration::from_hours(1)) },
    }
}

fn await_hold(model: &mut Model) {
    model
        .run_until("the hold", |model| model.status().waiting_on.iter().any(|it| it.contains("the hold of")));
    model.run_for(2);
}

/// Three of nine members are held for an hour.
fn held() -> (Model, BTreeSet<MemberId>) {
    let mut model = cluster(NINE);
    model.ask(limited(apply(SIX), "hold: 1h"));
    await_hold(&mut model);
    let leavers = model.reached(Stage::Drained);
    assert_eq!(leavers.len(), 3);
    (model, leavers)
}

#[track_caller]
fn assert_kept(model: &mut Model, leavers: &BTreeSet<MemberId>) {
    model.run_for(30);
    assert!(model.reached(Stage::Verified).is_disjoint(leavers) && model.members().is_superset(leavers));
}

#[test]
fn no_rollout_and_no_cancel_of_one_shortens_anothers_hold() {
    let (mut model, leavers) = held();
    model.ask(limited(rollout(apply(&format!("{SIX}, volumeSize: 900GiB"))), "hold: 5s"));
    assert_kept(&mut model, &leavers);
    model.ask(each("rollout-1", Action::Cancel));
    assert_kept(&mut model, &leavers);
    model.skip(Duration::from_hours(1));
    model.converge();
}

#[test]
fn flags_for_several_clusters_or_a_rollout_leave_the_hold_of_one_that_they_do_not_change() {
    let (mut model, leavers) = held();
    let both = |keys: &str| Command::Apply {
        manifests: vec![Manifest::new("a", spec(keys)), Manifest::new(NAME, spec(keys))],
        if_generation: None,
    };
    let to_six = Action::Scale(Resize { members: Some(6), ..Resize::default() });
    for request in [both(SIX), Command::Each { clusters: Selection::All, action: to_six }] {
        model.ask(limited(request, "hold: 5s"));
        assert_kept(&mut model, &leavers);
    }
    model.ask(rollout(both(&format!("{SIX}, volumeSize: 900GiB"))));
    model.run_for(1);
    model.ask(limited(each("rollout-1", Action::Scale(Resize::default())), "hold: 0s"));
    assert_kept(&mut model, &leavers);
}

#[test]
fn a_hold_that_came_from_a_rollouts_spec_outlasts_that_rollouts_cancel() {
    let mut model = cluster(NINE);
    model.operator_runs = false;
    model.ask(rollout(apply(&format!("{NINE}, hold: 1h"))));
    model.run_for(1);
    model.ask(scale(6));
    model.ask(each("rollout-1", Action::Cancel));
    assert_eq!(model.snapshot().cluster.spec.hold, None);
    model.operator_runs = true;
    assert_kept(&mut model, &BTreeSet::from_iter((1..=9).map(MemberId)));
}

#[test]
fn a_later_request_gives_its_shorter_hold_only_to_its_own_leavers_and_says_so() {
    let (mut model, leavers) = held();
    let preview = model.ask(limited(scale(5), "hold: 5s")).clusters.remove(0);
    assert!(preview.warnings.iter().any(|it| it.contains("keep their own limits")), "{preview:?}");
    assert_kept(&mut model, &leavers);
    assert_eq!(model.members().len(), 8);
}

#[test]
fn an_edit_of_nothing_but_the_specs_limits_applies_to_leavers_unless_they_have_a_flag() {
    let mut model = cluster(&format!("{NINE}, hold: 1h, {MORNINGS}"));
    model.ask(scale(6));
    assert_eq!(copied_in(&mut model, 5), 0);
    model.ask(apply(&format!("{SIX}, hold: 1h")));
    await_hold(&mut model);
    model.ask(apply(SIX));
    model.converge();

    let (mut model, leavers) = held();
    model.ask(apply(&format!("{SIX}, hold: 1s")));
    assert_kept(&mut model, &leavers);
}

#[test]
fn a_cancel_keeps_a_held_leaver_whose_host_has_lost_its_label_until_somebody_asks_again() {
    let label = |hosts: &[String], pool: Option<&str>| Command::Label {
        hosts: hosts.to_vec(),
        labels: [("pool".into(), pool.map(Into::into))].into(),
    };
    let selecting = |pool| apply(&format!("{SIX}, hostSelector: {{pool: {pool}}}"));
    for (pool, drops_the_selector) in [(Some("gold"), false), (None, false), (None, true)] {
        let mut model = Model::with_zones("abc");
        model.ask(label(&Vec::from_iter(model.core.objects().hosts.keys().cloned()), Some("gold")));
        model.ask(selecting("gold"));
        model.converge();
        let (members, host) = (model.members(), [model.host_of(MemberId(1))]);
        model.ask(limited(label(&host, None), "hold: 1h"));
        await_hold(&mut model);
        model.ask(cancel());
        model.run_for(30);
        assert_eq!(model.members(), members);
        model.assert_waits_on("to match the hostSelector again");
        if drops_the_selector {
            model.ask(apply(SIX));
            model.converge();
        }
        model.ask(if drops_the_selector { selecting("gold") } else { label(&host, pool) });
        model.converge();
        assert_eq!(model.members() == members, pool.is_some());
    }
}

#[test]
fn a_retirement_that_a_cancel_leaves_standing_keeps_its_window() {
    let mut model = cluster(NINE);
    let resize = Resize { members: Some(6), retire: Some(Retirement::Auto), ..Resize::default() };
    model.ask(limited(each(NAME, Action::Scale(resize)), MORNINGS));
    model.run_for(5);
    model.ask(cancel());
    assert_eq!(copied_in(&mut model, 20), 0);
    model.skip(Duration::from_hours(6));
    model.converge();
}

#[test]
fn a_member_of_a_growth_that_is_still_running_has_its_window_and_hold_when_it_leaves() {
    let mut model = cluster(SIX);
    model.ask(scale(9));
    model.run_until("some copies", |model| model.database.seen.copied_bytes > 0);
    model.ask(limited(scale(5), &format!("hold: 1h, {MORNINGS}")));
    model.run_for(1);
    assert_eq!(copied_in(&mut model, 10), 0);
    model.skip(Duration::from_hours(6));
    assert_kept(&mut model, &BTreeSet::from_iter((1..=9).map(MemberId)));
}

#[test]
fn a_retired_successor_returns_in_place_of_its_own_successor_and_of_no_original() {
    for is_cancelled in [true, false] {
        let mut model = cluster(SIX);
        let mut members = model.members();
        let hosts = [1, 7].map(|id| {
            let host = model.host_of(MemberId(id));
            model.ask(limited(retire(std::slice::from_ref(&host), false), "hold: 1h"));
            model.run_until("the drain", |model| model.reached(Stage::Drained).contains(&MemberId(id)));
            model.run_for(3);
            host
        });
        if is_cancelled {
            model.ask(cancel());
        } else {
            model.ask(retire(&hosts[1..], true));
            members = &members ^ &BTreeSet::from([1, 7].map(MemberId));
        }
        model.run_for(30);
        model.skip(Duration::from_hours(2));
        model.converge();
        assert_eq!(model.members(), members, "{is_cancelled}");
    }
}

#[test]
fn a_retirement_that_is_lifted_drops_its_new_member_at_once() {
    let mut model = cluster(SIX);
    let (members, host) = (model.members(), [model.host_of(MemberId(1))]);
    model.ask(limited(retire(&host, false), "hold: 1h"));
    await_hold(&mut model);
    model.ask(retire(&host, true));
    model.converge();
    assert_eq!(model.members(), members);
}

#[test]
fn leavers_whose_windows_share_no_hour_take_turns() {
    let mut model = cluster(NINE);
    model.ask(limited(scale(8), "window: 12:00-13:00"));
    model.run_for(2);
    model.ask(limited(scale(7), MORNINGS));
    for (hours, drained) in [(6, 0), (6, 1), (18, 2)] {
        model.run_for(2);
        model.skip(Duration::from_hours(hours));
        model.run_for(20);
        assert_eq!(model.reached(Stage::Drained).len(), drained);
    }
    model.converge();
}

#[test]
fn a_later_window_moves_no_data_of_an_earlier_leaver_nor_its_own_before_its_turn() {
    let mut model = cluster("members: 3, coordinators: 3, shards: 64");
    for (member, window) in [(3, "12:00-13:00"), (1, "any"), (2, "06:00-07:00")] {
        model.ask(limited(retire(&[model.host_of(MemberId(member))], false), &format!("window: {window}")));
        model.run_for(2);
    }
    model.skip(Duration::from_hours(6));
    assert_eq!(copied_in(&mut model, 10), 0);
    assert_eq!(model.members().len(), 5, "the last leaver's successor would be filled in the first's window");
    model.skip(Duration::from_hours(6));
    model.run_for(30);
    assert_eq!(model.reached(Stage::Drained), [1, 3].map(MemberId).into());
    model.skip(Duration::from_hours(18));
    model.converge();
}

#[test]
fn a_dead_member_that_comes_back_opens_nobodys_window() {
    let mut model = cluster("members: 9, coordinators: 3, shards: 2048, replaceAfter: 10s");
    model.ask(limited(scale(8), MORNINGS));
    model.run_for(2);
    let leaver = *model.reached(Stage::Marked).first().unwrap();
    let replicas = |model: &Model| model.database.member(leaver).unwrap().replicas;
    let before = replicas(&model);
    model.frozen.insert(MemberId(2));
    model.run_until("its replacement", |model| model.members().len() == 10);
    model.run_for(2);
    model.frozen.clear();
    model.run_for(10);
    assert_eq!(replicas(&model), before);
    model.skip(Duration::from_hours(6));
    model.converge();
}

#[test]
fn a_paused_growth_says_that_it_is_paused() {
    let mut model = cluster(SIX);
    model.ask(scale(9));
    model.run_until("some copies", |model| model.database.seen.copied_bytes > 0);
    model.ask(pause(true));
    model.run_for(5);
    model.assert_waits_on("paused");
}

#[test]
fn a_replacement_does_not_wait_for_a_rebalances_window_even_if_it_names_a_member_of_that() {
    for is_moved_anyway in [false, true] {
        let mut model = Model::with_zones("abc");
        let spare = ["a-2".to_owned(), "a-3".into()];
        model.ask(retire(&spare, false));
        model.ask(apply(SIX));
        model.converge();
        model.ask(retire(&spare, true));
        model.ask(limited(each(NAME, Action::Rebalance), MORNINGS));
        assert_eq!(copied_in(&mut model, 5), 0);
        let moved = model.reached(Stage::Marked);
        let suspect = (1..=6).map(MemberId).find(|it| moved.contains(it) == is_moved_anyway).unwrap();
        model.ask(replace([suspect]));
        model.run_until("its drain", |model| model.reached(Stage::Drained).contains(&suspect));
    }
}

#[test]
fn no_jump_of_the_clock_ends_a_hold_even_across_a_restart() {
    for (hours, restarts) in [(2, false), (2, true), (-2, false), (-2, true)] {
        let (mut model, leavers) = held();
        model.clock_error = SignedDuration::from_hours(hours);
        if restarts {
            model.kill_everything();
        }
        assert_kept(&mut model, &leavers);
        model.clock_error = SignedDuration::ZERO;
        model.skip(Duration::from_hours(1));
        model.converge();
    }
}

#[test]
fn a_hold_goes_on_from_where_it_was_after_a_restart_or_a_lost_store() {
    for loses_the_store in [false, true] {
        let (mut model, leavers) = held();
        model.skip(Duration::from_mins(58));
        model.run_for(2);
        model.restore_store(if loses_the_store { 0 } else { model.saved.len() });
        assert_kept(&mut model, &leavers);
        let left = model.status().drain.eta_seconds.unwrap();
        assert!((60.0..120.0).contains(&left), "{left}");
        model.converge();
    }
}

#[test]
fn the_death_of_the_last_leaver_leaves_the_others_their_whole_hold() {
    let (mut model, leavers) = held();
    model.skip(Duration::from_mins(50));
    model.ask(scale(5));
    model.run_until_stage(Stage::Drained);
    model.frozen = &model.reached(Stage::Drained) - &leavers;
    model.run_until_stage(Stage::Destroyed);
    model.skip(Duration::from_mins(50));
    assert_kept(&mut model, &leavers);
}

#[test]
fn a_leaver_that_is_off_for_a_maintenance_is_not_dead() {
    let (mut model, leavers) = held();
    let host = model.host_of(*leavers.first().unwrap());
    model.ask(Command::Maintenance {
        hosts: vec![host.clone()],
        duration: Duration::from_mins(30),
        run: None,
    });
    model.dark.insert(host);
    assert_kept(&mut model, &leavers);
}

#[test]
fn a_leaver_whose_host_is_late_after_a_lost_store_keeps_its_window_and_its_hold() {
    for keys in ["hold: 1h", MORNINGS] {
        let mut model = cluster(NINE);
        model.ask(limited(scale(8), keys));
        model.run_for(10);
        let leaver = model.reached(Stage::Marked);
        let host = model.host_of(*leaver.first().unwrap());
        (model.dark, model.running_in_the_dark) = ([host.clone()].into(), [host].into());
        model.restore_store(0);
        model.run_for(8);
        assert!(model.database.seen.policy.paused == (keys == MORNINGS));
        model.dark.clear();
        assert_kept(&mut model, &leaver);
    }
}

#[test]
fn after_a_lost_store_a_cancel_still_keeps_the_held_leaver_of_a_retirement() {
    for is_marked_again in [true, false] {
        let mut model = cluster(SIX);
        let members = model.members();
        model.ask(limited(retire(&[model.host_of(MemberId(1))], false), "hold: 1h"));
        await_hold(&mut model);
        model.operator_runs = is_marked_again;
        model.restore_store(0);
        model.run_for(10);
        model.ask(cancel());
        model.operator_runs = true;
        model.converge();
        assert_eq!(model.members(), members);
    }
}

#[test]
fn after_a_lost_store_a_cancel_leaves_no_limits_to_the_next_shrink() {
    let mut model = cluster(NINE);
    model.ask(pause(true));
    model.ask(limited(scale(6), &format!("hold: 1h, {MORNINGS}")));
    model.run_for(2);
    model.restore_store(0);
    model.run_for(10);
    assert!(model.snapshot().cluster.requests.adopted);
    model.ask(cancel());
    assert_eq!(model.ask(scale(6)).clusters[0].limits, Limits::default());
    model.ask(pause(false));
    model.converge();
}

#[test]
fn a_request_to_retire_hosts_ends_no_hold_even_if_it_finds_none() {
    let mut model = cluster("members: 12, coordinators: 3, shards: 64");
    model.ask(limited(scale(11), "hold: 1h"));
    await_hold(&mut model);
    let leavers = model.reached(Stage::Drained);
    let resize = Resize { members: Some(11), retire: Some(Retirement::Auto), ..Resize::default() };
    let outcome = model.ask(limited(each(NAME, Action::Scale(resize)), "hold: 0s"));
    assert!(outcome.warnings.iter().any(|it| it.contains("none is retired")), "{outcome:?}");
    assert_kept(&mut model, &leavers);
}

#[test]
fn the_orchestrator_refuses_to_verify_a_held_leaver_whatever_the_operator_says() {
    let (mut model, leavers) = held();
    let (member, cluster) = (*leavers.first().unwrap(), model.snapshot().cluster);
    let (by, reason, proof) =
        (String::new(), String::new(), Some(ProofSummary::of(&Default::default(), member)));
    let batch = Batch {
        lease: model.core.objects().lease.number,
        cluster: NAME.into(),
        cluster_id: cluster.id,
        if_version: Some(cluster.metadata.resource_version),
        writes: vec![Write::Record { member, stage: Stage::Verified, operation: 1, by, reason, proof }],
    };
    assert!(model.handle(Request::Operate(batch)).unwrap_err().message.contains("has yet to end"));
}

#[test]
fn a_hold_with_no_record_goes_on_by_the_ledger_and_the_changes_flags() {
    let (mut model, leavers) = held();
    model.skip(Duration::from_mins(58));
    model.drop_departures();
    assert_kept(&mut model, &leavers);
    model.converge();
}
