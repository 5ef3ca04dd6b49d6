//! Totals and queues over all replicas. They are updated for those that change, so that deciding what to flush or
//! compaction costs the same with ten thousand replicas as with ten.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::ShardId;

use super::compactions::{LANES, Need};
use super::garbage::Space;
use super::replica::{Replica, Stamp};

/// What housekeeping knows of one replica.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Summary {
    memory: u64,
    flushing: u64,
    space: Space,
    runs: Option<usize>,
    oldest: Option<Stamp>,
    has_tables: bool,
    must_flush: bool,
    can_free_memory: bool,
    is_catching_up: bool,
    compactions: [Option<Need>; LANES.len()],
}

impl Summary {
    /// `compactions` says how much it needs each of the two lanes.
    pub fn of(replica: &Replica, compactions: [Option<Need>; LANES.len()]) -> Self {
        let tree = (!replica.treeless).then_some(&replica.tree);
        Self {
            memory: replica.memory(),
            flushing: if replica.flushing { replica.memory() } else { 0 },
            space: tree.map(|tree| tree.space()).unwrap_or_default(),
            runs: tree.map(|tree| tree.runs.len()),
            oldest: replica.oldest,
            has_tables: !replica.logged_tables.is_empty(),
            must_flush: !replica.flushing && replica.must_flush,
            can_free_memory: replica.is_worth_a_flush(),
            is_catching_up: replica.is_catching_up(),
            compactions,
        }
    }
}

/// Shards in the order of a key.
pub type Queue<Key> = BTreeSet<(Key, ShardId)>;

#[derive(Default)]
pub struct Summaries {
    each: BTreeMap<ShardId, Summary>,
    pub memory: u64,
    /// The part of that in replicas that are being flushed.
    pub flushing: u64,
    /// Of sound trees.
    pub space: Space,
    pub replicas_with_tables: usize,
    by_runs: Queue<usize>,
    by_live_bytes: Queue<u64>,
    /// The shards that have recent entries, ordered by the oldest of those.
    pub by_oldest: Queue<Stamp>,
    /// Those that aren't being flushed, and would gain by it, by their memory.
    pub flushable: Queue<u64>,
    pub must_flush: Queue<()>,
    pub catching_up: Queue<()>,
    pub compactions: [Queue<Need>; LANES.len()],
}

impl Summaries {
    pub fn update(&mut self, shard: ShardId, new: Summary) {
        let old = self.each.insert(shard, new).unwrap_or_default();
        self.memory = self.memory - old.memory + new.memory;
        self.flushing = self.flushing - old.flushing + new.flushing;
        self.space.live = self.space.live - old.space.live + new.space.live;
        self.space.garbage = self.space.garbage - old.space.garbage + new.space.garbage;
        self.replicas_with_tables += usize::from(new.has_tables);
        self.replicas_with_tables -= usize::from(old.has_tables);
        let both = [old, new];
        requeue(&mut self.by_runs, shard, both.map(|it| it.runs));
        requeue(&mut self.by_live_bytes, shard, both.map(|it| (it.space.live > 0).then_some(it.space.live)));
        requeue(&mut self.by_oldest, shard, both.map(|it| it.oldest));
        requeue(&mut self.flushable, shard, both.map(|it| it.can_free_memory.then_some(it.memory)));
        requeue(&mut self.must_flush, shard, both.map(|it| it.must_flush.then_some(())));
        requeue(&mut self.catching_up, shard, both.map(|it| it.is_catching_up.then_some(())));
        for (lane, queue) in self.compactions.iter_mut().enumerate() {
            requeue(queue, shard, both.map(|it| it.compactions[lane]));
        }
    }

    pub fn most_runs(&self) -> u64 {
        self.by_runs.last().map_or(0, |(runs, _)| *runs as u64)
    }

    /// About what a compaction of its whole tree would write.
    pub fn live_bytes(&self, shard: ShardId) -> u64 {
        self.each.get(&shard).map_or(0, |summary| summary.space.live)
    }

    /// The most of that for any shard.
    pub fn largest_tree(&self) -> u64 {
        self.by_live_bytes.last().map_or(0, |(bytes, _)| *bytes)
    }

    pub fn oldest(&self) -> Option<Stamp> {
        self.by_oldest.first().map(|(stamp, _)| *stamp)
    }
}

fn requeue<Key: Ord>(queue: &mut Queue<Key>, shard: ShardId, [old, new]: [Option<Key>; 2]) {
    if old != new {
        old.map(|key| queue.remove(&(key, shard)));
        queue.extend(new.map(|key| (key, shard)));
    }
}
