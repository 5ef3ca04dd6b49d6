//! Estimates how much of a tree has expired, so that it is compacted away with no client's help.
//!
//! Nothing is logged for an expired key. Each replica's flushes and compactions take it for a deletion, by the last
//! committed record of the shard's clock.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::table::TableMeta;
use super::tree::{Run, Tree};
use crate::row::Row;

const QUANTILES: usize = 8;
/// How many thousandths of a table's rows outlive each of its quantiles by rows. The steps shrink, so that the count of
/// keys stays near the truth even when few are left.
const ROWS_LEFT: [usize; 20] =
    [875, 750, 625, 500, 375, 250, 180, 130, 90, 64, 45, 32, 22, 16, 11, 8, 5, 3, 1, 0];
const MOST_SAMPLES: usize = 1024;
/// A table of less would take more room than it frees.
const LEAST_FLUSHED_BYTES: u64 = 32 << 10;

type RowQuantiles = [u64; ROWS_LEFT.len()];

/// Of a table's rows that have deadlines. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadlines {
    rows: u64,
    /// Their share of the table's bytes, where `u16::MAX` is all.
    share: u16,
    /// Each is the last deadline in an equal part of those bytes.
    quantiles: [u64; QUANTILES],
    #[serde(skip)]
    row_quantiles: Option<RowQuantiles>,
}

/// Samples deadlines by their weights. Rows come in the order of a hash, so even steps will do.
#[derive(Default)]
struct Samples {
    weight: u64,
    last: u64,
    /// One for every `2^halvings` of the weight.
    deadlines: Vec<u64>,
    halvings: u32,
}

impl Samples {
    fn add(&mut self, deadline: u64, weight: u64) {
        (self.weight, self.last) = (self.weight + weight, self.last.max(deadline));
        while self.weight >> self.halvings > MOST_SAMPLES as u64 {
            self.deadlines = self.deadlines.iter().copied().skip(1).step_by(2).collect();
            self.halvings += 1;
        }
        self.deadlines.resize((self.weight >> self.halvings) as usize, deadline);
    }

    fn sorted(mut self) -> Option<Vec<u64>> {
        self.deadlines.sort_unstable();
        *self.deadlines.last_mut()? = self.last;
        Some(self.deadlines)
    }
}

#[derive(Default)]
pub struct Sampler {
    all_bytes: u64,
    by_bytes: Samples,
    by_rows: Samples,
}

impl Sampler {
    pub fn add(&mut self, row: &Row) {
        self.all_bytes += 1 + row.bytes();
        let Some(deadline) = row.deadline() else { return };
        self.by_bytes.add(deadline, 1 + row.bytes());
        self.by_rows.add(deadline, 1);
    }

    pub fn finish(self) -> Option<Deadlines> {
        let (rows, bytes) = (self.by_rows.weight, self.by_bytes.weight);
        let (by_bytes, by_rows) = (self.by_bytes.sorted()?, self.by_rows.sorted()?);
        let quantile = |sorted: &[u64], part: usize, whole| sorted[(part * sorted.len()).div_ceil(whole) - 1];
        Some(Deadlines {
            rows,
            share: (bytes * u64::from(u16::MAX) / self.all_bytes) as u16,
            quantiles: std::array::from_fn(|part| quantile(&by_bytes, part + 1, QUANTILES)),
            row_quantiles: Some(ROWS_LEFT.map(|left| quantile(&by_rows, 1000 - left, 1000))),
        })
    }
}

impl Deadlines {
    fn rows_before(&self, millis: u64) -> f64 {
        let Some(quantiles) = &self.row_quantiles else {
            return self.rows as f64 * self.share_before(millis);
        };
        let left = ROWS_LEFT[..quantiles.partition_point(|deadline| *deadline < millis)].last();
        self.rows as f64 * left.map_or(0.0, |left| (1000 - left) as f64 / 1000.0)
    }

    /// Of the bytes.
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
        let in_runs = self.runs.iter().map(|run| run.sum(|_, it| it.rows_before(millis)));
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
        let in_tables = self.tables().filter_map(|table| table.meta.deadlines.as_ref());
        let in_tables =
            in_tables.flat_map(|it| it.quantiles.iter().chain(it.row_quantiles.iter().flatten())).copied();
        let in_memory = self.memtables.iter().filter_map(|it| it.deadlines.next_from(self.millis()));
        in_tables.filter(|deadline| *deadline >= self.millis()).chain(in_memory).min()
    }
}

/// A run's tables are stored with their deadlines. Spill files and older manifests have none.
pub fn serialize<S: Serializer>(tables: &[TableMeta], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(tables.iter().copied().map(StoredTable))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<TableMeta>, D::Error> {
    Ok(Vec::deserialize(deserializer)?.into_iter().map(|StoredTable(meta)| meta).collect())
}

/// The same for a single table.
pub mod one_table {
    use super::*;

    pub fn serialize<S: Serializer>(table: &TableMeta, serializer: S) -> Result<S::Ok, S::Error> {
        StoredTable(*table).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<TableMeta, D::Error> {
        Ok(StoredTable::deserialize(deserializer)?.0)
    }
}

/// From format 2, deadlines with no rows are a mark: the true count follows, with the quantiles by rows.
struct StoredTable(TableMeta);

impl Serialize for StoredTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.deadlines {
            Some(all @ Deadlines { rows, row_quantiles: Some(quantiles), .. }) => {
                (self.0, Some(Deadlines { rows: 0, ..all }), (rows, quantiles)).serialize(serializer)
            }
            deadlines => (self.0, deadlines).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for StoredTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, TableVisitor)
    }
}

struct TableVisitor;

impl<'de> Visitor<'de> for TableVisitor {
    type Value = StoredTable;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a table and its deadlines")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<StoredTable, A::Error> {
        let short = |length| A::Error::invalid_length(length, &self);
        let meta: TableMeta = parts.next_element()?.ok_or_else(|| short(0))?;
        let mut deadlines: Option<Deadlines> = parts.next_element()?.ok_or_else(|| short(1))?;
        if let Some(marked) = deadlines.as_mut().filter(|it| it.rows == 0) {
            let (rows, quantiles) = parts.next_element()?.ok_or_else(|| short(2))?;
            (marked.rows, marked.row_quantiles) = (rows, Some(quantiles));
        }
        Ok(StoredTable(TableMeta { deadlines, ..meta }))
    }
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
            sampler.add(&Row::new(number, Default::default(), Some(value)));
        }
        let deadlines = sampler.finish().unwrap();
        assert_eq!((deadlines.rows, u32::from(deadlines.share) * 100 / 65_535), (5001, 75));
        assert_eq!([7, 8, 9001].map(|millis| deadlines.share_before(millis)), [0.0, 0.625, 1.0]);
    }

    #[test]
    fn the_count_of_rows_that_are_left_does_not_go_by_their_sizes() {
        for ([small, large], left) in [([10u64, 9000], 700.0..1500.0), ([9000, 10], 45_000.0..51_001.0)] {
            let mut sampler = Sampler::default();
            for rank in 0..51_000u64 {
                let (bytes, deadline) = if rank % 51 == 0 { (100_000, large) } else { (1, small) };
                let value = Value::new(vec![0; bytes].into(), deadline.try_into().ok());
                sampler.add(&Row::new(rank, Default::default(), Some(value)));
            }
            let counted = 51_000.0 - sampler.finish().unwrap().rows_before(11);
            assert!(left.contains(&counted), "{counted}");
        }
    }
}
