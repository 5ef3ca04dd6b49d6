//! Looks a key up in blocks that this process or the kernel has in memory. `lsm-tree`'s own lookup may wait for the disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use ebb_protocol::value::Value;
use lsm_tree::table::block::BlockType;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::block::FilterBlock;
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock};
use lsm_tree::{CompressionType, SeqNo};

use super::{Table, TableKey, detach, to_row};
use crate::disk::open_tables::OpenTable;
use crate::disk::residency::Mapping;

/// Even checking and unpacking a larger one would hold up the caller.
const LARGEST_BLOCK_BYTES: u32 = 256 << 10;

impl Table {
    /// `None` if that takes the disk, or meets any fault. Otherwise as [`Table::get`].
    pub fn get_cached(&self, key: &TableKey) -> Option<Option<Option<Value>>> {
        let OpenTable { table, mapping } = self.table_cache.open.get(&self.meta.number)?;
        let mapping = mapping.as_deref();
        if let Some(filters) = table.regions.filter_tli
            && let Some(filter) = self.descend(mapping, filters, key)?
            && !FilterBlock::new(self.cached_block(
                mapping,
                filter,
                BlockType::Filter,
                CompressionType::None,
            )?)
            .maybe_contains_hash(key.hash)
            .ok()?
        {
            return Some(None);
        }
        let Some(mut handle) = self.descend(mapping, table.regions.tli, key)? else { return Some(None) };
        if table.regions.index.is_some() {
            handle = self.descend(mapping, handle, key)??;
        }
        let block =
            self.cached_block(mapping, handle, BlockType::Data, table.metadata.data_block_compression)?;
        let row = DataBlock::new(block).point_read(&key.bytes, SeqNo::MAX).map(to_row).transpose().ok()?;
        Some(row.map(|row| row.value.map(|value| Value { bytes: detach(value.bytes), ..value })))
    }

    /// The block to which an index leads the key, unless the key is past them all.
    fn descend(
        &self,
        mapping: Option<&Mapping>,
        index: BlockHandle,
        key: &TableKey,
    ) -> Option<Option<BlockHandle>> {
        let index =
            IndexBlock::new(self.cached_block(mapping, index, BlockType::Index, CompressionType::None)?);
        let mut handles = index.iter();
        let first = handles.seek(&key.bytes, SeqNo::MAX).then(|| handles.next()).flatten();
        Some(first.map(|handle| *handle.materialize(index.as_slice()).as_ref()))
    }

    fn cached_block(
        &self,
        mapping: Option<&Mapping>,
        handle: BlockHandle,
        kind: BlockType,
        compression: CompressionType,
    ) -> Option<Block> {
        let cache = &self.table_cache;
        if let Some(block) = cache.blocks.get_block(self.id(), handle.offset()) {
            return Some(block);
        }
        let file =
            cache.files.access_for_table(&self.id()).filter(|_| handle.size() <= LARGEST_BLOCK_BYTES)?;
        // A read that refuses to wait still starts the disk on it, and nothing could call that off.
        let place = *handle.offset()..*handle.offset() + u64::from(handle.size());
        mapping?.pages(place).filter(|pages| pages.iter().all(|page| page & 1 == 1))?;
        let mut bytes = vec![0; handle.size() as usize];
        match read_without_waiting(&file, &mut bytes, *handle.offset()) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                file.read_exact_at(&mut bytes, *handle.offset()).ok()?
            }
            read => _ = read.ok().filter(|count| *count == bytes.len())?,
        }
        let block = Block::from_reader(&mut &bytes[..], compression)
            .ok()
            .filter(|it| it.header.block_type == kind)?;
        cache.blocks.insert_block(self.id(), handle.offset(), block.clone());
        Some(block)
    }
}

/// Through libc, where tests act a slow disk.
#[allow(unsafe_code)]
fn read_without_waiting(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    let part = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: `part` names exactly `bytes`, which outlives the call, and `file` keeps the descriptor open.
    let count = unsafe { libc::preadv2(file.as_raw_fd(), &part, 1, offset as _, libc::RWF_NOWAIT) };
    usize::try_from(count).map_err(|_| io::Error::last_os_error())
}
