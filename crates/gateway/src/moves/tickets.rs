//! The requests that other gateways redirect to this one.
//!
//! **A redirected request runs only if nothing else from its caller has run on its keys here since the move began.** So its
//! gateway first [applies](super::applications) for a *ticket*, which is refused if something has. A later request on those keys
//! waits a while for the ticket's, and then voids it. The wait decides who gets an error, and never the order.
//!
//! A ticket knows its request only by its words, which the end of a split pipeline may repeat. But that end comes over a
//! connection that was taken from its pool before the ticket was issued, so no such connection may use the ticket. Wherever
//! else an equal call may have used a ticket, a [fence](super::fences) refuses the real request.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;

use super::applications::{Application, Doubted, EqualWrites, Redirect, Redirected};
use super::fences::{Fences, LONGEST_SILENCE, Reach, Term};
use super::letter::DELIVER_WITHIN;
use super::recent_keys::{Footprint, RecentKeys, Tick};

const AWAITED_FOR: Duration = Duration::from_secs(1);
/// A client that stands still for longer has lost its connections anyway.
pub const KEPT_FOR: Duration = Duration::from_secs(600);
/// A used ticket orders the requests that come while its own runs, and those that may have been scattered.
const USED_KEPT_FOR: Duration = Duration::from_secs(4);
/// A long pipeline's requests must not each renew the fences of a long one's start.
const RENEW_FENCES_EVERY: Duration = Duration::from_millis(100);
/// For a stream to show that it is one. Its former gateway holds its later replies back for longer.
const RESENT_WITHIN: Duration = Duration::from_millis(400);
/// A pool's pipelines use no void ticket up, and its own client may be gone.
const REFUSES_PIPELINES_FOR: Duration = Duration::from_secs(10);
/// Longer than an application is repeated.
const ANSWERS_KEPT_FOR: Duration = Duration::from_secs(10);
/// A pipeline on one hash tag leaves a used ticket for each key. Only this many order a request that names none of their keys.
const USED_RIVALS_IN_A_SLOT: usize = 32;
/// Of all tickets.
const MOST_KEYS: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It has no ticket, and overtakes none that is valid.
    Free,
    Ticketed,
    Wait,
    Overtaken,
    /// It may be of a pipeline that ran in part, and is being sent again whole.
    MayHaveRun,
    /// It is a redirected request, or the end of that one's pipeline. Sent again, it comes in its turn either way.
    Repeat,
}

/// Of a connection whose pool may split a pipeline between two gateways, and resends redirected requests one by one.
#[derive(Clone, Copy)]
pub struct Loan {
    /// The connection was in its pool after this ticket was issued.
    pub follows_ticket: u64,
    /// It carried an earlier send after this ticket was issued, so this one doesn't end that ticket's pipeline.
    pub was_used_after_ticket: u64,
    /// The request has no other before or behind it.
    pub is_lone: bool,
}

/// A request that is about to start.
pub struct Entrant<'a> {
    pub caller: u64,
    pub digest: u64,
    pub footprint: Footprint,
    /// How long ago it had already been read.
    pub age: Duration,
    /// Its connection keeps this until the requests that it has started on tickets have ended.
    pub run: &'a Arc<()>,
    pub may_wait: bool,
    pub may_share_its_connection: bool,
    /// It is a nameless client's, and not its connection's first. So even at the unlisted port it may be a new call.
    pub has_stayed: bool,
    pub may_be_scattered: bool,
    pub way: Way,
    pub loan: Option<Loan>,
}

impl Entrant<'_> {
    fn owns(&self, run: &Weak<()>) -> bool {
        run.as_ptr() == Arc::as_ptr(self.run)
    }

    fn may_use(&self, ticket: u64) -> bool {
        self.loan.is_none_or(|loan| ticket <= loan.follows_ticket)
    }

    fn may_end_the_pipeline_of(&self, ticket: u64) -> bool {
        self.loan.is_some_and(|loan| ticket > loan.follows_ticket.max(loan.was_used_after_ticket))
    }

    fn is_a_lone_loan(&self) -> bool {
        self.loan.is_some_and(|loan| loan.is_lone)
    }

    pub fn is_at_a_stopover(&self) -> bool {
        matches!(self.way, Way::Stopover { .. })
    }

    fn reach(&self) -> Reach {
        Reach::Equal { digest: self.digest, is_at_a_stopover: self.is_at_a_stopover() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// Only a redirect leads there. A client has been at the main port unless it shows otherwise.
    Stopover { has_been_here: bool },
    /// It comes behind `ASKING`, as no new call does.
    Marked,
    /// A new call with the same words could pass for the redirected one.
    Doubtful,
    /// It is doubted only if its client has been seen to send ahead of its replies, here or at its former gateway.
    Plain,
}

enum State {
    Awaited,
    Running(Weak<()>),
    Void,
}

struct Ticket {
    caller: u64,
    /// The connection that was redirected.
    origin: (SocketAddr, u64),
    request: Redirected,
    is_for_a_stopover: bool,
    may_be_scattered: bool,
    /// Of a stopover's: its keys had been used, perhaps only by a neighbour.
    is_contested: bool,
    /// A new call may pass for its request, whichever way that comes.
    is_in_doubt: bool,
    /// Of a stopover's: a client that can't connect there sends the request to the main port, at any later time.
    may_stray: bool,
    /// It is a pool's, so another thread may use it, and the end of its pipeline may come after that.
    may_be_split: bool,
    /// Of such a one: the digests of the used tickets that it has replaced.
    earlier: BTreeSet<u64>,
    fenced_at: Option<Time>,
    /// Of a read's that was used in doubt: the time of the fence that the next write will raise.
    term: Option<Term>,
    first_refused_a_pipeline_at: Option<Time>,
    issued_at: Time,
    until: Time,
    state: State,
}

#[derive(Default)]
pub struct Tickets {
    pub recent: Arc<RecentKeys>,
    /// This host has never served the cluster before, so [`Self::recent`] lacks nothing however young it is.
    pub is_first: bool,
    all: BTreeMap<u64, Ticket>,
    /// Each of these pairs something with a ticket's number. A void ticket has no keys here, and a running one no digest.
    by_digest: BTreeSet<(u64, u64)>,
    by_key: BTreeSet<(u64, u64)>,
    /// By the groups of their slots, like [`Self::by_key`].
    by_slot: BTreeSet<(u64, u64)>,
    void_by_digest: BTreeSet<(u64, u64)>,
    /// Those that have a [`Ticket::term`].
    terms_by_digest: BTreeSet<(u64, u64)>,
    by_end: BTreeSet<(Time, u64)>,
    answers: BTreeMap<(SocketAddr, u64), (Vec<bool>, Time)>,
    /// When each connection was last granted a ticket.
    granted: BTreeMap<(SocketAddr, u64), Time>,
    fences: Fences,
    /// The tickets that are to be used by then, or all their callers' writes are fenced.
    due: BTreeSet<(Time, u64)>,
    /// By the connection, with when each was reported.
    logins: BTreeMap<(SocketAddr, u64), (Tick, Time)>,
}

fn numbers(index: &BTreeSet<(u64, u64)>, of: u64) -> impl DoubleEndedIterator<Item = u64> {
    numbers_below(index, of, u64::MAX)
}

fn numbers_below(index: &BTreeSet<(u64, u64)>, of: u64, end: u64) -> impl DoubleEndedIterator<Item = u64> {
    index.range((of, 0)..(of, end)).map(|(_, number)| *number)
}

/// The values of `is_write` among a request's rivals. The indexes keep the two apart, so that no read goes through all reads.
fn rival_kinds(footprint: &Footprint) -> &'static [bool] {
    if footprint.is_write { &[true, false] } else { &[true] }
}

fn key_entry(key: u64, is_write: bool) -> u64 {
    key.wrapping_add(is_write.into())
}

/// A ticket has one entry with its connection and one without. A group is a hash, so these sums meet no other group's.
fn slot_entry(group: u64, is_write: bool, is_used: bool, connection: Option<u64>) -> u64 {
    let connection = connection.map_or(0, |it| it.wrapping_add(1));
    group.wrapping_add(connection << 2 | u64::from(is_used) << 1 | u64::from(is_write))
}

impl Tickets {
    /// Returns which of its requests may be redirected.
    pub fn issue(&mut self, from: SocketAddr, number: u64, application: Application, now: Time) -> Vec<bool> {
        self.expire(now);
        self.answers.retain(|_, (_, at)| now < *at + ANSWERS_KEPT_FOR);
        if let Some((answer, _)) = self.answers.get(&(from, number)) {
            return answer.clone();
        }
        let Application {
            caller,
            connection,
            age,
            is_for_a_stopover,
            may_be_scattered,
            equal_writes,
            must_move,
            doubted,
            requests,
            ..
        } = application;
        let (caller, origin, recent) = (caller.hash(), (from, connection), self.recent.clone());
        self.logins.retain(|_, (_, at)| now < *at + ANSWERS_KEPT_FOR);
        if requests.is_empty() {
            self.logins.entry(origin).or_insert_with(|| (recent.next_tick(now), now));
        }
        let login = self.logins.get(&origin).filter(|_| application.counts_from_login);
        let since = login.map_or(Tick::of(now.saturating_sub(age)), |(tick, _)| *tick);
        // An earlier process may have run later requests. The age allows for a slow letter.
        let has_forgotten = !self.is_first && login.is_none() && age > now + DELIVER_WITHIN;
        self.granted.retain(|_, at| now < *at + ANSWERS_KEPT_FOR);
        let mut time_to_resend = match doubted {
            Doubted::AllWrites => Some(Duration::ZERO),
            Doubted::AllWritesUnlessResent => Some(RESENT_WITHIN),
            Doubted::Nothing | Doubted::EqualRequests => None,
        };
        // A request that is noted from now on waits for the lock.
        recent.tickets(caller).fetch_add(1, SeqCst);
        let answer = Vec::from_iter(requests.into_iter().map(|request| {
            let is_contested = has_forgotten || recent.conflicts(&request.footprint, caller, since);
            let is_void = is_contested && (may_be_scattered || !is_for_a_stopover)
                || self
                    .last_rivals(&request.footprint, caller)
                    .any(|it| it.origin != origin && (may_be_scattered || it.may_be_scattered));
            // Its request would be refused, and would renew the fence.
            let reach = Reach::Equal { digest: request.digest, is_at_a_stopover: false };
            let is_fenced = doubted != Doubted::Nothing
                && !is_for_a_stopover
                && !must_move
                && self.fences.refuses((caller, reach), now);
            if is_fenced || is_void && !must_move || !self.make_room(now) {
                return false;
            }
            let is_a_repeat = request.footprint.is_write
                && numbers(&self.by_digest, request.digest ^ caller)
                    .rev()
                    .any(|it| self.all[&it].origin == origin);
            let is_void = is_void || is_a_repeat && equal_writes == EqualWrites::MayShift;
            // After its first redirect ioredis sends new calls to its stopover, even before it has read the next.
            let is_later =
                self.granted.insert(origin, now).is_some() || equal_writes == EqualWrites::MayShift;
            let is_in_doubt = match is_for_a_stopover {
                true => is_later && equal_writes != EqualWrites::MaySwap,
                false => doubted != Doubted::Nothing,
            };
            let number = recent.last_ticket.fetch_add(1, SeqCst) + 1;
            let is_granted = !(is_a_repeat && equal_writes == EqualWrites::MaySwap);
            if let Some(wait) = time_to_resend.take() {
                self.due.insert((now + wait, number));
            }
            let ticket = Ticket {
                caller,
                origin,
                request,
                is_for_a_stopover,
                may_be_scattered,
                is_contested,
                is_in_doubt,
                may_stray: is_for_a_stopover && is_granted,
                may_be_split: equal_writes == EqualWrites::KeepTheirOrder
                    && !(is_for_a_stopover || may_be_scattered),
                earlier: BTreeSet::new(),
                fenced_at: None,
                term: None,
                first_refused_a_pipeline_at: None,
                issued_at: now,
                until: now + KEPT_FOR,
                state: if is_void { State::Void } else { State::Awaited },
            };
            recent.tickets(caller).fetch_add(1, SeqCst);
            self.all.insert(number, ticket);
            self.index(number, true);
            is_granted
        }));
        recent.tickets(caller).fetch_sub(1, SeqCst);
        self.answers.insert((from, number), (answer.clone(), now));
        answer
    }

    /// Whether that request has come and ended, or is no longer awaited.
    pub fn has_come(&mut self, from: SocketAddr, redirect: Redirect) -> bool {
        let Redirect { caller, connection, digest, is_withdrawn } = redirect;
        if is_withdrawn {
            let is_awaited =
                |it: &Ticket| it.origin == (from, connection) && matches!(it.state, State::Awaited);
            let awaited = Vec::from_iter(self.all.iter().filter(|(_, it)| is_awaited(it)).map(|it| *it.0));
            awaited.into_iter().for_each(|number| self.change(number, |it| it.state = State::Void));
        }
        let equal = [&self.by_digest, &self.void_by_digest].map(|it| numbers(it, digest ^ caller.hash()));
        let is_running = |it: &Ticket| matches!(&it.state, State::Running(run) if run.strong_count() > 0);
        let open = equal.into_iter().flatten().filter(|_| !is_withdrawn).map(|it| &self.all[&it]);
        open.chain(self.all.values().filter(|it| is_running(it))).all(|it| it.origin != (from, connection))
    }

    /// Whether an equal call would now be refused.
    pub fn is_fenced(&self, entrant: &Entrant) -> bool {
        self.fences.has((entrant.caller, entrant.reach()))
    }

    /// For each key of that request, and then for its slot, the latest valid tickets whose order with it matters.
    fn last_rivals(&self, footprint: &Footprint, caller: u64) -> impl Iterator<Item = &Ticket> {
        let kinds = rival_kinds(footprint);
        let named = footprint.named_keys().iter().map(move |&key| {
            kinds.iter().filter_map(|&it| numbers(&self.by_key, key_entry(key, it)).next_back()).max()
        });
        let in_slot = footprint.slot_use().map(|slot| {
            let entries = kinds.iter().flat_map(|&is_write| {
                [false, true].map(|is_used| slot_entry(slot.rivals(caller), is_write, is_used, None))
            });
            entries.filter_map(|it| numbers(&self.by_slot, it).next_back()).max()
        });
        named.chain(in_slot).flatten().map(|it| &self.all[&it])
    }

    /// The valid tickets before its own whose order with that request matters.
    fn rivals_ahead(&self, entrant: &Entrant, own: Option<u64>) -> BTreeSet<u64> {
        let Entrant { footprint, caller, .. } = entrant;
        let origin = own.map(|own| self.all[&own].origin);
        let earlier = |index, entry| numbers_below(index, entry, own.unwrap_or(u64::MAX));
        let mut ahead = BTreeSet::new();
        for &is_write in rival_kinds(footprint) {
            for &key in footprint.named_keys() {
                ahead.extend(earlier(&self.by_key, key_entry(key, is_write)));
            }
            if let Some(slot) = footprint.slot_use() {
                let [awaited, used] = [false, true].map(|is_used| {
                    let entry = slot_entry(slot.rivals(*caller), is_write, is_used, origin.map(|it| it.1));
                    earlier(&self.by_slot, entry)
                });
                ahead.extend(awaited.chain(used.rev().take(USED_RIVALS_IN_A_SLOT)));
            }
        }
        // Two connections to the old gateway had no order there either.
        ahead.retain(|it| origin.is_none_or(|origin| self.all[it].origin == origin));
        ahead
    }

    /// Clients that follow no redirects must not keep the others from moving.
    fn make_room(&mut self, now: Time) -> bool {
        while self.by_key.len().max(self.all.len() + self.fences.count()) >= MOST_KEYS {
            match self.all.first_key_value() {
                Some((&oldest, ticket)) if now >= ticket.issued_at + KEPT_FOR / 10 => self.remove(oldest),
                _ => return false,
            }
        }
        true
    }

    pub fn admit(&mut self, entrant: &Entrant, now: Time) -> Admission {
        self.expire(now);
        if entrant.footprint.is_write && self.fences.refuses((entrant.caller, Reach::AllWrites), now) {
            self.refuse(entrant, now);
            return Admission::MayHaveRun;
        }
        let own = self.find(&self.by_digest, entrant, now);
        let fitting = own.or_else(|| self.find(&self.void_by_digest, entrant, now));
        if entrant.is_a_lone_loan() && fitting.is_some_and(|it| !entrant.may_use(it)) {
            return Admission::Repeat;
        }
        let repeats_an_awaited_read = own.is_some() && !entrant.footprint.is_write;
        let own = own.filter(|it| entrant.may_use(*it));
        // The request whose ticket was taken must not take a neighbour's.
        let may_be_another = own.is_none_or(|own| match entrant.way {
            Way::Doubtful => true,
            Way::Plain => self.all[&own].is_in_doubt,
            Way::Stopover { .. } | Way::Marked => false,
        });
        if may_be_another && !repeats_an_awaited_read && self.is_stopped(entrant, now) {
            return Admission::Overtaken;
        }
        let ahead = self.rivals_ahead(entrant, own);
        // Another thread's equal call may have used the ticket of this one's start.
        if own.is_none()
            && entrant.is_a_lone_loan()
            && ahead.iter().any(|it| {
                matches!(self.all[it].state, State::Running(_)) && entrant.may_end_the_pipeline_of(*it)
            })
        {
            return Admission::Repeat;
        }
        let holds_it_up = |number: &u64| match &self.all[number] {
            Ticket { state: State::Running(run), .. } => !entrant.owns(run) && run.strong_count() > 0,
            // In these two cases the redirected request may be behind it on its connection, where no wait would help.
            Ticket { is_for_a_stopover: false, .. } if entrant.may_share_its_connection => false,
            Ticket { issued_at, .. } => own.is_none() && now < *issued_at + AWAITED_FOR,
        };
        // It may be the earlier call or the later, so only one of the two runs.
        let is_unordered = own.is_none() && entrant.may_be_scattered;
        if entrant.may_wait && !is_unordered && ahead.iter().any(holds_it_up) {
            return Admission::Wait;
        } else if ahead
            .iter()
            .any(|it| matches!(self.all[it].state, State::Running(_)) && (is_unordered || holds_it_up(it)))
        {
            return Admission::Overtaken;
        }
        for number in ahead {
            let Ticket { state: State::Running(run), is_in_doubt, request, is_for_a_stopover, .. } =
                &self.all[&number]
            else {
                self.change(number, |ticket| ticket.state = State::Void);
                continue;
            };
            // A read is out of its turn only behind a write.
            let is_doubted = match request.footprint.is_write {
                true => entrant.way == Way::Plain && entrant.owns(run),
                false => *is_in_doubt,
            };
            let reach = Reach::Equal { digest: request.digest, is_at_a_stopover: *is_for_a_stopover };
            // Otherwise it stays, since a scattered call must still find one.
            if let Some(own) = own {
                self.replace(number, own);
                continue;
            }
            if entrant.may_end_the_pipeline_of(number) {
                self.fence_start(number, now);
            }
            if is_doubted {
                let term = self.all[&number].term.unwrap_or(Term::begin(reach, now));
                if !self.all[&number].may_be_split {
                    self.remove(number);
                }
                let is_new = self.fences.raise_for((entrant.caller, reach), term, now);
                self.recent.tickets(entrant.caller).fetch_add(is_new.into(), SeqCst);
            }
        }
        match own {
            Some(own)
                if self.all[&own].is_contested && entrant.way != (Way::Stopover { has_been_here: false }) =>
            {
                self.use_up(own, entrant, now);
                Admission::Overtaken
            }
            Some(own) => {
                let is_in_doubt = self.all[&own].is_in_doubt && entrant.way != Way::Marked
                    || entrant.has_stayed && entrant.is_at_a_stopover();
                if entrant.footprint.is_write && (is_in_doubt || entrant.way == Way::Doubtful) {
                    self.raise(entrant.caller, entrant.reach(), now);
                }
                self.change(own, |ticket| {
                    let kept_for = if ticket.may_be_split { LONGEST_SILENCE } else { USED_KEPT_FOR };
                    (ticket.state, ticket.until, ticket.is_in_doubt) =
                        (State::Running(Arc::downgrade(entrant.run)), now + kept_for, is_in_doubt);
                    let awaits_a_write = is_in_doubt && !(entrant.footprint.is_write || ticket.may_be_split);
                    ticket.term = awaits_a_write.then(|| Term::begin(entrant.reach(), now));
                });
                Admission::Ticketed
            }
            None if repeats_an_awaited_read => Admission::Free,
            None if self.is_stopped(entrant, now) || self.refuse(entrant, now) => Admission::Overtaken,
            None => {
                self.meet_terms(entrant, now);
                Admission::Free
            }
        }
    }

    /// A read that runs counts towards the fences that equal ones have prepared.
    fn meet_terms(&mut self, entrant: &Entrant, now: Time) {
        for number in numbers(&self.terms_by_digest, entrant.digest ^ entrant.caller) {
            if let Some(Ticket { term: Some(term), is_for_a_stopover, .. }) = self.all.get_mut(&number)
                && *is_for_a_stopover == entrant.is_at_a_stopover()
            {
                term.meet(now);
            }
        }
    }

    /// A used ticket gives way to a later one of its connection. A pool's or a script's does so only if that one has all its rivals.
    fn replace(&mut self, used: u64, later: u64) {
        let [its, theirs] = [used, later].map(|it| &self.all[&it].request.footprint);
        if (self.all[&used].may_be_split || its.has_a_script()) && !theirs.covers(its) {
            return;
        }
        if self.all[&used].may_be_split {
            let mut digests = BTreeSet::new();
            self.all.entry(used).and_modify(|it| {
                digests = std::mem::take(&mut it.earlier);
                digests.insert(it.request.digest);
            });
            self.all.entry(later).and_modify(|it| {
                if it.earlier.len() < digests.len() {
                    std::mem::swap(&mut it.earlier, &mut digests);
                }
                it.earlier.extend(digests);
            });
        }
        self.remove(used);
    }

    /// The end of a used ticket's pipeline may be about to run, so no resend of its start may follow.
    fn fence_start(&mut self, number: u64, now: Time) {
        let Ticket { caller, ref request, ref earlier, fenced_at, .. } = self.all[&number];
        if fenced_at.is_some_and(|at| now < at + RENEW_FENCES_EVERY) {
            return;
        }
        for digest in Vec::from_iter(earlier.iter().copied().chain([request.digest])) {
            self.raise(caller, Reach::Lone { digest }, now);
        }
        self.all.entry(number).and_modify(|it| it.fenced_at = Some(now));
    }

    /// By a fence. It then loses any ticket that it has.
    fn is_stopped(&mut self, entrant: &Entrant, now: Time) -> bool {
        let lone = entrant.is_a_lone_loan().then_some(Reach::Lone { digest: entrant.digest });
        let mut reaches = [entrant.reach()].into_iter().chain(lone);
        let is_stopped = reaches.any(|reach| self.fences.refuses((entrant.caller, reach), now));
        if is_stopped {
            self.refuse(entrant, now);
        }
        is_stopped
    }

    /// Uses up the ticket of a request that doesn't run. Returns whether it had one.
    pub fn refuse(&mut self, entrant: &Entrant, now: Time) -> bool {
        let found = self
            .find(&self.by_digest, entrant, now)
            .or_else(|| self.find(&self.void_by_digest, entrant, now));
        let Some(number) = found else { return self.fence_stray(entrant, now) };
        if entrant.may_use(number) {
            self.use_up(number, entrant, now);
            return true;
        }
        let since = self.all[&number].first_refused_a_pipeline_at.unwrap_or(now);
        self.change(number, |it| (it.state, it.first_refused_a_pipeline_at) = (State::Void, Some(since)));
        now < since + REFUSES_PIPELINES_FOR
    }

    /// Returns whether the request may be one that was overtaken on its way to a stopover.
    fn fence_stray(&mut self, entrant: &Entrant, now: Time) -> bool {
        let equal = numbers(&self.void_by_digest, entrant.digest ^ entrant.caller);
        let strays = Vec::from_iter(equal.filter(|it| self.all[it].may_stray && !entrant.is_at_a_stopover()));
        for number in &strays {
            self.change(*number, |ticket| ticket.may_stray = false);
            self.raise(entrant.caller, entrant.reach(), now);
        }
        !strays.is_empty()
    }

    /// The call that is refused in its name may be an equal one too.
    fn use_up(&mut self, number: u64, entrant: &Entrant, now: Time) {
        let Ticket { is_for_a_stopover, is_in_doubt, .. } = self.all[&number];
        if entrant.way != Way::Marked && (is_in_doubt || !is_for_a_stopover) {
            self.raise(entrant.caller, entrant.reach(), now);
        }
        self.remove(number);
    }

    fn raise(&mut self, caller: u64, reach: Reach, now: Time) {
        self.recent.tickets(caller).fetch_add(self.fences.raise((caller, reach), now).into(), SeqCst);
    }

    fn find(&self, index: &BTreeSet<(u64, u64)>, entrant: &Entrant, now: Time) -> Option<u64> {
        numbers(index, entrant.digest ^ entrant.caller).find(|number| {
            let Ticket { is_for_a_stopover, issued_at, .. } = self.all[number];
            is_for_a_stopover == entrant.is_at_a_stopover() && issued_at + entrant.age <= now
        })
    }

    fn expire(&mut self, now: Time) {
        while let Some(&(at, number)) = self.due.first().filter(|(at, _)| *at <= now) {
            self.due.remove(&(at, number));
            if let Some(&Ticket { caller, state: State::Awaited | State::Void, .. }) = self.all.get(&number) {
                let is_new = self.fences.raise_ahead((caller, Reach::AllWrites), at + KEPT_FOR);
                self.recent.tickets(caller).fetch_add(is_new.into(), SeqCst);
            }
        }
        while let Some(&(_, number)) = self.by_end.first().filter(|(until, _)| *until <= now) {
            self.remove(number);
        }
        while let Some(caller) = self.fences.take_lapsed(now) {
            self.recent.tickets(caller).fetch_sub(1, SeqCst);
        }
    }

    fn change(&mut self, number: u64, change: impl FnOnce(&mut Ticket)) {
        self.index(number, false);
        self.all.entry(number).and_modify(change);
        self.index(number, true);
    }

    fn remove(&mut self, number: u64) {
        self.index(number, false);
        self.recent.tickets(self.all[&number].caller).fetch_sub(1, SeqCst);
        self.all.remove(&number);
    }

    fn index(&mut self, number: u64, is_in: bool) {
        fn set<T: Ord>(index: &mut BTreeSet<T>, entry: T, is_in: bool) {
            let _ = if is_in { index.insert(entry) } else { index.remove(&entry) };
        }
        let Ticket { caller, origin, request, term, until, state, .. } = &self.all[&number];
        let (footprint, equal) = (&request.footprint, (request.digest ^ caller, number));
        set(&mut self.by_end, (*until, number), is_in);
        match state {
            State::Void => return set(&mut self.void_by_digest, equal, is_in),
            State::Awaited => set(&mut self.by_digest, equal, is_in),
            State::Running(_) => set(&mut self.terms_by_digest, equal, is_in && term.is_some()),
        }
        for &key in footprint.named_keys() {
            set(&mut self.by_key, (key_entry(key, footprint.is_write), number), is_in);
        }
        let is_used = matches!(state, State::Running(_));
        for group in footprint.slot_use().into_iter().flat_map(|slot| slot.groups(*caller)) {
            for connection in [None, Some(origin.1)] {
                let entry = slot_entry(group, footprint.is_write, is_used, connection);
                set(&mut self.by_slot, (entry, number), is_in);
            }
        }
    }
}

#[cfg(test)]
mod tests;
