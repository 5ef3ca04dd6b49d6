//! Segments as earlier releases wrote them: a row of frames, each where the one before ends. A header is little-endian,
//! and its checksums are XXH3:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | `EB 42 4C 01` |
//! | 4 | Length of the records |
//! | 8 | Boot id of the writer |
//! | 8 | Count of syncs in the life of the disk |
//! | 8 | Checksum of the records |
//! | 8 | Checksum of the fields above, seeded with the salt and the frame's offset |

use ebb_files::log::Salt;
use ebb_protocol::BootId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::frame::{Frame, Preface};
use crate::disk::block::read_array;

const MAGIC: [u8; 4] = *b"\xebBL\x01";
const HEADER_BYTES: usize = 40;

fn decode(salt: Salt, segment: &[u8], offset: usize) -> Option<Frame> {
    let (checked, checksum) = segment[offset..].get(..HEADER_BYTES)?.split_last_chunk()?;
    if xxh3_64_with_seed(checked, salt.0 ^ offset as u64) != u64::from_le_bytes(*checksum) {
        return None;
    }
    let fields = &mut &checked[MAGIC.len()..];
    let end = offset + HEADER_BYTES + u32::from_le_bytes(read_array(fields).ok()?) as usize;
    let mut field = || read_array(fields).ok().map(u64::from_le_bytes);
    let preface = Preface { boot: BootId(field()?), builds_on: u32::from(offset > 0) };
    let (bytes, records) = (offset..end, offset + HEADER_BYTES..end);
    let frame = Frame { number: field()?, preface, bytes, records, is_abridged: false };
    (field()? == xxh3_64(segment.get(frame.records.clone())?)).then_some(frame)
}

/// Every sound frame, and the last that is known to have been synced.
pub fn scan(salt: Salt, segment: &[u8]) -> (Vec<Frame>, u64) {
    let (mut frames, mut synced) = (Vec::<Frame>::new(), 0);
    let mut previous = None;
    for frame in memchr::memmem::find_iter(segment, &MAGIC).filter_map(|offset| decode(salt, segment, offset))
    {
        // A start's first frame is empty too. The first releases took a trailer for a frame, and went on after it.
        let is_next = previous == Some((frame.number.wrapping_sub(1), frame.bytes.start));
        previous = Some((frame.number, frame.bytes.end));
        if frame.records.is_empty() && !is_next {
            synced = frame.number;
        } else {
            synced = frame.number.saturating_sub(1);
            frames.push(frame);
        }
    }
    (frames, synced)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers_in(written: &[(u64, &[u8])], spoiled: Option<usize>) -> (Vec<u64>, u64) {
        let mut segment = Vec::new();
        for (place, (number, records)) in written.iter().enumerate() {
            let numbers = [1, *number, xxh3_64(records)].map(u64::to_le_bytes).concat();
            let header = [&MAGIC[..], &(records.len() as u32).to_le_bytes(), &numbers].concat();
            let checksum =
                xxh3_64_with_seed(&header, segment.len() as u64) ^ u64::from(spoiled == Some(place));
            segment.extend([&header[..], &checksum.to_le_bytes(), records].concat());
        }
        let (frames, synced) = scan(Salt(0), &segment);
        (frames.iter().map(|frame| frame.number).collect(), synced)
    }

    #[test]
    fn a_trailer_is_no_gap_and_never_passes_for_its_frame() {
        let written = [(1, &b"a"[..]), (1, b""), (2, b""), (3, b"b"), (3, b"")];
        assert_eq!(numbers_in(&written, None), (vec![1, 2, 3], 3));
        assert_eq!(numbers_in(&written, Some(3)), (vec![1, 2], 3));
    }
}
