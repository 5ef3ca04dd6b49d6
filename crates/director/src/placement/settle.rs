//! Evens sites out by moving planned shards from one set to another, and opens a set only where that isn't enough.
//!
//! Every move lowers the sum of the sites' squared excesses, so it comes to an end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::catalog::{Set, only_in, swapped};
use super::cells::Cells;
use super::{Layout, percent};

/// A site's load, in percent of its quota, outside which a set is opened for it while there are sets to spare.
const WANTED_PERCENT: RangeInclusive<i64> = 94..=103;
/// The range outside which a set is opened when there are none to spare. It is well inside what `level` tolerates.
pub(super) const NEEDED_PERCENT: RangeInclusive<i64> = 80..=110;

/// How many times as much a new set must gain if it joins two cells, or takes copies out of their zone.
const COST_OF_JOINING: f64 = 8.0;
const COST_OF_CROSSING: f64 = 2.0;

/// Each try copies the layout.
const CLOSINGS_TRIED: usize = 16;

/// Shards that can go to the same sets at the same cost, the lightest first.
struct Class {
    set: Set,
    fixed: Vec<usize>,
    items: Vec<usize>,
    weight: i64,
}

/// Each class's items with their weights, by its set, its fixed sites and the zones of its live copies.
type Classes = BTreeMap<(Set, Vec<usize>, u64), BTreeSet<(i64, usize)>>;

impl Layout<'_> {
    pub(super) fn settle(&mut self, most_sets: usize) {
        self.open_sets(most_sets);
        if self.catalog.in_use() > most_sets {
            self.close_sets(most_sets);
        }
    }

    /// Later sets may have made earlier ones needless.
    fn close_sets(&mut self, most_sets: usize) {
        let mut planned = BTreeMap::<Set, Vec<usize>>::new();
        self.classes()
            .into_iter()
            .for_each(|class| planned.entry(class.set).or_default().extend(class.items));
        let mut sets =
            Vec::from_iter(planned.into_iter().filter(|(set, it)| self.catalog.shards_in(*set) == it.len()));
        sets.sort_by_key(|(_, items)| items.len());
        for (set, _) in sets.into_iter().take(CLOSINGS_TRIED) {
            let mut without = self.clone();
            let items =
                Vec::from_iter((0..self.items.len()).filter(|item| self.items[*item].copyset() == set));
            let moves = |item: usize| {
                let (fixed, weight) = (self.items[item].fixed_sites(), self.items[item].weight());
                let others = without.catalog.with(&fixed).filter(|other| *other != set);
                let best = others
                    .max_by(|a, b| without.gain(set, *a, weight).total_cmp(&without.gain(set, *b, weight)));
                best.is_some_and(|other| without.try_put(item, other))
            };
            if items.into_iter().all(moves) {
                let mut classes = without.sort_into_classes();
                while without.shift(&mut classes, true) {}
                let is_worse = |site| {
                    without.is_outside(site, NEEDED_PERCENT)
                        && without.excess[site].abs() > self.excess[site].abs()
                };
                if without.catalog.in_use() < self.catalog.in_use() && !(0..self.sites.len()).any(is_worse) {
                    *self = without;
                }
            }
            if self.catalog.in_use() <= most_sets {
                return;
            }
        }
    }

    fn open_sets(&mut self, most_sets: usize) {
        // Each round opens a set or ends, but the next moves may close one again.
        for _ in 0..4 * self.sites.len() {
            let mut classes = self.sort_into_classes();
            while self.shift(&mut classes, false) || self.shift(&mut classes, true) {}
            let range = |layout: &Self| {
                if layout.catalog.in_use() < most_sets { WANTED_PERCENT } else { NEEDED_PERCENT }
            };
            let mut uneven =
                Vec::from_iter((0..self.sites.len()).filter(|site| self.is_outside(*site, range(self))));
            if uneven.is_empty() {
                return;
            }
            uneven.sort_by_key(|site| (self.excess[*site] < 0, -self.excess[*site].abs()));
            let (classes, cells) = (self.classes(), self.cells());
            // One set often helps several sites, once the others have shifted.
            let (most, mut opened) = (uneven.len().div_ceil(8), 0);
            for site in uneven {
                if opened < most && self.is_outside(site, range(self)) {
                    opened += usize::from(self.open_set_for(site, &classes, &cells));
                }
            }
            if opened == 0 {
                return;
            }
        }
    }

    /// A site that is within a shard of its quota is as even as it can be expected to get.
    pub(super) fn is_outside(&self, site: usize, range: RangeInclusive<i64>) -> bool {
        self.sites[site].takes
            && self.excess[site].abs() >= self.mean_weight
            && !range.contains(&percent(self.excess[site], self.quota[site]))
    }

    fn sort_into_classes(&self) -> Classes {
        let mut classes = Classes::new();
        (0..self.items.len()).for_each(|index| self.classify(&mut classes, index));
        classes
    }

    fn classify(&self, classes: &mut Classes, index: usize) {
        let item = &self.items[index];
        if item.vacancies() == 0 && item.has_planned_replica() && !item.is_lone_repair() {
            let zones = item.live_zones.iter().fold(0u64, |zones, zone| zones | 1 << (zone % 64));
            classes
                .entry((item.copyset(), item.fixed_sites(), zones))
                .or_default()
                .insert((item.weight(), index));
        }
    }

    fn classes(&self) -> Vec<Class> {
        let class = |((set, fixed, _), items): (_, BTreeSet<(i64, usize)>)| {
            let weight = items.iter().map(|(weight, _)| weight).sum();
            Class { set, fixed, weight, items: items.into_iter().map(|(_, item)| item).collect() }
        };
        self.sort_into_classes().into_iter().map(class).collect()
    }

    /// Moves shards between the sets that are listed, and returns whether any moved. A copy is taken out of its zone
    /// only if that is allowed, and then only for a site that is uneven.
    ///
    /// A call may move a single shard of thousands, so the classes are kept up to date between calls.
    fn shift(&mut self, classes: &mut Classes, may_cross: bool) -> bool {
        let mut moved = Vec::new();
        for (&(from, ref fixed, _), items) in classes.iter_mut() {
            while let Some(&(weight, item)) = items.first() {
                let crossings = self.crossings(&self.items[item], from);
                let mut best = (0.0, None);
                for to in self.catalog.with(fixed) {
                    let gain = self.gain(from, to, weight);
                    let is_needed = || {
                        let mut changed = only_in(from, to).chain(only_in(to, from));
                        may_cross && changed.any(|site| self.is_outside(site, WANTED_PERCENT))
                    };
                    if gain > best.0
                        && (self.crossings(&self.items[item], to) <= crossings || is_needed())
                        && only_in(to, from).all(|site| self.can_take(site, item))
                    {
                        best = (gain, Some(to));
                    }
                }
                if !best.1.is_some_and(|to| self.try_put(item, to)) {
                    break;
                }
                items.pop_first();
                moved.push(item);
                if may_cross {
                    break;
                }
            }
        }
        moved.iter().for_each(|item| self.classify(classes, *item));
        !moved.is_empty()
    }

    /// Opens the set that helps the site most, of those that differ from one in use by a single planned replica.
    fn open_set_for(&mut self, site: usize, classes: &[Class], cells: &Cells) -> bool {
        let mut best = (0.0, None);
        for class in classes {
            let (item, planned) =
                (class.items[0], class.set.into_iter().filter(|it| !class.fixed.contains(it)));
            let trades = match self.excess[site] > 0 {
                true => Vec::from_iter(
                    planned.filter(|it| *it == site).flat_map(|_| (0..self.sites.len()).map(|to| (site, to))),
                ),
                false => planned.map(|from| (from, site)).collect(),
            };
            for (from, to) in trades {
                let is_open = from != to && self.is_open_to(to, item, Some(from)) && self.can_take(to, item);
                if !is_open || self.items[item].copyset() != class.set {
                    continue;
                }
                let set = swapped(class.set, from, to);
                if self.gain(class.set, set, self.items[item].weight()) <= 0.0 {
                    continue;
                }
                let evening = (self.excess[from] - self.excess[to]) / 2;
                let weight = evening.min(class.weight).max(self.items[item].weight());
                let mut worth = self.gain(class.set, set, weight) * weight as f64;
                if !cells.are_together(set) {
                    worth /= COST_OF_JOINING;
                }
                if self.crossings(&self.items[item], set) > self.crossings(&self.items[item], class.set) {
                    worth /= COST_OF_CROSSING;
                }
                if worth > best.0 {
                    best = (worth, Some((class, set)));
                }
            }
        }
        let Some((class, set)) = best.1 else { return false };
        let moves = |item: &&usize| {
            let shard = &self.items[**item];
            shard.copyset() == class.set
                && self.gain(class.set, set, shard.weight()) > 0.0
                && self.try_put(**item, set)
        };
        class.items.iter().take_while(moves).count() > 0
    }
}
