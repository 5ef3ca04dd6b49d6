//! One gateway's copy of a cluster's map, and the map that it shows to each client.
//!
//! Every gateway carries every key, and scans and counts the whole cluster. So a client is shown one gateway with all
//! the slots, and a map of any age gives it one order, each key once and one count. A standby is named too, from which
//! the client can load another map. redis-py is shown the same two by their [side ports](crate::block).

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ebb_protocol::sharding::Sharding;
use ebb_protocol::{ClusterId, MemberId};
use ebb_resp::{Session, SlotRange, Topology};

use super::Role;
use super::view::{MemberView, Outlook};
use crate::block::SidePort;
use crate::connection::{shares_replicas, stops_over};
use crate::ranking::{Choice, Homes, Source};

/// Who is shown a map.
#[derive(Clone, Copy)]
pub struct Viewer {
    pub source: Source,
    pub side_port: Option<SidePort>,
    /// Even for ioredis, which is otherwise answered as at the main port.
    pub is_at_the_unlisted_port: bool,
    pub stops_over: bool,
    pub shares_replicas: bool,
    /// Tools and scripts may ask for maps that they never use.
    pub is_a_cluster_library: bool,
    reads_from_replicas: bool,
    fallback: Fallback,
}

/// What a client needs besides its gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fallback {
    Standby,
    /// redis-py forgets the address that it was given, and would be lost once both hosts of its map are gone.
    StandbyAndEndpoint,
    /// ioredis goes back to the address that it was given once it has lost every node. Until then, after it has lost
    /// its gateway, it has no node to scan, and retries or scatters its calls in any order. So it has replicas only in a move.
    SparesOnly,
    /// node-redis has no use for a standby but to read from it.
    GivenAddress,
    /// The user `proxy` stays at the process that it has connected to.
    Nothing,
}

impl Viewer {
    pub fn of(session: &Session, source: Source, side_port: Option<SidePort>) -> Self {
        let fallback = match session.library() {
            _ if session.is_proxied() => Fallback::Nothing,
            Some(name) if name.starts_with(b"redis-py") => Fallback::StandbyAndEndpoint,
            // Before it named its library, it already named the connections on which it loads maps.
            library if library.into_iter().chain(session.name()).any(|name| name.starts_with(b"ioredis")) => {
                Fallback::SparesOnly
            }
            Some(name) if name.starts_with(b"node-redis") => Fallback::GivenAddress,
            _ => Fallback::Standby,
        };
        Self {
            source,
            side_port,
            is_at_the_unlisted_port: false,
            stops_over: stops_over(session),
            shares_replicas: shares_replicas(session),
            is_a_cluster_library: !session.is_proxied()
                && (session.library().is_some() || stops_over(session)),
            reads_from_replicas: session.reads_from_replicas(),
            fallback,
        }
    }

    pub fn without_standby(self) -> Self {
        Self { fallback: Fallback::GivenAddress, ..self }
    }

    /// No other library needs several nodes.
    pub fn is_shown_side_ports(self) -> bool {
        self.fallback == Fallback::StandbyAndEndpoint
    }

    /// The others may send a lost node's commands to any that they know, and so lose their order.
    pub fn may_know_spare_nodes(self) -> bool {
        matches!(self.fallback, Fallback::StandbyAndEndpoint | Fallback::SparesOnly)
    }
}

pub struct SlotMap {
    cluster: ClusterId,
    role: Role,
    myself: SocketAddr,
    version: u64,
    sharding: Sharding,
    primaries: Vec<Option<MemberId>>,
    members: BTreeMap<MemberId, MemberView>,
    unfit: BTreeSet<SocketAddr>,
    homes: Homes,
    gateways: BTreeSet<SocketAddr>,
    with_side_ports: BTreeSet<SocketAddr>,
    is_leaving: bool,
    is_ready: bool,
}

impl SlotMap {
    pub fn new(cluster: ClusterId, role: Role, myself: SocketAddr) -> Self {
        Self {
            cluster,
            role,
            myself,
            version: 0,
            sharding: Sharding::default(),
            primaries: Vec::new(),
            members: BTreeMap::new(),
            unfit: BTreeSet::new(),
            homes: Homes::default(),
            gateways: BTreeSet::new(),
            with_side_ports: BTreeSet::new(),
            is_leaving: false,
            is_ready: false,
        }
    }

    pub fn has_returned(&self, member: &MemberView) -> bool {
        let was_away = |old: &MemberView| !old.is_up || old.address != member.address;
        member.is_up && self.members.get(&member.id).is_some_and(was_away)
    }

    /// Returns whether a primary has changed.
    pub fn update(&mut self, outlook: &Outlook) -> bool {
        let Outlook { ref view, ref unfit, is_ready, is_leaving, .. } = *outlook;
        let has_new_primary = self.primaries != view.primaries;
        let has_same_gateways = (&self.unfit, self.is_leaving, self.homes.gateways.hashed.endpoint)
            == (unfit, is_leaving, outlook.endpoint)
            && self.homes.table.is_open() == outlook.clients.is_open()
            && self.members.values().eq(&view.members);
        (self.version, self.sharding) = (view.version, view.sharding);
        (self.is_ready, self.is_leaving) = (is_ready, is_leaving);
        self.primaries.clone_from(&view.primaries);
        self.homes.table = outlook.clients.clone();
        if has_same_gateways {
            return has_new_primary;
        }
        self.unfit.clone_from(unfit);
        self.with_side_ports.clone_from(&outlook.with_side_ports);
        self.members = view.members.iter().map(|member| (member.id, *member)).collect();
        (self.homes, self.gateways) = (outlook.homes(self.myself), outlook.gateways(self.myself));
        has_new_primary
    }

    /// Where clients at this address belong. It is never this gateway while that is leaving.
    pub fn gateway_for(&self, source: Source) -> Option<SocketAddr> {
        self.homes.choose(source).gateway
    }

    /// Whether the coordinators have yet to say where clients at this address belong.
    pub fn lacks_an_entry(&self, source: Source) -> bool {
        self.homes.table.is_open() && self.homes.table.entry_for(source).is_none()
    }

    /// `spares` are named as standbys too.
    pub fn topology(&self, viewer: Viewer, spares: &[SocketAddr]) -> Topology {
        let myself = self.myself;
        let Choice { gateway, standby, last, endpoint } = match viewer.fallback {
            Fallback::Nothing => Choice::default(),
            _ => self.homes.choose(viewer.source),
        };
        let primary = gateway.unwrap_or(myself);
        let standbys = match viewer.fallback {
            Fallback::SparesOnly | Fallback::GivenAddress => [None, None],
            Fallback::StandbyAndEndpoint => [standby, endpoint.filter(|&it| it != primary)],
            _ => [standby, None],
        };
        let mut standbys = Vec::from_iter(standbys.into_iter().flatten());
        standbys.extend(Vec::from_iter(spares.iter().filter(|it| **it != primary && !standbys.contains(it))));
        let has_parts = viewer.is_shown_side_ports() && gateway.is_some_and(|it| self.has_side_ports(it));
        // It asks its nodes for a map in any order, and each of a dead machine costs it a timeout.
        standbys.extend(last.filter(|it| has_parts && *it != primary && !standbys.contains(it)));
        let range = |side: SidePort| SlotRange {
            slots: side.slots(),
            primary: side.at(primary),
            standbys: standbys
                .iter()
                .map(|&it| if self.has_side_ports(it) { side.at(it) } else { it })
                .collect(),
        };
        let mut ranges: Vec<_> = match has_parts {
            true => SidePort::listed().map(range).collect(),
            false => vec![SlotRange::all(primary, standbys)],
        };
        // A read at a standby would leave its pipeline. One slot is enough for the client to know where to load maps.
        if viewer.reads_from_replicas && !viewer.stops_over {
            let first = SlotRange { slots: 0..=0, ..ranges[0].clone() };
            ranges[0].slots = 1..=*ranges[0].slots.end();
            ranges.iter_mut().for_each(|range| range.standbys.clear());
            ranges.insert(0, first);
        }
        let myself = viewer.side_port.map_or(myself, |side| side.at(myself));
        Topology { cluster: self.cluster, version: self.version, myself, ranges }
    }

    /// Names as replicas the unlisted ports that ioredis may be using: its gateway's, and those of its `successors`.
    pub fn add_stopovers(&self, map: &mut Topology, successors: Vec<SocketAddr>) {
        for SlotRange { primary, standbys, .. } in
            map.ranges.iter_mut().filter(|it| !(successors.is_empty() && it.standbys.is_empty()))
        {
            let gateways = BTreeSet::from_iter(successors.iter().copied().chain([*primary]));
            standbys
                .extend(gateways.intersection(&self.with_side_ports).map(|it| SidePort::UNLISTED.at(*it)));
        }
    }

    pub fn has_side_ports(&self, gateway: SocketAddr) -> bool {
        self.with_side_ports.contains(&gateway)
    }

    /// A client that the table is moving stays until its next gateway is known to expect it.
    pub fn next_map(&self, source: Source) -> Choice {
        let former = self.homes.gateways.of(self.homes.place(source).former).filter(|it| *it == self.myself);
        let choice = self.homes.choose(source);
        Choice { gateway: former.or(choice.gateway), ..choice }
    }

    /// All from which a client can start.
    pub fn gateways(&self) -> BTreeSet<SocketAddr> {
        self.gateways.clone()
    }

    /// Whether there has been a map with every slot in it.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    pub fn sharding(&self) -> Sharding {
        self.sharding
    }

    pub fn primary(&self, slot: u16) -> Option<MemberId> {
        *self.primaries.get(usize::from(self.sharding.shard_of(slot)?.0))?
    }

    pub fn address(&self, member: MemberId) -> Option<SocketAddr> {
        self.members.get(&member)?.address
    }

    /// Where the member is up, if that isn't at `linked`.
    pub fn better_address(&self, member: MemberId, linked: SocketAddr) -> Option<SocketAddr> {
        self.members.get(&member).filter(|member| member.is_up)?.address.filter(|&address| address != linked)
    }

    pub fn is_local(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|member| member.gateway.address() == Some(self.myself))
    }

    /// Whether the cluster has stopped naming this gateway.
    pub fn is_withdrawn(&self) -> bool {
        !self.members.keys().any(|&member| self.is_local(member))
    }

    /// A client that is redirected here stays so, and would go round in a circle if it were sent back here.
    pub fn redirect_for(&self, source: Source) -> SocketAddr {
        let last_known = self.unfit.first().copied();
        self.gateway_for(source).or(last_known).unwrap_or(self.myself)
    }

    /// Whether a client had better be sent to its gateway, which outlives a member and spares the control machine. A
    /// host's gateway sends none on, as that would change the client's map while it may be using it.
    pub fn is_elsewhere(&self, slot: u16) -> bool {
        let Some(primary) = self.primary(slot).and_then(|id| self.members.get(&id)) else { return false };
        let serves_it = self.role == Role::Host || self.role == Role::Member(primary.id);
        !serves_it && primary.is_up && !self.homes.gateways.hashed.candidates.is_empty()
    }
}

#[cfg(test)]
mod tests;
