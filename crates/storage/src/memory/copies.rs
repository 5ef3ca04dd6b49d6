//! Copies between stores in memory. A replica's files are a name and a length, and a compaction gives them a new name.

use std::io;

use ebb_protocol::copy::CopyProgress;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{Checksum, Position};
use ebb_protocol::store::Store;
use ebb_protocol::{DiskId, ShardId};

use super::{Change, Holes, MemoryStore, Replica};
use crate::memtable::Memtable;
use crate::rules;

/// The disk that they are on, and how often they have been replaced there.
pub(super) type FilesName = (DiskId, u64);

#[derive(Clone, Debug)]
pub struct MemoryCopy {
    pub(super) position: Position,
    pub(super) checksum: Checksum,
    pub(super) tree: Memtable,
    pub(super) clock: Option<ClockRecord>,
    pub(super) holes: Holes,
    pub(super) padding_bytes: u64,
    files: FilesName,
}

impl MemoryCopy {
    pub fn bytes(&self) -> u64 {
        self.tree.bytes + self.padding_bytes
    }
}

impl Replica {
    pub(super) fn copy(&self, position: Position, disk: DiskId) -> MemoryCopy {
        self.tree.check();
        let (tree, holes) = (self.tree.clone(), self.holes.clone());
        let checksum = self.checksum(self.state.committed);
        MemoryCopy {
            position,
            checksum,
            tree,
            clock: self.clock.clone(),
            holes,
            padding_bytes: self.padding_bytes,
            files: (disk, self.compactions),
        }
    }
}

impl MemoryStore {
    /// Makes a full replica, and every copy of it, this much larger than its keys.
    pub fn pad(&mut self, shard: ShardId, bytes: u64) {
        self.change(shard, Change::Pad(bytes));
    }

    /// Replaces all of a replica's files, unless they are held.
    pub fn compact(&mut self, shard: ShardId) {
        if !self.held_files.contains(&shard) {
            self.change(shard, Change::Compaction);
        }
    }

    /// A copy to `install` in another store. It fails unless the replica is full and has reached `min_index`.
    pub fn export(&mut self, shard: ShardId, min_index: u64) -> io::Result<MemoryCopy> {
        let position = rules::export_position(self.state(shard), min_index)?;
        // Damage that nothing had found fails the copy's checksum.
        let disk = self.disk_id();
        let read = |it: &Replica| (it.is_suspect || it.holes.is_empty()).then(|| it.copy(position, disk));
        self.read(shard, read).map_err(io::Error::other)
    }

    /// A copy's source has said that it is still at work on the files.
    pub fn note_sign_of_progress(&mut self, shard: ShardId) {
        let fresh = ((self.disk_id(), 0), CopyProgress::default());
        self.durable.partial_copies.entry(shard).or_insert(fresh).1.work += 1;
    }

    /// Takes up to `bytes` more of a copy, durably, and returns how many it still lacks.
    pub fn receive(&mut self, shard: ShardId, copy: &MemoryCopy, bytes: u64) -> u64 {
        let fresh = (copy.files, CopyProgress::default());
        let (files, progress) = self.durable.partial_copies.entry(shard).or_insert(fresh);
        if std::mem::replace(files, copy.files) != copy.files {
            progress.held_bytes = 0;
        }
        progress.total_bytes = copy.bytes();
        let taken = bytes.min(progress.total_bytes.saturating_sub(progress.held_bytes));
        progress.held_bytes += taken;
        progress.work += u64::from(bytes > 0);
        self.copied_bytes += taken;
        progress.total_bytes.saturating_sub(progress.held_bytes)
    }
}
