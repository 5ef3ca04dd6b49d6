//! The entries of one shard's log: recent ones in memory, older ones in spill files.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use ebb_protocol::log::{Effect, Entry};

use super::log::record::EntryView;
use super::table::{BadTable, Table};
use crate::memtable::Row;
use crate::rules::take_bytes;

const ARENA_BYTES: usize = 8 << 10;

/// About what an entry takes in memory, with its place in a memtable.
pub fn cost(entry: &Entry) -> u64 {
    cost_of(entry.effects.iter().map(|effect| (&effect.key[..], effect.value.as_deref())))
}

pub fn view_cost(entry: &EntryView) -> u64 {
    cost_of(entry.effects.iter().copied())
}

fn cost_of<'a>(effects: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> u64 {
    64 + effects.map(|(key, value)| (192 + key.len() + value.map_or(0, <[u8]>::len)) as u64).sum::<u64>()
}

/// A spill file is a table with a row for each entry, ranked by index.
pub fn spill_row(entry: &Entry) -> Row {
    let value = postcard::to_stdvec(entry).expect("memory takes any entry");
    Row { rank: entry.position.index, key: Bytes::new(), value: Some(value.into()) }
}

pub fn last_index(spill: &Table) -> u64 {
    spill.meta.first_rank + spill.meta.rows - 1
}

/// Packs one shard's keys and values together. The caller's own may be slices of far larger buffers, which
/// they would keep alive.
#[derive(Default)]
pub struct Arena(BytesMut);

impl Arena {
    pub fn copy(&mut self, entry: &Entry) -> Entry {
        let effects = entry.effects.iter().map(|effect| self.effect(&effect.key, effect.value.as_deref()));
        Entry { effects: effects.collect(), ..*entry }
    }

    pub fn own(&mut self, view: &EntryView) -> Entry {
        let effects = view.effects.iter().map(|&(key, value)| self.effect(key, value)).collect();
        Entry { position: view.position, effects, proof_nonce: view.proof_nonce }
    }

    fn effect(&mut self, key: &[u8], value: Option<&[u8]>) -> Effect {
        Effect { key: self.bytes(key), value: value.map(|value| self.bytes(value)) }
    }

    fn bytes(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > ARENA_BYTES / 8 {
            return Bytes::copy_from_slice(bytes);
        }
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}

#[derive(Default)]
pub struct Backlog {
    /// Oldest first. They hold only committed entries, and the first may begin below the log's base.
    pub spills: Vec<Arc<Table>>,
    /// The entries after the spills, to the log's end.
    recent: VecDeque<Entry>,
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

    pub fn bytes(&self) -> u64 {
        self.recent_bytes + self.spills.iter().map(|spill| spill.meta.bytes).sum::<u64>()
    }

    pub fn first_recent(&self) -> Option<u64> {
        self.recent.front().map(|entry| entry.position.index)
    }

    /// Adds an entry, in place of any at or after its index.
    pub fn push(&mut self, entry: Entry) {
        while let Some(replaced) = self.recent.pop_back_if(|last| last.position.index >= entry.position.index)
        {
            self.forget(&replaced);
        }
        self.recent_cost += cost(&entry);
        self.recent_bytes += entry.size() as u64;
        self.recent.push_back(entry);
    }

    /// The recent entries at or after `index`.
    pub fn recent_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let skipped = self.first_recent().map_or(0, |first| index.saturating_sub(first));
        self.recent.range(self.recent.len().min(skipped as usize)..)
    }

    pub fn read(&self, from: u64, max_bytes: usize) -> Result<Vec<Entry>, BadTable> {
        let Some(spill) = self.spills.get(self.spills.partition_point(|spill| last_index(spill) < from))
        else {
            return Ok(take_bytes(self.recent_from(from).cloned(), max_bytes, Entry::size));
        };
        let entries = spill.rows_from(from).map(|row| {
            postcard::from_bytes(&row?.value.unwrap_or_default())
                .map_err(|error| spill.bad(io::Error::other(error)))
        });
        take_bytes(entries, max_bytes, |entry| entry.as_ref().map_or(max_bytes, Entry::size))
            .into_iter()
            .collect()
    }

    /// Takes spill files that hold the oldest of the recent entries.
    pub fn add_spills(&mut self, spills: Vec<Arc<Table>>) {
        self.drop_recent(spills.last().map_or(0, |spill| last_index(spill)));
        self.spills.extend(spills);
    }

    pub fn trim_up_to(&mut self, index: u64) {
        self.spills.retain(|spill| last_index(spill) > index);
        self.drop_recent(index);
    }

    fn drop_recent(&mut self, up_to: u64) {
        while let Some(dropped) = self.recent.pop_front_if(|first| first.position.index <= up_to) {
            self.forget(&dropped);
        }
        self.recent.shrink_to(2 * self.recent.len());
    }

    fn forget(&mut self, entry: &Entry) {
        self.recent_cost -= cost(entry);
        self.recent_bytes -= entry.size() as u64;
    }
}
