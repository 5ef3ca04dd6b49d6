//! How far a new cluster has come toward its first write.

use ebb_protocol::{Lineage, MemberId};
use serde::{Deserialize, Serialize};

/// The keepers save it with the cluster's requests, and the latest wins whole, as a request does. So they can tell a
/// creation that was cut short from a cluster whose first coordinator is back on its first log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Founding {
    /// It has no shards, and gets none yet.
    Unseated,
    /// Once this is saved, the seed starts the coordinators afresh. No earlier lineage is seated after that.
    Again { seed: MemberId, lineage: Lineage },
    /// Its coordinators span their zones. Once this is saved it gets its shards, and is never founded again.
    Seated,
}
