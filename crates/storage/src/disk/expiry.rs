//! Estimates how much of a tree has expired, so that it is merged away with no client's help.
//!
//! Nothing is logged for an expired key. Each replica's flushes and merges take it for a deletion, by the last committed
//! record of the shard's clock.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::table::TableMeta;
use super::tree::{Run, Tree};
use crate::memtable::Row;

const QUANTILES: usize = 8;
const MOST_SAMPLES: usize = 1024;
/// A table of less would take more room than it frees.
const LEAST_FLUSHED_BYTES: u64 = 32 << 10;

/// Of a table's rows that have deadlines. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadlines {
    rows: u64,
    /// Their share of the table's bytes, where `u16::MAX` is all.
    share: u16,
    /// Each is the last deadline in an equal part of those bytes.
    quantiles: [u64; QUANTILES],
}

/// Samples a table's deadlines by their rows' bytes. Rows come in the order of a hash, so even steps will do.
#[derive(Default)]
pub struct Sampler {
    rows: u64,
    all_bytes: u64,
    bytes: u64,
    last: u64,
    /// One for every `2^halvings` bytes.
    samples: Vec<u64>,
    halvings: u32,
}

impl Sampler {
    pub fn add(&mut self, row: &Row) {
        self.all_bytes += 1 + row.bytes();
        let Some(deadline) = row.deadline() else { return };
        (self.rows, self.bytes, self.last) =
            (self.rows + 1, self.bytes + 1 + row.bytes(), self.last.max(deadline));
        while self.bytes >> self.halvings > MOST_SAMPLES as u64 {
            self.samples = self.samples.iter().copied().skip(1).step_by(2).collect();
            self.halvings += 1;
        }
        self.samples.resize((self.bytes >> self.halvings) as usize, deadline);
    }

    pub fn finish(mut self) -> Option<Deadlines> {
        self.samples.sort_unstable();
        *self.samples.last_mut()? = self.last;
        let quantile = |part: usize| self.samples[((part + 1) * self.samples.len()).div_ceil(QUANTILES) - 1];
        let share = (self.bytes * u64::from(u16::MAX) / self.all_bytes) as u16;
        Some(Deadlines { rows: self.rows, share, quantiles: std::array::from_fn(quantile) })
    }
}

impl Deadlines {
    fn share_before(&self, millis: u64) -> f64 {
        self.quantiles.partition_point(|deadline| *deadline < millis) as f64 / QUANTILES as f64
    }
}

impl Run {
    /// Counts only the shard's own part of the tables.
    fn sum(&self, of_table: impl Fn(&TableMeta, &Deadlines) -> f64) -> u64 {
        let metas = || self.tables.iter().map(|table| &table.meta);
        let sum: f64 = metas().filter_map(|meta| Some(of_table(meta, meta.deadlines.as_ref()?))).sum();
        (sum * self.bytes as f64 / metas().map(|meta| meta.bytes as f64).sum::<f64>()).round() as u64
    }
}

impl Tree {
    /// Every key with an earlier deadline is gone for good.
    pub fn millis(&self) -> u64 {
        self.clock.as_ref().map_or(0, |clock| clock.millis())
    }

    pub fn expired_keys(&self) -> u64 {
        self.keys_with_deadlines_before(self.millis())
    }

    /// Those that have yet to expire.
    pub fn expiring_keys(&self) -> u64 {
        self.keys_with_deadlines_before(u64::MAX).saturating_sub(self.expired_keys())
    }

    fn keys_with_deadlines_before(&self, millis: u64) -> u64 {
        let in_runs = self.runs.iter().map(|run| run.sum(|_, it| it.rows as f64 * it.share_before(millis)));
        let in_memory = self.memtables.iter().map(|memtable| memtable.deadlines.count_before(millis));
        if self.clock.is_some() { in_runs.chain(in_memory).fold(0, u64::saturating_add) } else { 0 }
    }

    /// In the tables.
    pub fn expired_bytes(&self) -> u64 {
        let expired = |meta: &TableMeta, it: &Deadlines| {
            meta.bytes as f64 * f64::from(it.share) / f64::from(u16::MAX) * it.share_before(self.millis())
        };
        if self.clock.is_some() { self.runs.iter().map(|run| run.sum(expired)).sum() } else { 0 }
    }

    /// Whether the tables' expired bytes have reached this part of the rest.
    pub fn has_expired_by(&self, ratio: f64) -> bool {
        let expired = self.expired_bytes();
        expired > 0 && expired as f64 >= ratio * self.space().live.saturating_sub(expired) as f64
    }

    pub fn has_expired_in_memory(&self) -> bool {
        let mut large = self.memtables.iter().filter(|it| it.bytes >= LEAST_FLUSHED_BYTES);
        large.any(|it| 4 * it.deadlines.count_before(self.millis()) > it.live_keys())
    }

    /// When the estimates change next.
    pub fn next_deadline(&self) -> Option<u64> {
        let in_tables = self.tables().filter_map(|table| table.meta.deadlines).flat_map(|it| it.quantiles);
        let in_memory = self.memtables.iter().filter_map(|it| it.deadlines.next_from(self.millis()));
        in_tables.filter(|deadline| *deadline >= self.millis()).chain(in_memory).min()
    }
}

/// A run's tables are stored with their deadlines. Spill files and older manifests have none.
pub fn serialize<S: Serializer>(tables: &[TableMeta], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(tables.iter().map(|meta| (meta, &meta.deadlines)))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<TableMeta>, D::Error> {
    let tables = Vec::<(TableMeta, Option<Deadlines>)>::deserialize(deserializer)?;
    Ok(tables.into_iter().map(|(meta, deadlines)| TableMeta { deadlines, ..meta }).collect())
}

#[cfg(test)]
mod tests {
    use ebb_protocol::value::Value;

    use super::*;

    #[test]
    fn one_large_value_outweighs_many_small_ones() {
        let mut sampler = Sampler::default();
        for number in 0..10_000u64 {
            let (bytes, deadline) = if number == 5000 { (1 << 20, 7u64) } else { (99, number % 2 * 9000) };
            let value = Value::new(vec![0; bytes].into(), deadline.try_into().ok());
            sampler.add(&Row { rank: number, key: Default::default(), value: Some(value) });
        }
        let deadlines = sampler.finish().unwrap();
        assert_eq!((deadlines.rows, u32::from(deadlines.share) * 100 / 65_535), (5001, 75));
        assert_eq!([7, 8, 9001].map(|millis| deadlines.share_before(millis)), [0.0, 0.625, 1.0]);
    }
}
