//! Requests in any order, sensible or not. Each may be refused, but none may panic or leave an invalid spec.

use std::time::Duration;

use ebb_api::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::model::*;

const CLUSTERS: [&str; 3] = [NAME, "two", "new"];

fn pick<T: Clone>(random: &mut StdRng, choices: &[T]) -> T {
    choices.choose(random).unwrap().clone()
}

/// Mostly one of `usual`, and now and then one of `odd`.
fn draw<T: Clone>(random: &mut StdRng, usual: &[T], odd: &[T]) -> T {
    let choices = if random.random_bool(0.1) { odd } else { usual };
    pick(random, choices)
}

fn period(random: &mut StdRng) -> Period {
    Period(Duration::from_secs(draw(random, &[1, 600], &[0, 1 << 40, u64::MAX])))
}

fn hosts(random: &mut StdRng) -> Vec<String> {
    let count = draw(random, &[1, 2], &[0, 4]);
    (0..count).map(|_| draw(random, &["a-1", "a-2", "b-1", "c-3"], &["a-3", "nowhere"]).into()).collect()
}

fn selection(random: &mut StdRng) -> Selection {
    let names = [NAME, "two", "new", "rollout-1", "rollout-2"];
    match random.random_range(0..4) {
        0 => Selection::All,
        count => Selection::Named((0..count.min(2)).map(|_| pick(random, &names).into()).collect()),
    }
}

fn members(random: &mut StdRng) -> u32 {
    draw(random, &[3, 5, 6, 9], &[0, 1, u32::MAX])
}

/// The cluster's present spec, with a few keys changed.
fn file(model: &Model, name: &str, random: &mut StdRng) -> Manifest {
    let present = model.core.objects().clusters.get(name).map(|it| it.spec.clone());
    let mut spec = present.unwrap_or_else(|| spec("members: 3, coordinators: 3, shards: 8"));
    for _ in 0..random.random_range(1..=2) {
        let (bounds, size) = (spec.autoscale.unwrap_or(Autoscale { min: 3, max: 6 }), members(random));
        match random.random_range(0..10) {
            0 | 1 => (spec.members, spec.zones) = (size, None),
            2 => spec.autoscale = Some(Autoscale { min: size, ..bounds }),
            3 => spec.autoscale = Some(Autoscale { max: size, ..bounds }),
            4 => spec.min_members = Some(size),
            5 => (spec.coordinators, spec.coordinator_zones) = (pick(random, &[3, 5]), Some(3)),
            6 => spec.hold = Some(period(random)),
            7 => spec.replace_after = period(random),
            8 => spec.once_window = Some(period(random)),
            _ => spec.volume_size = Size(draw(random, &[1 << 30, 1 << 40], &[1, 1 << 60])),
        }
    }
    Manifest::new(name, spec)
}

fn request(model: &Model, random: &mut StdRng) -> Command {
    let (clusters, cluster) = (selection(random), pick(random, &CLUSTERS).to_owned());
    let mut command = match random.random_range(0..16) {
        0..4 => {
            let names = &CLUSTERS[pick(random, &[0..1, 0..2, 1..3])];
            let manifests = names.iter().map(|name| file(model, name, random)).collect();
            Command::Apply { manifests, if_generation: None }
        }
        4 | 5 => {
            let retire = [None, None, Some(Retirement::Auto), Some(Retirement::Hosts(hosts(random)))];
            let resize =
                Resize { members: Some(members(random)), retire: pick(random, &retire), ..Resize::default() };
            Command::Each { clusters, action: Action::Scale(resize) }
        }
        6..11 => {
            let undo = Action::Undo { change: pick(random, &[None, Some(2), Some(u64::MAX)]) };
            let actions =
                [Action::Pause, Action::Resume, Action::Resume, Action::Cancel, Action::Rebalance, undo];
            Command::Each { clusters, action: pick(random, &actions) }
        }
        11 => {
            Command::DeleteCluster { destroy_data: random.random_bool(0.5).then(|| cluster.clone()), cluster }
        }
        12 => Command::Retire { hosts: hosts(random), undo: random.random() },
        13 => Command::Maintenance { hosts: hosts(random), duration: period(random).0, run: None },
        14 => Command::Replace { members: vec![format!("{cluster}-{}", random.random_range(0..8))], cluster },
        _ => Command::Pause { cluster, paused: random.random() },
    };
    let can_be_paced =
        matches!(command, Command::Apply { .. } | Command::Each { .. } | Command::Retire { .. });
    if can_be_paced && random.random_bool(0.35) {
        let pace = RolloutPace { at_once: draw(random, &[1, 2], &[0, u32::MAX]), soak: period(random) };
        command = Command::Rollout { command: command.into(), pace };
    }
    if random.random_bool(0.2) {
        let limits = Limits { hold: Some(period(random)), ..Limits::default() };
        command = Command::With { command: command.into(), terms: Terms { limits, ..Terms::default() } };
    }
    if random.random_bool(0.3) { Command::Forced(command.into()) } else { command }
}

fn tell(seed: u64) {
    let (mut model, random) = (Model::with_zones("abc"), &mut StdRng::seed_from_u64(seed));
    let keys = "members: 6, coordinators: 3, shards: 8, autoscale: {min: 3, max: 6}";
    let manifests = CLUSTERS[..2].iter().map(|name| Manifest::new(*name, spec(keys))).collect();
    model.ask(Command::Apply { manifests, if_generation: None });
    model.converge();
    for _ in 0..60 {
        let command = request(&model, random);
        println!("seed {seed}: {command:?}");
        ebb_orchestrator::clusters_to_observe(model.core.objects(), &command);
        let _ = model.command(command, false);
        model.operator_runs = random.random();
        (0..pick(random, &[0, 1, 5])).for_each(|_| model.step());
        model.statuses().for_each(drop);
        let objects = model.core.objects();
        objects.rollout_rows();
        objects.clusters.values().for_each(|cluster| cluster.spec.validate().unwrap());
    }
}

/// `SEEDS` makes the search longer.
#[test]
fn no_request_panics_or_leaves_an_invalid_spec() {
    let seeds = std::env::var("SEEDS").map_or(30, |it| it.parse().unwrap());
    let failed = Vec::from_iter((0..seeds).filter(|seed| std::panic::catch_unwind(|| tell(*seed)).is_err()));
    assert!(failed.is_empty(), "seeds {failed:?}");
}
