//! The real operator, planner and orchestrator core, with toy agents and toy databases, on a clock of its own.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::*;
use ebb_orchestrator::{Core, Entry, Now, Observations, Settings};
use ebb_protocol::admin::Standing;
use ebb_protocol::capacity::DiskReport;
use ebb_protocol::launch::BAD_CONFIG_EXIT_CODE;
use ebb_protocol::{MemberConfig, MemberId};
use futures::executor::block_on;

use super::database::ToyDatabase;
use super::links::{Crash, Link};

pub const NAME: &str = "db";
/// The toy hosts can't start a member with a larger cache.
pub const HOST_MEMORY: u64 = 1 << 34;
pub(super) const TICK: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_secs(4);

pub struct Model {
    pub core: Core,
    /// Of the cluster [`NAME`], which most methods are about.
    pub database: ToyDatabase,
    other_databases: BTreeMap<String, ToyDatabase>,
    /// Members whose processes can't be heard.
    pub frozen: BTreeSet<MemberId>,
    /// Hosts whose agents and pods are off.
    pub dark: BTreeSet<String>,
    /// Those of them whose pods run on, since only their agents are cut off.
    pub running_in_the_dark: BTreeSet<String>,
    /// What ran there when the orchestrator last started, whose store may not know of it.
    unreported: Vec<Pod>,
    /// What a member runs with instead of its pod's config, until the pod is replaced.
    pub drifted: BTreeMap<Uid, MemberConfig>,
    /// Hosts that lack the memory for any config.
    pub cramped: BTreeSet<String>,
    /// What the orchestrator measures of every cluster.
    pub measured: Measured,
    /// The share of a processor that each member uses. Every host has 8.
    pub busy: Option<f64>,
    pub operator_runs: bool,
    /// Whether agents bring their labels and records up to date.
    pub saves_labels: bool,
    /// Everything that the orchestrator has stored, in order.
    pub saved: Vec<Entry>,
    /// Calls by the operator that could change something.
    pub effects: usize,
    pub crash: Option<Crash>,
    /// `None` once the operator has died.
    pub(super) lease: Option<u64>,
    hosts: BTreeMap<String, String>,
    pub folders: BTreeMap<Uid, VolumeLabel>,
    pub records: BTreeMap<String, Vec<RequestRecord>>,
    pub(super) elapsed: Duration,
    /// How far the orchestrator's and the operator's time of day is ahead.
    pub clock_error: jiff::SignedDuration,
    /// In the last step. It doesn't while hosts rejoin.
    pub(super) has_looked_at_rollouts: bool,
}

pub fn spec(keys: &str) -> ClusterSpec {
    let text = format!("apiVersion: ebb/v1\nkind: Cluster\nmetadata: {{name: {NAME}}}\nspec: {{{keys}}}");
    parse_manifests(text.as_bytes()).unwrap().remove(0).spec
}

pub fn apply(keys: &str) -> Command {
    Command::Apply { manifests: vec![Manifest::new(NAME, spec(keys))], if_generation: None }
}

pub fn scale(members: u32) -> Command {
    Command::Scale { cluster: NAME.into(), scale: Scale { members, ..Default::default() } }
}

pub fn cancel() -> Command {
    Command::Cancel { cluster: NAME.into() }
}

pub fn pause(paused: bool) -> Command {
    Command::Pause { cluster: NAME.into(), paused }
}

pub fn retire(hosts: &[String], undo: bool) -> Command {
    Command::Retire { hosts: hosts.to_vec(), undo }
}

pub fn replace(members: impl IntoIterator<Item = MemberId>) -> Command {
    Command::Replace {
        cluster: NAME.into(),
        members: members.into_iter().map(|id| member_name(NAME, id)).collect(),
    }
}

pub fn undo(name: &str) -> Command {
    Command::Each { clusters: Selection::Named(vec![name.into()]), action: Action::Undo { change: None } }
}

pub fn delete_all_pods() -> Command {
    Command::DeletePods { pods: PodSelection::All, new_addresses: false }
}

impl Model {
    /// Three hosts in each zone, and no cluster.
    pub fn with_zones(zones: &str) -> Model {
        let hosts =
            zones.chars().flat_map(|zone| (1..=3).map(move |n| (format!("{zone}-{n}"), zone.to_string())));
        let mut model = Model {
            core: Core::restore(
                [],
                Settings::default(),
                0,
                Now { wall: jiff::Timestamp::UNIX_EPOCH, monotonic: Duration::ZERO },
            ),
            database: ToyDatabase::default(),
            other_databases: BTreeMap::new(),
            has_looked_at_rollouts: false,
            frozen: BTreeSet::new(),
            dark: BTreeSet::new(),
            running_in_the_dark: BTreeSet::new(),
            unreported: Vec::new(),
            drifted: BTreeMap::new(),
            cramped: BTreeSet::new(),
            measured: Measured::default(),
            busy: None,
            operator_runs: true,
            saves_labels: true,
            saved: Vec::new(),
            effects: 0,
            crash: None,
            lease: None,
            hosts: hosts.collect(),
            folders: BTreeMap::new(),
            records: BTreeMap::new(),
            elapsed: Duration::ZERO,
            clock_error: jiff::SignedDuration::ZERO,
        };
        model.restore_store(0);
        model
    }

    /// A converged cluster on zones `a` to `e`.
    pub fn cluster(keys: &str) -> Model {
        let mut model = Model::with_zones("abcde");
        model.ask(apply(keys));
        model.converge();
        model
    }

    /// Restarts the orchestrator on the first `length` entries of its store.
    pub fn restore_store(&mut self, length: usize) {
        let running: Vec<Pod> = self.core.objects().pods.values().cloned().collect();
        self.unreported =
            running.iter().filter(|it| self.running_in_the_dark.contains(&it.host)).cloned().collect();
        self.saved.truncate(length);
        let seed = self.elapsed.as_millis() as u64;
        self.core = Core::restore(self.saved.clone(), Settings::default(), seed, self.clock());
        for host in Vec::from_iter(self.hosts.keys().filter(|host| !self.dark.contains(*host)).cloned()) {
            self.join(&host, &running);
        }
    }

    fn join(&mut self, host: &str, running: &[Pod]) {
        let volumes = self.folders.values().filter(|label| label.volume.host == host).cloned().collect();
        let pods = running.iter().filter(|pod| pod.host == host).cloned().collect();
        let records = self.records.get(host).cloned().unwrap_or_default();
        self.handle(Request::Join(Join { records, volumes, pods, ..Join::new(host, &self.hosts[host]) }))
            .unwrap();
    }

    pub(super) fn database_of(&mut self, name: &str) -> &mut ToyDatabase {
        if name == NAME { &mut self.database } else { self.other_databases.entry(name.into()).or_default() }
    }

    fn databases(&self) -> impl Iterator<Item = (&str, &ToyDatabase)> {
        let others = self.other_databases.iter().map(|(name, database)| (name.as_str(), database));
        others.chain([(NAME, &self.database)])
    }

    fn observations(&self) -> Observations {
        self.databases().filter_map(|(name, database)| Some((name.into(), database.observe()?))).collect()
    }

    pub fn handle(&mut self, request: Request) -> Result<Reply> {
        let observed =
            if let Request::Report(_) = request { Observations::new() } else { self.observations() };
        let (reply, entries) = self.core.handle(request, &observed, self.clock())?;
        self.saved.extend(entries);
        Ok(reply)
    }

    pub fn command(&mut self, command: Command, dry_run: bool) -> Result<Outcome> {
        let destroyed = match command.inner() {
            Command::DeleteCluster { cluster, destroy_data: Some(_) } if !dry_run => Some(cluster.clone()),
            _ => None,
        };
        let reply = self.handle(Request::User { by: "ana".into(), dry_run, command })?;
        if let Some(name) = destroyed {
            *self.database_of(&name) = ToyDatabase::default();
        }
        match reply {
            Reply::Outcome(outcome) => Ok(outcome),
            other => panic!("{other:?} is no outcome"),
        }
    }

    #[track_caller]
    pub fn ask(&mut self, command: Command) -> Outcome {
        loop {
            match self.command(command.clone(), false) {
                // The orchestrator's service waits in the same way after a restart.
                Err(error) if error.kind == ErrorKind::NotJoined => self.step(),
                outcome => return outcome.unwrap(),
            }
        }
    }

    /// Returns the reason, having checked that nothing changed.
    #[track_caller]
    pub fn refused(&mut self, command: Command) -> String {
        let before = self.core.objects().clone();
        let error = self.command(command, false).unwrap_err();
        assert_eq!((error.kind, self.core.objects()), (ErrorKind::Refused, &before));
        error.message
    }

    /// One turn each for the agents, the database and the operator.
    pub fn step(&mut self) {
        self.elapsed += TICK;
        self.saved.extend(self.core.tick(self.clock()));
        self.run_agents();
        let mut names = BTreeSet::from_iter(self.core.objects().clusters.keys().cloned());
        names.insert(NAME.into());
        for name in &names {
            let processes = self.processes_of(name);
            self.database_of(name).tick(TICK.as_millis() as u64, processes);
        }
        self.has_looked_at_rollouts = self.handle(Request::AdvanceRollouts).is_ok();
        if self.elapsed.as_millis().is_multiple_of(REVIEW_INTERVAL.as_millis()) {
            self.review();
        }
        if !self.operator_runs {
            return;
        }
        if self.lease.is_none() {
            let Ok(Reply::Lease(lease)) = self.handle(Request::AcquireLease { pod: None, floor: 0 }) else {
                panic!()
            };
            self.lease = Some(lease.number);
        }
        let model = RefCell::new(self);
        for name in &names {
            let link = || Link(&model, name);
            let pods = block_on(ebb_operator::keep_pods(&mut link()));
            let cluster = block_on(ebb_operator::reconcile(&mut link(), &mut link()));
            if [pods, cluster].iter().any(|outcome| outcome.as_ref().is_err_and(|it| it.is_fenced())) {
                model.borrow_mut().lease = None;
            }
        }
    }

    /// As if its agent had never got round to making it.
    pub fn report_open_gateway(&mut self, host: &str) {
        let status = GatewayStatus { clients: [(NAME.into(), 1)].into(), ..Default::default() };
        let ip = self.core.objects().hosts[host].ip;
        self.handle(Request::GatewayStatus { host: host.into(), ip, status }).unwrap();
    }

    pub fn lose_folder(&mut self, member: MemberId) {
        self.folders.retain(|_, label| label.volume.member != member);
    }

    pub fn break_disk(&mut self, host: &str) {
        let disk = Some(DiskReport { fault: Some("read-only".into()), ..Default::default() });
        self.handle(Request::Report(Report { host: host.into(), disk, ..Default::default() })).unwrap();
    }

    /// Its process ends and starts again, and the coordinators miss it for one step.
    pub fn crash_member(&mut self, member: MemberId) {
        self.end_member(member, None);
    }

    /// With no exit code, it was ended by a signal.
    pub fn end_member(&mut self, member: MemberId, code: Option<i32>) {
        self.report_exit(member, code, "aborted");
    }

    /// As when its host's disk is read-only.
    pub fn fail_to_start(&mut self, member: MemberId) {
        self.report_exit(member, None, Exit::NOT_STARTED);
    }

    fn report_exit(&mut self, member: MemberId, code: Option<i32>, message: &str) {
        let Some(Pod { metadata, host, mut status, .. }) = self.snapshot().pods.remove(&member) else {
            return;
        };
        status.note_exit(Exit { at: self.clock().wall, code, message: message.into() });
        for pid in [None, Some(1)] {
            let started_at = Some(self.clock().wall);
            let (name, status) = (metadata.name.clone(), PodStatus { pid, started_at, ..status.clone() });
            let pods = vec![PodReport { name, uid: metadata.uid, status }];
            self.handle(Request::Report(Report { host: host.clone(), pods, ..Default::default() })).unwrap();
            self.step();
        }
    }

    /// Every pod is deleted, and the orchestrator and the operator start again.
    pub fn kill_everything(&mut self) {
        self.ask(delete_all_pods());
        self.restore_store(self.saved.len());
        self.kill_operator();
    }

    /// The reasons of the events so far.
    pub fn events(&self) -> Vec<&str> {
        self.saved
            .iter()
            .filter_map(|it| if let Entry::Event(it) = it { Some(it.reason.as_str()) } else { None })
            .collect()
    }

    /// Lets time pass in which only the agents report, and the orchestrator reviews. It stops at a request.
    pub fn watch_for(&mut self, time: Duration) {
        let (end, asked) = (self.elapsed + time, self.snapshot().cluster.requests.latest.number);
        while self.elapsed < end && self.core.objects().clusters[NAME].requests.latest.number == asked {
            self.elapsed += 2 * REVIEW_INTERVAL;
            self.review();
        }
    }

    fn review(&mut self) {
        for host in Vec::from_iter(self.hosts.keys().filter(|host| !self.dark.contains(*host)).cloned()) {
            let Some(busy) = self.busy else { break };
            let pods = self.core.objects().pods.iter().filter(|(_, pod)| pod.host == host);
            let pods =
                pods.map(|(name, _)| PodUsage { name: name.clone(), busy, processors: busy }).collect();
            let processors = Some(ProcessorReport { count: 8, pods });
            let _ = self.handle(Request::Report(Report { host, processors, ..Default::default() }));
        }
        let clusters = self.core.objects().clusters.keys();
        let _ =
            self.handle(Request::Review(clusters.map(|it| (it.clone(), self.measured.clone())).collect()));
    }

    /// Lets time pass in which nothing runs.
    pub fn skip(&mut self, time: Duration) {
        self.elapsed += time;
    }

    pub fn kill_operator(&mut self) {
        self.lease = None;
    }

    fn run_agents(&mut self) {
        let objects = self.core.objects();
        let mut reports: BTreeMap<&String, Report> = BTreeMap::new();
        let lit = self.hosts.keys().filter(|host| !self.dark.contains(*host));
        reports.extend(lit.map(|host| (host, Report { host: host.clone(), ..Default::default() })));
        for (host, report) in &mut reports {
            let records = self.records.entry((*host).clone()).or_default();
            let serial = |record: &RequestRecord| record.serial;
            if self.saves_labels && !objects.records_for(host).map(serial).eq(records.iter().map(serial)) {
                *records = objects.records_for(host).cloned().collect();
            }
            report.saved = highest_serial(&*records);
        }
        for volume in objects.volumes.values().filter(|volume| self.saves_labels && !volume.is_pending) {
            self.folders.extend(VolumeLabel::new(volume, objects).map(|label| (volume.metadata.uid, label)));
        }
        for (&uid, gone) in &objects.tombstones {
            let (_, database) = self.databases().find(|(name, _)| *name == gone.cluster).unwrap();
            let retired = database.member(gone.member).is_none_or(|view| view.standing == Standing::Retired);
            assert!(retired, "{} was destroyed without being retired", gone.metadata.name);
            if let Some(report) = reports.get_mut(&gone.host) {
                self.folders.remove(&uid);
                report.removed.push(uid);
            }
        }
        for pod in
            objects.pods.values().filter(|pod| pod.status.pid.is_none() && pod.status.last_exit.is_none())
        {
            let report = PodReport {
                name: pod.metadata.name.clone(),
                uid: pod.metadata.uid,
                status: PodStatus {
                    started_at: Some(self.clock().wall),
                    ..start(pod, self.cramped.contains(&pod.host))
                },
            };
            reports.get_mut(&pod.host).into_iter().for_each(|to| to.pods.push(report.clone()));
        }
        for report in reports.into_values().collect::<Vec<_>>() {
            let host = report.host.clone();
            if let Err(error) = self.handle(Request::Report(report)) {
                assert_eq!(error.kind, ErrorKind::NotJoined);
                self.join(&host, &[]);
            }
        }
    }

    pub(super) fn processes_of(&self, name: &str) -> BTreeMap<MemberId, MemberConfig> {
        let heard = |(id, pod): &(MemberId, &Pod)| {
            let is_on = !self.dark.contains(&pod.host) || self.running_in_the_dark.contains(&pod.host);
            pod.status.pid.is_some() && !self.frozen.contains(id) && is_on
        };
        let config =
            |pod: &Pod| self.drifted.get(&pod.metadata.uid).copied().unwrap_or(pod.config().unwrap().into());
        let unreported = self.unreported.iter().filter(|it| self.dark.contains(&it.host));
        let unreported = unreported.filter_map(|pod| {
            split_member_name(&pod.metadata.name)
                .filter(|(cluster, _)| *cluster == name)
                .map(|(_, id)| (id, pod))
        });
        self.core
            .objects()
            .pods_of(name)
            .chain(unreported)
            .filter(heard)
            .map(|(id, pod)| (id, config(pod)))
            .collect()
    }

    pub fn run_for(&mut self, seconds: u64) {
        (0..seconds * 1000 / TICK.as_millis() as u64).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, mut done: impl FnMut(&Model) -> bool) {
        for _ in 0..3000 {
            if done(self) {
                return;
            }
            self.step();
        }
        panic!("gave up waiting for {what}: {:#?}", Vec::from_iter(self.statuses().map(|it| it.waiting_on)));
    }

    #[track_caller]
    pub fn run_until_stage(&mut self, stage: Stage) {
        let start = self.ledger().len();
        self.run_until("a stage", |model| model.ledger()[start..].iter().any(|record| record.stage == stage));
    }

    /// Runs until the status says so, checks that by other means, and checks that it lasts.
    #[track_caller]
    pub fn converge(&mut self) {
        self.run_until("convergence", |model| model.status().converged);
        let orders = |model: &Model| (model.database.seen.fence, model.database.seen.policy.clone());
        let (settled, effects, standing_orders) = (self.snapshot(), self.effects, orders(self));
        // Convergence doesn't wait for one `SetPolicy`, which fences a predecessor or ends a pause or a rest.
        // Nor does it wait for the number of a request that began no operation.
        let noted = self.database.seen.request;
        self.step();
        let allowed =
            usize::from(orders(self) != standing_orders) + usize::from(self.database.seen.request != noted);
        self.run_for(1);
        assert!(self.snapshot() == settled, "it did not stay converged");
        assert_eq!(self.effects - effects, allowed, "the operator acted on a converged cluster");

        let Snapshot { cluster, volumes, pods, hosts, removals, .. } = self.snapshot();
        let mut zones = BTreeMap::new();
        volumes.values().for_each(|volume| *zones.entry(volume.zone.clone()).or_default() += 1);
        assert_eq!((zones, volumes.len() as u32), (cluster.layout.zones, cluster.spec.members));
        assert!(volumes.values().all(|volume| !hosts[&volume.host].is_leaving()));
        assert!(removals.values().all(|record| !record.stage.is_open()));
        let active = self.database.seen.members.iter().filter(|view| view.standing == Standing::Active);
        assert!(pods.keys().eq(volumes.keys()) && active.map(|view| &view.spec.id).eq(volumes.keys()));
        assert!(self.processes_of(NAME).into_values().all(|config| config == cluster.spec.config.into()));
        let voter_zones: BTreeSet<_> = self.voters().iter().map(|id| &volumes[id].zone).collect();
        assert_eq!(self.voters().len() as u32, cluster.spec.coordinators);
        assert!(voter_zones.len() as u32 >= cluster.spec.required_coordinator_zones());
        assert_eq!(self.database.bootstrapped.len(), 1);
    }

    /// As an operator of release 0.5.0 does with its first write.
    pub fn drop_founding(&mut self) {
        let cluster = self.snapshot().cluster;
        let state = ebb_api::OperatorState { founding: None, ..cluster.state };
        let batch = ebb_api::Batch {
            lease: self.lease.expect("the operator has run"),
            cluster: NAME.into(),
            cluster_id: cluster.id,
            if_version: Some(cluster.metadata.resource_version),
            writes: vec![ebb_api::Write::SetState(Box::new(state))],
        };
        self.handle(Request::Operate(batch)).expect("the batch is current");
    }

    /// Restarts the orchestrator on the cluster as release 0.6.0 would have stored it.
    pub fn drop_departures(&mut self) {
        let mut cluster = self.snapshot().cluster;
        (cluster.requests.leavers, cluster.requests.hold_count) = Default::default();
        self.saved.push(Entry::Change(Change::Cluster(NAME.into(), Some(cluster.into())).into()));
        self.restore_store(self.saved.len());
    }

    fn clock(&self) -> Now {
        Now { wall: jiff::Timestamp::UNIX_EPOCH + self.elapsed + self.clock_error, monotonic: self.elapsed }
    }

    pub fn now(&self) -> jiff::Timestamp {
        self.clock().wall
    }

    pub fn snapshot(&self) -> Snapshot {
        self.core.objects().snapshot(NAME).unwrap()
    }

    pub fn status(&self) -> Status {
        ebb_plan::status(&self.snapshot(), self.database.observe().as_ref(), self.clock().wall)
    }

    /// Of every cluster.
    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        let (objects, observed, now) = (self.core.objects(), self.observations(), self.clock().wall);
        let names = objects.clusters.keys();
        names.map(move |name| ebb_plan::status(&objects.snapshot(name).unwrap(), observed.get(name), now))
    }

    #[track_caller]
    pub fn assert_waits_on(&self, words: &str) {
        let waiting_on = self.status().waiting_on;
        assert!(waiting_on.iter().any(|text| text.contains(words)), "{words:?} is not in {waiting_on:#?}");
    }

    pub fn ledger(&self) -> &[Record] {
        self.core.objects().ledger(self.core.objects().clusters[NAME].id)
    }

    /// The members for which the ledger has ever recorded this stage.
    pub fn reached(&self, stage: Stage) -> BTreeSet<MemberId> {
        self.ledger().iter().filter(|record| record.stage == stage).map(|record| record.member_id).collect()
    }

    pub fn members(&self) -> BTreeSet<MemberId> {
        self.members_where(|_| true)
    }

    pub fn members_where(&self, test: impl Fn(&Volume) -> bool) -> BTreeSet<MemberId> {
        self.core.objects().volumes_of(NAME).filter(|(_, volume)| test(volume)).map(|(id, _)| id).collect()
    }

    pub fn voters(&self) -> BTreeSet<MemberId> {
        self.database.seen.quorum.voters.clone()
    }

    pub fn host_of(&self, member: MemberId) -> String {
        self.snapshot().volumes[&member].host.clone()
    }
}

fn start(pod: &Pod, cramped: bool) -> PodStatus {
    if pod.config().is_some_and(|config| cramped || config.cache_size.0 > HOST_MEMORY) {
        let exit = Exit {
            at: Default::default(),
            code: Some(BAD_CONFIG_EXIT_CODE),
            message: "too little memory".into(),
        };
        return PodStatus { last_exit: Some(exit), ..Default::default() };
    }
    PodStatus { pid: Some(1), address: Some(([127, 0, 0, 1], 1).into()), ..Default::default() }
}
