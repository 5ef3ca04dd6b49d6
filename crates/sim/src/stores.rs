//! Every request that was acknowledged stands, whatever becomes of the orchestrator's store.
//!
//! The shipped cores of the orchestrator and the agents take a random series of commands, with no database. After each,
//! the store may be lost, put back to any earlier state, or copied to a second group of controllers that runs beside the
//! first. Hosts come and go meanwhile, and agents are slow to save.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_agent::Action;
use ebb_api::{
    Batch, CallerRole, ClusterSpec, Command, Grant, Join, Manifest, Objects, Period, Reply, Report, Request,
    RequestRecord, Resize, Result, RolloutPace, Scale, Selection, Serial, TokenCommand, Touched, Uid,
    UserChange, VolumeLabel, Write, highest_serial,
};
use ebb_orchestrator::{Core, Entry, Now, Observations, Settings};
use ebb_protocol::{ClusterId, MemberId, Time};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tracing::info;

use crate::environment::{Random, wall_clock};
use crate::verdict::{self, require};
use crate::{Broken, Summary};

const CLUSTERS: [&str; 2] = ["x", "y"];
const COMMANDS: usize = 40;

pub fn run(seed: u64) -> std::result::Result<Summary, Broken> {
    verdict::catch(|| Installation::new(seed).run(Installation::draw_command))
}

/// The same, with half of the commands about tokens and users.
pub fn run_with_identities(seed: u64) -> std::result::Result<Summary, Broken> {
    verdict::catch(|| Installation::new(seed).run(Installation::draw_with_identities))
}

struct Store {
    core: Core,
    transactions: Vec<Vec<Entry>>,
    /// What the hosts have reported to this run of it.
    saved: BTreeMap<String, Serial>,
}

struct Host {
    zone: String,
    agent: ebb_agent::Core,
    /// The store that it can reach, unless it is away.
    side: Option<usize>,
    is_joined: bool,
    records: Vec<RequestRecord>,
    saved: Serial,
    labels: BTreeMap<Uid, VolumeLabel>,
    destroyed: BTreeSet<ClusterId>,
    /// For the check, which forgets none.
    ever_destroyed: BTreeSet<ClusterId>,
}

/// A cluster's, a host's or a rollout's name, and one thing that people can ask of it.
type Setting = (String, &'static str);

struct Installation {
    random: Random,
    now: Time,
    stores: Vec<Store>,
    backups: Vec<Vec<Vec<Entry>>>,
    hosts: BTreeMap<String, Host>,
    /// Of the last acknowledged request, and of unsaved ones since. `None` stands for the default.
    allowed: BTreeMap<Setting, BTreeSet<Option<String>>>,
    numbers: BTreeMap<(ClusterId, MemberId), Uid>,
    /// Only one host loses its disk, or is lost for good.
    has_lost_a_host: bool,
    summary: Summary,
}

fn settings(objects: &Objects) -> BTreeMap<Setting, String> {
    let mut all = BTreeMap::new();
    let mut set =
        |name: &str, key, value: Option<String>| all.extend(value.map(|it| ((name.into(), key), it)));
    let flag = |is_set: bool| is_set.then(String::new);
    for (name, cluster) in &objects.clusters {
        set(name, "id", Some(format!("{} {}", cluster.id, objects.secrets[name].encrypted_password)));
        set(name, "members", Some(cluster.spec.members.to_string()));
        set(name, "users", Some(format!("{:?}", objects.secrets[name].users.by_name)));
        set(name, "paused", flag(cluster.requests.paused));
        set(name, "deleted", flag(cluster.requests.deleted));
    }
    for (name, host) in objects.hosts.iter().filter(|(_, host)| !host.forgotten) {
        set(name, "listed", flag(true));
        set(name, "retiring", flag(host.retiring));
        set(name, "maintenance", host.maintenance_until.map(|until| until.to_string()));
    }
    for token in objects.tokens().filter(|token| !token.revoked) {
        set(&token.grant.name, "token", Some(token.verifier.as_str().into()));
    }
    for (name, rollout) in &objects.rollouts {
        set(
            name,
            "rollout",
            Some(format!("{} {} {}", rollout.metadata.uid, rollout.is_open(), rollout.paused)),
        );
    }
    all
}

impl Installation {
    fn new(seed: u64) -> Installation {
        let (now, stores, backups, hosts, allowed, numbers, has_lost_a_host, summary) = Default::default();
        let random = Random::seed_from_u64(seed);
        let mut it =
            Installation { random, now, stores, backups, hosts, allowed, numbers, has_lost_a_host, summary };
        it.stores = vec![it.open(Vec::new())];
        for zone in &["a", "b", "c", "d", "e"][..it.random.random_range(3..=5)] {
            (0..it.random.random_range(1..=4)).for_each(|_| it.add_host(zone));
        }
        it.settle();
        it
    }

    fn add_host(&mut self, zone: &str) {
        let name = format!("{zone}-{}", self.allowed.len());
        let (agent, _) =
            ebb_agent::Core::resume(name.clone(), Join::new(&name, zone).place(), Vec::new(), [].into());
        let (is_joined, records, saved, labels, destroyed, ever_destroyed) = Default::default();
        self.allowed.insert((name.clone(), "listed"), [None, Some(String::new())].into());
        let host = Host {
            zone: zone.into(),
            agent,
            side: Some(0),
            is_joined,
            records,
            saved,
            labels,
            destroyed,
            ever_destroyed,
        };
        self.hosts.insert(name, host);
    }

    fn clock(&self) -> Now {
        Now { wall: wall_clock(self.now, Default::default()), monotonic: self.now }
    }

    fn open(&mut self, transactions: Vec<Vec<Entry>>) -> Store {
        let (entries, seed) = (transactions.iter().flatten().cloned(), self.random.random());
        Store {
            core: Core::restore(entries, Settings::default(), seed, self.clock()),
            transactions,
            saved: [].into(),
        }
    }

    fn run(mut self, draw: fn(&mut Self, usize) -> (Command, Vec<Setting>)) -> Summary {
        for _ in 0..COMMANDS {
            let side = self.random.random_range(0..self.stores.len());
            let (command, named) = draw(&mut self, side);
            self.ask(side, command, named);
            self.add_member(side);
            self.strike();
            (0..*[1, 4, 8].choose(&mut self.random).expect("there are choices")).for_each(|_| self.step(0.8));
        }
        self.stores.truncate(1);
        self.settle();
        let host = self.hosts.keys().next().expect("there are hosts").clone();
        let probe = Command::Maintenance { hosts: vec![host.clone()], duration: Duration::ZERO, run: None };
        let is_saved = self.ask(0, probe, vec![(host, "maintenance")]);
        require!(Convergence, is_saved, "with every host back, a request is not saved");
        Summary { length: self.now, ..self.summary }
    }

    fn settle(&mut self) {
        self.hosts.values_mut().for_each(|host| (host.side, host.is_joined) = (Some(0), false));
        (0..15).for_each(|_| self.step(1.0));
    }

    fn handle(&mut self, side: usize, request: Request) -> Result<Reply> {
        let (now, store) = (self.clock(), &mut self.stores[side]);
        let (reply, entries) = store.core.handle(request, &Observations::new(), now)?;
        for entry in &entries {
            if let Entry::Event(event) = entry {
                info!("store {side}: {}", event.message);
            }
        }
        store.transactions.extend((!entries.is_empty()).then_some(entries));
        Ok(reply)
    }

    /// A second, in which each agent has this chance of a turn.
    fn step(&mut self, chance: f64) {
        self.now += Duration::from_secs(1);
        let now = self.clock();
        self.stores.iter_mut().for_each(|store| store.transactions.push(store.core.tick(now)));
        let mut names = Vec::from_iter(self.hosts.keys().cloned());
        names.shuffle(&mut self.random);
        names.retain(|_| self.random.random_bool(chance));
        names.iter().for_each(|name| self.run_agent(name));
    }

    fn run_agent(&mut self, name: &str) {
        let mut host = self.hosts.remove(name).expect("it was listed");
        if let Some(side) = host.side {
            if !host.is_joined {
                let (records, destroyed) = (host.records.clone(), host.destroyed.clone());
                let volumes = host.labels.values().cloned().collect();
                let join = Join { records, destroyed, volumes, ..Join::new(name, &host.zone) };
                let reply = self.handle(side, Request::Join(join));
                require!(Convergence, matches!(reply, Ok(Reply::Version(_))), "{name} can't join: {reply:?}");
                host.agent.forget_records();
                host.saved = Serial::default();
            }
            let touched = Touched { everything: true, ..Touched::default() };
            let actions = host.agent.sync(self.stores[side].core.objects(), &touched);
            actions.into_iter().for_each(|action| self.carry_out(&mut host, action));
            // As the real agent does, once a store that has seen the note runs the cluster all the same.
            let running =
                self.stores[side].core.objects().clusters.values().filter(|it| !it.requests.deleted);
            running.for_each(|cluster| _ = host.destroyed.remove(&cluster.id));
            let report = Report { host: name.into(), saved: host.saved, ..Report::default() };
            host.is_joined = self.handle(side, Request::Report(report)).is_ok();
            self.stores[side].saved.extend(host.is_joined.then(|| (name.into(), host.saved)));
        }
        self.hosts.insert(name.into(), host);
    }

    fn carry_out(&mut self, host: &mut Host, action: Action) {
        match action {
            Action::Save(records) => (host.saved, host.records) = (highest_serial(&records), records),
            Action::Label(label) => {
                let (volume, name) = (&label.volume, &label.volume.metadata.name);
                let first =
                    self.numbers.entry((volume.cluster_id, volume.member)).or_insert(volume.metadata.uid);
                require!(Requests, *first == volume.metadata.uid, "two volumes are named {name}");
                let is_revived = host.ever_destroyed.contains(&volume.cluster_id)
                    && !host.labels.contains_key(&volume.metadata.uid);
                // Unless that request was not saved.
                let mut ids = self.allowed[&(volume.cluster.clone(), "id")].iter().flatten();
                let may_exist = ids.any(|id| id.starts_with(&volume.cluster_id.to_string()));
                require!(
                    Requests,
                    may_exist || !is_revived,
                    "{name} gets a folder, though its cluster was destroyed"
                );
                host.labels.insert(volume.metadata.uid, *label);
            }
            Action::Delete(volume) => {
                host.labels.retain(|_, label| label.volume.cluster_id != volume.cluster_id);
                host.destroyed.extend(volume.cluster_destroyed.then_some(volume.cluster_id));
                host.ever_destroyed.extend(&host.destroyed);
            }
            _ => {}
        }
    }

    fn draw_with_identities(&mut self, side: usize) -> (Command, Vec<Setting>) {
        let name = CLUSTERS.choose(&mut self.random).expect("there are names").to_string();
        let address = ([127, 0, 0, 1], 1).into();
        let _ = self.handle(side, Request::SetEndpoint { replaces: None, cluster: name.clone(), address });
        let token = |command| (Command::Token(command), vec![(name.clone(), "token")]);
        let user = |change| (Command::User { cluster: name.clone(), user: "app".into(), change }, Vec::new());
        match self.random.random_range(0..10) {
            0 => token(TokenCommand::Create { grant: Grant::new(&name, CallerRole::Admin), ttl: None }),
            1 => token(TokenCommand::Revoke { name: name.clone() }),
            2 => user(UserChange::Add { read_only: false }),
            3 => user(UserChange::Remove),
            4 => user(UserChange::Rotate { overlap: Duration::ZERO }),
            _ => self.draw_command(side),
        }
    }

    /// With the settings that it asks for, whether or not it changes them.
    fn draw_command(&mut self, side: usize) -> (Command, Vec<Setting>) {
        let cluster = CLUSTERS.choose(&mut self.random).expect("there are names").to_string();
        let host = self.hosts.keys().choose(&mut self.random).expect("there are hosts").clone();
        let (members, yes) = (self.random.random_range(3..12), self.random.random_bool(0.5));
        let of =
            |name: &str, keys: &[&'static str]| Vec::from_iter(keys.iter().map(|key| (name.into(), *key)));
        let (name, hosts) = (cluster.clone(), vec![host.clone()]);
        let listed = &self.stores[side].core.objects().hosts;
        let gone = listed.keys().find(|name| !self.hosts.contains_key(*name)).cloned();
        match (self.random.random_range(0..14), gone) {
            (0..3, _) => {
                let manifests = vec![Manifest::new(
                    cluster,
                    ClusterSpec { coordinators: 3, ..ClusterSpec::new(members) },
                )];
                let apply = Command::Apply { manifests, if_generation: None };
                (Command::Forced(apply.into()), of(&name, &["members", "deleted"]))
            }
            (3 | 4, _) => (
                Command::Scale { cluster, scale: Scale { members, ..Scale::default() } },
                of(&name, &["members"]),
            ),
            (5 | 6, _) => (Command::Pause { cluster, paused: yes }, of(&name, &["paused"])),
            (7, _) => (Command::Cancel { cluster }, Vec::new()),
            (8, _) => (
                Command::DeleteCluster { cluster, destroy_data: yes.then(|| name.clone()) },
                of(&name, &["deleted"]),
            ),
            (9, _) => {
                let action = ebb_api::Action::Scale(Resize { members: Some(members), ..Resize::default() });
                let command = Command::Each { clusters: Selection::Named(vec![cluster]), action }.into();
                (
                    Command::Rollout {
                        command,
                        pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) },
                    },
                    Vec::new(),
                )
            }
            (10, _) => {
                let duration = Duration::from_secs(if yes { 3600 } else { 0 });
                (
                    Command::Forced(Command::Maintenance { hosts, duration, run: None }.into()),
                    of(&host, &["maintenance"]),
                )
            }
            (11, Some(gone)) => (Command::Forget { hosts: vec![gone.clone()] }, of(&gone, &["listed"])),
            _ => (Command::Retire { hosts, undo: yes }, of(&host, &["retiring"])),
        }
    }

    /// Returns whether it was acknowledged.
    fn ask(&mut self, side: usize, command: Command, mut asked: Vec<Setting>) -> bool {
        info!("store {side} is asked {command:?}");
        let before = settings(self.stores[side].core.objects());
        let request = Request::User { by: "sim".into(), dry_run: false, command };
        let Ok(Reply::Outcome(outcome)) = self.handle(side, request) else { return false };
        let after = settings(self.stores[side].core.objects());
        asked.extend(
            before.keys().chain(after.keys()).filter(|it| before.get(*it) != after.get(*it)).cloned(),
        );
        let (chance, mut is_saved) = (if self.random.random_bool(0.7) { 1.0 } else { 0.15 }, false);
        let is_last = self.summary.faults as usize == COMMANDS;
        for _ in 0..3 {
            if !is_saved {
                self.step(if is_last { 1.0 } else { chance });
            }
            let Store { core, saved, .. } = &self.stores[side];
            is_saved = outcome.serial.is_some_and(|serial| core.objects().is_saved(serial, saved));
        }
        info!("it is {}", if is_saved { "acknowledged" } else { "not saved" });
        if is_saved {
            self.summary.acknowledged_writes += 1;
            self.check(&before);
        }
        for setting in asked {
            let value = after.get(&setting).cloned();
            let allowed = self.allowed.entry(setting).or_insert([None].into());
            allowed.retain(|_| !is_saved);
            allowed.insert(value);
        }
        is_saved
    }

    /// A store that has a request acknowledged must have had every earlier one.
    fn check(&self, found: &BTreeMap<Setting, String>) {
        for setting in found.keys().chain(self.allowed.keys()) {
            let (value, allowed) = (found.get(setting).cloned(), self.allowed.get(setting));
            let stands = allowed.is_some_and(|allowed| allowed.contains(&value));
            require!(Requests, stands, "{setting:?} is {value:?}, and people have asked for {allowed:?}");
        }
    }

    /// As the operator would.
    fn add_member(&mut self, side: usize) {
        let objects = self.stores[side].core.objects();
        let Some(cluster) = objects.clusters.values().choose(&mut self.random) else { return };
        let Some(host) = self.hosts.keys().choose(&mut self.random).cloned() else { return };
        let batch = Batch {
            lease: objects.lease.number,
            cluster: cluster.name().into(),
            cluster_id: cluster.id,
            if_version: Some(cluster.metadata.resource_version),
            writes: vec![Write::CreateVolume { member: cluster.state.next_member, host: host.clone() }],
        };
        if self.handle(side, Request::Operate(batch)).is_ok() {
            self.run_agent(&host);
        }
    }

    fn strike(&mut self) {
        self.summary.faults += 1;
        self.backups.push(self.stores[0].transactions.clone());
        let (present, any) = (&self.backups[self.backups.len() - 1], self.backups.choose(&mut self.random));
        let (fault, transactions) = match self.random.random_range(0..10) {
            0 | 1 => ("the store is lost", Some(Vec::new())),
            2 | 3 => ("an old store is put back", any.cloned()),
            4 | 5 => {
                let length = present.len().saturating_sub(self.random.random_range(0..12));
                ("the store loses its last transactions", Some(present[..length].to_vec()))
            }
            6 => {
                let second = self.open(present.clone());
                self.stores.splice(1.., [second]);
                self.hosts.values_mut().for_each(|host| host.is_joined &= host.side != Some(1));
                ("a second group of controllers starts", None)
            }
            _ => ("the store is left alone", None),
        };
        info!("FAULT {fault}");
        if let Some(mut transactions) = transactions {
            if transactions.iter().all(Vec::is_empty) {
                transactions = vec![vec![Entry::ReplacesLostStore(true)]];
            }
            self.stores = vec![self.open(transactions)];
            self.hosts.values_mut().for_each(|host| host.is_joined = false);
        }
        self.move_hosts();
    }

    fn move_hosts(&mut self) {
        let away = *[0.0, 0.0, 0.2, 0.4, 0.7].choose(&mut self.random).expect("there are choices");
        let second = if self.stores.len() > 1 { self.random.random() } else { 0.0 };
        for host in self.hosts.values_mut() {
            let side = (!self.random.random_bool(away)).then(|| usize::from(self.random.random_bool(second)));
            host.is_joined &= std::mem::replace(&mut host.side, side) == side;
        }
        info!("hosts reach {:?}", Vec::from_iter(self.hosts.iter().map(|(name, host)| (name, host.side))));
        let (name, host) = self.hosts.iter().choose(&mut self.random).expect("there are hosts");
        let has_a_mate = self.hosts.values().filter(|other| other.zone == host.zone).count() > 1;
        if has_a_mate && self.random.random_bool(0.03) && !std::mem::replace(&mut self.has_lost_a_host, true)
        {
            let name = name.clone();
            if self.random.random_bool(0.5) {
                info!("FAULT {name} is lost for good");
                self.hosts.remove(&name);
            } else {
                info!("FAULT {name} loses its disk");
                let host = self.hosts.get_mut(&name).expect("it was listed");
                (host.records, host.labels, host.destroyed, host.ever_destroyed, host.is_joined) =
                    Default::default();
            }
        }
    }
}
