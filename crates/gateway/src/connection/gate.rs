//! Whether a request may start while its client is being handed over, from this gateway or to it.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::{Operation, Outcome};
use ebb_resp::Request;

use super::departure::{Stage, State};
use super::{Backend, Connection};

pub const CUT_OFF: &str =
    "UNCERTAIN not run: the gateway was sealed before its pipeline or transaction had arrived";
const NO_SUCCESSOR: &[u8] =
    b"-UNCERTAIN not run: this gateway's host is retired or in maintenance; `ebb endpoint` names another\r\n";
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The end of a client's patience, which is kept for a redirect to reach it, or for its request to run.
const TO_REDIRECT: Duration = Duration::from_millis(300);
const TO_RUN: Duration = Duration::from_millis(1500);

pub enum Gate {
    Open,
    Wait,
    Refuse,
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
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Gate {
        // It changes nothing, and clients don't follow its redirect.
        if request.is_scan() {
            return Gate::Open;
        }
        let patience_ends = since + self.library.patience.usual;
        let follows_redirects = self.follows_redirects();
        match self.departure.as_deref_mut() {
            Some(departure) if departure.state == State::Refusing => {
                backend.metrics().cluster_down += 1;
                Gate::Refuse
            }
            Some(departure) if departure.state == State::Sealed => {
                let is_due =
                    departure.order.stage >= Stage::Redirect || !Guard::RedirectAfterAllSeals.holds();
                departure.is_redirected |= is_due || now + TO_REDIRECT >= patience_ends;
                if !departure.is_redirected {
                    return Gate::Wait;
                }
                let Some(to) = departure.order.to.filter(|_| follows_redirects) else {
                    backend.metrics().cluster_down += 1;
                    return Gate::SendAway(Bytes::from_static(NO_SUCCESSOR));
                };
                backend.metrics().moved += 1;
                let mut reply = BytesMut::new();
                ebb_resp::encode(
                    &Outcome::Moved { slot: request.slot(), to },
                    request.protocol(),
                    &mut reply,
                );
                Gate::SendAway(reply.freeze())
            }
            Some(_) => Gate::Open,
            None => {
                let may_overtake = !self.has_run_requests() && self.takes_notices() && backend.is_awaited();
                let waits = may_overtake && now + TO_RUN < patience_ends && Guard::SuccessorWaits.holds();
                if waits { Gate::Wait } else { Gate::Open }
            }
        }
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
}
