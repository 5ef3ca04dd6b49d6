//! What a process tells of its own resources, for a person who looks for the cause of slow requests.
//!
//! These travel as JSON, so a release may add a field at any time. They are for showing, never for deciding.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::MemberId;
use crate::metrics::MemberMetrics;
use crate::waits::Slowness;

/// All that a member sends on its metrics channel.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub metrics: MemberMetrics,
    pub vitals: Option<Vitals>,
}

/// The vitals have a frame of their own, after the metrics. Release 0.5.0 neither sends nor reads it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Vitals {
    pub process: Option<ProcessUsage>,
    pub store: StoreVitals,
    /// How long its log has been seen to wait for one and the same sync.
    pub syncing_micros: u64,
    /// The quickest of the last few pings on each of its links to other members.
    pub round_trip_micros: BTreeMap<MemberId, u64>,
    /// Why the coordinators keep it out of the epochs.
    pub sidelined: Option<Slowness>,
}

/// The times count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ProcessUsage {
    pub pid: u32,
    /// When this was measured, by the machine's monotonic clock.
    pub at_micros: u64,
    /// The processor time of all its threads.
    pub processor_micros: u64,
    pub resident_bytes: u64,
    /// How many it may run on.
    pub processors: u32,
    /// Its event loops, always in the same order.
    pub loops: Vec<LoopUsage>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoopUsage {
    pub running_micros: u64,
    /// Ready to run, but without a processor.
    pub waiting_micros: u64,
    /// How often it was given one.
    pub turns: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreVitals {
    /// Lookups of keys that were answered from memory, and those that had to read the disk.
    pub cache_hits: u64,
    pub cache_misses: u64,
    /// The compactions that are due, and have yet to start.
    pub compactions_owed: u64,
    /// Overwritten and deleted values that compactions have yet to free.
    pub garbage_bytes: u64,
    /// How long each sync is held back, because flushes and compactions are behind.
    pub throttle_micros: u64,
}
