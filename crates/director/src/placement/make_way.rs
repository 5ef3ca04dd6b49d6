//! Moves small shards aside for a large one that fits nowhere as things stand.

use std::cmp::Reverse;

use super::{Layout, Tie};

/// Each try copies the layout, and the emptiest sites are the likeliest to work.
const SITES_TRIED: usize = 4;

impl Layout<'_> {
    /// Stops at the first shard for which no way can be made: the cluster is then simply too full.
    pub(super) fn make_way_for_large_items(&mut self) {
        let mean = self.items.iter().map(|item| item.bytes).sum::<u64>() / self.items.len().max(1) as u64;
        let mut large = Vec::from_iter(0..self.items.len());
        large.retain(|&item| self.items[item].vacancies() > 0 && self.items[item].bytes > 2 * mean);
        large.sort_by_key(|&item| (!self.items[item].needs_repair, Reverse(self.items[item].bytes)));
        for item in large {
            while self.items[item].vacancies() > 0 {
                let mut sites =
                    Vec::from_iter((0..self.sites.len()).filter(|&site| self.is_open_to(site, item, None)));
                sites.sort_by_key(|&site| self.excess[site] - self.quota[site]);
                let cleared =
                    sites.into_iter().take(SITES_TRIED).find_map(|site| self.clone().clear(site, item));
                let Some(cleared) = cleared else { return };
                *self = cleared;
            }
        }
    }

    /// The layout with the item on the site, if enough of the site's smaller items can go elsewhere.
    fn clear(mut self, site: usize, item: usize) -> Option<Self> {
        let is_movable = |other: &usize| {
            let other = &self.items[*other];
            other.bytes < self.items[item].bytes / 2 && other.tie_to(site) < Some(Tie::Pinned)
        };
        let mut small = Vec::from_iter(self.contents[site].iter().map(|(_, item)| *item).filter(is_movable));
        small.sort_by_key(|&other| (Reverse(self.items[other].tie_to(site)), self.items[other].bytes));
        let mut displaced = Vec::new();
        while !self.has_room(site, item) {
            displaced.push(small.pop()?);
            self.remove(site, *displaced.last()?);
        }
        self.add(site, item);
        let no_repairs = vec![0; self.sites.len()];
        for other in displaced {
            let elsewhere = self.neediest(other, &no_repairs)?;
            self.add(elsewhere, other);
        }
        Some(self)
    }
}
