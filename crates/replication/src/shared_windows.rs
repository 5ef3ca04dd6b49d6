//! Bounds the entries that are under way to members that lag, over all shards.
//!
//! Commits wait for a current replica, so the admission of requests bounds what it is sent, and nothing here touches it.
//! A learner may be behind by a whole log in each of thousands of shards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ebb_protocol::log::Entry;
use ebb_protocol::store::SyncId;
use ebb_protocol::{MemberId, ShardId};

/// The streams to one member that may read their backlogs at a time. Each keeps its turn until it has caught up.
const TURNS: usize = 8;
/// The windows that a sender divides among all members, though none gets more than one.
const SENT_WINDOWS: usize = 3;
/// The windows that a learner takes unsynced from all primaries.
const RECEIVED_WINDOWS: usize = 4;
/// About what a store keeps for an entry beside its bytes.
const ENTRY_OVERHEAD: usize = 144;

/// A primary's side: its streams to one member share a window.
#[derive(Default)]
pub(crate) struct SharedWindows {
    streams: BTreeMap<(ShardId, MemberId), Share>,
    members: BTreeMap<MemberId, Window>,
    last_ticket: u64,
    /// The members that have more room or a new turn.
    eased: BTreeSet<MemberId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Share {
    bytes: usize,
    ticket: Option<u64>,
}

#[derive(Default)]
struct Window {
    bytes: usize,
    /// The shards with a backlog, by their tickets.
    queue: BTreeMap<u64, ShardId>,
}

impl SharedWindows {
    /// Records what a stream has in flight, and whether it wants a turn.
    pub fn set(&mut self, shard: ShardId, to: MemberId, bytes: usize, has_backlog: bool) {
        let old = self.streams.remove(&(shard, to)).unwrap_or_default();
        self.last_ticket += 1;
        let new = Share { bytes, ticket: has_backlog.then(|| old.ticket.unwrap_or(self.last_ticket)) };
        if new != Share::default() {
            self.streams.insert((shard, to), new);
        }
        if new == old {
            return;
        }
        let window = self.members.entry(to).or_default();
        window.bytes = window.bytes - old.bytes + bytes;
        window.queue.extend(new.ticket.map(|ticket| (ticket, shard)));
        let left = old.ticket.filter(|_| !has_backlog).and_then(|ticket| window.queue.remove(&ticket));
        if left.is_some() || bytes < old.bytes {
            self.eased.insert(to);
        }
        if window.bytes == 0 && window.queue.is_empty() {
            self.members.remove(&to);
        }
    }

    /// Frees the shares of a shard's streams that have ended.
    pub fn retain(&mut self, shard: ShardId, is_streamed_to: impl Fn(MemberId) -> bool) {
        let streams = self.streams.range((shard, MemberId(0))..=(shard, MemberId(u32::MAX)));
        for to in Vec::from_iter(streams.map(|((_, to), _)| *to).filter(|to| !is_streamed_to(*to))) {
            self.set(shard, to, 0, false);
        }
    }

    pub fn waits_for_turn(&self, shard: ShardId, to: MemberId) -> bool {
        self.has_backlog(shard, to) && self.turns(to).all(|it| it != shard)
    }

    /// A stream with no backlog may go a quarter over, so that backlogs don't make it fall behind.
    pub fn has_room(&self, shard: ShardId, to: MemberId, window: usize) -> bool {
        let Some(Window { bytes, .. }) = self.members.get(&to) else { return true };
        let limit = window.min((SENT_WINDOWS * window).div_ceil(self.members.len()));
        match self.has_backlog(shard, to) {
            true => *bytes < limit && !self.waits_for_turn(shard, to),
            false => *bytes < limit + limit / 4,
        }
    }

    /// The shards that may be able to send more.
    pub fn take_due(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.eased).into_iter().flat_map(|to| self.turns(to)).collect()
    }

    pub fn has_backlog(&self, shard: ShardId, to: MemberId) -> bool {
        self.streams.get(&(shard, to)).is_some_and(|share| share.ticket.is_some())
    }

    fn turns(&self, to: MemberId) -> impl Iterator<Item = ShardId> {
        self.members.get(&to).into_iter().flat_map(|window| window.queue.values().copied().take(TURNS))
    }
}

/// A learner's side: what it has taken and not yet synced. No primary knows how many others send to it.
#[derive(Default)]
pub(crate) struct Intake {
    unsynced: VecDeque<(SyncId, usize)>,
    bytes: usize,
}

impl Intake {
    pub fn add(&mut self, sync: SyncId, bytes: usize) {
        self.unsynced.push_back((sync, bytes));
        self.bytes += bytes;
    }

    pub fn cost(entries: &[Entry]) -> usize {
        entries.iter().map(|entry| entry.size() + ENTRY_OVERHEAD).sum()
    }

    pub fn has_room(&mut self, synced: SyncId, window: usize) -> bool {
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(sync, _)| *sync <= synced) {
            self.bytes -= bytes;
        }
        // Any window holds one batch.
        self.bytes < RECEIVED_WINDOWS * window || self.unsynced.len() < RECEIVED_WINDOWS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: MemberId = MemberId(1);

    #[test]
    fn backlogs_take_turns_and_an_ended_stream_passes_its_turn_on() {
        let mut windows = SharedWindows::default();
        let may_send = |it: &SharedWindows| {
            Vec::from_iter(
                (0..100)
                    .map(ShardId)
                    .filter(|shard| it.has_backlog(*shard, TO) && it.has_room(*shard, TO, 1000)),
            )
        };
        (0..100).for_each(|shard| windows.set(ShardId(shard), TO, 0, true));
        assert_eq!(may_send(&windows), Vec::from_iter((0..8).map(ShardId)));
        windows.set(ShardId(0), TO, 1000, true);
        assert_eq!(may_send(&windows), []);
        assert!(windows.has_room(ShardId(100), TO, 1000), "a learner that keeps up goes on");
        windows.retain(ShardId(0), |_| false);
        assert_eq!(may_send(&windows), Vec::from_iter((1..9).map(ShardId)));
        assert_eq!(windows.take_due(), may_send(&windows));
    }

    #[test]
    fn members_that_have_stopped_narrow_the_windows_of_others_but_never_close_them() {
        let mut windows = SharedWindows::default();
        (2..31).for_each(|member| windows.set(ShardId(0), MemberId(member), 1000, true));
        for (bytes, has_room) in [(99, true), (100, false)] {
            windows.set(ShardId(0), TO, bytes, true);
            assert_eq!(windows.has_room(ShardId(0), TO, 1000), has_room);
        }
    }
}
