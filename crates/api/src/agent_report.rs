//! What an agent tells the orchestrator when it joins, and from then on.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;

use ebb_protocol::ClusterId;
use ebb_protocol::capacity::DiskReport;
use serde::{Deserialize, Serialize};

use crate::{Cursor, Place, Pod, PodStatus, RequestRecord, Serial, Uid, VolumeLabel};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub host: String,
    pub zone: String,
    pub ip: IpAddr,
    pub pid: u32,
    pub version: String,
    pub volume_root: PathBuf,
    /// See [`Place::fingerprint`].
    pub fingerprint: String,
    /// Where its labels say that the volumes were before, if no process runs from there on this machine.
    pub vacated: BTreeSet<PathBuf>,
    /// A person has said that the machine which had this name is off for good.
    pub takes_over: bool,
    /// Its copy of the record of requests.
    pub records: Vec<RequestRecord>,
    /// They were copied or put back, so they may lack requests that this host has saved.
    #[serde(default)]
    pub records_may_be_old: bool,
    /// Every volume on its disk. Those that the store lacks are adopted.
    pub volumes: Vec<VolumeLabel>,
    /// The clusters whose folders it has deleted because a person destroyed them.
    pub destroyed: BTreeSet<ClusterId>,
    /// The volumes that it has removed because their members left.
    #[serde(default)]
    pub removed: BTreeSet<Uid>,
    /// The pods it is running. Those on adopted volumes are adopted too, so that they keep running.
    pub pods: Vec<Pod>,
    /// Of the certificate that it showed. The server fills this in.
    #[serde(skip)]
    pub generation: Option<u64>,
}

impl Join {
    /// A host on loopback, with nothing on it.
    pub fn new(host: &str, zone: &str) -> Self {
        Join {
            host: host.into(),
            zone: zone.into(),
            ip: std::net::Ipv4Addr::LOCALHOST.into(),
            pid: 1,
            version: ebb_protocol::format::build().version.into(),
            volume_root: format!("/{host}").into(),
            fingerprint: String::new(),
            vacated: BTreeSet::new(),
            takes_over: false,
            generation: None,
            records: Vec::new(),
            records_may_be_old: false,
            volumes: Vec::new(),
            destroyed: BTreeSet::new(),
            removed: BTreeSet::new(),
            pods: Vec::new(),
        }
    }

    pub fn place(&self) -> Place {
        Place { ip: self.ip, volume_root: self.volume_root.clone(), fingerprint: self.fingerprint.clone() }
    }
}

/// Only what changed need be listed; an empty report is a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub host: String,
    /// As in its `Join`.
    pub fingerprint: String,
    /// The agent has killed the process of every pod that was deleted up to this point of its watch.
    pub applied: Cursor,
    /// The highest serial in its copy of the record of requests, which is on disk.
    pub saved: Serial,
    /// The version of each cluster's users that its members would find on disk.
    #[serde(default)]
    pub users: Vec<(ClusterId, u64)>,
    pub pods: Vec<PodReport>,
    pub disk: Option<DiskReport>,
    /// Tombstones whose folders are gone.
    pub removed: Vec<Uid>,
    /// Every few seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processors: Option<ProcessorReport>,
    /// Its machine's time of day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<jiff::Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessorReport {
    /// How many the host may use.
    pub count: u32,
    /// The pods that have run since the last such report.
    pub pods: Vec<PodUsage>,
}

/// Only time on a processor counts, and not the wait for one, which on a crowded machine is other programs' doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PodUsage {
    pub name: String,
    /// From 0 to 1: its event loop's share of a processor, or its threads' share of those that it may use, if that is more.
    pub busy: f64,
    /// Over all of its threads.
    pub processors: f64,
}

/// Ignored if the pod of that name now has another uid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PodReport {
    pub name: String,
    pub uid: Uid,
    pub status: PodStatus,
}
