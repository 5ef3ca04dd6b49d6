//! What the core is told along with a request.

use std::collections::BTreeMap;

use ebb_protocol::admin::Observation;

/// Fresh observations of the clusters that a command or a deletion concerns, by name. One that is down is absent.
pub type Observations = BTreeMap<String, Observation>;

/// What it takes for a member to count as up in an observation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// The leader has not missed it yet.
    Heartbeats,
    /// It has answered the leader during this call.
    Ping,
    /// The same, with no wait for shards that are changing hands, which under overload some always are.
    RollCall,
}
