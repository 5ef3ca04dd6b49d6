//! The verdict on a cluster. The planner reaches it once, and every view shows it as it is.

use serde::{Deserialize, Serialize};

/// How a cluster stands. Where several of these hold, it is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum State {
    /// Stopped, with its volumes kept.
    Deleted,
    Creating,
    /// A majority of the coordinators is known to be stopped, or to have no leader.
    Down,
    /// The orchestrator gets no answer from the coordinators. Clients may well be served.
    #[default]
    Unreachable,
    /// Some shards refuse writes, and time alone may not cure that.
    RefusingWrites,
    Paused,
    /// The newest spec is one that undid a failed change.
    RolledBack,
    /// It waits for something that may need a person.
    Blocked,
    Converging,
    Converged,
}

impl State {
    pub const ALL: [State; 10] = [
        State::Deleted,
        State::Creating,
        State::Down,
        State::Unreachable,
        State::RefusingWrites,
        State::Paused,
        State::RolledBack,
        State::Blocked,
        State::Converging,
        State::Converged,
    ];
}

/// How the data stands, going by the worst shard. Where several of these hold, it is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Safety {
    /// It has never taken a write.
    Empty,
    /// The cluster is down or stopped.
    Unavailable,
    /// The orchestrator can't reach the coordinators, who count the copies.
    #[default]
    Unknown,
    /// A shard has one live copy or none, or its copies can't be relied on.
    AtRisk,
    /// A shard has two live copies, or is failing over.
    Degraded,
    /// Every copy is there, but some shards have no room for more data.
    Full,
    /// Every shard has 3 full live copies in 3 zones, and takes writes.
    Safe,
}

/// What a blocker costs for as long as it lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Harm {
    /// A change or a repair waits.
    #[default]
    Delay,
    /// Shards refuse writes.
    Writes,
    /// Copies that are counted can't be relied on.
    Data,
}
