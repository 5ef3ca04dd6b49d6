//! Finds rows through a table's index and the block cache.
//!
//! `lsm-tree`'s own reads may wait for the disk, and trust whatever is cached. Here a cached block carries the checksum of
//! its unpacked bytes, and no row is taken from it unchecked. So those reads must never be used on the same cache.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ebb_protocol::hashed;
use itertools::Itertools;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock, KeyedBlockHandle};
use lsm_tree::{Checksum, CompressionType, InternalValue, SeqNo};

use super::{Table, TableKey, detach_item, filter, to_io};
use crate::disk::direct::open_for_small_reads;
use crate::disk::open_tables::OpenTable;

/// Even checking and unpacking a larger one would hold up a caller that can't wait.
const LARGEST_BLOCK_BYTES: u32 = 256 << 10;
/// A block of rows that is larger than this when unpacked has one large value, and nothing else.
const LARGEST_SHARED_BLOCK_BYTES: u32 = 256 << 10;
/// LZ4 packs no block to a smaller part of its size.
const BEST_PACKING: u32 = 256;

pub(super) struct BlockReader<'a> {
    pub table: &'a Table,
    pub open: OpenTable,
    /// Otherwise it fails if neither this process nor the kernel has a block.
    pub may_wait: bool,
}

impl<'a> BlockReader<'a> {
    pub fn get(&self, key: &TableKey) -> io::Result<Option<InternalValue>> {
        if !self.may_have(key)? {
            return Ok(None);
        }
        let regions = &self.open.table.regions;
        let top = IndexBlock::new(self.block(regions.tli, BlockType::Index)?);
        let (mut handle, mut part) = (handles_from(&top, &key.bytes).next(), None);
        if let Some(of_part) = handle.filter(|_| regions.index.is_some()) {
            let part = part.insert(IndexBlock::new(self.block(of_part, BlockType::Index)?));
            handle = handles_from(part, &key.bytes).next();
        }
        let rows = handle.map(|handle| self.block(handle, BlockType::Data)).transpose()?;
        let found = rows.and_then(|rows| DataBlock::new(rows).point_read(&key.bytes, SeqNo::MAX));
        // A row that is found shows that the index led the right way.
        if found.is_none() {
            part.iter().chain([&top]).for_each(|index| check(&index.inner));
        }
        Ok(found)
    }

    fn may_have(&self, key: &TableKey) -> io::Result<bool> {
        let regions = &self.open.table.regions;
        let top = regions.filter_tli.map(|top| self.block(top, BlockType::Index)).transpose()?;
        let top = top.map(IndexBlock::new);
        let handle = top.as_ref().map_or(regions.filter, |top| handles_from(top, &key.bytes).next());
        let Some(handle) = handle else { return Ok(true) };
        let may_have = filter::may_have(&self.block(handle, BlockType::Filter)?.data, key.hash)?;
        // Another part of the filter would deny the key too.
        if !may_have {
            top.iter().for_each(|top| check(&top.inner));
        }
        Ok(may_have)
    }

    /// Each block's items, from a key on. They don't keep the block in memory. They stop at a large value from the rank
    /// `end` on, which isn't read.
    pub fn items_from(
        self,
        key: Vec<u8>,
        end: u64,
    ) -> impl Iterator<Item = io::Result<Vec<InternalValue>>> + use<'a> {
        let (regions, mut unread) = (&self.open.table.regions, Vec::new());
        // The blocks that are still to be read, the next one last, each with how many indexes lie between it and the rows,
        // and whether its last row is past the end.
        unread.push((regions.tli, 1 + usize::from(regions.index.is_some()), false));
        let mut read = move || loop {
            let Some((handle, depth, passes_end)) = unread.pop() else { return Ok(None) };
            if depth == 0 {
                if passes_end && self.has_one_large_value(handle) {
                    unread.clear();
                    return Ok(None);
                }
                let rows = DataBlock::new(self.block(handle, BlockType::Data)?);
                let mut items = rows.iter();
                items.seek(&key);
                return Ok(Some(items.map(|item| detach_item(item.materialize(rows.as_slice()))).collect()));
            }
            let index = IndexBlock::new(self.block(handle, BlockType::Index)?);
            check(&index.inner);
            let next =
                |it: KeyedBlockHandle| (*it.as_ref(), depth - 1, it.end_key()[..] >= end.to_be_bytes()[..]);
            unread.extend(keyed_handles_from(&index, &key).map(next).collect_vec().into_iter().rev());
        };
        std::iter::from_fn(move || read().transpose())
    }

    /// In doubt it says no, and the block's own read meets the fault.
    fn has_one_large_value(&self, handle: BlockHandle) -> bool {
        let unpacked_bytes = || {
            let mut header = [0; Header::serialized_len()];
            self.file().ok()?.read_exact_at(&mut header, *handle.offset()).ok()?;
            Some(Header::decode_from(&mut &header[..]).ok()?.uncompressed_length)
        };
        !self.table.may_be_outdated()
            && handle.size() > LARGEST_SHARED_BLOCK_BYTES / BEST_PACKING
            && match self.table.table_cache.blocks.get_block(self.table.id(), handle.offset()) {
                Some(block) => Some(block.header.uncompressed_length),
                None => unpacked_bytes(),
            } > Some(LARGEST_SHARED_BLOCK_BYTES)
    }

    /// Only a block of rows is checked if it comes from the cache. A filter comes with its [sums](filter).
    fn block(&self, handle: BlockHandle, kind: BlockType) -> io::Result<Block> {
        let (cache, has_rows) = (&self.table.table_cache.blocks, kind == BlockType::Data);
        if let Some(block) = cache.get_block(self.table.id(), handle.offset()) {
            if has_rows {
                check(&block);
            }
            return Ok(block);
        }
        let compression =
            if has_rows { self.open.table.metadata.data_block_compression } else { CompressionType::None };
        let mut block = match self.may_wait {
            true if handle.size() > LARGEST_BLOCK_BYTES => {
                let (file, turns) = (self.file()?, &self.table.table_cache.large_reads);
                turns.in_turn(handle.size(), || Block::from_file(&file, handle, compression))
            }
            true => Block::from_file(&*self.file()?, handle, compression),
            false => Block::from_reader(&mut &self.resident_bytes(handle)?[..], compression),
        }
        .map_err(to_io)?;
        if block.header.block_type != kind {
            return Err(io::Error::other("a block is of the wrong kind"));
        }
        if compression != CompressionType::None {
            block.header.checksum = Checksum::from_raw(hashed::hash_block(&block.data));
        }
        if kind == BlockType::Filter {
            block = filter::with_sums(block);
        }
        cache.insert_block(self.table.id(), handle.offset(), block.clone());
        Ok(block)
    }

    fn file(&self) -> io::Result<Arc<File>> {
        let (files, id) = (&self.table.table_cache.files, self.table.id());
        if let Some(file) = files.access_for_table(&id) {
            return Ok(file);
        }
        let file = Arc::new(open_for_small_reads(&self.table.path())?);
        files.insert_for_table(id, file.clone());
        Ok(file)
    }

    fn resident_bytes(&self, handle: BlockHandle) -> io::Result<Vec<u8>> {
        // A read that refuses to wait still starts the disk on it, and nothing could call that off.
        let is_resident = || {
            let place = *handle.offset()..*handle.offset() + u64::from(handle.size());
            let pages = self.open.mapping.as_ref().and_then(|mapping| mapping.pages(place));
            pages.is_some_and(|pages| pages.iter().all(|page| page & 1 == 1))
        };
        let file = self.table.table_cache.files.access_for_table(&self.table.id());
        let file = file.filter(|_| handle.size() <= LARGEST_BLOCK_BYTES && is_resident());
        let (file, mut bytes) = (file.ok_or(ErrorKind::WouldBlock)?, vec![0; handle.size() as usize]);
        match read_without_waiting(&file, &mut bytes, *handle.offset()) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                file.read_exact_at(&mut bytes, *handle.offset())?
            }
            Ok(count) if count == bytes.len() => {}
            _ => return Err(ErrorKind::WouldBlock.into()),
        }
        Ok(bytes)
    }
}

#[track_caller]
fn check(block: &Block) {
    hashed::check(hashed::hash_block(&block.data) == block.header.checksum.into_u128());
}

/// The blocks that an index lists, from the one that could hold the key.
fn handles_from(index: &IndexBlock, key: &[u8]) -> impl Iterator<Item = BlockHandle> {
    keyed_handles_from(index, key).map(|handle| *handle.as_ref())
}

fn keyed_handles_from(index: &IndexBlock, key: &[u8]) -> impl Iterator<Item = KeyedBlockHandle> {
    let mut handles = index.iter();
    let handles = handles.seek(key, SeqNo::MAX).then_some(handles).into_iter().flatten();
    handles.map(|handle| handle.materialize(index.as_slice()))
}

/// Through libc, where tests act a slow disk.
#[allow(unsafe_code)]
fn read_without_waiting(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    let part = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: `part` names exactly `bytes`, which outlives the call, and `file` keeps the descriptor open.
    let count = unsafe { libc::preadv2(file.as_raw_fd(), &part, 1, offset as _, libc::RWF_NOWAIT) };
    usize::try_from(count).map_err(|_| io::Error::last_os_error())
}
