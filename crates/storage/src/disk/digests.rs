//! Hashes a replica's rows in the background, as they were when its commit point reached a marker.
//!
//! In a removal that goes at the drain's pace, and reads from the device, so that it counts for the proof too.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use ebb_protocol::ShardId;
use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::store::Store;

use super::DiskStore;
use super::large_rows::newest_rows_of_runs;
use super::read_back::Throttle;
use super::shadow::ROW_OVERHEAD_BYTES;
use super::table::BadTable;
use super::tree::{Rows, Run, memtable_rows};
use crate::digest;
use crate::memtable::Memtable;

const STEP_BYTES: u64 = 1 << 20;
/// Outside a removal, a digest takes a quarter of a core and of the disk at most.
const RESTS_PER_STEP: u32 = 3;

/// Each shard's latest. Its job ends when the cell is dropped.
pub type Digests = BTreeMap<ShardId, (Marker, Arc<OnceLock<Digest>>)>;

pub struct Snapshot {
    pub shard: ShardId,
    /// Only in a removal.
    throttle: Option<Arc<Throttle>>,
    memtables: Vec<Arc<Memtable>>,
    runs: Vec<Run>,
    first_rank: u64,
    marker: Marker,
    result: Weak<OnceLock<Digest>>,
}

impl DiskStore {
    pub(super) fn digest_at(&mut self, shard: ShardId, marker: Marker) -> Digest {
        let is_early = self.state(shard).committed < marker.index;
        match self.digests.get(&shard).filter(|(known, _)| *known == marker) {
            Some((_, result)) => {
                // A copy can carry the commit point past the marker.
                let may_come = is_early || Arc::weak_count(result) > 0;
                result.get().copied().unwrap_or(if may_come { Digest::Pending } else { Digest::Missed })
            }
            None if is_early => {
                self.digests.insert(shard, (marker, Arc::default()));
                Digest::Pending
            }
            None => Digest::Missed,
        }
    }

    /// Due before a commit up to `index`.
    pub(super) fn stop_at_marker(&mut self, shard: ShardId, index: u64) {
        let is_passed = |marker: &Marker| marker.index <= index && self.state(shard).committed < marker.index;
        let Some((marker, result)) = self.digests.get(&shard).filter(|(marker, _)| is_passed(marker)) else {
            return;
        };
        let (marker, result, first_rank) =
            (*marker, Arc::downgrade(result), self.sharding.ranks(shard).start);
        let is_unsplit = self.sharding.ranks(shard).end == marker.end_rank;
        let replica = self.confined_replica(shard);
        replica.commit(marker.index);
        if is_unsplit && !replica.state.log_only && replica.tree.applied == marker.index {
            let (memtables, runs) = (replica.tree.memtables.clone(), replica.tree.runs.clone());
            let throttle = self.throttle_for_digests();
            self.jobs.digest(Snapshot { shard, throttle, memtables, runs, first_rank, marker, result });
        }
        self.unlogged_commits.insert(shard);
    }
}

impl Snapshot {
    pub fn is_awaited(&self) -> bool {
        self.throttle.is_some()
    }

    pub fn hash(&self, closing: &AtomicBool) -> Result<(), BadTable> {
        let pacer = self.throttle.as_ref().map(|throttle| RefCell::new(throttle.pacer(closing)));
        let rows = newest_rows_of_runs(memtable_rows(&self.memtables, 0), &self.runs, |run| match &pacer {
            Some(pacer) => Box::new(run.tables.iter().flat_map(|table| table.rows_read_back(pacer))) as Rows,
            None => run.all_rows(),
        });
        let (mut sum, mut bytes, mut began) = (0, 0, Instant::now());
        for row in rows {
            let row = row?;
            sum = digest::add(sum, &row, self.first_rank, self.marker);
            bytes += ROW_OVERHEAD_BYTES + row.bytes();
            if bytes >= STEP_BYTES {
                if closing.load(Relaxed) || self.result.strong_count() == 0 {
                    return Ok(());
                }
                if !self.is_awaited() {
                    std::thread::sleep(began.elapsed() * RESTS_PER_STEP);
                }
                (bytes, began) = (0, Instant::now());
            }
        }
        self.result.upgrade().into_iter().for_each(|result| _ = result.set(Digest::Done(sum)));
        Ok(())
    }
}
