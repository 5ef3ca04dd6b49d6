//! What is still sound of a damaged log, past the point at which a start had to cut it.
//!
//! A *fragment* is a run of consecutive entries that a replica's log once had. Other replicas' logs are most likely
//! damaged elsewhere, so `ebb recover` can join the pieces up, as it does stand-ins' logs. Nothing else uses them. A
//! fragment doesn't show how far its log went, nor what was committed.

use std::collections::BTreeMap;

use crate::ShardId;
use crate::hashed::HashedBytes;
use crate::log::{Entry, LogShape, Position};

#[derive(Clone, Debug)]
struct Fragment {
    log: LogShape,
    entries: Vec<HashedBytes>,
}

impl Fragment {
    fn entries_from(&self, place: usize) -> impl Iterator<Item = Entry> {
        self.entries[place..].iter().map(|entry| Entry::of_checked(entry.checked().clone()))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Fragments(BTreeMap<ShardId, Vec<Fragment>>);

impl Fragments {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.keys().copied()
    }

    pub fn logs(&self, shard: ShardId) -> Vec<LogShape> {
        self.of(shard).map(|fragment| fragment.log.clone()).collect()
    }

    /// The entries that follow `after` in the fragment that ends at `last`.
    pub fn entries(&self, shard: ShardId, after: Position, last: Position) -> impl Iterator<Item = Entry> {
        let found = self.of(shard).find(|it| it.log.last() == last && it.log.contains(after));
        found.into_iter().flat_map(move |it| it.entries_from((after.index - it.log.base.index) as usize))
    }

    /// Each entry, with the one that it follows.
    pub fn all(&self) -> impl Iterator<Item = (ShardId, Position, Entry)> {
        self.shards().flat_map(|shard| {
            self.of(shard).flat_map(move |fragment| {
                let mut previous = fragment.log.base;
                (fragment.entries_from(0))
                    .map(move |entry| (shard, std::mem::replace(&mut previous, entry.position), entry))
            })
        })
    }

    /// Ignores an entry that it has already, or that can't follow `previous`.
    pub fn add(&mut self, shard: ShardId, previous: Position, entry: Entry) {
        let position = entry.position;
        let is_known = |it: &Fragment| it.log.contains(position) && it.log.contains(previous);
        let follows = previous < position && previous.index.checked_add(1) == Some(position.index);
        if !follows || self.of(shard).any(is_known) {
            return;
        }
        let fragments = self.0.entry(shard).or_default();
        let place = fragments.iter().position(|it| it.log.last() == previous).unwrap_or_else(|| {
            fragments.push(Fragment { log: LogShape::starting_after(previous), entries: Vec::new() });
            fragments.len() - 1
        });
        fragments[place].log.push(position);
        fragments[place].entries.push(HashedBytes::new(entry.encoded().clone()));
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Fragment> {
        self.0.get(&shard).into_iter().flatten()
    }
}
