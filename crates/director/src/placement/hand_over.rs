//! Lets sites that have received their share take on copies that slower sites haven't begun.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Item, Layout, Site, primaries};

/// A site's load afterwards, in percent. It is inside what `level` tolerates, so that nothing moves back.
const ALLOWED_PERCENT: std::ops::RangeInclusive<i64> = 80..=112;

/// Gives each idle site one of the items that are `waiting` to be copied to another, longest queue first.
/// `idle` has how many copies each still runs: only a longer queue than that shows a slower site.
/// Returns each shard's sites as `place` does, or `None` if nothing could be handed over.
pub(crate) fn hand_over(
    sites: &[Site],
    items: Vec<Item>,
    mut waiting: BTreeMap<usize, Vec<usize>>,
    idle: impl Iterator<Item = (usize, usize)>,
) -> Option<Vec<Vec<usize>>> {
    let mut layout = Layout::new(sites, items);
    let mut changed = false;
    for (to, running) in idle {
        let peers: BTreeSet<usize> = layout.contents[to]
            .iter()
            .flat_map(|(_, item)| &layout.items[*item].slots)
            .map(|it| it.site)
            .collect();
        let mut offers: Vec<(usize, usize)> =
            waiting.iter().flat_map(|(from, queue)| queue.iter().map(|item| (*from, *item))).collect();
        let new_peers = |from: usize, item: usize| {
            layout.items[item].slots.iter().filter(|it| it.site != from && !peers.contains(&it.site)).count()
        };
        // A new peer costs messages from now on, so it takes a longer queue to be worth one.
        offers.retain(|&(from, item)| {
            layout.may_hand_over(item, from, to) && waiting[&from].len() > running + 2 * new_peers(from, item)
        });
        offers.sort_by_cached_key(|&(from, item)| (Reverse(waiting[&from].len()), new_peers(from, item)));
        if let Some((from, item)) = offers.into_iter().find(|&(from, item)| layout.try_move(item, from, to)) {
            waiting.entry(from).or_default().retain(|other| *other != item);
            changed = true;
        }
    }
    changed.then(|| primaries::choose(sites, &layout.items))
}

impl Layout<'_> {
    fn may_hand_over(&self, item: usize, from: usize, to: usize) -> bool {
        let weight = self.items[item].weight();
        let stays_near_quota = |site: usize, by| {
            ALLOWED_PERCENT.contains(&super::percent(self.excess[site] + by, self.quota[site]))
        };
        self.accepts(to, item, Some(from)) && stays_near_quota(from, -weight) && stays_near_quota(to, weight)
    }

    /// Takes the move back if it leaves a site of either zone far above that zone's mean.
    fn try_move(&mut self, item: usize, from: usize, to: usize) -> bool {
        self.remove(from, item);
        self.add(to, item);
        let zones = [from, to].map(|site| self.sites[site].zone);
        let is_even = self.sites.iter().zip(self.loads()).all(|(site, load)| {
            !site.takes || !zones.contains(&site.zone) || load.of_zone <= *ALLOWED_PERCENT.end()
        });
        if !is_even {
            self.remove(to, item);
            self.add(from, item);
        }
        is_even
    }
}
