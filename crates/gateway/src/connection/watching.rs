//! Keeps a hand-over from parting a client from its watch.
//!
//! A watch belongs to its connection. A library that has one connection to each node changes it without telling its caller,
//! and the next gateway would run the transaction with no watch. So its caller gets an abort or an error first.

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_resp::{Request, Server};

use super::departure::State;
use super::gate::Gate;
use super::{Backend, Connection};

const MOVING: &[u8] =
    b"-UNCERTAIN not run: this client is being moved to another gateway, which no watch can follow; start again from WATCH\r\n";
/// redis-rs follows `MOVED` on a connection that it drops when its next map has loaded. After this it loads the map first.
const RELOAD: &[u8] = b"-READONLY not run: another gateway is to serve this client; load a new map\r\n";

impl<S> Connection<S> {
    /// Whether a redirect or a close would end a watch unnoticed. A pool keeps a watch's connection, and reports its loss.
    pub fn could_lose_a_watch(&self) -> bool {
        self.session.has_a_live_watch() && !self.library.is_pooled
    }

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
            Gate::SendAway(reply) if self.could_lose_a_watch() => {
                self.session.spoil_watches();
                Gate::SendAway(if reply.starts_with(b"-MOVED") { Bytes::from_static(MOVING) } else { reply })
            }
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
