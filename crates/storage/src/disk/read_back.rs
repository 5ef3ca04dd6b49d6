//! Reads a replica's files back from the device before it vouches for them, since the scrub may be a week behind.
//!
//! That may outlast a proof, which is then tried again. So a file that has passed counts for as long as proofs keep
//! coming, as does one that was written meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;

use super::DiskStore;
use super::jobs::Lane;
use super::replica::Replica;
use super::table::{BadTable, Table};
use crate::rules::take_bytes;

/// With no proof for this long, the next one reads everything again.
const LAPSE: Duration = Duration::from_secs(30);
const BYTES_IN_A_JOB: usize = 64 << 20;

#[derive(Default)]
pub struct ReadBack {
    active_at: Option<Instant>,
    unread_tables: BTreeSet<u64>,
    unread_segments: BTreeSet<u64>,
    /// Those of the unread that a proof waits for.
    wanted_tables: BTreeMap<u64, Weak<Table>>,
    wanted_segments: BTreeSet<u64>,
}

pub struct Findings {
    pub tables: Vec<(u64, Result<(), BadTable>)>,
    pub segments: Vec<(u64, io::Result<u64>)>,
}

impl DiskStore {
    /// If not, they are on their way.
    pub(super) fn has_read_back(&mut self, shard: ShardId) -> bool {
        let read_back = &mut self.read_back;
        let has_lapsed = read_back.active_at.replace(Instant::now()).is_none_or(|at| at.elapsed() > LAPSE);
        if has_lapsed {
            let tables = self.replicas.values().flat_map(Replica::tables_in_use);
            read_back.unread_tables = tables.map(|table| table.meta.number).collect();
            let oldest = self.replicas.values().filter_map(|replica| replica.oldest).min();
            let first = oldest.map_or(self.synced_segment, |oldest| oldest.segment);
            read_back.unread_segments = (first..=self.synced_segment).collect();
        }
        let Some(replica) = self.replicas.get(&shard) else { return true };
        let tables =
            replica.tree.tables().filter(|table| read_back.unread_tables.contains(&table.meta.number));
        let tables = Vec::from_iter(tables.map(|table| (table.meta.number, Arc::downgrade(table))));
        // The newest has the manifests.
        let first = replica.oldest.map_or(self.synced_segment, |oldest| oldest.segment);
        let segments = Vec::from_iter(read_back.unread_segments.range(first..).copied());
        let is_done = tables.is_empty() && segments.is_empty();
        read_back.wanted_tables.extend(tables);
        read_back.wanted_segments.extend(segments);
        self.go_on_reading_back();
        is_done
    }

    fn go_on_reading_back(&mut self) {
        if !self.jobs.has_room(Lane::ReadBack) {
            return;
        }
        let ReadBack { wanted_tables, wanted_segments, .. } = &mut self.read_back;
        let wanted =
            std::iter::from_fn(|| wanted_tables.pop_first()).filter_map(|(_, table)| table.upgrade());
        let tables = take_bytes(wanted, BYTES_IN_A_JOB, |table| table.meta.bytes as usize);
        if !tables.is_empty() || !wanted_segments.is_empty() {
            self.jobs.read_back(tables, std::mem::take(wanted_segments));
        }
    }

    pub(super) fn finish_reading_back(&mut self, Findings { tables, segments }: Findings) {
        self.read_back.active_at = Some(Instant::now());
        for (number, checked) in tables {
            self.read_back.unread_tables.remove(&number);
            self.read_back.wanted_tables.remove(&number);
            checked.unwrap_or_else(|bad| self.suspect(&bad));
        }
        for (number, checked) in segments {
            self.read_back.unread_segments.remove(&number);
            self.read_back.wanted_segments.remove(&number);
            self.finish_log_scrub(number, checked);
        }
        self.go_on_reading_back();
    }
}
