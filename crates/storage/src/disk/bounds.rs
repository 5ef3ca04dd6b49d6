//! Finds runs that have rows of other shards though no split has clipped them, so that they too are trimmed.
//!
//! Releases before 0.4.0 let such rows into a memtable, and a copy wrote them to a table. Nothing reads them, but they count as keys.

use std::sync::Arc;

use ebb_protocol::ShardId;

use super::DiskStore;
use super::tree::Run;

impl DiskStore {
    /// Only a table itself says where it ends. Later ones are opened as they are made or received.
    pub(super) fn find_ends_of_runs(&mut self) {
        if self.sharding.has_split() {
            let runs = self.replicas.values().filter(|it| !it.treeless).flat_map(|it| &it.tree.runs);
            self.jobs.open(runs.filter_map(|run| run.tables.last()).map(Arc::downgrade).collect());
        }
    }

    pub(super) fn clip_to_bounds(&mut self, shard: ShardId) {
        let (own, replica) = (self.sharding.ranks(shard), &self.replicas[&shard]);
        // A compaction drops those rows anyway.
        let end_if_astray = |run: &Run| {
            let end = run.tables.last()?.known_last_rank()? + 1;
            let is_astray = run.tables[0].meta.first_rank < own.start || end > own.end;
            (is_astray && run.clip.is_none() && !run.compacting && !self.suspects.are_in(run)).then_some(end)
        };
        if replica.treeless || replica.tree.runs.iter().all(|run| end_if_astray(run).is_none()) {
            return;
        }
        let clipped = |run: &Run| match end_if_astray(run) {
            Some(end) => Some(Run { shadow: run.shadow, ..run.within(&own, end)?.with_hold(run.held) }),
            None => Some(run.clone()),
        };
        let runs = replica.tree.runs.iter().filter_map(clipped).collect();
        self.replica(shard).tree.runs = runs;
        self.log_manifest(shard);
    }
}
