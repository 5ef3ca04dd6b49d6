//! Which gateway a client belongs at.
//!
//! Libraries load their next map from any node that they know, and close their connections to those that it lacks. So
//! all nodes must show a client the same map, which they do by its [`Source`]. That ranks
//! the candidates by rendezvous hashing. Gateways of two releases must agree on the order.

use std::net::{IpAddr, SocketAddr};

use ebb_protocol::MemberId;

/// What a client's connections share.
pub type Source = IpAddr;

/// A gateway to which clients are sent, and the member that it is ranked as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub member: MemberId,
    pub gateway: SocketAddr,
    pub zone: Option<u32>,
    pub is_leaving: bool,
}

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
        let client = match source {
            IpAddr::V4(client) => client.to_ipv6_mapped(),
            IpAddr::V6(client) => client,
        };
        let hash =
            |member: MemberId| xxhash_rust::xxh3::xxh3_64_with_seed(&client.octets(), u64::from(member.0));
        let mut ranked = self.candidates.clone();
        ranked.sort_by_cached_key(|it| (it.is_leaving, hash(it.member)));
        let Some(first) = ranked.first() else {
            return Choice { endpoint: self.endpoint, ..Choice::default() };
        };
        let others = ranked.iter().filter(|it| it.gateway != first.gateway);
        let standby = others.min_by_key(|it| it.zone == first.zone).map(|it| it.gateway);
        let last = ranked.last().map(|it| it.gateway);
        Choice { gateway: Some(first.gateway), standby, last, endpoint: self.endpoint }
    }

    pub fn without(mut self, gateway: SocketAddr) -> Self {
        self.candidates.retain(|it| it.gateway != gateway);
        self
    }
}
