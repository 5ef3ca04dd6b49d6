//! A *cell* is a few sites that share shards only with each other, so that it can leave without touching the rest.
//!
//! Empty sites are cut into cells along their [`seniority`]. Nothing records that: cells are read back from the shards.

use std::collections::BTreeMap;

use ebb_protocol::{COPIES, seniority};

use super::Layout;
use super::catalog::{Set, set_of};
use crate::scramble;

/// Two sites are in one cell if each has this much of its load in common with the other, or more.
pub(super) const CLOSE_PERCENT: i64 = 20;
/// A zone holds one copy at most, so it can have a third of a cell's quota. This is in percent of that third.
const MOST_IN_A_ZONE_PERCENT: i64 = 103;
/// How many swaps are tried for each place in a cell's sets. The search mostly ends far sooner.
const SWAPS_TRIED: usize = 100;

/// Each site's cell, named by one of its sites.
pub(super) struct Cells(Vec<usize>);

impl Cells {
    pub fn are_together(&self, sites: impl IntoIterator<Item = usize>) -> bool {
        let mut cells = sites.into_iter().map(|site| self.0[site]);
        let first = cells.next();
        cells.all(|cell| Some(cell) == first)
    }

    pub fn join(&mut self, first: usize, second: usize) {
        let (kept, gone) = (self.0[first], self.0[second]);
        if kept != gone {
            self.0.iter_mut().filter(|cell| **cell == gone).for_each(|cell| *cell = kept);
        }
    }
}

pub(super) fn pairs([a, b, c]: Set) -> [(usize, usize); 3] {
    [(a, b), (a, c), (b, c)].map(|(x, y)| (x.min(y), x.max(y)))
}

/// How many sets so many sites need, for each to have `scatter_width` peers.
pub(crate) fn usual_sets(sites: usize, scatter_width: usize) -> usize {
    (sites * (scatter_width / (COPIES - 1)).max(1)).div_ceil(COPIES)
}

impl Layout<'_> {
    /// The few shards that a repair or an unfinished move has put elsewhere join no cells.
    pub(super) fn cells(&self) -> Cells {
        let mut cells = Cells((0..self.sites.len()).collect());
        for ((first, second), _) in
            self.closeness().into_iter().filter(|(_, percent)| *percent >= CLOSE_PERCENT)
        {
            cells.join(first, second);
        }
        cells
    }

    /// What two sites have in common, in percent of the larger one's load.
    pub(super) fn closeness(&self) -> BTreeMap<(usize, usize), i64> {
        let mut shared = BTreeMap::<_, i64>::new();
        for item in &self.items {
            for pair in pairs(item.copyset()).into_iter().filter(|(_, second)| *second != usize::MAX) {
                *shared.entry(pair).or_default() += item.weight();
            }
        }
        for ((first, second), weight) in &mut shared {
            *weight = 100 * *weight / self.load(*first).max(self.load(*second)).max(1);
        }
        shared
    }

    /// Offers sets to the sites that have little or nothing, if they can make cells by themselves.
    pub(super) fn found_cells(&mut self, scatter_width: usize) {
        let takers = Vec::from_iter((0..self.sites.len()).filter(|site| self.sites[*site].takes));
        let empty = takers.iter().filter(|site| self.load(**site) * 4 <= self.quota[**site]);
        let order = seniority::interleave(empty.map(|site| (self.sites[*site].zone, *site)));
        // The fewest sites of which each can have so many peers, and one more of its own zone.
        let least = scatter_width.max(COPIES - 1) + if scatter_width > 2 { 2 } else { 1 };
        let is_cell = |sites: &[usize]| sites.len() >= least && self.can_stand_alone(sites);
        let is_new_cluster = order.len() == takers.len();
        let (senior, junior) = order.split_at(seniority::usual_size(order.len()));
        let parts = match is_new_cluster {
            true if is_cell(senior) && is_cell(junior) => vec![senior, junior],
            false if !is_cell(&order) => return,
            _ => vec![&order[..]],
        };
        let mut cells = Vec::new();
        for mut rest in parts {
            while !rest.is_empty() {
                let size =
                    (least..rest.len()).find(|size| is_cell(&rest[..*size]) && is_cell(&rest[*size..]));
                let cell;
                (cell, rest) = rest.split_at(size.unwrap_or(rest.len()));
                cells.push(cell);
            }
        }
        for (seed, cell) in (0..).zip(cells) {
            for set in self.sets_for(cell, scatter_width, seed) {
                self.catalog.offer(set);
            }
        }
    }

    fn can_stand_alone(&self, sites: &[usize]) -> bool {
        let mut zones = vec![0; self.zone_excess.len()];
        sites.iter().for_each(|site| zones[self.sites[*site].zone] += self.quota[*site]);
        let third = zones.iter().sum::<i64>() / COPIES as i64;
        zones.iter().all(|quota| *quota <= third / 100 * MOST_IN_A_ZONE_PERCENT)
    }

    /// Each site gets places by its quota, and two sites share one set at most if that can be found.
    fn sets_for(&self, cell: &[usize], scatter_width: usize, seed: u64) -> Vec<Set> {
        let (count, zone) = (usual_sets(cell.len(), scatter_width), |site: usize| self.sites[site].zone);
        let (mut places, mut of_site, mut of_zone) =
            (Vec::new(), vec![0; self.sites.len()], vec![0; self.zone_excess.len()]);
        for _ in 0..count * COPIES {
            let open = cell.iter().copied().filter(|site| of_zone[zone(*site)] < count);
            let claim = |site: &usize| (of_site[*site] == 0, self.quota[*site] / (2 * of_site[*site] + 1));
            let Some(site) = open.max_by_key(claim) else { return Vec::new() };
            of_site[site] += 1;
            of_zone[zone(site)] += 1;
            places.push(site);
        }
        // Dealt out in this order, no set gets a zone twice.
        places.sort_by_key(|site| (zone(*site), *site));
        let deal = |set: usize| std::array::from_fn(|place| places[place * count + set]);
        let mut sets = Vec::from_iter((0..count).map(deal));

        let mut shared = PairCounts::default();
        sets.iter().for_each(|set| shared.note(*set, 1));
        for attempt in 0..(SWAPS_TRIED * places.len()) as u64 {
            if shared.repeats == 0 {
                break;
            }
            let [first, second] =
                [0, 1].map(|draw| scramble(scramble(seed, attempt), draw) as usize % places.len());
            let (old, repeats) = ([sets[first % count], sets[second % count]], shared.repeats);
            let mut new = old;
            (new[0][first / count], new[1][second / count]) = (old[1][second / count], old[0][first / count]);
            let spans_zones = |set: &Set| pairs(*set).iter().all(|(a, b)| zone(*a) != zone(*b));
            if first % count == second % count || !new.iter().all(spans_zones) {
                continue;
            }
            shared.replace(old, new);
            if shared.repeats > repeats {
                shared.replace(new, old);
            } else {
                [sets[first % count], sets[second % count]] = new;
            }
        }
        sets.into_iter().filter_map(set_of).collect()
    }
}

#[derive(Default)]
struct PairCounts {
    sets: BTreeMap<(usize, usize), i64>,
    /// Grows with the square of the sets that a pair shares.
    repeats: i64,
}

impl PairCounts {
    fn note(&mut self, set: Set, change: i64) {
        for pair in pairs(set) {
            let sets = self.sets.entry(pair).or_default();
            self.repeats += (*sets + change) * (*sets + change - 1) - *sets * (*sets - 1);
            *sets += change;
        }
    }

    fn replace(&mut self, old: [Set; 2], new: [Set; 2]) {
        old.into_iter().for_each(|set| self.note(set, -1));
        new.into_iter().for_each(|set| self.note(set, 1));
    }
}
