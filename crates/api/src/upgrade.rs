//! Releases, and the record of which one each process is to run.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::SocketAddr,
    ops::RangeInclusive,
};

use ebb_protocol::{
    ClusterId,
    format::{self, Format},
};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Objects, RecordKey, RequestRecord, RolloutPace, Selection, Subject, Uid};

/// Any controller takes a program here, and gives it out below by its hash.
pub const PROGRAMS_PATH: &str = "/rpc/v1/programs";
pub const LARGEST_PROGRAM: usize = 1 << 30;

/// One build of `ebb`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    /// The SHA-256 of its file, in hexadecimal.
    pub hash: String,
    pub formats: RangeInclusive<Format>,
}

impl Release {
    pub fn of_this_build(hash: String) -> Release {
        let build = format::build();
        Release { version: build.version.into(), hash, formats: build.formats.clone() }
    }
}

/// As in `0.6.0+1a2b3c4d5e6f`.
impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{:.12}", self.version, self.hash)
    }
}

/// The major, minor and patch number of a version, with or without its hash.
pub fn version_numbers(version: &str) -> [u32; 3] {
    let mut numbers = version.split(['.', '+', '-']).map(|number| number.parse().unwrap_or(0));
    [(); 3].map(|()| numbers.next().unwrap_or(0))
}

/// The latest upgrade. An installation has none until its first, and its processes run what they were started with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    /// New with each `ebb upgrade --to`, so that a machine which has fallen back tries again.
    pub attempt: Uid,
    pub from: Release,
    pub to: Release,
    /// The committed one.
    pub format: Format,
    pub stage: UpgradeStage,
    /// These are to run `to`, and all others `from`.
    pub controllers: Scope<SocketAddr>,
    pub zones: Scope<String>,
    pub clusters: Scope<ClusterId>,
    /// The one that moves the clusters.
    pub rollout: Option<String>,
    /// Why it went back by itself.
    pub failure: Option<String>,
    /// Of its programs. A host could forge the rest, and then give back a program of its own.
    #[serde(default)]
    pub signatures: Vec<String>,
    /// The releases before `from`, oldest first, back to the last that was finalized.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Release>,
    /// Only release 0.5.0 uses it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tokens_lost_at: BTreeMap<String, Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum UpgradeStage {
    /// Machines fetch the program, and have it look at their volumes.
    Sending,
    Machines,
    Clusters,
    /// It stays so until a person finalizes it or rolls it back.
    Upgraded,
    /// It can't be rolled back. The format rises once the keepers have saved that.
    Finalizing,
    Finalized,
    RollingBack,
    RolledBack,
}

impl UpgradeStage {
    pub fn is_at_rest(self) -> bool {
        matches!(self, Self::Upgraded | Self::Finalized | Self::RolledBack)
    }

    pub fn is_advancing(self) -> bool {
        matches!(self, Self::Sending | Self::Machines | Self::Clusters)
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Finalizing | Self::Finalized)
    }

    pub fn is_undone(self) -> bool {
        matches!(self, Self::RollingBack | Self::RolledBack)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Scope<T: Ord> {
    Only(BTreeSet<T>),
    /// Everything, including what is added later.
    All,
}

impl<T: Ord> Scope<T> {
    pub const NONE: Self = Scope::Only(BTreeSet::new());

    pub fn contains(&self, item: &T) -> bool {
        match self {
            Scope::Only(items) => items.contains(item),
            Scope::All => true,
        }
    }

    pub fn insert(&mut self, item: T) {
        if let Scope::Only(items) = self {
            items.insert(item);
        }
    }

    /// Its items, given all that there are now.
    pub fn listed(&mut self, all: impl IntoIterator<Item = T>) -> &mut BTreeSet<T> {
        if *self == Scope::All {
            *self = Scope::Only(all.into_iter().collect());
        }
        let Scope::Only(items) = self else { unreachable!("it was listed above") };
        items
    }
}

impl Upgrade {
    /// One that has moved nothing yet.
    pub fn new(attempt: Uid, from: Release, to: Release, format: Format) -> Upgrade {
        let (stage, rollout, failure) = (UpgradeStage::Sending, None, None);
        let (controllers, zones, clusters) = (Scope::NONE, Scope::NONE, Scope::NONE);
        Upgrade {
            attempt,
            from,
            to,
            format,
            stage,
            controllers,
            zones,
            clusters,
            rollout,
            failure,
            signatures: Vec::new(),
            earlier: Vec::new(),
            tokens_lost_at: BTreeMap::new(),
        }
    }

    /// The upgrade that led to `from`, which is on trial again once this one is rolled back.
    pub fn previous(mut self) -> Upgrade {
        let (to, stage, failure) = (self.from.clone(), UpgradeStage::Upgraded, None);
        let from = self.earlier.pop().unwrap_or(to.clone());
        let (controllers, zones, clusters) = (Scope::All, Scope::All, Scope::All);
        Upgrade { from, to, stage, controllers, zones, clusters, failure, ..self }
    }

    pub fn release(&self, is_moved: bool) -> &Release {
        if is_moved { &self.to } else { &self.from }
    }

    pub fn release_of_cluster(&self, cluster: ClusterId) -> &Release {
        self.release(self.clusters.contains(&cluster))
    }

    /// `zone` is that of its host, if it has one.
    pub fn has_moved(&self, daemon: &Daemon, zone: &String) -> bool {
        match daemon {
            Daemon::Controller(address) | Daemon::Endpoint(address) => self.controllers.contains(address),
            Daemon::Agent(_) | Daemon::Gateway(_) => self.zones.contains(zone),
        }
    }

    /// Whether it has led, or is leading, to a release with the formats of this one, or with later ones.
    pub fn has_reached(&self, release: &Release) -> bool {
        self.release(!self.stage.is_undone()).formats.end() >= release.formats.end()
    }

    /// The one that isn't on trial.
    pub fn settled(&self) -> &Release {
        self.release(self.stage.is_final())
    }

    /// Whether a version is earlier than every one that a machine may yet have to run.
    pub fn has_left_behind(&self, version: &str) -> bool {
        self.releases().all(|it| version_numbers(version) < version_numbers(&it.version))
    }

    /// Those that a machine may yet have to run.
    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        let is_over = self.stage.is_undone() && self.controllers == Scope::NONE;
        [(&self.from, self.stage.is_final()), (&self.to, is_over)]
            .into_iter()
            .chain(self.earlier.iter().map(|release| (release, self.stage.is_final())))
            .filter_map(|(release, is_past)| (!is_past).then_some(release))
    }
}

impl RequestRecord {
    /// One in format 1 doesn't count, since it could start release 0.4.0.
    pub fn upgrade(&self) -> Option<&Upgrade> {
        match &self.subject {
            Subject::Upgrade(upgrade) if upgrade.format > 1 => Some(upgrade),
            _ => None,
        }
    }
}

impl Objects {
    pub fn upgrade(&self) -> Option<&Upgrade> {
        self.records.get(&RecordKey::Upgrade)?.upgrade()
    }
}

/// A process that is no pod, and changes its program by itself. An endpoint goes by its home's controller.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Daemon {
    Controller(SocketAddr),
    Endpoint(SocketAddr),
    Agent(String),
    Gateway(String),
}

impl fmt::Display for Daemon {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Daemon::Controller(address) => write!(f, "the controller at {address}"),
            Daemon::Endpoint(address) => write!(f, "the endpoint on {}", address.ip()),
            Daemon::Agent(host) => write!(f, "the agent of {host}"),
            Daemon::Gateway(host) => write!(f, "the gateway of {host}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DaemonReport {
    pub daemon: Daemon,
    pub runs: Release,
    /// The upgrade that it follows, which an old store may lack.
    pub record: RequestRecord,
    pub state: DaemonState,
    /// There is a gateway or an endpoint beside it.
    pub has_gateway: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum DaemonState {
    /// It has the programs, and the new one can read its volumes.
    Ready,
    Waiting(String),
    /// It keeps to the earlier program for the rest of this attempt.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UpgradeCommand {
    To { release: Release, clusters: Selection, pace: RolloutPace },
    RollBack,
    Finalize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct UpgradeRow {
    pub from: String,
    pub to: String,
    pub stage: UpgradeStage,
    pub rollout: Option<String>,
    pub waiting_on: Option<String>,
    /// Why it was rolled back, or why a machine has fallen back.
    pub failure: Option<String>,
}

#[test]
fn a_release_is_left_behind_only_once_no_rollback_can_reach_it() {
    let release = |version: &str| Release { version: version.into(), hash: String::new(), formats: 2..=3 };
    let left_behind_at = |stage| {
        let upgrade = Upgrade::new(Uid(1), release("0.6.0"), release("0.6.1"), 2);
        let upgrade = Upgrade { stage, earlier: vec![release("0.5.0")], ..upgrade };
        ["0.4.0", "0.5.0+ab", "0.6.0+ab", "0.6.1+cd", "0.7.0"].map(|it| upgrade.has_left_behind(it))
    };
    assert_eq!(left_behind_at(UpgradeStage::Upgraded), [true, false, false, false, false]);
    assert_eq!(left_behind_at(UpgradeStage::RolledBack), [true, false, false, false, false]);
    assert_eq!(left_behind_at(UpgradeStage::Finalizing), [true, true, true, false, false]);
}
