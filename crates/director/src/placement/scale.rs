//! Weighs shards and sites by what their requests cost.

use std::ops::RangeInclusive;

use super::input::{Item, Site};

/// With fewer requests for each site than this, their counts say little, and every shard weighs the same.
const FEWEST_REQUESTS: u64 = 30;
/// A site is busy once its load is this many percent over the mean.
const BUSY_PERCENT: u64 = 15;
/// A busy site must also be at least this much over the mean, which is about 100 small reads a second.
const NOTABLE_LOAD: u64 = 2000;

pub(crate) fn is_idle(sites: &[Site], requests: u64) -> bool {
    requests < FEWEST_REQUESTS * takers(sites)
}

/// The busy sites, the busiest first, judged by the primaries that they have now.
pub(crate) fn busy_sites(sites: &[Site], items: &[Item]) -> Vec<usize> {
    let scale = Scale::new(sites, items);
    scale.busy(&scale.loads(items.iter().map(|item| item.incumbents.first().copied())))
}

fn takers(sites: &[Site]) -> u64 {
    sites.iter().filter(|site| site.takes).count().max(1) as u64
}

pub(super) struct Scale {
    /// What each shard costs its primary alone, and what it costs each replica.
    pub leading: Vec<u64>,
    pub holding: Vec<u64>,
    /// Each site's load before it leads anything.
    pub other_work: Vec<u64>,
    pub mean: u64,
    /// The loads of sites that have no cause to give or take.
    pub tolerated: RangeInclusive<u64>,
    /// How far a site's load may be off by chance.
    pub noise: u64,
}

impl Scale {
    pub fn new(sites: &[Site], items: &[Item]) -> Self {
        let requests: u64 = items.iter().map(|item| item.requests).sum();
        let is_idle = is_idle(sites, requests);
        let weigh = |item: &Item, cost: f64| if is_idle { 0 } else { (item.requests as f64 * cost) as u64 };
        let sum = |cost: fn(f64, f64) -> f64| -> u64 {
            items.iter().map(|item| weigh(item, cost(item.cost.leading, item.cost.holding))).sum()
        };
        // A shard that is idle now may not stay so.
        let least = 1 + sum(|leading, _| leading) / (20 * items.len().max(1) as u64);
        let leading = Vec::from_iter(items.iter().map(|item| weigh(item, item.cost.leading) + least));
        let holding = Vec::from_iter(items.iter().map(|item| weigh(item, item.cost.holding)));
        let led: u64 = leading.iter().sum();

        let at_primaries = sum(|leading, holding| leading + holding) as f64;
        let mean_cost = at_primaries / requests.max(1) as f64;
        // A site can do no more for a busy gateway than to lead nothing.
        let gateway =
            |site: &Site| ((site.other_requests as f64 * mean_cost) as u64).min(led / takers(sites));
        let mut other_work = Vec::from_iter(sites.iter().map(gateway));
        for (item, holding) in items.iter().zip(&holding) {
            item.sites().for_each(|site| other_work[site] += holding);
        }
        let mean = (led + other_work.iter().sum::<u64>()) as f64 / takers(sites) as f64;
        // A load that is made of few and costly requests varies more.
        let lump = sum(|leading, holding| (leading + holding).powi(2)) as f64 / at_primaries.max(1.0);
        let noise = if is_idle { 0 } else { (3.0 * (mean * lump).sqrt()).max(mean / 50.0) as u64 };
        let tolerated = (mean * 0.85).floor() as u64..=(mean * 1.1).ceil() as u64;
        Scale { leading, holding, other_work, mean: mean as u64, tolerated, noise }
    }

    /// Each site's, with these primaries.
    pub fn loads(&self, primaries: impl Iterator<Item = Option<usize>>) -> Vec<u64> {
        let mut loads = self.other_work.clone();
        for (primary, leading) in primaries.zip(&self.leading) {
            primary.into_iter().for_each(|site| loads[site] += leading);
        }
        loads
    }

    /// The busiest first.
    pub fn busy(&self, loads: &[u64]) -> Vec<usize> {
        let most = self.mean + NOTABLE_LOAD.max(self.mean * BUSY_PERCENT / 100);
        let mut busy = Vec::from_iter((0..loads.len()).filter(|site| loads[*site] > most));
        busy.sort_by_key(|site| std::cmp::Reverse(loads[*site]));
        busy
    }
}
