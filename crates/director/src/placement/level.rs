//! Evens sites out replica by replica, where whole sets can't. Every move brings two sites closer together, so it comes to an end, and running
//! it again moves nothing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;

use ebb_protocol::COPIES;
use ebb_protocol::capacity::Limit;

use super::input::{Item, Rebalance, Slot, Tie};
use super::settle::NEEDED_PERCENT;
use super::{Layout, Load, SLACK_PERCENT};

/// A site's load, in percent of its quota, outside which data is copied just to even things out.
pub(super) const TOLERATED_PERCENT: RangeInclusive<i64> = 60..=115;
/// The range that is tolerated while the members stay as they are. The gap between the two ranges is for changes of size.
const TOLERATED_AT_REST_PERCENT: RangeInclusive<i64> = 50..=130;
/// A site that whole sets have brought this near to its quota isn't worth new ones.
pub(super) const NEAR_ENOUGH_PERCENT: RangeInclusive<i64> = 92..=110;

fn is_intolerable(load: &Load, tolerated: &RangeInclusive<i64>) -> bool {
    !tolerated.contains(&load.of_quota) || load.of_zone > *tolerated.end()
}

/// An item's tie, whether it needs repair, its copyset and its index.
type Offer = (Tie, bool, [usize; COPIES], usize);

/// What one round of trades has learnt, so that no search is repeated.
struct Round {
    movable: Tie,
    chosen: fn(&Item) -> bool,
    lightest: i64,
    /// Sites, each with a zone to which none of its items can move.
    closed: BTreeSet<(usize, usize)>,
}

impl Layout<'_> {
    /// Repairs have no sets to keep to. Other replicas are left to this only where `settle` has failed.
    pub(super) fn level_planned(&mut self) {
        let is_uneven = |load: Load| (load.of_quota - 100).abs() > 2 * SLACK_PERCENT;
        self.level(Tie::Planned, Item::is_lone_repair, Vec::new(), is_uneven);
        self.level(Tie::Planned, |_| true, Vec::new(), |load| is_intolerable(&load, &TOLERATED_PERCENT));
    }

    /// Returns whether some site is left short until the repairs are over.
    pub(super) fn level_held(&mut self, rebalance: Rebalance) -> bool {
        let tolerated = match rebalance {
            Rebalance::Never => return false,
            Rebalance::IfUneven => TOLERATED_PERCENT,
            Rebalance::IfFarFromEven => TOLERATED_AT_REST_PERCENT,
        };
        let is_uneven = |load: Load| is_intolerable(&load, &tolerated);
        let mut uneven = self.uneven_sites(is_uneven);
        let is_short = |site: &usize| self.is_outside(*site, *NEEDED_PERCENT.start()..=i64::MAX);
        let needy = Vec::from_iter((0..self.sites.len()).filter(is_short));
        if !uneven.is_empty() && !needy.is_empty() {
            let is_in_repair = |item: &Item| {
                let is_under_way =
                    |slot: &Slot| slot.tie != Tie::Held && item.is_repaired_in(self.sites[slot.site].zone);
                !item.live_zones.is_empty() && item.slots.iter().any(is_under_way)
            };
            if self.items.iter().any(is_in_repair) && !(0..self.sites.len()).any(|site| self.is_tight(site)) {
                return true;
            }
            self.regroup(&needy);
            uneven.retain(|site| self.is_outside(*site, NEAR_ENOUGH_PERCENT));
        }
        self.level(Tie::Held, |_| true, uneven, is_uneven);
        (0..self.sites.len()).for_each(|site| while self.is_tight(site) && self.shed_outsized(site) {});
        false
    }

    /// A site can be full and yet even by weight, since the others' many small shards weigh more than their bytes. It gives
    /// its largest shard to the emptiest site that has room for it, and returns whether there was one.
    fn shed_outsized(&mut self, from: usize) -> bool {
        let is_volume_tight = self.bytes[from] > Limit::Move.of(self.sites[from].volume_size);
        let taker = |item: usize| {
            let takers = (0..self.sites.len()).filter(|&to| {
                (is_volume_tight || self.disk_of[to] != self.disk_of[from])
                    && to != from
                    && self.bytes[to] + self.items[item].bytes < self.bytes[from]
                    && self.accepts(to, item, Some(from))
            });
            Some((item, takers.min_by_key(|to| self.bytes[*to])?))
        };
        let outsized = self.contents[from].range((2 * self.mean_weight, 0)..).rev().map(|(_, item)| *item);
        let mut movable = outsized
            .filter(|it| !self.items[*it].needs_repair && self.items[*it].tie_to(from) < Some(Tie::Pinned));
        let Some((item, to)) = movable.find_map(taker) else { return false };
        self.remove(from, item);
        self.add(to, item);
        true
    }

    /// Moves replicas of the chosen items that are tied no harder than `movable`.
    fn level(
        &mut self,
        movable: Tie,
        chosen: fn(&Item) -> bool,
        mut uneven: Vec<usize>,
        is_uneven: impl Fn(Load) -> bool,
    ) {
        let Some(lightest) = self.items.iter().filter(|item| chosen(item)).map(Item::weight).min() else {
            return;
        };
        let round = &mut Round { movable, chosen, lightest, closed: BTreeSet::new() };
        loop {
            uneven.extend(self.uneven_sites(&is_uneven));
            uneven.sort_by_key(|site| (-self.excess[*site].abs(), *site));
            uneven.dedup();
            round.closed.clear();
            // Whole runs first, so that a site gains few new peers. Single shards settle the rest.
            let mut moves: usize = uneven.iter().map(|site| self.trade(*site, round, true)).sum();
            // A site that has no trade left sits out the rest of the round, so that its search isn't repeated.
            let mut trading = uneven.clone();
            while !trading.is_empty() {
                trading.retain(|site| self.trade(*site, round, false) > 0);
                moves += trading.len();
            }
            if moves == 0 {
                return;
            }
        }
    }

    fn uneven_sites(&self, is_uneven: impl Fn(Load) -> bool) -> Vec<usize> {
        let loads = self.loads().enumerate();
        let must_shed = |site: usize| self.excess[site] > 0 && self.is_tight(site);
        let uneven = loads.filter_map(|(site, load)| (is_uneven(load) || must_shed(site)).then_some(site));
        uneven.filter(|site| self.sites[*site].takes).collect()
    }

    /// Moves replicas between the site and those at the other extreme, and returns how many.
    fn trade(&mut self, site: usize, round: &mut Round, in_runs: bool) -> usize {
        let Round { movable, chosen, lightest, .. } = *round;
        if self.excess[site].abs() < if in_runs { lightest } else { lightest / 2 } {
            return 0;
        }
        let gives = self.excess[site] > 0;
        let sign = if gives { 1 } else { -1 };
        let mut partners: Vec<usize> = (0..self.sites.len()).collect();
        let bound = if in_runs { 0 } else { sign * self.excess[site] };
        partners.retain(|other| self.sites[*other].takes && sign * self.excess[*other] < bound);
        partners.sort_by_key(|other| sign * self.excess[*other]);
        let mut moves = 0;
        for partner in partners {
            let (from, to) = if gives { (site, partner) } else { (partner, site) };
            if self.heaviest_move(from, to, in_runs) < lightest {
                break;
            }
            if self.givers.contains(&to) || round.closed.contains(&(from, self.sites[to].zone)) {
                continue;
            }
            let could_go = |&(_, item): &(i64, usize)| {
                self.items[item].tie_to(from) <= Some(movable)
                    && chosen(&self.items[item])
                    && self.is_open_to(to, item, Some(from))
            };
            if !self.contents[from].iter().any(could_go) {
                round.closed.insert((from, self.sites[to].zone));
                continue;
            }
            let mut offers = self.offers(from, to, movable, in_runs);
            while let Some(Reverse((tie, .., item))) = offers.pop() {
                if !chosen(&self.items[item]) || !self.helps(item, from, to, in_runs) {
                    continue;
                }
                if sign * self.excess[site] < self.items[item].weight() / 2 {
                    return moves;
                }
                self.givers.extend((tie == Tie::Held).then_some(from));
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

    /// The items that could move, best first. A move makes no other item fit, so one list serves for a whole run.
    fn offers(&self, from: usize, to: usize, movable: Tie, in_runs: bool) -> BinaryHeap<Reverse<Offer>> {
        let offer = |&(_, index): &(i64, usize)| {
            let item = &self.items[index];
            let tie =
                item.tie_to(from).filter(|tie| *tie <= movable && self.helps(index, from, to, in_runs))?;
            Some(Reverse((tie, item.needs_repair, item.copyset(), index)))
        };
        let heaviest = self.heaviest_move(from, to, in_runs);
        self.contents[from].range(..=(heaviest, usize::MAX)).filter_map(offer).collect()
    }

    fn helps(&self, item: usize, from: usize, to: usize, in_runs: bool) -> bool {
        let repairs_it = |site: usize| self.items[item].is_repaired_in(self.sites[site].zone);
        let ahead = if repairs_it(from) { self.repairs[from] - 1 } else { 0 };
        let delays_a_repair =
            repairs_it(to) && self.repairs[to] / self.repair_batch > ahead / self.repair_batch;
        self.items[item].weight() <= self.heaviest_move(from, to, in_runs)
            && !delays_a_repair
            && self.accepts(to, item, Some(from))
    }

    /// The most weight that may move between two sites. In a run, neither site may cross its quota.
    fn heaviest_move(&self, from: usize, to: usize, in_runs: bool) -> i64 {
        match in_runs {
            true => self.excess[from].min(-self.excess[to]),
            // The margin keeps rounding in the quotas from passing for an improvement.
            false => (self.excess[from] - self.excess[to]) / 10 * 9,
        }
    }
}
