//! Whether a request may start while its client is being handed over, from this gateway or to it.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::departure::{Asks, Departure, STREAM_AFTER, Stage, State};
use super::{Backend, Connection};

pub const CUT_OFF: &str =
    "UNCERTAIN not run: the gateway was sealed before its pipeline or transaction had arrived";
const NO_SUCCESSOR: &[u8] =
    b"-UNCERTAIN not run: this gateway's host is retired or in maintenance; `ebb endpoint` names another\r\n";
/// Less than any segment, so the network has not cut it from something longer.
const WHOLE_SEND_BYTES: usize = 512;
const TO_CONNECT: Duration = Duration::from_millis(200);
const TO_FOLLOW_ASKS: Duration = Duration::from_millis(100);
const ASKS_AT_ONCE: u64 = 12;
/// A stream that is faster than that would never be caught up with.
const LONGEST_PACING: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The end of a client's patience, which is kept for a redirect to reach it, or for its request to run.
const TO_REDIRECT: Duration = Duration::from_millis(300);
const TO_RUN: Duration = Duration::from_millis(1500);

pub enum Gate {
    Open,
    Wait,
    Refuse,
    Close,
    SendAway(Bytes),
}

/// A request that was parsed and must wait. Nothing after it is parsed meanwhile.
pub struct Deferred {
    pub request: Request,
    pub since: Time,
    /// When to try it again. `None` once that is due.
    pub until: Option<Time>,
}

impl<S> Connection<S> {
    /// For a request that came at `since`.
    pub(super) fn gate(
        &mut self,
        request: &Request,
        begins_a_send: bool,
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Gate {
        // It changes nothing, and clients don't follow its redirect.
        if request.is_scan() {
            // One that comes back after the hand-over may just have read its notice, and so have a map without this
            // gateway. It couldn't ask for the second page, but it asks its successor for the first if that fails.
            let is_latecomer = self
                .departure
                .as_ref()
                .is_some_and(|it| it.state == State::Sealed && it.ordered_at <= self.opened);
            let closes =
                is_latecomer && request.begins_a_scan() && self.takes_notices() && !self.has_run_requests();
            return if closes { Gate::Close } else { Gate::Open };
        }
        let patience_ends = since + self.library.patience.usual;
        let Some(mut departure) = self.departure.take() else {
            let may_overtake = !self.has_run_requests() && self.takes_notices() && backend.is_awaited();
            let waits = may_overtake && now + TO_RUN < patience_ends && Guard::SuccessorWaits.holds();
            return if waits { Gate::Wait } else { Gate::Open };
        };
        let is_short_send = self.last_read_bytes <= WHOLE_SEND_BYTES && self.may_be_a_stream();
        // Its other callers still wait for their replies, so this send has none of their pipelines.
        if matches!(departure.state, State::Draining(since) if now >= since + STREAM_AFTER)
            && is_short_send
            && begins_a_send
        {
            departure.state = State::Sealed;
        }
        if (departure.state, departure.asks) == (State::Sealed, Asks::Undecided) {
            departure.asks = if is_short_send { Asks::Due { end: self.bytes_read } } else { Asks::Needless };
        }
        let gate = match departure.state {
            State::Serving | State::Draining(_) => Gate::Open,
            State::Refusing => {
                backend.metrics().cluster_down += 1;
                Gate::Refuse
            }
            State::Sealed => match (self.redirect(&mut departure, patience_ends, now), departure.order.to) {
                (None, _) => Gate::Wait,
                (Some(kind), Some(to)) if self.follows_redirects() => {
                    backend.metrics().moved += 1;
                    Gate::SendAway(format!("-{kind} {} {}:{}\r\n", request.slot(), to.ip(), to.port()).into())
                }
                (Some(_), _) => {
                    backend.metrics().cluster_down += 1;
                    Gate::SendAway(Bytes::from_static(NO_SUCCESSOR))
                }
            },
        };
        self.departure = Some(departure);
        gate
    }

    pub(super) fn defer(&mut self, request: Request, since: Time, now: Time) {
        self.hold.note(since);
        self.deferred = Some(Box::new(Deferred { request, since, until: Some(now + LOOK_EVERY) }));
    }

    /// Returns when to look again.
    pub(super) fn review_deferred(&mut self, now: Time) -> Option<Time> {
        let deferred = self.deferred.as_mut()?;
        deferred.until.take_if(|until| *until <= now);
        deferred.until
    }

    /// The redirect that a sealed connection's request gets now, if any.
    fn redirect(&self, departure: &mut Departure, patience_ends: Time, now: Time) -> Option<&'static str> {
        let is_due = departure.order.stage >= Stage::Redirect || !Guard::RedirectAfterAllSeals.holds();
        if !departure.is_redirected && now + TO_REDIRECT < patience_ends {
            match departure.asks {
                _ if !is_due => return None,
                Asks::Due { end } if self.bytes_read > end || self.is_readable => {
                    departure.asks = Asks::Sending { since: now, next_at: now + TO_CONNECT, count: 0 };
                    return Some("ASK");
                }
                Asks::Sending { next_at, .. } if now < next_at => return None,
                Asks::Sending { since, count, .. } => {
                    let pauses = (count + 1) % ASKS_AT_ONCE == 0 && now < since + LONGEST_PACING;
                    let next_at = if pauses { now + LOOK_EVERY } else { now };
                    departure.asks = match self.has_no_backlog() && !self.is_readable {
                        true => Asks::Sent(now),
                        false => Asks::Sending { since, next_at, count: count + 1 },
                    };
                    return Some("ASK");
                }
                Asks::Sent(at) if now < at + TO_FOLLOW_ASKS => return None,
                _ => {}
            }
        }
        departure.is_redirected = true;
        Some("MOVED")
    }
}
