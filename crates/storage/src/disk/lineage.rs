//! Where a new half's entries from before its split are, if the frame in which the split repeated them is lost.
//!
//! They are still in the log under the parent's id. Both halves go on to new epochs, which may have the same numbers, so
//! only an epoch that the parent is known to have had before the split is theirs in common.

use std::collections::BTreeMap;

use ebb_protocol::log::Position;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{EpochNumber, ShardId};

use super::entry::Head;
use super::log::record::{self, Record};

/// The last epoch that each shard is known to have had while there were so many shards.
#[derive(Default)]
pub struct Lineage(BTreeMap<(ShardId, usize), EpochNumber>);

/// For each shard, the halves that come from it, and the last epoch that it is known to share with each.
#[derive(Default)]
pub struct Heirs(BTreeMap<ShardId, BTreeMap<ShardId, EpochNumber>>);

impl Lineage {
    /// Takes one segment's sound frames. A gap may hide a split, so nothing after one counts until the sharding is shown.
    pub fn search<'a>(&mut self, frames: impl Iterator<Item = (&'a [u8], bool)>) -> postcard::Result<()> {
        let mut known = None;
        for (records, follows_a_gap) in frames {
            if follows_a_gap {
                known = None;
            }
            for record in record::decode(records) {
                match (record?, known) {
                    (Record::Split(sharding), _) => known = Some(sharding),
                    (Record::Checkpoint(_, sharding, all), _) => {
                        known = Some(sharding);
                        all.iter().for_each(|(shard, it)| self.add(*shard, sharding, it.state.log.last()));
                    }
                    (Record::Manifest(shard, it), Some(sharding)) => {
                        self.add(shard, sharding, it.state.log.last())
                    }
                    (Record::Append(shard, entry), Some(sharding)) => {
                        self.add(shard, sharding, Head::of(entry)?.position)
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn add(&mut self, shard: ShardId, sharding: Sharding, position: Position) {
        let last = self.0.entry((shard, sharding.count())).or_default();
        *last = position.epoch.max(*last);
    }

    pub fn heirs(self, sharding: Sharding, lacks_entries: impl Fn(ShardId) -> bool) -> Heirs {
        let mut heirs = Heirs::default();
        for ((ancestor, count), epoch) in self.0 {
            for half in sharding.descendants(ancestor, count).filter(|half| lacks_entries(*half)) {
                let shared = heirs.0.entry(ancestor).or_default().entry(half).or_default();
                *shared = epoch.max(*shared);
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
        halves.filter(move |(_, shared)| position.epoch <= **shared).map(|(half, _)| *half)
    }
}
