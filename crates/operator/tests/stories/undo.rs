//! An undo is a new request for what a cluster was before a finished change.

use std::time::Duration;

use ebb_api::{
    Action, ChangeRow, Command, Extent, Manifest, Period, Resize, Retirement, RolloutPace, Selection, Stage,
};

use crate::model::*;

fn history(model: &Model) -> Vec<ChangeRow> {
    ebb_plan::history_rows(model.core.objects(), &model.snapshot().cluster)
}

fn done(model: &mut Model, command: Command) {
    model.ask(command);
    let is_over = |model: &Model| model.core.objects().rollouts.values().all(|it| !it.is_open());
    model.run_until("the end", |model| is_over(model) && model.statuses().all(|it| it.converged));
}

fn shrink_and_retire(members: u32) -> Command {
    let resize = Resize { members: Some(members), retire: Some(Retirement::Auto), ..Resize::default() };
    Command::Each { clusters: Selection::All, action: Action::Scale(resize) }
}

fn undo_number(change: u64) -> Command {
    Command::Each { clusters: Selection::All, action: Action::Undo { change: Some(change) } }
}

fn retired(model: &Model) -> Vec<String> {
    model.core.objects().hosts.iter().filter(|(_, it)| it.retiring).map(|(name, _)| name.clone()).collect()
}

fn hosts_in_use(model: &Model) -> usize {
    std::collections::BTreeSet::from_iter(model.snapshot().volumes.into_values().map(|it| it.host)).len()
}

#[test]
fn it_reverses_a_whole_operation_takes_its_hosts_back_and_can_be_undone() {
    let mut model = Model::cluster("members: 15");
    model.ask(shrink_and_retire(10));
    model.run_until_stage(Stage::Excluded);
    assert!(model.refused(undo(NAME)).contains("still running"));
    let cap = Resize { drain_rate: "9MiB".parse().ok(), ..Resize::default() };
    done(&mut model, Command::Each { clusters: Selection::All, action: Action::Scale(cap) });
    model.kill_everything();
    model.converge();
    let [creation, shrink] = &history(&model)[..] else { panic!("{:?}", history(&model)) };
    assert!(creation.not_undoable.is_some() && shrink.not_undoable.is_none());
    assert!(shrink.changes.contains(&"members: 15 -> 10".into()) && shrink.retired_hosts.len() == 5);
    assert!(
        model.command(scale(15), true).unwrap().clusters[0].warnings[0].contains("`ebb retire --undo a-")
    );
    assert_eq!(undo(NAME).need(model.core.objects()).extent, Extent::Installation);

    assert_eq!(model.ask(undo(NAME)).clusters[0].warnings, [""; 0]);
    model.kill_everything();
    model.converge();
    assert_eq!(
        (model.snapshot().cluster.spec, retired(&model), hosts_in_use(&model)),
        (spec("members: 15"), vec![], 15)
    );
    assert!(model.refused(apply("members: 10, drainRate: 9MiB")).contains("would undo"));
    done(&mut model, undo(NAME));
    assert_eq!(model.members().len(), 10);
}

#[test]
fn it_spreads_members_over_a_host_that_was_only_retired() {
    let mut model = Model::cluster("members: 15");
    done(&mut model, retire(&["a-1".into()], false));
    done(&mut model, undo(NAME));
    assert_eq!(hosts_in_use(&model), 15);
}

#[test]
fn it_takes_back_no_forgotten_host_nor_one_that_was_retired_again() {
    let mut model = Model::cluster("members: 15");
    done(&mut model, shrink_and_retire(10));
    let hosts = retired(&model);
    model.dark.insert(hosts[0].clone());
    model.run_for(10);
    for request in [
        Command::Forget { hosts: hosts[..1].into() },
        retire(&hosts[1..2], true),
        retire(&hosts[1..2], false),
    ] {
        model.ask(request);
    }
    assert!(model.ask(undo(NAME)).warnings[0].contains(&hosts[0]));
    model.converge();
    assert_eq!(hosts_in_use(&model), 13);
}

#[test]
fn it_changes_no_guard_in_either_direction_and_reverses_no_creation() {
    let guards =
        "deletionProtection: true, tls: {clients: required}, onceWindow: 2h, backup: {to: 's3://b/db'}";
    for (before, after) in [(guards, "hold: 0s"), ("hold: 0s", guards)] {
        let mut model = Model::cluster(&format!("members: 10, {before}"));
        assert!(model.refused(undo(NAME)).contains("created or restored"));
        done(&mut model, apply(&format!("members: 15, {after}")));
        model.ask(undo(NAME));
        let wanted = spec(&format!("members: 10, {after}"));
        assert_eq!(
            model.snapshot().cluster.spec,
            ebb_api::ClusterSpec { hold: spec(&format!("members: 10, {before}")).hold, ..wanted }
        );
    }
    let mut model = Model::cluster("members: 10");
    done(&mut model, apply("members: 10, deletionProtection: true"));
    assert!(model.refused(undo(NAME)).contains("no undo changes"));
}

#[test]
fn it_must_pass_every_check() {
    let mut model = Model::cluster("members: 10, shards: 256, volumeSize: 120MiB");
    done(&mut model, scale(15));
    model.database.data_bytes = Some(312 << 20);
    model.run_for(1);
    assert!(model.refused(undo(NAME)).contains("no headroom"));
}

#[test]
fn a_later_change_intervenes_unless_it_was_cancelled() {
    let mut model = Model::cluster("members: 15");
    done(&mut model, scale(10));
    model.ask(scale(20));
    done(&mut model, cancel());
    assert!(model.refused(undo(NAME)).contains("it was cancelled"));
    assert!(model.command(undo_number(2), true).is_ok());
    let replacement = replace(model.members().first().copied());
    done(&mut model, replacement);
    assert!(model.refused(undo_number(2)).contains("a later change has intervened: 5, replace"));
    assert!(model.refused(undo_number(9)).contains("no such change"));
}

#[test]
fn an_old_store_does_not_undo_past_a_change_that_it_missed() {
    let mut model = Model::cluster("members: 15");
    done(&mut model, scale(10));
    let old = model.saved.len();
    done(&mut model, scale(12));
    done(&mut model, scale(10));
    model.restore_store(old);
    model.run_for(10);
    assert!(model.refused(undo(NAME)).contains("intervened"));
}

#[test]
fn a_rollout_is_undone_by_a_rollout_for_all_of_its_clusters_or_none() {
    let mut model = Model::cluster("members: 15");
    done(
        &mut model,
        Command::Apply { manifests: vec![Manifest::new("a", spec("members: 15"))], if_generation: None },
    );
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::from_secs(1)) };
    let rollout = || Command::Rollout { command: shrink_and_retire(10).into(), pace };
    model.ask(rollout());
    assert!(model.refused(undo("rollout-1")).contains("hasn't finished"));
    done(&mut model, pause(false));
    assert_eq!(model.ask(undo("rollout-1")).rollout.unwrap().summary.pace, pace);
    model.run_for(1);
    model.kill_everything();
    done(&mut model, pause(false));
    assert_eq!((model.core.objects().volumes.len(), retired(&model)), (30, vec![]));

    done(&mut model, rollout());
    done(&mut model, scale(12));
    assert!(model.refused(undo("rollout-3")).contains("intervened"));
}

#[test]
fn an_undo_lifts_only_the_cordon_of_a_drain() {
    for is_drain in [false, true] {
        let (mut model, host) = (Model::cluster("members: 15"), ["a-2".to_owned()]);
        model.ask(Command::Cordon { host: host[0].clone() });
        let terms = ebb_api::Terms { is_drain, ..Default::default() };
        done(&mut model, Command::With { command: retire(&host, false).into(), terms });
        done(&mut model, undo(NAME));
        assert_eq!(model.members_where(|it| it.host == host[0]).len(), usize::from(is_drain));
    }
}

#[test]
fn an_uncordon_bars_no_undo() {
    let mut model = Model::cluster("members: 15");
    done(&mut model, scale(10));
    let host = model.host_of(*model.members().first().unwrap());
    model.ask(Command::Cordon { host: host.clone() });
    done(&mut model, retire(&[host], true));
    done(&mut model, undo(NAME));
    assert_eq!(model.members().len(), 15);
}
