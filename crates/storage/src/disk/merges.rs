//! Chooses which runs to merge, and in which order.

use std::ops::Range;

use ebb_protocol::ShardId;

use super::DiskStore;
use super::garbage::Space;
use super::housekeeping::Activity;
use super::jobs::{Lane, Subject};
use super::replica::Replica;
use super::tree::{Run, Tree};

/// A tree with this many runs is half way to holding writes back.
const URGENT_RUNS: usize = 20;
/// A shard that is short of room is merged at this little garbage.
const COMPACT_GARBAGE_RATIO: f64 = 0.05;

impl DiskStore {
    pub(super) fn sound_trees(&self) -> impl Iterator<Item = (ShardId, &Tree)> {
        self.replicas.iter().filter(|(_, replica)| !replica.treeless).map(|(&shard, it)| (shard, &it.tree))
    }

    pub(super) fn space(&self) -> Space {
        self.sound_trees().map(|(_, tree)| tree.space()).sum()
    }

    pub(super) fn most_runs(&self) -> u64 {
        self.sound_trees().map(|(_, tree)| tree.runs.len() as u64).max().unwrap_or(0)
    }

    /// Trees with the most runs go first. While writes pay for garbage, those with the most of that do.
    pub(super) fn start_merges(&mut self) {
        if !self.jobs.has_room(Lane::SmallMerge) && !self.jobs.has_room(Lane::LargeMerge) {
            return;
        }
        self.start_trims(|replica| replica.holds_files);
        let space = self.space();
        let priced_ratio = (space.price(self.limits.window_bytes) > 0.0).then(|| space.garbage_ratio());
        let need = |tree: &Tree| match priced_ratio {
            Some(_) if tree.runs.len() < URGENT_RUNS => (0, (tree.space().garbage_ratio() * 1e3) as u64),
            _ => (tree.runs.len(), 0),
        };
        let mergeable = self.sound_trees().filter(|(_, tree)| tree.runs.len() > 1);
        let mut queue: Vec<_> = mergeable.map(|(shard, tree)| (need(tree), shard)).collect();
        queue.sort_by_key(|&(need, _)| std::cmp::Reverse(need));
        for (_, shard) in queue {
            if let Some((lane, runs)) = self.choose_merge(shard, &space, priced_ratio) {
                self.start_merge(shard, lane, runs);
            }
        }
        self.start_trims(|_| true);
    }

    /// The largest runs go first. A replica that is being copied can't wait, and any other lets merges go before it.
    fn start_trims(&mut self, is_wanted: fn(&Replica) -> bool) {
        for (&shard, replica) in self.replicas.iter_mut().filter(|(_, it)| !it.treeless && is_wanted(it)) {
            for run in replica.tree.runs.iter_mut().rev().filter(|run| run.clip.is_some() && !run.merging) {
                if !self.jobs.has_room(Lane::SmallMerge) && !self.jobs.has_room(Lane::LargeMerge) {
                    return;
                }
                let shared = run.tables_to_trim().into_iter().filter(|(_, is_shared)| *is_shared);
                let bytes = shared.map(|(table, _)| table.meta.bytes).sum();
                let lane = lane_for(bytes, self.limits.table_bytes);
                if self.jobs.has_room(lane) && self.table_cache.volume.has_room_for(bytes.min(run.bytes)) {
                    run.merging = true;
                    let (ranks, incarnation) = (self.sharding.ranks(shard), replica.incarnation);
                    self.jobs.trim(
                        lane,
                        Subject { shard, ranks, incarnation },
                        run.clone(),
                        replica.holds_files,
                    );
                }
            }
        }
    }

    /// A small member under overwrites would otherwise write all its data again after every other flush, to free
    /// less than its log takes.
    fn lets_garbage_gather(&self, space: &Space) -> bool {
        self.housekeeping.activity == Activity::Writing && space.garbage < self.limits.window_bytes * 3 / 4
    }

    /// No tree waits for more garbage than `priced_ratio`, the member's. So writes never pay with nothing to merge.
    fn choose_merge(
        &self,
        shard: ShardId,
        space: &Space,
        priced_ratio: Option<f64>,
    ) -> Option<(Lane, Range<usize>)> {
        let tree = &self.replicas[&shard].tree;
        let jitter = self.jitter(shard, tree.runs.last().map_or(0, Run::id));
        let garbage_ratio = match self.housekeeping.kept_compact.contains(&shard) {
            true => COMPACT_GARBAGE_RATIO,
            false if tree.has_shrunk() => 0.0,
            false if self.lets_garbage_gather(space) => f64::INFINITY,
            false => (0.4 + jitter as f64 * 0.003).min(priced_ratio.unwrap_or(f64::MAX)),
        };
        let fan_in = 6 + jitter as usize % 3;
        tree.runs_to_merge(garbage_ratio, fan_in).into_iter().flatten().find_map(|runs| {
            let bytes = tree.runs[runs.clone()].iter().map(|run| run.bytes).sum();
            let lane = lane_for(bytes, self.limits.table_bytes);
            // A merge of all runs writes only what is live, so deleting keys gets a full disk going again.
            let output = if runs.len() == tree.runs.len() { tree.space().live } else { bytes };
            (self.jobs.has_room(lane) && self.table_cache.volume.has_room_for(output)).then_some((lane, runs))
        })
    }

    fn start_merge(&mut self, shard: ShardId, lane: Lane, chosen: Range<usize>) {
        let replica = self.replicas.get_mut(&shard).expect("the shard was just found");
        let is_oldest = chosen.end == replica.tree.runs.len();
        let is_urgent = replica.tree.runs.len() >= URGENT_RUNS
            || self.housekeeping.debt.bytes >= self.limits.window_bytes / 2;
        let runs = &mut replica.tree.runs[chosen];
        runs.iter_mut().for_each(|run| run.merging = true);
        let subject = Subject { shard, ranks: self.sharding.ranks(shard), incarnation: replica.incarnation };
        self.jobs.merge(lane, subject, runs.to_vec(), is_oldest, is_urgent);
    }
}

fn lane_for(bytes: u64, table_bytes: u64) -> Lane {
    if bytes <= table_bytes / 2 { Lane::SmallMerge } else { Lane::LargeMerge }
}
