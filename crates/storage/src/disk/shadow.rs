//! Estimates how much of a tree is garbage, so that it is merged only when that would free space.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::{BadTable, TableKey};
use super::tree::Run;
use crate::memtable::{Memtable, Row};

/// About how many of a memtable's keys are looked up in the runs.
const SAMPLES: u64 = 64;
/// What a table adds to each key and value.
pub const ROW_OVERHEAD_BYTES: u64 = 16;

/// The values in older runs that a run replaces or deletes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shadow {
    pub rows: u64,
    pub bytes: u64,
}

impl Shadow {
    pub fn cast_by(memtables: &[Arc<Memtable>], runs: &[Run]) -> Result<Self, BadTable> {
        let mut unfound = Vec::new();
        for (age, memtable) in memtables.iter().enumerate() {
            let is_in_older =
                |row: &Row| memtables[age + 1..].iter().any(|it| it.get(row.rank, &row.key).is_some());
            unfound.extend(sample(memtable).filter(|(row, _)| !is_in_older(row)));
        }
        unfound.sort_by_key(|(row, _)| row.rank);
        let mut shadow = Self::default();
        for run in runs {
            let table_of = |(row, _): &(&Row, u64)| &run.tables_from(row.rank)[0];
            for same_table in
                std::mem::take(&mut unfound).chunk_by(|a, b| Arc::ptr_eq(table_of(a), table_of(b)))
            {
                let probe = table_of(&same_table[0]).prober()?;
                for &(row, weight) in same_table {
                    match probe(&TableKey::new(row.rank, &row.key))? {
                        Some(Some(value)) => shadow.add(weight, row, value.len()),
                        Some(None) => {}
                        None => unfound.push((row, weight)),
                    }
                }
            }
        }
        Ok(shadow)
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
fn sample(memtable: &Memtable) -> impl Iterator<Item = (&Row, u64)> {
    let most = (memtable.rows().len() as u64).div_ceil(SAMPLES);
    let weight = move |row: &Row| (memtable.bytes / SAMPLES / row.bytes().max(1)).clamp(1, most);
    // Ranks end in a hash, so the sample follows no pattern in the writes.
    memtable.rows().iter().map(move |row| (row, weight(row))).filter(|(row, weight)| row.rank % weight == 0)
}
