//! Estimates how much of a tree is garbage, so that it is merged only when that would free space.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::TableKey;
use super::tree::{Run, newest_value};
use crate::memtable::{Memtable, Row};

/// About how many keys are looked up while as much is written as a tree holds, which finds its garbage to within 5%.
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
        let mut shadow = Self::default();
        for (age, memtable) in memtables.iter().enumerate() {
            let is_in_older =
                |row: &Row| memtables[age + 1..].iter().any(|it| it.get(row.rank, &row.key).is_some());
            for (row, weight) in sample(memtable, runs).filter(|(row, _)| !is_in_older(row)) {
                let tables = runs.iter().map(|run| &run.tables_from(row.rank)[0]);
                if let Ok(Some(value)) = newest_value(tables, &TableKey::new(row.rank, &row.key)) {
                    shadow.add(weight, row, value.len());
                }
            }
        }
        shadow
    }

    fn add(&mut self, rows: u64, row: &Row, old_value_bytes: usize) {
        self.rows += if row.is_receipt() { 0 } else { rows };
        self.bytes += rows * (ROW_OVERHEAD_BYTES + (row.key.len() + old_value_bytes) as u64);
    }

    /// What is left for a merge's output: its inputs' shadows, less the part that fell on each other.
    pub fn after_merge(inputs: &[Run], output: &Run) -> Self {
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

/// Rows, each with how many it stands for. A large row stands for fewer, since one miss would matter more.
fn sample<'a>(memtable: &'a Memtable, runs: &[Run]) -> impl Iterator<Item = (&'a Row, u64)> {
    let rows = memtable.rows().len() as u64;
    let share =
        |part, size: fn(&Run) -> u64| SAMPLES_PER_TREE * part / runs.iter().map(size).sum::<u64>().max(1);
    let samples = share(rows, |run| run.values).max(share(memtable.bytes, |run| run.bytes));
    let samples = samples.clamp(SAMPLES.0, SAMPLES.1);
    let most = rows.div_ceil(samples);
    let weight = move |row: &Row| (memtable.bytes / samples / row.bytes().max(1)).clamp(1, most);
    // Ranks end in a hash, so the sample follows no pattern in the writes.
    memtable.rows().iter().map(move |row| (row, weight(row))).filter(|(row, weight)| row.rank % weight == 0)
}
