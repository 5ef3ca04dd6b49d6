//! Hashes of a shard's rows, on which two replicas must agree, and which a piece's tables must then give.

mod check;

use std::collections::BTreeMap;

use ebb_protocol::backup::Row;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the stored format, and so is its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The shard's time. Each replica drops expired rows when it likes, so none of them counts.
    millis: u64,
    /// By slot, so that a shard of any size can check its part.
    sums: BTreeMap<u16, u64>,
}

impl Digest {
    pub fn new(millis: u64) -> Self {
        Self { millis, sums: BTreeMap::new() }
    }

    /// Takes each key's newest row, in any order.
    pub fn add(&mut self, slot: u16, row: &Row) {
        self.add_hash(slot, self.hash(row));
    }

    fn hash(&self, row: &Row) -> Option<u64> {
        let value = row.value.as_ref().filter(|it| !it.has_expired(self.millis))?;
        Some(xxh3_64_with_seed(&value.bytes, key_hash(row) ^ value.header.seed()))
    }

    fn add_hash(&mut self, slot: u16, hash: Option<u64>) {
        if let Some(hash) = hash {
            let sum = self.sums.entry(slot).or_default();
            *sum = sum.wrapping_add(hash);
        }
    }
}

fn key_hash(row: &Row) -> u64 {
    xxh3_64_with_seed(&row.key, row.is_token.into())
}

#[cfg(test)]
mod tests {
    use ebb_protocol::value::{Header, Value, ValueType};

    use super::*;

    #[test]
    fn each_type_has_its_own_hash_and_a_strings_is_as_in_earlier_backups() {
        let hashes = ValueType::ALL.map(|value_type| {
            let value =
                Value { header: Header { value_type, deadline: 7.try_into().ok() }, bytes: "v".into() };
            Digest::new(0).hash(&Row { is_token: false, key: "k".into(), value: Some(value) })
        });
        assert_eq!(hashes[0], Some(xxh3_64_with_seed(b"v", xxh3_64_with_seed(b"k", 0) ^ 7)));
        assert_eq!(std::collections::BTreeSet::from(hashes).len(), hashes.len());
    }
}
