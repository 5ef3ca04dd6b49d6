//! Finds a table's rows without its index, filter or end, for when those are damaged beyond its parity, or cut off with it.
//!
//! The blocks of rows lie end to end from the file's start, each with its type, length and checksum. So they can be read
//! though the table can't be opened, as far as the first bad header.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::store::Place;
use itertools::Itertools;
use lsm_tree::CompressionType;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock};

use super::meta::BadTable;
use super::{Table, detach_item, to_row};
use crate::disk::direct::open_for_small_reads;
use crate::row::Row;

/// Stretches of a table from its start, each with the first place after it. One that can't be read has no handle.
pub type Blocks = Vec<(Place, Option<BlockHandle>)>;

pub fn read_block(file: &File, handle: BlockHandle) -> Option<Block> {
    let mut bytes = vec![0; handle.size() as usize];
    file.read_exact_at(&mut bytes, *handle.offset()).ok()?;
    // The table's own word on it may be lost. Uncompressed rows begin with a row's kind, which is 0 or 1. LZ4 begins
    // with a count of literals in the high four bits, which can't be 0.
    let has_rows = Header::decode_from(&mut &bytes[..]).ok()?.block_type == BlockType::Data;
    let is_compressed = has_rows && *bytes.get(Header::serialized_len())? >= 0x10;
    let compression = if is_compressed { CompressionType::Lz4 } else { CompressionType::None };
    Block::from_reader(&mut &bytes[..], compression).ok()
}

pub(super) fn read_rows(file: &File, handle: BlockHandle) -> Option<Vec<Row>> {
    let block = DataBlock::new(read_block(file, handle)?);
    block.iter().map(|item| to_row(detach_item(item.materialize(block.as_slice()))).ok()).collect()
}

impl Table {
    /// Where the rows end, according to the file's table of contents.
    fn end_of_rows(&self) -> Option<u64> {
        let contents = sfa::Reader::from_reader(&mut self.file_with_sound_tail().ok()?).ok()?;
        contents.toc().section(b"data").map(|rows| rows.pos() + rows.len())
    }

    /// Gives `take` each block's rows, or `None` for a bad block, until it refuses. Returns `None` unless that was all.
    pub fn walk(&self, mut take: impl FnMut(BlockHandle, Option<Vec<Row>>) -> Option<()>) -> Option<()> {
        let file = open_for_small_reads(&self.path()).ok()?;
        // Either the contents or the header after the rows may be what is damaged.
        let (mut offset, end) = (0, self.end_of_rows());
        while Some(offset) != end {
            let mut header = [0; Header::serialized_len()];
            file.read_exact_at(&mut header, offset).ok()?;
            let Header { block_type, data_length, .. } = Header::decode_from(&mut &header[..]).ok()?;
            if block_type != BlockType::Data {
                break;
            }
            let handle = BlockHandle::new(BlockOffset(offset), data_length.checked_add(header.len() as u32)?);
            take(handle, read_rows(&file, handle))?;
            offset += u64::from(handle.size());
        }
        (offset > 0).then_some(())
    }

    /// Lists the blocks that a walk finds, for later reads. This reads the whole file.
    pub fn index_by_walking(&self) {
        let (mut blocks, mut follows_a_bad_one, mut is_sound) = (Blocks::new(), false, true);
        let ended = self.walk(|handle, rows| {
            let Some(rows) = rows else {
                (follows_a_bad_one, is_sound) = (true, false);
                return Some(());
            };
            let (first, last) = (rows.first()?, rows.last()?);
            blocks.extend(
                std::mem::take(&mut follows_a_bad_one).then(|| ((first.rank, first.key.clone()), None)),
            );
            blocks.push(((last.rank, Bytes::from([&last.key[..], &[0]].concat())), Some(handle)));
            Some(())
        });
        // Sound rows that couldn't be rebuilt may be another table's.
        self.set_walked((ended.is_none() || !is_sound).then(|| Arc::new(blocks)));
    }

    /// The rows from a place to the end of the last of these blocks.
    pub fn walked_rows(
        &self,
        blocks: Arc<Blocks>,
        from: Place,
    ) -> impl Iterator<Item = Result<Row, BadTable>> + use<'_> {
        let file = open_for_small_reads(&self.path()).ok();
        let wanted = blocks.partition_point(|(end, _)| *end <= from)..blocks.len();
        let read = move |index: usize| {
            let rows = file.as_ref().zip(blocks[index].1).and_then(|(file, handle)| read_rows(file, handle));
            rows.ok_or_else(|| self.bad(std::io::Error::other("a block can't be read")))
        };
        wanted.map(read).flatten_ok().filter_ok(move |row| (row.rank, &row.key) >= (from.0, &from.1))
    }
}
