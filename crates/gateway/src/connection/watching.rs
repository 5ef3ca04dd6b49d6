//! What a watch changes at the gate.

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Server};

use super::departure::State;
use super::verdict::Gate;
use super::{Backend, Connection};

const MOVING: &[u8] =
    b"-UNCERTAIN not run: this client is being moved to another gateway, which no watch can follow; start again from WATCH\r\n";
const LEFT_BEHIND: &[u8] =
    b"-UNCERTAIN not run: this client may have left a watch at another gateway; start the transaction again, from its WATCH if it had one\r\n";
/// redis-rs follows `MOVED` on a connection that it drops when its next map has loaded. After this it loads the map first.
const RELOAD: &[u8] = b"-READONLY not run: another gateway is to serve this client; load a new map\r\n";

impl<S> Connection<S> {
    /// While redis-rs reconnects to its gateway it sends to any other node, and then goes back.
    fn is_a_stopgap(&self, backend: &mut impl Backend) -> bool {
        self.current_library().resends_in_any_order
            && self.follows_redirects()
            && !self.has_run_requests()
            && {
                let viewer = backend.viewer(&self.session);
                let map = backend.front(viewer).topology();
                map.ranges.iter().all(|range| range.primary != map.myself)
            }
    }

    /// [`Self::gate`], with what a watch changes.
    pub(super) fn decide(
        &mut self,
        request: &Request,
        begins_a_send: bool,
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Gate {
        let begins_a_send = std::mem::take(&mut self.watching.began_a_send) || begins_a_send;
        if request.is_transaction() && !self.has_inquired(request, backend) {
            self.watching.began_a_send = begins_a_send;
            return Gate::Wait;
        }
        let left_behind = Gate::SendAway(Bytes::from_static(LEFT_BEHIND));
        if let Some(reply) = request.local_reply() {
            return if self.may_have_lost_a_watch(request, backend) {
                left_behind
            } else {
                Gate::SendAway(reply)
            };
        }
        let gate = self.gate_watcher(request, begins_a_send, backend, since, now);
        let is_redirect =
            matches!(&gate, Gate::Redirect(_)) || matches!(&gate, Gate::SendAway(it) if it == RELOAD);
        match &gate {
            Gate::Open => {
                self.watching.is_elsewhere = false;
                if request.is_watch() && self.is_stopping_over() {
                    return Gate::SendAway(Bytes::from_static(MOVING));
                } else if request.is_watch() {
                    self.begin_watch(request.slot(), backend, now);
                } else if request.is_transaction() && self.may_have_lost_a_watch(request, backend) {
                    return left_behind;
                }
                return self.gate_resend(request, backend, since);
            }
            _ if is_redirect && request.is_watch() => {
                self.session.take_back(request);
                self.watching.is_elsewhere = true;
            }
            // It may follow on another connection than its `WATCH` did.
            Gate::SendAway(_) | Gate::Redirect(_) if request.is_transaction() => {
                let was_elsewhere = std::mem::take(&mut self.watching.is_elsewhere);
                if was_elsewhere && is_redirect {
                    return left_behind;
                }
            }
            _ => {}
        }
        gate
    }

    fn gate_watcher(
        &mut self,
        request: &Request,
        begins_a_send: bool,
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Gate {
        if request.is_watch() && self.is_a_stopgap(backend) {
            // It would send the rest of a pipeline again too.
            return Gate::SendAway(Bytes::from_static(if self.input.is_empty() { RELOAD } else { MOVING }));
        }
        let can_be_cut = self.departure.is_some() && begins_a_send && self.may_be_a_stream();
        let Some(departure) = self.departure.as_mut().filter(|_| self.session.is_watching()) else {
            return self.gate(request, begins_a_send, backend, since, now);
        };
        // As a pilot, it must go where its client is going to stay.
        if request.is_watch() {
            departure.order.detour = departure.order.to;
        }
        // Only its watch kept it from being sealed in time, and it may never fall silent.
        if departure.state == State::Refusing && can_be_cut {
            departure.state = State::Sealed;
            self.replies.release_refusal();
        }
        let is_on_its_way = departure.is_redirected;
        match self.gate(request, begins_a_send, backend, since, now) {
            Gate::Open if request.is_watch() && is_on_its_way => Gate::SendAway(Bytes::from_static(MOVING)),
            Gate::SendAway(reply)
                if request.is_watch()
                    && self.library.resends_in_any_order
                    && reply.starts_with(b"-MOVED") =>
            {
                Gate::SendAway(Bytes::from_static(RELOAD))
            }
            gate => gate,
        }
    }
}
