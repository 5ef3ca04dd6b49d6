//! The names that clients give their writes with `ONCE`, and where a shard keeps them. Part of the stored format.
//!
//! A token's row is hidden like a deduplication record's. All of a slot's lie together at its start, so that a primary
//! can go through them without reading the slot's keys.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::slots::{first_rank, rank_of};

/// One key of a slot in 4,096 has its rank among the tokens.
const RANK_BITS: u32 = 26;
pub(crate) const KEY_BYTES: usize = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    pub slot: u16,
    /// A hash of the client's key and token.
    pub name: [u8; 16],
}

impl Token {
    /// Stands for all of the slot's that a recovery has given up.
    pub fn of_a_loss(slot: u16) -> Self {
        Self { slot, name: *b"tokens were lost" }
    }

    pub fn from_key(key: &[u8]) -> Option<Self> {
        let (slot, name) = key.split_first_chunk()?;
        Some(Self { slot: u16::from_be_bytes(*slot), name: name.try_into().ok()? })
    }

    pub fn key(&self) -> Bytes {
        Bytes::copy_from_slice(&self.key_bytes())
    }

    fn key_bytes(&self) -> [u8; KEY_BYTES] {
        let mut key = [0; KEY_BYTES];
        key[..2].copy_from_slice(&self.slot.to_be_bytes());
        key[2..].copy_from_slice(&self.name);
        key
    }

    /// Its hash is the inverse of the one in [`rank_of`], so a user's key with the same bytes is another row.
    pub fn rank(&self) -> u64 {
        first_rank(self.slot) | (!rank_of(&self.key_bytes()) & ((1 << RANK_BITS) - 1))
    }

    pub fn ranks(slot: u16) -> Range<u64> {
        first_rank(slot)..first_rank(slot) + (1 << RANK_BITS)
    }
}
