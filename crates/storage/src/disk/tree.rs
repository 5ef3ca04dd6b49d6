//! A shard's keys: memtables in front of sorted runs of tables. The newest that names a key wins.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::hashed;
use ebb_protocol::log::{Checksum, EntryId};
use ebb_protocol::store::{KeyPage, Place, RowPage};
use ebb_protocol::value::Value;
use serde::{Deserialize, Serialize};

use super::entry::StoredEntry;
use super::garbage::Space;
use super::large_rows::newest_rows_of_runs;
use super::shadow::{ROW_OVERHEAD_BYTES, Shadow};
use super::split::Clip;
use super::table::{BadTable, Table, TableCache, TableKey, TableMeta, TablesByNumber};
use crate::memtable::{self, Memtable};
use crate::row::{self, Row};

/// Runs this small all count as one size.
const SMALL_RUN_BYTES: u64 = 256 << 10;
/// About as many reads from memory as a core keeps under way.
const ROWS_TOGETHER: usize = 16;

pub type Rows<'a> = Box<dyn Iterator<Item = Result<Row, BadTable>> + 'a>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMeta {
    #[serde(with = "super::expiry")]
    pub tables: Vec<TableMeta>,
    pub shadow: Shadow,
    pub clip: Option<Clip>,
    pub last_entry: Option<u64>,
}

/// One or more tables whose ranks don't overlap, in order.
#[derive(Clone)]
pub struct Run {
    /// Names it to a compaction.
    pub id: u64,
    pub tables: Vec<Arc<Table>>,
    pub shadow: Shadow,
    pub clip: Option<Clip>,
    /// It has the writes up to this entry, and newer runs have all later ones. Earlier releases didn't record it.
    pub last_entry: Option<u64>,
    /// These three count only the shard's own part of the tables.
    pub bytes: u64,
    pub values: u64,
    pub deletions: u64,
    pub compacting: bool,
    /// A receiver may have part of it, so it isn't compacted.
    pub held: bool,
    /// The run under it was dropped while it was being compacted, so the result's labels will leave a gap.
    pub has_lost_its_base: bool,
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>, shadow: Shadow, last_entry: Option<u64>) -> Option<Self> {
        Self::clipped(tables, shadow, None, last_entry)
    }

    pub fn clipped(
        tables: Vec<Arc<Table>>,
        shadow: Shadow,
        clip: Option<Clip>,
        last_entry: Option<u64>,
    ) -> Option<Self> {
        let sum = |field: fn(&TableMeta) -> u64| {
            let shares = clip.iter().flat_map(|clip| clip.shares(&tables)).chain(std::iter::repeat(1.0));
            tables
                .iter()
                .zip(shares)
                .map(|(table, share)| (field(&table.meta) as f64 * share).round() as u64)
                .sum()
        };
        let (bytes, deletions) = (sum(|meta| meta.bytes), sum(|meta| meta.deletions));
        let values = sum(|meta| meta.rows - meta.deletions);
        Some(Self {
            id: tables.first()?.meta.number,
            last_entry,
            tables,
            shadow,
            clip,
            bytes,
            values,
            deletions,
            compacting: false,
            held: false,
            has_lost_its_base: false,
        })
    }

    /// A run that a manifest names. `found` has the tables that other manifests have named.
    pub fn in_log(table_cache: &Arc<TableCache>, run: RunMeta, found: &mut TablesByNumber) -> Option<Self> {
        let tables = run.tables.into_iter().map(|meta| Table::in_log(table_cache, meta, found)).collect();
        Self::clipped(tables, run.shadow, run.clip, run.last_entry)
    }

    /// The entries after and through which it has rows, if its tables say. This reads the disk.
    pub fn bounds(&self) -> Option<(EntryId, EntryId)> {
        self.tables[0].cover()?.bounds()
    }

    pub fn with_hold(self, held: bool) -> Self {
        Self { held, ..self }
    }

    pub fn meta(&self) -> RunMeta {
        RunMeta {
            tables: self.tables.iter().map(|table| table.meta).collect(),
            shadow: self.shadow,
            clip: self.clip.clone(),
            last_entry: self.last_entry,
        }
    }

    /// About how much a compaction of this run with all older ones would free.
    fn garbage(&self) -> u64 {
        let share_of_deletions = self.deletions as f64 / (self.values + self.deletions).max(1) as f64;
        let deletion_bytes =
            (self.deletions * 4 * ROW_OVERHEAD_BYTES).min((self.bytes as f64 * share_of_deletions) as u64);
        self.shadow.bytes + deletion_bytes
    }

    pub fn all_rows(&self) -> Rows<'_> {
        Box::new(self.tables.iter().flat_map(|table| table.all_rows()))
    }

    pub fn rows_from<'a>(&'a self, rank: u64, key: &'a [u8]) -> Rows<'a> {
        self.rows_before(rank, key, u64::MAX)
    }

    /// Rows from the rank `end` on may be left out.
    fn rows_before<'a>(&'a self, rank: u64, key: &'a [u8], end: u64) -> Rows<'a> {
        let tables = self.tables_from(rank);
        let count = 1 + tables[1..].partition_point(|table| table.meta.first_rank < end);
        Box::new(tables[..count].iter().flat_map(move |table| table.rows_before(rank, key, end)))
    }

    /// The first is the one that could hold `rank`.
    pub fn tables_from(&self, rank: u64) -> &[Arc<Table>] {
        &self.tables[self.tables.partition_point(|table| table.meta.first_rank <= rank).saturating_sub(1)..]
    }
}

#[derive(Default)]
pub struct Tree {
    /// Newest first. Only the newest changes, and only while no copy or flush is reading it.
    pub memtables: Vec<Arc<Memtable>>,
    /// Newest first.
    pub runs: Vec<Run>,
    /// The last entry in the runs.
    pub flushed: u64,
    pub flushed_checksum: Checksum,
    /// The last entry in the runs or the memtables.
    pub applied: u64,
    pub applied_checksum: Checksum,
    /// The latest that it has had. After a restart that may be from an entry which it has yet to apply again.
    pub clock: Option<ClockRecord>,
    /// The ranks that the memtables are confined to, once they are.
    pub own: Option<Range<u64>>,
}

impl Tree {
    pub fn new(runs: Vec<Run>, flushed: u64) -> Self {
        Self { runs, flushed, applied: flushed, ..Self::default() }
    }

    pub fn with_checksum(self, checksum: Checksum) -> Self {
        Self { flushed_checksum: checksum, applied_checksum: checksum, ..self }
    }

    /// Keeps out of the memtables what a flush would drop. Entries from before a split have other shards' rows, which
    /// would count as keys.
    pub fn confine(&mut self, own: Range<u64>) {
        if self.own.as_ref() == Some(&own) {
            return;
        }
        for memtable in &mut self.memtables {
            if memtable.rows().iter().any(|row| !own.contains(&row.rank)) {
                *memtable = Arc::new(memtable.within(&own));
            }
        }
        self.own = Some(own);
    }

    /// Returns their cost.
    pub fn apply_all<'a>(&mut self, entries: impl Iterator<Item = &'a StoredEntry>) -> u64 {
        let (mut entries, mut rows, mut cost) = (entries.peekable(), Vec::new(), 0);
        while let Some(stored) = entries.next() {
            let entry = stored.entry();
            assert_eq!(entry.position.index, self.applied + 1, "a tree takes each entry once, in order");
            self.applied += 1;
            cost += stored.head().cost;
            let is_own = |row: &Row| self.own.as_ref().is_none_or(|own| own.contains(&row.rank));
            rows.extend(row::rows_of(&entry, &mut self.clock).filter(is_own));
            if entries.peek().is_none() {
                self.applied_checksum = entry.checksum();
            } else if rows.len() < ROWS_TOGETHER {
                continue;
            }
            if self.memtables.first().is_none_or(|newest| Arc::strong_count(newest) > 1) {
                self.memtables.insert(0, Arc::default());
            }
            Arc::make_mut(&mut self.memtables[0]).insert_together(&mut rows);
        }
        cost
    }

    /// The table of each run that could hold `rank`, newest first.
    pub fn tables_for(&self, rank: u64) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().map(move |run| &run.tables_from(rank)[0])
    }

    pub fn scan(&self, Range { start: rank, end }: Range<u64>, limit: usize) -> Result<KeyPage, BadTable> {
        memtable::page(self.rows_before(rank, &[], end), end, limit)
    }

    pub fn rows(&self, from: &Place, end: u64, max_bytes: usize) -> Result<RowPage, BadTable> {
        memtable::row_page(self.rows_before(from.0, &from.1, end), (self.applied, from), end, max_bytes)
    }

    /// Memtables give all their rows of that rank.
    fn rows_before<'a>(
        &'a self,
        rank: u64,
        key: &'a [u8],
        end: u64,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        newest_rows_of_runs(memtable_rows(&self.memtables, rank), &self.runs, move |run| {
            run.rows_before(rank, key, end)
        })
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flat_map(|run| &run.tables)
    }

    pub fn is_clipped(&self) -> bool {
        self.runs.iter().any(|run| run.clip.is_some())
    }

    pub fn bytes(&self) -> u64 {
        let in_memory: u64 = self.memtables.iter().map(|memtable| memtable.bytes).sum();
        in_memory + self.runs.iter().map(|run| run.bytes).sum::<u64>()
    }

    pub fn keys_in_runs(&self) -> u64 {
        self.runs.iter().rev().fold(0, |older, run| (older + run.values).saturating_sub(run.shadow.rows))
    }

    /// A key that is both in a memtable and in a run counts twice.
    pub fn estimated_keys(&self) -> u64 {
        let in_runs = self.keys_in_runs();
        let memtables = self.memtables.iter().rev();
        memtables.fold(in_runs, |older, memtable| {
            older.saturating_sub(memtable.deleted_older) + memtable.live_keys()
        })
    }

    pub fn space(&self) -> Space {
        let bytes = self.runs.iter().map(|run| run.bytes).sum();
        let garbage = self.runs.iter().map(Run::garbage).sum::<u64>().min(bytes);
        Space { live: bytes - garbage, garbage }
    }

    /// The runs that are worth compacting now. All are, once garbage has reached `garbage_ratio` of the live
    /// data: that bounds the space used. Otherwise `fan_in` runs of about one size are: that bounds reads.
    pub fn runs_to_compact(
        &self,
        garbage_ratio: f64,
        fan_in: usize,
        has_holes: impl Fn(&Run) -> bool,
    ) -> [Option<Range<usize>>; 2] {
        let free = self.runs.iter().take_while(|run| !run.compacting && !run.held && !has_holes(run)).count();
        let all = free == self.runs.len() && self.space().garbage_ratio() >= garbage_ratio;
        let alike = (0..free).find_map(|first| {
            let largest = 3 * self.runs[first].bytes.max(SMALL_RUN_BYTES);
            let count = self.runs[first..free].iter().take_while(|run| run.bytes <= largest).count();
            (count >= fan_in).then_some(first..first + count)
        });
        [all.then_some(0..free), alike]
    }
}

/// The entry that a new run goes on from, over runs that are known to reach `flushed`. A flush of no rows leaves no table, so
/// that is the entry which the newest run names, if it names one. This reads the disk.
pub fn newest_entry(runs: &[Run], flushed: EntryId) -> EntryId {
    runs.first().map_or(EntryId::default(), |newest| newest.bounds().map_or(flushed, |(_, through)| through))
}

pub fn newest_value<'a>(
    newest_first: impl IntoIterator<Item = &'a Arc<Table>>,
    key: &TableKey,
) -> Result<Option<Value>, BadTable> {
    newest_first.into_iter().find_map(|table| table.get(key).transpose()).unwrap_or(Ok(None))
}

pub fn memtable_rows(memtables: &[Arc<Memtable>], rank: u64) -> Vec<Rows<'_>> {
    memtables.iter().map(|memtable| Box::new(memtable.rows_from(rank).map(Ok)) as Rows).collect()
}

/// Merges sorted sources, which are given newest first, into one row for each key.
///
/// Every row is checked as it is given or dropped, and at the end those must sum to what the sources gave.
pub fn newest_rows<'a>(sources: Vec<Rows<'a>>) -> impl Iterator<Item = Result<Row, BadTable>> {
    newest_rows_by_source(sources).map(|row| row.map(|(row, _)| row))
}

/// The same, each with the place of its source.
pub fn newest_rows_by_source<'a>(
    sources: Vec<Rows<'a>>,
) -> impl Iterator<Item = Result<(Row, usize), BadTable>> {
    use itertools::Itertools;
    type Aged = Result<(Row, usize), BadTable>;
    fn order((row, age): &(Row, usize)) -> (u64, &[u8], usize) {
        (row.rank, &row.key, *age)
    }
    let inside = Rc::new(Cell::new(0u64));
    let aged = |(age, rows): (usize, Rows<'a>)| {
        let inside = inside.clone();
        rows.map_ok(move |row| {
            inside.set(inside.get().wrapping_add(row.term()));
            (row, age)
        })
    };
    // An error sorts first, so nothing is taken from an older source in place of what couldn't be read.
    let is_first = |a: &Aged, b: &Aged| a.as_ref().ok().map(order) < b.as_ref().ok().map(order);
    let mut rows = sources.into_iter().enumerate().map(aged).kmerge_by(is_first).peekable();
    std::iter::from_fn(move || {
        let leave = |row: &Row| {
            row.check();
            inside.set(inside.get().wrapping_sub(row.term()));
        };
        let (newest, source) = match rows.next() {
            Some(Ok(newest)) => newest,
            Some(Err(bad)) => return Some(Err(bad)),
            None => {
                hashed::check(inside.get() == 0);
                return None;
            }
        };
        let is_older =
            |next: &Aged| matches!(next, Ok((row, _)) if row.rank == newest.rank && row.key == newest.key);
        while let Some(Ok((older, _))) = rows.next_if(is_older) {
            leave(&older);
        }
        leave(&newest);
        Some(Ok((newest, source)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A deletion hides an older value, and one of the two changes while it waits in a merge.
    fn merge_with_a_change(changed: usize) {
        let mut rows = [None, Some("value".into())].map(|value| Row::new(1, "key".into(), value));
        rows[changed].value = Some("other".into());
        newest_rows(rows.map(|row| Box::new([Ok(row)].into_iter()) as Rows).into()).count();
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_merge_checks_what_it_gives() {
        merge_with_a_change(0);
    }

    #[test]
    #[should_panic(expected = "changed in memory")]
    fn a_merge_checks_what_it_drops() {
        merge_with_a_change(1);
    }
}
