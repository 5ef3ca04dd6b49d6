//! A Bloom filter as it rests in the block cache: its bytes, and then a sum for each piece of them.
//!
//! A bit that is cleared there would hide a row, and show an older value. Nearly every lookup gets a no from most of the
//! filters that it asks, and a no rests only on the header and one bit. So only their pieces are checked.

use std::io;

use ebb_protocol::hashed;
use lsm_tree::table::Block;
use lsm_tree::table::filter::standard_bloom::StandardBloomFilterReader;

use super::to_io;

const PIECE_BYTES: usize = 128;
const SUM_BYTES: usize = 4;
/// The header ends with the count of bits and the count of probes, in 8 bytes each.
const HEADER_BYTES: usize = 22;

fn sum(piece: &[u8]) -> [u8; SUM_BYTES] {
    (hashed::hash_block(piece) as u32).to_le_bytes()
}

/// `block` has just been read under its checksum.
pub fn with_sums(mut block: Block) -> Block {
    let mut bytes = Vec::with_capacity(block.data.len() + block.data.len().div_ceil(PIECE_BYTES) * SUM_BYTES);
    bytes.extend_from_slice(&block.data);
    block.data.chunks(PIECE_BYTES).for_each(|piece| bytes.extend_from_slice(&sum(piece)));
    // The cache weighs a block by this.
    block.header.uncompressed_length = bytes.len() as u32;
    Block { data: bytes.into(), ..block }
}

/// `cached` comes from [`with_sums`].
pub fn may_have(cached: &[u8], hash: u64) -> io::Result<bool> {
    let pieces = cached.len().div_ceil(PIECE_BYTES + SUM_BYTES);
    let (filter, sums) = cached.split_at(cached.len() - pieces * SUM_BYTES);
    let is_sound = |offset: usize| {
        let place = offset / PIECE_BYTES;
        filter.chunks(PIECE_BYTES).nth(place).is_none_or(|it| sum(it) == sums.as_chunks().0[place])
    };
    hashed::check(is_sound(0));
    if StandardBloomFilterReader::new(filter).map_err(to_io)?.contains_hash(hash) {
        return Ok(true);
    }
    hashed::check(byte_that_denies(filter, hash).is_some_and(is_sound));
    Ok(false)
}

/// The offset of the first of a key's bits that is clear. `lsm-tree` probes in this order, but doesn't say where it stopped.
fn byte_that_denies(filter: &[u8], mut hash: u64) -> Option<usize> {
    let number = |end: usize| Some(u64::from_le_bytes(*filter[..end].last_chunk()?));
    let (bits, probes) = (number(HEADER_BYTES - 8)?, number(HEADER_BYTES)?);
    let mut stride = (hash >> 32).wrapping_mul(0x517c_c1b7_2722_0a95);
    for probe in 1..=probes {
        let bit = (hash % bits) as usize;
        let offset = HEADER_BYTES + bit / 8;
        if filter[offset] & (0x80 >> (bit % 8)) == 0 {
            return Some(offset);
        }
        (hash, stride) = (hash.wrapping_add(stride), stride.wrapping_mul(probe));
    }
    None
}

#[cfg(test)]
mod tests {
    use lsm_tree::Checksum;
    use lsm_tree::table::block::{BlockType, Header};
    use lsm_tree::table::filter::standard_bloom::Builder;

    use super::*;

    fn hashes(keys: std::ops::Range<u32>) -> impl Iterator<Item = u64> {
        keys.map(|key| Builder::get_hash(&key.to_le_bytes()))
    }

    /// A filter of the keys below this one, as stored and as cached.
    fn filter_of(keys: u32) -> (Vec<u8>, Vec<u8>) {
        let mut builder = Builder::with_bpk(keys as usize, 10.0);
        hashes(0..keys).for_each(|hash| builder.set_with_hash(hash));
        let (stored, checksum) = (builder.build(), Checksum::from_raw(0));
        let header =
            Header { block_type: BlockType::Filter, checksum, data_length: 0, uncompressed_length: 0 };
        (stored.clone(), with_sums(Block { header, data: stored.into() }).data.to_vec())
    }

    #[test]
    fn a_sound_filter_of_any_length_answers_as_it_does_without_sums() {
        for keys in 1..330 {
            let (stored, cached) = filter_of(keys);
            let plain = StandardBloomFilterReader::new(&stored).unwrap();
            assert!(
                hashes(0..1000).all(|hash| may_have(&cached, hash).unwrap() == plain.contains_hash(hash))
            );
        }
    }

    #[test]
    fn no_flipped_bit_hides_a_key() {
        let (_, mut cached) = filter_of(200);
        for bit in 0..8 * cached.len() {
            cached[bit / 8] ^= 1 << (bit % 8);
            match std::panic::catch_unwind(|| hashes(0..200).all(|hash| may_have(&cached, hash).unwrap())) {
                Ok(has_all) => assert!(has_all, "bit {bit} hides a key"),
                Err(panic) => assert!(panic.downcast_ref::<&str>().unwrap().contains("changed in memory")),
            }
            cached[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
