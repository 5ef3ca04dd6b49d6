//! How a cluster's clients fare, and the measurements from which `ebb diagnose` names a cause.

use std::collections::BTreeMap;

use ebb_protocol::waits::Slowness;
use serde::{Deserialize, Serialize};

use crate::Status;

/// What the gateways saw in about the last 10 s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Serving {
    /// The worst first. Empty if all is well.
    pub flags: Vec<Flag>,
    /// `None` while no gateway reports.
    pub requests_per_second: Option<f64>,
    /// `None` without requests.
    pub p50_micros: Option<u64>,
    pub p99_micros: Option<u64>,
    /// The median of the last hour, without the times at which it was slow.
    pub usual_p99_micros: Option<u64>,
    /// In the minute before the change that is running.
    pub p99_before_change_micros: Option<u64>,
    /// The commands that are slow by themselves, with their medians. The others may hide them from p99.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub slow_commands_micros: BTreeMap<String, u64>,
    /// The requests that have waited for over a second, and have no answer yet.
    pub waiting_requests: u64,
    /// By the error's code, such as `OOM`. A redirect is no error.
    pub errors_per_second: BTreeMap<String, f64>,
    /// The hosts whose agents report, but whose gateways don't.
    pub silent_gateways: Vec<String>,
    /// Of the fullest member's volume or disk. Writes are refused at 1.
    pub fullness: Option<f64>,
}

/// Something that clients suffer, or soon will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Flag {
    /// No host's gateway reports.
    Unreachable,
    /// One request in a hundred or more gets an error.
    Failing,
    Slow,
    /// Some gateways report, and others don't.
    GatewaySilent,
    NearlyFull,
}

impl Flag {
    pub const ALL: [Flag; 5] =
        [Flag::Unreachable, Flag::Failing, Flag::Slow, Flag::GatewaySilent, Flag::NearlyFull];
}

impl Serving {
    pub fn has(&self, flag: Flag) -> bool {
        self.flags.contains(&flag)
    }

    pub fn all_errors_per_second(&self) -> f64 {
        self.errors_per_second.values().fold(0.0, |sum, rate| sum + rate)
    }
}

/// A few seconds of a cluster's life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Symptoms {
    pub status: Status,
    /// Those that answered at both ends of that time.
    pub members: Vec<MemberLoad>,
    /// The members that have started again so lately that clients' figures still show it.
    #[serde(default)]
    pub restarted: Vec<String>,
    pub gateways: Vec<GatewayLoad>,
    /// The busiest few of about the last 30 s.
    pub tags: Vec<TagLoad>,
    /// By host.
    pub disks: BTreeMap<String, ebb_protocol::capacity::DiskSpace>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberLoad {
    pub name: String,
    pub host: String,
    pub zone: String,
    /// Those that it answered as a primary.
    pub requests_per_second: f64,
    /// Of their time inside the member.
    pub p99_micros: Option<u64>,
    /// The median, or the time of a sync that has been running for longer.
    pub sync_micros: Option<u64>,
    pub sync_p99_micros: Option<u64>,
    /// The part of each sync that is added because compactions are behind.
    pub throttle_micros: u64,
    pub compactions_owed: u64,
    pub cache_hits_per_second: f64,
    pub cache_misses_per_second: f64,
    /// By the other member's name.
    pub round_trip_micros: BTreeMap<String, u64>,
    pub process: Option<ProcessLoad>,
    pub sidelined: Option<Slowness>,
    /// Gateways hold its requests back, or refuse them.
    pub overloaded: bool,
    pub hears_gateway: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct GatewayLoad {
    pub host: String,
    pub clients: u64,
    pub requests_per_second: f64,
    pub errors_per_second: f64,
    pub p99_micros: Option<u64>,
    /// For all of its clusters together.
    pub process: Option<ProcessLoad>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ProcessLoad {
    pub pid: u32,
    pub processors_used: f64,
    pub processors_allowed: u32,
    /// The shares of the time in which its busiest event loop ran, and waited for a processor.
    pub running: f64,
    pub waiting: f64,
    /// For a processor, each time that the loop wanted one.
    pub mean_wait_micros: u64,
    pub resident_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TagLoad {
    /// `None` for those who may not see the names of keys.
    pub name: Option<String>,
    /// Its primary.
    pub member: Option<String>,
    pub requests_per_second: f64,
    /// Of all requests.
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The likeliest first. Empty if nothing stands out.
    pub findings: Vec<Finding>,
    pub symptoms: Symptoms,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub cause: Cause,
    pub summary: String,
    pub evidence: Vec<String>,
    pub remedies: Vec<String>,
    /// A part of `docs/runbook.md`.
    pub runbook: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Cause {
    /// Members or coordinators are down.
    Outage,
    FullDisk,
    Gateway,
    Drain,
    Disk,
    Zone,
    Link,
    HotTag,
    Processors,
}
