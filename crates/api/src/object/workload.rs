//! Hosts, and the volumes and pods on them.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use ebb_protocol::{ClusterId, ForgetId, MemberId, capacity::DiskReport};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Cluster, HostGateway, Metadata, Uid};
use crate::{Config, member_name};

/// A machine, or a share of one, looked after by one agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Host {
    pub metadata: Metadata,
    pub zone: String,
    /// The address its pods listen on.
    pub ip: IpAddr,
    /// The agent's pid when it last joined.
    pub pid: u32,
    /// The version of the agent's program.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// The folder that holds its volumes.
    pub volume_root: PathBuf,
    /// See [`Place::fingerprint`].
    #[serde(default)]
    pub fingerprint: String,
    /// Its agent's heartbeats are arriving. Its pods may well be alive when they aren't.
    pub ready: bool,
    /// It has not shown its labels since the store was last in doubt, so it may know of a request that the store doesn't.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unheard: bool,
    /// It has joined a store in doubt with no current record of requests, so its word on the past counts for nothing.
    /// It takes no copy from that store either, which the next store would believe.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_records: bool,
    pub retiring: bool,
    /// It keeps its members, and gets no new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordoned: bool,
    /// Gone for good. The object stays until its last member has left through the ledger.
    pub forgotten: bool,
    /// The latest command that said so, unless an earlier release took it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forget_id: Option<ForgetId>,
    /// When the last of its maintenances runs out.
    pub maintenance_until: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maintenances: Vec<super::Maintenance>,
    #[serde(default)]
    pub disk: Option<DiskReport>,
    /// How many its agent may use. It is noted once the host's members have had work to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processors: Option<u32>,
    /// Why an agent that is trying to join under this name is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contest: Option<String>,
    /// As of its last join.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub set_aside: Vec<SetAside>,
    #[serde(default)]
    pub gateway: Box<HostGateway>,
}

/// A folder that claims a cluster's or a member's name which the store gives to another. It is never deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAside {
    pub cluster: String,
    pub path: PathBuf,
    pub why: String,
    /// Its own cluster, if it is only that another has the name. Its member runs on.
    pub namesake: Option<ClusterId>,
}

/// Where a host's folder is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Place {
    pub ip: IpAddr,
    pub volume_root: PathBuf,
    /// Names this very folder on this very machine. It survives a rename or a new address, but a copy has another.
    /// Empty if it isn't known.
    pub fingerprint: String,
}

impl Place {
    /// Whether pods can't be running in both: it is one folder, or two machines would share an address.
    pub fn is_same(&self, other: &Place) -> bool {
        (self.ip, &self.volume_root) == (other.ip, &other.volume_root)
            || (!self.fingerprint.is_empty() && self.fingerprint == other.fingerprint)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.ip, self.volume_root.display())
    }
}

impl Host {
    /// A ready host on loopback.
    pub fn new(name: &str, zone: &str) -> Self {
        Host {
            metadata: Metadata { name: name.into(), ..Default::default() },
            zone: zone.into(),
            ip: Ipv4Addr::LOCALHOST.into(),
            pid: 0,
            version: None,
            volume_root: PathBuf::new(),
            fingerprint: String::new(),
            ready: true,
            unheard: false,
            lacks_records: false,
            retiring: false,
            cordoned: false,
            forgotten: false,
            forget_id: None,
            maintenance_until: None,
            maintenances: Vec::new(),
            disk: None,
            processors: None,
            contest: None,
            set_aside: Vec::new(),
            gateway: Box::default(),
        }
    }

    pub fn place(&self) -> Place {
        Place { ip: self.ip, volume_root: self.volume_root.clone(), fingerprint: self.fingerprint.clone() }
    }

    /// Its members must move elsewhere, and it takes no new ones.
    pub fn is_leaving(&self) -> bool {
        self.retiring || self.forgotten
    }

    /// Forgotten, and not back. One that returns after all still leaves, but its members run until they are drained.
    pub fn is_gone(&self) -> bool {
        self.forgotten && !self.ready
    }

    pub fn caches_reads(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.caches_reads)
    }

    /// Why its disk can't be written to.
    pub fn fault(&self) -> Option<&str> {
        self.disk.as_ref()?.fault.as_deref()
    }

    /// Whether it may be given a new member, now or once it is back.
    pub fn takes_members(&self) -> bool {
        !self.is_leaving() && !self.cordoned && self.fault().is_none()
    }

    pub fn in_maintenance(&self, now: Timestamp) -> bool {
        self.maintenance_until.is_some_and(|until| now < until)
    }

    /// Its maintenance has run out, but it hasn't restarted, and nobody has ended that. Whoever was told that it is safe
    /// to stop may yet act on it.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        let boot = self.gateway.boot();
        let seal = self.gateway.seal.filter(|seal| seal.boot.or(boot) == boot);
        self.maintenance_until.zip(seal).is_some_and(|(until, seal)| now >= until && seal.covers(until))
    }
}

/// A member's folder. A cluster's volumes are its roster: a member exists exactly as long as its volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Volume {
    pub metadata: Metadata,
    pub cluster: String,
    pub cluster_id: ClusterId,
    pub member: MemberId,
    pub host: String,
    pub zone: String,
    /// Capacity in bytes.
    pub size: u64,
    /// [`Volume::folder_name`] under the host's `volume_root`.
    pub path: PathBuf,
    /// Where its pod last listened. The next pod takes the same address if it can.
    pub address: Option<SocketAddr>,
    /// The next pod must not take `address`. Cleared once it reports another.
    pub new_address: bool,
    /// It gets no folder until the keepers have saved that its member's number is taken.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pending: bool,
    /// Of a tombstone: its agent asked to delete the folder too late, and waits for the operator to prove it again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_proof: bool,
    /// Of a tombstone: a person destroyed its whole cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cluster_destroyed: bool,
    /// Its folder is set aside and not deleted. `ebb recover` went on without a copy that it may hold, or it may be a
    /// backup of a cluster that was destroyed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept: bool,
}

impl Volume {
    pub fn new(cluster: &Cluster, member: MemberId, host: &Host, uid: Uid, now: Timestamp) -> Self {
        let mut volume = Volume {
            metadata: Metadata::new(member_name(&cluster.metadata.name, member), uid, now),
            cluster: cluster.metadata.name.clone(),
            cluster_id: cluster.id,
            member,
            host: host.metadata.name.clone(),
            zone: host.zone.clone(),
            size: cluster.spec.volume_size.0,
            path: PathBuf::new(),
            address: None,
            new_address: false,
            is_pending: false,
            needs_proof: false,
            cluster_destroyed: false,
            is_kept: false,
        };
        volume.path = host.volume_root.join(volume.folder_name());
        volume
    }

    /// Includes the uid, so that a new cluster with an old name never opens the old one's folders.
    pub fn folder_name(&self) -> String {
        format!("{}.{}", self.metadata.name, self.metadata.uid)
    }
}

/// A process that an agent keeps running. A pod never changes: to restart a member with another config, the
/// operator deletes its pod and creates one with the same name and a new uid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Pod {
    pub metadata: Metadata,
    pub host: String,
    pub zone: String,
    pub role: Role,
    pub status: PodStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Role {
    /// Runs on the volume that has the pod's name.
    Member {
        cluster: String,
        member: MemberId,
        config: Config,
    },
    Operator,
}

impl Pod {
    pub fn cluster(&self) -> Option<&str> {
        match &self.role {
            Role::Member { cluster, .. } => Some(cluster),
            Role::Operator => None,
        }
    }

    /// The config it was told to run with.
    pub fn config(&self) -> Option<Config> {
        match self.role {
            Role::Member { config, .. } => Some(config),
            Role::Operator => None,
        }
    }
}

/// The JSON file that an agent gives to `ebb internal operator FILE`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OperatorLaunch {
    /// [`ebb_protocol::launch::LAUNCH_FORMAT`].
    pub format: u32,
    pub url: String,
    /// It has the host's identity.
    pub host_folder: PathBuf,
    pub pod_uid: Uid,
}

/// What the agent last reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PodStatus {
    /// `None` while it isn't running.
    pub pid: Option<u32>,
    pub address: Option<SocketAddr>,
    pub started_at: Option<Timestamp>,
    pub restarts: u32,
    pub last_exit: Option<Exit>,
    /// The exits that led up to `last_exit`, each soon after the one before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub streak: Option<Streak>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kills: Option<Kills>,
    /// How many processes of that version have [crashed](Exit::is_crash).
    #[serde(default)]
    pub crashes: u32,
    /// The version of the pod's latest process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}

/// A pod's latest processes, if signals ended them all, each about as soon as those before.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Kills {
    pub count: u32,
    #[serde(default)]
    pub shortest_life: Duration,
    pub longest_life: Duration,
}

impl Kills {
    /// This many in a row are no accident.
    pub const SUSPICIOUS: u32 = 3;
    const SHORTEST_REPRIEVE: Duration = Duration::from_secs(2);
    /// A process that has run for longer says nothing of the next.
    const LONGEST_LIFE: Duration = Duration::from_secs(3600);

    /// A process that runs for this long has escaped whatever killed these.
    pub fn reprieve(self) -> Duration {
        (2 * self.longest_life).max(Self::SHORTEST_REPRIEVE)
    }

    /// One that runs for this long has done so by more than luck. The less regular the kills, the more luck there is.
    pub fn cure(self) -> Duration {
        self.reprieve() + self.spread()
    }

    pub fn spread(self) -> Duration {
        self.longest_life.saturating_sub(self.shortest_life)
    }

    pub fn after(earlier: Option<Kills>, life: Duration) -> Option<Kills> {
        // One long life before a burst of kills would otherwise set how long the burst is watched for.
        let own = Kills { count: 0, shortest_life: life, longest_life: life };
        let is_alike = |it: &Kills| life < it.reprieve() && it.longest_life < 4 * own.reprieve();
        let earlier = earlier.filter(is_alike).unwrap_or(own);
        (life < Self::LONGEST_LIFE).then(|| Kills {
            count: earlier.count + 1,
            shortest_life: earlier.shortest_life.min(life),
            longest_life: earlier.longest_life.max(life),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Streak {
    pub since: Timestamp,
    pub exits: u32,
    /// Those of them in which there never was a process.
    #[serde(default)]
    pub unstarted: u32,
}

impl PodStatus {
    /// A process that lasts for this long has ended its pod's streak of exits.
    pub const STEADY: Duration = Duration::from_secs(30);
    const CRASH_LOOP: u32 = 5;

    pub fn note_exit(&mut self, exit: Exit) {
        let is_recent = |last: &Exit| exit.at.duration_since(last.at).unsigned_abs() < Self::STEADY;
        let streak = self.streak.filter(|_| self.last_exit.as_ref().is_some_and(is_recent));
        let mut streak = streak.unwrap_or(Streak { since: exit.at, exits: 0, unstarted: 0 });
        streak.exits += 1;
        streak.unstarted += u32::from(exit.never_ran());
        self.streak = Some(streak);
        self.crashes += u32::from(exit.is_crash());
        let life = self.started_at.map(|start| exit.at.duration_since(start).unsigned_abs());
        self.kills = life.filter(|_| !exit.is_failure()).and_then(|life| Kills::after(self.kills, life));
        (self.pid, self.restarts, self.last_exit) = (None, self.restarts + 1, Some(exit));
    }

    pub fn runs_another_than(&self, release: &crate::Release) -> bool {
        self.pid.is_some() && self.version != Some(release.to_string())
    }

    /// Whether it is in a crash loop by the exits of processes alone.
    pub fn keeps_dying(&self) -> bool {
        self.streak.is_some_and(|streak| streak.exits >= streak.unstarted + Self::CRASH_LOOP)
    }

    /// How long it had been in a crash loop at its last exit.
    pub fn crash_loop(&self) -> Option<Duration> {
        let streak = self.streak.filter(|streak| streak.exits >= Self::CRASH_LOOP)?;
        Some(self.last_exit.as_ref()?.at.duration_since(streak.since).unsigned_abs())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    pub at: Timestamp,
    /// `None` if a signal ended it, or if the agent could not tell.
    pub code: Option<i32>,
    /// Why, for people: the signal, the end of its log, or what kept it from starting.
    pub message: String,
}

impl Exit {
    /// How the message begins if there never was a process.
    pub const NOT_STARTED: &str = "could not start";
    /// How it begins if a signal ended the process. The signal's number follows.
    pub const SIGNALLED: &str = "was killed by signal";

    /// Whether it stopped by itself or never ran, rather than being killed.
    pub fn is_failure(&self) -> bool {
        self.code.is_some() || self.never_ran()
    }

    /// Whether it ended with a signal that a program brings on itself: SIGILL, SIGABRT, SIGBUS, SIGFPE or SIGSEGV.
    pub fn is_crash(&self) -> bool {
        let signal = self.message.strip_prefix(Self::SIGNALLED).and_then(|rest| rest.split(':').next());
        matches!(signal.map(str::trim), Some("4" | "6" | "7" | "8" | "11"))
    }

    fn never_ran(&self) -> bool {
        self.code.is_none() && self.message.starts_with(Self::NOT_STARTED)
    }
}
