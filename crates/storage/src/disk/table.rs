//! Immutable files of sorted rows, in `lsm-tree`'s table format. Each is opened when it is first read.
//!
//! A table has LZ4 blocks with a checksum each, a two-level index and Bloom filters, and then a [`label`], a [`footer`] and
//! [`parity`]. A key is stored after its 8-byte big-endian rank (slot, then hash), which is the order of `SCAN`. A value
//! is stored after its header in postcard, unless that is the default. A *spill file* is a table of encoded entries,
//! ranked by index.

mod blocks;
mod filter;
mod footer;
pub mod label;
mod large_reads;
mod meta;
mod parity;
mod preload;
mod repair;
mod sample;
mod scan;
pub mod unindexed;
mod writer;

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use ebb_protocol::format::Features;
use ebb_protocol::value::Value;
use itertools::Itertools;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::table::{Block, DataBlock};
use lsm_tree::{Checksum, CompressionType, DescriptorTable, InternalValue, SeqNo, Slice, ValueType};
use rustix::io::Errno;
use xxhash_rust::xxh3::Xxh3Default;

use self::blocks::BlockReader;
use self::footer::Tail;
use self::large_reads::LargeReads;
pub use self::meta::{BadTable, Fault, TableMeta};
use self::unindexed::Blocks;
pub use self::writer::TableWriter;
use super::direct::{self, open_for_small_reads};
use super::governor::GOVERNOR;
use super::open_tables::{self, OpenTable, OpenTables};
use super::read_back;
use super::residency::Mapping;
use super::volume::{Kind, Volume, is_io_error, stop};
use crate::passes::Pass;
use crate::row::Row;

const RANK_BYTES: usize = 8;
/// A table names each key once, so a row's sequence number is free to say whether a header precedes its value.
const BARE: SeqNo = 0;
const WITH_HEADER: SeqNo = 1;
/// With a header too. The row ends a block that a long key has stretched, and the index repeats this number.
const ENDS_A_STRETCHED_BLOCK: SeqNo = 2;
const BLOCK_BYTES: usize = 4096;
/// A value of this size gets a block of its own, so that its neighbours are read without it.
const LARGE_VALUE_BYTES: usize = 64 << 10;
const SCAN_BYTES: u64 = 256 << 10;
const NEW_TABLE_PIECE_BYTES: usize = 1 << 20;

/// `Some(None)` if the key was deleted.
type Lookup = Result<Option<Option<Value>>, BadTable>;

/// What all of a process's tables share.
pub struct TableCache {
    pub volume: Arc<Volume>,
    blocks: Arc<lsm_tree::Cache>,
    open: OpenTables,
    /// The files of open tables.
    files: Arc<DescriptorTable>,
    large_reads: LargeReads,
    table_bytes: u64,
    features: Features,
}

impl TableCache {
    pub fn new(volume: Arc<Volume>, cache_bytes: u64, table_bytes: u64, features: Features) -> Self {
        let blocks = Arc::new(lsm_tree::Cache::with_capacity_bytes(cache_bytes));
        Self {
            volume,
            blocks,
            open: open_tables::new(),
            files: Arc::new(DescriptorTable::new(open_tables::most())),
            large_reads: LargeReads::default(),
            table_bytes,
            features,
        }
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
    is_outdated: OnceLock<bool>,
    last_rank: OnceLock<u64>,
    /// Stands in for a damaged index.
    walked: Mutex<Option<Arc<Blocks>>>,
    /// A reading from the device that served another purpose, until the store takes it for its proofs.
    pass: Mutex<Option<Pass>>,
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

    /// A file whose manifest is lost. Only its blocks' own checksums vouch for it.
    pub fn unnamed(table_cache: &Arc<TableCache>, number: u64) -> io::Result<Arc<Self>> {
        let file = File::open(table_cache.volume.path(Kind::Table, number))?;
        let bytes = file.metadata()?.len();
        let tail_checksum = Tail::read(&file, bytes)?.checksum();
        let meta = TableMeta { number, bytes, tail_checksum, ..TableMeta::default() };
        Ok(Self::in_log(table_cache, meta, &mut TablesByNumber::new()))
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
            is_outdated: OnceLock::new(),
            last_rank: OnceLock::new(),
            walked: Mutex::default(),
            pass: Mutex::default(),
        }
    }

    pub fn note_pass(&self, pass: Pass) {
        *self.pass.lock().expect("a panic ends the process") = Some(pass);
    }

    pub fn take_pass(&self) -> Option<Pass> {
        self.pass.lock().expect("a panic ends the process").take()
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
        let found = BlockReader { table: self, open: self.opened()?, may_wait: true }.get(key);
        found.and_then(|item| item.map(to_value).transpose()).map_err(|error| self.bad(error))
    }

    /// `None` if that takes the disk, or meets any fault. Otherwise as [`Table::get`].
    pub fn get_cached(&self, key: &TableKey) -> Option<Option<Option<Value>>> {
        let open = self.table_cache.open.get(&self.meta.number)?;
        BlockReader { table: self, open, may_wait: false }.get(key).ok()?.map(to_value).transpose().ok()
    }

    pub fn rows_from(&self, rank: u64, key: &[u8]) -> impl Iterator<Item = Result<Row, BadTable>> + use<'_> {
        self.rows_before(rank, key, u64::MAX)
    }

    /// The rows may stop at any rank from `end` on.
    pub fn rows_before(
        &self,
        rank: u64,
        key: &[u8],
        end: u64,
    ) -> impl Iterator<Item = Result<Row, BadTable>> + use<'_> {
        let (walked, mut from) = (self.walked(), ranked(rank, key));
        if let Some(((rank, key), _)) = walked.as_ref().and_then(|blocks| blocks.last()) {
            from = from.max(ranked(*rank, key));
        }
        let first = walked.map(|blocks| self.walked_rows(blocks, (rank, Bytes::copy_from_slice(key))));
        let reader = self.opened().map(|open| BlockReader { table: self, open, may_wait: true });
        let rest = self.rows(reader.map(|reader| reader.items_from(from, end)));
        first.into_iter().flatten().chain(rest)
    }

    /// Reads the file from end to end, past the block cache.
    pub fn all_rows(&self) -> impl Iterator<Item = Result<Row, BadTable>> {
        let buffered = |file| BufReader::with_capacity(self.meta.bytes.min(SCAN_BYTES) as usize, file);
        self.scan(move || open_for_small_reads(&self.path()).map(buffered), |_| Ok(()))
    }

    /// `finish` gets the reader after the last block of rows.
    fn scan<R: Read>(
        &self,
        open: impl FnOnce() -> io::Result<R>,
        mut finish: impl FnMut(&mut R) -> io::Result<()>,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        self.rows(self.open().and_then(move |table| {
            let mut reader = open().map_err(|error| self.bad(error))?;
            let (compression, blocks) =
                (table.metadata.data_block_compression, table.metadata.data_block_count);
            let next_block = move |number| {
                if number == blocks {
                    return finish(&mut reader).map(|()| Vec::new());
                }
                let block = DataBlock::new(Block::from_reader(&mut reader, compression).map_err(to_io)?);
                let items = block.iter().map(|item| item.materialize(block.as_slice()));
                let is_large = block.as_slice().len() > LARGE_VALUE_BYTES;
                Ok(Vec::from_iter(items.map(|item| if is_large { detach_item(item) } else { item })))
            };
            Ok((0..=blocks).map(next_block))
        }))
    }

    /// A block's rows are all hashed at once, since the last may not be taken for a long time.
    fn rows(
        &self,
        blocks: Result<impl Iterator<Item = io::Result<Vec<InternalValue>>>, BadTable>,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        let (blocks, failure) = match blocks {
            Ok(blocks) => (Some(blocks), None),
            Err(failure) => (None, Some(Err(failure))),
        };
        let to_rows = |items: Vec<InternalValue>| {
            let mut rows = Vec::with_capacity(items.len());
            items.into_iter().try_for_each(|item| to_row(item).map(|row| rows.push(row))).map(|()| rows)
        };
        let rows = blocks
            .into_iter()
            .flatten()
            .map(move |items| items.and_then(to_rows).map_err(|error| self.bad(error)));
        failure.into_iter().chain(rows.flatten_ok())
    }

    pub fn open(&self) -> Result<lsm_tree::Table, BadTable> {
        self.opened().map(|open| open.table)
    }

    fn opened(&self) -> Result<OpenTable, BadTable> {
        self.table_cache.open.get_or_insert_with(&self.meta.number, || self.open_file())
    }

    fn close(&self) {
        self.table_cache.open.remove(&self.meta.number);
        self.table_cache.files.remove_for_table(&self.id());
    }

    fn file_with_sound_tail(&self) -> Result<File, BadTable> {
        let open = || {
            let file = open_for_small_reads(&self.path())?;
            let tail = Tail::checked(&file, &self.meta)?;
            self.is_outdated.get_or_init(|| tail.is_outdated());
            tail.check_contents(&file).map(|()| file)
        };
        open().map_err(|error| self.bad(error))
    }

    /// Whether an earlier release wrote it.
    pub fn is_outdated(&self) -> Result<bool, BadTable> {
        self.file_with_sound_tail().map(|_| self.may_be_outdated())
    }

    /// The same, as far as is known without reading it.
    pub fn may_be_outdated(&self) -> bool {
        self.is_outdated.get() != Some(&false)
    }

    /// `None` until it has been opened.
    pub fn known_last_rank(&self) -> Option<u64> {
        self.last_rank.get().copied()
    }

    fn open_file(&self) -> Result<OpenTable, BadTable> {
        self.load_end();
        let file = self.file_with_sound_tail()?;
        let checksum = Checksum::from_raw(self.meta.checksum);
        let (blocks, files) = (self.table_cache.blocks.clone(), Some(self.table_cache.files.clone()));
        let table =
            lsm_tree::Table::recover(self.path(), checksum, 0, self.meta.number, blocks, files, false, false)
                .map_err(|error| self.bad(to_io(error)))?;
        self.last_rank.get_or_init(|| bytes::Buf::get_u64(&mut &table.metadata.key_range.max()[..]));
        let mapping = Mapping::of(&file, self.meta.bytes).map(Arc::new);
        self.table_cache.files.insert_for_table(self.id(), Arc::new(file));
        Ok(OpenTable { table, mapping })
    }

    pub fn check_presence(&self) -> Result<(), BadTable> {
        match std::fs::metadata(self.path()).map_err(|error| self.bad(error))?.len() {
            bytes if bytes == self.meta.bytes => Ok(()),
            bytes => Err(self.bad(io::Error::other(format!("it has {bytes} of {} bytes", self.meta.bytes)))),
        }
    }

    /// Checks the whole file as the device has it.
    pub fn verify(&self) -> Result<(), BadTable> {
        self.verify_with_pauses(direct::READ_BYTES, |_| GOVERNOR.wait_for_turn())
    }

    /// `pause` is called after each piece, with its length.
    pub fn verify_with_pauses(&self, piece_bytes: usize, pause: impl FnMut(usize)) -> Result<(), BadTable> {
        self.compare(direct::open_past_cache, piece_bytes, pause)
    }

    /// Due before a new file is used, since it may lie on sectors that take a write and stay unreadable.
    fn verify_new(&self) -> Result<(), BadTable> {
        let began = read_back::now();
        let checked = self.verify_with_pauses(NEW_TABLE_PIECE_BYTES, |_| GOVERNOR.wait_for_turn());
        checked.inspect_err(|_| self.table_cache.volume.retire_bad_sectors(&self.path()))?;
        self.note_pass(Pass::since(began));
        Ok(())
    }

    pub fn verify_cached(&self) -> Result<(), BadTable> {
        self.compare(open_for_small_reads, direct::READ_BYTES, |_| GOVERNOR.wait_for_turn())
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
                bytes => Ok(TableMeta {
                    bytes,
                    checksum: checksum(file, direct::READ_BYTES, |_| {})?,
                    ..self.meta
                }),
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

    fn compare(
        &self,
        open: fn(&Path) -> io::Result<File>,
        piece_bytes: usize,
        pause: impl FnMut(usize),
    ) -> Result<(), BadTable> {
        match open(&self.path()).and_then(|file| checksum(file, piece_bytes, pause)) {
            Ok(found) if found == self.meta.checksum => Ok(()),
            Ok(_) => Err(self.bad(io::Error::other("it fails its checksum"))),
            Err(error) => Err(self.bad(error)),
        }
    }

    /// Checks the rows, the index and the filter, each block by its own checksum. Opening checks the rest.
    fn verify_blocks(&self) -> Result<(), BadTable> {
        // They lie end to end, and one byte of version parts them from the metadata.
        let table = self.open()?;
        let end = *table.regions.metadata.offset() - 1;
        let mut compressions =
            (0..table.metadata.data_block_count).map(|_| table.metadata.data_block_compression);
        let file = File::open(self.path()).map_err(|error| self.bad(error))?;
        let mut blocks = BufReader::new(file).take(end);
        while blocks.limit() > 0 {
            let compression = compressions.next().unwrap_or(CompressionType::None);
            Block::from_reader(&mut blocks, compression).map_err(|error| self.bad(to_io(error)))?;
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
        let cause = format!("{}: {error}", self.path().display());
        BadTable { number: self.meta.number, cause, is_io_error: is_io_error(&error) }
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

fn checksum(file: File, piece_bytes: usize, mut after_each_piece: impl FnMut(usize)) -> io::Result<u128> {
    let mut hasher = Xxh3Default::new();
    direct::read_in_pieces(&file, piece_bytes, |piece| {
        hasher.update(piece);
        after_each_piece(piece.len());
    })?;
    Ok(hasher.digest128())
}

fn ranked(rank: u64, key: &[u8]) -> Vec<u8> {
    [&rank.to_be_bytes(), key].concat()
}

fn to_item(Row { rank, key, value, .. }: Row, ends_a_stretched_block: bool) -> InternalValue {
    let (stored, form, kind) = match value {
        None => (Bytes::new(), BARE, ValueType::Tombstone),
        Some(value) if value.has_default_header() && !ends_a_stretched_block => {
            (value.bytes, BARE, ValueType::Value)
        }
        Some(Value { header, bytes }) => {
            let header = postcard::to_stdvec(&header).expect("memory takes any header");
            ([&header[..], &bytes].concat().into(), WITH_HEADER, ValueType::Value)
        }
    };
    let form = if ends_a_stretched_block { ENDS_A_STRETCHED_BLOCK } else { form };
    InternalValue::from_components(ranked(rank, &key), stored, form, kind)
}

fn to_row(item: InternalValue) -> io::Result<Row> {
    let (mut key, value) = split_item(item)?;
    Ok(Row::new(bytes::Buf::get_u64(&mut key), key, value))
}

fn to_value(item: InternalValue) -> io::Result<Option<Value>> {
    Ok(split_item(item)?.1.map(|value| Value { bytes: detach(value.bytes), ..value }))
}

/// The key still begins with its rank.
fn split_item(item: InternalValue) -> io::Result<(Bytes, Option<Value>)> {
    let value = match (item.is_tombstone(), Bytes::from(item.value)) {
        (true, _) => None,
        (false, stored) if item.key.seqno == BARE => Some(stored.into()),
        (false, stored) => {
            let (header, rest) = postcard::take_from_bytes(&stored).map_err(io::Error::other)?;
            Some(Value { header, bytes: stored.slice_ref(rest) })
        }
    };
    Ok((item.key.user_key.into(), value))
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

#[cfg(test)]
ebb_pins::pin! {
    "rows": {
        let header = ebb_protocol::value::Header { deadline: 1.try_into().ok(), ..Default::default() };
        let item = |value| to_item(Row::new(2, "key".into(), value), false);
        let items = [None, Some("value".into()), Some(Value { header, bytes: "value".into() })].map(item);
        items.map(|it| [&it.key.user_key[..], &[it.key.seqno as u8], &it.value].concat()).concat()
    };
    "a footer, and the hash of a page's parity": {
        let mut file = tempfile::tempfile().unwrap();
        io::Write::write_all(&mut file, &[7; 4096]).unwrap();
        let footer = footer::Tail::read(&file, 4096).unwrap().padded_footer(4000, &[], 1);
        let parity = xxhash_rust::xxh3::xxh3_64(&parity::encode(&file, |_| {}).unwrap().0);
        [&footer[..], &parity.to_be_bytes()].concat()
    };
}
