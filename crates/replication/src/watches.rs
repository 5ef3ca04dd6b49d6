//! The versions of the keys that clients watch, in all the shards that a member leads.
//!
//! A key gets a new version when it is watched and has none, and loses it when it is written. So forgetting one can abort a
//! transaction but never let one pass, and nothing needs to be stored, or told of a client that has gone.

use std::collections::HashMap;

use ebb_protocol::BootId;
use ebb_protocol::guard::Guard;
use ebb_protocol::slots::rank_of;

/// A version lasts at least until this many other keys have been watched, and not written.
const GENERATION_KEYS: usize = 100_000;

pub(crate) struct Watches {
    /// Counts of versions by the keys' ranks, the latest generation first. Clients choose the keys, so the hash is keyed.
    generations: [HashMap<u64, u64>; 2],
    count: u64,
    /// Far from that of any other process.
    first_version: u64,
}

impl Watches {
    pub fn new(boot: BootId) -> Self {
        Self {
            generations: Default::default(),
            count: 0,
            first_version: boot.0.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        }
    }

    /// How many versions have been given out.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The first `stale` versions are void, since another member may have led the shard after them.
    pub fn version(&mut self, key: &[u8], stale: u64) -> u64 {
        let (rank, [latest, older]) = (rank_of(key), &mut self.generations);
        let known = latest.get(&rank).copied().or_else(|| older.remove(&rank));
        let count = known.filter(|count| *count > stale || !Guard::WatchesEndWithTheLead.holds());
        self.count += u64::from(count.is_none());
        if latest.len() >= GENERATION_KEYS {
            *older = std::mem::take(latest);
        }
        let count = count.unwrap_or(self.count);
        latest.insert(rank, count);
        self.first_version.wrapping_add(count)
    }

    pub fn note_write(&mut self, key: &[u8]) {
        for generation in self.generations.iter_mut().filter(|generation| !generation.is_empty()) {
            generation.remove(&rank_of(key));
        }
    }
}
