//! The requests of about the last 30 s: a count for each shard, and samples of their keys and clients.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ebb_protocol::{ShardId, Time};
use xxhash_rust::xxh3::xxh3_64;

const PERIOD: Duration = Duration::from_secs(5);
const KEPT: Duration = Duration::from_secs(32);
/// Samples are taken half as often after each so many in a period. So a light load is counted exactly.
const SAMPLES_PER_HALVING: usize = 128;

pub struct Sample {
    pub key: Option<String>,
    /// With its braces. It may lie beyond the part of a long key that is kept.
    pub tag: Option<String>,
    pub slot: u16,
    pub client: String,
}

#[derive(Default)]
pub struct Top {
    periods: VecDeque<Period>,
    requests: u64,
    last_sampled: u64,
    next_sampled: u64,
    /// The mean number of requests for each sample is 2 to this power.
    halvings: u32,
}

struct Period {
    began: Time,
    by_shard: Vec<u32>,
    /// Each with the number of requests that it stands for.
    samples: Vec<(Sample, u64)>,
}

impl Top {
    pub fn note(&mut self, shard: Option<ShardId>, now: Time, describe: impl FnOnce() -> Sample) {
        if self.periods.back().is_none_or(|last| now >= last.began + PERIOD) {
            let follows_on = self.periods.back().is_some_and(|last| now < last.began + 2 * PERIOD);
            self.halvings = if follows_on { self.halvings.saturating_sub(2) } else { 0 };
            (self.last_sampled, self.next_sampled) = (self.requests, 0);
            self.forget_old(now);
            self.periods.push_back(Period { began: now, by_shard: Vec::new(), samples: Vec::new() });
        }
        let Period { by_shard, samples, .. } = self.periods.back_mut().expect("one was begun");
        if let Some(place) = shard.map(|shard| usize::from(shard.0)) {
            by_shard.resize(by_shard.len().max(place + 1), 0);
            by_shard[place] += 1;
        }
        self.requests += 1;
        if self.requests >= self.next_sampled {
            samples
                .push((describe(), self.requests - std::mem::replace(&mut self.last_sampled, self.requests)));
            self.halvings += u32::from(samples.len().is_multiple_of(SAMPLES_PER_HALVING));
            // Even gaps could fall in step with a client's loop.
            self.next_sampled =
                self.requests + 1 + xxh3_64(&self.requests.to_le_bytes()) % ((2 << self.halvings) - 1);
        }
    }

    /// Returns the time that the rest covers.
    pub fn forget_old(&mut self, now: Time) -> Duration {
        while self.periods.pop_front_if(|period| now >= period.began + KEPT).is_some() {}
        self.periods.front().map_or(Duration::ZERO, |period| now - period.began)
    }

    pub fn count_shards(&self, name: impl Fn(ShardId) -> Option<String>) -> BTreeMap<String, u64> {
        let counts = self.periods.iter().flat_map(|period| (0..).map(ShardId).zip(&period.by_shard));
        sum(counts.filter(|(_, count)| **count > 0).map(|(shard, count)| (name(shard), u64::from(*count))))
    }

    pub fn count_samples(&self, name: impl Fn(&Sample) -> Option<String>) -> BTreeMap<String, u64> {
        sum(self
            .periods
            .iter()
            .flat_map(|period| &period.samples)
            .map(|(sample, count)| (name(sample), *count)))
    }
}

fn sum(counts: impl Iterator<Item = (Option<String>, u64)>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for (name, count) in counts {
        name.into_iter().for_each(|name| *sums.entry(name).or_default() += count);
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_samples_find_a_hot_key_in_a_clients_loop_and_it_is_forgotten_after_half_a_minute() {
        let (mut top, mut samples) = (Top::default(), 0);
        for request in 0..3_000_000 {
            let key = if request % 8 == 0 { 0 } else { request };
            top.note(Some(ShardId((request % 3) as u16)), Time::from_micros(10 * request), || {
                samples += 1;
                Sample { key: Some(key.to_string()), tag: None, slot: 0, client: String::new() }
            });
        }
        let hot = top.count_samples(|sample| sample.key.clone())["0"];
        assert!((300_000..450_000).contains(&hot) && samples < 5000, "{hot} by {samples} samples");
        assert_eq!(top.count_shards(|shard| Some(shard.0.to_string()))["2"], 1_000_000);
        top.forget_old(Time::from_secs(60));
        assert!(top.count_samples(|sample| sample.key.clone()).is_empty());
    }
}
