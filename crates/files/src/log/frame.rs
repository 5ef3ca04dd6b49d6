//! A frame counts whole or not at all. Its header is little-endian:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | `EB 42 4C`, then the version |
//! | 4 | Length of the payload |
//! | 8 | The frame's number |
//! | 8 | XXH3 of the payload |
//! | 4 | CRC-32 of the payload, which serves only to locate a flipped bit |
//! | 8 | XXH3 of the fields above, seeded with the [`Salt`] |

use std::ops::Range;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

pub const MAGIC: [u8; 4] = *b"\xebBL\x02";
pub const HEADER_BYTES: usize = 36;
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;

/// Differs between uses of a file, so that neither an earlier use's frame nor a value that looks like one counts.
#[derive(Clone, Copy)]
pub struct Salt(pub u64);

/// Where a sound frame is among a file's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub number: u64,
    pub bytes: Range<usize>,
}

impl Frame {
    pub fn payload(&self) -> Range<usize> {
        self.bytes.start + HEADER_BYTES..self.bytes.end
    }
}

#[derive(Clone, Copy)]
pub struct Header {
    length: u32,
    pub(super) number: u64,
    checksum: u64,
    crc: u32,
}

impl Header {
    /// The payload is given in pieces.
    pub fn of(number: u64, payload: &[&[u8]]) -> Self {
        let (mut length, mut checksum, mut crc) = (0, Xxh3Default::new(), crc32fast::Hasher::new());
        for piece in payload {
            length += piece.len();
            checksum.update(piece);
            crc.update(piece);
        }
        let length = u32::try_from(length).expect("a sync takes under 4 GiB");
        Self { length, number, checksum: checksum.digest(), crc: crc.finalize() }
    }

    pub fn encode(self, salt: Salt) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES);
        bytes.extend(MAGIC);
        bytes.extend(self.length.to_le_bytes());
        bytes.extend(self.number.to_le_bytes());
        bytes.extend(self.checksum.to_le_bytes());
        bytes.extend(self.crc.to_le_bytes());
        bytes.extend(xxh3_64_with_seed(&bytes, salt.0).to_le_bytes());
        bytes
    }

    pub(super) fn decode(salt: Salt, bytes: &[u8]) -> Option<Self> {
        let (fields, checksum) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
        let header = Self {
            length: u32::from_le_bytes(*fields[4..].first_chunk()?),
            number: u64::from_le_bytes(*fields[8..].first_chunk()?),
            checksum: u64::from_le_bytes(*fields[16..].first_chunk()?),
            crc: u32::from_le_bytes(*fields[24..].first_chunk()?),
        };
        (xxh3_64_with_seed(fields, salt.0) == u64::from_le_bytes(*checksum)).then_some(header)
    }

    pub(super) fn frame_at(self, start: usize) -> Frame {
        Frame { number: self.number, bytes: start..start + HEADER_BYTES + self.length as usize }
    }

    pub(super) fn matches(self, file: &[u8], frame: &Frame) -> bool {
        file.get(frame.payload()).is_some_and(|payload| xxh3_64(payload) == self.checksum)
    }
}

/// Mends a frame at the start of `bytes` that is one bit away from being sound. Returns whether there was one.
pub fn undo_flip(salt: Salt, bytes: &mut [u8]) -> bool {
    let suspects = match Header::decode(salt, bytes) {
        None if bytes.len() < HEADER_BYTES => return false,
        None => 0..8 * HEADER_BYTES,
        Some(header) => {
            let Some(payload) = bytes[HEADER_BYTES..].get(..header.length as usize) else { return false };
            // What a flip does to a CRC depends only on its distance from the end.
            let step = |effect: &u32| Some((effect >> 1) ^ ((effect & 1) * CRC_POLYNOMIAL));
            let mut effects = std::iter::successors(Some(CRC_POLYNOMIAL), step).take(8 * payload.len());
            let seen = crc32fast::hash(payload) ^ header.crc;
            let Some(from_end) = effects.position(|effect| effect == seen) else { return false };
            let after = 8 * (HEADER_BYTES + payload.len()) - from_end;
            after - 1..after
        }
    };
    suspects.into_iter().any(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let is_sound =
            Header::decode(salt, bytes).is_some_and(|header| header.matches(bytes, &header.frame_at(0)));
        bytes[bit / 8] ^= u8::from(!is_sound) << (bit % 8);
        is_sound
    })
}

#[cfg(test)]
ebb_pins::pin! { "a header": Header::of(3, &[b"payload"]).encode(Salt(7)); }
