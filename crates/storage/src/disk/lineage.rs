//! Where a new half's entries from before its split are, if the frame in which the split repeated them is lost.
//!
//! They are still in the log under the parent's id. Both halves go on to new epochs, which may have the same numbers, so
//! only an epoch that the parent is known to have had before the split is theirs in common.

use std::collections::BTreeMap;

use ebb_protocol::log::Position;
use ebb_protocol::{EpochNumber, ShardId};

/// For each new half, the shards that it comes from, and the last epoch that it is known to share with each.
#[derive(Default)]
pub struct Lineage(BTreeMap<ShardId, Vec<(ShardId, EpochNumber)>>);

/// The same, from each of those shards to its halves.
#[derive(Default)]
pub struct Heirs(BTreeMap<ShardId, Vec<(ShardId, EpochNumber)>>);

impl Lineage {
    pub fn add(&mut self, half: ShardId, parent: ShardId, shared: EpochNumber) {
        let earlier = self.0.get(&parent).into_iter().flatten().copied();
        self.0.insert(half, earlier.chain([(parent, shared)]).collect());
    }

    pub fn heirs(self, lacks_entries: impl Fn(ShardId) -> bool) -> Heirs {
        let mut heirs = Heirs::default();
        for (half, ancestors) in self.0.into_iter().filter(|(half, _)| lacks_entries(*half)) {
            for (ancestor, shared) in ancestors {
                heirs.0.entry(ancestor).or_default().push((half, shared));
            }
        }
        heirs
    }
}

impl Heirs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The halves that have a part of this entry.
    pub fn of(&self, shard: ShardId, position: Position) -> impl Iterator<Item = ShardId> {
        let halves = self.0.get(&shard).into_iter().flatten();
        halves.filter(move |(_, shared)| position.epoch <= *shared).map(|(half, _)| *half)
    }
}
