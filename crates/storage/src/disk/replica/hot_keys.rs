//! The keys that clients have lately read from a replica. A new copy reads them ahead, so that it doesn't begin cold.

use std::collections::HashSet;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::slots::rank_of;

use crate::disk::table::TableKey;
use crate::disk::tree::{Tree, newest_value};
use crate::disk::volume::spawn;
use crate::disk::{DiskCopy, DiskStore};

/// Shared out among a store's replicas. Only primaries and new copies use their part.
const MOST_KEYS: usize = 1 << 16;
const LONGEST_KEY_BYTES: usize = 256;
/// Of values, for one copy.
const MOST_WARMED_BYTES: usize = 32 << 20;

/// Two generations. A key that is read in neither is forgotten.
#[derive(Default)]
pub struct HotKeys {
    newer: HashSet<Box<[u8]>>,
    older: HashSet<Box<[u8]>>,
}

impl HotKeys {
    fn note(&mut self, key: &[u8], most: usize) {
        if key.len() > LONGEST_KEY_BYTES || self.newer.contains(key) {
            return;
        }
        if self.newer.len() >= most / 2 {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(self.older.take(key).unwrap_or_else(|| key.into()));
    }
}

impl DiskStore {
    pub(in crate::disk) fn note_read(&self, shard: ShardId, key: &[u8]) {
        if let Some(replica) = self.replicas.get(&shard) {
            replica.hot_keys.borrow_mut().note(key, MOST_KEYS / self.replicas.len());
        }
    }

    pub fn hot_keys(&self, shard: ShardId) -> Vec<Bytes> {
        let Some(keys) = self.replicas.get(&shard).map(|it| it.hot_keys.borrow()) else { return Vec::new() };
        keys.newer.iter().chain(&keys.older).map(|key| Bytes::copy_from_slice(key)).collect()
    }

    /// Reads the keys from the copy, on another thread. They are kept for later copies too, whose sources may have gone.
    pub fn warm(&self, copy: &DiskCopy, keys: HashSet<Bytes>) {
        keys.iter().for_each(|key| self.note_read(copy.shard, key));
        let tree = Tree::new(copy.runs.clone(), copy.position.index);
        let size = move |key: Bytes| {
            let rank = rank_of(&key);
            // Damage is left to the reads that need the row.
            let value = newest_value(tree.tables_for(rank), &TableKey::new(rank, &key)).ok().flatten();
            value.map_or(0, |it| it.size())
        };
        spawn("ebb-warm", move || {
            keys.into_iter().map(size).try_fold(MOST_WARMED_BYTES, usize::checked_sub);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_is_read_often_outlasts_any_number_of_others() {
        let mut keys = HotKeys::default();
        for number in 0..1000u32 {
            keys.note(&number.to_le_bytes(), 20);
            if number % 8 == 0 {
                keys.note(b"hot", 20);
            }
            assert!(keys.newer.contains(&b"hot"[..]) || keys.older.contains(&b"hot"[..]));
            assert!(keys.newer.len() + keys.older.len() <= 20);
        }
    }
}
