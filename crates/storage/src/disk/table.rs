//! Immutable files of sorted rows, in `lsm-tree`'s table format. Each is opened when it is first read.
//!
//! A table has uncompressed blocks with a checksum each, a two-level index and Bloom filters. A key is stored after
//! its 8-byte big-endian rank (slot, then hash), which is the order of `SCAN`. A *spill file* is a table of encoded
//! entries, ranked by index.

pub mod unindexed;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use ebb_protocol::value::Value;
use itertools::Itertools;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::table::{Block, DataBlock, IndexBlock};
use lsm_tree::{Checksum, CompressionType, DescriptorTable, InternalValue, SeqNo, Slice, ValueType};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use self::unindexed::Blocks;
use super::direct::{self, open_for_small_reads};
use super::governor::GOVERNOR;
use super::open_tables::{self, OpenTables};
use super::volume::{Kind, Volume, WRITE_BEHIND_BYTES, stop, write_behind};
use crate::memtable::Row;

const RANK_BYTES: usize = 8;
/// A table names each key once, so a row's sequence number is free to say whether a header precedes its value.
const BARE: SeqNo = 0;
const WITH_HEADER: SeqNo = 1;
const TAIL_BYTES: u64 = 1024;
const BLOCK_BYTES: usize = 4096;
/// A value of this size gets a block of its own, so that its neighbours are read without it.
const LARGE_VALUE_BYTES: usize = 64 << 10;
/// How many evenly spaced bytes of a table stand for it in estimates.
const SAMPLED_BYTES: u64 = 128;
const SCAN_BYTES: u64 = 256 << 10;
/// A table's index and filter stay in memory until it is finished, so it ends once they are about this large.
const MAX_INDEX_BYTES: usize = 6 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMeta {
    /// Names the file. It is random, so that no older state of the log can mistake a later file for its own.
    pub number: u64,
    pub bytes: u64,
    /// Of the whole file.
    pub checksum: u128,
    /// Of the file's last [`TAIL_BYTES`]. `lsm-tree` allocates by a count in them before it checks them.
    pub tail_checksum: u64,
    /// No row is below it.
    pub first_rank: u64,
    /// These two leave receipts out.
    pub rows: u64,
    pub deletions: u64,
}

/// A table failed a checksum or couldn't be read.
#[derive(Debug)]
pub struct BadTable {
    pub number: u64,
    pub cause: String,
}

/// `Some(None)` if the key was deleted.
type Lookup = Result<Option<Option<Value>>, BadTable>;

/// Why tables couldn't be written.
#[derive(Debug)]
pub enum Fault {
    Input(BadTable),
    Output(io::Error),
}

impl Fault {
    /// The cause, if a new table didn't read back as it was written.
    pub fn damaged_output(&self) -> Option<&io::Error> {
        match self {
            Self::Output(error) if error.kind() == io::ErrorKind::InvalidData => Some(error),
            _ => None,
        }
    }
}

/// What all of a process's tables share.
pub struct TableCache {
    pub volume: Arc<Volume>,
    blocks: Arc<lsm_tree::Cache>,
    open: OpenTables,
    /// The files of open tables, which `lsm-tree` would otherwise open with the kernel's read-ahead on.
    files: Arc<DescriptorTable>,
    table_bytes: u64,
}

impl TableCache {
    pub fn new(volume: Arc<Volume>, cache_bytes: u64, table_bytes: u64) -> Self {
        let blocks = Arc::new(lsm_tree::Cache::with_capacity_bytes(cache_bytes));
        Self {
            volume,
            blocks,
            open: open_tables::new(),
            files: Arc::new(DescriptorTable::new(open_tables::most())),
            table_bytes,
        }
    }

    pub fn cache_bytes(&self) -> u64 {
        self.blocks.capacity()
    }
}

pub type TablesByNumber = std::collections::BTreeMap<u64, Arc<Table>>;

/// The file is removed when the last user lets go of it, unless the log names it.
pub struct Table {
    pub meta: TableMeta,
    table_cache: Arc<TableCache>,
    /// How many shards' manifests name it. After a split, there are several.
    names_in_log: AtomicU32,
    sample: OnceLock<Box<[u64]>>,
    /// Stands in for a damaged index.
    walked: Mutex<Option<Arc<Blocks>>>,
}

impl Drop for Table {
    fn drop(&mut self) {
        self.close();
        if *self.names_in_log.get_mut() == 0 {
            self.table_cache.volume.remove(self.path());
        }
    }
}

impl Table {
    /// A table that a manifest names. `found` has those that other manifests have named.
    pub fn in_log(table_cache: &Arc<TableCache>, meta: TableMeta, found: &mut TablesByNumber) -> Arc<Self> {
        let new = || Arc::new(Self::of(table_cache, meta));
        let table = found.entry(meta.number).or_insert_with(new);
        table.add_name();
        table.clone()
    }

    /// A table whose file is still to be made.
    pub fn new(table_cache: &Arc<TableCache>, meta: TableMeta) -> Self {
        Self::of(table_cache, TableMeta { number: rand::random(), ..meta })
    }

    fn of(table_cache: &Arc<TableCache>, meta: TableMeta) -> Self {
        Self {
            meta,
            table_cache: table_cache.clone(),
            names_in_log: 0.into(),
            sample: OnceLock::new(),
            walked: Mutex::default(),
        }
    }

    pub fn add_name(&self) {
        self.names_in_log.fetch_add(1, Ordering::Release);
    }

    pub fn remove_name(&self) {
        assert!(
            self.names_in_log.fetch_sub(1, Ordering::Release) > 0,
            "a table loses only a name that it has"
        );
    }

    /// To `lsm-tree`, each file is table 0 of a tree of its own.
    fn id(&self) -> lsm_tree::GlobalTableId {
        (self.meta.number, 0).into()
    }

    pub fn path(&self) -> PathBuf {
        self.table_cache.volume.path(Kind::Table, self.meta.number)
    }

    pub fn walked(&self) -> Option<Arc<Blocks>> {
        self.walked.lock().expect("a panic ends the process").clone()
    }

    pub(super) fn set_walked(&self, blocks: Option<Arc<Blocks>>) {
        *self.walked.lock().expect("a panic ends the process") = blocks;
    }

    pub fn get(&self, key: &TableKey) -> Lookup {
        self.get_by_index(key).or_else(|bad| {
            let mut wanted = Bytes::copy_from_slice(&key.bytes);
            let place = (bytes::Buf::get_u64(&mut wanted), wanted);
            let next = self.walked().and_then(|blocks| self.walked_rows(blocks, place.clone()).next());
            let next = next.ok_or(bad)??;
            Ok(((next.rank, next.key) == place).then_some(next.value))
        })
    }

    fn get_by_index(&self, key: &TableKey) -> Lookup {
        let table = self.open()?;
        let found = table.get(&key.bytes, SeqNo::MAX, key.hash).map_err(|error| self.bad(to_io(error)))?;
        let row = found.map(to_row).transpose().map_err(|error| self.bad(error))?;
        Ok(row.map(|row| row.value.map(|value| Value { bytes: detach(value.bytes), ..value })))
    }

    pub fn rows_from(&self, rank: u64, key: &[u8]) -> impl Iterator<Item = Result<Row, BadTable>> + use<'_> {
        let (walked, mut from) = (self.walked(), ranked(rank, key));
        if let Some(((rank, key), _)) = walked.as_ref().and_then(|blocks| blocks.last()) {
            from = from.max(ranked(*rank, key));
        }
        let first = walked.map(|blocks| self.walked_rows(blocks, (rank, Bytes::copy_from_slice(key))));
        let rest = self.rows(self.open().map(|table| table.range(Slice::from(from)..).map_ok(detach_item)));
        first.into_iter().flatten().chain(rest)
    }

    /// Reads the file from end to end, past the block cache.
    pub fn all_rows(&self) -> impl Iterator<Item = Result<Row, BadTable>> {
        self.rows(self.open().and_then(|table| {
            let file = open_for_small_reads(&self.path()).map_err(|error| self.bad(error))?;
            let mut reader = BufReader::with_capacity(self.meta.bytes.min(SCAN_BYTES) as usize, file);
            let next_block = move |_| {
                let block = DataBlock::new(Block::from_reader(&mut reader, CompressionType::None)?);
                let items = block.iter().map(|item| item.materialize(block.as_slice()));
                let is_large = block.as_slice().len() > LARGE_VALUE_BYTES;
                Ok(Vec::from_iter(items.map(|item| if is_large { detach_item(item) } else { item })))
            };
            Ok((0..table.metadata.data_block_count).map(next_block).flatten_ok())
        }))
    }

    fn rows(
        &self,
        items: Result<impl Iterator<Item = lsm_tree::Result<InternalValue>>, BadTable>,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        let (items, failure) = match items {
            Ok(items) => (Some(items), None),
            Err(failure) => (None, Some(Err(failure))),
        };
        let rows = items
            .into_iter()
            .flatten()
            .map(|item| item.map_err(to_io).and_then(to_row).map_err(|error| self.bad(error)));
        failure.into_iter().chain(rows)
    }

    /// The ranks of rows that each stand for an equal part of the table's bytes, so a large row comes several times.
    ///
    /// A block ends with the row that fills it, so the index has picked rows by their size already.
    pub fn sample_by_size(&self) -> Result<&[u64], BadTable> {
        if let Some(ranks) = self.sample.get() {
            return Ok(ranks);
        }
        let table = self.open()?;
        let index = table.regions.index.unwrap_or(table.regions.tli);
        let read = || {
            let mut file = open_for_small_reads(&self.path())?;
            file.seek(SeekFrom::Start(*index.offset()))?;
            let mut blocks = BufReader::with_capacity(SCAN_BYTES as usize, file.take(index.size().into()));
            let count = SAMPLED_BYTES.min(table.metadata.data_block_count * 4);
            let (step, mut ranks) = ((*index.offset()).div_ceil(count.max(1)), Vec::new());
            while !blocks.fill_buf()?.is_empty() {
                let block = IndexBlock::new(Block::from_reader(&mut blocks, CompressionType::None)?);
                for handle in block.iter().map(|item| item.materialize(block.as_slice())) {
                    let passed = (*handle.offset() + u64::from(handle.size()) + step / 2) / step;
                    ranks.resize(passed as usize, bytes::Buf::get_u64(&mut &handle.end_key()[..]));
                }
            }
            Ok(ranks)
        };
        let ranks = read().map_err(|error| self.bad(to_io(error)))?;
        Ok(self.sample.get_or_init(|| ranks.into()))
    }

    /// How many bytes the rows of these ranks may take. It reads nothing, so that is all of them until there is a sample.
    pub fn most_bytes_of(&self, is_meant: impl Fn(u64) -> bool) -> u64 {
        self.sample.get().map_or(self.meta.bytes, |ranks| {
            let meant = ranks.iter().filter(|rank| is_meant(**rank)).count();
            self.meta.bytes * meant as u64 / ranks.len().max(1) as u64
        })
    }

    pub fn open(&self) -> Result<lsm_tree::Table, BadTable> {
        self.table_cache.open.get_or_insert_with(&self.meta.number, || self.open_file())
    }

    fn close(&self) {
        self.table_cache.open.remove(&self.meta.number);
        self.table_cache.files.remove_for_table(&self.id());
    }

    fn file_with_sound_tail(&self) -> Result<File, BadTable> {
        let file = open_for_small_reads(&self.path()).map_err(|error| self.bad(error))?;
        if tail_checksum(&file, self.meta.bytes).map_err(|error| self.bad(error))? != self.meta.tail_checksum
        {
            return Err(self.bad(io::Error::other("its end fails its checksum")));
        }
        Ok(file)
    }

    fn open_file(&self) -> Result<lsm_tree::Table, BadTable> {
        let file = self.file_with_sound_tail()?;
        let checksum = Checksum::from_raw(self.meta.checksum);
        let (blocks, files) = (self.table_cache.blocks.clone(), Some(self.table_cache.files.clone()));
        let table =
            lsm_tree::Table::recover(self.path(), checksum, 0, self.meta.number, blocks, files, false, false)
                .map_err(|error| self.bad(to_io(error)))?;
        self.table_cache.files.insert_for_table(self.id(), Arc::new(file));
        Ok(table)
    }

    pub fn check_presence(&self) -> Result<(), BadTable> {
        match std::fs::metadata(self.path()).map_err(|error| self.bad(error))?.len() {
            bytes if bytes == self.meta.bytes => Ok(()),
            bytes => Err(self.bad(io::Error::other(format!("it has {bytes} of {} bytes", self.meta.bytes)))),
        }
    }

    /// Checks the whole file as the device has it.
    pub fn verify(&self) -> Result<(), BadTable> {
        self.compare(direct::bypass_cache)
    }

    pub fn verify_cached(&self) -> Result<(), BadTable> {
        self.compare(|_| {})
    }

    /// Checks a table that has failed. The damage may have been in the kernel's cache, or the file put back since.
    pub fn recheck(&self) -> Result<(), BadTable> {
        self.verify()?;
        self.uncache();
        self.verify_cached()?;
        self.close();
        self.open().map(|_| self.set_walked(None))
    }

    /// Whether the file is there, and the device gives neither end of it. A bad sector would leave one.
    pub fn is_unreadable(&self) -> bool {
        match open_for_small_reads(&self.path()) {
            Ok(file) => [0, self.meta.bytes.saturating_sub(1)].iter().all(|&at| !direct::can_read(&file, at)),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// With the length and checksum that the file has now.
    pub fn meta_as_it_is(&self) -> Result<TableMeta, BadTable> {
        let measure = || {
            let file = open_for_small_reads(&self.path())?;
            match file.metadata()?.len() {
                0 => Err(io::Error::other("it is empty")),
                bytes => Ok(TableMeta { bytes, checksum: checksum(file, || {})?, ..self.meta }),
            }
        };
        measure().map_err(|error| self.bad(error))
    }

    /// A new file with as much of this one as can be read, and zeros for the rest. It is never empty.
    pub fn readable_part(&self) -> io::Result<Self> {
        let (file, part) = (open_for_small_reads(&self.path()).ok(), Self::new(&self.table_cache, self.meta));
        let output = File::create(part.path())?;
        output.set_len(1)?;
        for offset in (0..self.meta.bytes).step_by(BLOCK_BYTES) {
            let mut block = [0; BLOCK_BYTES];
            if let Some(Ok(bytes)) = file.as_ref().map(|file| file.read_at(&mut block, offset)) {
                output.write_all_at(&block[..bytes], offset)?;
            }
        }
        Ok(part)
    }

    fn compare(&self, prepare: fn(&File)) -> Result<(), BadTable> {
        let file = open_for_small_reads(&self.path()).inspect(prepare);
        match file.and_then(|file| checksum(file, || GOVERNOR.wait_for_turn())) {
            Ok(found) if found == self.meta.checksum => Ok(()),
            Ok(_) => Err(self.bad(io::Error::other("it fails its checksum"))),
            Err(error) => Err(self.bad(error)),
        }
    }

    /// Checks the rows, the index and the filter, each block by its own checksum. Opening checks the rest.
    fn verify_blocks(&self) -> Result<(), BadTable> {
        // They lie end to end, and one byte of version parts them from the metadata.
        let end = *self.open()?.regions.metadata.offset() - 1;
        let file = File::open(self.path()).map_err(|error| self.bad(error))?;
        let mut blocks = BufReader::new(file).take(end);
        while blocks.limit() > 0 {
            Block::from_reader(&mut blocks, CompressionType::None).map_err(|error| self.bad(to_io(error)))?;
        }
        Ok(())
    }

    /// Lets the kernel have back the memory in which it caches the file.
    pub fn uncache(&self) {
        if let Ok(file) = File::open(self.path()) {
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    /// A process that has run out of files or memory says nothing about the table.
    pub fn bad(&self, error: io::Error) -> BadTable {
        if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)) {
            stop("a table can't be read (check the limits on open files, ulimit -n, and on memory)", error);
        }
        BadTable { number: self.meta.number, cause: format!("{}: {error}", self.path().display()) }
    }
}

/// A key as tables hold it, after its rank.
pub struct TableKey {
    bytes: Vec<u8>,
    hash: u64,
}

impl TableKey {
    pub fn new(rank: u64, key: &[u8]) -> Self {
        let bytes = ranked(rank, key);
        Self { hash: Bloom::get_hash(&bytes), bytes }
    }
}

fn checksum(file: File, after_each_piece: impl Fn()) -> io::Result<u128> {
    let mut hasher = Xxh3Default::new();
    direct::read(file, |piece| {
        hasher.update(piece);
        after_each_piece();
    })?;
    Ok(hasher.digest128())
}

fn tail_checksum(file: &File, file_bytes: u64) -> io::Result<u64> {
    let mut tail = vec![0; file_bytes.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, file_bytes.saturating_sub(TAIL_BYTES))?;
    Ok(xxh3_64(&tail))
}

fn ranked(rank: u64, key: &[u8]) -> Vec<u8> {
    [&rank.to_be_bytes(), key].concat()
}

fn to_item(Row { rank, key, value }: Row) -> InternalValue {
    let (stored, form, kind) = match value {
        None => (Bytes::new(), BARE, ValueType::Tombstone),
        Some(value) if value.has_default_header() => (value.bytes, BARE, ValueType::Value),
        Some(Value { header, bytes }) => {
            let header = postcard::to_stdvec(&header).expect("memory takes any header");
            ([&header[..], &bytes].concat().into(), WITH_HEADER, ValueType::Value)
        }
    };
    InternalValue::from_components(ranked(rank, &key), stored, form, kind)
}

fn to_row(item: InternalValue) -> io::Result<Row> {
    let value = match (item.is_tombstone(), Bytes::from(item.value)) {
        (true, _) => None,
        (false, stored) if item.key.seqno == BARE => Some(stored.into()),
        (false, stored) => {
            let (header, rest) = postcard::take_from_bytes(&stored).map_err(io::Error::other)?;
            Some(Value { header, bytes: stored.slice_ref(rest) })
        }
    };
    let mut key = Bytes::from(item.key.user_key);
    Ok(Row { rank: bytes::Buf::get_u64(&mut key), key, value })
}

/// A slice keeps its whole block in memory. Only a value that fills a block is sure to be most of it.
fn detach(value: Bytes) -> Bytes {
    if value.len() < BLOCK_BYTES { Bytes::copy_from_slice(&value) } else { value }
}

fn detach_item(mut item: InternalValue) -> InternalValue {
    item.key.user_key = Slice::from(&item.key.user_key[..]);
    item.value = detach(item.value.into()).into();
    item
}

fn to_io(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        lsm_tree::Error::ChecksumMismatch { .. } => io::Error::other("a block fails its checksum"),
        other => io::Error::other(other),
    }
}

/// Writes sorted rows as tables of bounded size, never splitting one rank.
pub struct TableWriter {
    table_cache: Arc<TableCache>,
    finished: Vec<Arc<Table>>,
    current: Option<Unfinished>,
    boundary: Option<u64>,
    has_filled_a_table: bool,
}

struct Unfinished {
    writer: lsm_tree::table::Writer,
    /// The latest row. Whether it ends its block depends on the next.
    held: Option<InternalValue>,
    file: File,
    table: Table,
    last_rank: u64,
    written_behind: u64,
    index_bytes: usize,
}

impl TableWriter {
    pub fn new(table_cache: &Arc<TableCache>) -> Self {
        Self {
            table_cache: table_cache.clone(),
            finished: Vec::new(),
            current: None,
            boundary: None,
            has_filled_a_table: false,
        }
    }

    /// Starts a new table at this rank.
    pub fn divided_at(self, boundary: Option<u64>) -> Self {
        Self { boundary, ..self }
    }

    pub fn push(&mut self, row: Row) -> io::Result<()> {
        let is_full = |open: &Unfinished| {
            open.table.meta.bytes >= self.table_cache.table_bytes || open.index_bytes >= MAX_INDEX_BYTES
        };
        if self.current.as_ref().is_some_and(|open| is_full(open) && open.last_rank != row.rank) {
            self.has_filled_a_table = true;
            self.finish_table()?;
        }
        let crossed = self.boundary.take_if(|boundary| row.rank >= *boundary);
        if crossed.is_some() {
            self.finish_table()?;
        }
        if row.value.as_ref().is_some_and(|value| value.size() >= LARGE_VALUE_BYTES) {
            self.current = self.current.take().map(Unfinished::end_block).transpose()?;
        }
        let open = match &mut self.current {
            Some(open) => open,
            none => none.insert(Unfinished::start(&self.table_cache, &row, self.has_filled_a_table)?),
        };
        // The table before it is taken to reach this far.
        open.table.meta.first_rank = crossed.unwrap_or(open.table.meta.first_rank);
        open.index_bytes += index_bytes(&row);
        let meta = &mut open.table.meta;
        if !row.is_receipt() {
            meta.rows += 1;
            meta.deletions += u64::from(row.value.is_none());
        }
        meta.bytes += RANK_BYTES as u64 + row.bytes();
        open.last_rank = row.rank;
        if let Some(previous) = open.held.replace(to_item(row)) {
            open.writer.write(previous).map_err(to_io)?;
        }
        if meta.bytes >= open.written_behind + WRITE_BEHIND_BYTES {
            open.written_behind = meta.bytes;
            write_behind(&open.file)?;
        }
        Ok(())
    }

    /// If there are any tables, they and the whole folder have been synced.
    pub fn finish(mut self) -> io::Result<Vec<Arc<Table>>> {
        self.finish_table()?;
        Ok(self.finished)
    }

    fn finish_table(&mut self) -> io::Result<()> {
        if let Some(open) = self.current.take() {
            let Unfinished { writer, file, mut table, .. } = open.end_block()?;
            let (_, written) = writer.finish().map_err(to_io)?.expect("a table is started for a row");
            table.meta.bytes = file.metadata()?.len();
            table.meta.tail_checksum = tail_checksum(&file, table.meta.bytes)?;
            table.meta.checksum = checksum(file, || {})?;
            // Either the file is damaged already, and no scrub would ever notice, or the writer's checksum is
            // wrong: after a short write it has taken in some bytes twice. The blocks' checksums tell which.
            if table.meta.checksum != written.into_u128() {
                table.verify_blocks().map_err(|bad| io::Error::new(io::ErrorKind::InvalidData, bad.cause))?;
            }
            self.finished.push(Arc::new(table));
        }
        Ok(())
    }
}

/// About what a row adds to the filter, and to the index, which has a key for each block.
fn index_bytes(row: &Row) -> usize {
    1 + (row.key.len() + 24) * (RANK_BYTES + row.bytes() as usize).min(BLOCK_BYTES) / BLOCK_BYTES
}

/// An open table keeps a key in memory for each part of its index and filter. So the parts are larger in a
/// run of several tables, and with long keys.
fn index_part_bytes(first: &Row, is_in_long_run: bool) -> u32 {
    let blocks = (1 + first.key.len() / 128) * if is_in_long_run { 4 } else { 1 };
    (blocks.min(64) * BLOCK_BYTES) as u32
}

impl Unfinished {
    /// `lsm-tree` ends a block only after a row that fills it.
    fn end_block(mut self) -> io::Result<Self> {
        if let Some(last) = self.held.take() {
            self.writer = self.writer.use_data_block_size(0);
            self.writer.write(last).map_err(to_io)?;
            self.writer = self.writer.use_data_block_size(BLOCK_BYTES as u32);
        }
        Ok(self)
    }

    fn start(table_cache: &Arc<TableCache>, first: &Row, is_in_long_run: bool) -> io::Result<Self> {
        let table = Table::new(table_cache, TableMeta { first_rank: first.rank, ..TableMeta::default() });
        let writer = lsm_tree::table::Writer::new(table.path(), 0, 0).map_err(to_io)?;
        let writer = writer.use_partitioned_index().use_partitioned_filter();
        let writer = writer.use_meta_partition_size(index_part_bytes(first, is_in_long_run));
        Ok(Self {
            writer,
            held: None,
            file: File::open(table.path())?,
            table,
            last_rank: first.rank,
            written_behind: 0,
            index_bytes: 0,
        })
    }
}
