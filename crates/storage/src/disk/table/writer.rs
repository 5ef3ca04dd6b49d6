//! Writes tables.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ebb_protocol::format::Feature;
use lsm_tree::CompressionType;
use xxhash_rust::xxh3::Xxh3Default;

use super::footer::Tail;
use super::label::{Cover, Label};
use super::meta::TableMeta;
use super::{BLOCK_BYTES, LARGE_VALUE_BYTES, RANK_BYTES, Table, TableCache, parity, to_io, to_item};
use crate::disk::block::invalid;
use crate::disk::expiry::Sampler;
use crate::disk::volume::{Volume, WRITE_BEHIND_BYTES, write_behind};
use crate::row::Row;

/// A table's index and filter stay in memory until it is finished, so it ends once they are about this large.
const MAX_INDEX_BYTES: usize = 6 << 20;
/// The index repeats each block's last key. So a block is *stretched* past a row unless it is this many times as long as
/// the row's key, and mostly ends with a short one.
const BLOCK_BYTES_PER_KEY_BYTE: usize = 8;
/// The most that `lsm-tree` allows, so that only this writer ends blocks.
const ENDLESS_BLOCK_BYTES: u32 = 4 << 20;
/// What the index takes for a block, besides the key.
const HANDLE_BYTES: usize = 24;

/// Writes sorted rows as tables of bounded size, never splitting one rank.
pub struct TableWriter {
    table_cache: Arc<TableCache>,
    finished: Vec<Arc<Table>>,
    current: Option<Unfinished>,
    boundary: Option<u64>,
    has_filled_a_table: bool,
    cover: Option<Cover>,
    /// Where the ranks of the last finished table end.
    covered: Option<u64>,
    progress: Progress,
}

/// A writer's part of its volume's unfinished bytes.
struct Progress {
    volume: Arc<Volume>,
    bytes: u64,
}

impl Progress {
    fn set(&mut self, bytes: u64) {
        let more = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.volume.unfinished_bytes.fetch_add(more, Ordering::Relaxed);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.set(0);
    }
}

struct Unfinished {
    writer: lsm_tree::table::Writer,
    /// The latest row. Whether it ends its block depends on the next.
    held: Option<Row>,
    /// Of the block's rows before that one.
    block_bytes: usize,
    blocks: usize,
    is_in_long_run: bool,
    file: File,
    table: Table,
    last_rank: u64,
    written_behind: u64,
    index_bytes: usize,
    filter_bytes: usize,
    deadlines: Sampler,
}

impl TableWriter {
    pub fn new(table_cache: &Arc<TableCache>) -> Self {
        Self {
            table_cache: table_cache.clone(),
            finished: Vec::new(),
            current: None,
            boundary: None,
            has_filled_a_table: false,
            cover: None,
            covered: None,
            progress: Progress { volume: table_cache.volume.clone(), bytes: 0 },
        }
    }

    /// Starts a new table at this rank.
    pub fn divided_at(self, boundary: Option<u64>) -> Self {
        Self { boundary, ..self }
    }

    /// What all its tables cover together. Those that are finished from now on say which part is theirs.
    pub fn covering(self, cover: Option<Cover>) -> Self {
        Self { cover, ..self }
    }

    pub fn push(&mut self, row: Row) -> io::Result<()> {
        let is_full = |open: &Unfinished| {
            open.table.meta.bytes >= self.table_cache.table_bytes
                || open.index_bytes + open.filter_bytes >= MAX_INDEX_BYTES
        };
        if self.current.as_ref().is_some_and(|open| is_full(open) && open.last_rank != row.rank) {
            self.has_filled_a_table = true;
            self.finish_table(Some(row.rank))?;
        }
        let crossed = self.boundary.take_if(|boundary| row.rank >= *boundary);
        if crossed.is_some() {
            self.finish_table(crossed)?;
        }
        if self.current.as_ref().is_some_and(|open| open.ends_block_before(&row)) {
            self.current = self.current.take().map(Unfinished::end_block).transpose()?;
        }
        let open = match &mut self.current {
            Some(open) => open,
            none => none.insert(Unfinished::start(&self.table_cache, &row, self.has_filled_a_table)?),
        };
        // The table before it is taken to reach this far.
        open.table.meta.first_rank = crossed.unwrap_or(open.table.meta.first_rank);
        open.filter_bytes += 1;
        open.deadlines.add(&row);
        let meta = &mut open.table.meta;
        if !row.is_dedup_record() {
            meta.rows += 1;
            meta.deletions += u64::from(row.value.is_none());
        }
        meta.bytes += RANK_BYTES as u64 + row.bytes();
        open.last_rank = row.rank;
        if let Some(previous) = open.held.replace(row) {
            open.block_bytes += stored_bytes(&previous);
            open.writer.write(to_item(previous, false)).map_err(to_io)?;
        }
        if meta.bytes >= open.written_behind + WRITE_BEHIND_BYTES {
            open.written_behind = meta.bytes;
            let finished_bytes: u64 = self.finished.iter().map(|table| table.meta.bytes).sum();
            self.progress.set(finished_bytes + open.file.metadata()?.len());
            write_behind(&open.file)?;
        }
        Ok(())
    }

    /// If there are any tables, they and the whole folder have been synced, and they have been read back.
    pub fn finish(mut self) -> io::Result<Vec<Arc<Table>>> {
        self.finish_table(None)?;
        Ok(self.finished)
    }

    /// `next_rank` is where the next table begins.
    fn finish_table(&mut self, next_rank: Option<u64>) -> io::Result<()> {
        if let Some(open) = self.current.take() {
            let Unfinished { writer, file, mut table, deadlines, .. } = open.end_block()?;
            table.meta.deadlines = deadlines.finish();
            let (_, written) = writer.finish().map_err(to_io)?.expect("a table is started for a row");
            let label = self.label(table.meta, next_rank).map(|label| label.encode()).unwrap_or_default();
            let found = add_parity(&file, &label, written.into_u128(), &mut table.meta)?;
            table.is_outdated = false.into();
            // Either the file is damaged already, and no scrub would ever notice, or the writer's checksum is
            // wrong: after a short write it has taken in some bytes twice. The blocks' checksums tell which.
            if found != written.into_u128() {
                table.verify_blocks().map_err(|bad| invalid(bad.cause))?;
            }
            table.verify_new().map_err(|bad| invalid(bad.cause))?;
            self.finished.push(Arc::new(table));
        }
        Ok(())
    }

    fn label(&mut self, meta: TableMeta, next_rank: Option<u64>) -> Option<Label> {
        let start = std::mem::replace(&mut self.covered, next_rank);
        let all = self.cover.clone().filter(|_| self.table_cache.features.has(Feature::TablesNameEntries))?;
        let ranks = start.unwrap_or(all.ranks.start)..next_rank.unwrap_or(all.ranks.end);
        Some(Label { cover: Cover { ranks, ..all }, meta: TableMeta { number: 0, bytes: 0, ..meta } })
    }
}

/// Finishes and syncs what `lsm-tree` has written. Returns the checksum of that part, as the parity was computed from it.
fn add_parity(file: &File, label: &[u8], hash: u128, meta: &mut TableMeta) -> io::Result<u128> {
    let written = file.metadata()?.len();
    let footer = Tail::read(file, written)?.padded_footer(written, label, hash);
    file.write_all_at(&footer, written)?;
    let (mut hasher, mut unhashed) = (Xxh3Default::new(), written as usize);
    let (parity, checksum) = parity::encode(file, |piece| {
        hasher.update(&piece[..piece.len().min(unhashed)]);
        unhashed = unhashed.saturating_sub(piece.len());
    })?;
    let body_bytes = written + footer.len() as u64;
    file.write_all_at(&parity, body_bytes)?;
    file.sync_all()?;
    (meta.bytes, meta.checksum) = (body_bytes + parity.len() as u64, checksum);
    meta.tail_checksum = Tail::read(file, meta.bytes)?.checksum();
    Ok(hasher.digest128())
}

pub(super) fn stored_bytes(row: &Row) -> usize {
    RANK_BYTES + row.bytes() as usize
}

fn is_large(row: &Row) -> bool {
    row.value.as_ref().is_some_and(|value| value.size() >= LARGE_VALUE_BYTES)
}

impl Unfinished {
    fn ends_block_before(&self, next: &Row) -> bool {
        self.held.as_ref().is_some_and(|last| {
            let least = BLOCK_BYTES.max(last.key.len() * BLOCK_BYTES_PER_KEY_BYTE);
            // The short rows are then read without it.
            let precedes_a_long_key = least == BLOCK_BYTES && next.key.len() >= BLOCK_BYTES;
            is_large(last)
                || is_large(next)
                || precedes_a_long_key
                || self.block_bytes + stored_bytes(last) >= least
        })
    }

    /// `lsm-tree` ends a block only after a row that fills it.
    fn end_block(mut self) -> io::Result<Self> {
        if let Some(last) = self.held.take() {
            (self.blocks, self.index_bytes) =
                (self.blocks + 1, self.index_bytes + last.key.len() + HANDLE_BYTES);
            let is_stretched = std::mem::take(&mut self.block_bytes) >= BLOCK_BYTES;
            let part_bytes = self.index_part_bytes();
            self.writer = self.writer.use_meta_partition_size(part_bytes).use_data_block_size(0);
            self.writer.write(to_item(last, is_stretched)).map_err(to_io)?;
            self.writer = self.writer.use_data_block_size(ENDLESS_BLOCK_BYTES);
        }
        Ok(self)
    }

    /// An open table keeps a key in memory for each part of its index and filter. So the parts are larger in a
    /// run of several tables, and if the index has long keys.
    fn index_part_bytes(&self) -> u32 {
        let mean_key_bytes = self.index_bytes / self.blocks - HANDLE_BYTES;
        let blocks = (1 + mean_key_bytes / 128) * if self.is_in_long_run { 4 } else { 1 };
        (blocks.min(64) * BLOCK_BYTES) as u32
    }

    fn start(table_cache: &Arc<TableCache>, first: &Row, is_in_long_run: bool) -> io::Result<Self> {
        let table = Table::new(table_cache, TableMeta { first_rank: first.rank, ..TableMeta::default() });
        let writer = lsm_tree::table::Writer::new(table.path(), 0, 0).map_err(to_io)?;
        let writer = writer.use_partitioned_index().use_partitioned_filter();
        let writer = writer.use_data_block_compression(CompressionType::Lz4);
        let writer = writer.use_data_block_size(ENDLESS_BLOCK_BYTES);
        Ok(Self {
            writer,
            held: None,
            block_bytes: 0,
            blocks: 0,
            is_in_long_run,
            file: File::options().read(true).write(true).open(table.path())?,
            table,
            last_rank: first.rank,
            written_behind: 0,
            index_bytes: 0,
            filter_bytes: 0,
            deadlines: Sampler::default(),
        })
    }
}
