//! A map of the keys of one request, in the order in which they came. Most have a single key, which takes no allocation.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use bytes::Bytes;
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Clients choose the keys, so the hash has a secret seed.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

#[derive(Default)]
pub struct KeyMap<V> {
    first: Option<(Bytes, V)>,
    others: Vec<(Bytes, V)>,
    /// The hash of each of the others, and its place.
    places: HashTable<(u64, usize)>,
}

impl<V> KeyMap<V> {
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        let (first, value) = self.first.as_ref()?;
        if first == key {
            return Some(value);
        }
        self.place(xxh3_64_with_seed(key, *SEED), key).map(|place| &self.others[place].1)
    }

    pub fn insert(&mut self, key: Bytes, value: V) -> Option<V> {
        if self.first.as_ref().is_none_or(|(first, _)| *first == key) {
            return self.first.replace((key, value)).map(|(_, old)| old);
        }
        let hash = xxh3_64_with_seed(&key, *SEED);
        if let Some(place) = self.place(hash, &key) {
            return Some(std::mem::replace(&mut self.others[place].1, value));
        }
        self.places.insert_unique(hash, (hash, self.others.len()), |(hash, _)| *hash);
        self.others.push((key, value));
        None
    }

    fn place(&self, hash: u64, key: &[u8]) -> Option<usize> {
        let is_its = |(other, place): &(u64, usize)| *other == hash && self.others[*place].0 == key;
        self.places.find(hash, is_its).map(|(_, place)| *place)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.pairs().map(|(key, _)| key)
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&Bytes, &V)> {
        self.first.iter().chain(&self.others).map(|(key, value)| (key, value))
    }

    pub fn into_pairs(self) -> impl Iterator<Item = (Bytes, V)> {
        self.first.into_iter().chain(self.others)
    }
}

#[test]
fn each_key_keeps_its_first_place_and_its_last_value() {
    let (mut map, key) = (KeyMap::default(), |number: u32| Bytes::from((number % 100).to_string()));
    (0..200).for_each(|number| assert_eq!(map.insert(key(number), number), number.checked_sub(100)));
    assert!((100..200).all(|number| map.get(&key(number)) == Some(&number)) && map.get(b"other").is_none());
    assert!(map.into_pairs().eq((100..200).map(|number| (key(number), number))));
}
