//! From keys to Redis Cluster slots to shards, and the order of keys inside a shard.

use std::ops::RangeInclusive;

use crate::ShardId;

pub const SLOTS: usize = 16_384;
pub const MAX_KEY_BYTES: usize = 16 << 10;
pub const MAX_VALUE_BYTES: usize = 8 << 20;

/// With the slot's 14 bits, a rank stays exact in clients that hold cursors as doubles.
const RANK_HASH_BITS: u32 = 38;

/// The key's slot, honouring `{hash tags}`.
pub fn slot_of(key: &[u8]) -> u16 {
    crc16::State::<crc16::XMODEM>::calculate(hash_tag(key).unwrap_or(key)) % SLOTS as u16
}

pub fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let after_brace = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &after_brace[..after_brace.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}

/// The slot's shard, among shards that have never split. [`slots_of`] assumes the same.
pub fn shard_of(slot: u16, shard_count: usize) -> ShardId {
    ShardId((usize::from(slot) * shard_count / SLOTS) as u16)
}

pub fn slots_of(shard: ShardId, shard_count: usize) -> RangeInclusive<u16> {
    let first_slot = |shard: usize| (shard * SLOTS).div_ceil(shard_count) as u16;
    first_slot(shard.0.into())..=first_slot(usize::from(shard.0) + 1) - 1
}

/// A key's place in scan order: its slot, then a hash. Trees sort by it, so a `SCAN` cursor is a rank
/// and needs no state on the server. Part of the stored format.
pub fn rank_of(key: &[u8]) -> u64 {
    first_rank(slot_of(key)) | xxhash_rust::xxh3::xxh3_64(key) >> (64 - RANK_HASH_BITS)
}

pub fn first_rank(slot: u16) -> u64 {
    u64::from(slot) << RANK_HASH_BITS
}

/// `None` for a number past the last rank.
pub fn slot_of_rank(rank: u64) -> Option<u16> {
    u16::try_from(rank >> RANK_HASH_BITS).ok().filter(|&slot| usize::from(slot) < SLOTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_match_redis() {
        assert_eq!(slot_of(b"foo"), 12182);
        assert_eq!(slot_of(b"{foo}bar"), 12182);
        assert_eq!(slot_of(b"foo{{bar}}zap"), slot_of(b"{bar"));
        assert_ne!(slot_of(b"foo{}{bar}"), slot_of(b"bar"));
    }

    #[test]
    fn shards_partition_the_slots() {
        for shard_count in [1, 3, 100, 1024, 5000, SLOTS] {
            let mut next_slot = 0;
            for shard in (0..shard_count as u16).map(ShardId) {
                for slot in slots_of(shard, shard_count) {
                    assert_eq!((slot, shard_of(slot, shard_count)), (next_slot, shard));
                    next_slot += 1;
                }
            }
            assert_eq!(usize::from(next_slot), SLOTS);
        }
    }
}
