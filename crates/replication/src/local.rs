//! What all of a member's shards share: its identity, disk, view of the cluster and outbox.

use std::collections::VecDeque;

use ebb_protocol::control::{Report, ShardNews};
use ebb_protocol::format::Features;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Checksum, Entry, EntryId, LogShape, Position};
use ebb_protocol::map::{Epoch, Replica};
use ebb_protocol::operation::Outcome;
use ebb_protocol::recovery::{predates_recovery, readable_log};
use ebb_protocol::sharding::Depth;
use ebb_protocol::store::{Store, SyncId};
use ebb_protocol::waits::Waits;
use ebb_protocol::{BootId, EpochNumber, MemberId, ShardId, Time};

use crate::awaited::Awaited;
use crate::candidate::Rebuilds;
use crate::commits::Commits;
use crate::copying::CopyRequest;
use crate::expiry::Readings;
use crate::lease::Lease;
use crate::message::{Answer, Ask, BATCH_BYTES, Body, Message, Testimony};
use crate::neighbours::Neighbours;
use crate::progress::WINDOW;
use crate::round_trips::RoundTrips;
use crate::routing::Routing;
use crate::shared_windows::{Intake, SharedWindows};
use crate::split;
use crate::stopwatch::Stopwatch;
use crate::watches::Watches;

/// A number that the caller gives each request, and gets back with its reply.
pub type Cookie = u64;

#[derive(Debug)]
pub enum Output<Reply> {
    /// Exactly one for each request.
    Reply(Cookie, Outcome<Reply>),
    Send(MemberId, Message),
    Report(Report),
    /// Fetch a shard's files, and pass the result, failure too, to [`crate::Node::copy_finished`].
    StartCopy(CopyRequest),
    /// Closes a connection. What the receiver has of the copy stays.
    CancelCopy(CopyStream),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyStream {
    /// The attempt with this id.
    Incoming(u64),
    Outgoing(ShardId, MemberId),
}

/// A shard in one epoch: what a message, report or sync is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Term {
    pub shard: ShardId,
    pub epoch: EpochNumber,
}

/// What becomes true of a replica when a sync completes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Durable {
    pub term: Term,
    pub index: u64,
    pub full: bool,
}

pub(crate) struct Local<S, Reply> {
    pub me: MemberId,
    pub boot: BootId,
    pub now: Time,
    pub store: S,
    pub features: Features,
    pub routing: Routing,
    pub commits: Commits,
    pub neighbours: Neighbours,
    pub lease: Lease,
    pub readings: Readings,
    pub watches: Watches,
    pub outputs: Vec<Output<Reply>>,
    pub copies_started: u64,
    pub is_sidelined: bool,
    pub round_trips: RoundTrips,
    /// Whether `ebb pause` holds the cluster.
    pub is_paused: bool,
    pub once_window: Option<Time>,
    pub value_bytes_read: usize,
    /// Unsynced bytes that may be in flight to one follower.
    pub window: usize,
    pub shared_windows: SharedWindows,
    pub intake: Intake,
    pub waits: Waits,
    pub rebuilds: Rebuilds,
    pub awaited: Awaited,
    syncing: VecDeque<(SyncId, Durable)>,
    stopwatch: Stopwatch<SyncId>,
}

impl<S: Store, Reply> Local<S, Reply> {
    pub fn new(me: MemberId, boot: BootId, store: S, features: Features, now: Time) -> Self {
        let routing = Routing::default();
        Self {
            me,
            boot,
            now,
            store,
            features,
            routing,
            commits: Commits::default(),
            neighbours: Neighbours::default(),
            lease: Lease::new(me, boot),
            readings: Readings::new(me, boot),
            watches: Watches::new(boot),
            outputs: Vec::new(),
            copies_started: 0,
            is_sidelined: false,
            round_trips: RoundTrips::default(),
            is_paused: false,
            once_window: None,
            value_bytes_read: 0,
            window: WINDOW,
            shared_windows: SharedWindows::default(),
            intake: Intake::default(),
            waits: Waits::default(),
            rebuilds: Rebuilds::default(),
            awaited: Awaited::default(),
            syncing: VecDeque::new(),
            stopwatch: Stopwatch::default(),
        }
    }

    pub fn log(&self, shard: ShardId) -> &LogShape {
        &self.store.state(shard).log
    }

    pub fn committed(&self, shard: ShardId) -> u64 {
        self.store.state(shard).committed
    }

    pub fn depth(&self, shard: ShardId) -> Depth {
        split::depth(&self.store, shard).expect("a member acts only for shards that it has split off")
    }

    pub fn is_full(&self, shard: ShardId) -> bool {
        !self.store.state(shard).log_only || !Guard::FilesMeetLog.holds()
    }

    /// Full, with no holes. Only such a replica tells others that it is full, and so counts as a copy.
    pub fn is_sound(&self, shard: ShardId) -> bool {
        self.is_full(shard) && !self.store.has_holes(shard)
    }

    /// This member's place in an epoch, if the epoch names this very process.
    pub fn my_part<'a>(&self, epoch: &'a Epoch) -> Option<&'a Replica> {
        epoch.replica(self.me).filter(|replica| replica.boot == self.boot)
    }

    /// Has the shard flushed again once the disk has given what the last calls lacked. Returns whether they lacked any.
    pub fn await_reads(&mut self, shard: impl Into<Option<ShardId>>) -> bool {
        let (shard, reads) = (shard.into(), self.store.take_pending_reads());
        reads.iter().for_each(|read| self.awaited.add(shard, read.clone(), self.now));
        !reads.is_empty()
    }

    pub fn since(&self, earlier: Time) -> Time {
        self.now.saturating_sub(earlier)
    }

    pub fn ask(&mut self, to: MemberId, term: Term, ask: Ask) {
        self.send(to, term, Body::Ask(ask));
    }

    pub fn answer(&mut self, to: MemberId, term: Term, answer: Answer) {
        self.send(to, term, Body::Answer(answer));
    }

    fn send(&mut self, to: MemberId, Term { shard, epoch }: Term, body: Body) {
        self.outputs.push(Output::Send(to, Message { shard, depth: self.depth(shard), epoch, body }));
    }

    pub fn report(&mut self, Term { shard, epoch }: Term, news: ShardNews) {
        if let ShardNews::Stalled(peer) = news {
            self.round_trips.note_reported_stall(peer);
        }
        self.outputs.push(Output::Report(Report::Shard { shard, epoch, news }));
    }

    pub fn reply(&mut self, cookie: Cookie, outcome: Outcome<Reply>) {
        self.outputs.push(Output::Reply(cookie, outcome));
    }

    pub fn seal(&mut self, member: MemberId, term: Term, old_boot: Option<BootId>) {
        self.ask(member, term, Ask::Seal { old_boot, log: self.log(term.shard).clone() });
    }

    pub fn testimony(&mut self, shard: ShardId, old_boot: Option<BootId>, askers: &LogShape) -> Testimony {
        // So that a candidate turns to another log for what this one can't give.
        let log = readable_log(&self.store, shard);
        Testimony {
            disk: self.store.disk_id(),
            succession: self.succession(shard),
            checksum: self.checksum(shard, log.last().index),
            meeting: log.meeting_point(askers).map(|position| self.entry_id(shard, position)),
            log,
            fragments: self.store.fragments().logs(shard),
            committed: self.committed(shard),
            latest_commit: self.commits.of(shard),
            full: self.is_sound(shard),
            unbroken: old_boot.is_some_and(|boot| self.store.is_unbroken_since(boot)),
        }
    }

    /// See [`Testimony::succession`].
    pub fn succession(&mut self, shard: ShardId) -> Option<Position> {
        let (log, committed) = (self.log(shard).clone(), self.committed(shard));
        let ends = [log.base].into_iter().chain(log.ends).rev().skip(1);
        ends.take_while(|end| end.index >= committed)
            .find(|end| self.store.entries(shard, end.index + 1, 1).is_ok_and(|next| next[0].is_succession()))
    }

    /// The log's checksum at an index that it has.
    pub fn checksum(&mut self, shard: ShardId, index: u64) -> Checksum {
        let kept = self.store.kept_checksum(shard, index);
        if kept.is_known() {
            return kept;
        }
        let is_base = index == self.log(shard).base.index;
        // An unknown checksum passes every comparison, so this waits for the disk. A stream does so only as it begins.
        let blocked = self.store.set_blocking(true);
        let entries = self.store.entries(shard, index + u64::from(is_base), 1).unwrap_or_default();
        self.store.set_blocking(blocked);
        entries.first().map(if is_base { Entry::previous } else { Entry::checksum }).unwrap_or_default()
    }

    pub fn entry_id(&mut self, shard: ShardId, position: Position) -> EntryId {
        EntryId { position, checksum: self.checksum(shard, position.index) }
    }

    /// Whether the log has another entry at this one's position. See [`crate::checksum`].
    pub fn differs(&mut self, shard: ShardId, EntryId { position, checksum }: EntryId) -> bool {
        checksum.is_known()
            && self.log(shard).contains(position)
            && self.checksum(shard, position.index).contradicts(checksum)
    }

    pub fn has_entry(&mut self, shard: ShardId, id: EntryId) -> bool {
        self.log(shard).contains(id.position) && !self.differs(shard, id)
    }

    /// The answer to [`Ask::Fetch`].
    pub fn fetched(&mut self, shard: ShardId, after: Position, fragment: Option<Position>) -> Option<Answer> {
        let mut room = 8 * BATCH_BYTES;
        let entries = match fragment {
            Some(last) => {
                let fits = |entry: &Entry| {
                    let has_room = room > 0;
                    room = room.saturating_sub(entry.size());
                    has_room
                };
                let entries = self.store.fragments().entries(shard, after, last);
                Some(Vec::from_iter(entries.take_while(fits))).filter(|it| !it.is_empty())?
            }
            None if self.log(shard).contains(after) => {
                self.store.entries(shard, after.index + 1, room).ok()?
            }
            None => return None,
        };
        Some(Answer::Fetched { previous: after, entries })
    }

    /// Whether the copy has taken no part in a recovery that came before `epoch`. An unaided restart is none.
    pub fn predates_recovery(&self, shard: ShardId, epoch: EpochNumber) -> bool {
        let last = self.log(shard).last();
        predates_recovery(last, epoch)
            && !self.commits.continued.get(&shard).is_some_and(|it| it.joins(last.epoch, epoch))
    }

    /// Comes before anything that drops the replica's entries for those of `term`. A copy from before a recovery may
    /// have acknowledged writes that no other has, so it is set aside first. So may one that was passed over.
    pub fn may_destroy(&mut self, Term { shard, epoch }: Term) -> bool {
        let last = self.log(shard).last();
        let has_more = self.commits.passed_over(shard, self.me).is_some_and(|it| it.is_exceeded_by(last));
        !(self.predates_recovery(shard, epoch) || has_more && Guard::ThirdKeepsItsEntries.holds())
            || self.store.set_aside(shard)
    }

    /// Makes the log equal to another from `previous` to the end of `entries`. Returns false, and
    /// changes nothing, if they don't connect or if that would replace a committed entry.
    pub fn adopt(&mut self, term: Term, previous: Position, entries: &[Entry]) -> bool {
        let checksum = entries.first().map(Entry::previous).unwrap_or_default();
        self.adopt_above(0, term, EntryId { position: previous, checksum }, entries)
    }

    /// Like [`Self::adopt`], but it also replaces nothing up to the index `kept`.
    pub fn adopt_above(&mut self, kept: u64, term: Term, previous: EntryId, entries: &[Entry]) -> bool {
        let shard = term.shard;
        if !self.has_entry(shard, previous) {
            return false;
        }
        let mut known = entries.iter().take_while(|entry| self.log(shard).contains(entry.position)).count();
        if entries[..known].last().is_some_and(|entry| self.differs(shard, entry.id())) {
            known = entries[..known].partition_point(|entry| !self.differs(shard, entry.id()));
        }
        let state = self.store.state(shard);
        let fresh = &entries[known..];
        if fresh.first().is_some_and(|entry| entry.position.index <= state.committed.max(kept)) {
            return false;
        }
        if let Some(first) = fresh.first() {
            let committed = state.committed;
            if first.position.index <= state.log.last().index && !self.may_destroy(term) {
                return false;
            }
            self.store.append(shard, fresh);
            assert!(self.log(shard).last().index > committed, "a committed entry stays in the log");
        }
        true
    }

    /// With no full copy left, `ebb recover` starts the shard again: from this log if it reaches back to the first
    /// entry, and otherwise from nothing.
    pub fn start_again(&mut self, term: Term) {
        if !self.may_destroy(term) {
            return;
        }
        let shard = term.shard;
        let (is_whole, last) = (self.log(shard).base.index == 0, self.log(shard).last().index);
        let mut batches = Vec::new();
        let (mut next, blocked) = (1, self.store.set_blocking(true));
        while is_whole
            && next <= last
            && let Ok(entries) = self.store.entries(shard, next, BATCH_BYTES)
        {
            next += entries.len() as u64;
            batches.push(entries);
        }
        self.store.set_blocking(blocked);
        self.store.discard(shard);
        batches.iter().for_each(|entries| self.store.append(shard, entries));
    }

    /// Has [`Self::take_synced`] say when the replica, as it is now, is durable up to `index`.
    pub fn await_sync(&mut self, term: Term, index: u64) {
        let sync = if Guard::SyncBeforeAck.holds() { self.store.pending_sync() } else { 0 };
        self.stopwatch.start(self.now, sync);
        self.syncing.push_back((sync, Durable { term, index, full: self.is_sound(term.shard) }));
    }

    pub fn forget_syncs(&mut self, term: Term) {
        self.syncing.retain(|(_, durable)| durable.term != term);
    }

    pub fn syncing_for(&self, now: Time) -> Time {
        self.stopwatch.elapsed(now).unwrap_or_default()
    }

    pub fn take_waits(&mut self, now: Time) -> Waits {
        self.waits.syncing_for = self.syncing_for(now);
        self.send_ping(now);
        std::mem::take(&mut self.waits)
    }

    pub fn take_synced(&mut self) -> Option<Durable> {
        let synced = self.store.synced();
        if let Some(took) = self.stopwatch.stop_if(self.now, |sync| *sync <= synced) {
            self.waits.disk.record(took, 0);
        }
        self.syncing.pop_front_if(|(sync, _)| *sync <= synced).map(|(_, durable)| durable)
    }
}
