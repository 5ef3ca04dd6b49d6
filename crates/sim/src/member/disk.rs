//! What outlives a member's process.

use std::collections::BTreeMap;
use std::ops::Range;

use ebb_consensus::{Write, model};
use ebb_protocol::lease::Revoked;
use ebb_protocol::log::Position;
use ebb_protocol::{DiskId, Lineage, ShardId};
use ebb_storage::{HighWaterMark, MemoryDisk};
use rand::Rng;

use super::Member;
use crate::environment::Environment;

#[derive(Clone)]
pub struct Disk {
    pub data: MemoryDisk,
    pub quorum_log: QuorumLog,
    /// The highest that the member has heard of.
    pub lineage: Lineage,
    pub map_version: u64,
    /// What it has told a leader that a power cut will leave of that.
    pub synced_map_version: u64,
    pub neighbours_commits: BTreeMap<ShardId, Position>,
    pub revoked: Revoked,
}

/// In the host's memory, so a power cut takes them.
#[derive(Clone, Default)]
pub struct HighWaterMarks {
    pub data: Option<HighWaterMark>,
    pub commits: BTreeMap<ShardId, Position>,
    pub quorum: Vec<u8>,
}

impl Disk {
    /// A clone is a snapshot of its blocks. This is a backup of its files, which the stamps give away.
    pub fn copy_files(&self) -> Disk {
        let quorum_log = QuorumLog { is_copy: true, ..self.quorum_log.bytes.clone().into() };
        Disk { data: self.data.copy_files(), quorum_log, ..self.clone() }
    }

    pub fn empty(env: &mut Environment) -> Disk {
        Disk {
            data: MemoryDisk::empty(DiskId(env.random.random())),
            quorum_log: QuorumLog::default(),
            lineage: 0,
            map_version: 0,
            synced_map_version: 0,
            neighbours_commits: BTreeMap::new(),
            revoked: Revoked::default(),
        }
    }
}

/// The file of a coordinator's log.
#[derive(Clone, Default)]
pub struct QuorumLog {
    pub bytes: Vec<u8>,
    pub fails_next_sync: bool,
    /// Until the first write, which replaces the file and stamps it.
    pub is_copy: bool,
    /// What failed syncs covered. It reads back until the host loses power.
    cached_only: Vec<Range<usize>>,
}

impl From<Vec<u8>> for QuorumLog {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }
}

impl QuorumLog {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn write(&mut self, write: &Write) {
        if write.replaces_log {
            self.cached_only.clear();
            self.is_copy = false;
        }
        model::store(&mut self.bytes, write);
    }

    pub fn rewrite(&mut self, bytes: &Range<usize>) {
        self.cached_only.retain(|cached| cached.start < bytes.start || cached.end > bytes.end);
    }

    /// Adds a hole and then sound records, as damage in the middle of a longer log would leave.
    pub fn show_loss(&mut self) {
        self.bytes = [&self.bytes[..], &[0; 8], &self.bytes].concat();
        model::note_sync(&mut self.bytes);
    }
}

impl Member {
    /// Keeps some of the coordinator's unfinished writes.
    pub fn tear(&mut self, unwritten: &[Write], env: &mut Environment) {
        let high_water = model::crash(&mut self.disk.quorum_log.bytes, unwritten, &mut env.random);
        high_water.into_iter().for_each(|high_water| self.high_water.quorum = high_water);
    }

    /// Fails whatever its process hasn't synced yet. The caller stops the process.
    pub fn fail_syncs(&mut self) {
        let Some(process) = &mut self.process else { return };
        process.node.store_mut().fail_sync();
        let log = &mut self.disk.quorum_log;
        let start = log.bytes.len();
        let unwritten = process.seat.iter_mut().flat_map(|seat| seat.unwritten.drain(..));
        // A new file is renamed into place only after its sync.
        unwritten.take_while(|write| !write.replaces_log).for_each(|write| log.write(&write));
        log.cached_only.extend(Some(start..log.bytes.len()).filter(|bytes| !bytes.is_empty()));
    }

    /// Its process has stopped, and its host has lost power.
    pub fn lose_power(&mut self) {
        self.high_water = HighWaterMarks::default();
        self.disk.data.lose_cache();
        let log = &mut self.disk.quorum_log;
        std::mem::take(&mut log.cached_only).into_iter().for_each(|bytes| log.bytes[bytes].fill(0));
    }
}
