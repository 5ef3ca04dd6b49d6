//! A file that holds blocks for the log, and gives them up once others have filled the disk.
//!
//! No read is served after a failover until the shard's new epoch is logged. A segment's own reserve has room for
//! several such epochs of a few hundred replicas, and this file adds as much for a member that has more.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;

use rustix::fs::{FallocateFlags, fallocate};

use crate::disk::volume::Volume;

const NAME: &str = "log-room";
/// A member's absence and return take about 50 bytes of the log for each replica.
const REPLICAS_PER_MIB: u64 = 512;
/// Flushes and other programs may take what the log leaves of a step.
const STEP_BYTES: u64 = 128 << 10;

pub struct Room {
    volume: Arc<Volume>,
    bytes: u64,
}

impl Room {
    pub fn find(volume: Arc<Volume>) -> Self {
        Self { bytes: fs::metadata(volume.dir().join(NAME)).map_or(0, |file| file.len()), volume }
    }

    /// The log needs no such room to go on, so a failure only leaves it with less.
    pub fn keep_for(&mut self, replicas: usize) {
        let wanted = (replicas as u64 / REPLICAS_PER_MIB) << 20;
        if wanted < self.bytes || (wanted > self.bytes && wanted <= self.volume.room()) {
            let _ = self.resize(wanted);
        }
    }

    /// Returns whether it had any to give.
    pub fn give_some(&mut self) -> bool {
        self.bytes > 0 && self.resize(self.bytes.saturating_sub(STEP_BYTES)).is_ok()
    }

    fn resize(&mut self, bytes: u64) -> io::Result<()> {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let file =
            File::options().write(true).create(true).truncate(false).open(self.volume.dir().join(NAME))?;
        if bytes > before {
            Ok(fallocate(file, FallocateFlags::empty(), 0, bytes)?)
        } else {
            file.set_len(bytes)
        }
    }
}
