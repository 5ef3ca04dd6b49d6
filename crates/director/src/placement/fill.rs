//! Gives vacant replicas a site one by one, without regard to sets. That is for repairs, which are over soonest if they
//! go to many sites, and for shards that no set has room for.

use std::cmp::Reverse;

use ebb_protocol::COPIES;

use super::input::{Item, Tie};
use super::level::TOLERATED_PERCENT;
use super::{Layout, percent};
use crate::scramble;

impl Layout<'_> {
    /// Outsized shards first, then repairs, then those with the least choice of zone.
    pub(super) fn fill(&mut self, wanted: impl Fn(&Item) -> bool) {
        let mean = self.mean_weight;
        let mut order: Vec<usize> = (0..self.items.len()).collect();
        order.retain(|item| self.items[*item].vacancies() > 0 && wanted(&self.items[*item]));
        order.sort_by_cached_key(|item| {
            let item = &self.items[*item];
            (Reverse((item.weight() / (2 * mean), item.needs_repair)), item.vacancies(), item.copyset())
        });
        for item in order {
            while self.items[item].vacancies() > 0
                && let Some(site) = self.neediest(item)
            {
                self.add(site, item);
            }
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
