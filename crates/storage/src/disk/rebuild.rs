//! Writes a table again from its own rows, when only its index, filter or end is damaged.
//!
//! The blocks of rows lie end to end from the file's start, each with its type and checksum. So they can be read though
//! the table can't be opened, and no other replica is needed.

use std::io::{BufReader, Seek};
use std::sync::Arc;

use lsm_tree::CompressionType;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Block, DataBlock};

use super::DiskStore;
use super::direct::open_for_small_reads;
use super::table::{Table, TableCache, TableMeta, TableWriter, to_row};
use super::tree::Run;

impl Table {
    /// By its table of contents.
    fn end_of_rows(&self) -> Option<u64> {
        let contents = sfa::Reader::from_reader(&mut self.file_with_sound_tail().ok()?).ok()?;
        contents.toc().section(b"data").map(|rows| rows.pos() + rows.len())
    }

    /// Returns false if a block of rows is bad, or `take` refuses one.
    fn read_blocks(&self, mut take: impl FnMut(DataBlock) -> bool) -> bool {
        let mut read = || -> lsm_tree::Result<bool> {
            let mut file = BufReader::new(open_for_small_reads(&self.path())?);
            // Either the contents or the next header may be what is damaged.
            let end = self.end_of_rows();
            while Header::decode_from(&mut file)?.block_type == BlockType::Data {
                file.seek_relative(-(Header::serialized_len() as i64))?;
                if !take(DataBlock::new(Block::from_reader(&mut file, CompressionType::None)?)) {
                    return Ok(false);
                }
                if Some(file.stream_position()?) == end {
                    break;
                }
            }
            Ok(file.stream_position()? > Header::serialized_len() as u64)
        };
        read().unwrap_or(false)
    }

    pub fn rebuild(&self, table_cache: &Arc<TableCache>) -> Option<Vec<Arc<Table>>> {
        // Most suspects have a bad row, and are checked again and again.
        if self.meta.bytes > table_cache.volume.room() || !self.read_blocks(|_| true) {
            return None;
        }
        let mut writer = TableWriter::new(table_cache).divided_at(Some(self.meta.first_rank));
        let is_written = self.read_blocks(|block| {
            block.iter().all(|item| writer.push(to_row(item.materialize(block.as_slice()))).is_ok())
        });
        let tables = is_written.then(|| writer.finish().ok())??;
        let sum = |field: fn(&TableMeta) -> u64| tables.iter().map(|table| field(&table.meta)).sum::<u64>();
        let has_all =
            (sum(|meta| meta.rows), sum(|meta| meta.deletions)) == (self.meta.rows, self.meta.deletions);
        (has_all && tables.iter().all(|table| table.open().is_ok())).then_some(tables)
    }
}

impl DiskStore {
    /// In every tree or log that has the table, since the halves of a split share some.
    pub(super) fn replace_table(&mut self, number: u64, rebuilt: &[Arc<Table>]) {
        let is_it = |table: &Arc<Table>| table.meta.number == number;
        let users = self.replicas.iter().filter(|(_, it)| it.tables_in_use().any(is_it));
        for shard in Vec::from_iter(users.map(|(&shard, _)| shard)) {
            let replica = self.replicas.change(shard);
            if let Some(place) = replica.backlog.spills.iter().position(is_it) {
                replica.backlog.spills.splice(place..=place, rebuilt.iter().cloned());
            }
            for run in &mut replica.tree.runs {
                let Some(place) = run.tables.iter().position(is_it) else { continue };
                let tables = [&run.tables[..place], rebuilt, &run.tables[place + 1..]].concat();
                let new =
                    Run::clipped(tables, run.shadow, run.clip.clone(), run.last_entry).expect("it has rows");
                *run = Run { id: run.id, merging: run.merging, ..new.with_hold(run.held) };
            }
            // It reads the old file.
            self.mends.remove(&shard);
            self.log_manifest(shard);
            self.damage_news.push(shard);
            tracing::info!(%shard, "wrote table {number:016x} again from its rows, which are sound");
        }
    }
}
