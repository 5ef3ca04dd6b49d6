//! The requests that other gateways redirect to this one.
//!
//! **A redirected request runs only if nothing else from its caller has run on its keys here since the move began.** So its
//! gateway first [applies](super::applications) for a *ticket*, which is refused if something has. A later request on those keys
//! waits a while for the ticket's, and then voids it. The wait decides who gets an error, and never the order.
//!
//! A ticket knows its request only by its words, which the end of a split pipeline may repeat. But that end comes over a
//! connection that was taken from its pool before the ticket was issued, so no such connection may use the ticket.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;

use super::applications::{Application, EqualWrites, Redirected};
use super::recent_keys::{Footprint, RecentKeys, Tick};

const AWAITED_FOR: Duration = Duration::from_secs(1);
/// A client that stands still for longer has lost its connections anyway.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// If an equal call may have used a ticket, the real one is refused for this long.
const DOUBTED_FOR: Duration = Duration::from_secs(4);
/// The first call that a void ticket refuses may be an equal one too.
const REFUSES_FOR: Duration = Duration::from_millis(500);
/// A pool's pipelines use no void ticket up, and its own client may be gone.
const REFUSES_PIPELINES_FOR: Duration = Duration::from_secs(10);
/// Longer than an application is repeated.
const ANSWERS_KEPT_FOR: Duration = Duration::from_secs(10);
/// Of all tickets.
const MOST_KEYS: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It has no ticket, and overtakes none that is valid.
    Free,
    Ticketed,
    Wait,
    Overtaken,
    /// It is a redirected request, or the end of that one's pipeline. Sent again, it comes in its turn either way.
    Repeat,
}

/// Of a connection whose pool may split a pipeline between two gateways, and resends redirected requests one by one.
#[derive(Clone, Copy)]
pub struct Loan {
    /// The connection was in its pool after this ticket was issued.
    pub follows_ticket: u64,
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// Only a redirect leads there. A client has been at the main port unless it shows otherwise.
    Stopover { has_been_here: bool },
    /// A new call with the same words could pass for the redirected one.
    Doubtful,
    /// It is doubted only if its connection goes on past its tickets without awaiting their replies.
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
    /// It turns void once it has run.
    is_in_doubt: bool,
    issued_at: Time,
    until: Time,
    state: State,
}

#[derive(Default)]
pub struct Tickets {
    pub recent: Arc<RecentKeys>,
    all: BTreeMap<u64, Ticket>,
    /// Each of these pairs something with a ticket's number. A void ticket has no keys here, and a running one no digest.
    by_digest: BTreeSet<(u64, u64)>,
    by_key: BTreeSet<(u64, u64)>,
    void_by_digest: BTreeSet<(u64, u64)>,
    by_end: BTreeSet<(Time, u64)>,
    answers: BTreeMap<(SocketAddr, u64), (Vec<bool>, Time)>,
    /// By the connection, with when each was reported.
    logins: BTreeMap<(SocketAddr, u64), (Tick, Time)>,
}

fn numbers(index: &BTreeSet<(u64, u64)>, of: u64) -> impl DoubleEndedIterator<Item = u64> {
    index.range((of, 0)..=(of, u64::MAX)).map(|(_, number)| *number)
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
        // A request that is noted from now on waits for the lock.
        recent.tickets(caller).fetch_add(1, SeqCst);
        let answer = Vec::from_iter(requests.into_iter().map(|request| {
            let is_contested = recent.conflicts(&request.footprint, caller, since);
            let is_void = is_contested && (may_be_scattered || !is_for_a_stopover)
                || self
                    .last_rivals(&request.footprint)
                    .any(|it| it.origin != origin && (may_be_scattered || it.may_be_scattered));
            if is_void && !must_move || !self.make_room(now) {
                return false;
            }
            let is_a_repeat = request.footprint.is_write
                && numbers(&self.by_digest, request.digest ^ caller)
                    .rev()
                    .any(|it| self.all[&it].origin == origin);
            let is_void = is_void || is_a_repeat && equal_writes == EqualWrites::MayShift;
            let number = recent.last_ticket.fetch_add(1, SeqCst) + 1;
            let ticket = Ticket {
                caller,
                origin,
                request,
                is_for_a_stopover,
                may_be_scattered,
                is_contested,
                is_in_doubt: false,
                issued_at: now,
                until: now + KEPT_FOR,
                state: if is_void { State::Void } else { State::Awaited },
            };
            recent.tickets(caller).fetch_add(1, SeqCst);
            self.all.insert(number, ticket);
            self.index(number, true);
            !(is_a_repeat && equal_writes == EqualWrites::MaySwap)
        }));
        recent.tickets(caller).fetch_sub(1, SeqCst);
        self.answers.insert((from, number), (answer.clone(), now));
        answer
    }

    /// For each key, the latest valid ticket whose order with that request matters.
    fn last_rivals(&self, footprint: &Footprint) -> impl Iterator<Item = &Ticket> {
        footprint.keys.iter().filter_map(|&key| {
            let mut tickets = numbers(&self.by_key, key).rev().map(|it| &self.all[&it]);
            tickets.find(|it| footprint.is_write || it.request.footprint.is_write)
        })
    }

    /// Clients that follow no redirects must not keep the others from moving.
    fn make_room(&mut self, now: Time) -> bool {
        while self.by_key.len().max(self.all.len()) >= MOST_KEYS {
            match self.all.first_key_value() {
                Some((&oldest, ticket)) if now >= ticket.issued_at + KEPT_FOR / 10 => self.remove(oldest),
                _ => return false,
            }
        }
        true
    }

    pub fn admit(&mut self, entrant: &Entrant, now: Time) -> Admission {
        self.expire(now);
        let own = self.find(&self.by_digest, entrant, now);
        let fitting = own.or_else(|| self.find(&self.void_by_digest, entrant, now));
        if entrant.loan.is_some_and(|it| it.is_lone) && fitting.is_some_and(|it| !entrant.may_use(it)) {
            return Admission::Repeat;
        }
        let repeats_an_awaited_read = own.is_some() && !entrant.footprint.is_write;
        let own = own.filter(|it| entrant.may_use(*it));
        let mut ahead = BTreeSet::new();
        for &key in &entrant.footprint.keys {
            ahead.extend(numbers(&self.by_key, key).take_while(|it| own.is_none_or(|own| *it < own)));
        }
        // Two connections to the old gateway had no order there either.
        ahead.retain(|it| {
            let other = &self.all[it];
            own.is_none_or(|own| self.all[&own].origin == other.origin)
                && (entrant.footprint.is_write || other.request.footprint.is_write)
        });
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
            let Ticket { state, is_in_doubt, request, .. } = &self.all[&number];
            let goes_on = |run| own.is_none() && entrant.way == Way::Plain && entrant.owns(run);
            match state {
                State::Running(run) if !(request.footprint.is_write && (*is_in_doubt || goes_on(run))) => {
                    // A scattered call must still find one.
                    if own.is_some() {
                        self.remove(number)
                    }
                }
                _ => self.change(number, |ticket| ticket.state = State::Void),
            }
        }
        match own {
            Some(own)
                if self.all[&own].is_contested && entrant.way != (Way::Stopover { has_been_here: false }) =>
            {
                self.remove(own);
                Admission::Overtaken
            }
            Some(own) => {
                self.change(own, |ticket| {
                    (ticket.state, ticket.until) =
                        (State::Running(Arc::downgrade(entrant.run)), now + DOUBTED_FOR);
                    ticket.is_in_doubt = entrant.way == Way::Doubtful;
                });
                Admission::Ticketed
            }
            None if !repeats_an_awaited_read && self.refuse(entrant, now) => Admission::Overtaken,
            None => Admission::Free,
        }
    }

    /// Uses up the ticket of a request that doesn't run. Returns whether it had one.
    pub fn refuse(&mut self, entrant: &Entrant, now: Time) -> bool {
        let found = self
            .find(&self.by_digest, entrant, now)
            .or_else(|| self.find(&self.void_by_digest, entrant, now));
        let Some(number) = found else { return false };
        if self.all[&number].is_for_a_stopover {
            self.remove(number);
            return true;
        }
        let end = now + if entrant.may_use(number) { REFUSES_FOR } else { REFUSES_PIPELINES_FOR };
        let most = match entrant.loan {
            // However slowly its client resends, each has its own refusal.
            Some(_) if entrant.may_use(number) => 1,
            _ if self.all[&number].until > end => usize::MAX,
            _ => 0,
        };
        let equal =
            [number].into_iter().chain(numbers(&self.void_by_digest, entrant.digest ^ entrant.caller));
        for number in Vec::from_iter(equal.filter(|it| self.all[it].until > end).take(most)) {
            self.change(number, |ticket| (ticket.state, ticket.until) = (State::Void, end));
        }
        true
    }

    fn find(&self, index: &BTreeSet<(u64, u64)>, entrant: &Entrant, now: Time) -> Option<u64> {
        numbers(index, entrant.digest ^ entrant.caller).find(|number| {
            let Ticket { is_for_a_stopover, issued_at, .. } = self.all[number];
            is_for_a_stopover == matches!(entrant.way, Way::Stopover { .. }) && issued_at + entrant.age <= now
        })
    }

    fn expire(&mut self, now: Time) {
        while let Some(&(_, number)) = self.by_end.first().filter(|(until, _)| *until <= now) {
            self.remove(number);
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
        let Ticket { caller, request, until, state, .. } = &self.all[&number];
        set(&mut self.by_end, (*until, number), is_in);
        match state {
            State::Void => return set(&mut self.void_by_digest, (request.digest ^ caller, number), is_in),
            State::Awaited => set(&mut self.by_digest, (request.digest ^ caller, number), is_in),
            State::Running(_) => {}
        }
        request.footprint.keys.iter().for_each(|key| set(&mut self.by_key, (*key, number), is_in));
    }
}

#[cfg(test)]
mod tests;
