//! Which gateway a client belongs at.
//!
//! Libraries load their next map from any node that they know, and close their connections to those that it lacks. So
//! all nodes must show a client the same map, which they do by its [`Source`]. The coordinators' [table](ClientTable) names
//! its gateway and its standby. Where it doesn't, or those are away, the address ranks some senior gateways by its hash.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ebb_protocol::MemberId;
use ebb_protocol::clients::{ClientTable, Clients, Place, rank};
use serde::{Deserialize, Serialize};

/// What a client's connections share.
pub type Source = IpAddr;

/// A gateway to which clients are sent, and the member that it is ranked as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub member: MemberId,
    pub gateway: SocketAddr,
    pub zone: Option<u32>,
    pub is_leaving: bool,
}

/// The gateways among which an address chooses by its hash.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ranking {
    pub candidates: Vec<Candidate>,
    pub endpoint: Option<SocketAddr>,
}

/// The nodes that have to do with one client address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Choice {
    pub gateway: Option<SocketAddr>,
    /// Just one, because redis-rs and valkey-glide send a lost node's commands to any other that they know.
    pub standby: Option<SocketAddr>,
    /// The gateway that is least likely to have been in any of its maps.
    pub last: Option<SocketAddr>,
    pub endpoint: Option<SocketAddr>,
}

impl Choice {
    pub fn nodes(self) -> Vec<SocketAddr> {
        let mut nodes =
            Vec::from_iter([self.gateway, self.standby, self.last, self.endpoint].into_iter().flatten());
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}

impl Ranking {
    pub fn choose(&self, source: Source) -> Choice {
        self.choose_after([None, None], source)
    }

    fn choose_after(&self, first: [Option<Candidate>; 2], source: Source) -> Choice {
        let mut hashed = self.candidates.clone();
        hashed.retain(|it| first.iter().flatten().all(|placed| placed.gateway != it.gateway));
        hashed.sort_by_cached_key(|it| (it.is_leaving, rank(Clients::At(source), it.member)));
        let ranked = Vec::from_iter(first.into_iter().flatten().chain(hashed));
        let Some(first) = ranked.first() else {
            return Choice { endpoint: self.endpoint, ..Choice::default() };
        };
        let others = ranked.iter().filter(|it| it.gateway != first.gateway);
        let standby = others.min_by_key(|it| it.zone == first.zone).map(|it| it.gateway);
        let last = ranked.last().map(|it| it.gateway);
        Choice { gateway: Some(first.gateway), standby, last, endpoint: self.endpoint }
    }
}

/// The gateways that clients can be sent to, as one gateway sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gateways {
    pub hashed: Ranking,
    /// The gateway of each member's host, if it takes clients and the host has a member that isn't leaving.
    pub by_member: BTreeMap<MemberId, Candidate>,
}

impl Gateways {
    pub fn choose(&self, source: Source, place: Place) -> Choice {
        let candidate = |member: Option<MemberId>| self.by_member.get(&member?).copied();
        self.hashed.choose_after([place.gateway, place.standby].map(candidate), source)
    }

    pub fn of(&self, member: Option<MemberId>) -> Option<SocketAddr> {
        Some(self.by_member.get(&member?)?.gateway)
    }

    pub fn without(mut self, gateway: SocketAddr) -> Self {
        self.hashed.candidates.retain(|it| it.gateway != gateway);
        self.by_member.retain(|_, it| it.gateway != gateway);
        self
    }
}

/// Where every address belongs.
#[derive(Clone, Debug, Default)]
pub struct Homes {
    pub gateways: Gateways,
    pub table: Arc<ClientTable>,
}

impl Homes {
    pub fn place(&self, source: Source) -> Place {
        self.table.entry_for(source).map(|(_, place)| place).unwrap_or_default()
    }

    pub fn choose(&self, source: Source) -> Choice {
        self.gateways.choose(source, self.place(source))
    }
}

impl From<Ranking> for Homes {
    fn from(hashed: Ranking) -> Self {
        Self { gateways: Gateways { hashed, ..Gateways::default() }, ..Self::default() }
    }
}
