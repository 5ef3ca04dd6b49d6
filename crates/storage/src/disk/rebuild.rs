//! Writes a table again from its own rows, when only its index, filter or end is damaged, and parity is no help: the file
//! was cut short, say, or an earlier release wrote it.

use std::sync::Arc;

use ebb_protocol::ShardId;

use super::DiskStore;
use super::table::{Table, TableCache, TableMeta, TableWriter};
use super::tree::Run;

impl Table {
    /// Whether its blocks of rows are all sound, and have as many rows as the log says. If not, it may be another table.
    pub fn has_every_row(&self) -> bool {
        let (mut rows, mut deletions) = (0, 0);
        let ended = self.walk(|_, block| {
            for row in block?.iter().filter(|row| !row.is_dedup_record()) {
                (rows, deletions) = (rows + 1, deletions + u64::from(row.value.is_none()));
            }
            Some(())
        });
        ended.is_some() && (rows, deletions) == (self.meta.rows, self.meta.deletions)
    }

    pub fn rebuild(&self, table_cache: &Arc<TableCache>) -> Option<Vec<Arc<Table>>> {
        // Most suspects have a bad row, and are checked again and again.
        if self.meta.bytes > table_cache.volume.room() || !self.has_every_row() {
            return None;
        }
        let mut writer =
            TableWriter::new(table_cache).divided_at(Some(self.meta.first_rank)).covering(self.cover());
        self.walk(|_, rows| rows?.into_iter().try_for_each(|row| writer.push(row).ok()))?;
        let tables = writer.finish().ok()?;
        let sum = |field: fn(&TableMeta) -> u64| tables.iter().map(|table| field(&table.meta)).sum::<u64>();
        let has_all =
            (sum(|meta| meta.rows), sum(|meta| meta.deletions)) == (self.meta.rows, self.meta.deletions);
        (has_all && tables.iter().all(|table| table.open().is_ok())).then_some(tables)
    }
}

impl DiskStore {
    /// In every tree or log that has the table, since the halves of a split share some. Returns their shards.
    pub(super) fn replace_table(&mut self, number: u64, rebuilt: &[Arc<Table>]) -> Vec<ShardId> {
        let is_it = |table: &Arc<Table>| table.meta.number == number;
        let users = self.replicas.iter().filter(|(_, it)| it.tables_in_use().any(is_it));
        let users = Vec::from_iter(users.map(|(&shard, _)| shard));
        for &shard in &users {
            let replica = self.replicas.change(shard);
            if let Some(place) = replica.backlog.spills.iter().position(is_it) {
                replica.backlog.spills.splice(place..=place, rebuilt.iter().cloned());
            }
            for run in &mut replica.tree.runs {
                let Some(place) = run.tables.iter().position(is_it) else { continue };
                let tables = [&run.tables[..place], rebuilt, &run.tables[place + 1..]].concat();
                let new =
                    Run::clipped(tables, run.shadow, run.clip.clone(), run.last_entry).expect("it has rows");
                *run = Run { id: run.id, compacting: run.compacting, ..new.with_hold(run.held) };
            }
            // It reads the old file.
            self.mends.remove(&shard);
            self.log_manifest(shard);
        }
        users
    }
}
