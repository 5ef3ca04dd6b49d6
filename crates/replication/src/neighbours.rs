//! Each member tells a few others how far its shards have committed, and they keep that on their disks.
//!
//! The coordinators' record stands still while they are down, and may be on the very disks that went back. These notes
//! are neither, so they expose old disks even if a shard has no others left. Every leader hears them.

use std::collections::BTreeMap;

use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::store::Store;
use ebb_protocol::{COPIES, ShardId, Time, format};

use crate::local::{Local, Output};
use crate::message::{Body, Message};

/// So that two are not replicas of the shard.
const NEIGHBOURS: usize = COPIES + 1;
const TELL_EVERY: Time = Time::from_secs(1);
/// A message may be lost, and neighbours change.
const REPEAT_EVERY: Time = Time::from_secs(10);

#[derive(Default)]
pub struct Neighbours {
    heard: BTreeMap<ShardId, Position>,
    is_unsaved: bool,
    told: BTreeMap<ShardId, Position>,
    told_at: Time,
    repeated_at: Time,
}

impl Neighbours {
    pub fn hear(&mut self, commits: impl IntoIterator<Item = (ShardId, Position)>) {
        for (shard, committed) in commits {
            let known = self.heard.entry(shard).or_default();
            self.is_unsaved |= committed > *known;
            *known = committed.max(*known);
        }
    }

    pub fn heard(&self) -> &BTreeMap<ShardId, Position> {
        &self.heard
    }

    /// All that it has heard, if there is news since the last call.
    pub fn take_unsaved(&mut self) -> Option<BTreeMap<ShardId, Position>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.heard.clone())
    }
}

impl<S: Store, Reply> Local<S, Reply> {
    /// They are the next in the order of ids.
    pub fn tell_neighbours(&mut self) {
        let is_due = self.since(self.neighbours.told_at) >= TELL_EVERY;
        if !(is_due && format::is_finalized() && Guard::NeighboursKeepCommits.holds()) {
            return;
        }
        self.neighbours.told_at = self.now;
        if self.since(self.neighbours.repeated_at) >= REPEAT_EVERY {
            (self.neighbours.told, self.neighbours.repeated_at) = (BTreeMap::new(), self.now);
        }
        let is_news =
            |&(shard, committed): &_| self.neighbours.told.insert(shard, committed) < Some(committed);
        let news = Vec::from_iter(self.commits.all().clone().into_iter().filter(is_news));
        if news.is_empty() {
            return;
        }
        let others = || self.routing.peers().filter(|it| it.up && !it.leaving).map(|it| it.id);
        let ring = others().filter(|id| *id > self.me).chain(others().filter(|id| *id < self.me));
        let tell = |to| Output::Send(to, Message::about_no_shard(Body::Commits(news.clone())));
        self.outputs.extend(ring.take(NEIGHBOURS).map(tell));
    }
}
