//! Moves data off sites that stay busy whoever leads their shards.
//!
//! A hot shard swaps replica sets with a cold one of about its size. So no set is added, and the bytes stay even. Each
//! swap leaves all the sites that it touches well below the one that it relieves, so no later swap undoes it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ebb_protocol::capacity::Limit;

use super::catalog::{Set, only_in};
use super::reassign::ALLOWED_PERCENT;
use super::scale::Scale;
use super::{Layout, percent, primaries};

/// In one plan, so that a load which is about to end costs few copies.
const MOST_SWAPS: usize = 8;
/// Of a busy site's shards, the costliest are tried.
const TRIED_SHARDS: usize = 8;
/// A swap must take this many percent off the busy site's load.
const LEAST_GAIN_PERCENT: u64 = 4;

/// The layout's loads, with the best primaries.
struct Weighed {
    scale: Scale,
    primaries: Vec<usize>,
    loads: Vec<u64>,
}

impl Weighed {
    fn cost_to(&self, site: usize, item: usize) -> u64 {
        self.scale.holding[item] + if self.primaries[item] == site { self.scale.leading[item] } else { 0 }
    }

    /// The highest load in the two sets if their items swapped.
    fn peak_after(&self, (hot, from): (usize, Set), (cold, to): (usize, Set)) -> u64 {
        let Scale { leading, holding, .. } = &self.scale;
        let mut loads = BTreeMap::from_iter(from.into_iter().chain(to).map(|site| (site, self.loads[site])));
        for (item, set) in [(hot, from), (cold, to)] {
            set.into_iter().for_each(|site| *loads.entry(site).or_default() -= self.cost_to(site, item));
        }
        for (item, set) in [(hot, to), (cold, from)] {
            set.into_iter().for_each(|site| *loads.entry(site).or_default() += holding[item]);
        }
        for (item, set) in [(hot, to), (cold, from)] {
            let primary = set.into_iter().min_by_key(|site| loads[site]).expect("a set has sites");
            *loads.entry(primary).or_default() += leading[item];
        }
        loads.into_values().max().unwrap_or(0)
    }
}

impl Layout<'_> {
    /// For a layout with every replica in place.
    pub(super) fn relieve(&mut self, sites: &[usize]) {
        self.limit = Limit::Admit;
        for _ in 0..MOST_SWAPS {
            let weighed = self.weigh_requests();
            let mut busy = weighed.scale.busy(&weighed.loads).into_iter().filter(|site| sites.contains(site));
            let Some((hot, cold)) = busy.find_map(|site| self.best_swap(site, &weighed)) else { return };
            let (from, to) = (self.items[hot].copyset(), self.items[cold].copyset());
            let mut swapped = self.clone();
            if !(swapped.try_put(hot, to) && swapped.try_put(cold, from)) {
                return;
            }
            *self = swapped;
            for (item, primary) in self.items.iter_mut().zip(weighed.primaries) {
                item.incumbents = vec![primary];
            }
            self.items[hot].incumbents.clear();
            self.items[cold].incumbents.clear();
        }
    }

    fn weigh_requests(&self) -> Weighed {
        let scale = Scale::new(self.sites, &self.items);
        let primaries = Vec::from_iter(primaries::choose(self.sites, &self.items).iter().map(|home| home[0]));
        Weighed { loads: scale.loads(primaries.iter().copied().map(Some)), scale, primaries }
    }

    /// Of those that gain about as much, it is the one that copies least.
    fn best_swap(&self, site: usize, weighed: &Weighed) -> Option<(usize, usize)> {
        let least_gain = (weighed.loads[site] * LEAST_GAIN_PERCENT / 100).max(2 * weighed.scale.noise);
        let mut costliest = Vec::from_iter(self.contents[site].iter().map(|(_, item)| *item));
        costliest.sort_by_key(|item| Reverse(weighed.cost_to(site, *item)));
        let swaps = costliest.into_iter().take(TRIED_SHARDS).flat_map(|hot| {
            self.partners(hot, site, weighed).into_iter().filter_map(move |(to, cold)| {
                let from = self.items[hot].copyset();
                let gain = weighed.loads[site].saturating_sub(weighed.peak_after((hot, from), (cold, to)));
                let copies = only_in(to, from).count();
                (gain > least_gain)
                    .then_some(((gain / least_gain.max(1), Reverse(copies), gain), (hot, cold)))
            })
        });
        swaps.max().map(|(_, swap)| swap)
    }

    /// In each set that lacks the site, the coldest item that could swap with this one.
    fn partners(&self, hot: usize, site: usize, weighed: &Weighed) -> BTreeMap<Set, usize> {
        let cost = |item: usize| weighed.scale.leading[item] + weighed.scale.holding[item];
        let mut coldest = BTreeMap::new();
        for (cold, item) in self.items.iter().enumerate() {
            let to = item.copyset();
            let is_colder = cost(cold) < cost(*coldest.get(&to).unwrap_or(&hot));
            if is_colder && !to.contains(&site) && self.can_swap(hot, cold) {
                coldest.insert(to, cold);
            }
        }
        coldest
    }

    /// Both are copied before either is freed, so each needs room of its own.
    fn can_swap(&self, one: usize, other: usize) -> bool {
        [(one, other), (other, one)].into_iter().all(|(coming, going)| {
            let more = self.items[coming].weight() - self.items[going].weight();
            only_in(self.items[going].copyset(), self.items[coming].copyset()).all(|site| {
                let load = percent(self.excess[site] + more, self.quota[site]);
                let stays_even =
                    more <= 0 && load >= *ALLOWED_PERCENT.start() || ALLOWED_PERCENT.contains(&load);
                stays_even && self.can_take(site, coming)
            })
        })
    }
}
