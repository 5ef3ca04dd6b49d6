//! Evens sites out. Every move brings two sites closer together, so it comes to an end, and running
//! it again moves nothing.

use super::{Layout, Load, SLACK_PERCENT, Tie};

/// A site's load, in percent of its quota, outside which data is copied just to even things out.
const TOLERATED_PERCENT: std::ops::RangeInclusive<i64> = 75..=115;

impl Layout<'_> {
    /// Moves replicas that are tied no harder than `movable`.
    pub(super) fn level(&mut self, movable: Tie) {
        let mut uneven = Vec::new();
        loop {
            uneven.extend(self.uneven_sites(movable));
            uneven.sort_by_key(|site| (-self.excess[*site].abs(), *site));
            uneven.dedup();
            // Whole runs first, so that a site gains few new peers. Single shards settle the rest.
            let mut moves: usize = uneven.iter().map(|site| self.trade(*site, movable, true)).sum();
            moves += uneven.iter().map(|site| self.trade(*site, movable, false)).sum::<usize>();
            if moves == 0 {
                return;
            }
        }
    }

    fn uneven_sites(&self, movable: Tie) -> Vec<usize> {
        let is_uneven = |Load { of_quota, of_zone }| match movable {
            Tie::Planned => (of_quota - 100).abs() > 2 * SLACK_PERCENT,
            _ => !TOLERATED_PERCENT.contains(&of_quota) || of_zone > *TOLERATED_PERCENT.end(),
        };
        let loads = self.loads().enumerate();
        loads.filter_map(|(site, load)| (self.sites[site].takes && is_uneven(load)).then_some(site)).collect()
    }

    /// Moves replicas between the site and those at the other extreme, and returns how many.
    fn trade(&mut self, site: usize, movable: Tie, in_runs: bool) -> usize {
        let gives = self.excess[site] > 0;
        let sign = if gives { 1 } else { -1 };
        let mut partners: Vec<usize> = (0..self.sites.len()).collect();
        let bound = if in_runs { 0 } else { sign * self.excess[site] };
        partners.retain(|other| self.sites[*other].takes && sign * self.excess[*other] < bound);
        partners.sort_by_key(|other| sign * self.excess[*other]);
        let mut moves = 0;
        for partner in partners {
            let (from, to) = if gives { (site, partner) } else { (partner, site) };
            while let Some(item) = self.best_move(from, to, movable, in_runs) {
                if sign * self.excess[site] < self.items[item].weight() / 2 {
                    return moves;
                }
                self.remove(from, item);
                self.add(to, item);
                moves += 1;
                if !in_runs {
                    return moves;
                }
            }
        }
        moves
    }

    /// In a run, neither site may cross its quota.
    fn best_move(&self, from: usize, to: usize, movable: Tie, in_runs: bool) -> Option<usize> {
        let heaviest = match in_runs {
            true => self.excess[from].min(-self.excess[to]),
            // The margin keeps rounding in the quotas from passing for an improvement.
            false => (self.excess[from] - self.excess[to]) / 10 * 9,
        };
        let candidates = self.contents[from].iter().filter_map(|&index| {
            let item = &self.items[index];
            let tie = item.slots.iter().find(|slot| slot.site == from)?.tie;
            let helps = tie <= movable && item.weight() <= heaviest;
            (helps && self.accepts(to, index, Some(from)))
                .then(|| (tie, item.needs_repair, item.copyset(), index))
        });
        candidates.min().map(|(.., item)| item)
    }
}
