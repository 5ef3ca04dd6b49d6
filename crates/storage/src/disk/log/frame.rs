//! Frames: what one sync adds to a segment. A frame counts whole or not at all.
//!
//! A segment is a row of frames, followed by zeros or by leftovers from the file's earlier use. A frame's header is
//! little-endian, and its checksums are XXH3:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | `EB 42 4C`, then the version |
//! | 4 | Length of the records |
//! | 8 | Boot id of the writer |
//! | 8 | Count of syncs in the life of the disk |
//! | 8 | Checksum of the records |
//! | 8 | Checksum of the fields above, seeded with the [`Salt`] and the frame's offset |
//!
//! After each sync a *trailer* is written, for the next frame to replace: an empty frame with the same count. It shows
//! that the last frame was once whole, so that damage to it doesn't pass for a torn write. It gets no sync of its own.

use std::io::Read;

use ebb_protocol::{BootId, DiskId};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

use crate::disk::block::read_array;
use crate::mark::Reach;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"\xebBL\x01";
pub const HEADER_BYTES: usize = 40;

/// Goes into each header's checksum with the frame's offset, so that neither a frame left from a file's
/// earlier use, nor a value that looks like a frame, is taken for one.
#[derive(Clone, Copy)]
pub struct Salt(u64);

impl Salt {
    pub fn new(disk: DiskId, segment: u64) -> Self {
        Self(xxh3_64_with_seed(&segment.to_le_bytes(), disk.0))
    }

    fn checksum(self, header: &[u8], offset: u64) -> [u8; 8] {
        xxh3_64_with_seed(header, self.0 ^ offset).to_le_bytes()
    }
}

pub struct Frame<'a> {
    pub offset: usize,
    pub reach: Reach,
    pub records: &'a [u8],
}

impl Frame<'_> {
    pub fn end(&self) -> usize {
        self.offset + HEADER_BYTES + self.records.len()
    }
}

/// What comes before the records, which are given in pieces, in a frame at `offset`.
pub fn header(salt: Salt, offset: u64, reach: Reach, records: &[&[u8]]) -> Vec<u8> {
    let (length, mut hasher) = (records.iter().map(|piece| piece.len()).sum::<usize>(), Xxh3Default::new());
    records.iter().for_each(|piece| hasher.update(piece));
    let mut header = Vec::with_capacity(HEADER_BYTES);
    header.extend(MAGIC);
    header.extend(u32::try_from(length).expect("a sync takes under 4 GiB").to_le_bytes());
    header.extend(reach.boot.0.to_le_bytes());
    header.extend(reach.syncs.to_le_bytes());
    header.extend(hasher.digest().to_le_bytes());
    header.extend(salt.checksum(&header, offset));
    header
}

fn decode(salt: Salt, segment: &[u8], offset: usize) -> Option<Frame<'_>> {
    let (header, rest) = segment[offset..].split_at_checked(HEADER_BYTES)?;
    let (checked, checksum) = header.split_at(HEADER_BYTES - 8);
    if salt.checksum(checked, offset as u64) != checksum {
        return None;
    }
    let fields = &mut &checked[MAGIC.len()..];
    let records = rest.get(..u32::from_le_bytes(read_array(fields).ok()?) as usize)?;
    let reach = Reach { boot: BootId(read_u64(fields)?), syncs: read_u64(fields)? };
    (read_u64(fields)? == xxh3_64(records)).then_some(Frame { offset, reach, records })
}

fn read_u64(input: &mut impl Read) -> Option<u64> {
    read_array(input).ok().map(u64::from_le_bytes)
}

/// Every sound frame of a segment, those beyond damage too.
pub fn sound_frames(salt: Salt, segment: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let magic = memchr::memmem::Finder::new(&MAGIC);
    let mut from = 0;
    std::iter::from_fn(move || {
        let frame =
            magic.find_iter(&segment[from..]).find_map(|found| decode(salt, segment, from + found))?;
        from = frame.end();
        Some(frame)
    })
}
