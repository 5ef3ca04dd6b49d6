//! Moves single planned replicas between sites, as far as that needs no levelling afterwards.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::input::{Item, Site};
use super::{Layout, primaries};

/// A site's load afterwards, in percent. It is inside what `level` tolerates, so that nothing moves back.
const ALLOWED_PERCENT: RangeInclusive<i64> = 62..=113;
/// To relieve a site that would hold up the drain. `level` tolerates this until the members change again.
const ALLOWED_IN_NEED_PERCENT: RangeInclusive<i64> = 52..=128;

pub(crate) struct Reassignment<'a>(Layout<'a>);

impl<'a> Reassignment<'a> {
    pub fn new(sites: &'a [Site], items: Vec<Item>) -> Self {
        Self(Layout::new(sites, items))
    }

    /// Counts the sites that `to` would come to share a shard with. Each costs messages from then on.
    pub fn new_peers(&self, from: usize, to: usize) -> impl Fn(usize) -> usize {
        let sites_of = |item: usize| self.0.items[item].slots.iter().map(|slot| slot.site);
        let peers: BTreeSet<usize> =
            self.0.contents[to].iter().flat_map(|(_, item)| sites_of(*item)).collect();
        move |item| sites_of(item).filter(|site| *site != from && !peers.contains(site)).count()
    }

    /// Returns whether the item was moved.
    pub fn try_move(&mut self, item: usize, from: usize, to: usize, is_in_need: bool) -> bool {
        let allowed = if is_in_need { ALLOWED_IN_NEED_PERCENT } else { ALLOWED_PERCENT };
        let layout = &mut self.0;
        let weight = layout.items[item].weight();
        let load = |site: usize, by| super::percent(layout.excess[site] + by, layout.quota[site]);
        let stays_near_quotas = load(from, -weight) >= *allowed.start() && load(to, weight) <= *allowed.end();
        if !stays_near_quotas || !layout.accepts(to, item, Some(from)) {
            return false;
        }
        layout.remove(from, item);
        layout.add(to, item);
        let zones = [from, to].map(|site| layout.sites[site].zone);
        let is_even =
            layout.sites.iter().zip(layout.loads()).all(|(site, load)| {
                !site.takes || !zones.contains(&site.zone) || load.of_zone <= *allowed.end()
            });
        if !is_even {
            layout.remove(to, item);
            layout.add(from, item);
        }
        is_even
    }

    /// Each shard's sites, as `place` gives them.
    pub fn finish(self) -> Vec<Vec<usize>> {
        primaries::choose(self.0.sites, &self.0.items)
    }
}
