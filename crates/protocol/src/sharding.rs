//! Which slots each shard has, as shards split.
//!
//! A cluster begins with `first` shards of equal width, numbered in slot order. They split in a fixed order, as in
//! linear hashing: shard 0, shard 1 and so on, and then all of them again. A shard that splits keeps its id and the
//! lower half of its slots, and the upper half takes the next unused id. So two numbers describe every shard and its
//! lineage, ids stay dense, and of any two states of a cluster one is a refinement of the other.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::slots::{self, SLOTS, first_rank};

/// How often a shard's slots have been halved. With its id, this says which slots they are.
pub type Depth = u8;

/// The default is that of a cluster with no shards yet. Part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharding {
    first: u32,
    count: u32,
}

impl Sharding {
    /// The sharding of a cluster before any split.
    pub fn even(count: usize) -> Self {
        let count = count.min(SLOTS) as u32;
        Self { first: count, count }
    }

    /// The same cluster when it has `count` shards, or the nearest number that it can have.
    pub fn with_count(self, count: usize) -> Self {
        Self { count: count.clamp(self.first(), self.most()) as u32, ..self }
    }

    pub fn first(self) -> usize {
        self.first as usize
    }

    pub fn count(self) -> usize {
        self.count as usize
    }

    /// The last doubling in which every shard has a slot.
    pub fn most(self) -> usize {
        let doublings = SLOTS.checked_div(self.first()).and_then(usize::checked_ilog2);
        doublings.map_or(0, |doublings| self.first() << doublings)
    }

    pub fn is_sound(self) -> bool {
        (self.first()..=self.most()).contains(&self.count())
    }

    pub fn has_split(self) -> bool {
        self.count > self.first
    }

    /// `None` if there is no such shard yet.
    pub fn depth(self, shard: ShardId) -> Option<Depth> {
        let id = usize::from(shard.0);
        // A split at this depth would have made the shard whose id is this much higher.
        let is_last = |&depth: &Depth| id < self.parts(depth) && id + self.parts(depth) >= self.count();
        if id < self.count() { (0..).find(is_last) } else { None }
    }

    /// `None` if there are no shards.
    pub fn shard_of(self, slot: u16) -> Option<ShardId> {
        let part = |depth| usize::from(slots::shard_of(slot, self.parts(depth)).0);
        let (mut id, mut depth) = (part(0), 0);
        while id + self.parts(depth) < self.count() {
            id += part(depth + 1) % 2 * self.parts(depth);
            depth += 1;
        }
        (self.count > 0).then_some(ShardId(id as u16))
    }

    /// The shard must exist.
    pub fn slots(self, shard: ShardId) -> RangeInclusive<u16> {
        let (id, depth) = (usize::from(shard.0), self.depth(shard).expect("the shard exists"));
        let half_taken = |split| (id / self.first()) >> split & 1;
        let part = (0..depth).fold(id % self.first(), |part, split| 2 * part + half_taken(split));
        slots::slots_of(ShardId(part as u16), self.parts(depth))
    }

    /// The ranks of the shard's rows. One that isn't known may have any.
    pub fn ranks(self, shard: ShardId) -> Range<u64> {
        let slots = self.depth(shard).map_or(0..=SLOTS as u16 - 1, |_| self.slots(shard));
        first_rank(*slots.start())..first_rank(slots.end() + 1)
    }

    /// The rank at which the shard would split next, if it can.
    pub fn next_boundary(self, shard: ShardId) -> Option<u64> {
        let count = usize::from(shard.0) + self.parts(self.depth(shard)?) + 1;
        (count <= self.most()).then(|| self.with_count(count).ranks(shard).end)
    }

    /// The shards in slot order, from the one that has `slot`.
    pub fn shards_from(self, slot: u16) -> impl Iterator<Item = (ShardId, RangeInclusive<u16>)> {
        let at = move |slot: u16| {
            let shard = self.shard_of(slot).filter(|_| usize::from(slot) < SLOTS)?;
            Some((shard, self.slots(shard)))
        };
        std::iter::successors(at(slot), move |(_, slots)| at(slots.end() + 1))
    }

    /// The shards that have been split off `shard`, or off those, since the cluster had `count` of them.
    pub fn descendants(self, shard: ShardId, count: usize) -> impl Iterator<Item = ShardId> + use<> {
        let stride = self.with_count(count).depth(shard).map(|depth| self.parts(depth));
        let ids = stride.map(|stride| (usize::from(shard.0) + stride..self.count()).step_by(stride));
        ids.into_iter().flatten().map(|id| ShardId(id as u16))
    }

    /// The shard whose split makes the next one.
    pub fn next_to_split(self) -> Option<ShardId> {
        let round = || self.first() << (self.count / self.first).ilog2();
        (self.count() < self.most()).then(|| ShardId((self.count() - round()) as u16))
    }

    /// How many shards there are once all have this depth.
    fn parts(self, depth: Depth) -> usize {
        self.first() << depth
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_partition_the_slots_at_every_count() {
        for first in [1, 3, 64, 100, 5000, SLOTS] {
            for count in [0, 2, 5, 65, 127, 128, 333, 9999, SLOTS] {
                let sharding = Sharding::even(first).with_count(count);
                let mut next_slot = 0;
                for (shard, slots) in sharding.shards_from(0) {
                    for slot in slots {
                        assert_eq!((slot, sharding.shard_of(slot)), (next_slot, Some(shard)));
                        next_slot += 1;
                    }
                }
                assert_eq!((next_slot.into(), sharding.shards_from(0).count()), (SLOTS, sharding.count()));
            }
        }
    }

    #[test]
    fn a_shard_and_its_descendants_have_exactly_the_slots_that_it_had() {
        for (first, earlier, later) in [(1, 1, 2), (3, 3, 40), (3, 7, 8), (100, 150, 12_800), (5, 9, 9)] {
            let [before, after] = [earlier, later].map(|count| Sharding::even(first).with_count(count));
            for (shard, slots) in before.shards_from(0) {
                let family = after.descendants(shard, earlier).chain([shard]);
                let mut now = Vec::from_iter(family.flat_map(|shard| after.slots(shard)));
                now.sort_unstable();
                assert!(slots.eq(now));
            }
        }
    }

    #[test]
    fn each_split_halves_one_shard_until_no_doubling_fits() {
        let mut sharding = Sharding::even(3000);
        while let Some(parent) = sharding.next_to_split() {
            let (count, depth) = (sharding.count(), sharding.depth(parent).unwrap());
            sharding = sharding.with_count(count + 1);
            assert!(sharding.descendants(parent, count).eq([ShardId(count as u16)]));
            assert_eq!([parent, ShardId(count as u16)].map(|it| sharding.depth(it)), [Some(depth + 1); 2]);
        }
        assert_eq!((sharding.count(), Sharding::default().shard_of(7)), (12_000, None));
    }
}
