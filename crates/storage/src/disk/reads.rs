//! Reads that never wait for the disk.
//!
//! A lookup goes as far as the caches allow. What they lack, and any other read of a file, is left to the
//! [readers](super::readers), and the call fails as pending. Files never change, so a result is filed under the files
//! that it came from, and is right whenever it is found. What is in memory is laid over it when the call is repeated.

use std::any::Any;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{BackgroundRead, KeyPage, Layer, PendingRead, Place, ReadError, RowPage};
use ebb_protocol::value::{Metadata, Part, Span, Value};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::entry::StoredEntry;
use super::readers::{Read, Readers};
use super::table::{BadTable, TableKey};
use super::tree::{Tree, memtable_rows, newest_rows, newest_value};
use super::volume::Kind;
use super::{DiskStore, backlog};
use crate::memtable;
use crate::row::Row;
use crate::rules;

/// All that a result depends on, besides the files. A split changes a shard's `end`, and leaves it the same files.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Question {
    Value(Place),
    Metadata(Place),
    Part(Place, Span),
    Keys { from: u64, end: u64, limit: usize },
    Rows { from: Place, end: u64, max_bytes: usize },
    Entries(u64, usize),
    Layers { from: Place, end: u64, max_bytes: usize },
    RowsInHole { from: Place, end: u64, max_bytes: usize, applied: u64 },
    Names,
}

/// The number stands for the files that are read.
type Key = (ShardId, u64, Question);

pub struct Reads {
    readers: Arc<Readers>,
    pub blocks: bool,
    pub offloads: bool,
    /// A place begins with a hash of its key, so a weak one does here.
    filed: FxHashMap<Key, Weak<Read>>,
    /// How many were left when the dropped ones were last cleared out.
    held: usize,
    pub pending: Vec<PendingRead>,
    /// Of lookups of one key.
    pub cache_hits: u64,
    pub cache_misses: u64,
}

impl Reads {
    pub fn new(wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self {
            readers: Readers::new(wake),
            blocks: true,
            offloads: false,
            filed: FxHashMap::default(),
            held: 0,
            pending: Vec::new(),
            cache_hits: 0,
            cache_misses: 0,
        }
    }

    /// `work` gives a result and its size.
    fn answer<T: Any + Clone + Send>(
        &mut self,
        key: Key,
        work: impl FnOnce() -> (T, usize) + Send + 'static,
    ) -> Result<T, ReadError> {
        self.answer_with(key, || work)
    }

    /// The same, where even preparing the work is worth saving.
    fn answer_with<T: Any + Clone + Send, W: FnOnce() -> (T, usize) + Send + 'static>(
        &mut self,
        key: Key,
        prepare: impl FnOnce() -> W,
    ) -> Result<T, ReadError> {
        if self.blocks {
            return Ok(prepare()().0);
        }
        if let Some(read) = self.filed.get(&key).and_then(Weak::upgrade) {
            if !read.is_done() {
                self.pending.push(read);
                return Err(ReadError::Pending);
            }
            // A read that has passed its quota has no result, and is made again.
            if let Some(result) = read.result() {
                // Nobody needs the same entries twice, and names may leave the kernel's cache.
                if matches!(key.2, Question::Entries(..) | Question::Names) {
                    self.forget(&key);
                }
                return Ok(result);
            }
        }
        if self.filed.len() > 2 * self.held {
            self.filed.retain(|_, read| read.strong_count() > 0);
            self.held = self.filed.len() + 16;
            self.filed.shrink_to(4 * self.held);
        }
        self.cache_misses +=
            u64::from(matches!(key.2, Question::Value(_) | Question::Metadata(_) | Question::Part(..)));
        let read = self.readers.prepare(prepare());
        self.filed.insert(key, Arc::downgrade(&read));
        self.pending.push(read);
        Err(ReadError::Pending)
    }

    fn forget(&mut self, key: &Key) {
        self.filed.remove(key).and_then(|read| read.upgrade()).inspect(|read| read.free());
    }
}

impl Tree {
    fn files(&self) -> u64 {
        self.runs.iter().fold(0, |hash, run| xxh3_64_with_seed(&run.id.to_le_bytes(), hash))
    }

    fn without_memtables(&self) -> Self {
        Self::new(self.runs.clone(), self.flushed)
    }

    fn snapshot(&self) -> Self {
        Self { memtables: self.memtables.clone(), applied: self.applied, ..self.without_memtables() }
    }

    fn over(&self, rank: u64, older: Vec<Row>) -> impl Iterator<Item = Result<Row, BadTable>> {
        let mut sources = memtable_rows(&self.memtables, rank);
        sources.push(Box::new(older.into_iter().map(Ok)));
        newest_rows(sources)
    }
}

impl DiskStore {
    pub(super) fn read<T>(
        &mut self,
        shard: ShardId,
        read: impl FnOnce(&Tree, &mut Reads) -> Result<Result<T, BadTable>, ReadError>,
    ) -> Result<T, ReadError> {
        let replica = self.replicas.get(&shard);
        if replica.is_some_and(|replica| replica.state.log_only) {
            return Err(rules::no_tree(shard));
        }
        read(replica.map_or(&Tree::default(), |replica| &replica.tree), &mut self.reads)?
            .map_err(|bad| self.found_damage(shard, bad))
    }

    pub(super) fn look_up(
        &mut self,
        shard: ShardId,
        rank: u64,
        key: &[u8],
    ) -> Result<Option<Value>, ReadError> {
        self.look_up_part((shard, rank, key), Question::Value, |value| value, Value::size)
    }

    pub(super) fn look_up_metadata(
        &mut self,
        shard: ShardId,
        rank: u64,
        key: &[u8],
    ) -> Result<Option<Metadata>, ReadError> {
        self.look_up_part((shard, rank, key), Question::Metadata, |value| value.metadata(), |_| 0)
    }

    pub(super) fn look_up_span(
        &mut self,
        shard: ShardId,
        key: &[u8],
        span: Span,
    ) -> Result<Option<Part>, ReadError> {
        // A slice would keep the whole value in memory.
        let copy = move |value: Value| {
            let part = value.part(span);
            Part { bytes: Bytes::copy_from_slice(&part.bytes), ..part }
        };
        self.look_up_part(
            (shard, rank_of(key), key),
            |at| Question::Part(at, span),
            copy,
            |part| part.bytes.len(),
        )
    }

    fn look_up_part<T: Any + Clone + Send>(
        &mut self,
        (shard, rank, key): (ShardId, u64, &[u8]),
        question: impl FnOnce(Place) -> Question,
        part: impl Fn(Value) -> T + Send + 'static,
        size: fn(&T) -> usize,
    ) -> Result<Option<T>, ReadError> {
        self.read(shard, |tree, reads| {
            if let Some(value) = tree.memtables.iter().find_map(|memtable| memtable.get(rank, key)) {
                reads.cache_hits += 1;
                return Ok(Ok(value.map(part)));
            }
            let mut tables = tree.tables_for(rank).peekable();
            if !reads.offloads {
                let wanted = TableKey::new(rank, key);
                while let Some(found) = tables.peek().and_then(|table| table.get_cached(&wanted)) {
                    if let Some(value) = found {
                        reads.cache_hits += 1;
                        return Ok(Ok(value.map(part)));
                    }
                    tables.next();
                }
            }
            if tables.peek().is_none() {
                reads.cache_hits += 1;
                return Ok(Ok(None));
            }
            let question = question((rank, Bytes::copy_from_slice(key)));
            reads.answer_with((shard, tree.files(), question), || {
                let (rest, wanted) = (Vec::from_iter(tables.cloned()), TableKey::new(rank, key));
                move || {
                    let value = newest_value(&rest, &wanted).map(|value| value.map(part));
                    let bytes = value.iter().flatten().map(size).sum();
                    (value, bytes)
                }
            })
        })
    }

    pub(super) fn read_keys(
        &mut self,
        shard: ShardId,
        from: u64,
        limit: usize,
    ) -> Result<KeyPage, ReadError> {
        let end = self.sharding.ranks(shard).end;
        self.read(shard, |tree, reads| {
            if tree.runs.is_empty() {
                return Ok(tree.scan(from..end, limit));
            }
            let (key, files) =
                ((shard, tree.files(), Question::Keys { from, end, limit }), tree.without_memtables());
            Ok(reads.answer(key, move || (files.scan(from..end, limit), 0))?.and_then(|older| {
                let row = |(key, header): (Bytes, _)| {
                    Row::new(rank_of(&key), key, Some(Value { header, bytes: Bytes::new() }))
                };
                let next_rank = older.next_rank;
                let rows = tree.over(from, older.into_rows().map(row).collect());
                let page = memtable::page(rows, next_rank.unwrap_or(end), limit)?;
                Ok(KeyPage { next_rank: page.next_rank.or(next_rank), ..page })
            }))
        })
    }

    pub(super) fn read_rows(
        &mut self,
        shard: ShardId,
        from: &Place,
        end: u64,
        max_bytes: usize,
    ) -> Result<RowPage, ReadError> {
        let end = self.sharding.ranks(shard).end.min(end);
        self.read(shard, |tree, reads| {
            if tree.runs.is_empty() {
                return Ok(tree.rows(from, end, max_bytes));
            }
            let key = (shard, tree.files(), Question::Rows { from: from.clone(), end, max_bytes });
            let (files, start) = (tree.without_memtables(), from.clone());
            Ok(reads.answer(key.clone(), move || (files.rows(&start, end, max_bytes), 0))?.and_then(
                |older| {
                    reads.forget(&key);
                    let rows =
                        older.rows.into_iter().map(|((rank, key), value)| Row::new(rank, key, Some(value)));
                    let is_covered =
                        |row: &Row| older.next.as_ref().is_none_or(|it| (row.rank, &row.key) < (it.0, &it.1));
                    let rows = tree
                        .over(from.0, rows.collect())
                        .take_while(|row| row.as_ref().is_ok_and(is_covered));
                    let page = memtable::row_page(rows, (tree.applied, from), end, max_bytes)?;
                    Ok(RowPage { next: page.next.or(older.next), ..page })
                },
            ))
        })
    }

    pub(super) fn read_entries(
        &mut self,
        shard: ShardId,
        from: u64,
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>, ReadError> {
        let Some(backlog) = self.replicas.get(&shard).map(|replica| &replica.backlog) else {
            return Ok(Vec::new());
        };
        let Some(spill) = backlog.spill_with(from).cloned() else {
            return Ok(backlog.read_recent(from, max_bytes));
        };
        let key = (shard, spill.meta.number, Question::Entries(from, max_bytes));
        let entries = self.reads.answer(key, move || (backlog::read_spill(&spill, from, max_bytes), 0))?;
        entries.map_err(|bad| self.found_damage(shard, bad))
    }

    pub(super) fn read_layers(
        &mut self,
        shard: ShardId,
        from: &Place,
        max_bytes: usize,
    ) -> Result<Vec<Layer>, ReadError> {
        let Some(tree) = self.snapshot(shard) else { return Ok(Vec::new()) };
        let (end, from) = (self.sharding.ranks(shard).end, from.clone());
        let key = (shard, tree.files(), Question::Layers { from: from.clone(), end, max_bytes });
        self.reads.answer(key, move || (tree.layers(&from, end, max_bytes), 0))
    }

    pub(super) fn read_in_hole(
        &mut self,
        shard: ShardId,
        from: &Place,
        max_bytes: usize,
    ) -> Result<Option<RowPage>, ReadError> {
        let Some(tree) = self.snapshot(shard) else { return Ok(None) };
        let (end, from) = (self.sharding.ranks(shard).end, from.clone());
        let key = (
            shard,
            tree.files(),
            Question::RowsInHole { from: from.clone(), end, max_bytes, applied: tree.applied },
        );
        self.reads.answer(key, move || (tree.rows_in_hole(&from, end, max_bytes), 0))
    }

    /// Brings the names of a replica's files into the kernel's cache, so that a fresh look at them needs no disk.
    pub(super) fn cache_names(&mut self, shard: ShardId) -> Result<(), ReadError> {
        let replica = self.replicas.get(&shard);
        let oldest = replica.and_then(|it| it.oldest).map_or(self.synced_segment, |oldest| oldest.segment);
        let segments = (oldest..=self.log.segment).map(|it| self.table_cache.volume.path(Kind::Segment, it));
        let tables = replica.into_iter().flat_map(|it| it.tree.tables()).map(|table| table.path());
        let paths = Vec::from_iter(tables.chain(segments));
        self.reads
            .answer((shard, 0, Question::Names), move || (paths.iter().for_each(|it| _ = it.exists()), 0))
    }

    fn snapshot(&self, shard: ShardId) -> Option<Tree> {
        self.replicas.get(&shard).filter(|replica| !replica.state.log_only).map(|full| full.tree.snapshot())
    }
}
