//! A member's view of its peers, and of who leads each shard.

use std::collections::BTreeMap;

use ebb_protocol::map::{MapUpdate, Peer};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{Lineage, MemberId, ShardId};

/// May lag behind the map. It directs clients and messages, and decides nothing.
#[derive(Debug, Default)]
pub struct Routing {
    lineage: Lineage,
    version: u64,
    peers: BTreeMap<MemberId, Peer>,
    sharding: Sharding,
    primaries: Vec<Option<MemberId>>,
    changes: u64,
}

impl Routing {
    /// Empty until the first map with shards arrives.
    pub fn sharding(&self) -> Sharding {
        self.sharding
    }

    pub fn shard_of(&self, slot: u16) -> Option<ShardId> {
        self.sharding.shard_of(slot)
    }

    pub fn peer(&self, member: MemberId) -> Option<&Peer> {
        self.peers.get(&member)
    }

    /// All the others, in a ring.
    pub fn peers_after(&self, member: MemberId) -> impl Iterator<Item = &Peer> {
        let ring = self.peers.range(member..).chain(self.peers.range(..member));
        ring.map(|(_, peer)| peer).filter(move |peer| peer.id != member)
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn primary(&self, shard: ShardId) -> Option<&Peer> {
        self.peer((*self.primaries.get(usize::from(shard.0))?)?)
    }

    /// Rises whenever a peer or a primary changes.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Notes a new primary before the map tells of it.
    pub(crate) fn redirect(&mut self, shard: ShardId, primary: MemberId) {
        if let Some(known) = self.primaries.get_mut(usize::from(shard.0)) {
            self.changes += u64::from(known.replace(primary) != Some(primary));
        }
    }

    /// The highest that this member has heard of. No epoch below it counts.
    pub fn lineage(&self) -> Lineage {
        self.lineage
    }

    /// Forgets who led under earlier lineages. Returns false unless this one is news.
    pub(crate) fn enter(&mut self, lineage: Lineage) -> bool {
        let is_news = lineage > self.lineage;
        if is_news {
            (self.lineage, self.changes) = (lineage, self.changes + 1);
            self.primaries.fill(None);
        }
        is_news
    }

    /// Returns false for an update that is older than what is known.
    pub(crate) fn apply(&mut self, update: &MapUpdate) -> bool {
        if update.version < self.version {
            return false;
        }
        self.version = update.version;
        if update.complete {
            self.peers.clear();
        }
        self.peers.extend(update.peers.iter().map(|peer| (peer.id, peer.clone())));
        for member in &update.forgotten {
            self.peers.remove(member);
        }
        let changed = !update.peers.is_empty() || !update.forgotten.is_empty();
        if update.sharding != self.sharding {
            // Until its route comes, a new shard is led by whoever led its slots.
            let first_slot = |shard| *update.sharding.slots(ShardId(shard as u16)).start();
            let leader = |shard| self.primaries[usize::from(self.shard_of(first_slot(shard))?.0)];
            self.primaries = (0..update.sharding.count()).map(leader).collect();
            self.sharding = update.sharding;
            self.changes += 1;
        }
        let recorded = update
            .shards
            .iter()
            .filter_map(|record| Some((record.id, record.active.as_ref()?.epoch.primary)));
        for (shard, primary) in update.routes.iter().copied().chain(recorded) {
            self.redirect(shard, primary);
        }
        self.changes += u64::from(changed);
        true
    }
}
