//! Moves other shards aside for one that fits nowhere as things stand.
//!
//! Admission takes every replica to be free to move, so placement must find the room wherever it is. If it is only in
//! a zone that the shard already has, a shard that lacks that zone goes there. That one has a replica in a zone which
//! is open to the first, so no longer chain of moves is needed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::Layout;
use super::input::Tie;

/// How many sites are tried, of those from which something can move. The emptiest are the likeliest to work.
const SITES_TRIED: usize = 16;

impl Layout<'_> {
    pub(super) fn make_way(&mut self) {
        let mut vacant = Vec::from_iter((0..self.items.len()).filter(|&it| self.items[it].vacancies() > 0));
        vacant.sort_by_key(|&item| (!self.items[item].needs_repair, Reverse(self.items[item].bytes)));
        // So that a cluster that is simply too full isn't searched for each of its shards.
        let mut hopeless = BTreeMap::new();
        for item in vacant {
            while self.items[item].vacancies() > 0 {
                let zones =
                    BTreeSet::from_iter(self.items[item].slots.iter().map(|it| self.sites[it.site].zone));
                let bytes = self.items[item].bytes;
                if hopeless.get(&zones).is_some_and(|failed| bytes >= failed / 2) {
                    break;
                }
                if !self.make_way_for(item) {
                    hopeless.insert(zones, bytes);
                }
            }
        }
    }

    /// Returns whether the item got one more site.
    fn make_way_for(&mut self, item: usize) -> bool {
        let mut open = Vec::from_iter((0..self.sites.len()).filter(|&it| self.is_open_to(it, item, None)));
        open.sort_by_cached_key(|&site| Reverse(self.headroom(site)));
        let (roomiest, mut tries) = (self.roomiest_sites(), 0);
        for site in open {
            let can_move = |&(_, other): &(i64, usize)| self.taker(other, site, &roomiest).is_some();
            if !self.has_room(site, item) && !self.contents[site].iter().any(can_move) {
                continue;
            }
            if self.clear(site, item) {
                self.add(site, item);
                return true;
            }
            tries += 1;
            if tries == SITES_TRIED {
                break;
            }
        }
        false
    }

    /// Moves items off the site until it has room for this one. If it never has, nothing changes.
    fn clear(&mut self, site: usize, item: usize) -> bool {
        let mut others = Vec::from_iter(self.contents[site].iter().map(|(_, other)| *other));
        others.sort_by_key(|&other| (self.items[other].tie_to(site), Reverse(self.items[other].bytes)));
        let (disks, mut moved) = (self.disks.clone(), Vec::new());
        for other in others {
            if self.has_room(site, item) {
                break;
            }
            if let Some(to) = self.taker(other, site, &self.roomiest_sites()) {
                moved.push((other, to, self.items[other].slots.clone()));
                self.remove(site, other);
                self.add(to, other);
            }
        }
        if self.has_room(site, item) {
            return true;
        }
        for (other, to, slots) in moved {
            self.remove(to, other);
            self.add(site, other);
            self.items[other].slots = slots;
        }
        self.disks = disks;
        false
    }

    fn taker(&self, item: usize, from: usize, among: &[usize]) -> Option<usize> {
        let is_movable = self.items[item].bytes > 0 && self.items[item].tie_to(from) < Some(Tie::Pinned);
        among.iter().copied().find(|&to| is_movable && to != from && self.accepts(to, item, Some(from)))
    }

    /// Two of each zone, since one may be the site that is to be cleared. The roomiest is first.
    fn roomiest_sites(&self) -> Vec<usize> {
        let mut best = vec![[None; 2]; self.zone_excess.len()];
        for site in (0..self.sites.len()).filter(|&site| self.sites[site].takes) {
            let pair = &mut best[self.sites[site].zone];
            pair[0] = pair[0].max(Some((self.headroom(site), site)));
            pair.sort_unstable();
        }
        let mut sites = Vec::from_iter(best.into_iter().flatten().flatten());
        sites.sort_unstable();
        sites.into_iter().rev().map(|(_, site)| site).collect()
    }

    fn headroom(&self, site: usize) -> u64 {
        let on_disk = self.disks[self.disk_of[site]].map_or(u64::MAX, |disk| disk.room(self.limit));
        self.limit.of(self.sites[site].volume_size).saturating_sub(self.bytes[site]).min(on_disk)
    }
}
