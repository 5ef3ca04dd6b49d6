//! One connection's part in [keeping the order](crate::moves) of a client that changes its gateway.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_resp::Request;
use xxhash_rust::xxh3::xxh3_64;

use super::departure::Departure;
use super::library::Library;
use super::{Backend, Connection};
use crate::forward::Tag;
use crate::moves::{Barrier, Caller, InUse, Match, PilotRun, Tie};
use crate::ranking::Source;

/// A connection that has started nothing for this long may have been left for another, and taken up again.
const MAY_HAVE_LEFT: Duration = Duration::from_millis(500);
/// The end of a client's patience, which is kept for its request to run.
const TO_RUN: Duration = Duration::from_millis(1500);
/// A client that stands still for this long while others wait for its requests loses those. It outlasts a lost packet.
const LONGEST_STANDSTILL: Duration = Duration::from_millis(1500);
const STOOD_STILL: &str = "UNCERTAIN not run, though later requests may have: this client stood still while another gateway waited for its requests";
const UNUSED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Arrival {
    /// With when it last started a request.
    in_use: Option<(InUse, Time)>,
    /// Until its client is known to have no earlier requests elsewhere.
    wait: Option<Box<Wait>>,
    /// Other gateways', each with the last request before it once that is known.
    barriers: Vec<(Barrier, Option<Tag>)>,
}

#[derive(Default)]
struct Wait {
    /// The barrier that it waits at, and how many of its bytes had been read before.
    asked: Option<(u64, u64)>,
    /// The one for the stopovers, here or at another successor. It follows the others, since one may begin until those are passed.
    asked_here: Option<u64>,
    cleared_bytes: u64,
    pilot: Option<PilotRun>,
    /// A request has started that wasn't part of a pilot.
    is_past_pilots: bool,
}

pub(super) enum Standing {
    /// Another gateway may have earlier requests of its client.
    Behind,
    /// Another gateway waits for it to run.
    Pilot,
    /// It is a pilot that later requests may have overtaken, or that came too late for a seal.
    Overdue,
    /// Its client has other requests here, which may be earlier or later.
    Unordered,
    Clear,
}

pub(super) fn digest(request: &impl serde::Serialize) -> u64 {
    crate::digest::of_frame(request)
}

impl<S> Connection<S> {
    /// Scripts and the libraries that give no name await each reply, and a proxy's client never moves.
    pub(super) fn is_a_cluster_library(&self) -> bool {
        self.follows_redirects() && (self.session.library().is_some() || self.session.logs_in_in_lower_case())
    }

    pub(super) fn parsed_bytes(&self) -> u64 {
        self.bytes_read - self.input.len() as u64
    }

    pub(super) fn caller(&self, source: Source) -> Caller {
        Caller { source, library: xxh3_64(self.session.library().unwrap_or_default()) }
    }

    /// Of the request that was just parsed.
    pub(super) fn standing(&mut self, request: &Request, backend: &mut impl Backend, now: Time) -> Standing {
        let departure = self.departure.as_deref();
        let sealing = departure.filter(|it| it.order.is_seal);
        // A redirect has waited for the earlier requests, and a refusal has no order to keep.
        let is_turned_away =
            |it: &Departure| it.is_redirected || it.is_refusing() || !Guard::SealsKeepTheOrder.holds();
        // A pilot's redirects must leave together, or a new call could pass for the later ones.
        let is_amid_a_pilot = departure.is_some_and(|it| it.pilot.is_open);
        if !self.is_a_cluster_library() || sealing.is_some_and(is_turned_away) || is_amid_a_pilot {
            return Standing::Clear;
        }
        let (is_being_sealed, is_shut) = (sealing.is_some(), self.is_shut());
        // A client that is being handed over has only later requests elsewhere, however long it or this gateway stands still.
        let known_at = departure.filter(|it| it.has_another_map()).map_or(now, |it| it.ordered_at);
        match &mut self.arrival.in_use {
            Some((_, at)) if known_at < *at + MAY_HAVE_LEFT => *at = now,
            in_use => {
                let (source, stops_over) = (backend.source(), super::stops_over(&self.session));
                *in_use = Some((backend.moves(|moves, now| moves.note_use(source, stops_over, now)), now));
                self.arrival.wait.get_or_insert_default().is_past_pilots = false;
                if self.stopover.open.is_none() && !self.stopover.may_bring_overdue_calls() {
                    (self.stopover.series, self.stopover.overdue) = (None, 0);
                }
            }
        }
        let may_stop_over = self.may_be_stopping_over();
        if may_stop_over {
            self.arrival.wait.get_or_insert_default();
        }
        let Some(mut wait) = self.arrival.wait.take() else { return Standing::Clear };
        let (caller, parsed_bytes) = (self.caller(backend.source()), self.parsed_bytes());
        let Library { is_pooled, patience, .. } = self.current_library();
        let has_time = now + TO_RUN < self.hold.since.unwrap_or(self.last_read) + patience.usual;
        let (mut series, myself) = (self.stopover.series, backend.moves(|moves, _| moves.myself));
        let is_a_new_call = self.side_port.is_none()
            && !(request.is_watch() || request.is_transaction())
            && self.resends_at_the_unlisted_port(myself, backend);
        let (standing, is_over) = backend.moves(|moves, now| {
            let mut sources = moves.sources(caller.source, !self.has_run_requests(), now);
            sources.retain(|at, _| !moves.is_after_this_one(caller.source, *at, is_being_sealed, now));
            // A pool's connection is free again only once it has all its replies.
            sources.retain(|_, tie| Guard::SuccessorWaits.holds() && (!is_pooled || *tie == Tie::Notifying));
            if !(wait.is_past_pilots || is_a_new_call) {
                let carried = may_stop_over.then_some(&mut series);
                match moves.pilots.look_up(caller, || digest(request), wait.pilot.as_ref(), carried) {
                    Match::None => {}
                    Match::Early => return (Standing::Behind, false),
                    Match::Next { run, is_late } => {
                        (wait.pilot, wait.asked, wait.asked_here) = (Some(run), None, None);
                        let has_used_the_main_port = self.stopover.came_from_the_main_port
                            || self.side_port.is_none() && self.has_run_requests();
                        let is_too_late = is_late && has_used_the_main_port || is_being_sealed && is_shut;
                        return (if is_too_late { Standing::Overdue } else { Standing::Pilot }, false);
                    }
                }
            }
            // The earlier part of a split pipeline may not have been sent yet.
            if self.takes_notices()
                && !self.has_run_requests()
                && has_time
                && sources.values().any(|tie| *tie == Tie::Notifying)
            {
                return (Standing::Behind, false);
            }
            // A gateway that is done passes no barriers, but its pilots may still be on their way.
            let is_done = |from: &_| moves.predecessors(caller.source, now).get(from) == Some(&Tie::Done);
            if !is_pooled && moves.pilots.is_any_awaited(caller, is_done) {
                wait.asked_here = None;
                return (Standing::Behind, false);
            }
            if parsed_bytes > wait.cleared_bytes {
                let (number, bytes) =
                    *wait.asked.get_or_insert((moves.barriers.next_number(), self.bytes_read));
                let open = sources.keys().filter(|at| !moves.barriers.has_passed(caller, **at, number, now));
                if open.count() > 0 {
                    return (Standing::Behind, false);
                }
                let is_behind_stopovers = !(may_stop_over || self.may_bring_a_pilot())
                    && self.stopover.open.is_none()
                    && Guard::MainPortWaits.holds();
                let one_may_begin = !wait.is_past_pilots
                    && (moves.pilots.is_any_overdue(caller, now) || moves.pilots.is_any_late(caller));
                let mut stops = moves.stopovers.successors(caller.source, now);
                // The last call of a stopover here may have been sent on as a pilot.
                let is_one_open = moves.stopovers.is_any_here(caller)
                    || stops.contains(&myself) && moves.pilots.is_any_open(caller);
                stops.retain(|at| {
                    (sources.contains_key(at) || moves.may_have_anothers_pilot(caller.source, *at, now))
                        && Guard::EarlierSuccessorsAreAsked.holds()
                });
                stops.extend((one_may_begin || is_one_open).then_some(myself));
                if is_behind_stopovers && !stops.is_empty() {
                    let number = *wait.asked_here.get_or_insert(moves.barriers.next_number());
                    stops.retain(|at| !moves.barriers.has_passed(caller, *at, number, now));
                    if !stops.is_empty() {
                        return (Standing::Behind, false);
                    }
                }
                (wait.asked, wait.asked_here, wait.cleared_bytes) = (None, None, bytes);
            }
            (wait.pilot, wait.is_past_pilots) = (None, true);
            if !is_pooled && moves.pilots.is_any_overdue(caller, now) {
                let carried = may_stop_over.then_some(&mut series);
                let is_overdue = moves.pilots.take_overdue(caller, digest(request), carried);
                return (if is_overdue { Standing::Overdue } else { Standing::Clear }, false);
            }
            (Standing::Clear, sources.values().all(|tie| *tie == Tie::Serving))
        });
        self.stopover.series = series;
        if let Some((from, _)) = series.filter(|_| may_stop_over && self.stopover.open.is_none()) {
            self.stopover.open = Some((backend.moves(|moves, _| moves.stopovers.begin(caller, from)), now));
        }
        self.arrival.wait = (!is_over).then_some(wait);
        match standing {
            Standing::Overdue if self.is_stopping_over() => {
                self.stopover.overdue = self.stopover.overdue.saturating_add(1);
                Standing::Overdue
            }
            // Not past its end, where that would close the connection, and have calls sent again.
            Standing::Clear
                if self.stopover.may_bring_overdue_calls() && self.stopovers_end(now).is_some() =>
            {
                Standing::Unordered
            }
            Standing::Clear
                if self.is_stopping_over()
                    && self.stopover.came_from_the_main_port
                    && Guard::SecondStopIsRefused.holds() =>
            {
                Standing::Unordered
            }
            standing => standing,
        }
    }

    /// The request that waited is refused, so the next needs a barrier of its own.
    pub(super) fn stop_waiting(&mut self) {
        self.arrival.wait.iter_mut().for_each(|wait| (wait.asked, wait.asked_here) = (None, None));
    }

    /// Returns whether the barrier concerns it. It then keeps that until the requests that have arrived have ended.
    pub fn put_behind(&mut self, barrier: &Barrier, source: Source) -> bool {
        let is_callers = self.is_a_cluster_library() && self.caller(source) == barrier.caller;
        let is_concerned = match barrier.is_for_stopovers {
            true => {
                is_callers && self.stopover.open.is_some()
                    || source == barrier.caller.source && self.may_bring_a_pilot()
            }
            false => is_callers,
        };
        if is_concerned {
            self.arrival.barriers.push((barrier.clone(), None));
            // Only a read shows that nothing more has arrived.
            self.is_readable = true;
        }
        is_concerned
    }

    /// Returns when to look again.
    pub(super) fn review_arrival(&mut self, now: Time) -> Option<Time> {
        let is_at_work = self.has_requests_under_way();
        if !self.arrival.barriers.is_empty() {
            self.review_barriers(now);
            if let Some(end) = self.end_standstill(now) {
                return Some(end);
            }
        }
        if is_at_work {
            return None;
        }
        self.end_stopover();
        self.arrival.wait.iter_mut().for_each(|wait| wait.pilot = None);
        self.arrival.in_use.take_if(|(_, at)| now >= *at + UNUSED_AFTER);
        // On a fixed beat, so that a busy connection sets few alarms.
        let beat = Time::from_secs((now.as_secs() + 1).next_multiple_of(UNUSED_AFTER.as_secs()));
        self.stopovers_end(now).or(self.arrival.in_use.as_ref().map(|_| beat))
    }

    /// It may have sent half a request, or be reading no replies. Returns when to look again.
    fn end_standstill(&mut self, now: Time) -> Option<Time> {
        let holds_a_barrier = self.arrival.barriers.iter().any(|(_, last)| last.is_none());
        if !holds_a_barrier || self.is_refusing() || !self.is_stalling() {
            return None;
        }
        let end = self.last_heard() + LONGEST_STANDSTILL;
        if end <= now {
            self.refuse(STOOD_STILL);
            self.review_barriers(now);
        }
        (end > now).then_some(end)
    }

    fn review_barriers(&mut self, now: Time) {
        let is_parsed =
            self.input.is_empty() && self.session.is_between_requests() && self.deferred.is_none();
        let has_started_all =
            is_parsed && (!self.is_readable || self.is_ending) || self.is_shut() || self.is_refusing();
        let is_waiting = self.arrival.wait.as_ref().is_some_and(|wait| wait.asked.is_some());
        let may_get_more = self.stopovers_end(now).is_some() && Guard::StopoverEndsWithAMap.holds();
        let holds_every_barrier = self.is_stopping_over() && !self.is_shut();
        self.arrival.barriers.retain_mut(|(barrier, last)| {
            let awaits_a_map = may_get_more && (barrier.is_for_stopovers || holds_every_barrier);
            let has_started_all = has_started_all && !awaits_a_map;
            if last.is_none() && (has_started_all || barrier.skips_waiters && is_waiting) {
                let Some(tag) = self.last_run else { return false };
                *last = Some(tag);
            }
            last.is_none_or(|tag| self.replies.awaits(tag))
        });
    }
}
