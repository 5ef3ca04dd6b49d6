//! How far a hole reaches, and which keys inside it can still be read.
//!
//! A bad block hides the older runs' rows of its range too, since it may have replaced any of them. But its table's filter
//! clears most of those keys, so a lookup can read what a scan can't.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use ebb_protocol::store::{Place, RowPage};
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{BlockHandle, IndexBlock};

use super::direct::open_for_small_reads;
use super::governor::GOVERNOR;
use super::table::unindexed::{Blocks, read_block};
use super::table::{BadTable, Table, TableKey};
use super::tree::{Run, Tree, memtable_rows, newest_rows, newest_value};
use crate::memtable;
use crate::row::Row;

/// The blocks that it lists, each with the first place after it.
fn read_index(file: &File, handle: BlockHandle) -> Option<Vec<(Place, BlockHandle)>> {
    let index = IndexBlock::new(read_block(file, handle)?);
    let listed = index.iter().map(|item| item.materialize(index.as_slice())).map(|listed| {
        let mut key = &listed.end_key()[..];
        ((key.get_u64(), Bytes::from([key, &[0]].concat())), BlockHandle::new(listed.offset(), listed.size()))
    });
    Some(listed.collect())
}

impl Table {
    /// Its data blocks by its index. Those under a bad part of that count as one.
    fn indexed_blocks(&self) -> Option<Blocks> {
        let (table, file) = (self.open().ok()?, open_for_small_reads(&self.path()).ok()?);
        let mut blocks = Vec::new();
        for (end, handle) in read_index(&file, table.regions.tli)? {
            match table.regions.index.map(|_| read_index(&file, handle)) {
                None => blocks.push((end, Some(handle))),
                Some(None) => blocks.push((end, None)),
                Some(Some(part)) => blocks.extend(part.into_iter().map(|(end, handle)| (end, Some(handle)))),
            }
        }
        Some(blocks)
    }

    /// As a scan meets them: those of a walk, and then the `indexed` ones.
    fn blocks(&self, indexed: Option<Blocks>) -> Blocks {
        let walked = self.walked().map(Arc::unwrap_or_clone).unwrap_or_default();
        let end = walked.last().map(|(end, _)| end.clone());
        let later = indexed.into_iter().flatten().filter(|(it, _)| end.as_ref().is_none_or(|end| it > end));
        walked.into_iter().chain(later).collect()
    }

    /// The ranks at which a scan of it fails for good. This reads the whole file.
    pub fn bad_ranks(&self) -> Vec<Range<u64>> {
        let (indexed, file) = (self.indexed_blocks(), open_for_small_reads(&self.path()).ok());
        let has_an_end = indexed.is_some();
        if indexed.as_ref().is_none_or(|blocks| blocks.iter().any(|(_, handle)| handle.is_none())) {
            self.index_by_walking();
            // It is written again as soon as the disk allows, so nothing in it may be given up.
            if self.has_every_row() {
                return Vec::new();
            }
        } else {
            self.set_walked(None);
        }
        let mut start = 0;
        let bad = |((last, _), handle): (Place, Option<BlockHandle>)| {
            GOVERNOR.wait_for_turn();
            let ranks = std::mem::replace(&mut start, last)..last + 1;
            file.as_ref()
                .zip(handle)
                .and_then(|(file, handle)| read_block(file, handle))
                .is_none()
                .then_some(ranks)
        };
        let mut ranks = Vec::from_iter(self.blocks(indexed).into_iter().filter_map(bad));
        ranks.extend((!has_an_end).then_some(start..u64::MAX));
        ranks
    }

    fn last_rank(&self) -> Option<u64> {
        self.open().ok().and_then(|_| self.known_last_rank())
    }
}

impl Run {
    /// The ranks at which a scan of the run reads this table first.
    pub fn ranks_of(&self, table: usize) -> Range<u64> {
        let before = self.tables[..table].last();
        let start = before.map_or(0, |before| before.last_rank().unwrap_or(before.meta.first_rank));
        start..self.tables.get(table + 1).map_or(u64::MAX, |next| next.meta.first_rank)
    }

    /// The first place after the part of the table that has failed at `from`.
    fn end_of_hole(&self, bad: &BadTable, from: &Place) -> Place {
        let table = self.tables.iter().position(|it| it.meta.number == bad.number).expect("it is this run's");
        let blocks = self.tables[table].blocks(self.tables[table].indexed_blocks());
        let mut ends = blocks.into_iter().map(|(end, _)| end);
        ends.find(|end| end > from).unwrap_or_else(|| (self.ranks_of(table).end, Bytes::new()))
    }
}

impl Tree {
    /// The rows that a lookup finds, from a place in a hole up to that hole's end at most.
    pub fn rows_in_hole(&self, from: &Place, end: u64, max_bytes: usize) -> Option<RowPage> {
        let (mut sources, mut ends) = (memtable_rows(&self.memtables, from.0), Vec::new());
        for run in &self.runs {
            let mut rows = run.rows_from(from.0, &from.1).peekable();
            match rows.peek() {
                Some(Err(bad)) => ends.push(run.end_of_hole(bad, from)),
                _ => sources.push(Box::new(rows)),
            }
        }
        let stop = ends.into_iter().min()?;
        let is_inside = |row: &Result<Row, BadTable>| {
            row.as_ref().map_or(true, |row| (row.rank, &row.key) < (stop.0, &stop.1))
        };
        let look_up = |row: Row| {
            let in_memory = self.memtables.iter().find_map(|memtable| memtable.get(row.rank, &row.key));
            let in_runs = || newest_value(self.tables_for(row.rank), &TableKey::new(row.rank, &row.key));
            let value = in_memory.unwrap_or_else(|| in_runs().unwrap_or(None));
            Row::new(row.rank, row.key, value)
        };
        let rows = newest_rows(sources).take_while(is_inside).map(|row| row.map(look_up));
        let page = memtable::row_page(rows, (self.applied, from), end, max_bytes).ok()?;
        Some(RowPage { next: page.next.clone().or((stop.0 < end).then_some(stop)), ..page })
    }
}
