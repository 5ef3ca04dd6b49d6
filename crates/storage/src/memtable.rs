//! Keys and values in memory. Writes far outnumber scans, so rows are hashed, and sorted only when asked.

use std::cmp::Reverse;
use std::collections::btree_map::Entry::Occupied;
use std::collections::{BTreeMap, BinaryHeap};

use ebb_protocol::hashed;
use ebb_protocol::store::{KeyPage, Place as RowPlace, RowPage};
use ebb_protocol::value::Value;
use hashbrown::HashTable;

use crate::row::Row;

const ROWS_FETCHED_TOGETHER: usize = 16;

/// How many rows expire in each second, by its last millisecond.
#[derive(Clone, Debug, Default)]
pub struct DeadlineCounts(BTreeMap<u64, u64>);

impl DeadlineCounts {
    fn second_of(row: &Row) -> Option<u64> {
        row.deadline().map(|deadline| (deadline - deadline % 1000).saturating_add(999))
    }

    fn add(&mut self, row: &Row) {
        Self::second_of(row).into_iter().for_each(|second| *self.0.entry(second).or_default() += 1);
    }

    fn remove(&mut self, row: &Row) {
        if let Some(Occupied(mut count)) = Self::second_of(row).map(|second| self.0.entry(second)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    pub fn count_before(&self, millis: u64) -> u64 {
        self.0.range(..millis).map(|(_, count)| count).sum()
    }

    pub fn next_from(&self, millis: u64) -> Option<u64> {
        self.0.range(millis..).next().map(|(second, _)| *second)
    }
}

#[derive(Clone, Copy, Debug)]
struct Place {
    /// The low bits of the rank, which are a hash of the key.
    tag: u32,
    row: u32,
}

impl Place {
    fn hash(tag: u32) -> u64 {
        u64::from(tag) << 32 | u64::from(tag)
    }

    fn is_for(self, rank: u64, key: &[u8], rows: &[Row]) -> bool {
        if self.tag != rank as u32 {
            return false;
        }
        let row = &rows[self.row as usize];
        // Passing over a row whose key has changed would bring back the key's older value.
        if row.key != key {
            row.check();
            hashed::check(self.tag == row.rank as u32);
        }
        row.key == key
    }
}

#[derive(Clone, Debug, Default)]
pub struct Memtable {
    rows: Vec<Row>,
    places: HashTable<Place>,
    /// Of the rows' [terms](Row::term).
    sum: u64,
    /// Of the keys and values held now.
    pub bytes: u64,
    /// Of the users' keys.
    pub deletions: u64,
    /// Keys whose first write here deleted them, so that they must have had an older value.
    pub deleted_older: u64,
    dedup_records: u64,
    pub has_deleted_dedup_records: bool,
    pub deadlines: DeadlineCounts,
}

impl Memtable {
    pub fn within(&self, ranks: &std::ops::Range<u64>) -> Self {
        let mut part = Self::default();
        part.insert(self.gather(|_, row| ranks.contains(&row.rank).then_some(row)).into_iter().cloned());
        part.deleted_older = self.deleted_older * part.rows.len() as u64 / self.rows.len().max(1) as u64;
        part
    }

    pub fn insert(&mut self, rows: impl Iterator<Item = Row>) {
        for row in rows {
            self.sum = self.sum.wrapping_add(row.term());
            self.bytes += row.bytes();
            self.deadlines.add(&row);
            self.has_deleted_dedup_records |= row.value.is_none() && row.is_dedup_record();
            self.deletions += u64::from(row.value.is_none() && !row.is_dedup_record());
            if let Some(place) = self.find(row.rank, &row.key) {
                let old = std::mem::replace(&mut self.rows[place], row);
                self.sum = self.sum.wrapping_sub(old.term());
                self.bytes -= old.bytes();
                self.deadlines.remove(&old);
                self.deletions -= u64::from(old.value.is_none() && !old.is_dedup_record());
            } else {
                let place = Place { tag: row.rank as u32, row: self.rows.len() as u32 };
                self.places.insert_unique(Place::hash(place.tag), place, |place| Place::hash(place.tag));
                self.dedup_records += u64::from(row.is_dedup_record());
                self.deleted_older += u64::from(row.value.is_none() && !row.is_dedup_record());
                self.rows.push(row);
            }
        }
    }

    /// Finding a row takes four reads from memory, each waiting for the last. Those of different rows can overlap, if
    /// nothing is written between them.
    pub fn insert_together(&mut self, rows: &mut Vec<Row>) {
        std::hint::black_box(rows.iter().filter_map(|row| self.find(row.rank, &row.key)).count());
        self.insert(rows.drain(..));
    }

    fn find(&self, rank: u64, key: &[u8]) -> Option<usize> {
        let place =
            self.places.find(Place::hash(rank as u32), |place| place.is_for(rank, key, &self.rows))?;
        Some(place.row as usize)
    }

    /// `Some(None)` if the key was deleted.
    pub fn get(&self, rank: u64, key: &[u8]) -> Option<Option<Value>> {
        let row = &self.rows[self.find(rank, key)?];
        row.check();
        Some(row.value.clone())
    }

    /// Goes through all rows, and makes sure that none is missing or has another rank.
    fn gather<'a, T>(&'a self, pick: impl Fn(usize, &'a Row) -> Option<T>) -> Vec<T> {
        let mut sum = 0u64;
        let rows = self.rows.iter().inspect(|row| sum = sum.wrapping_add(row.term()));
        let picked = rows.enumerate().filter_map(|(place, row)| pick(place, row)).collect();
        hashed::check(sum == self.sum);
        picked
    }

    pub fn check(&self) {
        self.gather(|_, row| Some(row)).into_iter().for_each(Row::check);
    }

    /// One of the rows with this rank. There is hardly ever a second.
    pub fn row_at(&self, rank: u64) -> Option<&Row> {
        let row = |place: &Place| &self.rows[place.row as usize];
        self.places.find(Place::hash(rank as u32), |place| row(place).rank == rank).map(row)
    }

    /// In order. The caller checks each.
    pub fn all_rows(&self) -> impl Iterator<Item = Row> {
        let mut order = self.gather(|_, row| Some((row.rank, row)));
        order.sort_unstable_by_key(|&(rank, row)| (rank, &row.key));
        // A key has a second row only if its place has changed, and then nothing says which row is newer.
        hashed::check(order.is_sorted_by(|(a, first), (b, second)| (a, &first.key) < (b, &second.key)));
        (0..order.len()).map(move |place| {
            // They lie all over memory, and these reads overlap.
            if place % ROWS_FETCHED_TOGETHER == 0 {
                let next = order[place..].iter().take(ROWS_FETCHED_TOGETHER);
                std::hint::black_box(next.fold(0, |seen, (_, row)| seen ^ row.touch()));
            }
            order[place].1.clone()
        })
    }

    /// In order. Only the rows that are taken get sorted. The caller checks each.
    pub fn rows_from(&self, rank: u64) -> impl Iterator<Item = Row> {
        let is_wanted = |row: &Row| row.rank >= rank;
        let mut rows = BinaryHeap::from(
            self.gather(|place, row| is_wanted(row).then_some(Reverse((row.rank, &row.key, place)))),
        );
        std::iter::from_fn(move || rows.pop().map(|Reverse((.., place))| self.rows[place].clone()))
    }

    /// Unchecked, in the order of their first writes.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// As bad memory would.
    pub fn flip_a_bit(&mut self, rank: u64, key: &[u8]) {
        let place = self.find(rank, key).expect("it has the key");
        let value = self.rows[place].value.as_mut().expect("the key has a value");
        value.bytes = [&[value.bytes[0] ^ 1], &value.bytes[1..]].concat().into();
    }

    pub fn live_keys(&self) -> u64 {
        self.rows.len() as u64 - self.deletions - self.dedup_records
    }
}

/// So that a stretch of deleted keys or deduplication records can't make one call slow.
const MAX_DELETIONS_IN_A_PAGE: usize = 10_000;
/// Nor can large values, which are read with their keys.
const MAX_BYTES_FOR_A_PAGE: u64 = 32 << 20;

/// The first page, below the rank `end`, of rows that are in order and name each key once.
pub fn page<E>(rows: impl Iterator<Item = Result<Row, E>>, end: u64, limit: usize) -> Result<KeyPage, E> {
    let mut page = KeyPage::default();
    let mut last_rank = None;
    let (mut deletions, mut bytes) = (0, 0);
    for row in rows {
        let row = row?;
        if row.rank >= end {
            break;
        }
        let is_full = page.keys.len() >= limit.max(1)
            || deletions >= MAX_DELETIONS_IN_A_PAGE
            || bytes >= MAX_BYTES_FOR_A_PAGE;
        if is_full && last_rank != Some(row.rank) {
            page.next_rank = Some(row.rank);
            break;
        }
        last_rank = Some(row.rank);
        bytes += row.bytes();
        match &row.value {
            Some(value) if !row.is_dedup_record() => page.push(row.key, value.header),
            _ => deletions += 1,
        }
    }
    Ok(page)
}

/// The same rows as a page of up to about `max_bytes`. It ends early at an error, and fails only if that comes first.
pub fn row_page<E>(
    rows: impl Iterator<Item = Result<Row, E>>,
    (index, from): (u64, &RowPlace),
    end: u64,
    max_bytes: usize,
) -> Result<RowPage, E> {
    let mut page = RowPage { index, from: from.clone(), rows: Vec::new(), next: None };
    let (mut bytes, mut last) = (0, None);
    // The first place after a row, so that the next page needs nothing of its block.
    let after = |(rank, key): RowPlace| (rank, [&key[..], &[0]].concat().into());
    for row in rows {
        let row = match row {
            Ok(row) if (row.rank, &row.key) < (from.0, &from.1) => continue,
            Ok(row) if row.rank >= end => break,
            Ok(row) if last.is_none() || bytes < max_bytes => row,
            Err(error) if last.is_none() => return Err(error),
            _ => return Ok(RowPage { next: last.map(after), ..page }),
        };
        bytes += size_of::<Row>() + row.bytes() as usize;
        last = Some((row.rank, row.key.clone()));
        page.rows.extend(row.value.map(|value| ((row.rank, row.key), value)));
    }
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_scan_does_not_pass_over_a_row_whose_rank_has_changed() {
        let mut memtable = Memtable::default();
        memtable.insert([Row::new(9, "key".into(), None)].into_iter());
        memtable.rows[0].rank ^= 8;
        memtable.rows_from(5).count();
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_lookup_does_not_pass_over_a_place_that_leads_to_another_row() {
        let mut memtable = Memtable::default();
        memtable.insert([Row::new(8, "other".into(), None), Row::new(9, "key".into(), None)].into_iter());
        memtable.places.iter_mut().for_each(|place| place.row = 0);
        memtable.get(9, b"key");
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_flush_does_not_choose_between_two_rows_of_a_key_whose_place_has_changed() {
        let mut memtable = Memtable::default();
        memtable.insert([Row::new(9, "key".into(), Some("value".into()))].into_iter());
        memtable.places.iter_mut().for_each(|place| place.tag ^= 1);
        memtable.insert([Row::new(9, "key".into(), None)].into_iter());
        memtable.all_rows().count();
    }
}
