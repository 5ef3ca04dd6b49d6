//! One person begins a rollout and cancels it, while another makes requests at random. All of the other's must stand.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::model::*;

const CLUSTERS: [&str; 2] = ["c1", "c2"];
const MEMBERS: u32 = 8;

/// What the second person has asked for.
#[derive(Default)]
struct Wishes {
    retired: BTreeSet<String>,
    replaced: BTreeSet<String>,
    drain_rates: BTreeMap<String, DrainRate>,
    windows: BTreeMap<String, Period>,
}

fn each(clusters: Selection, action: Action) -> Command {
    Command::Each { clusters, action }
}

fn named(name: &str) -> Selection {
    Selection::Named(vec![name.into()])
}

fn apply_to(name: &str, spec: ClusterSpec) -> Command {
    Command::Forced(Command::Apply { manifests: vec![Manifest::new(name, spec)], if_generation: None }.into())
}

fn settle(model: &mut Model) {
    model.run_until("convergence", |model| model.statuses().all(|status| status.converged));
}

/// Both clusters are on the first two hosts of zones a to d, so that a rebalance has work to do.
fn crowded_fleet() -> Model {
    let mut model = Model::with_zones("abcde");
    let hosts = model.core.objects().hosts.keys().filter(|it| it.starts_with('e') || it.ends_with('3'));
    let late = Vec::from_iter(hosts.cloned());
    late.iter().for_each(|host| drop(model.ask(Command::Cordon { host: host.clone() })));
    let spec = spec("members: 8, zones: {a: 2, b: 2, c: 2, d: 2}, coordinators: 3, shards: 32");
    CLUSTERS.iter().for_each(|name| drop(model.ask(apply_to(name, spec.clone()))));
    settle(&mut model);
    model.ask(retire(&late, true));
    model
}

impl Wishes {
    fn ask_one(&mut self, model: &mut Model, random: &mut StdRng) {
        let name = CLUSTERS.choose(random).unwrap().to_string();
        match random.random_range(0..4) {
            0 => {
                let host = ["a-1", "b-1"].choose(random).unwrap().to_string();
                model.ask(retire(std::slice::from_ref(&host), false));
                self.retired.insert(host);
            }
            1 => {
                let (_, volume) = model.core.objects().volumes_of(&name).find(|it| it.1.zone == "c").unwrap();
                let member = volume.metadata.name.clone();
                model.ask(Command::Replace { cluster: name, members: vec![member.clone()] });
                self.replaced.insert(member);
            }
            2 => {
                let rate: DrainRate = format!("{}MiB", random.random_range(1..500)).parse().unwrap();
                let resize = Resize { drain_rate: Some(rate), ..Resize::default() };
                model.ask(each(named(&name), Action::Scale(resize)));
                self.drain_rates.insert(name, rate);
            }
            _ => {
                let spec = model.core.objects().clusters[&name].spec.clone();
                let window = Period(spec.once_window().0 + Duration::from_secs(3600));
                model.ask(apply_to(&name, ClusterSpec { once_window: Some(window), ..spec }));
                self.windows.insert(name, window);
            }
        }
    }
}

fn tell(seed: u64) {
    println!("seed {seed}");
    let (mut model, mut wishes, random) =
        (crowded_fleet(), Wishes::default(), &mut StdRng::seed_from_u64(seed));
    let shrink = |zones| {
        let resize = Resize { members: Some(6), zones, retire: Some(Retirement::Auto), ..Resize::default() };
        each(Selection::All, Action::Scale(resize))
    };
    let without_d = [("a", 2), ("b", 2), ("c", 2), ("d", 0)].map(|(zone, count)| (zone.to_owned(), count));
    let command = match seed % 4 {
        0 => each(Selection::All, Action::Rebalance),
        1 => shrink(None),
        2 => {
            model.ask(retire(&["d-3".into()], false));
            shrink(Some(without_d.into()))
        }
        _ => retire(&["a-1".into(), "d-1".into()], false),
    };
    // A rebalance is refused during another change.
    (0..random.random_range(0..=seed % 4)).for_each(|_| wishes.ask_one(&mut model, random));
    let before = model.core.objects().volumes.clone();
    // So the cancel comes before any member has gone.
    model.operator_runs = false;
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::from_secs(300)) };
    assert!(model.ask(Command::Rollout { command: command.into(), pace }).rollout.is_some());
    model.run_for(1);
    (0..random.random_range(0..4)).for_each(|_| wishes.ask_one(&mut model, random));
    model.ask(each(named("rollout-1"), Action::Cancel));
    model.operator_runs = true;

    let must_go = |volume: &Volume| {
        wishes.retired.contains(&volume.host) || wishes.replaced.contains(&volume.metadata.name)
    };
    model.run_until("the second person's moves", |model| !model.core.objects().volumes.values().any(must_go));
    model.run_for(30);
    let Objects { clusters, volumes, .. } = model.core.objects();
    for (name, volume) in &before {
        assert!(must_go(volume) || volumes.contains_key(name), "{name} left, though nobody asks for that");
    }
    assert!(clusters.values().all(|cluster| cluster.spec.members == MEMBERS));
    wishes.drain_rates.iter().for_each(|(name, rate)| assert_eq!(clusters[name].spec.drain_rate, *rate));
    wishes.windows.iter().for_each(|(name, window)| assert_eq!(clusters[name].spec.once_window(), *window));
}

#[test]
fn a_cancelled_rebalance_undoes_all_of_itself_and_nothing_else() {
    (0..60).step_by(4).for_each(tell);
}

#[test]
fn a_cancelled_shrink_undoes_all_of_itself_and_nothing_else() {
    (1..60).step_by(4).for_each(tell);
}

#[test]
fn a_cancelled_evacuation_undoes_all_of_itself_and_nothing_else() {
    (2..60).step_by(4).for_each(tell);
}

#[test]
fn a_cancelled_retirement_undoes_all_of_itself_and_nothing_else() {
    (3..60).step_by(4).for_each(tell);
}

#[test]
fn a_cancel_keeps_the_longer_once_window() {
    let mut model = Model::cluster("members: 10, onceWindow: 2s");
    model.ask(scale(5));
    model.ask(apply("members: 5, onceWindow: 24h"));
    model.ask(cancel());
    let spec = model.snapshot().cluster.spec;
    assert_eq!((spec.members, spec.once_window().0.as_secs()), (10, 24 * 3600));
}

#[test]
fn a_rollback_outlasts_the_requests_that_join_its_operation() {
    let mut model = Model::cluster("members: 15");
    model.ask(apply("members: 10, config: {cacheSize: 900TiB}"));
    model.run_until("the rollback", |model| model.status().rollback.is_some());
    let slower = Resize { drain_rate: Some("1MiB".parse().unwrap()), ..Resize::default() };
    for command in [retire(&["a-1".into()], false), each(Selection::All, Action::Scale(slower))] {
        model.ask(command);
    }
    model.converge();
    assert!(model.status().rollback.is_some());
    model.ask(scale(11));
    assert!(model.status().rollback.is_none());
}

#[test]
fn a_scale_without_a_size_leaves_the_zones_key_alone() {
    let mut model = Model::with_zones("abcde");
    model.ask(apply("members: 4, coordinators: 3"));
    model.converge();
    model.dark.extend(["e-1", "e-2", "e-3"].map(String::from));
    model.run_for(10);
    model.ask(Command::Forget { hosts: Vec::from_iter(model.dark.clone()) });
    model.ask(scale(8));
    model.converge();
    model.dark.clear();
    model.run_for(1);
    let slower = Resize { drain_rate: Some("1MiB".parse().unwrap()), ..Resize::default() };
    model.ask(each(Selection::All, Action::Scale(slower)));
    assert_eq!(model.snapshot().cluster.spec.zones, None);
}
