//! One connection's part in seeing that no watch is lost unnoticed: it makes its own known, and asks about others'.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{KeyState, Request, Step};
use serde::{Deserialize, Serialize};

use super::arrival::digest;
use super::watching::{LEFT_BEHIND, RedirectedWatches, slot_of};
use super::{Backend, Connection, Socket};
use crate::forward::Tag;
use crate::moves::{
    Attempt, Caller, Cleared, Ending, Inquired, Moves, NotedSlot, OpenWatch, QUORUM_WITHIN, Refusal, Watcher,
};
use crate::ranking::Source;

const MAY_BE_RESENT: &[u8] =
    b"-UNCERTAIN this client may have left a watch on another connection, where this transaction may have run; it was not run here\r\n";
const UNNOTED: &[u8] =
    b"-UNCERTAIN not run: too few gateways have saved a note of this watch; start again from WATCH\r\n";
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// For a reply that the socket has taken.
const TO_ARRIVE: Duration = Duration::from_secs(2);
const MOST_ENDED: usize = 1024;

#[derive(Default)]
pub(super) struct Watching {
    /// By their slots. A pool's connection takes its watch nowhere, so no move reports that.
    open: BTreeMap<u16, (NotedSlot, Option<OpenWatch>)>,
    ended: Option<Ended>,
    /// From its first watch on. Inquiries poll its socket by this.
    watcher: Option<Arc<Watcher>>,
    /// What the gateway's predecessor or successor has to know of its watches.
    pub passed: Option<Box<PassedWatches>>,
    /// The replies before this one are to watches that have ended.
    open_from: Tag,
    unspread: VecDeque<Unspread>,
    /// One of the watches that have ended has failed since, so the transaction that waited for its note must abort.
    has_ended_unnoted: bool,
    /// An empty reply that holds back that of a transaction whose only watches are taken over.
    taken_over: Option<Tag>,
    pub redirected: RedirectedWatches,
    cleared: Cleared,
    /// About each of its callers.
    inquired: [Inquired; 2],
    /// Its watches came with it from the gateway's predecessor, whose notes may still have them.
    is_inherited: bool,
    /// The connection was ended in good order, by its client or a proxy.
    pub is_let_go: bool,
    /// Only this shows that the client has no more use for its watches.
    pub has_quit: bool,
    /// A `WATCH` was sent to another gateway, and nothing has run here since.
    pub is_elsewhere: bool,
    /// The transaction that waits for an inquiry began a send.
    pub began_a_send: bool,
}

/// An empty reply that holds back that of a `WATCH` until its note is spread.
struct Unspread {
    tag: Tag,
    noted: NotedSlot,
    fails_at: Time,
    /// A local gateway waits this long unless its own disk has failed, since the members that carry its notes may return.
    patient_until: Time,
}

/// A client that misses the reply to its `EXEC` may send that again, so these watches can still be lost.
struct Ended {
    slots: BTreeMap<u16, NotedSlot>,
    /// The slots and digests of the transactions.
    transactions: VecDeque<(u16, u64)>,
    reply: Tag,
    sent_at: Option<Time>,
}

/// What a connection takes to the gateway's successor, beside the open watches in its session.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct PassedWatches {
    /// To be given once the successor has spread its own notes.
    receipt: Option<u64>,
    ended_slots: Vec<u16>,
    ended_transactions: VecDeque<(u16, u64)>,
}

impl<S: Socket> Connection<S> {
    fn become_a_watcher(&mut self) {
        self.watching.watcher.get_or_insert_with(|| Watcher::new(self.socket.poller()));
    }

    /// Due just before a `WATCH` starts.
    pub(super) fn begin_watch(&mut self, slot: u16, backend: &mut impl Backend, since: Time, now: Time) {
        self.become_a_watcher();
        let source = backend.source();
        let noted = backend.moves(|moves, now| self.add_watch(slot, source, moves, now));
        self.watching.ended.take_if(|ended| ended.sent_at.is_some());
        if !noted.is_spread() {
            let (tag, fails_at) = (self.replies.reserve(0, false), now + QUORUM_WITHIN);
            let is_local = backend.moves(|moves, _| moves.notes.is_local());
            let patient_until = if is_local { self.end_of_patience(since).max(fails_at) } else { fails_at };
            self.watching.unspread.push_back(Unspread { tag, noted, fails_at, patient_until });
        }
    }

    /// Due after [`Self::restore`].
    pub fn restore_watches(&mut self, source: Source, moves: &mut Moves, now: Time) {
        if self.session.is_watching() || self.watching.passed.is_some() {
            self.become_a_watcher();
            self.note_inherited_watches(source, moves, now);
        }
    }

    /// Due after each command is parsed.
    pub(super) fn end_watches(&mut self, step: Option<&Step>, backend: &mut impl Backend) {
        self.end_redirected_watches(step);
        self.end_open_watches(step, backend);
    }
}

impl<S> Connection<S> {
    fn callers(&self, source: Source) -> [Caller; 2] {
        let caller = self.caller(source);
        [caller, caller.anywhere(self.session.user())]
    }

    pub(super) fn is_a_library(&self) -> bool {
        self.session.library().is_some() || self.session.logs_in_in_lower_case()
    }

    fn add_watch(&mut self, slot: u16, source: Source, moves: &mut Moves, now: Time) -> NotedSlot {
        let (callers, may_move) = (self.callers(source), !self.current_library().is_pooled);
        let has_no_map = self.session.is_proxied() || !self.is_a_library();
        self.watching.watcher.iter().for_each(|it| it.set_may_be_done_sending(false));
        let watcher = self.watching.watcher();
        let (noted, _) = self.watching.open.entry(slot).or_insert_with(|| {
            let reported = may_move.then(|| moves.watches.begin(callers[0], slot, has_no_map, now));
            let kept = self.watching.ended.as_ref().and_then(|ended| ended.slots.get(&slot).cloned());
            (kept.unwrap_or_else(|| moves.notes.add(callers, slot, watcher, now)), reported)
        });
        if self.departure.is_some() {
            moves.watches.hurry(now);
        }
        noted.clone()
    }

    /// Due before [`Self::into_parts`].
    pub fn pass_watches_on(&mut self, source: Source, moves: &mut Moves, now: Time) {
        self.watching.watcher = None;
        if self.has_watches() {
            let ended =
                self.watching.ended.take().map(|it| (it.slots.into_keys().collect(), it.transactions));
            let (ended_slots, ended_transactions): (Vec<u16>, _) = ended.unwrap_or_default();
            let slots = self.watching.open.keys().chain(&ended_slots).copied().collect();
            let receipt = moves.notes.pass_on(self.callers(source), slots, now);
            self.watching.passed = Some(Box::new(PassedWatches { receipt, ended_slots, ended_transactions }));
        }
    }

    pub(super) fn note_inherited_watches(&mut self, source: Source, moves: &mut Moves, now: Time) {
        let PassedWatches { receipt, ended_slots, ended_transactions: transactions } =
            *self.watching.passed.take().unwrap_or_default();
        let (callers, watcher) = (self.callers(source), self.watching.watcher());
        let note = |slot| (slot, moves.notes.add(callers, slot, watcher.clone(), now));
        let slots = BTreeMap::from_iter(ended_slots.into_iter().map(note));
        let mut noted = Vec::from_iter(slots.values().cloned());
        if !slots.is_empty() {
            // Its reply is in the output, unless the transaction has yet to start.
            let reply = self.replies.next_tag();
            if self.deferred.is_none() {
                let stand_in = self.replies.reserve(0, false);
                self.replies.fill(stand_in, Bytes::new());
            }
            self.watching.ended = Some(Ended { slots, transactions, reply, sent_at: None });
        }
        self.watching.is_inherited = self.session.is_watching();
        for slot in Vec::from_iter(self.session.watched_slots()) {
            noted.push(self.add_watch(slot, source, moves, now));
        }
        if let Some(receipt) = receipt {
            moves.notes.take_on(receipt, noted, now);
        }
    }

    fn end_open_watches(&mut self, step: Option<&Step>, backend: &mut impl Backend) {
        if self.watching.open.is_empty() || self.session.is_watching() {
            return;
        }
        let (mut slots, mut transactions) =
            self.watching.ended.take().map(|ended| (ended.slots, ended.transactions)).unwrap_or_default();
        if let Some(Step::Run(transaction)) = step {
            transactions.truncate(MOST_ENDED);
            transactions.push_front((transaction.slot(), digest(&transaction.commands())));
        }
        for (slot, (noted, reported)) in std::mem::take(&mut self.watching.open) {
            reported.into_iter().for_each(|watch| backend.moves(|moves, now| moves.watches.end(watch, now)));
            slots.insert(slot, noted);
        }
        self.watching.watcher.iter().for_each(|it| it.set_may_be_done_sending(!self.is_a_library()));
        let reply = self.replies.next_tag();
        (self.watching.open_from, self.watching.has_ended_unnoted) = (reply, false);
        self.watching.ended = Some(Ended { slots, transactions, reply, sent_at: None });
    }

    fn has_sent(&self, reply: Tag) -> bool {
        !self.replies.awaits(reply) && self.replies.output.is_empty()
    }

    /// Answers each `WATCH` whose note is spread, and fails those that have waited too long. Only an error keeps a client from
    /// relying on a watch that could be lost unnoticed. That holds even if its transaction has come, which the client may resend.
    fn review_unspread(&mut self, now: Time) {
        while let Some(&Unspread { tag, ref noted, fails_at, patient_until }) = self.watching.unspread.front()
        {
            if !noted.is_spread() {
                let limit = if noted.has_failed_to_save() { fails_at } else { patient_until };
                let Some(reply) = self.replies.ready(tag + 1).filter(|_| limit <= now) else { return };
                if !reply.starts_with(b"-") {
                    self.replies.replace(tag + 1, UNNOTED);
                    if tag >= self.watching.open_from {
                        self.session.fail_watch();
                    } else {
                        self.watching.has_ended_unnoted = true;
                    }
                }
            }
            self.watching.unspread.pop_front();
            self.replies.fill(tag, Bytes::new());
        }
    }

    /// Due just before the transaction starts.
    pub(super) fn take_watches_over(&mut self, transaction: &mut Request, left: BTreeSet<KeyState>) {
        let was_watched = transaction.is_watched();
        if transaction.take_watches_over(left) && !was_watched {
            self.watching.taken_over = Some(self.replies.reserve(0, false));
        }
    }

    /// A client that has watched nothing doesn't look for an abort, so it gets an error.
    fn review_taken_over(&mut self) {
        let Some(tag) = self.watching.taken_over else { return };
        let Some(reply) = self.replies.ready(tag + 1) else { return };
        if [&b"*-1\r\n"[..], b"_\r\n"].contains(&&reply[..]) {
            self.replies.replace(tag + 1, LEFT_BEHIND);
        }
        self.watching.taken_over = None;
        self.replies.fill(tag, Bytes::new());
    }

    /// Returns when to look again.
    pub(super) fn review_watches(&mut self, now: Time) -> Option<Time> {
        self.review_unspread(now);
        self.review_taken_over();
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
    pub fn lose_watches(
        &mut self,
        source: Source,
        has_unacknowledged_bytes: bool,
        moves: &mut Moves,
        now: Time,
    ) {
        let (callers, is_proxied) = (self.callers(source), self.session.is_proxied());
        let Watching { open, mut ended, is_let_go, has_quit, .. } = std::mem::take(&mut self.watching);
        let may_have_missed_replies =
            self.has_left || self.has_hung_up && has_unacknowledged_bytes && !has_quit;
        // One that closes while it is owed a reply has timed out.
        let is_orderly = (is_let_go || has_quit)
            && self.input.is_empty()
            && !self.has_left
            && self.replies.awaits_none()
            && self.deferred.is_none();
        // Scripts end so all the time, and would stop each other with no fault.
        if is_orderly && !may_have_missed_replies && (has_quit || !self.is_a_library()) {
            return;
        }
        let answered =
            ended.take_if(|ended| is_orderly || self.has_sent(ended.reply) && self.deferred.is_none());
        // A pool tells its caller of a connection that ends under a watched transaction.
        if may_have_missed_replies || !self.library.is_pooled && self.is_a_library() {
            for (slot, digest) in answered.iter().flat_map(|it| &it.transactions) {
                moves.notes.add_lost(callers, *slot, Ending::Answered(*digest), now);
            }
        }
        let cut = Ending::Cut { is_behind_exec: ended.is_some() };
        let unanswered = ended.into_iter().flat_map(|it| it.slots).map(|(slot, noted)| (slot, (noted, None)));
        for (slot, (_noted, reported)) in open.into_iter().chain(unanswered) {
            if is_orderly {
                moves.notes.add_closed(callers, slot, self.session.watched_states(slot), now);
            } else {
                let watch =
                    reported.unwrap_or_else(|| moves.watches.begin(callers[0], slot, is_proxied, now));
                moves.watches.cut(watch, now);
                moves.notes.add_lost(callers, slot, cut, now);
            }
        }
    }

    /// Whether the other gateways have said what they know of the transaction's client, and have noted its watches or failed to.
    pub(super) fn has_inquired(
        &mut self,
        transaction: &Request,
        backend: &mut impl Backend,
        since: Time,
    ) -> bool {
        let end = self.end_of_patience(since);
        self.watching.inquired.iter_mut().for_each(|it| it.be_patient_until(end));
        let subject = (self.callers(backend.source()), slot_of(transaction));
        let may_switch = self.follows_redirects() && !self.current_library().is_pooled;
        self.watching.inquired[0].is_past_suspicion = self.watching.has_had_a_transaction() && !may_switch;
        let (watcher, Watching { is_inherited, inquired, unspread, .. }) =
            (self.watching.watcher(), &mut self.watching);
        let has_answers = *is_inherited
            || backend.moves(|moves, now| moves.has_inquired(subject, (inquired, &watcher), now));
        has_answers && (!transaction.is_watched() || unspread.iter().all(|it| it.noted.is_spread()))
    }

    /// Due once, just before the transaction would start. Returns the watches that it must take over, or its error.
    pub(super) fn check_for_lost_watches(
        &mut self,
        transaction: &Request,
        backend: &mut impl Backend,
        now: Time,
    ) -> Result<BTreeSet<KeyState>, Bytes> {
        let (callers, slot, age) =
            (self.callers(backend.source()), slot_of(transaction), now.saturating_sub(self.opened));
        let (is_watched, may_write) = (transaction.is_watched(), transaction.may_write());
        let digest =
            if is_watched { digest(&transaction.watched_keys()) } else { digest(&transaction.commands()) };
        let Watching { cleared, inquired, is_inherited, .. } = &mut self.watching;
        if std::mem::take(is_inherited) {
            inquired[1] = Inquired::inherited(true);
        }
        let verdict = backend.moves(|moves, now| {
            let connected_at = now.saturating_sub(age);
            let attempt = Attempt { callers, slot, connected_at, is_watched, may_write, digest };
            moves.check_for_lost_watches(&attempt, (cleared, inquired), now)
        });
        if self.watching.has_ended_unnoted
            && let Some(abort) = transaction.aborted_reply()
        {
            return Err(abort);
        }
        verdict.map_err(|refusal| match refusal {
            // One that has watched here is no resend.
            Refusal::MayHaveRun(life) if !is_watched => {
                self.await_first_tries([(None, life)], now);
                Bytes::from_static(MAY_BE_RESENT)
            }
            Refusal::MayHaveRun(_) | Refusal::NotRun => Bytes::from_static(LEFT_BEHIND),
        })
    }
}

impl Watching {
    fn watcher(&self) -> Weak<Watcher> {
        self.watcher.as_ref().map(Arc::downgrade).unwrap_or_default()
    }

    pub fn has_had_a_transaction(&self) -> bool {
        self.inquired[1].has_asked()
    }

    pub fn inherited(has_had_a_transaction: bool) -> Self {
        Self { inquired: [false, has_had_a_transaction].map(Inquired::inherited), ..Self::default() }
    }
}
