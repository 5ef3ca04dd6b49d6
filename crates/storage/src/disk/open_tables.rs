//! Keeps tables open, as many as the limit on files and a budget for their top-level indexes allow.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use super::residency::Mapping;

const MOST_TABLES: u64 = 4096;
/// About what the tables of a member of 333 GB need.
const BUDGET_BYTES: u64 = 40 << 20;

#[derive(Clone)]
pub struct OpenTable {
    pub table: lsm_tree::Table,
    pub mapping: Option<Arc<Mapping>>,
}

/// By their numbers.
pub type OpenTables = Cache<u64, OpenTable, PinnedBytes>;

#[derive(Clone)]
pub struct PinnedBytes {
    /// Counting each table as this much at least also bounds their number.
    least: u64,
}

impl Weighter<u64, OpenTable> for PinnedBytes {
    fn weight(&self, _: &u64, OpenTable { table, .. }: &OpenTable) -> u64 {
        let indexes = table.regions.filter_tli.iter().chain([&table.regions.tli]);
        indexes.map(|index| u64::from(index.size())).sum::<u64>().max(self.least)
    }
}

pub fn most() -> usize {
    let file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    file_limit.map_or(MOST_TABLES, |limit| (limit / 4).clamp(8, MOST_TABLES)) as usize
}

pub fn new() -> OpenTables {
    // Split in many parts, the budget would have no room for a table with long keys.
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(most())
        .weight_capacity(BUDGET_BYTES)
        .build();
    let weigher = PinnedBytes { least: BUDGET_BYTES / most() as u64 };
    let options = options.expect("the options are complete");
    Cache::with_options(options, weigher, DefaultHashBuilder::default(), DefaultLifecycle::default())
}
