//! Sends members the committed map. A record goes at once, and only to those that it concerns. What
//! everyone needs to know goes in batches, or a mass restart would cost members × commits messages.

use std::collections::{BTreeMap, BTreeSet};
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
    pub peers: BTreeSet<MemberId>,
    pub routes: BTreeSet<ShardId>,
    /// Without these changes, clients are sent to a member that is gone.
    pub is_urgent: bool,
    last_broadcast: Time,
}

impl Publisher {
    pub fn deadline(&self, members: usize) -> Option<Time> {
        let least = BROADCAST_GAP_PER_MEMBER * members as u32;
        let gap = if self.is_urgent { least } else { least.max(UNHURRIED_GAP) };
        (!self.peers.is_empty() || !self.routes.is_empty()).then_some(self.last_broadcast + gap)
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

fn empty_update(map: &ClusterMap) -> MapUpdate {
    MapUpdate { version: map.version(), shard_count: map.shards.len() as u32, ..MapUpdate::default() }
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
            let all = map.records().map(|record| record.id);
            let complete = MapUpdate { complete: true, ..self.common_update(map, map.members.keys(), all) };
            for member in newcomers {
                let shards = self.roster.get(member).map(|it| Vec::from_iter(it.shards.iter().copied()));
                self.send_records(map, member, complete.clone(), &shards.unwrap_or_default());
            }
        }
        for (member, shards) in records {
            // The peers that these records mention can't wait for the next broadcast.
            let named = shards.iter().flat_map(|shard| mentioned(&map.shard(*shard).record)).chain([member]);
            let peers: BTreeSet<MemberId> =
                named.filter(|peer| self.publisher.peers.contains(peer)).collect();
            let update = self.common_update(map, peers.iter(), shards.iter().copied());
            self.send_records(map, member, update, &shards);
        }
        if self.publisher.deadline(self.roster.members.len()).is_some_and(|deadline| self.now >= deadline) {
            self.broadcast(map);
        }
    }

    fn broadcast(&mut self, map: &ClusterMap) {
        let (peers, routes) =
            (std::mem::take(&mut self.publisher.peers), std::mem::take(&mut self.publisher.routes));
        let update = self.common_update(map, peers.iter(), routes.into_iter());
        for session in self.roster.members.values().filter_map(|member| member.live_session()) {
            self.actions.push(Action::Send { session: session.id, order: Order::Map(update.clone()) });
        }
        (self.publisher.last_broadcast, self.publisher.is_urgent) = (self.now, false);
    }

    fn common_update<'a>(
        &self,
        map: &ClusterMap,
        members: impl Iterator<Item = &'a MemberId>,
        routes: impl Iterator<Item = ShardId>,
    ) -> MapUpdate {
        let mut update = empty_update(map);
        update.routes = routes.filter_map(|shard| route(&map.shard(shard).record)).collect();
        for &id in members {
            match map.members.get(&id) {
                Some(member) => update.peers.push(Peer {
                    id,
                    address: member.start.map(|start| start.address),
                    boot: member.start.map(|start| start.boot),
                    up: self.roster.is(id, |it| it.liveness != crate::roster::Liveness::Down),
                    leaving: member.standing != Standing::Active,
                }),
                None => update.forgotten.push(id),
            }
        }
        update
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
