//! Upgrades, among machines that follow the record whenever they hear of it.

use ebb_protocol::format::{Feature, Features};
use ebb_protocol::guard::Guard;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

struct Fleet {
    story: Story,
    /// Each host's copy of the record of requests, by zone.
    disks: BTreeMap<&'static str, Vec<RequestRecord>>,
}

fn to_next() -> UpgradeCommand {
    let own = Settings::default().release;
    let release = Release { hash: "2".into(), formats: *own.formats.start()..=own.formats.end() + 1, ..own };
    UpgradeCommand::To {
        release,
        clusters: Selection::All,
        pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) },
    }
}

impl Fleet {
    fn new() -> Fleet {
        let mut fleet = Fleet { story: Story::with_hosts(), disks: BTreeMap::new() };
        fleet.run(1, &ZONES);
        fleet
    }

    fn stage(&self) -> Option<UpgradeStage> {
        self.story.objects().upgrade().map(|upgrade| upgrade.stage)
    }

    /// Only the hosts of these zones are in reach.
    fn ask(&mut self, command: UpgradeCommand, zones: &[&'static str]) -> Result<Outcome> {
        self.story.silent =
            ZONES.iter().filter(|it| !zones.contains(it)).map(|it| format!("{it}-1")).collect();
        self.story.command(Command::Upgrade(command))
    }

    /// A step a second, with only the hosts of these zones in reach.
    fn run(&mut self, seconds: u32, zones: &[&'static str]) {
        let address = ([127, 0, 0, 1], 1).into();
        let silent =
            Vec::from_iter(ZONES.iter().filter(|it| !zones.contains(it)).map(|it| format!("{it}-1")));
        for _ in 0..seconds {
            self.story.silent.clone_from(&silent);
            for zone in zones {
                let records = self.disks.get(zone).cloned().unwrap_or_default();
                let report = Report {
                    host: format!("{zone}-1"),
                    saved: highest_serial(&records),
                    ..Report::default()
                };
                if self.story.send(Request::Report(report)).is_err() {
                    self.story.send(Request::Join(Join { records, ..join_of(zone) })).unwrap();
                }
            }
            let agents = zones.iter().map(|zone| (Daemon::Agent(format!("{zone}-1")), zone.to_string()));
            for (daemon, zone) in agents.chain([(Daemon::Controller(address), String::new())]) {
                let Some(record) = self.story.objects().records.get(&RecordKey::Upgrade).cloned() else {
                    break;
                };
                let runs =
                    record.upgrade().map(|it| it.release(it.has_moved(&daemon, &zone)).clone()).unwrap();
                let report =
                    DaemonReport { daemon, runs, record, state: DaemonState::Ready, has_gateway: false };
                self.story.send(Request::Daemon(report.into())).unwrap();
            }
            let row = ControllerRow {
                name: "c".into(),
                address,
                pid: None,
                leader: true,
                ready: true,
                version: None,
            };
            self.story.send(Request::AdvanceUpgrade(vec![row])).unwrap();
            self.story.advance(Duration::from_secs(1));
            for zone in zones {
                self.disks
                    .insert(zone, self.story.objects().records_for(&format!("{zone}-1")).cloned().collect());
            }
        }
    }

    fn put_back(&mut self, store: BTreeMap<String, Entry>) {
        self.story.disk = store;
        self.story.saved.clear();
        self.story.restart();
    }

    /// Whether any host has been told that it may write the new format.
    fn has_new_data(&self) -> bool {
        self.disks
            .values()
            .flatten()
            .filter_map(RequestRecord::upgrade)
            .any(|it| it.format > *it.from.formats.end())
    }
}

#[test]
fn a_zone_moves_only_once_the_one_before_has_or_is_away() {
    let mut fleet = Fleet::new();
    fleet.ask(to_next(), &ZONES).unwrap();
    fleet.run(3, &ZONES);
    let moved = |fleet: &Fleet| fleet.story.objects().upgrade().unwrap().zones.clone();
    assert_eq!(moved(&fleet), Scope::Only(["a".into(), "b".into()].into()));

    // Its new program may be hanging, which takes longer to show than a host takes to be missed.
    fleet.run(15, &["a", "c", "d", "e"]);
    assert_eq!(moved(&fleet), Scope::Only(["a".into(), "b".into()].into()));
    assert_fails(fleet.ask(UpgradeCommand::Finalize, &ZONES), ErrorKind::Refused, "under way");
    fleet.run(15, &["a", "c", "d", "e"]);
    assert_eq!(fleet.stage(), Some(UpgradeStage::Upgraded));
}

/// Gives random commands, while hosts come and go and old stores are put back. Returns whether there was new data.
fn survives_old_stores(seed: u64) -> Result<bool, String> {
    let (mut fleet, mut random, mut stores) = (Fleet::new(), StdRng::seed_from_u64(seed), Vec::new());
    for _ in 0..25 {
        stores.push(fleet.story.disk.clone());
        let [first, second] =
            [(); 2].map(|()| Vec::from_iter(ZONES.into_iter().filter(|_| random.random_bool(0.6))));
        fleet.run(random.random_range(1..20), &first);
        let commands =
            [to_next(), UpgradeCommand::Finalize, UpgradeCommand::Finalize, UpgradeCommand::RollBack];
        let command = commands.choose(&mut random).unwrap().clone();
        if fleet.ask(command.clone(), &second).is_ok()
            && command == UpgradeCommand::RollBack
            && fleet.has_new_data()
        {
            return Err(format!("seed {seed} went back to a release that can't read its data"));
        }
        fleet.run(2, &second);
        if random.random_bool(0.4) {
            fleet.put_back(stores[stores.len().saturating_sub(random.random_range(1..4))].clone());
        }
    }
    fleet.run(60, &ZONES);
    let has_ended_well = match fleet.has_new_data() {
        true => fleet.stage() == Some(UpgradeStage::Finalized),
        false => fleet.stage().is_none_or(UpgradeStage::is_at_rest),
    };
    has_ended_well.then(|| fleet.has_new_data()).ok_or(format!("seed {seed} ended as {:?}", fleet.stage()))
}

#[test]
fn no_old_store_goes_back_once_any_host_may_write_the_new_format() {
    let seeds = 0..std::env::var("EBB_SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let finalized = seeds.filter(|seed| survives_old_stores(*seed).unwrap()).count();
    assert!(finalized > 20, "only {finalized} runs got that far");

    Guard::switch_off(Some(Guard::FinalizeIsSavedFirst));
    println!("without the guard, {}", (0..2000).find_map(|seed| survives_old_stores(seed).err()).unwrap());
}

#[test]
fn the_way_back_outlasts_a_second_release() {
    let (mut fleet, first) = (Fleet::new(), Settings::default().release);
    let UpgradeCommand::To { release: next, clusters, pace } = to_next() else { unreachable!() };
    let to = |release| UpgradeCommand::To { release, clusters: clusters.clone(), pace };
    let fixed = Release { hash: "3".into(), ..next };
    for command in [to_next(), to(fixed), UpgradeCommand::RollBack, to(first.clone())] {
        fleet.ask(command, &ZONES).unwrap();
        fleet.run(20, &ZONES);
    }
    let upgrade = fleet.story.objects().upgrade().unwrap();
    assert_eq!((upgrade.stage, &upgrade.from), (UpgradeStage::RolledBack, &first));
}

#[test]
fn a_restore_gets_the_new_release_once_the_machines_have_it() {
    for seconds_into_the_upgrade in [0, 20] {
        let mut fleet = Fleet::new();
        fleet.story.apply("db", ClusterSpec::new(5)).unwrap();
        let UpgradeCommand::To { release, pace, .. } = to_next() else { unreachable!() };
        fleet.ask(UpgradeCommand::To { release, clusters: Selection::All, pace }, &ZONES).unwrap();
        fleet.run(seconds_into_the_upgrade, &ZONES);
        let (from, at) = ("file:///backups".into(), fleet.story.now.wall);
        let restore = Restore { from, cluster: Default::default(), step: 1, at, hold: None, bytes: 0 };
        let manifest = Manifest::new("restored", ClusterSpec::new(5)).into();
        fleet.story.command(Command::Restore { manifest, restore, users: Default::default() }).unwrap();
        fleet.run(20, &ZONES);
        let objects = fleet.story.objects();
        let Scope::Only(moved) = &objects.upgrade().unwrap().clusters else { panic!("db has yet to move") };
        assert!(moved.contains(&objects.clusters["restored"].id));
    }
}

#[test]
fn a_full_cluster_is_upgraded_unless_it_fills_up_only_with_the_new_release() {
    use ebb_protocol::admin::{Blockage, Hindrance, Observation, ShardCounts};

    let (text, shards, members) = Default::default();
    let full = Observation {
        shards: ShardCounts { total: 4, ..ShardCounts::default() },
        blocked: vec![Blockage { kind: Hindrance::Full, text, shards, members }],
        ..Observation::default()
    };
    let well =
        ShardCounts { total: 4, writable: 4, fully_replicated: 4, changing: 0, by_copies: [0, 0, 0, 4] };
    for (was_full, outcome) in [(true, UpgradeStage::Upgraded), (false, UpgradeStage::RolledBack)] {
        let mut fleet = Fleet::new();
        fleet.story.apply("db", ClusterSpec::new(5)).unwrap();
        fleet.ask(to_next(), &ZONES).unwrap();
        let before =
            if was_full { full.clone() } else { Observation { shards: well.clone(), ..Default::default() } };
        fleet.story.observed.insert("db".into(), before);
        for _ in 0..80 {
            fleet.run(1, &ZONES);
            fleet.story.send(Request::AdvanceRollouts).unwrap();
            if fleet.story.objects().upgrade().unwrap().clusters != Scope::NONE {
                fleet.story.observed.insert("db".into(), full.clone());
            }
        }
        assert_eq!(fleet.stage(), Some(outcome));
    }
}

#[test]
fn finalizing_takes_no_silence_for_a_yes() {
    let mut fleet = Fleet::new();
    fleet.ask(to_next(), &ZONES).unwrap();
    fleet.run(20, &ZONES);
    fleet.story.apply("db", ClusterSpec::new(5)).unwrap();
    fleet.story.take_lease();
    fleet.story.add_member(1);
    fleet.run(10, &ZONES[1..]);
    assert_fails(fleet.ask(UpgradeCommand::Finalize, &ZONES[1..]), ErrorKind::Refused, "db-1 may be running");
    fleet.story.observed.insert("db".into(), Default::default());
    fleet.ask(UpgradeCommand::Finalize, &ZONES[1..]).unwrap();
}

#[test]
fn headroom_is_waived_only_after_the_finalize() {
    let mut story = Story::with_cluster();
    story.settings.features = Features::unfinalized();
    story.restart();
    story.rejoin();
    let waiving = |name| {
        let spec = ClusterSpec { headroom: Headroom::None, ..ClusterSpec::new(10) };
        Command::Apply { manifests: vec![Manifest::new(name, spec)], if_generation: None }
    };
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    for command in [waiving("db"), waiving("new"), Command::Rollout { command: waiving("db").into(), pace }] {
        assert_fails(story.command(command), ErrorKind::Refused, "--finalize");
    }
    story.settings.features.commit(Feature::FORMAT);
    story.command(waiving("db")).unwrap();
}

#[test]
fn limits_labels_and_history_wait_for_the_finalize() {
    let mut story = Story::with_cluster();
    story.settings.features = Features::unfinalized();
    story.restart();
    story.rejoin();
    let applying = |spec| Command::Apply { manifests: vec![Manifest::new("new", spec)], if_generation: None };
    let (plain, hold) = (ClusterSpec::new(10), "1h".parse().ok());
    let terms = Terms { limits: Limits { hold, ..Limits::default() }, ..Terms::default() };
    for command in [
        applying(ClusterSpec { host_selector: [("pool".into(), "gold".into())].into(), ..plain.clone() }),
        Command::Label { hosts: vec!["a-1".into()], labels: [("pool".into(), None)].into() },
        applying(ClusterSpec { autoscale: Some(Autoscale { min: 5, max: 9 }), ..plain.clone() }),
        applying(ClusterSpec { hold, ..plain.clone() }),
        applying(ClusterSpec { window: "any".parse().ok(), ..plain.clone() }),
        applying(ClusterSpec { max_p99: "1s".parse().ok(), ..plain.clone() }),
        Command::With { command: applying(plain.clone()).into(), terms },
        Command::Each { clusters: Selection::All, action: Action::Undo { change: None } },
    ] {
        assert_fails(story.command(command), ErrorKind::Refused, "--finalize");
    }
    story.command(applying(plain)).unwrap();
    assert_eq!(story.core.objects().history_of("new"), []);
}
