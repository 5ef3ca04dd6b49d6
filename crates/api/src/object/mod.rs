//! What the orchestrator stores.

mod cluster;
mod departure;
mod founding;
mod gateway;
mod history;
mod label;
mod ledger;
mod maintenance;
mod operator_state;
mod rollout;
mod secret;
mod usage;
mod workload;

use std::{collections::BTreeMap, fmt};

pub use cluster::*;
pub use departure::*;
pub use founding::*;
pub use gateway::*;
pub use history::*;
use jiff::Timestamp;
pub use label::*;
pub use ledger::*;
pub use maintenance::Maintenance;
pub use operator_state::*;
pub use rollout::*;
pub use secret::Secret;
use serde::{Deserialize, Serialize};
pub use usage::*;
pub use workload::*;

/// Tells an object from any other that had or will have its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Uid(pub u64);

impl fmt::Display for Uid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<Uid> for String {
    fn from(uid: Uid) -> String {
        uid.to_string()
    }
}

impl TryFrom<String> for Uid {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Uid, Self::Error> {
        u64::from_str_radix(&text, 16).map(Uid)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Metadata {
    pub name: String,
    pub uid: Uid,
    /// The store's version when this object last changed.
    pub resource_version: u64,
    /// For a cluster, rises with each accepted spec.
    pub generation: u64,
    pub creation_timestamp: Timestamp,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub annotations: BTreeMap<String, String>,
}

impl Metadata {
    pub fn new(name: impl Into<String>, uid: Uid, now: Timestamp) -> Self {
        Metadata { name: name.into(), uid, creation_timestamp: now, ..Default::default() }
    }
}

/// The right to act as the operator. Its number fences writes here and at the coordinators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorLease {
    pub number: u64,
    pub since: Timestamp,
    /// The copy of the installation in which it holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<crate::CopyId>,
}

/// Something that happened, for people to read. Only the newest few thousand are kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub sequence: u64,
    pub at: Timestamp,
    pub cluster: Option<String>,
    /// Tells that cluster from its namesakes, and is 0 if none had the name. Callers never get it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<ebb_protocol::ClusterId>,
    pub warning: bool,
    /// One word in CamelCase, such as `RolledBack`.
    pub reason: String,
    pub message: String,
}
