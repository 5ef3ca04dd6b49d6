//! Estimates how much of a tree is garbage, so that it is compacted only when that would free space.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::{Table, TableKey};
use super::tree::{Run, newest_value};
use crate::memtable::Memtable;
use crate::row::Row;

/// About how many keys are looked up while as much is written as a tree holds, which counts its keys to within 5%.
const SAMPLES_PER_TREE: u64 = 1024;
/// The fewest and the most for one memtable.
const SAMPLES: (u64, u64) = (4, 64);
/// What a table adds to each key and value.
pub const ROW_OVERHEAD_BYTES: u64 = 16;

/// The values in older runs that a run replaces or deletes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shadow {
    pub rows: u64,
    pub bytes: u64,
}

impl Shadow {
    /// Values in holes go uncounted, since a flush mustn't fail for an estimate.
    pub fn cast_by(memtables: &[Arc<Memtable>], runs: &[Run]) -> Self {
        Self { rows: hidden_rows(memtables, runs), bytes: hidden_bytes(memtables, runs) }
    }

    /// For a run whose manifest is lost. This reads all of it. Bytes are left out: too much garbage would promise a
    /// compaction room that it doesn't free.
    pub fn found_by_reading(run: &Run, older: &[Run], own: &Range<u64>) -> Self {
        let weight = (run.values + run.deletions).div_ceil(SAMPLES_PER_TREE).max(1);
        let is_sampled =
            |row: &Row| row.rank.is_multiple_of(weight) && own.contains(&row.rank) && !row.is_dedup_record();
        let has_value = |row: &Row| matches!(newest_value(tables_for(older, row), &key_of(row)), Ok(Some(_)));
        let hidden = run.all_rows().map_while(Result::ok).filter(is_sampled).filter(has_value).count();
        Self { rows: weight * hidden as u64, bytes: 0 }
    }

    /// What is left for a compaction's output: its inputs' shadows, less the part that fell on each other.
    pub fn after_compaction(inputs: &[Run], output: &Run) -> Self {
        let sum = |field: fn(&Run) -> u64| inputs.iter().map(field).fold(0, u64::saturating_add);
        let left = |shadow, size: fn(&Run) -> u64| {
            sum(shadow).saturating_sub(sum(size).saturating_sub(size(output)))
        };
        Self {
            rows: left(|run| run.shadow.rows, |run| run.values),
            bytes: left(|run| run.shadow.bytes, |run| run.bytes),
        }
    }
}

/// Looks a sample of the new rows up in the runs.
fn hidden_rows(memtables: &[Arc<Memtable>], runs: &[Run]) -> u64 {
    let values = runs.iter().map(|run| run.values).sum::<u64>().max(1);
    let hidden_by = |(age, memtable): (usize, &Arc<Memtable>)| {
        let rows = memtable.rows().len() as u64;
        let weight = rows.div_ceil((SAMPLES_PER_TREE * rows / values).clamp(SAMPLES.0, SAMPLES.1));
        let is_in_older =
            |row: &Row| memtables[age + 1..].iter().any(|it| it.get(row.rank, &row.key).is_some());
        // Ranks end in a hash, so the sample follows no pattern in the writes.
        let sample = memtable.rows().iter().filter(|row| row.rank % weight == 0 && !row.is_dedup_record());
        let has_value = |row: &&Row| matches!(newest_value(tables_for(runs, row), &key_of(row)), Ok(Some(_)));
        weight * sample.filter(|row| !is_in_older(row)).filter(has_value).count() as u64
    };
    memtables.iter().enumerate().map(hidden_by).sum()
}

/// Looks a sample of the runs' bytes up in the new rows. A sample of those would miss the few that hide large values,
/// since a deletion is tiny whatever it deletes.
fn hidden_bytes(memtables: &[Arc<Memtable>], runs: &[Run]) -> u64 {
    let mut bytes = 0;
    for (age, run) in runs.iter().enumerate() {
        for table in &run.tables {
            let is_newly_hidden = |rank: u64| {
                memtables.iter().find_map(|memtable| memtable.row_at(rank)).is_some_and(|row| {
                    let key = key_of(row);
                    tables_for(&runs[..age], row).all(|newer| matches!(newer.get(&key), Ok(None)))
                        // A deletion counts as garbage already.
                        && (table.meta.deletions == 0 || matches!(table.get(&key), Ok(Some(Some(_)))))
                })
            };
            let ranks = table.sample_by_size().unwrap_or_default();
            let hidden = ranks.chunk_by(u64::eq).filter(|same| is_newly_hidden(same[0])).flatten().count();
            bytes += table.meta.bytes * hidden as u64 / ranks.len().max(1) as u64;
        }
    }
    bytes
}

fn tables_for<'a>(runs: &'a [Run], row: &Row) -> impl Iterator<Item = &'a Arc<Table>> {
    runs.iter().map(|run| &run.tables_from(row.rank)[0])
}

fn key_of(row: &Row) -> TableKey {
    TableKey::new(row.rank, &row.key)
}
