//! A replica's rows, as backups and exports read them. They may include those of a shard that was split off.

use std::io;
use std::sync::Arc;

use ebb_protocol::ShardId;
use ebb_protocol::log::{Effect, EntryId, Position};

use super::jobs::Report;
use super::large_rows::newest_rows_of_runs;
use super::table::{BadTable, Table};
use super::tree::{Rows, Run, memtable_rows, newest_rows};
use super::{DiskStore, Export};
use crate::memtable::Memtable;
use crate::row::rows_of;

impl DiskStore {
    /// Takes a full replica as it will be if its log commits up to `end`. The caller must learn that it has before it
    /// shows any row.
    pub fn export_through(&mut self, shard: ShardId, end: Position) -> io::Result<Export> {
        let (mut export, mut uncommitted) = (self.export(shard, 0)?, Memtable::default());
        for stored in self.replica(shard).backlog.recent(export.position.index, end.index) {
            let entry = stored.entry();
            uncommitted.insert(rows_of(&entry, &mut export.clock));
            (export.position, export.checksum) = (entry.position, entry.checksum());
        }
        if export.position != end {
            return Err(io::Error::other(format!("shard {shard} can't be read as of entry {}", end.index)));
        }
        export.bytes += uncommitted.bytes;
        export.memtables.insert(0, Arc::new(uncommitted));
        Ok(export)
    }
}

impl Export {
    pub fn entry(&self) -> EntryId {
        EntryId { position: self.position, checksum: self.checksum }
    }

    /// The shard's time. Rows that had expired by then may be gone.
    pub fn millis(&self) -> u64 {
        self.clock.as_ref().map_or(0, |clock| clock.millis())
    }

    /// The rows of each table, oldest first, and then those in memory.
    pub fn by_table(&self) -> impl Iterator<Item = impl Iterator<Item = io::Result<(u64, Effect)>>> {
        let in_memory: Rows = Box::new(newest_rows(memtable_rows(&self.memtables, 0)));
        let tables =
            self.oldest_first().map(|table| Box::new(newest_rows(vec![Box::new(table.all_rows())])) as Rows);
        tables.chain([in_memory]).map(|rows| self.ranked(rows))
    }

    /// Each table's checksum, oldest first, and then `None` for the rows in memory.
    pub fn checksums(&self) -> impl Iterator<Item = Option<u128>> {
        self.oldest_first().map(|table| Some(table.meta.checksum)).chain([None])
    }

    fn oldest_first(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().rev().flat_map(|run| &run.tables)
    }

    /// The newest row of each key.
    pub fn merged(&self) -> impl Iterator<Item = io::Result<(u64, Effect)>> {
        self.ranked(Box::new(newest_rows_of_runs(
            memtable_rows(&self.memtables, 0),
            &self.runs,
            Run::all_rows,
        )))
    }

    fn ranked<'a>(&'a self, rows: Rows<'a>) -> impl Iterator<Item = io::Result<(u64, Effect)>> {
        let report = |bad: BadTable| {
            let error =
                io::Error::other(format!("its copy of shard {} is damaged: {}", self.shard, bad.cause));
            self.reporter.report(None, Report::Damaged(bad));
            error
        };
        rows.map(move |row| {
            row.map(|row| (row.rank, Effect { key: row.key, value: row.value })).map_err(report)
        })
    }
}
