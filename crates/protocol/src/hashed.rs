//! Hashes for what rests in memory between two checksums.
//!
//! A bit that flips there would be served, and then written and copied under a sound checksum. So a row or an entry is
//! hashed while the checksum that it came with still vouches for it, and is checked whenever it is used. A mismatch ends
//! the process, and the next one reads the log again.
//!
//! `twox-hash` uses the widest instructions that the processor has, which halves the time for a block.

use bytes::Bytes;
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::value::Value;

#[track_caller]
pub fn check(is_unchanged: bool) {
    assert!(is_unchanged, "data has changed in memory since its last checksum; test this machine's memory");
}

/// `number` is whatever else belongs to the row, such as its rank. `value` is `None` for a deletion.
pub fn hash_row(number: u64, key: &[u8], value: Option<&Value>) -> u64 {
    let of_value = |value: &Value| XxHash3_64::oneshot(&value.bytes) ^ value.header.seed();
    XxHash3_64::oneshot(key) ^ number ^ value.map_or(0, of_value).rotate_left(32)
}

/// The same as the checksum that a table gives a block.
pub fn hash_block(bytes: &[u8]) -> u128 {
    XxHash3_128::oneshot(bytes)
}

/// Bytes that are checked each time that they are taken.
#[derive(Clone, Debug)]
pub struct HashedBytes {
    bytes: Bytes,
    hash: u64,
}

impl HashedBytes {
    pub fn new(bytes: Bytes) -> Self {
        Self { hash: XxHash3_64::oneshot(&bytes), bytes }
    }

    #[track_caller]
    pub fn checked(&self) -> &Bytes {
        check(XxHash3_64::oneshot(&self.bytes) == self.hash);
        &self.bytes
    }

    /// The bytes without a check. Use it only for their size, or if they have just been hashed or checked.
    pub fn unchecked(&self) -> &Bytes {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::value::{Header, ValueType};

    #[test]
    fn every_part_of_a_row_changes_its_hash() {
        let value = |bytes: &'static str, deadline: u64| Value::new(bytes.into(), deadline.try_into().ok());
        let header = Header { value_type: ValueType::Hash, deadline: None };
        let hashes = [
            hash_row(1, b"key", Some(&Value { header, ..value("a", 0) })),
            hash_row(1, b"key", Some(&value("a", 0))),
            hash_row(2, b"key", Some(&value("a", 0))),
            hash_row(1, b"kex", Some(&value("a", 0))),
            hash_row(1, b"key", Some(&value("b", 0))),
            hash_row(1, b"key", Some(&value("a", 1))),
            hash_row(1, b"key", Some(&value("", 0))),
            hash_row(1, b"key", None),
        ];
        assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
    }
}
