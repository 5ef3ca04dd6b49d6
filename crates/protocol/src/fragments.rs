//! What is still sound of a damaged log, past the point at which a start had to cut it.
//!
//! A *fragment* is a run of consecutive entries that a replica's log once had. Other replicas' logs are most likely
//! damaged elsewhere, so `ebb recover` can join the pieces up, as it does stand-ins' logs. Nothing else uses them. A
//! fragment doesn't show how far its log went, nor what was committed.

use std::collections::BTreeMap;

use crate::ShardId;
use crate::log::{Entry, LogShape, Position};

#[derive(Clone, Debug)]
struct Fragment {
    log: LogShape,
    entries: Vec<Entry>,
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
    pub fn entries(&self, shard: ShardId, after: Position, last: Position) -> &[Entry] {
        let found = self.of(shard).find(|it| it.log.last() == last && it.log.contains(after));
        found.map_or(&[], |it| &it.entries[(after.index - it.log.base.index) as usize..])
    }

    /// Each entry, with the one that it follows.
    pub fn all(&self) -> impl Iterator<Item = (ShardId, Position, &Entry)> {
        self.shards().flat_map(|shard| {
            self.of(shard).flat_map(move |Fragment { log, entries }| {
                let previous = std::iter::once(log.base).chain(entries.iter().map(|entry| entry.position));
                previous.zip(entries).map(move |(previous, entry)| (shard, previous, entry))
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
        fragments[place].entries.push(entry);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Fragment> {
        self.0.get(&shard).into_iter().flatten()
    }
}
