//! A primary's record of one other replica or learner, and the stream of entries to it.

use std::collections::VecDeque;

use ebb_protocol::log::{Checksum, Entry, Position};
use ebb_protocol::store::{HELD_LOG_BYTES, Store, held_log_room};
use ebb_protocol::{BootId, MemberId, Time};

use crate::catch_up::{Behind, CatchUp, Indexes};
use crate::checksum::Checksums;
use crate::local::{Local, Term};
use crate::message::{Ack, Answer, Append, Ask, BATCH_BYTES, CopyCall, Testimony};
use crate::stopwatch::Stopwatch;
use crate::timing;

/// Unsynced bytes that may be in flight. With less than a replica's, a learner could never catch up with one.
pub const WINDOW: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stream {
    /// Waiting to hear what its log holds.
    Probing,
    /// Its log, which ends here, is of no use to this one.
    Unconnected(Position),
    Flowing {
        sent: Position,
        may_start_log: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Replica,
    /// A replica of the epoch being replaced. Commits wait for it until the new epoch is active.
    Escort,
    /// Outside the epoch. Nothing waits for it.
    Learner,
}

pub(crate) struct Progress {
    pub member: MemberId,
    pub boot: BootId,
    pub part: Part,
    pub ack: Ack,
    /// Where it is to get files from, if it is to be made full.
    pub copy_source: Option<MemberId>,
    term: Term,
    stream: Stream,
    /// The last index and the size of each batch in flight.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    sent_round: u64,
    sent_committed: u64,
    /// The end of the last message, whose entry may be only in a file.
    sent_checksum: Option<(Position, Checksum)>,
    /// The log's end when the stream first reached it.
    caught_up_at: Option<u64>,
    copy_called: Option<Time>,
    /// The size of the log at the first call.
    backlog_before_copy: Option<u64>,
    catch_up: CatchUp,
    probed: Time,
    heard: Time,
    /// How long the replica may stay silent, as of the last tick.
    tolerated_silence: Time,
    /// Since when it has owed an acknowledgement without making progress.
    owing_since: Option<Time>,
    /// Runs until this index and round are acknowledged.
    stopwatch: Stopwatch<(u64, u64)>,
    /// Acknowledged since it last stopped.
    untimed_bytes: usize,
}

impl Progress {
    pub fn new(term: Term, member: MemberId, boot: BootId, part: Part, now: Time) -> Self {
        Self {
            member,
            boot,
            part,
            ack: Ack::default(),
            copy_source: None,
            term,
            stream: Stream::Probing,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            sent_round: 0,
            sent_committed: 0,
            sent_checksum: None,
            caught_up_at: None,
            copy_called: None,
            backlog_before_copy: None,
            catch_up: CatchUp::default(),
            probed: now,
            heard: now,
            tolerated_silence: timing::SILENCE,
            owing_since: None,
            stopwatch: Stopwatch::default(),
            untimed_bytes: 0,
        }
    }

    /// Keeps the stream going into the next epoch of the same primary. A proposal in between may have replaced
    /// whatever it acknowledged beyond `committed`.
    pub fn carry_over(&mut self, term: Term, part: Part, committed: u64) {
        (self.term, self.part) = (term, part);
        self.ack.durable = self.ack.durable.min(committed);
    }

    /// A replica that is ordered a copy has lost its files, whatever it last said. On an idle shard that was long ago.
    pub fn set_copy_source(&mut self, source: Option<MemberId>) {
        if std::mem::replace(&mut self.copy_source, source).is_none() && source.is_some() {
            self.ack.full = false;
        }
    }

    pub fn is_learner(&self) -> bool {
        self.part == Part::Learner
    }

    pub fn is_flowing(&self) -> bool {
        matches!(self.stream, Stream::Flowing { .. })
    }

    pub fn is_unconnected(&self) -> bool {
        matches!(self.stream, Stream::Unconnected(_))
    }

    /// Full, and keeping up with the log.
    pub fn is_filled(&self) -> bool {
        self.ack.full && self.caught_up_at.is_some_and(|index| self.ack.durable >= index)
    }

    /// A digest or a copy waits for the commit index, which nobody acknowledges.
    pub fn repeat_commit(&mut self) {
        self.sent_committed = 0;
    }

    pub fn is_idle(&self, committed: u64) -> bool {
        self.owing_since.is_none() && self.copy_source.is_none() && self.sent_committed == committed
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.owing_since.is_some_and(|since| {
            let unasked = self.probe_gap(since) - timing::RESEND;
            now.saturating_sub(since.max(self.heard)) > self.tolerated_silence + unasked
                || now.saturating_sub(since) > timing::HUNG_DISK + (self.tolerated_silence - timing::SILENCE)
        })
    }

    /// Grows only while it answers, so one that was silent from the start is found as soon as ever.
    fn probe_gap(&self, waiting_since: Time) -> Time {
        self.heard.saturating_sub(waiting_since).clamp(timing::RESEND, timing::SLOWEST_RESEND)
    }

    /// Silence while this process was itself held up says nothing about the other.
    pub fn forgive(&mut self, now: Time, lost: Time) {
        self.owing_since = self.owing_since.map(|since| now.min(since + lost));
        self.heard = now.min(self.heard + lost);
    }

    pub fn probe<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if !self.is_unconnected() {
            self.stream = Stream::Probing;
        }
        self.probed = local.now;
        local.seal(self.member, self.term, None);
    }

    pub fn receive<S: Store, R>(&mut self, local: &mut Local<S, R>, answer: Answer) {
        self.heard = local.now;
        let flowing = self.is_flowing();
        match answer {
            Answer::Sealed(testimony) if !flowing => self.connect(local, &testimony),
            Answer::Gap if flowing => self.probe(local),
            Answer::Ack(ack) => {
                let has_synced_more = ack.durable > self.ack.durable;
                self.acknowledge(ack);
                self.note_wait(local);
                // It has lost its files, and is called for new ones only once a probe has ended the stream.
                if flowing && self.is_learner() && self.copy_source.is_some() && has_synced_more && !ack.full
                {
                    self.probe(local);
                }
            }
            _ => {}
        }
    }

    /// Decides where the stream starts.
    pub fn connect<S: Store, R>(&mut self, local: &mut Local<S, R>, theirs: &Testimony) {
        let differing = theirs.entries().find(|id| local.differs(self.term.shard, *id));
        let mine = local.store.state(self.term.shard);
        let start = if theirs.has_no_data() {
            // A learner needs files first, unless there are none.
            mine.log.position_at(mine.committed).filter(|it| self.part == Part::Replica || it.index == 0)
        } else {
            let usable = theirs.full || !self.is_learner();
            let meeting =
                mine.log.meeting_point(&theirs.log).filter(|it| usable && it.index >= theirs.committed);
            match differing.filter(|_| meeting.is_some()) {
                Some(id) => mine.log.position_at(theirs.committed).filter(|it| *it < id.position),
                None => meeting,
            }
        };
        let has_moved = self.stream != Stream::Unconnected(theirs.log.last());
        if start.is_none() && theirs.full && has_moved && self.copy_called.is_some() {
            self.catch_up.note_outrun();
        }
        self.stream = match start {
            Some(sent) => Stream::Flowing { sent, may_start_log: theirs.has_no_data() },
            None => Stream::Unconnected(theirs.log.last()),
        };
        // What a learner has but hasn't synced still counts, or each probe would give a slow disk another window.
        let received = start.filter(|_| self.is_learner()).map_or(0, |sent| sent.index);
        self.in_flight.retain(|(index, _)| *index <= received);
        self.in_flight_bytes = self.in_flight.iter().map(|(_, bytes)| bytes).sum();
        self.sent_round = u64::MAX;
        if start.is_none() {
            self.caught_up_at = None;
        }
    }

    fn acknowledge(&mut self, ack: Ack) {
        if ack.durable > self.ack.durable || (ack.round > self.ack.round && self.in_flight.is_empty()) {
            self.owing_since = None;
        }
        if ack.durable >= self.ack.durable {
            self.ack.full = ack.full;
        }
        self.ack.durable = self.ack.durable.max(ack.durable);
        self.ack.round = self.ack.round.max(ack.round);
        self.ack.is_slow = ack.is_slow;
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(index, _)| *index <= ack.durable) {
            self.in_flight_bytes -= bytes;
            self.untimed_bytes += bytes;
        }
    }

    fn note_wait<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let is_reached = |&(index, round): &(u64, u64)| self.ack.durable >= index && self.ack.round >= round;
        if let Some(took) = self.stopwatch.stop_if(local.now, is_reached) {
            let bytes = std::mem::take(&mut self.untimed_bytes) as u64;
            local.waits.followers.entry(self.member).or_default().record(took, bytes);
            local.round_trips.note_wait(local.now, self.member, took);
        }
    }

    /// Sends what the window allows. `share_commit` sends the commit index even with nothing else to say.
    pub fn flush<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        checksums: &Checksums,
        round: u64,
        share_commit: bool,
    ) {
        let round = if self.is_learner() { 0 } else { round };
        let last = local.log(self.term.shard).last().index;
        let had_backlog = local.shared_windows.has_backlog(self.term.shard, self.member);
        let is_catching_up = had_backlog || self.caught_up_at.is_none();
        let mut has_backlog = had_backlog;
        while let Stream::Flowing { sent, .. } = self.stream {
            has_backlog = sent.index < last && self.is_learner();
            self.note_share(local, has_backlog && is_catching_up);
            let has_entries = sent.index < last && self.has_room(local, sent);
            let has_commit = share_commit && self.sent_committed != local.committed(self.term.shard);
            if sent.index == last {
                self.caught_up_at.get_or_insert(last);
            }
            if !has_entries && !has_commit && self.sent_round == round {
                break;
            }
            if !local.log(self.term.shard).contains(sent) {
                self.probe(local);
                break;
            }
            // Mending the stream takes two round trips, and on a bad network only the next message is sure to connect.
            // Unless that one carries more than was logged meanwhile, the other never catches up.
            let most = if self.sent_round == u64::MAX { 8 * BATCH_BYTES } else { BATCH_BYTES };
            let entries = match has_entries {
                true => local.store.entries(self.term.shard, sent.index + 1, most.min(local.window)),
                false => Ok(Vec::new()),
            };
            // The store reports the damage, which ends this member's role.
            let Ok(entries) = entries else { break };
            self.send(local, entries, checksums, round);
        }
        self.note_share(local, has_backlog);
        let owes = self.ack.durable < last || self.ack.round < round;
        self.owing_since = owes.then(|| self.owing_since.unwrap_or(local.now));
    }

    /// A replica that lacks committed entries shares a window too, but it always has a batch, or it would seem to stall.
    fn has_room<S: Store, R>(&self, local: &Local<S, R>, sent: Position) -> bool {
        let shard = self.term.shard;
        let is_exempt =
            !self.is_learner() && (sent.index >= local.committed(shard) || self.in_flight.is_empty());
        self.in_flight_bytes < local.window
            && (is_exempt || local.shared_windows.has_room(shard, self.member, local.window))
    }

    fn note_share<S: Store, R>(&self, local: &mut Local<S, R>, has_backlog: bool) {
        let is_alive = match self.stream {
            Stream::Flowing { .. } => true,
            // What keeps it from answering may concern this shard alone.
            Stream::Probing => local.since(self.heard) < 2 * timing::SLOWEST_RESEND,
            Stream::Unconnected(_) => false,
        };
        let shares = is_alive && (self.is_learner() || self.ack.durable < local.committed(self.term.shard));
        let bytes = if shares { self.in_flight_bytes } else { 0 };
        local.shared_windows.set(self.term.shard, self.member, bytes, shares && has_backlog);
    }

    fn send<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        entries: Vec<Entry>,
        checksums: &Checksums,
        round: u64,
    ) {
        let Stream::Flowing { sent: previous, may_start_log } = self.stream else { return };
        let sent = entries.last().map_or(previous, |entry| entry.position);
        if !entries.is_empty() {
            let bytes = entries.iter().map(Entry::size).sum();
            self.in_flight.push_back((sent.index, bytes));
            self.in_flight_bytes += bytes;
            self.stopwatch.start(local.now, (sent.index, round));
        } else if round > self.ack.round {
            self.stopwatch.start(local.now, (0, round));
        }
        // After a probe, its last acknowledgement may have been lost.
        let wants_ack = self.sent_round == u64::MAX;
        let committed = local.committed(self.term.shard);
        (self.stream, self.sent_round) = (Stream::Flowing { sent, may_start_log: false }, round);
        self.sent_committed = committed;
        let checksum = checksums
            .at(sent.index)
            .or_else(|| entries.last().map(Entry::checksum))
            .or(self.sent_checksum.and_then(|(at, checksum)| (at == sent).then_some(checksum)))
            .unwrap_or_else(|| local.checksum(self.term.shard, sent.index));
        self.sent_checksum = Some((sent, checksum));
        let append = Append {
            boot: self.boot,
            previous,
            entries,
            checksum,
            leads_since: checksums.leads_since,
            committed,
            round,
            may_start_log,
            wants_ack,
        };
        local.ask(self.member, self.term, Ask::Append(append));
    }

    /// Tells it to fetch files, if it is to be filled and needs them. Returns whether it did.
    pub fn call_for_copy<S: Store, R>(&mut self, local: &mut Local<S, R>) -> bool {
        let replacing = match self.stream {
            Stream::Unconnected(last) if self.is_learner() => Some(last),
            _ if self.part == Part::Replica && !self.ack.full => None,
            _ => return false,
        };
        let is_due = self.copy_called.is_none_or(|called| local.since(called) > timing::RESEND);
        if self.copy_source.is_none() || !is_due {
            return false;
        }
        self.copy_called = Some(local.now);
        let min_index = local.committed(self.term.shard);
        let usage = local.store.usage(self.term.shard);
        let logged =
            usage.backlog_bytes.saturating_sub(*self.backlog_before_copy.get_or_insert(usage.backlog_bytes));
        let is_outrun = logged >= held_log_room(HELD_LOG_BYTES, usage.bytes) / 2;
        local.ask(self.member, self.term, Ask::Copy(CopyCall { min_index, replacing, is_outrun }));
        true
    }

    /// The last entry that may be committed now, if it is a learner that the writes are outrunning.
    pub fn commit_limit(&self, now: Time) -> Option<u64> {
        self.catch_up.commit_limit(now).filter(|_| self.behind().is_some())
    }

    /// A member that is out of the epoch for being slow must not slow the shard all the same.
    fn behind(&self) -> Option<Behind> {
        let is_behind = self.is_learner() && self.caught_up_at.is_none() && !self.ack.is_slow;
        is_behind.then(|| if self.is_unconnected() { Behind::InFiles } else { Behind::InLog })
    }

    pub fn tick<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let (last, committed) = (local.log(self.term.shard).last().index, local.committed(self.term.shard));
        // One that waits for its turn isn't keeping up, and slower writes wouldn't help it yet.
        let waits = local.shared_windows.waits_for_turn(self.term.shard, self.member);
        self.caught_up_at.take_if(|_| waits);
        let behind = self.behind().filter(|_| !waits);
        self.catch_up.tick(local.now, behind, Indexes { last, committed, synced: self.ack.durable });
        self.tolerated_silence = local.round_trips.tolerated_silence(self.member);
        if let Some(since) = self.owing_since.filter(|_| !self.is_learner()) {
            local.round_trips.note_running_wait(local.now, self.member, local.since(since));
        }
        // A stand-in's news that it is full can get lost like any other acknowledgement.
        let awaits_fill = self.copy_source.is_some() && !self.ack.full;
        // A late acknowledgement can settle all that it owes, while the answer to a probe is lost or out of date.
        let awaits_answer = awaits_fill || !self.is_flowing();
        let waiting_since = self.owing_since.or(awaits_answer.then_some(self.heard));
        if waiting_since.is_some_and(|since| local.since(since.max(self.probed)) > self.probe_gap(since)) {
            self.probe(local);
        }
    }
}
