//! What the operator and the gateways have counted since their processes started.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use ebb_protocol::metrics::{GatewayMetrics, Histogram};
use ebb_protocol::traffic::Traffic;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OperatorMetrics {
    pub lease: u64,
    pub watch_errors: u64,
    pub clusters: BTreeMap<String, Passes>,
    /// The clusters whose coordinators it has been asking in vain.
    #[serde(default)]
    pub unanswered: Vec<String>,
}

/// Over one cluster, by what they came to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Passes {
    pub acted: u64,
    pub waited: u64,
    pub converged: u64,
    pub orchestrator_errors: u64,
    pub database_errors: u64,
    pub refusals: u64,
    pub durations: Histogram,
    pub backup: Option<crate::BackupStatus>,
    pub requested_backup: Option<crate::BackupStatus>,
    pub restore: Option<crate::RestoreStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GatewayName {
    Host(String),
    /// Each control machine has one.
    Endpoint(IpAddr),
    /// One on an application's machine, as `TOKEN@MACHINE`.
    Local(String),
}

impl fmt::Display for GatewayName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(name) | Self::Local(name) => f.write_str(name),
            Self::Endpoint(ip) => write!(f, "endpoint at {ip}"),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReport {
    pub from: GatewayName,
    pub clusters: BTreeMap<String, GatewayMetrics>,
    pub traffic: BTreeMap<String, Traffic>,
    /// The [version](ebb_protocol::users::Users::version) of each cluster's users that it enforces, and has saved.
    pub users: BTreeMap<String, u64>,
    /// The clusters whose ports it should have open, and hasn't.
    #[serde(default, skip_serializing_if = "std::collections::BTreeSet::is_empty")]
    pub closed: std::collections::BTreeSet<String>,
    /// With the one that a person has supplied for clients.
    #[serde(default)]
    pub certificate_problem: Option<String>,
    /// Once it has served a request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process: Option<ebb_protocol::metrics::vitals::ProcessUsage>,
    /// Where it serves its host's metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_address: Option<std::net::SocketAddr>,
}

/// What the orchestrator has measured of one cluster since its last review.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// At the gateways. `None` with too few requests to tell.
    pub p99_micros: Option<u64>,
    /// Some gateway serves it, so a lack of requests is its clients' doing.
    pub is_reachable: bool,
}
