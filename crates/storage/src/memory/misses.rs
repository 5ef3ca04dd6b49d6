//! Reads that wait for the disk. The store's owner says which do, and when they are done.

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

    pub fn take(&mut self) -> Vec<PendingRead> {
        Vec::from_iter(std::mem::take(&mut self.is_pending).then(|| self.disk.clone() as PendingRead))
    }
}

impl MemoryStore {
    /// After this many more reads of keys, receipts and pages, one is pending.
    pub fn miss_after(&mut self, reads: u64) {
        self.misses.next = Some(reads);
    }

    pub fn finish_reads(&mut self) {
        std::mem::take(&mut self.misses).disk.0.store(true, Ordering::Relaxed);
    }
}
