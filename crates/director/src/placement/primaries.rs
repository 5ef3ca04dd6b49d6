//! Chooses each shard's primary among its replicas, so that sites answer about as many requests. One whose host has a
//! busy gateway answers fewer.
//!
//! A primary moves only from or to a site that is far from the mean, and only if that brings the two sites closer by
//! more than chance could undo. So choosing again on the next count moves nothing.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use super::input::{Item, Site};
use crate::scramble;

/// With fewer requests for each site than this, their counts say little, and every shard weighs the same.
const FEWEST_REQUESTS: u64 = 30;

pub(crate) fn is_idle(sites: &[Site], requests: u64) -> bool {
    requests < FEWEST_REQUESTS * takers(sites)
}

fn takers(sites: &[Site]) -> u64 {
    sites.iter().filter(|site| site.takes).count().max(1) as u64
}

/// What the shards weigh.
struct Scale {
    weights: Vec<u64>,
    /// Each site's load before it leads anything.
    other_work: Vec<u64>,
    /// The loads of sites that have no cause to give or take.
    tolerated: RangeInclusive<u64>,
    /// How far a site's load may be off by chance.
    noise: u64,
}

impl Scale {
    fn new(sites: &[Site], items: &[Item]) -> Self {
        let requests: u64 = items.iter().map(|item| item.requests).sum();
        let is_idle = is_idle(sites, requests);
        // A shard that is idle now may not stay so.
        let least = 1 + requests / (20 * items.len().max(1) as u64);
        let weights =
            Vec::from_iter(items.iter().map(|item| if is_idle { 1 } else { item.requests + least }));
        let led: u64 = weights.iter().sum();
        // A site can do no more for a busy gateway than to lead nothing.
        let most = if is_idle { 0 } else { led / takers(sites) };
        let other_work = Vec::from_iter(sites.iter().map(|site| site.other_requests.min(most)));
        let mean = (led + other_work.iter().sum::<u64>()) as f64 / takers(sites) as f64;
        let noise = if is_idle { 0 } else { (3.0 * mean.sqrt()).max(mean / 50.0) as u64 };
        Scale {
            weights,
            other_work,
            tolerated: (mean * 0.85).floor() as u64..=(mean * 1.1).ceil() as u64,
            noise,
        }
    }
}

/// Each shard's sites, the primary first.
pub(super) fn choose(sites: &[Site], items: &[Item]) -> Vec<Vec<usize>> {
    let homes =
        Vec::from_iter(items.iter().map(|item| Vec::from_iter(item.slots.iter().map(|slot| slot.site))));
    let scale = Scale::new(sites, items);
    let mut order: Vec<usize> = (0..items.len()).filter(|item| !homes[*item].is_empty()).collect();
    // Shards with the same members take turns with the others, so that no member fills up early.
    order.sort_by_key(|item| (Reverse(scale.weights[*item]), scramble(0, *item as u64)));
    let mut choice = Choice { sites, loads: scale.other_work.clone(), scale, homes };

    let mut leaderless = Vec::new();
    for &item in &order {
        match items[item].incumbents.iter().find(|site| choice.homes[item].contains(site)) {
            Some(&site) => choice.promote(item, site),
            None => leaderless.push(item),
        }
    }
    for item in leaderless {
        choice.promote(item, choice.least_busy(item).unwrap_or(choice.homes[item][0]));
    }
    // It takes more to begin than to go on, so that the next count finds no move that only just helps.
    if order.iter().any(|item| choice.better_primary(*item, 2 * choice.scale.noise).is_some()) {
        while order.iter().filter(|item| choice.improve(**item)).count() > 0 {}
    }
    choice.homes
}

struct Choice<'a> {
    sites: &'a [Site],
    scale: Scale,
    homes: Vec<Vec<usize>>,
    loads: Vec<u64>,
}

impl Choice<'_> {
    /// Returns whether the item's primary moved.
    fn improve(&mut self, item: usize) -> bool {
        self.better_primary(item, self.scale.noise).inspect(|to| self.hand_over(item, *to)).is_some()
    }

    fn better_primary(&self, item: usize, noise: u64) -> Option<usize> {
        let (Scale { weights, tolerated, .. }, from) = (&self.scale, self.loads[self.homes[item][0]]);
        let helps = |to: &usize| {
            from > self.loads[*to] + weights[item] + noise
                && !(tolerated.contains(&from) && tolerated.contains(&self.loads[*to]))
        };
        self.least_busy(item).filter(helps)
    }

    fn least_busy(&self, item: usize) -> Option<usize> {
        let takers = self.homes[item].iter().copied().filter(|site| self.sites[*site].takes);
        takers.min_by_key(|site| (self.loads[*site], *site))
    }

    fn hand_over(&mut self, item: usize, to: usize) {
        self.loads[self.homes[item][0]] -= self.scale.weights[item];
        self.promote(item, to);
    }

    fn promote(&mut self, item: usize, primary: usize) {
        self.homes[item].sort_by_key(|site| *site != primary);
        self.loads[primary] += self.scale.weights[item];
    }
}
