//! One connection's part in seeing that [no move drops a watch](crate::moves) unnoticed.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Server};

use super::departure::State;
use super::verdict::Gate;
use super::{Backend, Connection};
use crate::moves::{Cleared, Moves, OpenWatch};
use crate::ranking::Source;

const MOVING: &[u8] =
    b"-UNCERTAIN not run: this client is being moved to another gateway, which no watch can follow; start again from WATCH\r\n";
const LEFT_BEHIND: &[u8] =
    b"-UNCERTAIN not run: this client may have left a watch at another gateway; start the transaction again, from its WATCH if it had one\r\n";
/// redis-rs follows `MOVED` on a connection that it drops when its next map has loaded. After this it loads the map first.
const RELOAD: &[u8] = b"-READONLY not run: another gateway is to serve this client; load a new map\r\n";

#[derive(Default)]
pub(super) struct Watching {
    /// By their slots.
    open: BTreeMap<u16, OpenWatch>,
    cleared: Cleared,
    /// The client has ended the connection in good order, as one does that has no more use for its watches.
    pub is_let_go: bool,
}

impl<S> Connection<S> {
    /// A pool keeps a watch's connection, and reports its loss.
    fn may_hide_a_lost_watch(&self) -> bool {
        (self.session.library().is_some() || self.session.logs_in_in_lower_case())
            && !self.current_library().is_pooled
    }

    fn begin_watch(&mut self, slot: u16, source: Source, moves: &mut Moves, now: Time) {
        let (caller, is_proxied) = (self.caller(source), self.session.is_proxied());
        self.watching.open.entry(slot).or_insert_with(|| moves.watches.begin(caller, slot, is_proxied, now));
        if self.departure.is_some() {
            moves.watches.hurry(now);
        }
    }

    /// Due after [`Self::restore`].
    pub fn restore_watches(&mut self, source: Source, moves: &mut Moves, now: Time) {
        let slots = Vec::from_iter(self.session.watched_slots().filter(|_| self.may_hide_a_lost_watch()));
        slots.into_iter().for_each(|slot| self.begin_watch(slot, source, moves, now));
    }

    /// Due before its socket is closed. Those that it returns are for the gateway's [`Moves`].
    pub fn take_cut_watches(&mut self) -> Vec<OpenWatch> {
        let Watching { open, is_let_go, .. } = std::mem::take(&mut self.watching);
        open.into_values().filter(|_| !is_let_go).collect()
    }

    /// Due after each command.
    pub(super) fn end_watches(&mut self, backend: &mut impl Backend) {
        if !self.watching.open.is_empty() && !self.session.is_watching() {
            let open = std::mem::take(&mut self.watching.open);
            backend.moves(|moves, now| open.into_values().for_each(|watch| moves.watches.end(watch, now)));
        }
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
        let gate = self.gate_watcher(request, begins_a_send, backend, since, now);
        let is_concerned = request.is_watch() || request.is_transaction();
        if !(is_concerned && matches!(gate, Gate::Open) && self.may_hide_a_lost_watch()) {
            return gate;
        } else if request.is_watch() && self.is_stopping_over() {
            return Gate::SendAway(Bytes::from_static(MOVING));
        }
        let (source, slot) = (backend.source(), request.slot());
        backend.moves(|moves, now| {
            if request.is_watch() {
                self.begin_watch(slot, source, moves, now);
            } else if moves.may_have_left_a_watch(self.caller(source), slot, &mut self.watching.cleared, now)
            {
                return Gate::SendAway(Bytes::from_static(LEFT_BEHIND));
            }
            Gate::Open
        })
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
