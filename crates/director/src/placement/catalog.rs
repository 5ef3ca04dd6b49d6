//! The replica sets that a layout uses. Each is one more way for three dead disks to lose data.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::COPIES;

/// Three sites, in order.
pub(crate) type Set = [usize; COPIES];

pub(super) fn set_of(sites: impl IntoIterator<Item = usize>) -> Option<Set> {
    let mut set = Set::try_from(Vec::from_iter(sites)).ok()?;
    set.sort_unstable();
    Some(set)
}

/// The set, with one site in another's place.
pub(crate) fn swapped(set: Set, from: usize, to: usize) -> Set {
    let mut set = set.map(|site| if site == from { to } else { site });
    set.sort_unstable();
    set
}

/// The sites of the first that the second lacks.
pub(crate) fn only_in(set: Set, other: Set) -> impl Iterator<Item = usize> + Clone {
    set.into_iter().filter(move |site| !other.contains(site))
}

#[derive(Clone)]
pub(super) struct Catalog {
    shards: BTreeMap<Set, usize>,
    /// The sets that may be filled though they have no shard yet.
    offered: BTreeSet<Set>,
    /// The sets in use and on offer, by site. The last list has them all.
    listed: Vec<BTreeSet<Set>>,
}

impl Catalog {
    pub fn new(sites: usize) -> Self {
        Self { shards: BTreeMap::new(), offered: BTreeSet::new(), listed: vec![BTreeSet::new(); sites + 1] }
    }

    pub fn in_use(&self) -> usize {
        self.shards.len()
    }

    pub fn shards_in(&self, set: Set) -> usize {
        self.shards.get(&set).copied().unwrap_or(0)
    }

    pub fn has(&self, set: Set) -> bool {
        self.listed[set[0]].contains(&set)
    }

    /// The sets that have all of these sites.
    pub fn with<'a>(&'a self, sites: &'a [usize]) -> impl Iterator<Item = Set> + 'a {
        let list = &self.listed[sites.first().copied().unwrap_or(self.listed.len() - 1)];
        list.iter().copied().filter(|set| sites.iter().all(|site| set.contains(site)))
    }

    pub fn offer(&mut self, set: Set) {
        self.offered.insert(set);
        self.edit_lists(set, |list| list.insert(set));
    }

    pub fn add_shard(&mut self, set: Set) {
        let shards = self.shards.entry(set).or_default();
        *shards += 1;
        if *shards == 1 {
            self.edit_lists(set, |list| list.insert(set));
        }
    }

    pub fn remove_shard(&mut self, set: Set) {
        let shards = self.shards.get_mut(&set).expect("the shard was added");
        *shards -= 1;
        if *shards == 0 {
            self.shards.remove(&set);
            if !self.offered.contains(&set) {
                self.edit_lists(set, |list| list.remove(&set));
            }
        }
    }

    fn edit_lists(&mut self, set: Set, edit: impl Fn(&mut BTreeSet<Set>) -> bool) {
        for list in set.into_iter().chain([self.listed.len() - 1]) {
            edit(&mut self.listed[list]);
        }
    }
}
