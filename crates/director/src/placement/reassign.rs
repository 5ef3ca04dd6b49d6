//! Moves planned shards between sets, as far as the sites stay even enough.

use std::ops::RangeInclusive;

use super::catalog::{Set, only_in};
use super::cells::Cells;
use super::input::{Item, Site};
use super::{Layout, primaries};
use crate::copies::backlog::Refusal;

/// A site's load afterwards, in percent. It is inside what `level` tolerates, so that nothing moves back.
pub(super) const ALLOWED_PERCENT: RangeInclusive<i64> = 62..=113;
/// The wider range that is allowed to relieve a site that would hold up the drain. `level` tolerates this until the
/// members change again.
const ALLOWED_IN_NEED_PERCENT: RangeInclusive<i64> = 52..=128;

/// How uneven a move may leave the sites.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leeway {
    Even,
    Tolerable,
    /// Tolerable, except that the giver may end with any load. It is filled once the leavers have gone.
    NoFloor,
}

pub(crate) struct Reassignment<'a>(Layout<'a>, Cells);

impl<'a> Reassignment<'a> {
    pub fn new(sites: &'a [Site], items: Vec<Item>) -> Self {
        let layout = Layout::new(sites, items);
        let cells = layout.cells();
        Self(layout, cells)
    }

    pub fn set_of(&self, item: usize) -> Option<Set> {
        Some(&self.0.items[item]).filter(|item| item.vacancies() == 0).map(Item::copyset)
    }

    pub fn sets_in_use(&self) -> usize {
        self.0.catalog.in_use()
    }

    pub fn is_in_use(&self, set: Set) -> bool {
        self.0.catalog.has(set)
    }

    /// The sets in use that have all of these sites.
    pub fn sets_with(&self, sites: &[usize]) -> Vec<Set> {
        self.0.catalog.with(sites).collect()
    }

    pub fn joins_cells(&self, set: Set) -> bool {
        !self.1.are_together(set)
    }

    pub fn changes_zones(&self, from: Set, to: Set) -> bool {
        let zone = |site: usize| self.0.sites[site].zone;
        !to.into_iter().all(|site| from.map(zone).contains(&zone(site)))
    }

    pub fn try_move(&mut self, item: usize, to: Set, leeway: Leeway) -> Result<(), Refusal> {
        let allowed = match leeway {
            Leeway::Even => ALLOWED_PERCENT,
            Leeway::Tolerable => ALLOWED_IN_NEED_PERCENT,
            Leeway::NoFloor => 0..=*ALLOWED_IN_NEED_PERCENT.end(),
        };
        let layout = &mut self.0;
        let (from, weight) = (layout.items[item].copyset(), layout.items[item].weight());
        let load = |site: usize, by| super::percent(layout.excess[site] + by, layout.quota[site]);
        if only_in(from, to).any(|site| load(site, -weight) < *allowed.start()) {
            return Err("the receiver would end with too little");
        }
        if only_in(to, from).any(|site| load(site, weight) > *allowed.end()) {
            return Err("another receiver would end with too much");
        }
        if !layout.try_put(item, to) {
            return Err("another receiver has no room, or its zone has the shard");
        }
        // What the giver lacks would count against the others in its zone.
        if leeway == Leeway::NoFloor {
            return Ok(());
        }
        let zones =
            Vec::from_iter(only_in(from, to).chain(only_in(to, from)).map(|it| layout.sites[it].zone));
        let is_even =
            layout.sites.iter().zip(layout.loads()).all(|(site, load)| {
                !site.takes || !zones.contains(&site.zone) || load.of_zone <= *allowed.end()
            });
        if !is_even {
            only_in(to, from).for_each(|site| layout.remove(site, item));
            only_in(from, to).for_each(|site| layout.add(site, item));
        }
        is_even.then_some(()).ok_or("a zone would be too uneven")
    }

    /// Swaps hot shards of these sites for cold ones, as far as the sites are busy whoever leads.
    pub fn relieve(&mut self, sites: &[usize]) {
        self.0.relieve(sites);
    }

    /// Each shard's sites, as `place` gives them.
    pub fn finish(self) -> Vec<Vec<usize>> {
        primaries::choose(self.0.sites, &self.0.items)
    }
}
