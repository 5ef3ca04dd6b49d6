//! The entries of one shard's log: recent ones in memory, older ones in spill files.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::entry::{Arena, StoredEntry};
use super::table::{BadTable, Table};
use crate::row::Row;
use crate::rules::take_bytes;

/// A spill file is a table with a row for each entry, ranked by index.
pub fn spill_row(entry: StoredEntry) -> Row {
    Row::new(entry.head().position.index, Bytes::new(), Some(entry.encoded().clone().into()))
}

pub fn spilled_entry(row: Row) -> StoredEntry {
    row.check();
    StoredEntry::new(row.value.unwrap_or_default().bytes)
}

pub fn last_index(spill: &Table) -> u64 {
    spill.meta.first_rank + spill.meta.rows - 1
}

pub fn read_spill(spill: &Table, from: u64, max_bytes: usize) -> Result<Vec<StoredEntry>, BadTable> {
    let entries = spill.rows_from(from, &[]).map(|row| row.map(spilled_entry));
    take_bytes(entries, max_bytes, |entry| entry.as_ref().map_or(max_bytes, StoredEntry::len))
        .into_iter()
        .collect()
}

/// A recent entry, with what must be known to drop it without reading it.
struct Recent {
    entry: StoredEntry,
    cost: u64,
}

#[derive(Default)]
pub struct Backlog {
    /// Oldest first. They hold only committed entries, and the first may begin below the log's base.
    pub spills: Vec<Arc<Table>>,
    /// The entries after the spills, to the log's end.
    recent: VecDeque<Recent>,
    /// The index after the last recent entry's.
    end: u64,
    recent_cost: u64,
    recent_bytes: u64,
    pub arena: Arena,
}

impl Backlog {
    pub fn new(spills: Vec<Arc<Table>>) -> Self {
        Self { spills, ..Self::default() }
    }

    pub fn memory(&self) -> u64 {
        self.recent_cost
    }

    /// The part of that which the entries after `index` take.
    pub fn memory_after(&self, index: u64) -> u64 {
        match self.place(index + 1) {
            0 => self.recent_cost,
            place => self.recent.range(place..).map(|recent| recent.cost).sum(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.recent_bytes + self.spills.iter().map(|spill| spill.meta.bytes).sum::<u64>()
    }

    pub fn first_recent(&self) -> Option<u64> {
        (!self.recent.is_empty()).then(|| self.end - self.recent.len() as u64)
    }

    /// Whether the entries from `index` on are all in memory.
    pub fn is_recent(&self, index: u64) -> bool {
        self.spills.last().is_none_or(|spill| last_index(spill) < index)
    }

    pub fn reserve(&mut self, entries: usize) {
        self.recent.reserve(entries);
    }

    /// Adds an entry, in place of any at or after its index. Returns its cost.
    pub fn push(&mut self, entry: StoredEntry) -> u64 {
        let head = entry.head();
        if head.position.index < self.end {
            self.drop_recent(self.place(head.position.index)..self.recent.len());
        }
        self.end = head.position.index + 1;
        self.recent_cost += head.cost;
        self.recent_bytes += entry.len() as u64;
        self.recent.push_back(Recent { entry, cost: head.cost });
        head.cost
    }

    /// The recent entries after `after`, up to and including `up_to`.
    pub fn recent(&self, after: u64, up_to: u64) -> impl Iterator<Item = &StoredEntry> {
        let places = self.place(after + 1)..self.place(up_to.max(after).saturating_add(1));
        self.recent.range(places).map(|recent| &recent.entry)
    }

    pub fn spill_with(&self, index: u64) -> Option<&Arc<Table>> {
        self.spills.get(self.spills.partition_point(|spill| last_index(spill) < index))
    }

    pub fn read_recent(&self, from: u64, max_bytes: usize) -> Vec<StoredEntry> {
        take_bytes(self.recent(from - 1, u64::MAX).cloned(), max_bytes, StoredEntry::len)
    }

    /// Takes spill files that hold the oldest of the recent entries.
    pub fn add_spills(&mut self, spills: Vec<Arc<Table>>) {
        self.drop_recent(0..spills.last().map_or(0, |spill| self.place(last_index(spill) + 1)));
        self.spills.extend(spills);
    }

    pub fn trim_up_to(&mut self, index: u64) {
        self.spills.retain(|spill| last_index(spill) > index);
        self.drop_recent(0..self.place(index + 1));
        self.recent.shrink_to(4 * self.recent.len());
    }

    /// How many recent entries come before `index`.
    fn place(&self, index: u64) -> usize {
        self.recent.len().saturating_sub(self.end.saturating_sub(index) as usize)
    }

    fn drop_recent(&mut self, places: std::ops::Range<usize>) {
        for dropped in self.recent.drain(places) {
            self.recent_cost -= dropped.cost;
            self.recent_bytes -= dropped.entry.len() as u64;
        }
        if self.recent.is_empty() {
            self.arena = Arena::default();
        }
    }
}
