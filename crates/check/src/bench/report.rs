//! What a run measured.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    /// How long the load ran. Preloading and reading back are left out of all figures but their own.
    pub seconds: f64,
    pub counts: Counts,
    pub reads: Latency,
    pub writes: Latency,
    /// The worst among the windows.
    pub worst_read_p99_ms: f64,
    pub worst_write_p99_ms: f64,
    /// The longest that any one slot had a write waiting and acknowledged none.
    pub longest_write_stall_ms: f64,
    /// The same for the cluster as a whole.
    pub longest_write_gap_ms: f64,
    pub phases: Vec<Phase>,
    /// Every 5 s.
    pub windows: Vec<Interval>,
    /// Every 250 ms.
    pub timeline: Vec<Interval>,
    pub read_back: ReadBack,
    /// The first few wrong answers.
    pub violations: Vec<String>,
}

impl Report {
    /// No answer was wrong, and every key that was written has been read back.
    pub fn passed(&self) -> bool {
        self.counts.wrong == 0 && self.read_back.wrong == 0 && self.read_back.unreadable == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Counts {
    pub reads: u64,
    /// Acknowledged.
    pub writes: u64,
    /// Writes of unknown fate, for any of the three causes.
    pub uncertain: u64,
    #[serde(default)]
    pub uncertain_by_cause: UncertainByCause,
    /// Requests that were refused until their time ran out.
    pub failed: u64,
    pub retries: u64,
    pub wrong: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct UncertainByCause {
    /// The reply was `UNCERTAIN`.
    pub reply: u64,
    /// The server closed the connection, or it broke.
    pub closed: u64,
    /// The load generator gave up on a silent connection.
    pub timeout: u64,
}

/// Timed from the intended send, retries included, to within 1%. A request counts in the interval in which it
/// ended. One that failed counts with the time it took to give up, and an uncertain one doesn't count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Latency {
    pub count: u64,
    pub per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Interval {
    /// Its start, counted from the start of the load.
    pub at_seconds: f64,
    pub seconds: f64,
    pub reads: Latency,
    pub writes: Latency,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Phase {
    pub name: String,
    #[serde(flatten)]
    pub interval: Interval,
}

/// Latencies in microseconds, each with its count. Unlike percentiles, those of several runs can be merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Distribution {
    pub reads: Vec<(u64, u64)>,
    pub writes: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReadBack {
    pub keys: u64,
    pub wrong: u64,
    pub unreadable: u64,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Stage {
    #[default]
    Idle,
    Preloading,
    Running,
    ReadingBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Progress {
    pub stage: Stage,
    /// While preloading or reading back.
    pub keys_done: u64,
    pub keys_total: u64,
    pub counts: Counts,
    /// The last whole 250 ms.
    pub recent: Option<Interval>,
}
