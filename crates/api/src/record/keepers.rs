//! The hosts that keep the whole record of requests, and their quorums.
//!
//! Each zone has one vote, which its keepers share. A write takes half of the votes and a read more than half, so every
//! read meets every write. While keepers are being replaced, both the old and the new set must agree.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{COPIES, ClusterId};
use serde::{Deserialize, Serialize};

/// Hosts' names, by zone.
pub type KeeperSet = BTreeMap<String, BTreeSet<String>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keepers {
    pub current: KeeperSet,
    /// Those before a change, until that change is saved.
    pub former: KeeperSet,
    /// Hosts that were keepers when a term began without them, and have yet to show what they kept.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unread: BTreeSet<String>,
    /// The clusters with which this term began. No destruction of an earlier term counts against them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub standing: BTreeSet<ClusterId>,
}

impl Keepers {
    pub const PER_ZONE: usize = 3;
    /// Any number of keepers up to [`Self::PER_ZONE`] divides it.
    const ZONE_WEIGHT: usize = 6;

    /// Each keeper and its zone. A host may come twice.
    pub fn hosts(&self) -> impl Iterator<Item = (&str, &str)> {
        let zones = self.current.iter().chain(&self.former);
        zones.flat_map(|(zone, hosts)| hosts.iter().map(move |host| (host.as_str(), zone.as_str())))
    }

    pub fn contains(&self, host: &str) -> bool {
        self.hosts().any(|(keeper, _)| keeper == host)
    }

    pub fn retain(&mut self, stays: impl Fn(&str) -> bool) {
        for set in [&mut self.current, &mut self.former] {
            set.values_mut().for_each(|hosts| hosts.retain(|host| stays(host)));
            set.retain(|_, hosts| !hosts.is_empty());
        }
    }

    pub fn is_read_quorum(&self, agrees: impl Fn(&str) -> bool) -> bool {
        self.votes(agrees).all(|(votes, all)| 2 * votes > all)
    }

    pub fn is_write_quorum(&self, agrees: impl Fn(&str) -> bool) -> bool {
        self.votes(agrees).all(|(votes, all)| 2 * votes >= all)
    }

    /// A request must also outlive two zones' disks, as data does, if the fleet has that many more.
    pub fn have_saved(&self, has_saved: impl Fn(&str) -> bool) -> bool {
        let zones =
            BTreeSet::from_iter(self.hosts().filter(|(host, _)| has_saved(host)).map(|(_, zone)| zone));
        zones.len() >= self.current.len().clamp(1, COPIES) && self.is_write_quorum(has_saved)
    }

    /// The votes in favour, and all votes, of each set.
    fn votes(&self, agrees: impl Fn(&str) -> bool) -> impl Iterator<Item = (usize, usize)> {
        [&self.current, &self.former].into_iter().filter(|set| !set.is_empty()).map(move |set| {
            let vote = |hosts: &BTreeSet<String>| {
                hosts.iter().filter(|host| agrees(host)).count() * Self::ZONE_WEIGHT / hosts.len()
            };
            (set.values().map(vote).sum(), set.len() * Self::ZONE_WEIGHT)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_read_meets_every_write_however_uneven_the_zones() {
        for sizes in [&[1, 1, 1][..], &[2, 2, 2], &[3, 1, 1, 1], &[3, 2, 1, 1, 2]] {
            let mut names = (0..).map(|number: u32| number.to_string());
            let zones = sizes.iter().enumerate();
            let current = zones.map(|(zone, size)| (zone.to_string(), names.by_ref().take(*size).collect()));
            let keepers = Keepers { current: current.collect(), ..Keepers::default() };
            for chosen in 0..1u32 << sizes.iter().sum::<usize>() {
                let is_chosen = |host: &str| chosen >> host.parse::<u32>().unwrap() & 1 == 1;
                assert_ne!(keepers.is_write_quorum(is_chosen), keepers.is_read_quorum(|it| !is_chosen(it)));
            }
        }
    }
}
