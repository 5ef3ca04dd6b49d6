//! A copy of a shard, as its source, its receiver and the coordinators' leader speak of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::sharding::Depth;
use crate::{MemberId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyStage {
    /// The copy waits for its turn, for the primary's call, or to try again.
    Waiting,
    /// The source's files are crossing.
    Shipping,
    /// The receiver has the files, and is taking the log that follows them.
    CatchingUp,
    /// The primary has found the receiver full and level with the log, so the next epoch can name it.
    Ready,
}

/// What a receiver asks of a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesWanted {
    pub shard: ShardId,
    pub depth: Depth,
    /// The copy must cover this entry.
    pub min_index: u64,
    /// Rows in the source's memory can't be resumed, so it first writes them to a file if they exceed this.
    pub most_row_bytes: u64,
    /// False for files that stand in for the log, which never waits.
    pub is_paced: bool,
}

/// What a receiver's disk has of an unfinished copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyProgress {
    /// The bytes that the receiver has synced, so that no fault makes them cross again.
    pub held_bytes: u64,
    /// The size of the files that the source last offered. It is 0 until this process has had an offer.
    pub total_bytes: u64,
    /// Rises while anything is received or checked.
    pub work: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The link counts as the source's, since another source would use another.
    Source,
    Receiver,
}

/// Why an attempt to ship a copy ended early.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{cause}")]
pub struct CopyFailure {
    pub end: End,
    pub cause: String,
}

impl CopyFailure {
    pub const SOURCE_IS_BEHIND: &str = "the source is behind the primary";

    pub fn at_source(cause: impl ToString) -> Self {
        Self { end: End::Source, cause: cause.to_string() }
    }

    pub fn at_receiver(cause: impl ToString) -> Self {
        Self { end: End::Receiver, cause: cause.to_string() }
    }
}

/// A receiver's account of one copy. It is repeated, so a new leader misses nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub shard: ShardId,
    pub from: MemberId,
    pub stage: CopyStage,
    pub held_bytes: u64,
    /// 0 if it isn't known yet.
    pub total_bytes: u64,
    /// The time since the copy last got any further.
    pub idle: Duration,
    /// The latest attempt that failed in that time, and how many did.
    pub failure: Option<(CopyFailure, u32)>,
}

/// The copies that have begun, or as many of them as will run at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InFlight {
    pub receivers: usize,
    pub bytes_left: u64,
    /// The time until the last copy ends, each at its own speed.
    pub longest: Duration,
    /// The time until the slowest receiver has all that nobody can take off it.
    pub latest_receiver: Duration,
}

impl InFlight {
    /// What they add to a drain's time at this rate. It ends with copies like them, and with nothing to fill the gaps.
    pub fn tail_seconds(self, all_bytes_left: u64, bytes_per_second: u64) -> f64 {
        let beyond =
            |time: Duration, bytes: u64| time.as_secs_f64() - bytes as f64 / bytes_per_second.max(1) as f64;
        beyond(self.longest, self.bytes_left).max(beyond(self.latest_receiver, all_bytes_left)).max(0.0)
    }
}

/// The copies that a member receives, and sends, at once at its full pace.
pub const STREAMS_IN: usize = 8;
pub const STREAMS_OUT: usize = 16;
/// The streams that a receiver has at first, and near the end of a drain. They take most of what it can.
pub const USUAL_STREAMS: usize = 4;
/// The share of its full number that it takes on whatever its latency.
pub const LEAST_PACE: f64 = 0.375;

/// What every member needs to know to set its own pace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaceOrder {
    /// The cap on what the member receives, and on what it sends. It is the spec's, or else the leader's throttle.
    pub bytes_per_second: Option<u64>,
    /// While `ebb pause` holds the cluster, copies that only move a replica stand still.
    pub is_paused: bool,
    /// While anything in the cluster is being copied, the tail of its latency from before that. Zero with no clients.
    pub calm: Option<Duration>,
}

/// Format 3 has no field that tells the two kinds of cap apart. So a throttle is an odd number, and the spec's is even.
impl PaceOrder {
    pub fn cap(spec: Option<u64>, throttle: Option<u64>) -> Option<u64> {
        spec.map(|rate| (rate & !1).max(2)).or(throttle.map(|rate| rate | 1))
    }

    /// A person who sets a cap has chosen the pace. A throttle only adds to the member's own limits.
    pub fn has_fixed_rate(&self) -> bool {
        self.bytes_per_second.is_some_and(|rate| rate.is_multiple_of(2))
    }
}

/// What copies, comparisons and reading back have had of a member's disk since its last heartbeat.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub reads: BulkUse,
    pub writes: BulkUse,
    /// The syncs of the member's log in the same time.
    pub syncs: u32,
    pub longest_sync: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BulkUse {
    pub bytes: u64,
    /// The time in which any piece was at the disk.
    pub busy: Duration,
    /// What the two slowest pieces took, the slower first. Time that they shared counts for one.
    pub longest: [Duration; 2],
    /// The time in which any piece waited for its turn.
    pub waited: Duration,
}

impl BulkUse {
    pub const NONE: Self =
        Self { bytes: 0, busy: Duration::ZERO, longest: [Duration::ZERO; 2], waited: Duration::ZERO };

    pub fn add(&mut self, bytes: u64, busy: Duration) {
        let [first, second] = self.longest;
        (self.bytes, self.busy) = (self.bytes + bytes, self.busy + busy);
        self.longest = [first.max(busy), second.max(first.min(busy))];
    }
}

/// The rates that bulk reads and writes may have, in bytes a second. `None` is no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskRates {
    pub reads: Option<f64>,
    pub writes: Option<f64>,
}

/// Limits the bytes that are on their way to a member, and so the queue that they can form in front of clients' packets.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub bytes_per_second: f64,
    pub queue: Duration,
}

impl Window {
    /// A queue longer than both this and the round trip makes no link fuller, and only delays clients.
    const USEFUL_QUEUE: Duration = Duration::from_millis(4);

    /// The bytes that may be on their way, for all of a member's streams together.
    pub fn bytes(self, round_trip: Duration) -> f64 {
        let queue = self.queue.min(Self::USEFUL_QUEUE.max(round_trip));
        self.bytes_per_second * (round_trip + queue).as_secs_f64()
    }
}

/// The tail of latency while nothing is being copied.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calm(Duration);

impl Calm {
    pub fn new(latency: Duration) -> Self {
        Self(latency)
    }

    /// Zero until it has been measured.
    pub fn latency(self) -> Duration {
        self.0
    }

    /// The average falls more readily than it rises, so that a burst just before a drain doesn't pass for the usual.
    pub fn note(&mut self, latency: Duration) {
        let weight = if self.0.is_zero() {
            1.0
        } else if latency < self.0 {
            0.4
        } else {
            0.1
        };
        self.0 = self.0.mul_f64(1.0 - weight) + latency.mul_f64(weight);
    }
}
