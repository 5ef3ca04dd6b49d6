//! Changes that are planned for the hosts of a whole fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Action, Command, Manifest, Period, Resize, Retirement, RolloutPace, Selection, Stage};

use crate::model::*;

const CLUSTERS: [&str; 3] = [NAME, "three", "two"];

fn create(model: &mut Model, name: &str, keys: &str) {
    model.ask(Command::Apply { manifests: vec![Manifest::new(name, spec(keys))], if_generation: None });
    settle(model, usize::MAX);
}

fn fleet() -> Model {
    let mut model = Model::with_zones("abcde");
    CLUSTERS.iter().for_each(|name| create(&mut model, name, "members: 15"));
    model
}

fn settle(model: &mut Model, most_at_once: usize) {
    model.run_until("the end", |model| {
        let objects = model.core.objects();
        assert!(objects.clusters.values().filter(|it| it.requests.origin.is_some()).count() <= most_at_once);
        objects.rollouts.values().all(|it| !it.is_open()) && model.statuses().all(|it| it.converged)
    });
}

fn shrink(clusters: Selection, members: u32, retire: Option<Retirement>) -> Command {
    Command::Each {
        clusters,
        action: Action::Scale(Resize { members: Some(members), retire, ..Default::default() }),
    }
}

fn paced(command: Command, at_once: usize) -> Command {
    let pace = RolloutPace { at_once: at_once as u32, soak: Period(Duration::ZERO) };
    if at_once == usize::MAX { command } else { Command::Rollout { command: command.into(), pace } }
}

fn named(hosts: &str) -> Option<Retirement> {
    Some(Retirement::Hosts(hosts.split(' ').map(Into::into).collect()))
}

fn only(name: &str) -> Selection {
    Selection::Named(vec![name.into()])
}

fn loads(model: &Model) -> BTreeMap<String, usize> {
    let objects = model.core.objects();
    let load = |host: &String| (host.clone(), objects.volumes.values().filter(|it| it.host == *host).count());
    objects.hosts.keys().map(load).collect()
}

fn empty_hosts(model: &Model) -> Vec<String> {
    loads(model).into_iter().filter(|(_, load)| *load == 0).map(|(host, _)| host).collect()
}

fn retiring(model: &Model) -> Vec<String> {
    model.core.objects().hosts.iter().filter(|(_, it)| it.retiring).map(|(name, _)| name.clone()).collect()
}

fn members_ever(model: &Model, name: &str) -> u32 {
    model.core.objects().clusters[name].state.next_member.0 - 1
}

#[test]
fn a_fleets_shrink_frees_the_most_hosts_and_those_that_its_dry_run_names() {
    for at_once in [1, 2, usize::MAX] {
        for retire in [None, Some(Retirement::Auto), named("a-1 b-1 b-2"), named("a-1 a-2 b-1 b-2")] {
            let mut model = fleet();
            let command = paced(shrink(Selection::All, 9, retire.clone()), at_once);
            let promised = model.command(command.clone(), true).unwrap().freed_hosts;
            assert_eq!((promised.len(), &model.ask(command).freed_hosts), (6, &promised), "{retire:?}");
            model.run_for(1);
            model.ask(delete_all_pods());
            settle(&mut model, at_once);
            assert_eq!(empty_hosts(&model), promised);
            assert_eq!(CLUSTERS.map(|name| members_ever(&model, name)), [15; 3], "a member joined");
            match retire {
                None => assert!(retiring(&model).is_empty()),
                Some(Retirement::Auto) => assert_eq!(retiring(&model), promised),
                Some(Retirement::Hosts(hosts)) => assert_eq!(retiring(&model), hosts),
            }
        }
    }
}

#[test]
fn clusters_that_do_not_shrink_keep_their_hosts_unless_those_are_named() {
    let mut model = fleet();
    let outcome = model.ask(shrink(only(NAME), 12, Some(Retirement::Auto)));
    assert!(outcome.freed_hosts.is_empty() && outcome.warnings[0].contains("empties no host"));
    settle(&mut model, 1);

    assert_eq!(model.ask(paced(shrink(only(NAME), 10, named("a-1")), 1)).freed_hosts, ["a-1"]);
    settle(&mut model, 1);
    assert_eq!(empty_hosts(&model), ["a-1"]);
    assert_eq!(CLUSTERS.map(|name| members_ever(&model, name)), [15, 16, 16]);
}

#[test]
fn a_shrink_that_retires_a_whole_zone_of_any_cluster_is_refused_whole() {
    let mut model = fleet();
    for (clusters, at_once) in [(Selection::All, 1), (only(NAME), usize::MAX)] {
        let why = model.refused(paced(shrink(clusters, 9, named("a-1 a-2 a-3")), at_once));
        assert!(why.contains("zone a"), "{why}");
    }
}

#[test]
fn a_cancelled_rollout_keeps_its_clusters_on_the_hosts_that_it_was_to_retire() {
    let mut model = fleet();
    model.ask(paced(shrink(Selection::All, 10, Some(Retirement::Auto)), 1));
    model.run_until_stage(Stage::Excluded);
    model.ask(Command::Each { clusters: only("rollout-1"), action: Action::Cancel });
    model.run_for(30);
    assert_eq!(CLUSTERS.map(|name| members_ever(&model, name)), [15; 3]);
    assert_eq!(BTreeSet::from_iter(loads(&model).into_values()), [3].into());
    model.assert_waits_on("a new request to leave");
}

#[test]
fn small_clusters_take_turns_at_the_zones() {
    let mut model = Model::with_zones("abcde");
    (0..10).for_each(|number| create(&mut model, &format!("c{number}"), "members: 3, coordinators: 3"));
    assert_eq!(BTreeSet::from_iter(loads(&model).into_values()), [2].into());
}

#[test]
fn a_rebalance_fills_an_empty_host_once_and_status_says_when_it_would() {
    for at_once in [1, usize::MAX] {
        let (mut model, host) = (fleet(), ["b-1".to_owned()]);
        let rebalance = paced(Command::Each { clusters: Selection::All, action: Action::Rebalance }, at_once);
        let is_advised =
            |model: &Model| model.status().warnings.iter().any(|it| it.contains("ebb rebalance db"));
        model.ask(retire(&host, false));
        assert!(model.refused(rebalance.clone()).contains("still changing"));
        settle(&mut model, usize::MAX);
        model.ask(retire(&host, true));
        model.ask(Command::Cordon { host: host[0].clone() });
        settle(&mut model, usize::MAX);
        assert!(!is_advised(&model));
        model.ask(retire(&host, true));
        assert!(is_advised(&model));
        for _ in 0..2 {
            model.ask(rebalance.clone());
            settle(&mut model, at_once);
            assert_eq!(BTreeSet::from_iter(loads(&model).into_values()), [3].into());
            assert_eq!(CLUSTERS.map(|name| members_ever(&model, name)), [17; 3]);
            assert!(!is_advised(&model));
        }
    }
}

#[test]
fn a_persons_own_shrink_during_a_rollout_leaves_the_hosts_that_are_retiring() {
    for members in [13, 10, 9] {
        let mut model = fleet();
        let freed =
            model.ask(paced(shrink(Selection::All, 9, named("a-1 a-2 b-2 c-1 d-2 e-1")), 1)).freed_hosts;
        let own = model.ask(shrink(only("two"), members, None)).clusters.remove(0);
        assert!(
            own.joining.is_empty() && own.leaving.iter().all(|it| freed.contains(&it.host)),
            "{:?}",
            own.leaving
        );
    }
}
