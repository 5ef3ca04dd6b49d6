//! Gives shards that lack replicas a whole set, one that is in use if any will do.
//!
//! The shards of an old set open one new set at most. [`super::settle`] then evens the loads out.

use std::cmp::Reverse;

use ebb_protocol::COPIES;

use super::catalog::{Set, only_in, set_of};
use super::cells::{CLOSE_PERCENT, Cells, pairs, usual_sets};
use super::input::{Item, Rebalance, Tie};
use super::{Layout, SLACK_PERCENT};

/// If more of the bytes would cross zones, the sets that the plan has to spare are spent on keeping them in theirs.
const TOLERATED_CROSSING_PERCENT: i64 = 15;

/// What is wrong with a set for a shard, the worse fault first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Faults {
    overfills: bool,
    crossings: usize,
}

impl Layout<'_> {
    /// Keeps to the last plan where it still holds, so that planning again opens no more sets.
    pub(super) fn resume(&mut self, rebalance: Rebalance) {
        let of_pairs = self.closeness();
        let closeness =
            |set: Set| pairs(set).map(|pair| of_pairs.get(&pair).copied().unwrap_or(0)).into_iter().min();
        for item in 0..self.items.len() {
            let (shard, now) = (&self.items[item], self.items[item].copyset());
            let Some(home) = set_of(shard.home.iter().copied()) else { continue };
            if home == now || home.iter().any(|site| !self.sites[*site].takes) {
                continue;
            }
            let behind = Vec::from_iter(only_in(now, home).filter(|site| *site != usize::MAX));
            let is_midway = shard.vacancies() == 0
                && behind.len() < COPIES
                && closeness(home) >= Some(CLOSE_PERCENT).max(closeness(now));
            if behind.is_empty() {
                self.try_put(item, home);
            } else if is_midway && rebalance != Rebalance::Never && !shard.needs_repair {
                // Left between two cells, it would be a set by itself. It goes on or back, whichever is nearer.
                let is_origin = |set: &Set| behind.len() > 1 && only_in(*set, home).count() == COPIES;
                let back = self.catalog.with(&behind).filter(is_origin).max_by_key(|set| closeness(*set));
                if self.try_put(item, back.unwrap_or(home)) {
                    self.items[item].slots.iter_mut().for_each(|slot| slot.tie = Tie::Pinned);
                }
            }
            // A growth's moves are forgotten, but not the sets that they were to fill.
            self.catalog.offer(home);
        }
    }

    pub(super) fn pour(&mut self, scatter_width: usize) {
        let takers = self.sites.iter().filter(|site| site.takes).count();
        let usual = usual_sets(takers, scatter_width);
        let before = std::collections::BTreeSet::from_iter(self.items.iter().map(|item| item.origin)).len();
        let is_new_cluster = self.items.iter().all(|item| item.slots.is_empty());
        let most_sets = if is_new_cluster { usual + usual / 4 + 2 } else { before.max(usual) };

        let mut by_zone = self.clone();
        self.pour_groups(scatter_width, false);
        self.settle(most_sets);
        let (crossing, planned) = self.crossing_weight();
        if !is_new_cluster && crossing > planned / 100 * TOLERATED_CROSSING_PERCENT {
            by_zone.pour_groups(scatter_width, true);
            by_zone.settle(most_sets);
            if by_zone.catalog.in_use() <= most_sets.max(self.catalog.in_use())
                && by_zone.vacant_weight() <= self.vacant_weight()
                && by_zone.crossing_weight().0 < crossing / 2
            {
                *self = by_zone;
            }
        }
    }

    /// Outsized shards go first, and then those with the least choice.
    fn pour_groups(&mut self, scatter_width: usize, opens_for_zones: bool) {
        let mean = self.mean_weight;
        let key = |item: &Item| {
            let urgency = Reverse((item.weight() / (2 * mean), item.needs_repair));
            (urgency, item.vacancies(), item.copyset(), item.origin)
        };
        let is_poured = |item: &&Item| item.vacancies() > 0 && !item.is_lone_repair();
        let items = self.items.iter().zip(0..).filter(|(item, _)| is_poured(item));
        let mut order = Vec::from_iter(items.map(|(item, index)| (key(item), Reverse(item.weight()), index)));
        order.sort_unstable();
        let (mut cells, mut are_founded) = (self.cells(), false);
        for group in order.chunk_by(|first, second| first.0 == second.0) {
            // By now, newcomers have taken the places of the single members that they replace.
            if self.items[group[0].2].slots.is_empty() && !std::mem::replace(&mut are_founded, true) {
                self.found_cells(scatter_width);
            }
            let whole: i64 = group.iter().map(|(_, Reverse(weight), _)| weight).sum();
            let (mut left, mut may_open) = (whole, true);
            for &(_, Reverse(weight), item) in group {
                let mut best = self.best_listed_set(item);
                let is_poor =
                    |(faults, _): (Faults, _)| faults.overfills || opens_for_zones && faults.crossings > 0;
                if best.is_none_or(|best| is_poor(best) && may_open && 2 * left > whole)
                    && let Some(set) = self.new_set(item, left, &cells)
                    && best.is_none_or(|(faults, _)| self.faults(item, set) < faults)
                {
                    (best, may_open) = (Some((Faults::default(), set)), false);
                    set.iter().for_each(|site| cells.join(set[0], *site));
                }
                best.map(|(_, set)| self.try_put(item, set));
                left -= weight;
            }
        }
        if !are_founded {
            self.found_cells(scatter_width);
        }
    }

    fn best_listed_set(&self, item: usize) -> Option<(Faults, Set)> {
        let (held, weight) = (self.items[item].fixed_sites(), self.items[item].weight());
        let mut best: Option<((Faults, f64, usize), Set)> = None;
        for set in self.catalog.with(&held) {
            let added = || set.into_iter().filter(|site| !held.contains(site));
            let cost = (self.faults(item, set), added().map(|site| self.price(site, weight)).sum(), 0);
            if best.is_some_and(|(least, _)| cost > least) {
                continue;
            }
            let cost = (cost.0, cost.1, self.catalog.shards_in(set));
            if best.is_none_or(|(least, _)| cost < least) && added().all(|site| self.can_take(site, item)) {
                best = Some((cost, set));
            }
        }
        best.map(|((faults, ..), set)| (faults, set))
    }

    fn faults(&self, item: usize, set: Set) -> Faults {
        let item = &self.items[item];
        let overfills = |site: usize| {
            self.excess[site] + item.weight() / 2 > self.quota[site] / 100 * SLACK_PERCENT
                && item.tie_to(site).is_none()
        };
        Faults { overfills: set.into_iter().any(overfills), crossings: self.crossings(item, set) }
    }

    /// Chooses a new set for `weight` of shards like this one. Of the sites that can take a good part of it, those that
    /// keep the copies in their zones come first, and then those that keep the cells apart.
    fn new_set(&self, item: usize, weight: i64, cells: &Cells) -> Option<Set> {
        let mut chosen = self.items[item].fixed_sites();
        while chosen.len() < COPIES {
            let zone = |site: usize| self.sites[site].zone;
            let is_open =
                |site: &usize| chosen.iter().all(|it| zone(*it) != zone(*site)) && self.can_take(*site, item);
            let open = Vec::from_iter((0..self.sites.len()).filter(is_open));
            let most = open.iter().map(|site| weight.min(-self.excess[*site])).max()?;
            let roomy = open.into_iter().filter(|site| -self.excess[*site] >= most.min(most / 2));
            let site = roomy.min_by_key(|&site| {
                let is_apart = chosen.first().is_some_and(|first| !cells.are_together([*first, site]));
                let crosses = !self.items[item].live_zones.contains(&zone(site));
                (crosses, is_apart, self.excess[site], self.zone_excess[zone(site)])
            });
            chosen.push(site?);
        }
        set_of(chosen)
    }

    /// The weight of the planned copies that leave their zones, and that of all planned copies.
    fn crossing_weight(&self) -> (i64, i64) {
        let mut sums = (0, 0);
        for item in self.items.iter().filter(|item| item.live_zones.len() == COPIES) {
            for slot in item.slots.iter().filter(|slot| slot.tie == Tie::Planned) {
                let crosses = !item.live_zones.contains(&self.sites[slot.site].zone);
                sums = (sums.0 + item.weight() * i64::from(crosses), sums.1 + item.weight());
            }
        }
        sums
    }

    fn vacant_weight(&self) -> i64 {
        self.items.iter().map(|item| item.weight() * item.vacancies() as i64).sum()
    }
}
