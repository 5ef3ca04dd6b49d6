//! Moves data off sites that stay busy whoever leads their shards.
//!
//! A hot shard swaps replica sets with a cold one of about its size. So no set is added, and the bytes stay even. Each
//! swap lowers the whole layout's strain by more than chance could, so no later swap undoes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::capacity::Limit;

use super::catalog::only_in;
use super::reassign::ALLOWED_PERCENT;
use super::scale::Scale;
use super::{Layout, percent, primaries};

/// The most swaps in one plan, so that a load which is about to end costs few copies.
const MOST_SWAPS: usize = 8;
/// A trial weighs every shard, and the leader answers nobody meanwhile. So a plan weighs about this many in all.
const WEIGHED_SHARDS: usize = 100_000;
/// This many of a busy site's costliest shards are tried, each in the idlest sets.
const TRIED_SHARDS: usize = 6;
const TRIED_SETS: usize = 3;
/// A swap must be worth this many percent of the busy site's load.
const LEAST_RELIEF_PERCENT: u64 = 1;

/// The layout's loads, with the best primaries.
struct Weighed {
    scale: Scale,
    primaries: Vec<usize>,
    loads: Vec<u64>,
}

impl Weighed {
    fn strain_of(&self, load: u64) -> f64 {
        (load.saturating_sub(*self.scale.tolerated.end()) as f64).powi(2)
    }

    fn strain(&self) -> f64 {
        self.loads.iter().map(|load| self.strain_of(*load)).sum()
    }

    fn is_relieved_in(&self, after: &Self, site: usize) -> bool {
        let load = self.loads[site];
        let least = (load * LEAST_RELIEF_PERCENT / 100).max(self.scale.noise / 2);
        let worth = self.strain_of(load) - self.strain_of(load.saturating_sub(least));
        after.loads[site] + least < load && after.strain() + worth < self.strain()
    }

    fn cost_to(&self, site: usize, item: usize) -> u64 {
        self.scale.holding[item] + if self.primaries[item] == site { self.scale.leading[item] } else { 0 }
    }
}

impl Layout<'_> {
    /// Swaps shards away from the busy ones among these sites. Every replica must be in place.
    pub(super) fn relieve(&mut self, sites: &[usize]) {
        self.limit = Limit::Admit;
        let (mut trials, mut now) = (0..WEIGHED_SHARDS / self.items.len().max(1), self.weigh_requests());
        let mut tried = BTreeSet::new();
        for _ in 0..MOST_SWAPS {
            let mut busy = now.scale.busy(&now.loads);
            busy.retain(|site| sites.contains(site));
            // The busy sites take turns, since the busiest may have one shard that is too hot for any.
            let turns = (0..TRIED_SHARDS).flat_map(|rank| busy.iter().map(move |site| (rank, *site)));
            let hot = turns.filter_map(|(rank, site)| Some((site, self.costliest(site, rank, &now)?)));
            let hot = hot.filter(|(_, hot)| tried.insert(*hot));
            let swaps =
                hot.flat_map(|(site, hot)| self.partners(hot, site, &now).map(move |it| (site, hot, it)));
            let found = trials.by_ref().zip(swaps).find_map(|(_, (site, hot, cold))| {
                let swapped = self.swapped(hot, cold, &now)?;
                let after = swapped.weigh_requests();
                now.is_relieved_in(&after, site).then_some((swapped, after))
            });
            let Some(found) = found else { return };
            (*self, now) = found;
        }
    }

    fn weigh_requests(&self) -> Weighed {
        let scale = Scale::new(self.sites, &self.items);
        let primaries = Vec::from_iter(primaries::choose(self.sites, &self.items).iter().map(|home| home[0]));
        Weighed { loads: scale.loads(primaries.iter().copied().map(Some)), scale, primaries }
    }

    fn costliest(&self, site: usize, rank: usize, now: &Weighed) -> Option<usize> {
        let mut items = Vec::from_iter(self.contents[site].iter().map(|(_, item)| *item));
        items.sort_by_key(|item| Reverse(now.cost_to(site, *item)));
        items.get(rank).copied()
    }

    /// The coldest items that could swap with this one, in the idlest sets that lack the site.
    fn partners(&self, hot: usize, site: usize, now: &Weighed) -> impl Iterator<Item = usize> + use<> {
        let cost = |item: usize| now.scale.leading[item] + now.scale.holding[item];
        let mut coldest = BTreeMap::new();
        for (cold, item) in self.items.iter().enumerate() {
            let set = item.copyset();
            let is_colder = cost(cold) < cost(*coldest.get(&set).unwrap_or(&hot));
            if is_colder && !set.contains(&site) && self.can_swap(hot, cold) {
                coldest.insert(set, cold);
            }
        }
        let mut coldest = Vec::from_iter(coldest);
        let without = |item: usize| {
            self.items[item].sites().map(|site| now.loads[site] - now.cost_to(site, item)).sum::<u64>()
        };
        // A set that is a little busier may still help, since its peers can take over its primaries.
        coldest.retain(|(_, cold)| without(*cold) < without(hot) + now.scale.mean / 3);
        coldest.sort_by_key(|(_, cold)| without(*cold));
        coldest.into_iter().take(TRIED_SETS).map(|(_, cold)| cold)
    }

    fn swapped(&self, hot: usize, cold: usize, now: &Weighed) -> Option<Self> {
        let mut layout = self.clone();
        for (item, primary) in layout.items.iter_mut().zip(&now.primaries) {
            item.incumbents = vec![*primary];
        }
        let (from, to) = (self.items[hot].copyset(), self.items[cold].copyset());
        (layout.try_put(hot, to) && layout.try_put(cold, from)).then_some(layout)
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
