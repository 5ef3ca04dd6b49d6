//! A row in memory, with the [hash](ebb_protocol::hashed) that shows whether it has changed there.

use bytes::Bytes;
use ebb_protocol::expiry::{ClockRecord, NO_RANK};
use ebb_protocol::hashed;
use ebb_protocol::log::{Entry, dedup_rank};
use ebb_protocol::value::Value;

const CACHE_LINE_BYTES: usize = 64;

/// A key with its value, or with none if it was deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub rank: u64,
    pub key: Bytes,
    pub value: Option<Value>,
    hash: u64,
}

impl Row {
    /// A checksum or another hash must have just vouched for its parts.
    pub fn new(rank: u64, key: Bytes, value: Option<Value>) -> Self {
        Self { hash: hashed::hash_row(rank, &key, value.as_ref()), rank, key, value }
    }

    #[track_caller]
    pub fn check(&self) {
        hashed::check(hashed::hash_row(self.rank, &self.key, self.value.as_ref()) == self.hash);
    }

    /// What it adds to a sum of rows. The rank counts again, so that a sum vouches for ranks without reading any key.
    pub fn term(&self) -> u64 {
        self.hash.wrapping_add(self.rank)
    }

    /// It is stored and copied like any row, but is no key of the users'.
    pub fn is_dedup_record(&self) -> bool {
        dedup_rank(&self.key) == Some(self.rank)
    }

    pub fn deadline(&self) -> Option<u64> {
        Some(self.value.as_ref()?.header.deadline?.get())
    }

    /// One that has expired becomes a deletion, since it may hide an older value.
    pub fn at(self, millis: u64) -> Self {
        if !self.value.as_ref().is_some_and(|value| value.has_expired(millis)) {
            return self;
        }
        self.check();
        Self::new(self.rank, self.key, None)
    }

    /// Brings its start into the processor's cache.
    pub fn touch(&self) -> u8 {
        let value = self.value.as_ref().map_or(&[][..], |value| &value.bytes);
        let first = self.key.first().copied().unwrap_or(0);
        value.iter().step_by(CACHE_LINE_BYTES).take(5).fold(first, |seen, byte| seen ^ byte)
    }

    pub fn bytes(&self) -> u64 {
        (self.key.len() + self.value.as_ref().map_or(0, Value::size)) as u64
    }
}

/// A record of the shard's clock goes to `clock` instead.
pub fn rows_of(entry: &Entry, clock: &mut Option<ClockRecord>) -> impl Iterator<Item = Row> {
    entry.rows().filter_map(move |(rank, row)| {
        if rank == NO_RANK {
            ClockRecord::advance(clock, &row);
            return None;
        }
        Some(Row::new(rank, row.key, row.value))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_row_does_not_expire_by_a_deadline_that_has_changed() {
        let value = |deadline: u64| Some(Value::new("value".into(), deadline.try_into().ok()));
        Row { value: value(1), ..Row::new(9, "key".into(), value(9)) }.at(5);
    }
}
