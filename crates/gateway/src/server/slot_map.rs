//! One gateway's copy of a cluster's map, and the map that it shows to clients.
//!
//! A slot is shown at the gateway of its primary's host. If that gateway is dead, another stands in, which any
//! gateway can do, since each carries what it is given to the primary. So gateways that disagree cost a hop,
//! and never a wrong answer. Which of a gateway's two ports is shown is a matter of [`scans`].

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use ebb_protocol::map::GatewayAddress;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::SLOTS;
use ebb_protocol::{ClusterId, MemberId, ShardId};
use ebb_resp::{Duty, SlotRange, Topology};

use super::view::{MemberView, Presence, View};
use super::{Role, scans};

#[derive(Clone, Copy, Default)]
struct Shard {
    primary: Option<MemberId>,
    is_up: bool,
    gateway: Option<GatewayAddress>,
}

/// Who is shown a map.
#[derive(Clone, Copy)]
pub struct Viewer {
    /// The port that it is connected to.
    pub port: u16,
    pub nodes: Nodes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nodes {
    All,
    /// The same, and the endpoint as a node with no slots.
    AllAndEndpoint,
    /// Each gateway by its main port, for a list of addresses of which a client takes any one.
    MainPorts,
    /// This process alone.
    This,
    /// One host's gateway: this one if it is such, and else the one that the number picks.
    OneHost(u64),
}

impl Viewer {
    fn sees_one_node(self) -> bool {
        matches!(self.nodes, Nodes::This | Nodes::OneHost(_))
    }
}

pub struct SlotMap {
    cluster: ClusterId,
    role: Role,
    myself: GatewayAddress,
    version: u64,
    sharding: Sharding,
    shards: Vec<Shard>,
    members: BTreeMap<MemberId, MemberView>,
    endpoint: Option<SocketAddr>,
    /// As the main port shows it, and as the quiet one does. Each is without the endpoint, and with it.
    topologies: [[Arc<Topology>; 2]; 2],
    /// Slots are shown here only because their primary's gateway is not known.
    is_standing_in: bool,
    /// A client may hold such a map.
    has_stood_in: Cell<bool>,
    is_ready: bool,
}

impl SlotMap {
    /// `is_new` says that no earlier process has shown a map at this address.
    pub fn new(cluster: ClusterId, role: Role, myself: GatewayAddress, is_new: bool) -> Self {
        let topology = Arc::new(Topology::new(cluster, 0, myself.main, Sharding::default(), []));
        let (version, sharding, shards, members, is_standing_in, is_ready) = Default::default();
        let topologies = [(); 2].map(|()| [topology.clone(), topology.clone()]);
        let has_stood_in = Cell::new(!is_new);
        Self {
            cluster,
            role,
            myself,
            version,
            sharding,
            shards,
            members,
            endpoint: None,
            topologies,
            is_standing_in,
            has_stood_in,
            is_ready,
        }
    }

    /// Returns whether a primary has changed.
    pub fn update(&mut self, view: View) -> bool {
        let has_new_primary = !self.shards.iter().map(|shard| &shard.primary).eq(&view.primaries);
        let with_last_gateway = |mut member: MemberView| {
            if let (Presence::Unknown, Some(known)) = (member.gateway, self.members.get(&member.id)) {
                member.gateway = known.gateway;
            }
            (member.id, member)
        };
        self.members = view.members.into_iter().map(with_last_gateway).collect();
        let live = Vec::from_iter(BTreeSet::from_iter(self.members.values().filter_map(live_gateway)));
        let gateway_of = |member: &MemberView| match member.gateway {
            Presence::At(gateway) => gateway,
            Presence::Absent if !live.is_empty() => live[member.id.0 as usize % live.len()],
            // Nobody else could know that this map has given it the slots.
            _ => self.myself,
        };

        if self.sharding != view.sharding {
            let first_slot = |shard| *view.sharding.slots(ShardId(shard as u16)).start();
            let as_before = |shard| self.shard(first_slot(shard)).copied().unwrap_or_default();
            (self.shards, self.sharding) =
                ((0..view.sharding.count()).map(as_before).collect(), view.sharding);
        }
        let mut is_whole = !self.shards.is_empty();
        self.is_standing_in = false;
        for (shard, primary) in self.shards.iter_mut().zip(view.primaries) {
            let member = primary.and_then(|primary| self.members.get(&primary));
            is_whole &= member.is_some_and(|member| !member.is_up || member.gateway != Presence::Unknown);
            self.is_standing_in |= member.is_some_and(|member| member.gateway == Presence::Unknown);
            let gateway = member.map(gateway_of);
            let is_up = member.is_some_and(|member| member.is_up);
            *shard = Shard { primary, is_up, gateway };
        }
        (self.version, self.is_ready) = (view.version, self.is_ready || is_whole);
        self.show();
        has_new_primary
    }

    pub fn set_endpoint(&mut self, endpoint: Option<SocketAddr>) {
        self.endpoint = endpoint;
        self.show();
    }

    fn show(&mut self) {
        // A client that starts from a host's main port finds that address in its map.
        let main = (self.myself.main, Some(self.myself).filter(|_| self.role == Role::Host));
        let quiet = self.myself.quiet().map_or(main, |quiet| (quiet, None));
        self.topologies = [main, quiet].map(|(myself, preferred)| {
            let led = self
                .shards
                .iter()
                .filter_map(|shard| Some((self.members.get(&shard.primary?)?, shard.gateway?)));
            let scanner = scans::scanner(led, preferred);
            let ranges = self.ranges(|gateway| scans::node(gateway, scanner));
            let topology =
                || Topology::new(self.cluster, self.version, myself, self.sharding, ranges.iter().copied());
            [topology(), topology().with_standby(self.endpoint)].map(Arc::new)
        });
    }

    fn ranges(&self, node: impl Fn(GatewayAddress) -> SocketAddr) -> Vec<SlotRange> {
        Vec::from_iter(self.sharding.shards_from(0).filter_map(|(shard, slots)| {
            let (first, last) = slots.into_inner();
            Some(SlotRange { first, last, node: node(self.shards[usize::from(shard.0)].gateway?) })
        }))
    }

    /// Whether there has been a map with every slot in it.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn topology(&self, viewer: Viewer) -> Arc<Topology> {
        let Self { cluster, version, myself, sharding, .. } = *self;
        let host = match viewer.nodes {
            Nodes::All | Nodes::AllAndEndpoint => {
                self.has_stood_in.update(|has| has || self.is_standing_in);
                let of_port = &self.topologies[usize::from(self.is_quiet(viewer))];
                return of_port[usize::from(viewer.nodes == Nodes::AllAndEndpoint)].clone();
            }
            Nodes::MainPorts => {
                let ranges = self.ranges(|gateway| gateway.main);
                return Arc::new(Topology::new(cluster, version, myself.main, sharding, ranges));
            }
            Nodes::OneHost(number) if self.role != Role::Host => self.pick_host(number),
            Nodes::OneHost(_) | Nodes::This => None,
        };
        let everything = |node| [SlotRange { first: 0, last: SLOTS as u16 - 1, node }];
        Arc::new(match host {
            Some(host) => Topology::new(cluster, version, myself.main, sharding, everything(host.main)),
            None => Topology::of_one_server(cluster, version, myself.main, sharding),
        })
    }

    fn pick_host(&self, number: u64) -> Option<GatewayAddress> {
        let rank =
            |member: &MemberView| xxhash_rust::xxh3::xxh3_64_with_seed(&member.id.0.to_le_bytes(), number);
        let live = self.members.values().filter(|member| live_gateway(member).is_some());
        live.min_by_key(|member| (member.is_leaving, rank(member))).and_then(live_gateway)
    }

    fn is_quiet(&self, viewer: Viewer) -> bool {
        self.myself.quiet_port == Some(viewer.port)
    }

    fn shard(&self, slot: u16) -> Option<&Shard> {
        self.shards.get(usize::from(self.sharding.shard_of(slot)?.0))
    }

    pub fn primary(&self, slot: u16) -> Option<MemberId> {
        self.shard(slot)?.primary
    }

    pub fn address(&self, member: MemberId) -> Option<SocketAddr> {
        self.members.get(&member)?.address
    }

    /// Where the member is up, if that isn't at `linked`.
    pub fn better_address(&self, member: MemberId, linked: SocketAddr) -> Option<SocketAddr> {
        self.members.get(&member).filter(|member| member.is_up)?.address.filter(|&address| address != linked)
    }

    pub fn is_local(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|member| member.gateway == Presence::At(self.myself))
    }

    /// Where the slot is shown, or else at any host's gateway, since a client that is redirected here stays so.
    pub fn redirect_for(&self, slot: u16) -> SocketAddr {
        let shown = self.topologies[0][0].node_of(slot).filter(|_| !self.is_here(slot));
        let known = self.members.values().filter_map(|member| match member.gateway {
            Presence::At(gateway) => Some((!member.is_up, scans::node(gateway, None))),
            _ => None,
        });
        shown.or_else(|| Some(known.min()?.1)).unwrap_or(self.myself.main)
    }

    fn is_here(&self, slot: u16) -> bool {
        self.shard(slot).and_then(|shard| shard.gateway).is_none_or(|gateway| gateway == self.myself)
    }

    /// Whether a client had better be sent to the slot's gateway. A host's gateway sends none on: that would change
    /// the client's map while it may be using it, and the slot could come back.
    pub fn is_elsewhere(&self, slot: u16) -> bool {
        let Some(shard) = self.shard(slot) else { return false };
        let is_own = matches!(self.role, Role::Member(member) if shard.primary == Some(member));
        self.role != Role::Host && shard.is_up && !is_own && !self.is_here(slot)
    }

    /// `slot` is that of every key that the scan's pattern matches.
    pub fn scan_duty(&self, viewer: Viewer, slot: Option<u16>) -> Duty {
        match slot {
            _ if self.role != Role::Host && !self.is_quiet(viewer) || viewer.sees_one_node() => Duty::Answer,
            Some(slot) if self.is_here(slot) || self.has_stood_in.get() => Duty::Answer,
            Some(_) => Duty::AnswerIfMoved,
            None if self.is_quiet(viewer) => Duty::Skip,
            None => Duty::Answer,
        }
    }

    /// Whether its `DBSIZE` is that of the whole cluster.
    pub fn counts_all(&self, viewer: Viewer) -> bool {
        viewer.sees_one_node() || self.role == Role::Endpoint && !self.is_quiet(viewer)
    }

    /// The primaries whose keys `DBSIZE` adds up.
    pub fn counted_members(&self, is_whole: bool) -> BTreeSet<MemberId> {
        let is_counted = |shard: &&Shard| match self.role {
            _ if is_whole => true,
            Role::Host | Role::Endpoint => shard.gateway == Some(self.myself),
            Role::Member(member) => shard.primary == Some(member),
        };
        self.shards.iter().filter(is_counted).filter_map(|shard| shard.primary).collect()
    }
}

fn live_gateway(member: &MemberView) -> Option<GatewayAddress> {
    match member.gateway {
        Presence::At(gateway) if member.is_up => Some(gateway),
        _ => None,
    }
}

#[cfg(test)]
mod tests;
