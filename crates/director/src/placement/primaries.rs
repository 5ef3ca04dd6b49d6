//! Chooses each shard's primary among its replicas, so that requests cost all sites about as much. One that follows
//! busy shards, or whose host has a busy gateway, leads less.
//!
//! A primary moves only from or to a site that is far from the mean, and only if that brings the two sites closer by
//! more than chance could undo. So choosing again on the next count moves nothing.

use std::cmp::Reverse;

use super::input::{Item, Site};
use super::scale::Scale;
use crate::scramble;

/// Each shard's sites, the primary first.
pub(super) fn choose(sites: &[Site], items: &[Item]) -> Vec<Vec<usize>> {
    let homes = Vec::from_iter(items.iter().map(|item| Vec::from_iter(item.sites())));
    let scale = Scale::new(sites, items);
    let mut order: Vec<usize> = (0..items.len()).filter(|item| !homes[*item].is_empty()).collect();
    // Shards with the same members take turns with the others, so that no member fills up early.
    order.sort_by_key(|item| (Reverse(scale.leading[*item]), scramble(0, *item as u64)));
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
        let (Scale { leading, tolerated, .. }, from) = (&self.scale, self.loads[self.homes[item][0]]);
        let helps = |to: &usize| {
            from > self.loads[*to] + leading[item] + noise
                && !(tolerated.contains(&from) && tolerated.contains(&self.loads[*to]))
        };
        self.least_busy(item).filter(helps)
    }

    fn least_busy(&self, item: usize) -> Option<usize> {
        let takers = self.homes[item].iter().copied().filter(|site| self.sites[*site].takes);
        takers.min_by_key(|site| (self.loads[*site], *site))
    }

    fn hand_over(&mut self, item: usize, to: usize) {
        self.loads[self.homes[item][0]] -= self.scale.leading[item];
        self.promote(item, to);
    }

    fn promote(&mut self, item: usize, primary: usize) {
        self.homes[item].sort_by_key(|site| *site != primary);
        self.loads[primary] += self.scale.leading[item];
    }
}
