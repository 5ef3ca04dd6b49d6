//! What a host's gateway is asked to do, and what it has reported.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::users::Verifier;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::Uid;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HostGateway {
    /// While there is one, the gateway is to hand its clients over, and then start no request.
    pub seal: Option<Seal>,
    /// The latest. A gateway acts on it once, when it changes.
    pub spread: Option<Spread>,
    /// `None` until the gateway first reports.
    pub status: Option<GatewayStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Seal {
    /// New each time, so that a report about an earlier seal counts for nothing.
    pub id: Uid,
    pub since: Timestamp,
    /// When the last of the maintenances that it is for runs out, if there are any.
    pub maintenance_until: Option<Timestamp>,
    /// [`GatewayStatus::boot`] when the newest of them began.
    pub boot: Option<Uid>,
}

impl Seal {
    /// Whether it is for a maintenance that runs out at `until`. One that ran out before it began needs no seal.
    pub fn covers(&self, until: Timestamp) -> bool {
        self.maintenance_until.is_some_and(|last| until == last || (self.since..last).contains(&until))
    }
}

/// A request to hand over the clients that belong at other gateways, and to go on serving the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Spread {
    pub id: Uid,
    pub clusters: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct GatewayStatus {
    /// Changes when the whole host restarts, and not when only its agent or its gateway does.
    pub boot: Uid,
    /// The one that it obeys.
    pub seal: Option<Seal>,
    /// No request can start there, and no write is under way.
    pub has_handed_over: bool,
    /// `seal` is on its disk, and so outlasts a restart.
    pub is_saved: bool,
    /// Its connections, for each cluster that it serves.
    pub clients: BTreeMap<String, u64>,
    #[serde(default)]
    pub held: BTreeMap<String, Held>,
}

/// What a gateway has on its disk of one cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Held {
    /// Their version.
    pub users: u64,
    pub needs_tls: bool,
    pub proof: Verifier,
}

impl Held {
    /// Shows that this host has the cluster's key, and is of no use to another.
    pub fn proof(host: &str, peer_key: &str) -> Verifier {
        Verifier::of(format!("gateway of {host} {peer_key}"))
    }
}

impl HostGateway {
    /// Once true, it stays so until the seal is lifted, whether or not the host is up.
    pub fn is_sealed(&self) -> bool {
        self.has_handed_over() && self.status.as_ref().is_some_and(|status| status.is_saved)
    }

    pub fn has_handed_over(&self) -> bool {
        self.has_heard_of_seal() && self.status.as_ref().is_some_and(|status| status.has_handed_over)
    }

    pub fn has_heard_of_seal(&self) -> bool {
        self.seal.zip(self.obeyed()).is_some_and(|(asked, obeyed)| asked.id == obeyed.id)
    }

    /// What a gateway that holds `own` must obey. A store that doesn't know of a seal can't lift it.
    pub fn next_seal(&self, own: Option<Seal>) -> Option<Seal> {
        self.seal.or(own.filter(|_| self.obeyed() != own))
    }

    pub fn boot(&self) -> Option<Uid> {
        self.status.as_ref().map(|status| status.boot)
    }

    pub fn obeyed(&self) -> Option<Seal> {
        self.status.as_ref()?.seal
    }

    /// Connections, of all clusters.
    pub fn clients(&self) -> u64 {
        self.status.iter().flat_map(|status| status.clients.values()).sum()
    }

    pub fn held(&self, cluster: &str) -> Option<&Held> {
        self.status.as_ref()?.held.get(cluster)
    }

    /// `None` if it doesn't serve the cluster.
    pub fn clients_of(&self, cluster: &str) -> Option<u64> {
        self.status.as_ref()?.clients.get(cluster).copied()
    }
}
