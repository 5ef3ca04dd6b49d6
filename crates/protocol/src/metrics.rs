//! What a member has counted since its process started. It is for showing, never for deciding.

pub mod vitals;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A member's whole answer on the metrics channel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberMetrics {
    pub requests: Requests,
    /// The times from a change that waits for the disk until the log has synced it.
    pub syncs: Histogram,
    pub copies: Copies,
    pub backlog_bytes: u64,
    /// An estimate, over all of its replicas.
    pub keys: u64,
    /// What the gateway of its host last told it, and where that listens.
    pub gateway: Option<(SocketAddr, GatewayMetrics)>,
}

/// One gateway's figures for one cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayMetrics {
    pub connections: u64,
    /// This limit and these bytes are for all of its clusters together.
    pub most_connections: u64,
    pub buffered_bytes: u64,
    /// Connections that it closed: before they had logged in, to let another in, and to free memory.
    pub refused: u64,
    pub displaced: u64,
    pub over_budget: u64,
    /// Commands and transactions on keys.
    pub requests: u64,
    /// The copies of those requests that went to a member on another host.
    pub sent_away: u64,
    pub moved: u64,
    pub cluster_down: u64,
    pub uncertain: u64,
    pub no_room: u64,
    pub overloaded: u64,
}

/// Where a request spent the time from its arrival at a gateway until its reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTimes {
    /// Behind its client's earlier requests, or held for a busy member.
    pub at_gateway: Duration,
    /// The time until the request was last sent: without a primary or a link, or in copies that were sent back.
    pub retrying: Duration,
    /// The time that it waited in the member, for the disk or behind other requests.
    pub queued: Duration,
    /// The time on the network, and waiting for the replicas and their syncs.
    pub replicating: Duration,
}

impl RequestTimes {
    pub fn total(&self) -> Duration {
        self.at_gateway + self.retrying + self.queued + self.replicating
    }
}

/// Commands on keys, timed from being parsed until the reply is ready for the socket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    pub reads: Histogram,
    pub writes: Histogram,
    pub moved: u64,
    pub try_again: u64,
    pub cluster_down: u64,
    pub uncertain: u64,
    pub no_room: u64,
    /// The bytes on clients' sockets, whatever the command.
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// Shard copies into this member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub started: u64,
    pub finished: u64,
    /// Cancelled or failed.
    pub abandoned: u64,
    pub received_bytes: u64,
}

/// The first bucket ends at 2 to this power, in microseconds.
const FIRST_POWER: u32 = 4;
const DOUBLINGS: usize = 20;
const BUCKETS_PER_DOUBLING: usize = 4;
/// The first, and one for all that is longer than the last bound, 16.8 s.
const BUCKETS: usize = DOUBLINGS * BUCKETS_PER_DOUBLING + 2;

/// Durations, in buckets that are at most a quarter as wide as their lower bound. Recording takes no lock,
/// search or floating point, because it happens for every request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Up to the last bucket in use.
    counts: Vec<u64>,
    pub total_micros: u64,
}

impl Histogram {
    pub fn record(&mut self, took: Duration) {
        let micros = took.as_micros() as u64;
        self.add(bucket_of(micros), 1);
        self.total_micros += micros;
    }

    fn add(&mut self, bucket: usize, count: u64) {
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += count;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Exact if `micros` is a power of two from 16 to 2^24.
    pub fn count_up_to(&self, micros: u64) -> u64 {
        self.counts.iter().take(bucket_of(micros) + 1).sum()
    }

    /// Adds what `later` recorded after it was `earlier`.
    pub fn add_growth(&mut self, earlier: &Histogram, later: &Histogram) {
        for (bucket, count) in later.counts.iter().enumerate().take(BUCKETS) {
            self.add(bucket, count.saturating_sub(earlier.counts.get(bucket).copied().unwrap_or(0)));
        }
        self.total_micros += later.total_micros.saturating_sub(earlier.total_micros);
    }

    /// Interpolated within its bucket. `None` if nothing was recorded.
    pub fn quantile_micros(&self, quantile: f64) -> Option<u64> {
        let mut rank = quantile * self.count() as f64;
        for (bucket, &count) in self.counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            if rank <= count as f64 {
                let low = bucket.checked_sub(1).map_or(0, upper_bound);
                return Some(low + ((upper_bound(bucket) - low) as f64 * rank / count as f64) as u64);
            }
            rank -= count as f64;
        }
        None
    }
}

/// A bucket includes its upper bound, as in Prometheus.
fn bucket_of(micros: u64) -> usize {
    let below = micros.saturating_sub(1);
    let Some(doubling) = (below >> FIRST_POWER).checked_ilog2() else { return 0 };
    let step = (below >> (FIRST_POWER + doubling - BUCKETS_PER_DOUBLING.ilog2())) as usize;
    (1 + doubling as usize * BUCKETS_PER_DOUBLING + step % BUCKETS_PER_DOUBLING).min(BUCKETS - 1)
}

fn upper_bound(bucket: usize) -> u64 {
    let start = 1 << (FIRST_POWER as usize + bucket / BUCKETS_PER_DOUBLING);
    start + start / BUCKETS_PER_DOUBLING as u64 * (bucket % BUCKETS_PER_DOUBLING) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(micros: impl IntoIterator<Item = u64>) -> Histogram {
        let mut histogram = Histogram::default();
        micros.into_iter().for_each(|micros| histogram.record(Duration::from_micros(micros)));
        histogram
    }

    #[test]
    fn each_bucket_ends_at_its_bound() {
        for bucket in 0..BUCKETS - 1 {
            let bound = upper_bound(bucket);
            assert_eq!((bucket_of(bound), bucket_of(bound + 1)), (bucket, bucket + 1));
        }
        assert_eq!((bucket_of(0), bucket_of(u64::MAX)), (0, BUCKETS - 1));
        assert_eq!(of(1..=5_000).count_up_to(1024), 1024);
    }

    #[test]
    fn quantiles_cover_only_what_was_recorded_in_between() {
        let earlier = of([1_000_000; 500]);
        let later = of([1_000_000; 500].into_iter().chain(1..=4_096));
        let mut between = Histogram::default();
        assert_eq!(between.quantile_micros(0.5), None);
        between.add_growth(&earlier, &later);
        assert_eq!((between.count(), between.total_micros), (4_096, 4_096 * 4_097 / 2));
        assert_eq!((between.quantile_micros(0.5), between.quantile_micros(0.99)), (Some(2_048), Some(4_055)));
    }
}
