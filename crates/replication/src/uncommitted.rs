//! Each key's latest row among a primary's uncommitted entries.
//!
//! An epoch that takes no writes may hold them for hours, so they are [hashed](ebb_protocol::hashed) like a store's.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use ebb_protocol::hashed::{self, hash_row};
use ebb_protocol::log::Effect;
use ebb_protocol::value::Value;
use hashbrown::HashTable;

struct Written {
    /// The index of the entry that wrote the row.
    index: u64,
    row: Effect,
    /// The hash of the key alone. Rows are found by it, so one whose key has changed is still met, and fails its check.
    place: u64,
    hash: u64,
}

impl Written {
    fn checked(&self) -> &Effect {
        hashed::check(hash_row(self.index, &self.row.key, self.row.value.as_ref()) == self.hash);
        &self.row
    }

    fn is_for(&self, place: u64, key: &[u8]) -> bool {
        self.place == place && (self.row.key == key || self.checked().key == key)
    }
}

#[derive(Default)]
pub(crate) struct Uncommitted {
    latest: HashTable<Written>,
    /// Each write's index and place, in order.
    order: VecDeque<(u64, u64)>,
    /// Clients choose the keys, so the hash is keyed.
    hasher: RandomState,
}

impl Uncommitted {
    pub fn add(&mut self, index: u64, rows: impl IntoIterator<Item = Effect>) {
        for row in rows {
            let (place, hash) =
                (self.hasher.hash_one(&row.key[..]), hash_row(index, &row.key, row.value.as_ref()));
            self.order.push_back((index, place));
            let entry = self.latest.entry(place, |it| it.is_for(place, &row.key), |it| it.place);
            entry.insert(Written { index, row, place, hash });
        }
    }

    /// Returns the index of the entry that last wrote the key, and the value. The value is `None` for a deletion.
    pub fn get(&self, key: &[u8]) -> Option<(u64, Option<&Value>)> {
        let place = self.hasher.hash_one(key);
        let written = self.latest.find(place, |it| it.is_for(place, key))?;
        Some((written.index, written.checked().value.as_ref()))
    }

    /// All rows, in an order that differs between processes.
    pub fn rows(&self) -> impl Iterator<Item = &Effect> {
        self.latest.iter().map(Written::checked)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.rows().map(|row| &row.key)
    }

    /// Forgets what the tree now holds.
    pub fn release(&mut self, committed: u64) {
        while let Some((index, place)) = self.order.pop_front_if(|(index, _)| *index <= committed) {
            if let Ok(latest) = self.latest.find_entry(place, |it| (it.index, it.place) == (index, place)) {
                latest.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn changed(change: fn(&mut Effect)) -> Uncommitted {
        let mut rows = Uncommitted::default();
        rows.add(1, [Effect { key: "key".into(), value: Some("1000".into()) }]);
        change(&mut rows.latest.iter_mut().next().unwrap().row);
        rows
    }

    #[test]
    fn a_row_stays_until_its_latest_write_is_committed() {
        let mut rows = changed(|_| {});
        rows.add(2, [Effect { key: "key".into(), value: None }]);
        rows.release(1);
        assert_eq!(rows.get(b"key"), Some((2, None)));
        rows.release(2);
        assert_eq!(rows.get(b"key"), None);
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_value_that_has_changed_is_not_read() {
        changed(|row| row.value = Some("9000".into())).get(b"key");
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_row_whose_key_has_changed_is_not_passed_over() {
        changed(|row| row.key = "kex".into()).get(b"key");
    }
}
