//! One connection's part in seeing that no watch is lost unnoticed: it makes its own known, and asks about others'.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::{Backend, Connection};
use crate::forward::Tag;
use crate::moves::{
    ANSWER_WITHIN, Cleared, Inquired, Moves, NotedSlot, OpenWatch, REMEMBERED_FOR, RESENT_WITHIN,
};
use crate::ranking::Source;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// For a reply that the socket has taken.
const TO_ARRIVE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Watching {
    /// By their slots. A pool's connection takes its watch nowhere, so no move reports that.
    open: BTreeMap<u16, (NotedSlot, Option<OpenWatch>)>,
    ended: Option<Ended>,
    /// By the clock of [`Moves`].
    first_watched_at: Option<Time>,
    /// Empty replies, each of which holds back that of a `WATCH` until its note is spread, or at most until then.
    unspread: VecDeque<(Tag, NotedSlot, Time)>,
    cleared: Cleared,
    inquired: Inquired,
    /// Its watches came with it from the gateway's predecessor, whose notes may still have them.
    is_inherited: bool,
    /// The client has ended the connection in good order, as one does that has no more use for its watches.
    pub is_let_go: bool,
    /// A `WATCH` was sent to another gateway, and nothing has run here since.
    pub is_elsewhere: bool,
    /// The transaction that waits for an inquiry began a send.
    pub began_a_send: bool,
}

/// A client that misses the reply to its `EXEC` may send that again, so these watches can still be lost.
struct Ended {
    slots: BTreeMap<u16, NotedSlot>,
    reply: Tag,
    sent_at: Option<Time>,
}

impl<S> Connection<S> {
    fn add_watch(&mut self, slot: u16, source: Source, moves: &mut Moves, now: Time) -> NotedSlot {
        let (caller, may_move) = (self.caller(source), !self.current_library().is_pooled);
        let is_a_library = self.session.library().is_some() || self.session.logs_in_in_lower_case();
        let has_no_map = self.session.is_proxied() || !is_a_library;
        let (noted, _) = self.watching.open.entry(slot).or_insert_with(|| {
            let reported = may_move.then(|| moves.watches.begin(caller, slot, has_no_map, now));
            (moves.notes.add(caller, slot, now), reported)
        });
        self.watching.first_watched_at.get_or_insert(now);
        if self.departure.is_some() {
            moves.watches.hurry(now);
        }
        noted.clone()
    }

    /// Due just before a `WATCH` starts.
    pub(super) fn begin_watch(&mut self, slot: u16, backend: &mut impl Backend, now: Time) {
        let source = backend.source();
        let noted = backend.moves(|moves, now| self.add_watch(slot, source, moves, now));
        self.watching.ended.take_if(|ended| ended.sent_at.is_some());
        if !noted.is_spread() {
            self.watching.unspread.push_back((
                self.replies.reserve(0, false, now),
                noted,
                now + 2 * ANSWER_WITHIN,
            ));
        }
    }

    /// Due after [`Self::restore`].
    pub fn restore_watches(&mut self, source: Source, moves: &mut Moves, now: Time) {
        self.watching.is_inherited = self.session.is_watching();
        self.watching.first_watched_at = self.watching.is_inherited.then_some(Time::ZERO);
        for slot in Vec::from_iter(self.session.watched_slots()) {
            self.add_watch(slot, source, moves, now);
        }
    }

    /// Due after each command is parsed.
    pub(super) fn end_watches(&mut self, backend: &mut impl Backend) {
        if self.watching.open.is_empty() || self.session.is_watching() {
            return;
        }
        let mut slots = self.watching.ended.take().map(|ended| ended.slots).unwrap_or_default();
        for (slot, (noted, reported)) in std::mem::take(&mut self.watching.open) {
            reported.into_iter().for_each(|watch| backend.moves(|moves, now| moves.watches.end(watch, now)));
            slots.insert(slot, noted);
        }
        self.watching.ended = Some(Ended { slots, reply: self.replies.next_tag(), sent_at: None });
    }

    fn has_sent(&self, reply: Tag) -> bool {
        !self.replies.awaits(reply) && self.replies.output.is_empty()
    }

    /// Returns when to look again.
    pub(super) fn review_watches(&mut self, now: Time) -> Option<Time> {
        let is_due = |(_, noted, limit): &mut (Tag, NotedSlot, Time)| noted.is_spread() || *limit <= now;
        while let Some((tag, ..)) = self.watching.unspread.pop_front_if(is_due) {
            self.replies.fill(tag, Bytes::new());
        }
        let is_sent = self.watching.ended.as_ref().is_some_and(|ended| self.has_sent(ended.reply));
        let sent = self.watching.ended.as_mut().filter(|_| is_sent);
        let arrival = sent.map(|ended| *ended.sent_at.get_or_insert(now) + TO_ARRIVE);
        self.watching.ended.take_if(|_| arrival.is_some_and(|at| at <= now));
        self.watching.unspread.front().map(|_| now + LOOK_EVERY).or(arrival.filter(|at| now < *at))
    }

    pub fn has_watches(&self) -> bool {
        !self.watching.open.is_empty() || self.watching.ended.is_some()
    }

    /// Due before its socket is closed.
    pub fn lose_watches(&mut self, source: Source, moves: &mut Moves, now: Time) {
        // One that closes while it is owed a reply has timed out.
        if self.watching.is_let_go && !self.has_left && self.replies.awaits_none() && self.deferred.is_none()
        {
            return;
        }
        let Watching { open, mut ended, .. } = std::mem::take(&mut self.watching);
        let answered = ended.take_if(|ended| self.has_sent(ended.reply) && self.deferred.is_none());
        let (caller, is_proxied) = (self.caller(source), self.session.is_proxied());
        // A reset may have destroyed the reply, but it is also how Jedis closes every connection.
        for (slot, _noted) in answered.filter(|_| self.has_left).into_iter().flat_map(|it| it.slots) {
            moves.watches.expect_resend(caller, slot, is_proxied, now);
            moves.notes.add_lost(caller, slot, RESENT_WITHIN, now);
        }
        let unanswered = ended.into_iter().flat_map(|it| it.slots).map(|(slot, noted)| (slot, (noted, None)));
        for (slot, (_noted, reported)) in open.into_iter().chain(unanswered) {
            let watch = reported.unwrap_or_else(|| moves.watches.begin(caller, slot, is_proxied, now));
            moves.watches.cut(watch, now);
            moves.notes.add_lost(caller, slot, REMEMBERED_FOR, now);
        }
    }

    /// Whether the other gateways have said what they know of the transaction's client.
    pub(super) fn has_inquired(&mut self, transaction: &Request, backend: &mut impl Backend) -> bool {
        let subject = (self.caller(backend.source()), slot_of(transaction));
        self.watching.is_inherited
            || backend.moves(|moves, now| moves.has_inquired(subject, &mut self.watching.inquired, now))
    }

    /// Due once, just before the transaction would start.
    pub(super) fn may_have_lost_a_watch(
        &mut self,
        transaction: &Request,
        backend: &mut impl Backend,
    ) -> bool {
        let (caller, slot) = (self.caller(backend.source()), slot_of(transaction));
        let Watching { cleared, inquired, is_inherited, first_watched_at, .. } = &mut self.watching;
        cleared.watching_since = first_watched_at.filter(|_| transaction.is_watched());
        *is_inherited = false;
        backend.moves(|moves, now| moves.may_have_lost_a_watch((caller, slot), (cleared, inquired), now))
    }
}

fn slot_of(transaction: &Request) -> Option<u16> {
    (!transaction.has_no_key()).then(|| transaction.slot())
}
