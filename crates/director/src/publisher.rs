//! Sends members the committed map. A record goes at once, and only to those that it concerns. What
//! everyone needs to know goes in batches, or a mass restart would cost members × commits messages.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::Order;
use ebb_protocol::map::{MapUpdate, Peer, ShardRecord};
use ebb_protocol::{MemberId, ShardId, Time};

use crate::{Action, ClusterMap, Director};

/// Broadcasts are this far apart for each member, so the messages a second stay the same at any size.
const BROADCAST_GAP_PER_MEMBER: Duration = Duration::from_micros(200);
/// A primary that has handed over redirects its clients itself, so that news needn't wake everyone at once.
const UNHURRIED_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Publisher {
    /// Have come up, and are owed a complete update.
    pub newcomers: BTreeSet<MemberId>,
    pub records: BTreeSet<ShardId>,
    /// Changed since the last broadcast.
    peers: BTreeMap<MemberId, Tally>,
    pub routes: BTreeSet<ShardId>,
    changed_gateways: BTreeSet<MemberId>,
    gateways: BTreeMap<MemberId, Option<SocketAddr>>,
    /// Without these changes, clients are sent to a member that is gone.
    pub is_urgent: bool,
    last_broadcast: Time,
    peer_changes: Tally,
    audience: BTreeMap<MemberId, Listener>,
}

/// A count of changes to peers, which dates each change.
type Tally = u64;

/// What a member has been told in its present session.
struct Listener {
    /// Its complete update had the changes up to this one.
    complete_at: Tally,
    /// The peers that its records have mentioned, each with the changes that it was then sent up to. It is told
    /// only their boots, which are most of a peer's bytes.
    partners: BTreeMap<MemberId, Tally>,
}

impl Publisher {
    pub fn note_change(&mut self, peer: MemberId) {
        self.peer_changes += 1;
        self.peers.insert(peer, self.peer_changes);
        self.is_urgent = true;
    }

    pub fn note_gateway(&mut self, member: MemberId, address: Option<SocketAddr>) {
        if self.gateways.insert(member, address) != Some(address) {
            self.changed_gateways.insert(member);
            self.is_urgent = true;
        }
    }

    pub fn deadline(&self, members: usize) -> Option<Time> {
        let least = BROADCAST_GAP_PER_MEMBER * members as u32;
        let gap = if self.is_urgent { least } else { least.max(UNHURRIED_GAP) };
        let is_current = self.peers.is_empty() && self.routes.is_empty() && self.changed_gateways.is_empty();
        (!is_current).then_some(self.last_broadcast + gap)
    }
}

/// Everyone that the record mentions.
pub(crate) fn mentioned(record: &ShardRecord) -> impl Iterator<Item = MemberId> {
    let active = record.active.iter().map(|active| &active.epoch);
    let epochs = active.chain(record.proposed.iter().map(|proposal| &proposal.epoch));
    let replicas = epochs.flat_map(|epoch| &epoch.replicas).map(|replica| replica.member);
    let copiers = record.copies.iter().flat_map(|copy| [copy.to, copy.from]);
    replicas.chain(copiers).chain(record.former.iter().copied())
}

fn route(record: &ShardRecord) -> Option<(ShardId, MemberId)> {
    record.active.as_ref().map(|active| (record.id, active.epoch.primary))
}

fn with_routes(map: &ClusterMap, shards: impl Iterator<Item = ShardId>) -> MapUpdate {
    MapUpdate {
        version: map.version(),
        shard_count: map.shards.len() as u32,
        routes: shards.filter_map(|shard| route(&map.shard(shard).record)).collect(),
        ..MapUpdate::default()
    }
}

fn as_stranger(peer: Peer) -> Peer {
    Peer { boot: None, ..peer }
}

impl Director {
    pub(crate) fn publish(&mut self, map: &ClusterMap) {
        let newcomers = std::mem::take(&mut self.publisher.newcomers);
        let mut records: BTreeMap<MemberId, Vec<ShardId>> = BTreeMap::new();
        for shard in std::mem::take(&mut self.publisher.records) {
            for watcher in self.known(shard).watchers.difference(&newcomers) {
                records.entry(*watcher).or_default().push(shard);
            }
        }
        if !newcomers.is_empty() {
            let complete = MapUpdate {
                complete: true,
                peers: map.members.keys().filter_map(|id| self.peer(map, *id)).map(as_stranger).collect(),
                gateways: self.publisher.gateways.iter().map(|(id, address)| (*id, *address)).collect(),
                ..with_routes(map, map.records().map(|record| record.id))
            };
            for member in newcomers {
                let listener =
                    Listener { complete_at: self.publisher.peer_changes, partners: BTreeMap::new() };
                self.publisher.audience.insert(member, listener);
                let shards = self.roster.get(member).map(|it| Vec::from_iter(it.shards.iter().copied()));
                self.send_records(map, member, complete.clone(), &shards.unwrap_or_default());
            }
        }
        for (member, shards) in records {
            self.send_records(map, member, with_routes(map, shards.iter().copied()), &shards);
        }
        if self.publisher.deadline(self.roster.members.len()).is_some_and(|deadline| self.now >= deadline) {
            self.broadcast(map);
        }
    }

    fn broadcast(&mut self, map: &ClusterMap) {
        let mut common = with_routes(map, std::mem::take(&mut self.publisher.routes).into_iter());
        let mut changed = Vec::new();
        for (id, at) in std::mem::take(&mut self.publisher.peers) {
            match self.peer(map, id) {
                Some(peer) => changed.push((peer, at)),
                None => common.forgotten.push(id),
            }
        }
        let Publisher { gateways, changed_gateways, .. } = &mut self.publisher;
        common.gateways.extend(std::mem::take(changed_gateways).into_iter().map(|id| (id, gateways[&id])));
        gateways.retain(|id, _| map.members.contains_key(id));
        self.publisher.audience.retain(|member, _| self.roster.is_up(*member));
        for (member, listener) in &self.publisher.audience {
            let Some(session) = self.roster.session(*member) else { continue };
            let news = changed.iter().filter_map(|(peer, at)| match listener.partners.get(&peer.id) {
                Some(told) => (at > told).then(|| peer.clone()),
                None => (*at > listener.complete_at).then(|| as_stranger(peer.clone())),
            });
            let update = MapUpdate { peers: news.collect(), ..common.clone() };
            let MapUpdate { peers, routes, forgotten, gateways, .. } = &update;
            if !(peers.is_empty() && routes.is_empty() && forgotten.is_empty() && gateways.is_empty()) {
                self.actions.push(Action::Send { session: session.id, order: Order::Map(update) });
            }
        }
        (self.publisher.last_broadcast, self.publisher.is_urgent) = (self.now, false);
    }

    fn peer(&self, map: &ClusterMap, id: MemberId) -> Option<Peer> {
        let member = map.members.get(&id)?;
        Some(Peer {
            id,
            address: member.start.map(|start| start.address),
            boot: member.start.map(|start| start.boot),
            up: self.roster.is(id, |it| it.liveness != crate::roster::Liveness::Down),
            leaving: member.standing != Standing::Active,
        })
    }

    /// The peers that a record mentions can't wait for the next broadcast.
    fn introduce(&mut self, map: &ClusterMap, member: MemberId, shards: &[ShardId], update: &mut MapUpdate) {
        let Publisher { audience, peers: changed, peer_changes, .. } = &mut self.publisher;
        let Some(listener) = audience.get_mut(&member) else { return };
        let named = shards.iter().flat_map(|shard| mentioned(&map.shard(*shard).record)).chain([member]);
        let is_news = |peer: &MemberId| {
            let told = listener.partners.insert(*peer, *peer_changes);
            told.is_none_or(|told| changed.get(peer).is_some_and(|at| *at > told))
        };
        for id in Vec::from_iter(named.filter(is_news)) {
            let Some(peer) = self.peer(map, id) else {
                update.forgotten.push(id);
                continue;
            };
            match update.peers.binary_search_by_key(&id, |listed| listed.id) {
                Ok(place) => update.peers[place] = peer,
                Err(place) => update.peers.insert(place, peer),
            }
        }
    }

    fn send_records(
        &mut self,
        map: &ClusterMap,
        member: MemberId,
        mut update: MapUpdate,
        shards: &[ShardId],
    ) {
        let Some(session) = self.roster.session(member).map(|session| session.id) else { return };
        let led = map.led_from_address_of(member);
        update.led_here = match update.complete {
            true => led.iter().copied().collect(),
            false => shards.iter().copied().filter(|shard| led.contains(shard)).collect(),
        };
        self.introduce(map, member, shards, &mut update);
        for &shard in shards {
            let record = &map.shard(shard).record;
            update.shards.push(record.clone());
            if record.is_settled() && !mentioned(record).any(|other| other == member) {
                self.stop_watching(member, shard);
            }
        }
        self.actions.push(Action::Send { session, order: Order::Map(update) });
    }

    pub(crate) fn watch(&mut self, member: MemberId, shard: ShardId) {
        if let Some(presence) = self.roster.get_mut(member) {
            presence.shards.insert(shard);
            self.known_mut(shard).watchers.insert(member);
        }
    }

    /// The member has been told that it may drop the shard, which it does unless it is leaving.
    fn stop_watching(&mut self, member: MemberId, shard: ShardId) {
        let Some(presence) = self.roster.get_mut(member) else { return };
        presence.shards.remove(&shard);
        let keeps_files = presence.is_leaving();
        let known = self.known_mut(shard);
        known.watchers.remove(&member);
        known.forget_process(member);
        match known.holders.get_mut(&member) {
            Some(holder) if keeps_files => holder.backlog_bytes = 0,
            _ => drop(known.holders.remove(&member)),
        }
    }
}
