//! Crashes at every effect, stores that are lost or old, and random chains of all of it.

use ebb_api::{Command, ErrorKind, Stage};
use ebb_protocol::MemberId;
use rand::prelude::*;

use crate::model::*;

/// Creates a cluster, then shrinks it with a coordinator move.
fn create_and_shrink(crash: Option<Crash>) -> Model {
    let mut model = Model::with_zones("abcde");
    model.crash = crash;
    model.ask(apply("members: 10, shards: 16"));
    model.converge();
    model.ask(apply("members: 6, zones: {a: 2, b: 2, c: 1, d: 1}, coordinatorZones: 4"));
    model.converge();
    model
}

#[test]
fn a_crash_before_or_after_any_effect_ends_like_an_undisturbed_run() {
    let undisturbed = create_and_shrink(None);
    for at_effect in 0..undisturbed.effects {
        for (after_it, everything) in [(false, false), (true, false), (false, true), (true, true)] {
            let crash = Crash { at_effect, after_it, everything };
            let model = create_and_shrink(Some(crash));
            assert!(model.crash.is_none(), "{crash:?} never happened");
            assert_eq!(model.ledger().len(), 4 * 5, "{crash:?}");
            assert_eq!(model.members(), undisturbed.members(), "{crash:?}");
        }
    }
}

#[test]
fn a_shrink_finishes_when_the_store_is_lost_or_put_back_at_any_stage() {
    for stage in [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified, Stage::Destroyed] {
        for copy in 0..3 {
            let mut model = Model::cluster("members: 15");
            let before_the_request = model.saved.len();
            model.ask(scale(9));
            model.run_until_stage(Stage::Marked);
            let just_marked = model.saved.len();
            model.kill_operator();
            model.run_until("the stage", |model| !model.reached(stage).is_empty());
            model.run_for(u64::from(stage == Stage::Destroyed));

            model.restore_store([0, before_the_request, just_marked][copy]);
            model.converge();
            assert_eq!(model.members().len(), 9, "at {stage}, with copy {copy}");
            assert!(model.members().iter().all(|id| id.0 <= 15));
            // The toy database objects if an id is used again.
            model.ask(scale(12));
            model.converge();
        }
    }
}

/// A new cluster after this many of the operator's turns, with the labels written one turn later.
fn creation(turns: usize) -> Model {
    let mut model = Model::with_zones("abcde");
    model.ask(apply("members: 10, shards: 16"));
    (0..turns).for_each(|_| model.step());
    model
}

#[test]
fn a_creation_finishes_with_one_bootstrap_whenever_the_store_is_lost() {
    for turns in 1..10 {
        for labels_lag in [false, true].into_iter().take(turns) {
            let mut model = creation(turns);
            model.operator_runs = false;
            (0..usize::from(!labels_lag)).for_each(|_| model.step());
            model.restore_store(0);
            model.operator_runs = true;
            model.converge();
        }
    }
}

#[test]
fn a_creation_goes_on_without_a_missing_volume_if_the_keepers_know_that_it_has_no_shards() {
    let mut model = creation(1);
    model.operator_runs = false;
    model.step();
    model.lose_folder(MemberId(10));
    model.dark.insert(model.host_of(MemberId(10)));
    model.restore_store(0);
    model.operator_runs = true;
    model.run_for(10);
    assert_eq!((model.database.bootstrapped.len(), model.database.seen.quorum.lineage), (1, 1));
    model.dark.clear();
    model.run_for(10);
    model.converge();
}

#[test]
fn an_earlier_releases_creation_that_may_have_missing_volumes_is_not_bootstrapped_and_says_what_helps() {
    let mut model = creation(1);
    model.operator_runs = false;
    model.drop_founding();
    model.step();
    model.lose_folder(MemberId(10));
    model.dark.insert(model.host_of(MemberId(10)));
    model.restore_store(0);
    model.operator_runs = true;
    model.run_for(10);
    assert!(model.database.bootstrapped.is_empty());
    // A label can lag, so this may as well be a cluster with data whose coordinators' hosts are away.
    assert_eq!(model.status().blockers[0].help.as_deref(), Some("ebb get hosts"));
    model.assert_waits_on("Only if you know that it never took a write");

    // Its host comes back without it.
    model.dark.clear();
    model.restore_store(model.saved.len());
    model.converge();
}

fn random_request(model: &Model, random: &mut StdRng) -> Command {
    let members = random.random_range(3..16);
    let host = format!("{}-{}", random.random_range('a'..='f'), random.random_range(1..=3));
    match random.random_range(0..12) {
        0..3 => scale(members),
        3 => cancel(),
        4 => pause(random.random()),
        5 => replace(model.members().into_iter().choose_multiple(random, 2)),
        6 => retire(&[host], random.random_bool(0.3)),
        7 => delete_all_pods(),
        8 => {
            let counts: [u32; 6] = std::array::from_fn(|_| random.random_range(0..4));
            let zones: Vec<_> = ('a'..).zip(counts).map(|(zone, count)| format!("{zone}: {count}")).collect();
            apply(&format!(
                "members: {}, zones: {{{}}}, coordinatorZones: 3",
                counts.iter().sum::<u32>(),
                zones.join(", ")
            ))
        }
        9 => apply(&format!(
            "members: {members}, coordinators: {}, coordinatorZones: 3",
            [3, 5, 7].choose(random).unwrap()
        )),
        10 => apply(&format!(
            "members: {members}, config: {{cacheSize: {}}}",
            ["8MiB", "1TiB"].choose(random).unwrap()
        )),
        _ => Command::DeleteCluster { cluster: NAME.into(), destroy_data: None },
    }
}

fn run_chain(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut model = Model::with_zones("abcdef");
    model.ask(apply("members: 10, shards: 16"));
    model.converge();
    for step in 0..12 {
        let request = random_request(&model, &mut random);
        let request = if step % 2 == seed % 2 { request } else { Command::Forced(request.into()) };
        if let Err(error) = model.command(request, false) {
            assert!(matches!(error.kind, ErrorKind::Refused | ErrorKind::NotFound), "{error}");
        }
        let at_effect = model.effects + random.random_range(0..12);
        model.crash =
            Some(Crash { at_effect, after_it: random.random(), everything: random.random_bool(0.3) });
        model.operator_runs = random.random_bool(0.8);
        (0..random.random_range(0..25)).for_each(|_| model.step());
    }
    (model.crash, model.operator_runs) = (None, true);
    if model.snapshot().cluster.requests.deleted {
        let lift = retire(&model.snapshot().hosts.into_keys().collect::<Vec<_>>(), true);
        model.ask(lift);
        model.ask(Command::Forced(apply("members: 10").into()));
    }
    model.ask(pause(false));
    model.converge();
}

/// `EBB_MODEL_CHAINS` sets how many.
#[test]
fn random_chains_of_requests_and_crashes_converge() {
    let chains = std::env::var("EBB_MODEL_CHAINS").map_or(50, |count| count.parse().unwrap());
    for seed in 0..chains {
        assert!(std::panic::catch_unwind(|| run_chain(seed)).is_ok(), "seed {seed} failed");
    }
}
