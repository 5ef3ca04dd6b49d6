//! The orchestrator. All tests but those in `server` drive its core by hand, as agents, an operator and people would.

mod access;
mod admission;
mod capacity;
mod conversion;
mod copies;
mod destruction;
mod forgeries;
mod gateways;
mod hosts;
mod ledger;
mod lost_store;
mod maintenance;
mod namesakes;
mod old_rows;
mod random;
mod recovery;
mod server;
mod upgrades;

use std::{collections::BTreeMap, fmt::Debug, time::Duration};

use ebb_api::*;
use ebb_orchestrator::{Core, Entry, Now, Observations, Settings};
use ebb_protocol::MemberId;

const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];

struct Story {
    core: Core,
    /// What the store would hold.
    disk: BTreeMap<String, Entry>,
    now: Now,
    lease: u64,
    saved: BTreeMap<String, Serial>,
    silent: Vec<String>,
    observed: Observations,
    /// For the next restart.
    settings: Settings,
}

impl Story {
    fn empty() -> Story {
        let now = Now { wall: "2030-01-01T00:00:00Z".parse().unwrap(), monotonic: Duration::ZERO };
        Story {
            core: Core::restore([], Settings::default(), 1, now),
            disk: BTreeMap::new(),
            now,
            lease: 0,
            saved: BTreeMap::new(),
            silent: Vec::new(),
            observed: Observations::new(),
            settings: Settings::default(),
        }
    }

    /// One host in each of five zones, and an operator.
    fn with_hosts() -> Story {
        let mut story = Story::empty();
        story.rejoin();
        story.take_lease();
        story
    }

    /// The cluster `db`, settled, with members 1 to 10 running: 1 and 6 on `a-1`, 2 and 7 on `b-1`, and so on.
    fn with_cluster() -> Story {
        let mut story = Story::with_hosts();
        story.apply("db", ClusterSpec::new(10)).unwrap();
        (1..=10).for_each(|id| story.add_member(id));
        story.write([Write::Finish]).unwrap();
        story
    }

    fn add_member(&mut self, id: u32) {
        let (member, host) = (MemberId(id), format!("{}-1", ZONES[(id as usize - 1) % 5]));
        self.write([
            Write::CreateVolume { member, host },
            Write::CreatePod { member, config: Config::default() },
        ])
        .unwrap();
        self.report_pid(id, Some(100 + id));
    }

    fn objects(&self) -> &Objects {
        self.core.objects()
    }

    fn cluster(&self) -> &Cluster {
        &self.objects().clusters["db"]
    }

    /// Also checks that a request that fails leaves no trace.
    fn send(&mut self, request: Request) -> Result<Reply> {
        let before = self.objects().clone();
        let joining = if let Request::Join(join) = &request { Some(join.host.clone()) } else { None };
        let result = self.core.handle(request, &self.observed, self.now);
        let (reply, entries) = result.inspect_err(|_| assert_eq!(self.objects(), &before))?;
        self.persist(entries);
        self.saved
            .extend(joining.filter(|_| matches!(reply, Reply::Version(_))).map(|it| (it, Serial::default())));
        self.save_records();
        Ok(reply)
    }

    /// The hosts that have joined and are up report each change of the records as saved.
    fn save_records(&mut self) {
        let is_due = |story: &Story, name: &String| {
            let host =
                story.objects().hosts.get(name).filter(|it| it.ready && !story.silent.contains(name))?;
            let saved = highest_serial(story.objects().records_for(name));
            let report = Report {
                host: name.clone(),
                fingerprint: host.fingerprint.clone(),
                saved,
                ..Report::default()
            };
            (story.saved[name] != saved).then_some(report)
        };
        while let Some(report) = self.saved.keys().find_map(|name| is_due(self, name)) {
            self.saved.insert(report.host.clone(), report.saved);
            if let Ok((_, entries)) = self.core.handle(Request::Report(report), &self.observed, self.now) {
                self.persist(entries);
            }
        }
    }

    fn persist(&mut self, entries: Vec<Entry>) {
        self.disk.extend(entries.into_iter().map(|entry| (entry.key(), entry)));
        self.disk.retain(|_, entry| !entry.is_removal());
    }

    fn restart(&mut self) {
        self.change_leader(false);
    }

    fn change_leader(&mut self, is_failover: bool) {
        let (saved, seed) = (self.disk.values().cloned(), self.objects().version + 2);
        self.core = Core::restore(saved, self.settings.clone(), seed, self.now).after_failover(is_failover);
    }

    /// With empty lists, which change no volume.
    fn rejoin(&mut self) {
        ZONES.into_iter().for_each(|zone| self.join(zone, Vec::new()));
    }

    /// Returns why it is refused.
    fn contest(&mut self, join: Join) -> String {
        match self.send(Request::Join(join)) {
            Ok(Reply::Contested { why, .. }) => why,
            other => panic!("{other:?}"),
        }
    }

    fn command(&mut self, command: Command) -> Result<Outcome> {
        match self.send(Request::User { by: "ana".into(), dry_run: false, command })? {
            Reply::Outcome(outcome) => Ok(outcome),
            other => panic!("{other:?}"),
        }
    }

    fn apply(&mut self, name: &str, spec: ClusterSpec) -> Result<Preview> {
        let command = Command::Apply { manifests: vec![Manifest::new(name, spec)], if_generation: None };
        Ok(self.command(command)?.clusters.remove(0))
    }

    fn join(&mut self, zone: &str, pods: Vec<Pod>) {
        self.send(Request::Join(Join { pods, ..join_of(zone) })).unwrap();
    }

    fn take_lease(&mut self) {
        self.send(Request::AcquireLease { pod: None, floor: 0 }).unwrap();
        self.lease = self.objects().lease.number;
    }

    fn batch(&self, writes: impl IntoIterator<Item = Write>) -> Batch {
        let (cluster_id, if_version) = (self.cluster().id, Some(self.cluster().metadata.resource_version));
        Batch {
            lease: self.lease,
            cluster: "db".into(),
            cluster_id,
            if_version,
            writes: Vec::from_iter(writes),
        }
    }

    fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<Reply> {
        self.send(Request::Operate(self.batch(writes)))
    }

    fn report_pid(&mut self, member: u32, pid: Option<u32>) {
        let Pod { metadata, host, .. } = self.objects().pods[&format!("db-{member}")].clone();
        let status =
            PodStatus { pid, address: Some(([127, 0, 0, 1], member as u16).into()), ..Default::default() };
        let pods = vec![PodReport { name: metadata.name, uid: metadata.uid, status }];
        let saved = self.saved[&host];
        self.send(Request::Report(Report { host, pods, saved, ..Default::default() })).unwrap();
    }

    fn advance(&mut self, time: Duration) {
        self.now = Now { wall: self.now.wall + time, monotonic: self.now.monotonic + time };
        let entries = self.core.tick(self.now);
        self.persist(entries);
    }

    /// Lets time pass, with heartbeats from every host but the silent ones.
    fn pass(&mut self, seconds: u32, silent: &[&str]) {
        self.silent = silent.iter().map(|host| host.to_string()).collect();
        for _ in 0..seconds {
            let hosts: Vec<_> = self
                .objects()
                .hosts
                .keys()
                .filter(|host| !silent.contains(&host.as_str()))
                .cloned()
                .collect();
            for host in hosts {
                let saved = self.saved[&host];
                self.send(Request::Report(Report { host, saved, ..Default::default() })).unwrap();
            }
            self.advance(Duration::from_secs(1));
        }
        self.silent.clear();
    }
}

fn join_of(zone: &str) -> Join {
    Join::new(&format!("{zone}-1"), zone)
}

/// What the zone's first host would have on disk and running if `disks` were the truth.
fn join_with(zone: &str, disks: &Objects) -> Join {
    let join = join_of(zone);
    let volumes = disks.volumes.values().filter(|volume| volume.host == join.host);
    Join {
        records: disks.records_for(&join.host).cloned().collect(),
        volumes: volumes.map(|volume| VolumeLabel::new(volume, disks).unwrap()).collect(),
        pods: disks.pods.values().filter(|pod| pod.host == join.host).cloned().collect(),
        ..join
    }
}

#[track_caller]
fn assert_fails<T: Debug>(result: Result<T>, kind: ErrorKind, words: &str) {
    let error = result.unwrap_err();
    assert!(
        error.kind == kind && error.message.contains(words),
        "wanted {kind:?} with {words:?}, got {error:?}"
    );
}
