//! Gives each vacant replica a site.

use std::cmp::Reverse;

use ebb_protocol::COPIES;

use super::input::{Item, Tie};
use super::level::TOLERATED_PERCENT;
use super::{Layout, SLACK_PERCENT, percent};
use crate::scramble;

/// A run comes from the same three sources, and one pair of machines carries far less than a machine can take. So a
/// run that is larger than this is cut, into so many pieces at most, at the price of more peers.
const RUN_BYTES: f64 = (1 << 30) as f64;
const MOST_CUTS: f64 = 6.0;

impl Layout<'_> {
    /// Works through runs of shards that have the same replicas, and gives a run the same new sites
    /// for as long as they are under their quotas.
    pub(super) fn fill_vacancies(&mut self, scatter_width: usize) {
        let takers = self.sites.iter().filter(|site| site.takes).count().max(1);
        let copysets_per_site = (scatter_width / (COPIES - 1)).max(1);
        let usual_run = (self.items.len() * COPIES) as f64 / (takers * copysets_per_site) as f64;
        let order = self.vacant_items();
        let copysets: Vec<_> = self.items.iter().map(Item::copyset).collect();
        for mut group in order.chunk_by(|a, b| copysets[*a] == copysets[*b]) {
            let first = &self.items[group[0]];
            let length = match first.needs_repair {
                true => 1.0,
                false => (RUN_BYTES / first.weight() as f64).clamp(usual_run / MOST_CUTS, usual_run),
            };
            let runs = (group.len() as f64 / length).round() as usize;
            for runs_left in (1..=runs.clamp(1, group.len())).rev() {
                let run;
                (run, group) = group.split_at(group.len() / runs_left);
                let mut favourites = Vec::new();
                run.iter().for_each(|item| self.fill(*item, &mut favourites));
            }
        }
    }

    /// Outsized shards first, then repairs, then those with the least choice of zone.
    fn vacant_items(&self) -> Vec<usize> {
        let mean = self.items.iter().map(Item::weight).sum::<i64>() / self.items.len().max(1) as i64;
        let mut order: Vec<usize> = (0..self.items.len()).collect();
        order.retain(|item| self.items[*item].vacancies() > 0);
        order.sort_by_cached_key(|item| {
            let item = &self.items[*item];
            (
                Reverse((item.weight() / (2 * mean), item.needs_repair)),
                item.vacancies(),
                item.copyset(),
                item.incumbents.clone(),
            )
        });
        order
    }

    fn fill(&mut self, item: usize, favourites: &mut Vec<usize>) {
        let weight = self.items[item].weight();
        favourites.retain(|site| self.excess[*site] + weight / 2 <= self.quota[*site] * SLACK_PERCENT / 100);
        while self.items[item].vacancies() > 0 {
            let favourite = favourites.iter().copied().find(|site| self.accepts(*site, item, None));
            let Some(site) = favourite.or_else(|| self.neediest(item)) else { return };
            if favourite.is_none() {
                favourites.push(site);
            }
            self.add(site, item);
        }
    }

    /// The zone that lacks most goes first, or a large one would run out of shards that it can take.
    /// Repairs go to as many sites as possible, to be over soon, though a new one lacks far more. It is filled afterwards.
    fn neediest(&self, item: usize) -> Option<usize> {
        let candidates = (0..self.sites.len()).filter(|site| self.accepts(*site, item, None));
        let short = &self.items[item];
        let planned = short.slots.iter().filter(|slot| slot.tie == Tie::Planned);
        let restored = planned.filter(|slot| short.is_repaired_in(self.sites[slot.site].zone)).count();
        let is_repair = short.needs_repair && short.live_zones.len() + restored < COPIES;
        candidates.min_by_key(|&site| {
            let is_covered = !self.items[item].is_repaired_in(self.sites[site].zone);
            let is_overfull = || {
                self.is_tight(site)
                    || percent(self.excess[site], self.quota[site]) >= *TOLERATED_PERCENT.end()
            };
            let queue = is_repair.then(|| {
                let repairs = self.repairs[site];
                (is_overfull(), repairs / self.repair_batch, self.excess[site] >= 0, is_covered, repairs)
            });
            let (zone, item) = (self.sites[site].zone, item as u64);
            let tie_breaks = (scramble(item, zone as u64), scramble(item, site as u64));
            (queue, self.zone_excess[zone], tie_breaks.0, self.excess[site], tie_breaks.1)
        })
    }
}
