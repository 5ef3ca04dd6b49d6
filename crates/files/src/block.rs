//! A checksummed block: a 4-byte tag, a `u32` length and an XXH3 checksum, then a postcard value.

use std::io::{self, Read};

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 16;

/// One kind of block. Its version is either in the tag or the first thing in the value.
#[derive(Clone, Copy)]
pub struct BlockFormat {
    pub tag: [u8; 4],
    /// The seed of the checksum.
    pub seed: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("it begins with {0:02x?}, which this build doesn't know")]
    Tag([u8; 4]),
    #[error("it claims to be {0} bytes long")]
    Length(usize),
    #[error("it fails its checksum")]
    Checksum,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl BlockFormat {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let mut block = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("memory takes any value");
        let (header, body) = block.split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a block is far below 4 GiB");
        header[..4].copy_from_slice(&self.tag);
        header[4..8].copy_from_slice(&length.to_le_bytes());
        header[8..].copy_from_slice(&xxh3_64_with_seed(body, self.seed).to_le_bytes());
        block
    }

    /// The body of the block at the start of `bytes`, if it is whole.
    pub fn body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (header, rest) = bytes.split_first_chunk()?;
        let body = rest.get(..self.length(header).ok()?)?;
        self.matches(header, body).then_some(body)
    }

    /// The body of a stream's next block. Nothing past it is read.
    pub fn read_body(&self, input: &mut impl Read, max_bytes: usize) -> Result<Vec<u8>, Broken> {
        let mut header = [0; HEADER_BYTES];
        input.read_exact(&mut header)?;
        let length = self.length(&header)?;
        if length > max_bytes {
            return Err(Broken::Length(length));
        }
        let mut body = vec![0; length];
        input.read_exact(&mut body)?;
        if self.matches(&header, &body) { Ok(body) } else { Err(Broken::Checksum) }
    }

    fn length(&self, header: &[u8; HEADER_BYTES]) -> Result<usize, Broken> {
        let (words, _) = header.as_chunks();
        if words[0] == self.tag {
            Ok(u32::from_le_bytes(words[1]) as usize)
        } else {
            Err(Broken::Tag(words[0]))
        }
    }

    fn matches(&self, header: &[u8; HEADER_BYTES], body: &[u8]) -> bool {
        xxh3_64_with_seed(body, self.seed) == checksum_of(header)
    }
}

/// Reads the checksum from a block that is known to be whole.
pub fn checksum_of(block: &[u8]) -> u64 {
    u64::from_le_bytes(block[8..HEADER_BYTES].try_into().expect("a checksum has 8 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: BlockFormat = BlockFormat { tag: *b"Test", seed: 7 };

    #[test]
    fn a_block_is_tag_length_checksum_and_value() {
        let checksum = xxh3_64_with_seed(b"\x02hi", 7).to_le_bytes();
        let block = BLOCK.encode(&"hi");
        assert_eq!(block, [b"Test\x03\0\0\0", &checksum[..], b"\x02hi"].concat());
        assert_eq!(BLOCK.body(&[&block[..], b"more"].concat()), Some(&b"\x02hi"[..]));
        assert_eq!(BLOCK.read_body(&mut &block[..], 3).unwrap(), b"\x02hi");
        assert!(matches!(BLOCK.read_body(&mut &block[..], 2), Err(Broken::Length(3))));
    }

    #[test]
    fn any_cut_or_flipped_bit_is_noticed() {
        let block = BLOCK.encode(&"some words");
        let cut = (0..block.len()).map(|length| block[..length].to_vec());
        let flipped = (0..block.len() * 8).map(|bit| {
            let mut block = block.clone();
            block[bit / 8] ^= 1 << (bit % 8);
            block
        });
        for damaged in cut.chain(flipped) {
            assert!(BLOCK.body(&damaged).is_none() && BLOCK.read_body(&mut &damaged[..], 1 << 10).is_err());
        }
    }
}
