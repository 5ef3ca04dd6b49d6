//! Picks a table's rows by their size, for estimates of its garbage.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};

use lsm_tree::CompressionType;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{Block, BlockHandle, IndexBlock};

use super::unindexed::read_rows;
use super::writer::stored_bytes;
use super::{BadTable, ENDS_A_STRETCHED_BLOCK, SCAN_BYTES, Table, to_io};
use crate::disk::block::invalid;
use crate::disk::direct::open_for_small_reads;

/// How many evenly spaced bytes of a table stand for it in estimates.
const SAMPLED_BYTES: u64 = 128;

impl Table {
    /// The ranks of rows that each stand for an equal part of the table's bytes, so a large row comes several times.
    pub fn sample_by_size(&self) -> Result<&[u64], BadTable> {
        if let Some(ranks) = self.sample.get() {
            return Ok(ranks);
        }
        let ranks = self.take_sample(&self.open()?).map_err(|error| self.bad(error))?;
        Ok(self.sample.get_or_init(|| ranks.into()))
    }

    /// Unless it is stretched, a block ends with the row that fills it, so the index has picked rows by their size already.
    fn take_sample(&self, table: &lsm_tree::Table) -> io::Result<Vec<u64>> {
        let index = table.regions.index.unwrap_or(table.regions.tli);
        let mut file = &open_for_small_reads(&self.path())?;
        file.seek(SeekFrom::Start(*index.offset()))?;
        let mut parts = BufReader::with_capacity(SCAN_BYTES as usize, file.take(index.size().into()));
        let count = SAMPLED_BYTES.min(table.metadata.data_block_count * 4);
        let (step, mut ranks) = ((*index.offset()).div_ceil(count.max(1)), Vec::new());
        while !parts.fill_buf()?.is_empty() {
            let part = IndexBlock::new(Block::from_reader(&mut parts, CompressionType::None).map_err(to_io)?);
            for handle in part.iter().map(|item| item.materialize(part.as_slice())) {
                let passed = |end: u64| ((end + step / 2) / step) as usize;
                let end = *handle.offset() + u64::from(handle.size());
                if handle.seqno() == ENDS_A_STRETCHED_BLOCK && passed(end) > ranks.len() {
                    ends_of_rows(file, *handle.as_ref())?
                        .for_each(|(end, rank)| ranks.resize(passed(end), rank));
                }
                ranks.resize(passed(end), bytes::Buf::get_u64(&mut &handle.end_key()[..]));
            }
        }
        Ok(ranks)
    }

    /// How many bytes the rows of these ranks may take. It reads nothing, so that is all of them until there is a sample.
    pub fn most_bytes_of(&self, is_meant: impl Fn(u64) -> bool) -> u64 {
        self.sample.get().map_or(self.meta.bytes, |ranks| {
            let meant = ranks.iter().filter(|rank| is_meant(**rank)).count();
            self.meta.bytes * meant as u64 / ranks.len().max(1) as u64
        })
    }
}

/// Where in the file each of a block's rows would end if all were packed equally well, and its rank.
fn ends_of_rows(file: &File, block: BlockHandle) -> io::Result<impl Iterator<Item = (u64, u64)>> {
    let rows = read_rows(file, block).ok_or_else(|| invalid("a block can't be read"))?;
    let (all, mut passed) = (rows.iter().map(stored_bytes).sum::<usize>() as u64, 0);
    Ok(rows.into_iter().map(move |row| {
        passed += stored_bytes(&row) as u64;
        (*block.offset() + passed * u64::from(block.size()) / all, row.rank)
    }))
}
