//! Reading replicas back from their devices, which a proof demands and which runs beside the drain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// Names an exclusion, by the version of the map that committed it. A member hears of one only after that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exclusion(pub u64);

/// What proofs will ask of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBackOrder {
    /// The exclusions of all the leavers that held any of these shards. A leaver is told its own, and no shard.
    pub exclusions: BTreeSet<Exclusion>,
    /// Each shard to read, with the latest of its own leavers' exclusions. Some shards may be yet to arrive.
    pub shards: BTreeMap<ShardId, Exclusion>,
    /// Compactions are put off, but not while the removal is paused or may need the room that they would free.
    #[serde(rename = "defers_merges")]
    pub defers_compactions: bool,
}

/// A member's account of its reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBackReport {
    /// The bytes of the member's tables that its order still wants read.
    pub table_bytes: u64,
    /// About what a proof would still read of its log.
    pub log_bytes: u64,
    /// The speed of reading without pauses, as the scrub or the reading last found it. It is 0 until they have read
    /// enough to tell.
    pub bytes_per_second: u64,
}

/// The reading that a removal still needs, with the times of the members that need longest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBackForecast {
    /// The bytes of tables to read, including those that are yet to be copied.
    pub bytes: u64,
    pub tables: Duration,
    pub logs: Duration,
}

impl ReadBackForecast {
    /// The seconds until the proof can pass. Tables are read beside the copies, and logs after them.
    pub fn seconds_with(self, copy_seconds: f64) -> f64 {
        copy_seconds.max(self.tables.as_secs_f64()) + self.logs.as_secs_f64()
    }
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_dry_run_allows_for_a_disk_whose_reads_and_writes_share_a_limit() {
    // The scrub measured the whole limit, since nothing was being written then.
    let (limit, copied, read_back) = (100 << 20, 2 << 30, 3 << 30);
    let tables = Duration::from_secs(read_back / limit);
    let forecast = ReadBackForecast { bytes: read_back, tables, logs: Duration::ZERO };
    let (estimate, least) = (forecast.seconds_with((copied / limit) as f64), (copied + read_back) / limit);
    assert!(estimate >= 0.8 * least as f64, "{estimate} s for work that takes {least} s");
}
