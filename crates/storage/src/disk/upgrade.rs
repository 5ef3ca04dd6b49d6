//! Writes the tables of earlier releases again in the present format, one at a time, so that they have parity too.

use std::sync::Arc;

use super::DiskStore;
use super::jobs::Lane;
use super::table::{Fault, Table};

/// A table's number and what takes its place, or `None` if none was outdated.
pub type Upgraded = Result<Option<(u64, Vec<Arc<Table>>)>, Fault>;

impl DiskStore {
    /// Tables that a copy or a mend is reading are left for a later tick, as are those for which there is no room.
    pub(super) fn upgrade_some(&mut self) {
        let replicas =
            self.replicas.iter().filter(|(shard, it)| !it.holds_files && !self.mends.contains_key(shard));
        let tables = replicas.flat_map(|(_, replica)| replica.tables_in_use());
        let mut tables =
            Vec::from_iter(tables.filter(|it| it.may_be_outdated() && !self.suspects.contains(it)).cloned());
        if !tables.is_empty() {
            let room = self.table_cache.volume.room();
            tables.retain(|table| 2 * table.meta.bytes <= room);
        }
        if !tables.is_empty() && self.jobs.has_room(Lane::Upgrade) {
            self.jobs.upgrade(tables.iter().map(Arc::downgrade).collect());
        }
    }

    pub(super) fn finish_upgrade(&mut self, upgraded: Upgraded) {
        match upgraded {
            Ok(Some((number, tables))) => {
                self.replace_table(number, &tables);
                self.upgrade_some();
            }
            Ok(None) => {}
            Err(fault) => self.take_fault(fault),
        }
    }
}
