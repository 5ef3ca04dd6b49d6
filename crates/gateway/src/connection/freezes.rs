//! What becomes of a connection whose gateway has stood still for so long that the others gave it up.
//!
//! Its client may have sent later requests to another gateway meanwhile, and the earlier ones can still be on their way
//! here for any time. So **a connection that is older than a freeze starts nothing more**. Closing it would make its
//! library send those requests again, so its next pipeline is refused first, whenever that comes.
//!
//! A stream of unawaited calls has no end, so some of its calls *cross* the close. Their library resends them behind later ones.
//! So the gateway ends only its own stream, reads those calls, and refuses their resends. `CLIENT KILL` does the same.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::arrival::digest;
use super::verdict::Gate;
use super::{Backend, Connection, Dismissal, Socket};
use crate::forward::LONGEST_LIFETIME;
use crate::moves::FREEZE;

/// How often a thread that serves connections must run, so that a sleep isn't taken for a freeze.
const BEAT: Duration = Duration::from_secs(1);
/// For every thread to see which of its connections were given up in a freeze. The last refusal is withheld for longer anyway.
const TO_SEE_ENDS: Duration = Duration::from_millis(500);
const FROZEN: Dismissal = Dismissal {
    refusal: "UNCERTAIN not run, though later requests may have: the gateway stood still",
    farewell: None,
    may_return: true,
};

const CROSSED: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: an equal write was left unanswered when its connection was closed\r\n";
/// A client that keeps its end open for longer than this after the gateway's is closed outright.
const TO_CLOSE: Duration = Duration::from_secs(5);
/// A library resends its crossing calls on a connection that is younger than this.
const RESENDS_WITHIN: Duration = Duration::from_secs(15);

/// A dismissed stream, once it has had its last refusal.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    since: Time,
    has_ended_its_stream: bool,
}

// The writes that were under way before a freeze can be given up at its end.
const _: () = assert!(LONGEST_LIFETIME.as_millis() < FREEZE.as_millis());

/// Notices that a thread has stood still.
#[derive(Default)]
pub struct Pulse {
    /// `None` while it has nothing to serve.
    last_beat: Option<Time>,
    thawed_at: Option<Time>,
}

impl Pulse {
    /// Due whenever the thread wakes, before it does anything else. Returns whether a freeze has just ended.
    pub fn beat(&mut self, now: Time) -> bool {
        let has_thawed = self.last_beat.replace(now).is_some_and(|last| now >= last + FREEZE);
        self.thawed_at = if has_thawed { Some(now) } else { self.thawed_at };
        has_thawed
    }

    /// Due before the thread sleeps. Returns when it must wake.
    pub fn next_beat(&mut self, is_serving: bool) -> Option<Time> {
        self.last_beat = self.last_beat.filter(|_| is_serving);
        self.last_beat.map(|last| last + BEAT)
    }

    /// Whether a connection that nobody has served for `waited` is older than a freeze.
    pub fn has_frozen_within(&self, waited: Duration, now: Time) -> bool {
        waited >= FREEZE || self.thawed_at.is_some_and(|at| now <= at + waited)
    }
}

impl<S: Socket> Connection<S> {
    pub fn note_freeze(&mut self) {
        self.has_stood_still = true;
    }

    /// Due for each request on keys. Others are answered, so that its client can log in and load maps.
    pub(super) fn dismiss_if_frozen(&mut self, now: Time) {
        if self.has_stood_still && self.dismissal.is_none() {
            self.refuse_and_dismiss(FROZEN, now);
        }
    }

    /// Due when its dismissal's refusals are over. Returns whether it is read on for crossing calls.
    pub(super) fn begin_parting(&mut self, now: Time) -> bool {
        let may_return = self.dismissal().is_some_and(|it| it.may_return);
        // A watcher's close in answer would say that it had let its watches go.
        if may_return && self.is_its_clients_only() && !self.has_watches() && self.parting.is_none() {
            self.parting = Some(Parting { since: now, has_ended_its_stream: false });
            self.session.end_refusal();
            self.replies.release_refusal();
        }
        self.parting.is_some()
    }

    /// Returns when to look again, or `None` if the connection is to end.
    pub(super) fn review_parting(&mut self, now: Time) -> Option<Time> {
        let is_answered = self.replies.awaits_none() && self.replies.output.is_empty();
        let parting = self.parting.as_mut()?;
        if is_answered && !std::mem::replace(&mut parting.has_ended_its_stream, true) {
            self.socket.end_stream().ok()?;
        }
        Some(parting.since + TO_CLOSE).filter(|end| now < *end)
    }

    /// For a request of a parting connection, which gets no reply.
    pub(super) fn note_crossing(&mut self, request: &Request, backend: &mut impl Backend) {
        if request.may_write() {
            let (caller, digest) = (self.caller(backend.source()), digest(&request.commands()));
            backend
                .moves(|moves, now| moves.missed_replies.add(caller, vec![digest], Default::default(), now));
        }
    }

    /// Due for each request that is about to start.
    pub(super) fn gate_crossed(&self, request: &Request, backend: &mut impl Backend, now: Time) -> Gate {
        if !(now < self.opened + RESENDS_WITHIN && self.is_its_clients_only() && request.may_write()) {
            return Gate::Open;
        }
        let caller = self.caller(backend.source());
        let has_crossed = backend.moves(|moves, now| {
            let missed = &mut moves.missed_replies;
            missed.has_any(caller, 0, now) && missed.take(caller, digest(&request.commands()), 0, now)
        });
        if has_crossed { Gate::SendAway(Bytes::from_static(CROSSED)) } else { Gate::Open }
    }

    /// Whether its refusal must wait, since it may be resending a write whose first connection's end has yet to be read.
    pub(super) fn awaits_other_ends(&self, now: Time) -> bool {
        let is_early = self.dismissal.is_some_and(|(_, since)| now < since + TO_SEE_ENDS);
        is_early && self.has_stood_still && self.current_library().is_pooled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_was_serving_has_frozen() {
        let mut pulse = Pulse::default();
        assert!(!pulse.beat(Time::ZERO) && pulse.next_beat(false).is_none());
        assert!(!pulse.beat(10 * FREEZE) && pulse.next_beat(true) == Some(10 * FREEZE + BEAT));
        assert!(!pulse.has_frozen_within(BEAT, 10 * FREEZE) && pulse.has_frozen_within(FREEZE, 10 * FREEZE));
        assert!(pulse.beat(11 * FREEZE) && !pulse.beat(11 * FREEZE + BEAT));
        let is_older = |waited| pulse.has_frozen_within(waited, 11 * FREEZE + BEAT);
        assert_eq!([BEAT / 2, BEAT].map(is_older), [false, true]);
    }
}
