//! Each member tells a few others how far its shards have committed, and they keep that on their disks.
//!
//! The coordinators' record stands still while they are down, and may be on the very disks that went back. These notes
//! are neither, so they expose old disks even if a shard has no others left. Every leader hears them.
//!
//! All three replicas may fail before the next round. So a primary also tells one neighbour outside the shard as it
//! acknowledges a write.

use std::collections::BTreeMap;

use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::map::{Epoch, Peer};
use ebb_protocol::store::Store;
use ebb_protocol::{COPIES, MemberId, ShardId, Time};

use crate::local::{Local, Output};
use crate::message::{Body, Message};
use crate::timing;

/// With this many neighbours, at least two are not replicas of the shard.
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
    /// The shards that it leads whose last commit only their replicas know of, each with whom to tell.
    untold: BTreeMap<ShardId, MemberId>,
    outsiders_are_due: Time,
}

impl Neighbours {
    pub(crate) fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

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
    /// The neighbours, which are the next members in the order of ids.
    fn neighbours(&self) -> impl Iterator<Item = &Peer> {
        self.routing.peers_after(self.me).filter(|it| it.up && !it.leaving).take(NEIGHBOURS)
    }

    /// Notes a commit of a shard that this member leads in this epoch, for the neighbours to be told.
    pub fn note_own_commit(&mut self, shard: ShardId, epoch: &Epoch) {
        if !Guard::NeighboursKeepCommits.holds() || self.neighbours.untold.contains_key(&shard) {
            return;
        }
        let shares_a_zone = |peer: &&Peer| {
            let mut replicas = epoch.replicas.iter().filter_map(|it| self.routing.peer(it.member));
            replicas.any(|it| it.weighs_in == peer.weighs_in)
        };
        let outsiders = self.neighbours().filter(|it| epoch.replica(it.id).is_none());
        let outsider = outsiders.min_by_key(shares_a_zone).map(|it| (shard, it.id));
        self.neighbours.untold.extend(outsider);
    }

    /// Due with each flush. A busy primary sends once a tick.
    pub fn tell_outsiders(&mut self) {
        if !self.neighbours.has_untold() || self.now < self.neighbours.outsiders_are_due {
            return;
        }
        self.neighbours.outsiders_are_due = self.now + timing::TICK;
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for (shard, outsider) in std::mem::take(&mut self.neighbours.untold) {
            news.entry(outsider).or_default().push((shard, self.commits.of(shard)));
        }
        let tell = |(to, commits)| Output::Send(to, Message::about_no_shard(Body::Commits(commits)));
        self.outputs.extend(news.into_iter().map(tell));
    }

    pub fn tell_neighbours(&mut self) {
        let is_due = self.since(self.neighbours.told_at) >= TELL_EVERY;
        if !(is_due && Guard::NeighboursKeepCommits.holds()) {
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
        let neighbours = Vec::from_iter(self.neighbours().map(|it| it.id));
        let tell = |to| Output::Send(to, Message::about_no_shard(Body::Commits(news.clone())));
        self.outputs.extend(neighbours.into_iter().map(tell));
    }
}
