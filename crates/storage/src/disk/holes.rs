//! How far a hole reaches, and which keys inside it can still be read.
//!
//! A bad block hides the older runs' rows of its range too, since it may have replaced any of them. But its table's filter
//! clears most of those keys, so a lookup can read what a scan can't.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};
use ebb_protocol::store::{Place, RowPage};
use lsm_tree::CompressionType;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{Block, BlockHandle, IndexBlock};

use super::direct::open_for_small_reads;
use super::governor::GOVERNOR;
use super::table::{BadTable, Table, TableKey};
use super::tree::{Run, Tree, memtable_rows, newest_rows, newest_value};
use crate::memtable::{self, Row};

fn read_block(file: &File, handle: BlockHandle) -> Option<Block> {
    let mut bytes = vec![0; handle.size() as usize];
    file.read_exact_at(&mut bytes, *handle.offset()).ok()?;
    Block::from_reader(&mut &bytes[..], CompressionType::None).ok()
}

/// The blocks that it lists, each with the first place after it.
fn read_index(file: &File, handle: BlockHandle) -> Option<Vec<(Place, BlockHandle)>> {
    let index = IndexBlock::new(read_block(file, handle)?);
    let listed = index.iter().map(|item| item.materialize(index.as_slice())).map(|listed| {
        let mut key = &listed.end_key()[..];
        ((key.get_u64(), Bytes::from([key, &[0]].concat())), BlockHandle::new(listed.offset(), listed.size()))
    });
    Some(listed.collect())
}

/// A table's data blocks, each with the first place after it. Those under a bad part of the index count as one, with
/// no handle.
type Blocks = Vec<(Place, Option<BlockHandle>)>;

impl Table {
    fn blocks(&self) -> Option<(File, Blocks)> {
        let (table, file) = (self.open().ok()?, open_for_small_reads(&self.path()).ok()?);
        let mut blocks = Vec::new();
        for (end, handle) in read_index(&file, table.regions.tli)? {
            match table.regions.index.map(|_| read_index(&file, handle)) {
                None => blocks.push((end, Some(handle))),
                Some(None) => blocks.push((end, None)),
                Some(Some(part)) => blocks.extend(part.into_iter().map(|(end, handle)| (end, Some(handle)))),
            }
        }
        Some((file, blocks))
    }

    /// The ranks at which a scan of it fails. This reads the whole file.
    pub fn bad_ranks(&self) -> Vec<Range<u64>> {
        let Some((file, blocks)) = self.blocks() else { return Vec::from_iter(Some(0..u64::MAX)) };
        let mut start = 0;
        let bad = |((last, _), handle): (Place, Option<BlockHandle>)| {
            GOVERNOR.wait_for_turn();
            let ranks = std::mem::replace(&mut start, last)..last + 1;
            handle.and_then(|handle| read_block(&file, handle)).is_none().then_some(ranks)
        };
        blocks.into_iter().filter_map(bad).collect()
    }

    fn last_rank(&self) -> Option<u64> {
        Some((&self.open().ok()?.metadata.key_range.max()[..]).get_u64())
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
        let mut ends = self.tables[table].blocks().into_iter().flat_map(|(_, blocks)| blocks).map(|it| it.0);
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
            Row { value: in_memory.unwrap_or_else(|| in_runs().unwrap_or(None)), ..row }
        };
        let rows = newest_rows(sources).take_while(is_inside).map(|row| row.map(look_up));
        let page = memtable::row_page(rows, (self.applied, from), end, max_bytes).ok()?;
        Some(RowPage { next: page.next.clone().or((stop.0 < end).then_some(stop)), ..page })
    }
}
