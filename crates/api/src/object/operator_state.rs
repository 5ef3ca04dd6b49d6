//! What the operator has decided about a cluster, and must remember when it dies.

use std::collections::BTreeMap;

use ebb_protocol::MemberId;
use jiff::Timestamp;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Config;

/// The part of a cluster that only the operator writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct OperatorState {
    /// No member has had this id or a higher one. The orchestrator raises it as volumes are created or adopted,
    /// and never lets it fall.
    pub next_member: MemberId,
    /// The one member that may start the coordinator group, while `initialised` is false.
    pub seed: Option<MemberId>,
    /// The database has existed. The orchestrator never lets this go back to false.
    pub initialised: bool,
    /// The voters as last observed: where members, `status` and the next operator look first.
    pub coordinators: Vec<MemberId>,
    /// The config that each member's next pod gets.
    pub configs: BTreeMap<MemberId, Config>,
    pub operation: Option<Operation>,
    pub rollback: Option<Rollback>,
    /// Whatever else the operator must remember; see [`OperatorState::notes`].
    pub notes: serde_json::Value,
}

impl Default for OperatorState {
    fn default() -> Self {
        OperatorState {
            next_member: MemberId(1),
            seed: None,
            initialised: false,
            coordinators: Vec::new(),
            configs: BTreeMap::new(),
            operation: None,
            rollback: None,
            notes: serde_json::Value::Null,
        }
    }
}

impl OperatorState {
    /// The notes as the operator's own type, or its default if there are none that fit.
    pub fn notes<T: DeserializeOwned + Default>(&self) -> T {
        T::deserialize(&self.notes).unwrap_or_default()
    }

    pub fn set_notes<T: Serialize>(&mut self, notes: &T) {
        self.notes = serde_json::to_value(notes).expect("notes are plain data");
    }
}

/// The work between a request and the next convergence.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Operation {
    pub id: u64,
    pub what: String,
    pub by: String,
    pub started_at: Timestamp,
    pub finished_at: Option<Timestamp>,
    /// The coordinators' count of bytes copied when it began.
    pub bytes_moved_before: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Rollback {
    /// The generation that failed.
    pub from_generation: u64,
    /// The generation that undid it.
    pub to_generation: u64,
    pub reason: String,
    pub at: Timestamp,
}
