//! The tail of clients' latency, as far as this member's copies could be its cause.
//!
//! Every member serves every gateway, and has several followers. If one slow machine among those counted, it would lower
//! the pace of all. So what only a few gateways or followers add is left out, and the leader throttles their machines.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::control::Answered;
use ebb_protocol::waits::Waits;
use ebb_protocol::{MemberId, ShardId};
use rustc_hash::FxHashMap;

use super::HARMLESS;
use crate::core::LinkId;

/// A follower is slow if the member waits this many times as long for it as for the median one, and `HARMLESS` longer.
const STANDS_OUT_BY: u32 = 2;

/// The requests that were answered since the last heartbeat.
#[derive(Default)]
pub struct Timings {
    /// Timed from their arrival here.
    shards: FxHashMap<ShardId, Answered>,
    /// For each gateway's link, the number of requests and the time that they had spent at the gateway.
    ages: FxHashMap<LinkId, (u32, Duration)>,
}

impl Timings {
    pub fn note(&mut self, link: LinkId, shard: ShardId, age: Duration, took: Duration) {
        let took = took.min(Answered::LONGEST_SQUARED);
        let one = Answered::new(1, took.as_micros() as u64, Answered::square_of(took));
        self.shards.entry(shard).or_default().add_between(Answered::default(), one);
        let (requests, total) = self.ages.entry(link).or_default();
        (*requests, *total) = (*requests + 1, *total + age);
    }

    /// Leaves out the shards that have a slow follower, and takes the age at the median gateway for all.
    pub fn own_part<R: Iterator<Item = MemberId>>(
        self,
        waits: &Waits,
        replicas: impl Fn(ShardId) -> R,
    ) -> Latency {
        let (slow, mut latency) = (slow_followers(waits), Latency::default());
        for (shard, answered) in self.shards {
            latency.requests += answered.requests;
            if slow.is_empty() || !replicas(shard).any(|replica| slow.contains(&replica)) {
                latency.served.add_between(Answered::default(), answered);
            }
        }
        let age = median(self.ages.values().map(|(requests, total)| *total / *requests));
        Latency { age_micros: latency.requests * age.as_micros() as u64, ..latency }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Latency {
    /// Those that were left out of `served` too.
    pub requests: u64,
    served: Answered,
    age_micros: u64,
}

impl Latency {
    pub fn add(&mut self, more: Self) {
        self.served.add_between(Answered::default(), more.served);
        (self.requests, self.age_micros) = (self.requests + more.requests, self.age_micros + more.age_micros);
    }

    pub fn age(&self) -> Duration {
        Duration::from_micros(self.age_micros / self.requests.max(1))
    }

    /// About the 99th percentile.
    pub fn tail(&self) -> Duration {
        self.age() + Duration::from_micros(self.served.tail_micros() as u64)
    }
}

fn slow_followers(waits: &Waits) -> BTreeSet<MemberId> {
    let each = waits.followers.iter().filter(|(_, samples)| samples.bytes > 0);
    let each = each.map(|(follower, samples)| (*follower, samples.weighted_mean()));
    let usual = median(each.clone().map(|(_, wait)| wait));
    let limit = (usual * STANDS_OUT_BY).max(usual + HARMLESS);
    each.filter(|(_, wait)| *wait > limit).map(|(follower, _)| follower).collect()
}

/// The lower of the two middle values, or zero.
fn median(times: impl Iterator<Item = Duration>) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
