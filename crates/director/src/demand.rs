//! How many requests each shard has answered lately, and what they cost. Members are balanced by that.

use std::time::Duration;

use ebb_protocol::cost::{Cost, Costs};
use ebb_protocol::{ShardId, Time};

/// All counts are halved together, so that they always cover the same time.
const HALF_LIFE: Duration = Duration::from_secs(15);
/// Four heartbeats.
const RECOUNT: Duration = Duration::from_secs(1);

pub(crate) struct Demand {
    requests: Vec<u64>,
    /// Reported less often than the requests, so only their means are used.
    costs: Vec<Costs>,
    began_at: Time,
    halved_at: Time,
    /// The seconds that the counts covered then.
    covered: f64,
    recounted_at: Time,
}

impl Demand {
    pub fn new(now: Time) -> Self {
        Self {
            requests: Vec::new(),
            costs: Vec::new(),
            began_at: now,
            halved_at: now,
            covered: 0.0,
            recounted_at: Time::default(),
        }
    }

    /// Call this for every heartbeat, so that the counts fade when no requests come.
    pub fn note(&mut self, now: Time, answered: &[(ShardId, u32)]) {
        if now >= self.halved_at + HALF_LIFE {
            let halvings = (now - self.halved_at).div_duration_f32(HALF_LIFE).min(63.0) as u32;
            self.requests.iter_mut().for_each(|requests| *requests >>= halvings);
            self.costs.iter_mut().for_each(|costs| costs.fade(halvings));
            (self.covered, self.halved_at) = (self.seconds(now) / f64::from(halvings).exp2(), now);
        }
        for &(shard, count) in answered {
            let index = usize::from(shard.0);
            self.requests.resize(self.requests.len().max(index + 1), 0);
            self.requests[index] += u64::from(count);
        }
    }

    pub fn note_costs(&mut self, costs: &[(ShardId, Costs)]) {
        for &(shard, more) in costs {
            let index = usize::from(shard.0);
            self.costs.resize(self.costs.len().max(index + 1), Costs::default());
            self.costs[index].add(more);
        }
    }

    /// Starts the counts again after a split. Either half may be the busy one, and counts that began at different times
    /// can't be compared.
    pub fn restart(&mut self, now: Time) {
        self.costs.clear();
        (self.began_at, self.covered) = (now, -(now - self.halved_at).as_secs_f64());
        if std::mem::take(&mut self.requests).iter().any(|requests| *requests > 0) || now < self.recounted_at
        {
            self.recounted_at = now + RECOUNT;
        }
    }

    /// When the counts are good again, after the latest split that had any to void.
    pub fn recounted_at(&self) -> Time {
        self.recounted_at
    }

    /// Unknown while the counts may be low only because they have just begun.
    pub fn total(&self, now: Time) -> Option<u64> {
        (now >= self.began_at + HALF_LIFE).then(|| self.requests.iter().sum())
    }

    /// What one request a second adds to a count.
    pub fn seconds(&self, now: Time) -> f64 {
        self.covered + (now - self.halved_at).as_secs_f64()
    }

    pub fn of(&self, shard: ShardId) -> u64 {
        self.requests.get(usize::from(shard.0)).copied().unwrap_or(0)
    }

    pub fn cost_of(&self, shard: ShardId) -> Cost {
        self.costs.get(usize::from(shard.0)).map(Costs::mean).unwrap_or_default()
    }
}
