//! Distinct words, each with a value, in the order in which they came: a hash, a set, or the members of a sorted set.
//!
//! Most requests look for a word or two, which is quicker than indexing them all. So an index is built only for one
//! that goes on searching.

use std::collections::HashMap;
use std::ops::Range;

use super::{Meter, Word};

/// About as many searches as it takes to build the index.
const SEARCHES_BEFORE_AN_INDEX: usize = 12;
/// So few are searched as quickly as they are hashed.
const FEW: usize = 16;
/// What a use of the index counts as.
const STEPS_OF_A_HASH: usize = 32;

#[derive(Clone)]
pub(crate) struct Entries<'a, V> {
    items: Vec<(Word<'a>, V)>,
    index: Option<Index<'a>>,
    searches: usize,
    is_changed: bool,
    pub(super) meter: Meter<'a>,
}

#[derive(Clone)]
struct Index<'a> {
    places: HashMap<Word<'a>, usize>,
    /// Removed items stay in their places, so that the others keep theirs.
    removed: Vec<usize>,
}

impl<'a, V: Copy> Entries<'a, V> {
    /// Their words are distinct.
    pub fn of(items: Vec<(Word<'a>, V)>, meter: Meter<'a>) -> Self {
        Self { items, index: None, searches: 0, is_changed: false, meter }
    }

    pub fn len(&self) -> usize {
        self.items.len() - self.index.as_ref().map_or(0, |index| index.removed.len())
    }

    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub fn get(&mut self, word: &[u8]) -> Option<V> {
        self.find(word).map(|place| self.items[place].1)
    }

    /// `change` gets the word's value, and gives a new one, or `None` to leave it as it is. Returns the old one.
    pub fn update(&mut self, word: Word<'a>, change: impl FnOnce(Option<V>) -> Option<V>) -> Option<V> {
        let place = self.find(word);
        let old = place.map(|place| self.items[place].1);
        let Some(new) = change(old) else { return old };
        self.is_changed = true;
        match place {
            Some(place) => self.items[place].1 = new,
            None => {
                self.index.iter_mut().for_each(|index| _ = index.places.insert(word, self.items.len()));
                self.items.push((word, new));
            }
        }
        old
    }

    /// Returns whether the word is new.
    pub fn insert(&mut self, word: Word<'a>, value: V) -> bool {
        self.update(word, |_| Some(value)).is_none()
    }

    pub fn remove(&mut self, word: &[u8]) -> Option<V> {
        let place = self.find(word)?;
        self.is_changed = true;
        let Some(index) = &mut self.index else { return Some(self.items.remove(place).1) };
        index.places.remove(word);
        index.removed.push(place);
        Some(self.items[place].1)
    }

    pub fn all(&mut self) -> &[(Word<'a>, V)] {
        if self.len() < self.items.len() {
            self.drop_index();
        }
        &self.items
    }

    /// By their places in [`Self::all`].
    pub fn remove_range(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            self.drop_index();
            self.meter.bytes((self.items.len() - range.end) * 4);
            self.items.drain(range);
            self.is_changed = true;
        }
    }

    /// Leaves out some that had expired, which is no change.
    pub fn forget(&mut self, is_gone: impl Fn(&V) -> bool) {
        self.drop_index();
        self.items.retain(|(_, value)| !is_gone(value));
    }

    /// For a new order, which is no change.
    pub fn rearranged(&mut self) -> &mut [(Word<'a>, V)] {
        self.drop_index();
        &mut self.items
    }

    fn find(&mut self, word: &[u8]) -> Option<usize> {
        self.searches += 1;
        if self.index.is_none() && self.searches > SEARCHES_BEFORE_AN_INDEX && self.items.len() > FEW {
            let places = self.items.iter().enumerate().map(|(place, &(word, _))| (word, place)).collect();
            self.items.iter().for_each(|(word, _)| self.count_hash(word));
            self.index = Some(Index { places, removed: Vec::new() });
        }
        if let Some(index) = &self.index {
            self.count_hash(word);
            return index.places.get(word).copied();
        }
        self.meter.steps(self.items.len() * (1 + word.len() / 128));
        // Words often have one length and one prefix, and their last bytes spare the call that compares the rest.
        self.items.iter().position(|(other, _)| other.last() == word.last() && *other == word)
    }

    fn count_hash(&self, word: &[u8]) {
        self.meter.steps(STEPS_OF_A_HASH + word.len() / 4);
    }

    fn drop_index(&mut self) {
        self.searches = 0;
        let Some(Index { removed, .. }) = self.index.take() else { return };
        self.meter.steps(self.items.len());
        let mut stays = vec![true; self.items.len()];
        removed.into_iter().for_each(|place| stays[place] = false);
        let mut stays = stays.into_iter();
        self.items.retain(|_| stays.next() == Some(true));
    }
}
