//! Sends members the committed map. A record goes at once, and only to those that it concerns. What
//! everyone needs to know goes in batches, or a mass restart would cost members × commits messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::Order;
use ebb_protocol::map::{Caveat, GatewayAddress, MapUpdate, Peer, ShardRecord};
use ebb_protocol::{MemberId, ShardId, Time};

use crate::Action;
use crate::facts::View;

/// Broadcasts are this far apart for each member, so the messages a second stay the same at any size.
const BROADCAST_GAP_PER_MEMBER: Duration = Duration::from_micros(200);
/// A primary that has handed over redirects its clients itself, so that news needn't wake everyone at once.
const UNHURRIED_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Publisher {
    /// Have come up, and are owed a complete update.
    newcomers: BTreeSet<MemberId>,
    records: BTreeSet<ShardId>,
    /// Changed since the last broadcast.
    peers: BTreeMap<MemberId, Tally>,
    routes: BTreeSet<ShardId>,
    changed_gateways: BTreeSet<MemberId>,
    gateways: BTreeMap<MemberId, Option<GatewayAddress>>,
    /// The changes must go at once, since without them clients are sent to a member that is gone.
    is_urgent: bool,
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

    pub fn note_newcomer(&mut self, member: MemberId) {
        self.newcomers.insert(member);
    }

    pub fn note_record(&mut self, shard: ShardId) {
        self.records.insert(shard);
    }

    pub fn note_route(&mut self, shard: ShardId, is_urgent: bool) {
        self.routes.insert(shard);
        self.is_urgent |= is_urgent;
    }

    pub fn note_gateway(&mut self, member: MemberId, address: Option<GatewayAddress>) {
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

    /// Returns each member that has now been told that it may drop a shard, with that shard.
    pub fn publish(&mut self, view: View, actions: &mut Vec<Action>) -> Vec<(MemberId, ShardId)> {
        let mut released = Vec::new();
        let newcomers = std::mem::take(&mut self.newcomers);
        let mut records: BTreeMap<MemberId, Vec<ShardId>> = BTreeMap::new();
        for shard in std::mem::take(&mut self.records) {
            for watcher in view.known(shard).watchers.difference(&newcomers) {
                records.entry(*watcher).or_default().push(shard);
            }
        }
        if !newcomers.is_empty() {
            let complete = MapUpdate {
                complete: true,
                peers: view
                    .map
                    .members
                    .keys()
                    .filter_map(|id| Self::peer(view, *id))
                    .map(as_stranger)
                    .collect(),
                gateways: self.gateways.iter().map(|(id, address)| (*id, *address)).collect(),
                ..with_routes(view, view.map.records().map(|record| record.id))
            };
            for member in newcomers {
                let listener = Listener { complete_at: self.peer_changes, partners: BTreeMap::new() };
                self.audience.insert(member, listener);
                let shards = view.roster.get(member).map(|it| Vec::from_iter(it.shards.iter().copied()));
                let shards = shards.unwrap_or_default();
                released.extend(self.send_records(view, member, complete.clone(), &shards, actions));
            }
        }
        for (member, shards) in records {
            let update = with_routes(view, shards.iter().copied());
            released.extend(self.send_records(view, member, update, &shards, actions));
        }
        if self.deadline(view.roster.members.len()).is_some_and(|deadline| view.now >= deadline) {
            self.broadcast(view, actions);
        }
        released
    }

    fn broadcast(&mut self, view: View, actions: &mut Vec<Action>) {
        let mut common = with_routes(view, std::mem::take(&mut self.routes).into_iter());
        let mut changed = Vec::new();
        for (id, at) in std::mem::take(&mut self.peers) {
            match Self::peer(view, id) {
                Some(peer) => changed.push((peer, at)),
                None => common.forgotten.push(id),
            }
        }
        let Self { gateways, changed_gateways, .. } = self;
        common.gateways.extend(std::mem::take(changed_gateways).into_iter().map(|id| (id, gateways[&id])));
        gateways.retain(|id, _| view.map.members.contains_key(id));
        self.audience.retain(|member, _| view.roster.is_up(*member));
        for (member, listener) in &self.audience {
            let Some(session) = view.roster.session(*member) else { continue };
            let news = changed.iter().filter_map(|(peer, at)| match listener.partners.get(&peer.id) {
                Some(told) => (at > told).then(|| peer.clone()),
                None => (*at > listener.complete_at).then(|| as_stranger(peer.clone())),
            });
            let update = MapUpdate { peers: news.collect(), ..common.clone() };
            let MapUpdate { peers, routes, forgotten, gateways, .. } = &update;
            if !(peers.is_empty() && routes.is_empty() && forgotten.is_empty() && gateways.is_empty()) {
                actions.push(Action::Send { session: session.id, order: Order::Map(update) });
            }
        }
        (self.last_broadcast, self.is_urgent) = (view.now, false);
    }

    fn peer(view: View, id: MemberId) -> Option<Peer> {
        let member = view.map.members.get(&id)?;
        let up = view.roster.is(id, |it| it.liveness != crate::roster::Liveness::Down);
        Some(Peer {
            id,
            address: member.start.map(|start| start.address),
            boot: member.start.map(|start| start.boot),
            up,
            leaving: member.standing != Standing::Active,
            given_up: !up && view.map.given_up.contains(&id),
            weighs_in: view.roster.get(id).filter(|_| view.map.may_have_weight(id)).map(|it| it.zone as u32),
        })
    }

    /// The peers that a record mentions can't wait for the next broadcast.
    fn introduce(&mut self, view: View, member: MemberId, shards: &[ShardId], update: &mut MapUpdate) {
        let Self { audience, peers: changed, peer_changes, .. } = self;
        let Some(listener) = audience.get_mut(&member) else { return };
        let named = shards.iter().flat_map(|shard| mentioned(&view.map.shard(*shard).record)).chain([member]);
        let is_news = |peer: &MemberId| {
            let told = listener.partners.insert(*peer, *peer_changes);
            told.is_none_or(|told| changed.get(peer).is_some_and(|at| *at > told))
        };
        for id in Vec::from_iter(named.filter(is_news)) {
            let Some(peer) = Self::peer(view, id) else {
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
        view: View,
        member: MemberId,
        mut update: MapUpdate,
        shards: &[ShardId],
        actions: &mut Vec<Action>,
    ) -> Vec<(MemberId, ShardId)> {
        let Some(session) = view.roster.session(member).map(|session| session.id) else { return Vec::new() };
        self.introduce(view, member, shards, &mut update);
        let mut released = Vec::new();
        for &shard in shards {
            let record = &view.map.shard(shard).record;
            update.shards.push(record.clone());
            let committed = record.proposed.as_ref().and_then(|_| view.map.committed_entry(shard));
            update.commits.extend(committed.map(|committed| (shard, committed)));
            let may_lag = record.proposed.is_some() && !view.roster.has_heard_enough;
            let is_unnoted = view.roster.noted_by_most < view.known(shard).version_to_note;
            let odd = view.map.odd_holders(shard);
            let ended = view.map.is_unrecovered(shard).then(|| view.situation(shard).ended_below());
            let caveats = (view.map.passed_over(shard).map(Caveat::PassedOver))
                .chain(view.map.must_reach.get(&shard).copied().map(Caveat::MustReach))
                .chain(view.map.continued.get(&shard).copied().map(Caveat::Continued))
                .chain(odd.map(Caveat::Odd))
                .chain(ended.map(Caveat::EndedBelow))
                .chain(is_unnoted.then_some(Caveat::Unnoted))
                .chain(may_lag.then_some(Caveat::CommitsLag));
            update.caveats.extend(caveats.map(|caveat| (shard, caveat)));
            if record.is_settled() && !mentioned(record).any(|other| other == member) {
                released.push((member, shard));
            }
        }
        actions.push(Action::Send { session, order: Order::Map(update) });
        released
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

fn with_routes(View { map, roster, .. }: View, shards: impl Iterator<Item = ShardId>) -> MapUpdate {
    MapUpdate {
        version: map.version(),
        sharding: map.sharding(),
        gatherer: roster.gatherer(),
        routes: shards.filter_map(|shard| route(&map.shard(shard).record)).collect(),
        ..MapUpdate::default()
    }
}

fn as_stranger(peer: Peer) -> Peer {
    Peer { boot: None, ..peer }
}
