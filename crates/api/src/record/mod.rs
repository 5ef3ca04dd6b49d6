//! The record of requests: what people have asked for, in the form in which hosts keep it for a store that may be lost
//! or put back.
//!
//! It has one part for each [`Subject`]. Of two copies of a part, the one with the higher [`Serial`] wins whole. A part
//! is never removed, only replaced by one that says its subject is gone, so a missing part means nothing.

mod keepers;
mod migration;
mod signature;

use std::{collections::BTreeMap, net::SocketAddr};

use ebb_protocol::{ClusterId, ForgetId, Lineage, MemberId};
use jiff::Timestamp;
pub use keepers::{KeeperSet, Keepers};
pub use migration::{migrate_label, records_of_old_row};
use serde::{Deserialize, Serialize};
pub use signature::Signed;

use crate::{
    AuthorityRecord, Cluster, ClusterSpec, Config, Host, Layout, Metadata, Objects, Place, Requests, Rollout,
    Secret, Uid, Upgrade,
};

/// Orders the copies of a [`RequestRecord`], without a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// Rises with each run of the orchestrator. It is 0 for what earlier releases stored.
    pub term: u64,
    pub sequence: u64,
    /// Counts the edits of a store that has no term yet, and may be old. They outrank only the copy that they began from.
    pub draft: u64,
}

impl Serial {
    pub fn new(term: u64, sequence: u64) -> Serial {
        Serial { term, sequence, draft: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub serial: Serial,
    pub subject: Subject,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed: Option<Signed>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Subject {
    /// Its serial has the highest term that a store has taken.
    Term,
    Keepers(Keepers),
    Host(String, HostRequests),
    /// Which machine has a host's name. None has, once the host is forgotten and emptied.
    Machine(String, Option<Machine>),
    Cluster(Box<ClusterRecord>),
    /// Takes the place of its cluster's record.
    Grave(Grave),
    Roster(ClusterId, Roster),
    Rollout(String, Option<Box<Rollout>>),
    Upgrade(Box<Upgrade>),
    Authority(AuthorityRecord),
    /// How often a host of this name has been forgotten. Each time ends its certificates.
    Revocation(String, u64),
    Token(Box<crate::TokenRecord>),
}

/// In the order in which a store adopts them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RecordKey {
    Term,
    Host(String),
    Machine(String),
    Keepers,
    Cluster(ClusterId),
    Roster(ClusterId),
    Rollout(String),
    Upgrade,
    Authority,
    Revocation(String),
    Token(String),
}

impl Subject {
    pub fn key(&self) -> RecordKey {
        match self {
            Subject::Term => RecordKey::Term,
            Subject::Keepers(_) => RecordKey::Keepers,
            Subject::Host(name, _) => RecordKey::Host(name.clone()),
            Subject::Machine(name, _) => RecordKey::Machine(name.clone()),
            Subject::Cluster(cluster) => RecordKey::Cluster(cluster.id),
            Subject::Grave(grave) => RecordKey::Cluster(grave.id),
            Subject::Roster(cluster, _) => RecordKey::Roster(*cluster),
            Subject::Rollout(name, _) => RecordKey::Rollout(name.clone()),
            Subject::Upgrade(_) => RecordKey::Upgrade,
            Subject::Authority(_) => RecordKey::Authority,
            Subject::Revocation(host, _) => RecordKey::Revocation(host.clone()),
            Subject::Token(token) => RecordKey::Token(token.grant.name.clone()),
        }
    }

    /// Leaves out the steps' progress, which changes every few seconds.
    pub fn of_rollout(name: &str, rollout: Option<&Rollout>) -> Subject {
        let lasting = |rollout: &Rollout| {
            let mut rollout = Box::new(rollout.clone());
            rollout.metadata.resource_version = 0;
            for step in rollout.steps.iter_mut().filter(|step| step.stage.is_active()) {
                (step.bytes_left, step.seconds, step.seconds_left) = (0, 0.0, 0.0);
            }
            rollout
        };
        Subject::Rollout(name.into(), rollout.map(lasting))
    }
}

/// The fields of a [`Host`] that people set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct HostRequests {
    pub retiring: bool,
    pub cordoned: bool,
    pub forgotten: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forget_id: Option<ForgetId>,
    pub maintenance_until: Option<Timestamp>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub maintenances: Vec<crate::Maintenance>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
}

impl HostRequests {
    pub fn of(host: &Host) -> HostRequests {
        let Host { retiring, cordoned, forgotten, forget_id, maintenance_until, .. } = *host;
        let (maintenances, labels) = (host.maintenances.clone(), host.metadata.labels.clone());
        HostRequests { retiring, cordoned, forgotten, forget_id, maintenance_until, maintenances, labels }
    }

    pub fn applied_to(&self, host: Host) -> Host {
        let HostRequests {
            retiring,
            cordoned,
            forgotten,
            forget_id,
            maintenance_until,
            maintenances,
            labels,
        } = self.clone();
        let metadata = Metadata { labels, ..host.metadata };
        Host { metadata, retiring, cordoned, forgotten, forget_id, maintenance_until, maintenances, ..host }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub zone: String,
    pub place: Place,
}

impl Machine {
    pub fn of(host: &Host) -> Machine {
        Machine { zone: host.zone.clone(), place: host.place() }
    }

    pub fn applied_to(&self, host: Host) -> Host {
        let Machine { zone, place: Place { ip, volume_root, fingerprint } } = self.clone();
        Host { zone, ip, volume_root, fingerprint, ..host }
    }
}

/// All that people have asked of a cluster, and the little that the operator can't observe again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClusterRecord {
    pub id: ClusterId,
    pub metadata: Metadata,
    pub secret: Secret,
    pub spec: ClusterSpec,
    pub layout: Layout,
    pub requests: Requests,
    #[serde(default)]
    pub predecessors: Vec<ClusterId>,
    pub endpoint: Option<SocketAddr>,
    pub initialised: bool,
    #[serde(default)]
    pub lineage: Lineage,
    /// With `usual_micros`, what a config on trial is judged by.
    pub settled_config: Option<Config>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_config: Option<Config>,
    pub usual_micros: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founding: Option<crate::Founding>,
}

impl ClusterRecord {
    pub fn of(cluster: &Cluster, secret: &Secret) -> ClusterRecord {
        ClusterRecord {
            id: cluster.id,
            metadata: Metadata { resource_version: 0, ..cluster.metadata.clone() },
            secret: secret.awaiting_nothing(),
            spec: cluster.spec.clone(),
            layout: cluster.layout.clone(),
            requests: Requests { adopted: false, claims: Default::default(), ..cluster.requests.clone() },
            predecessors: cluster.predecessors.clone(),
            endpoint: cluster.endpoint,
            initialised: cluster.state.initialised && !cluster.state.presumed,
            lineage: cluster.state.lineage,
            settled_config: cluster.state.settled_config,
            previous_config: cluster.state.previous_config,
            usual_micros: cluster.state.usual_micros(),
            founding: cluster.state.founding,
        }
    }
}

/// A cluster that a person destroyed. Its volumes are never adopted, and its members' names never used again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grave {
    pub id: ClusterId,
    pub name: String,
    pub next_member: MemberId,
    /// Its last [`Requests::number`].
    #[serde(default)]
    pub last_request: u64,
    /// One that it didn't finish, whose hold an operator must end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<crate::Restore>,
    /// Its last users. Its backups may have some that it has ended since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub users: Option<crate::SavedUsers>,
}

/// A cluster's volumes. It is saved before a new one gets its folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The highest number that any has had.
    pub last: MemberId,
    /// Each one's host and uid.
    pub volumes: BTreeMap<MemberId, (String, Uid)>,
}

impl Objects {
    pub fn subject(&self, key: &RecordKey) -> Option<&Subject> {
        Some(&self.records.get(key)?.subject)
    }

    /// Zero if there is no such record.
    pub fn serial(&self, key: &RecordKey) -> Serial {
        self.records.get(key).map(|record| record.serial).unwrap_or_default()
    }

    pub fn keepers(&self) -> Option<&Keepers> {
        if let Subject::Keepers(keepers) = self.subject(&RecordKey::Keepers)? { Some(keepers) } else { None }
    }

    pub fn roster(&self, cluster: ClusterId) -> Option<&Roster> {
        if let Subject::Roster(_, it) = self.subject(&RecordKey::Roster(cluster))? { Some(it) } else { None }
    }

    pub fn is_keeper(&self, host: &str) -> bool {
        self.keepers().is_some_and(|keepers| keepers.contains(host))
    }

    /// A keeper keeps every record. Any other host keeps its own, the upgrade, whom to trust, and those that lead a new store to the
    /// keepers.
    pub fn keeps(&self, host: &str, key: &RecordKey) -> bool {
        match key {
            RecordKey::Term | RecordKey::Keepers | RecordKey::Upgrade => true,
            RecordKey::Authority | RecordKey::Revocation(_) => true,
            RecordKey::Host(name) | RecordKey::Machine(name) if name == host => true,
            _ => self.is_keeper(host),
        }
    }

    /// What belongs in a host's own folder.
    pub fn records_for<'a>(&'a self, host: &'a str) -> impl Iterator<Item = &'a RequestRecord> {
        self.records.iter().filter(move |(key, _)| self.keeps(host, key)).map(|(_, record)| record)
    }

    /// What a keeper must have [saved](crate::Report::saved) to be known to have every record up to `serial`. With less,
    /// it may not have been a keeper yet. `None` until the keepers have accepted that term, and after it.
    pub fn proof_of_saving(&self, serial: Serial) -> Option<Serial> {
        let appointed = self.serial(&RecordKey::Keepers);
        let terms = [appointed.term, self.serial(&RecordKey::Term).term];
        (terms == [serial.term; 2]).then_some(serial.max(appointed))
    }

    /// Whether every record up to `serial` outlives the store, given what each host has saved.
    pub fn is_saved(&self, serial: Serial, saved: &BTreeMap<String, Serial>) -> bool {
        self.keepers().zip(self.proof_of_saving(serial)).is_some_and(|(keepers, needed)| {
            keepers
                .have_saved(|host| saved.get(host).is_some_and(|it| it.term == needed.term && *it >= needed))
        })
    }
}

/// For [`crate::Report::saved`].
pub fn highest_serial<'a>(records: impl IntoIterator<Item = &'a RequestRecord>) -> Serial {
    records.into_iter().map(|record| record.serial).max().unwrap_or_default()
}
