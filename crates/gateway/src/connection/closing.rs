//! Closes a connection that a hand-over has left unused, since it would hang once the machine is off.
//!
//! Its client may only be standing still. When it wakes it can send a call before it has read what lies in its socket.
//! Its library then sends that call again, behind later ones. So a client that doesn't await its replies is spared twice:
//!
//! - Its connection stays open until the successor has had its last redirected request.
//! - The gateway then ends only its own stream, and reads on. Each request that still comes gets a [ticket](crate::moves).

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::format::Feature;
use ebb_protocol::guard::Guard;

use super::redirecting::{OVERTAKEN, Target};
use super::verdict::Gate;
use super::{Backend, Connection, Socket};
use crate::moves::{Answer, DELIVER_WITHIN, FREEZE, Redirect, TICKETS_KEPT_FOR};

/// A connection is closed after this long unused.
const KEPT_IDLE: Duration = Duration::from_secs(1);
/// A client that has run for this long may have given a redirect to its program as an error, so that is withdrawn.
const TO_RESEND: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Closing {
    unfollowed: Option<Box<Unfollowed>>,
    /// When the gateway ended its stream.
    ended_at: Option<Time>,
    /// Of ioredis, once it has connected for its calls.
    may_have_a_spare: Option<bool>,
}

/// The last redirect, until its client is known to have followed it.
struct Unfollowed {
    to: SocketAddr,
    digest: u64,
    sent_at: Time,
    /// With when the successor was asked.
    asked: Option<(Answer, Time)>,
    is_to_be_asked: bool,
    /// Its hand-over has ended, so a later request could run here.
    is_overtakable: bool,
    /// When such a one first came.
    held_since: Option<Time>,
}

impl Closing {
    pub fn note_redirect(&mut self, to: SocketAddr, digest: u64, now: Time) {
        self.unfollowed = Some(Box::new(Unfollowed {
            to,
            digest,
            sent_at: now,
            asked: None,
            is_to_be_asked: false,
            is_overtakable: false,
            held_since: None,
        }));
    }

    pub fn has_a_question(&self) -> bool {
        self.unfollowed.as_ref().is_some_and(|it| it.is_to_be_asked)
    }

    /// Its client gets no more replies.
    pub fn has_ended_its_stream(&self) -> bool {
        self.ended_at.is_some()
    }

    /// Due when its hand-over has ended, and the gateway goes on serving it.
    pub fn note_return(&mut self, now: Time) {
        self.unfollowed.iter_mut().for_each(|it| it.is_overtakable = true);
        self.awaits_a_resend(now);
    }

    /// Whether a request that started now could pass a redirected one.
    pub fn holds_later_requests(&mut self, now: Time) -> bool {
        let Some(it) = self.unfollowed.as_mut().filter(|it| it.is_overtakable) else { return false };
        it.held_since.get_or_insert(now);
        self.awaits_a_resend(now)
    }

    fn awaits_a_resend(&mut self, now: Time) -> bool {
        // A successor that has stood still for that long starts nothing more for the connections that it had.
        let is_silent = |(answer, at): &(Answer, Time)| answer.get().is_none() && now >= *at + FREEZE;
        self.unfollowed.take_if(|it| it.is_overtakable && it.asked.as_ref().is_some_and(is_silent));
        self.unfollowed.take_if(|it| {
            let has_come =
                it.asked.as_ref().and_then(|(answer, _)| answer.get()).is_some_and(|it| it == &[true]);
            has_come || now >= it.sent_at + TICKETS_KEPT_FOR || !Guard::UnreadRedirectsStayOpen.holds()
        });
        let Some(it) = &mut self.unfollowed else { return false };
        it.asked.take_if(|(answer, at)| answer.get().is_some() && now >= *at + ASK_EVERY);
        it.is_to_be_asked = it.asked.is_none();
        true
    }
}

impl<S> Connection<S> {
    /// Whether its client may make a call while an earlier one is unanswered.
    pub(super) fn may_send_ahead(&self) -> bool {
        self.follows_redirects()
            && !self.library.is_pooled
            && (self.is_its_clients_only() || self.pauses.has_sent_ahead)
    }

    /// Whether it is sealed, owed nothing, and to be closed outright.
    pub fn has_departed(&self, now: Time) -> bool {
        // Only a new connection can take a proxy's client elsewhere.
        let is_turned_away =
            !self.follows_redirects() && self.departure.as_ref().is_some_and(|it| it.is_redirected);
        !self.may_send_ahead()
            && self.is_left_by_its_order(now)
            && (is_turned_away || now >= self.last_heard() + KEPT_IDLE)
    }

    /// Due when ioredis checks that a connection is ready, or sends a request on keys. It does neither to load a map.
    pub(super) fn note_spares(&mut self, backend: &mut impl Backend) {
        if self.closing.may_have_a_spare.is_none()
            && self.side_port.is_none()
            && super::stops_over(&self.session)
        {
            let source = backend.source();
            self.closing.may_have_a_spare =
                Some(backend.moves(|moves, now| moves.may_have_a_spare(source, now)));
            self.has_a_spare_slot = backend.moves(|moves, _| moves.features.has(Feature::RedirectFences));
        }
    }

    /// A redirect has given it a new map.
    pub(super) fn is_strandable(&self) -> bool {
        self.closing.may_have_a_spare == Some(true)
            && !self.departure.as_ref().is_some_and(|it| it.is_redirected)
    }

    pub(super) fn inherit_spares(&mut self, is_strandable: bool) {
        self.closing.may_have_a_spare = Some(is_strandable);
    }

    /// Due after requests have been parsed.
    pub(super) fn ask_before_closing(&mut self, backend: &mut impl Backend, now: Time) {
        if !self.closing.has_a_question() {
            return;
        }
        let (caller, connection) = (self.caller(backend.source()), self.session.id());
        self.closing.unfollowed = self.closing.unfollowed.take().and_then(|it| {
            let is_withdrawn = it.held_since.is_some_and(|since| now >= since + TO_RESEND);
            let redirect = Redirect { caller, connection, digest: it.digest, is_withdrawn };
            let answer = backend.moves(|moves, now| {
                let can_ask = moves.features.has(Feature::RedirectFences);
                can_ask.then(|| moves.applications.ask_whether_followed(it.to, redirect, now))
            });
            // Until it can ask, it holds later requests for as long as it would for a silent successor.
            let answer = answer.or_else(|| it.is_overtakable.then(Answer::default))?;
            Some(Box::new(Unfollowed { asked: Some((answer, now)), is_to_be_asked: false, ..*it }))
        });
    }

    /// For a request that crossed the end of the gateway's stream. Its client will send it where a new map says.
    pub(super) fn gate_after_end(&self, backend: &mut impl Backend, since: Time) -> Gate {
        let source = backend.source();
        match backend.moves(|moves, _| moves.home(source)).filter(|_| Guard::CrossingCallsGetTickets.holds())
        {
            Some(gateway) => {
                Gate::Redirect(Target { gateway, node: gateway, since: since.saturating_sub(DELIVER_WITHIN) })
            }
            None => Gate::SendAway(Bytes::from_static(OVERTAKEN)),
        }
    }
}

impl<S: Socket> Connection<S> {
    /// Returns when to look again.
    pub(super) fn review_closing(&mut self, now: Time) -> Option<Time> {
        if let Some(end) = self.closing.ended_at.map(|at| at + TICKETS_KEPT_FOR) {
            self.has_left |= end <= now;
            return (end > now).then_some(end);
        }
        let is_left = self.is_left_by_its_order(now) || self.was_left_in_a_spread();
        if !(is_left && self.may_send_ahead()) || self.is_ending || self.is_strandable() {
            return None;
        }
        let due = self.last_heard() + KEPT_IDLE;
        if now < due {
            return Some(due);
        } else if self.closing.awaits_a_resend(now) {
            return Some(now + LOOK_EVERY);
        }
        // Its client's close in answer would say that it had let its watches go.
        if self.has_watches() || self.socket.end_stream().is_err() {
            self.end();
        } else {
            self.closing.ended_at = Some(now);
            self.departure.iter_mut().for_each(|it| it.place_in_maps = None);
        }
        Some(now + TICKETS_KEPT_FOR)
    }
}
