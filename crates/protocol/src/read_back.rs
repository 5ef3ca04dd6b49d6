//! Reading replicas back from their devices, which a proof demands and which runs beside the drain.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// Names an exclusion, by the version of the map that committed it. A member hears of one only after that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exclusion(pub u64);

/// What proofs will ask of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBackOrder {
    /// Of all the leavers that held any of these shards.
    pub exclusions: BTreeSet<Exclusion>,
    /// Each with the latest of its own leavers'. Some may be yet to arrive.
    pub shards: BTreeMap<ShardId, Exclusion>,
}
