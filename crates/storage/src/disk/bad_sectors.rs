//! Keeps sectors that stay unreadable, though they have just been written, away from later files.
//!
//! A file system gives a freed sector to the next file, so each new attempt at a table could land on the same ones. A
//! `*.bad` file holds on to them, and has holes everywhere else. That only lets the attempts end. What protects the data is
//! that no table is used before it has been read back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{FallocateFlags, fallocate};

use super::direct::{self, BLOCK_BYTES};
use super::volume::{Kind, Volume};

/// More than this in one file is an outage, or a disk that must be replaced.
const MOST_BLOCKS: usize = 256;
const MOST_FILES: usize = 256;

impl Volume {
    /// Takes a new file that has failed its reading, and that its owner is about to remove.
    pub fn retire_bad_sectors(&self, path: &Path) {
        self.has_failed_a_reading.store(true, Relaxed);
        match self.keep_unreadable_blocks(path) {
            Ok(0) => {}
            Ok(blocks) => tracing::error!(blocks, "the disk has bad sectors, which won't be used again"),
            Err(error) => tracing::error!("the bad sectors of {} can't be retired: {error}", path.display()),
        }
    }

    fn keep_unreadable_blocks(&self, path: &Path) -> io::Result<usize> {
        let file = File::options().write(true).open(path)?;
        let found = file.metadata()?;
        // Another name may be that of a table in use.
        if found.nlink() > 1 || !self.answers() || self.list(Kind::BadSectors)?.len() >= MOST_FILES {
            return Ok(0);
        }
        let reader = direct::open_past_cache(path)?;
        let bad = Vec::from_iter(direct::unreadable_blocks(&reader, found.len()).take(MOST_BLOCKS + 1));
        let Some(last) = bad.last().filter(|_| bad.len() <= MOST_BLOCKS) else { return Ok(0) };
        file.set_len(found.len().min(last + BLOCK_BYTES as u64))?;
        let starts = std::iter::once(0).chain(bad.iter().map(|offset| offset + BLOCK_BYTES as u64));
        for (start, end) in starts.zip(&bad).filter(|(start, end)| start < *end) {
            fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start)?;
        }
        fs::rename(path, self.path(Kind::BadSectors, rand::random())).map(|()| bad.len())
    }
}
