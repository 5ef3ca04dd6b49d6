//! Fills sites that are far under their quotas with replicas that are in place, in ways that add few sets or none.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::catalog::{Set, only_in, swapped};
use super::cells::pairs;
use super::input::{Item, Tie};
use super::level::NEAR_ENOUGH_PERCENT;
use super::settle::NEEDED_PERCENT;
use super::{Layout, percent};

/// How far under its quota a site goes, in percent, so that few sets are split to fill another.
const LEAST_LEFT_PERCENT: i64 = 94;
/// How far under its quota a site goes, in percent, if a set then goes altogether.
const LEAST_LEFT_BY_A_STRAY_PERCENT: i64 = 88;

impl Layout<'_> {
    pub(super) fn regroup(&mut self, needy: &[usize]) {
        // A cell's first sets may not load its sites evenly, and then it needs more before it can be filled.
        while self.fill_sets_of(needy) {
            let givers = self.givers.clone();
            self.givers.extend((0..self.sites.len()).filter(|site| !needy.contains(site)));
            self.settle(usize::MAX);
            self.givers = givers;
        }
        self.gather(needy);
        self.split_sets_for(needy);
    }

    /// Like [`Layout::try_put`], for a shard whose replicas are in place.
    fn try_take(&mut self, item: usize, to: Set) -> bool {
        let from = self.items[item].copyset();
        let has_moved = self.try_put(item, to);
        self.givers.extend(only_in(from, to).filter(|_| has_moved));
        has_moved
    }

    /// Moves whole shards into the sets of these sites, and returns whether any moved. That fills a new cell, or one
    /// that had begun to leave.
    fn fill_sets_of(&mut self, needy: &[usize]) -> bool {
        let mut targets =
            Vec::from_iter(needy.iter().flat_map(|it| Vec::from_iter(self.catalog.with(&[*it]))));
        targets.sort_unstable();
        targets.dedup();
        let (mut sources, mut has_moved) = (Vec::from_iter(self.movable_by_set()), false);
        while !targets.is_empty() {
            let fullness = |set: &Set| set.iter().map(|site| self.price(*site, 0)).sum::<f64>();
            let emptiest =
                (0..targets.len()).min_by(|a, b| fullness(&targets[*a]).total_cmp(&fullness(&targets[*b])));
            let index = emptiest.expect("there are targets");
            if self.move_one_into(targets[index], needy, &mut sources) {
                has_moved = true;
            } else {
                targets.swap_remove(index);
            }
        }
        has_moved
    }

    fn move_one_into(&mut self, to: Set, needy: &[usize], sources: &mut [(Set, Vec<usize>)]) -> bool {
        /// A copy that stays in its zone is worth this much of a site's quota.
        const WORTH_OF_A_ZONE: f64 = 0.05;
        let mut best = (0.0, None);
        for (source, (from, items)) in sources.iter().enumerate() {
            let Some(&item) = items.last() else { continue };
            let (weight, gain) = (self.items[item].weight(), self.gain(*from, to, self.items[item].weight()));
            let gives =
                |site: usize| self.can_give(site, weight, LEAST_LEFT_PERCENT) && !needy.contains(&site);
            let takes = |site: usize| self.excess[site] + weight / 2 <= 0 && self.can_take(site, item);
            let worth = || gain + WORTH_OF_A_ZONE * (3 - self.crossings(&self.items[item], to)) as f64;
            if gain > 0.0
                && worth() > best.0
                && only_in(*from, to).all(gives)
                && only_in(to, *from).all(takes)
            {
                best = (worth(), Some(source));
            }
        }
        best.1.and_then(|source| sources[source].1.pop()).is_some_and(|item| self.try_take(item, to))
    }

    /// A repair gives the shards of two sites many different thirds. One needy site takes the place of them all.
    fn gather(&mut self, needy: &[usize]) {
        let (mut sets, mut cells) = (self.movable_by_set(), self.cells());
        let mut thirds = BTreeMap::<_, Vec<usize>>::new();
        for &set in sets.keys() {
            pairs(set)
                .into_iter()
                .zip(set.into_iter().rev())
                .for_each(|(pair, third)| thirds.entry(pair).or_default().push(third));
        }
        thirds.retain(|_, thirds| thirds.len() > 1);
        for &site in needy {
            loop {
                let options =
                    thirds.iter().map(|(pair, thirds)| (*pair, self.strays(*pair, thirds, site, &sets)));
                let best = options.filter(|(_, strays)| strays.len() > 1).max_by_key(
                    |&((first, second), ref strays)| {
                        let is_peer = |other| self.catalog.with(&[site, other]).next().is_some();
                        let is_its_place =
                            cells.are_together([first, site]) && !is_peer(first) && !is_peer(second);
                        let weight: i64 = strays.iter().map(|(set, _)| self.weight_of(&sets[set])).sum();
                        (4 * weight >= self.quota[site], is_its_place, Reverse(first), strays.len())
                    },
                );
                let Some(((first, _), strays)) = best else { break };
                cells.join(first, site);
                for (set, third) in strays {
                    for item in sets.remove(&set).into_iter().flatten() {
                        self.try_take(item, swapped(set, third, site));
                    }
                }
            }
        }
    }

    /// The sets of the pair, each with its third site, that `site` could take over whole.
    fn strays(
        &self,
        (first, second): (usize, usize),
        thirds: &[usize],
        site: usize,
        sets: &BTreeMap<Set, Vec<usize>>,
    ) -> Vec<(Set, usize)> {
        let (mut strays, mut taken) = (Vec::new(), 0);
        for &third in thirds {
            let set = swapped([first, second, third], third, third);
            let Some(items) = sets.get(&set) else { continue };
            let weight = self.weight_of(items);
            if self.can_give(third, weight, LEAST_LEFT_BY_A_STRAY_PERCENT)
                && percent(self.excess[site] + taken + weight, self.quota[site]) <= *NEEDED_PERCENT.end()
                && items.iter().all(|item| self.accepts(site, *item, Some(third)))
            {
                strays.push((set, third));
                taken += weight;
            }
        }
        strays
    }

    /// Gives each site that is still short the places of the fullest, in as few sets as it can.
    fn split_sets_for(&mut self, needy: &[usize]) {
        let mut sets = self.movable_by_set();
        let mut short = needy.to_vec();
        short.retain(|site| self.is_outside(*site, NEAR_ENOUGH_PERCENT));
        while let Some(to) = short.iter().copied().min_by_key(|site| self.excess[*site]) {
            let may_move = |layout: &Self, item: usize, from: usize| {
                let weight = layout.items[item].weight();
                layout.excess[to] + weight / 2 <= 0
                    && layout.can_give(from, weight, LEAST_LEFT_PERCENT)
                    && layout.excess[from] - weight > layout.excess[to]
                    && layout.accepts(to, item, Some(from))
            };
            let places = sets.iter().filter_map(|(set, items)| Some((*set, *items.last()?)));
            let places = places.flat_map(|(set, item)| set.map(|from| (set, item, from)));
            let open = places.filter(|(_, item, from)| !needy.contains(from) && may_move(self, *item, *from));
            let Some((set, _, from)) =
                open.max_by_key(|(set, _, from)| (self.excess[*from], sets[set].len()))
            else {
                short.retain(|site| *site != to);
                continue;
            };
            let items = sets.get_mut(&set).expect("it was among them");
            while let Some(item) = items.pop_if(|item| may_move(self, *item, from)) {
                self.try_take(item, swapped(set, from, to));
            }
        }
    }

    fn can_give(&self, site: usize, weight: i64, least_left_percent: i64) -> bool {
        let most_lacking = self.mean_weight.max(self.quota[site] / 100 * (100 - least_left_percent));
        self.sites[site].takes && weight - self.excess[site] < most_lacking
    }

    fn weight_of(&self, items: &[usize]) -> i64 {
        items.iter().map(|item| self.items[*item].weight()).sum()
    }

    /// The lightest of each set is last.
    fn movable_by_set(&self) -> BTreeMap<Set, Vec<usize>> {
        let is_movable = |item: &Item| {
            item.vacancies() == 0 && !item.needs_repair && item.slots.iter().all(|slot| slot.tie == Tie::Held)
        };
        let mut sets = BTreeMap::<_, Vec<usize>>::new();
        for (index, item) in self.items.iter().enumerate().filter(|(_, item)| is_movable(item)) {
            sets.entry(item.copyset()).or_default().push(index);
        }
        sets.values_mut().for_each(|items| items.sort_by_key(|item| Reverse(self.items[*item].weight())));
        sets
    }
}
