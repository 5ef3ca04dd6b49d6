//! A better count of a shard's keys than its totals give, at the price of some reads.
//!
//! Until a row is flushed, nothing records whether it hides an older one. So the totals count each rewritten key twice.

use std::sync::Arc;
use std::time::Instant;

use ebb_protocol::ShardId;

use super::DiskStore;
use super::table::TableKey;
use super::tree::{Tree, newest_value};
use crate::memtable::Memtable;

/// For each shard, or about that with several memtables.
const SAMPLES: usize = 128;
/// The most rows and bytes of a shard that is read whole.
const SMALL: (u64, u64) = (256, 256 << 10);
/// The totals will do if fewer rows than one in this many are in memory.
const NEGLIGIBLE: u64 = 50;

pub enum Recounted {
    /// All that haven't expired.
    Keys(Vec<bytes::Bytes>),
    About(u64),
}

/// It reads the disk, and gives up at the time that it is given.
pub type Recount = Box<dyn FnOnce(Instant) -> Option<Recounted> + Send>;

impl DiskStore {
    /// `None` if [`ebb_protocol::store::Store::usage`] is as good.
    pub fn recount(&self, shard: ShardId) -> Option<Recount> {
        let tree = &self.replicas.get(&shard).filter(|replica| !replica.treeless)?.tree;
        let in_memory: u64 = tree.memtables.iter().map(|it| it.rows().len() as u64).sum();
        let in_runs: u64 = tree.runs.iter().map(|run| run.values + run.deletions).sum();
        if in_memory + in_runs <= SMALL.0 && tree.bytes() <= SMALL.1 {
            return Some(tree.list_keys(self.sharding.ranks(shard)));
        }
        (in_runs > 0 && in_memory * NEGLIGIBLE > in_runs).then(|| tree.sample_memory(in_memory as usize))
    }
}

impl Tree {
    fn list_keys(&self, ranks: std::ops::Range<u64>) -> Recount {
        // A memtable that is shared takes no more writes.
        let memtables = self.memtables.iter().map(|it| Arc::new(Memtable::clone(it))).collect();
        let (tree, millis) = (Tree { memtables, ..Tree::new(self.runs.clone(), 0) }, self.millis());
        Box::new(move |_| {
            let page = tree.scan(ranks, 2 * SMALL.0 as usize).ok().filter(|page| page.next_rank.is_none())?;
            let live =
                page.into_rows().filter(|(_, header)| header.deadline.is_none_or(|it| it.get() >= millis));
            Some(Recounted::Keys(live.map(|(key, _)| key).collect()))
        })
    }

    fn sample_memory(&self, rows: usize) -> Recount {
        let (weight, millis) = (rows.div_ceil(SAMPLES), self.millis());
        let live: u64 = self.memtables.iter().map(|it| it.live_keys()).sum();
        let mut keys = (self.keys_in_runs() + live).saturating_sub(self.expired_keys());
        let mut sample = Vec::new();
        for (age, memtable) in self.memtables.iter().enumerate() {
            for stretch in memtable.rows().chunks(weight) {
                // Ranks end in a hash, so the sample follows no pattern in the writes.
                let row = &stretch[stretch[0].rank as usize % stretch.len()];
                let older = self.memtables[age + 1..].iter().find_map(|it| it.get(row.rank, &row.key));
                sample.extend(
                    (!row.is_dedup_record())
                        .then(|| (row.rank, row.key.clone(), older, stretch.len() as u64)),
                );
            }
        }
        let files = Tree::new(self.runs.clone(), 0);
        Box::new(move |deadline| {
            for (rank, key, in_memory, weight) in sample {
                let read = || newest_value(files.tables_for(rank), &TableKey::new(rank, &key)).ok();
                let older = in_memory.or_else(|| (Instant::now() < deadline).then(read)?)?;
                if older.is_some_and(|value| !value.has_expired(millis)) {
                    keys = keys.saturating_sub(weight);
                }
            }
            Some(Recounted::About(keys))
        })
    }
}
