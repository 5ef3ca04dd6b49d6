//! One gateway's copy of a cluster's map, and the map that it shows to clients.
//!
//! A slot is shown at the gateway of its primary's host. If that gateway is dead, another stands in, which any
//! gateway can do, since each carries what it is given to the primary. So gateways that disagree cost a hop or a
//! redirect, and never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::sharding::Sharding;
use ebb_protocol::{ClusterId, MemberId, ShardId, Time};
use ebb_resp::{SlotRange, Topology};

use super::Role;
use super::scanner::Scanner;
use super::view::{MemberView, Presence, View};

/// All gateways hear of a move within about this long. Until then a redirect could be sent straight back.
const SETTLING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Shard {
    primary: Option<MemberId>,
    is_up: bool,
    gateway: Option<SocketAddr>,
    /// When it last left this gateway.
    left: Option<Time>,
}

pub struct SlotMap {
    cluster: ClusterId,
    role: Role,
    myself: SocketAddr,
    sharding: Sharding,
    shards: Vec<Shard>,
    members: BTreeMap<MemberId, MemberView>,
    topology: Arc<Topology>,
    /// For the user `proxy`.
    one_node: Arc<Topology>,
    scanner: Scanner,
    is_ready: bool,
}

impl SlotMap {
    pub fn new(cluster: ClusterId, role: Role, myself: SocketAddr) -> Self {
        let topology = Arc::new(Topology::new(cluster, 0, myself, Sharding::default(), []));
        let (sharding, shards, members, scanner) = Default::default();
        Self {
            cluster,
            role,
            myself,
            sharding,
            shards,
            members,
            one_node: topology.clone(),
            topology,
            scanner,
            is_ready: false,
        }
    }

    /// Returns whether a primary has changed.
    pub fn update(&mut self, view: View, now: Time) -> bool {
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
            _ if live.is_empty() => self.myself,
            _ => live[member.id.0 as usize % live.len()],
        };

        if self.sharding != view.sharding {
            let first_slot = |shard| *view.sharding.slots(ShardId(shard as u16)).start();
            let as_before = |shard| self.shard(first_slot(shard)).copied().unwrap_or_default();
            (self.shards, self.sharding) =
                ((0..view.sharding.count()).map(as_before).collect(), view.sharding);
        }
        let mut is_whole = !self.shards.is_empty();
        for (shard, primary) in self.shards.iter_mut().zip(view.primaries) {
            let member = primary.and_then(|primary| self.members.get(&primary));
            is_whole &= member.is_some_and(|member| !member.is_up || member.gateway != Presence::Unknown);
            let gateway = member.map(gateway_of);
            let leaves = shard.gateway == Some(self.myself) && gateway != shard.gateway;
            let is_up = member.is_some_and(|member| member.is_up);
            *shard = Shard { primary, is_up, gateway, left: if leaves { Some(now) } else { shard.left } };
        }
        self.is_ready |= is_whole;

        let staying = self.members.values().filter(|member| !member.is_leaving);
        let scanner = staying.chain(self.members.values()).find_map(|it| Some((it.id, live_gateway(it)?)));
        self.show(view.version, scanner.map(|(_, gateway)| gateway));
        let scanner = scanner.map(|(member, gateway)| (member, gateway == self.myself));
        self.scanner.update(scanner, self.topology.lists(self.myself), now);
        has_new_primary
    }

    /// Clients must know the `scanner`, so it is shown with the first slot if it has no other.
    fn show(&mut self, version: u64, scanner: Option<SocketAddr>) {
        let sharding = self.sharding;
        let mut ranges = Vec::from_iter(sharding.shards_from(0).filter_map(|(shard, slots)| {
            let (first, last) = slots.into_inner();
            Some(SlotRange { first, last, node: self.shards[usize::from(shard.0)].gateway? })
        }));
        if let Some(node) = scanner.filter(|&scanner| ranges.iter().all(|range| range.node != scanner)) {
            ranges.retain(|range| range.last > 0);
            ranges.first_mut().into_iter().for_each(|range| range.first = range.first.max(1));
            ranges.insert(0, SlotRange { first: 0, last: 0, node });
        }
        self.topology = Arc::new(Topology::new(self.cluster, version, self.myself, sharding, ranges));
        self.one_node = Arc::new(Topology::of_one_server(self.cluster, version, self.myself, sharding));
    }

    /// Whether there has been a map with every slot in it.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn topology(&self, is_proxied: bool) -> Arc<Topology> {
        if is_proxied { self.one_node.clone() } else { self.topology.clone() }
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

    pub fn shown_at(&self, slot: u16) -> SocketAddr {
        self.topology.node_of(slot).unwrap_or(self.myself)
    }

    /// Whether the slot is shown at another gateway, and a client that is sent there can expect to be served.
    pub fn is_elsewhere(&self, slot: u16, now: Time) -> bool {
        let Some(shard) = self.shard(slot) else { return false };
        let is_own = matches!(self.role, Role::Member(member) if shard.primary == Some(member));
        let is_settled = shard.is_up && shard.left.is_none_or(|left| now >= left + SETTLING);
        is_settled && !is_own && self.shown_at(slot) != self.myself
    }

    /// Whether a scan reads this shard, on a connection that was opened at that time.
    pub fn scans(&self, shard: ShardId, continues: bool, opened: Time, now: Time) -> bool {
        match self.role {
            Role::Host => continues || self.scanner.has_duty(opened, now),
            Role::Endpoint => true,
            Role::Member(member) => {
                self.shards.get(usize::from(shard.0)).is_some_and(|it| it.primary == Some(member))
            }
        }
    }

    /// The primaries whose keys `DBSIZE` adds up.
    pub fn counted_members(&self, is_proxied: bool) -> BTreeSet<MemberId> {
        let is_counted = |shard: &&Shard| match self.role {
            _ if is_proxied => true,
            Role::Host => shard.gateway == Some(self.myself),
            Role::Endpoint => true,
            Role::Member(member) => shard.primary == Some(member),
        };
        self.shards.iter().filter(is_counted).filter_map(|shard| shard.primary).collect()
    }
}

fn live_gateway(member: &MemberView) -> Option<SocketAddr> {
    match member.gateway {
        Presence::At(gateway) if member.is_up => Some(gateway),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn gateway(host: u32) -> SocketAddr {
        ([10, 0, 0, host as u8], 7000).into()
    }

    /// Members 1 to 3, each on the host of its number.
    fn view(primaries: [u32; 2]) -> View {
        let member = |id| MemberView {
            id: MemberId(id),
            address: None,
            is_up: true,
            is_leaving: false,
            gateway: Presence::At(gateway(id)),
        };
        let primaries = primaries.map(|id| Some(MemberId(id))).into();
        View { version: 1, sharding: Sharding::even(2), primaries, members: (1..=3).map(member).collect() }
    }

    fn map_at(host: u32, view: View) -> SlotMap {
        let mut map = SlotMap::new(ClusterId(1), Role::Host, gateway(host));
        map.update(view, Time::ZERO);
        map
    }

    #[test]
    fn a_dead_gateways_slots_are_shown_at_a_live_one() {
        let mut view = view([1, 2]);
        view.members[1].gateway = Presence::Absent;
        let [one, three] = [1, 3].map(|host| map_at(host, view.clone()).topology(false).node_of(16_000));
        assert!(one == three && [gateway(1), gateway(3)].contains(&one.unwrap()));
    }

    #[test]
    fn a_member_that_has_forgotten_the_gateways_changes_nothing() {
        let (mut map, mut forgetful) = (map_at(1, view([1, 2])), view([1, 2]));
        forgetful.members.iter_mut().for_each(|member| member.gateway = Presence::Unknown);
        assert!(!map_at(1, forgetful.clone()).is_ready());
        map.update(forgetful, SECOND);
        assert_eq!(map.shown_at(16_000), gateway(2));
    }

    #[test]
    fn a_slot_that_has_just_left_is_not_redirected() {
        let mut map = map_at(2, view([1, 2]));
        map.update(view([1, 3]), 5 * SECOND);
        assert!(map.is_elsewhere(0, 5 * SECOND) && !map.is_elsewhere(16_000, 5 * SECOND));
        assert!(map.is_elsewhere(16_000, 5 * SECOND + SETTLING));
    }

    #[test]
    fn the_scanner_is_in_every_map_and_alone_in_scanning() {
        let maps = [1, 2, 3].map(|host| map_at(host, view([2, 3])));
        let shown = [0, 1].map(|slot| maps[2].topology(false).node_of(slot).unwrap());
        assert_eq!(shown, [gateway(1), gateway(2)]);
        assert_eq!(maps.map(|map| map.scans(ShardId(1), false, SECOND, SECOND)), [true, false, false]);
    }
}
