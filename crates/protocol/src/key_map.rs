//! A map of the keys of one request. Most have a single key, which takes no allocation.

use std::collections::BTreeMap;

use bytes::Bytes;

#[derive(Default)]
pub struct KeyMap<V> {
    first: Option<(Bytes, V)>,
    others: BTreeMap<Bytes, V>,
}

impl<V> KeyMap<V> {
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        let (first, value) = self.first.as_ref()?;
        if first == key { Some(value) } else { self.others.get(key) }
    }

    pub fn insert(&mut self, key: Bytes, value: V) -> Option<V> {
        match &self.first {
            Some((first, _)) if *first != key => self.others.insert(key, value),
            _ => self.first.replace((key, value)).map(|(_, old)| old),
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.first.iter().map(|(key, _)| key).chain(self.others.keys())
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&Bytes, &V)> {
        self.first.iter().map(|(key, value)| (key, value)).chain(&self.others)
    }

    pub fn into_pairs(self) -> impl Iterator<Item = (Bytes, V)> {
        self.first.into_iter().chain(self.others)
    }
}
