//! Reads that wait for the disk. The store's owner says which do, and when they are done.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ebb_protocol::Time;
use ebb_protocol::store::{BackgroundRead, PendingRead, ReadError};

use super::MemoryStore;

#[derive(Clone, Debug, Default)]
pub(super) struct Misses {
    /// How many reads succeed before the next that doesn't.
    next: Option<u64>,
    disk: Arc<Disk>,
    is_pending: bool,
    pub blocks: bool,
    /// The reads of committed entries that have missed, if those do, and whether each is done.
    spill_reads: Option<BTreeMap<(u64, usize), bool>>,
}

#[derive(Debug, Default)]
struct Disk(AtomicBool);

impl BackgroundRead for Disk {
    fn start(self: Arc<Self>, _: Time) {}

    fn is_queued(&self) -> bool {
        !self.is_done()
    }

    fn is_done(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Misses {
    pub fn check(&mut self) -> Result<(), ReadError> {
        let is_miss = self.next == Some(0);
        self.next = self.next.and_then(|left| left.checked_sub(1));
        self.is_pending |= is_miss;
        if is_miss { Err(ReadError::Pending) } else { Ok(()) }
    }

    pub fn check_spill(&mut self, read: (u64, usize)) -> Result<(), ReadError> {
        let Some(reads) = self.spill_reads.as_mut().filter(|_| !self.blocks) else { return Ok(()) };
        if !*reads.entry(read).or_default() {
            self.is_pending = true;
            return Err(ReadError::Pending);
        }
        reads.remove(&read);
        Ok(())
    }

    pub fn take(&mut self) -> Vec<PendingRead> {
        self.spill_reads.iter_mut().flatten().for_each(|(_, is_done)| *is_done = true);
        Vec::from_iter(std::mem::take(&mut self.is_pending).then(|| self.disk.clone() as PendingRead))
    }
}

impl MemoryStore {
    /// After this many more reads of keys, deduplication records and pages, one is pending.
    pub fn miss_after(&mut self, reads: u64) {
        self.misses.next = Some(reads);
    }

    /// From now on each read of committed entries is pending until it has been taken.
    pub fn spill_committed_entries(&mut self) {
        (self.misses.spill_reads, self.misses.disk) = (Some(BTreeMap::new()), Arc::new(Disk(true.into())));
    }

    pub fn finish_reads(&mut self) {
        std::mem::take(&mut self.misses).disk.0.store(true, Ordering::Relaxed);
    }
}
