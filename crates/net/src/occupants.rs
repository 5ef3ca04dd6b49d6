//! Chooses the connection to close when a port is full.
//!
//! It is one from the address that holds the most, so that a crowd only displaces itself. The choice is made from a
//! sample, so that a flood of connections costs the same for each, however many are open.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::IpAddr;

use rustix::process::{Resource, getrlimit};

const SAMPLE: usize = 32;

/// The process's limit on open files, from which each kind of connection gets its share.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// A set of connections, with the addresses that they come from.
pub struct Occupants<K> {
    list: Vec<(K, IpAddr)>,
    places: HashMap<K, usize>,
    counts: HashMap<IpAddr, usize>,
}

impl<K> Default for Occupants<K> {
    fn default() -> Self {
        Self { list: Vec::new(), places: HashMap::new(), counts: HashMap::new() }
    }
}

impl<K: Copy + Eq + Hash> Occupants<K> {
    pub fn count(&self) -> usize {
        self.list.len()
    }

    pub fn count_from(&self, source: IpAddr) -> usize {
        self.counts.get(&source).copied().unwrap_or(0)
    }

    pub fn insert(&mut self, key: K, source: IpAddr) {
        assert!(self.places.insert(key, self.list.len()).is_none(), "a connection is listed once");
        self.list.push((key, source));
        *self.counts.entry(source).or_default() += 1;
    }

    pub fn remove(&mut self, key: K) {
        let Some(place) = self.places.remove(&key) else { return };
        let (_, source) = self.list.swap_remove(place);
        if let Some(&(moved, _)) = self.list.get(place) {
            self.places.insert(moved, place);
        }
        match self.count_from(source) {
            1 => self.counts.remove(&source),
            count => self.counts.insert(source, count - 1),
        };
    }

    /// Among those of one address, the lowest rank goes first. One with no rank is never chosen.
    pub fn choose<R: Ord>(&self, rank: impl Fn(K) -> Option<R>) -> Option<(K, IpAddr)> {
        let length = self.list.len();
        let place = |draw| if length <= SAMPLE { draw } else { rand::random_range(0..length) };
        let sample = (0..length.min(SAMPLE)).map(|draw| self.list[place(draw)]);
        let ranked = sample.filter_map(|(key, source)| Some((key, source, rank(key)?)));
        let first = ranked.min_by(|(_, one, one_rank), (_, other, other_rank)| {
            self.count_from(*other).cmp(&self.count_from(*one)).then(one_rank.cmp(other_rank))
        });
        first.map(|(key, source, _)| (key, source))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_of_the_largest_crowd_goes_first() {
        let (lone, crowd) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let mut occupants = Occupants::default();
        occupants.insert(0, lone);
        (1..4).for_each(|key| occupants.insert(key, crowd));
        assert_eq!(occupants.choose(Some), Some((1, crowd)));
        assert_eq!(occupants.choose(|key| (key != 1).then_some(key)), Some((2, crowd)));

        (1..3).for_each(|key| occupants.remove(key));
        assert_eq!((occupants.count(), occupants.count_from(crowd)), (2, 1));
        assert_eq!(occupants.choose(Some), Some((0, lone)));
    }
}
