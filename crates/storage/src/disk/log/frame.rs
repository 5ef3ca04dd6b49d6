//! What one sync adds to a segment: a [frame](ebb_files::log), numbered by the syncs in the life of the disk. Its payload
//! is a [`Preface`] of two little-endian numbers, and then [records](super::record).

use std::ops::Range;

use ebb_files::log::Salt;
use ebb_protocol::{BootId, DiskId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::high_water::Reach;

const PREFACE_BYTES: usize = 12;
pub const OVERHEAD_BYTES: usize = ebb_files::log::HEADER_BYTES + PREFACE_BYTES;

pub fn salt(first_disk_id: DiskId, segment: u64) -> Salt {
    Salt(xxh3_64_with_seed(&segment.to_le_bytes(), first_disk_id.0))
}

#[derive(Clone, Copy, Default)]
pub struct Preface {
    /// The writer.
    pub boot: BootId,
    /// How far back the last frame with [local records](super::record::Record::is_local) is, or 0 in a segment's first.
    pub builds_on: u32,
}

impl Preface {
    pub fn encode(self) -> Vec<u8> {
        [&self.boot.0.to_le_bytes()[..], &self.builds_on.to_le_bytes()].concat()
    }
}

/// A sound frame, and where it is among the bytes that were read.
#[derive(Clone)]
pub struct Frame {
    pub number: u64,
    pub preface: Preface,
    pub bytes: Range<usize>,
    pub records: Range<usize>,
    /// It is from the manifest file, and has no entries.
    pub is_abridged: bool,
}

impl Frame {
    pub fn of(frame: &ebb_files::log::Frame, file: &[u8]) -> Option<Self> {
        let (boot, rest) = file[frame.payload()].split_first_chunk()?;
        let (boot, builds_on) = (BootId(u64::from_le_bytes(*boot)), u32::from_le_bytes(*rest.first_chunk()?));
        let records = frame.payload().start + PREFACE_BYTES..frame.bytes.end;
        Some(Self {
            number: frame.number,
            preface: Preface { boot, builds_on },
            bytes: frame.bytes.clone(),
            records,
            is_abridged: false,
        })
    }

    pub fn is_first(&self) -> bool {
        self.preface.builds_on == 0
    }

    pub fn reach(&self) -> Reach {
        Reach { boot: self.preface.boot, syncs: self.number }
    }
}
