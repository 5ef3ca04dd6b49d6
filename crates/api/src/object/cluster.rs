//! A cluster: what users have asked of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use ebb_protocol::capacity::Claims;
use ebb_protocol::comparison::Choices;
use ebb_protocol::{ClusterId, MemberId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Departure, HoldCount, Metadata, OperatorState};
use crate::{ClusterSpec, Limits};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub metadata: Metadata,
    pub id: ClusterId,
    /// The clusters of this name that were destroyed before this one was created.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<ClusterId>,
    /// The newest accepted spec.
    pub spec: ClusterSpec,
    /// What admission made of the spec's defaults. The operator works toward this.
    pub layout: Layout,
    pub requests: Requests,
    /// Where the front process that leads clients to live members listens for this cluster.
    pub endpoint: Option<SocketAddr>,
    pub state: OperatorState,
}

impl Cluster {
    /// A cluster that has not been admitted yet: generation 0, with an empty layout.
    pub fn draft(metadata: Metadata, id: ClusterId, spec: ClusterSpec) -> Self {
        let (layout, requests, state) = Default::default();
        Cluster { metadata, id, predecessors: Vec::new(), spec, layout, requests, endpoint: None, state }
    }

    pub fn name(&self) -> &str {
        &self.metadata.name
    }

    /// `None` until it has an endpoint.
    pub fn url(&self, user: &str, password: &str) -> Option<String> {
        let user = if user == ebb_protocol::users::DEFAULT_USER { "" } else { user };
        let scheme = if self.spec.tls.is_required() { "rediss" } else { "redis" };
        Some(format!("{scheme}://{user}:{password}@{}", self.endpoint?))
    }

    /// What the next planned leaver is to keep to. Each leaver then has [its own](Requests::leavers).
    pub fn limits(&self) -> Limits {
        self.requests.limits.or(&self.spec.limits()).binding()
    }

    /// Whether any limit may apply to its running change.
    pub fn has_limits(&self) -> bool {
        !self.limits().is_empty() || self.requests.leavers.values().any(|it| !it.limits.is_empty())
    }

    /// The holds of its leavers.
    pub fn holds(&self) -> impl Iterator<Item = crate::Period> {
        self.requests.leavers.values().filter_map(|it| it.limits.hold)
    }

    pub fn revision(&self) -> Revision {
        Revision {
            generation: self.metadata.generation,
            spec: self.spec.clone(),
            layout: self.layout.clone(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Members wanted in each zone.
    pub zones: BTreeMap<String, u32>,
    pub shards: u32,
    /// The zones' sizes as a person last gave them, if `zones` has been rounded from them since.
    #[serde(default, rename = "scaledFrom", skip_serializing_if = "Option::is_none")]
    pub scaled_from: Option<BTreeMap<String, u32>>,
}

/// A spec as it was at one generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub generation: u64,
    pub spec: ClusterSpec,
    pub layout: Layout,
}

impl Revision {
    /// Whatever their generations.
    pub fn is_like(&self, other: &Revision) -> bool {
        (&self.spec, &self.layout.zones) == (&other.spec, &other.layout.zones)
    }
}

/// What users have asked for besides the spec.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Requests {
    pub paused: bool,
    /// Members to replace. An entry goes when its volume does, or on a cancel.
    pub replace: BTreeSet<MemberId>,
    /// `choices` as format 2 has them, with no shards.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub overruled: BTreeSet<MemberId>,
    /// For those of `replace` that a person named while their rows were in question.
    #[serde(skip_serializing_if = "Choices::is_empty")]
    pub choices: Choices,
    /// Hosts that it should leave, but doesn't until a rollout comes to it, or since a cancel has kept it there.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub stays_on: BTreeSet<String>,
    /// The specs that `ebb scale` has replaced, from the one last applied. A file may still hold any of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scaled_away: Vec<ClusterSpec>,
    /// What `scaled_away` had before the latest operation, or else the spec of that time. A cancel brings it back.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scaled_away_before: Vec<ClusterSpec>,
    /// The spec that the running operation started from. Set when a change is accepted, and cleared by
    /// [`crate::Write::Finish`].
    pub origin: Option<Revision>,
    /// The running operation's own, in place of the spec's.
    #[serde(skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    /// The running operation's leavers.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub leavers: BTreeMap<MemberId, Departure>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_count: Option<HoldCount>,
    /// When a person last chose the size of a cluster that has `autoscale`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sized_by_hand: Option<Timestamp>,
    /// When the autoscaler last did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub autoscaled_at: Option<Timestamp>,
    /// The room that the running operation was admitted with. Other clusters' requests count it as taken.
    #[serde(skip_serializing_if = "Claims::is_empty")]
    pub claims: Claims,
    /// Leavers whose replacement, or whose host's retirement, the newest request took back.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub called_back: BTreeSet<MemberId>,
    /// The newest accepted request that changes members or their config.
    pub latest: Asked,
    /// The number of an `ebb rebalance`, whose clients are spread when it ends, unless it is cancelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spreads_after: Option<u64>,
    /// See [`crate::Snapshot::salt`]. Clusters that earlier releases created have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salt: Option<u64>,
    /// Stopped, with its volumes kept. It has no pods until its spec is applied again.
    pub deleted: bool,
    /// Rebuilt from volume labels after the store was lost or put back, so the spec may be old and the roster
    /// incomplete. Pods are kept running, but no member is added or removed until a spec is applied or the
    /// operator has accounted for every member.
    pub adopted: bool,
    /// `ebb recover` went on without members that it couldn't name, so any volume that turns up is kept.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_found_volumes: bool,
    /// Members whose copies `ebb recover` passed over. Every label has them, since their own hosts may be away.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub kept: BTreeSet<MemberId>,
    /// Rises with each `ebb recover`, so a label with less is on a disk that was away then.
    pub recoveries: u32,
    /// A person has brought it back from a backup after destroying it, so no later cluster of its name displaces it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub restored: bool,
    /// The latest `ebb backup create`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backup: Option<crate::BackupRequest>,
    #[serde(skip_serializing_if = "crate::BackupPlaces::is_empty")]
    pub backup_places: crate::BackupPlaces,
    /// Until this is loaded, the cluster takes no clients.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore: Option<crate::Restore>,
    /// See [`Requests::number`].
    pub count: u64,
}

impl Requests {
    /// A change is running that limits could apply to.
    pub fn is_changing(&self) -> bool {
        self.origin.is_some() || !self.leavers.is_empty()
    }

    /// No removal may advance, and no folder may go.
    pub fn hold_removals(&self) -> bool {
        self.paused || self.deleted || self.adopted
    }

    /// Rises with every request. The coordinators keep it too, to reveal the loss of one that too few hosts had saved.
    pub fn number(&self) -> u64 {
        // Earlier releases told them only of operations.
        self.count.max(self.latest.number)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    /// Rises with each request; serves as an operation's id.
    pub number: u64,
    /// Such as `scale to 54 members`.
    pub what: String,
    /// The name of the token that asked.
    pub by: String,
    pub at: Timestamp,
}
