//! What outlives a member's process.

use ebb_coordinator::quorum::Write;
use ebb_protocol::DiskId;
use ebb_storage::{Mark, MemoryDisk};
use rand::Rng;

use crate::environment::Environment;

#[derive(Clone)]
pub struct Disk {
    pub data: MemoryDisk,
    pub quorum_log: Vec<u8>,
}

/// In the host's memory, so a power cut takes them.
#[derive(Clone, Default)]
pub struct Marks {
    pub data: Option<Mark>,
    pub quorum: Vec<u8>,
}

impl Disk {
    pub fn empty(env: &mut Environment) -> Disk {
        Disk { data: MemoryDisk::empty(DiskId(env.random.random())), quorum_log: Vec::new() }
    }

    pub fn write(&mut self, write: &Write) {
        if write.replaces_log {
            self.quorum_log.clear();
        }
        self.quorum_log.extend(&write.bytes);
    }

    /// Keeps the first few of the coordinator's unfinished writes, and part of the next.
    pub fn tear(&mut self, unwritten: &[Write], env: &mut Environment) {
        let (whole, rest) = unwritten.split_at(env.random.random_range(0..=unwritten.len()));
        whole.iter().for_each(|write| self.write(write));
        if let Some(torn) = rest.first().filter(|write| !write.replaces_log) {
            self.quorum_log.extend(&torn.bytes[..env.random.random_range(0..torn.bytes.len())]);
        }
    }
}
