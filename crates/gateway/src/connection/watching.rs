//! What a watch changes at the gate.

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Server};

use super::departure::State;
use super::redirecting::RELOAD;
use super::verdict::Gate;
use super::{Backend, Connection, Socket};
use crate::moves::Refusal;

const MOVING: &[u8] =
    b"-UNCERTAIN not run: this client is being moved to another gateway, which no watch can follow; start again from WATCH\r\n";
const MAY_BE_RESENT: &[u8] =
    b"-UNCERTAIN this client may have left a watch on another connection, where this transaction may have run; it was not run here\r\n";
const LEFT_BEHIND: &[u8] =
    b"-UNCERTAIN not run: this client may have left a watch on another connection; start the transaction again, from its WATCH if it had one\r\n";

impl<S: Socket> Connection<S> {
    /// While redis-rs reconnects to its gateway it sends to any other node, and then goes back.
    fn is_a_stopgap(&self, backend: &mut impl Backend) -> bool {
        self.current_library().resends_in_any_order
            && self.follows_redirects()
            && !self.has_run_requests()
            && {
                let (viewer, source) = (backend.viewer(&self.session), backend.source());
                // Its own map may still have this gateway as the standby. After one refusal it has loaded another.
                let may_have_an_old_map = !self.watching.is_elsewhere
                    && self.input.is_empty()
                    && backend.moves(|moves, now| !moves.predecessors(source, now).is_empty());
                let map = backend.front(viewer).topology();
                may_have_an_old_map || map.ranges.iter().all(|range| range.primary != map.myself)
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
        if let Some(gate) = self.gate_known_resend(backend) {
            return gate;
        }
        let begins_a_send = std::mem::take(&mut self.watching.began_a_send) || begins_a_send;
        if request.is_transaction() && !self.has_inquired(request, backend) {
            self.watching.began_a_send = begins_a_send;
            return Gate::Wait;
        }
        let left_behind = Gate::SendAway(Bytes::from_static(LEFT_BEHIND));
        if let Some(reply) = request.local_reply() {
            return if self.check_for_lost_watches(request, backend, now).is_err() {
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
                } else if request.is_transaction()
                    && let Err(refusal) = self.check_for_lost_watches(request, backend, now)
                {
                    return match refusal {
                        Refusal::NotRun => left_behind,
                        Refusal::MayHaveRun => Gate::SendAway(Bytes::from_static(MAY_BE_RESENT)),
                    };
                }
                return self.gate_resend(request, backend);
            }
            Gate::SendAway(_) if self.is_shut() && self.may_be_amid_a_pipeline(now) => {
                return self.refuse_rest_of_pipeline(now);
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
            gate => gate,
        }
    }
}
