//! What a watch changes at the gate.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Server, Step};
use serde::{Deserialize, Serialize};

use super::arrival::digest;
use super::departure::State;
use super::redirecting::RELOAD;
use super::verdict::Gate;
use super::{Backend, Connection, Socket};

pub const LEFT_BEHIND: &[u8] =
    b"-UNCERTAIN not run: this client may have left a watch on another connection; start the transaction again, from its WATCH if it had one\r\n";
const MOVING: &[u8] =
    b"-UNCERTAIN not run: this client is being moved to another gateway, which no watch can follow; start again from WATCH\r\n";

/// The `WATCH` commands that were redirected since the connection's last transaction. Its client may have followed them, and
/// may send anything here later, so they don't abort a transaction as failed ones do. They get it an error that says why.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RedirectedWatches {
    /// By their slots, each with its digest unless there were several.
    by_slot: BTreeMap<u16, Option<u64>>,
    is_in_a_transaction: bool,
}

impl RedirectedWatches {
    fn add(&mut self, watch: &Request) {
        let digest = digest(watch);
        self.by_slot.entry(watch.slot()).or_insert(Some(digest)).take_if(|other| *other != digest);
    }

    /// Its client may have sent it here again.
    fn remove(&mut self, watch: &Request) {
        if self.by_slot.get(&watch.slot()).is_some_and(|it| *it == Some(digest(watch))) {
            self.by_slot.remove(&watch.slot());
        }
    }

    /// Returns whether the transaction may depend on any.
    fn end(&mut self, transaction: &Request) -> bool {
        let by_slot = std::mem::take(&mut self.by_slot);
        slot_of(transaction).map_or(!by_slot.is_empty(), |slot| by_slot.contains_key(&slot))
    }
}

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

    /// Due after each command is parsed. Those that the gateway answers itself can end watches too.
    pub(super) fn end_redirected_watches(&mut self, step: Option<&Step>) {
        let (redirected, is_in_one) = (&mut self.watching.redirected, self.session.is_in_a_transaction());
        let was_in_one = std::mem::replace(&mut redirected.is_in_a_transaction, is_in_one);
        if !redirected.by_slot.is_empty()
            && !is_in_one
            && matches!(step, Some(Step::Reply(_)))
            && (was_in_one || matches!(self.session.last_command(), Some("unwatch" | "reset")))
        {
            redirected.by_slot.clear();
        }
    }

    /// [`Self::gate`], with what a watch changes.
    pub(super) fn decide(
        &mut self,
        request: &mut Request,
        begins_a_send: bool,
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Gate {
        let begins_a_send = std::mem::take(&mut self.watching.began_a_send) || begins_a_send;
        if self.first_tries.is_some()
            || request.is_transaction() && !self.has_inquired(request, backend, since)
        {
            self.watching.began_a_send = begins_a_send;
            return Gate::Wait;
        }
        if request.is_transaction() && self.watching.redirected.end(request) {
            self.watching.is_elsewhere = false;
            return Gate::SendAway(Bytes::from_static(LEFT_BEHIND));
        } else if let Some(reply) = request.local_reply() {
            return Gate::SendAway(self.check_for_lost_watches(request, backend, now).err().unwrap_or(reply));
        }
        let gate = self.gate_watcher(request, begins_a_send, backend, since, now);
        let is_redirect =
            matches!(&gate, Gate::Redirect(_)) || matches!(&gate, Gate::SendAway(it) if it == RELOAD);
        match &gate {
            Gate::Open => return self.start(request, backend, since, now),
            Gate::SendAway(_) if self.is_shut() && self.may_be_amid_a_pipeline(now) => {
                return self.refuse_rest_of_pipeline(now);
            }
            _ if is_redirect && request.is_watch() => {
                self.session.take_back(request);
                self.watching.redirected.add(request);
                self.watching.is_elsewhere = true;
            }
            Gate::SendAway(_) | Gate::Redirect(_) if request.is_transaction() => {
                self.watching.is_elsewhere = false
            }
            _ => {}
        }
        gate
    }

    /// For a request that has passed the gate.
    fn start(&mut self, request: &mut Request, backend: &mut impl Backend, since: Time, now: Time) -> Gate {
        self.watching.is_elsewhere = false;
        if request.is_watch() && self.is_stopping_over() {
            return Gate::SendAway(Bytes::from_static(MOVING));
        } else if request.is_watch() {
            self.watching.redirected.remove(request);
            self.begin_watch(request.slot(), backend, since, now);
        }
        let left = if request.is_transaction() {
            self.check_for_lost_watches(request, backend, now)
        } else {
            Ok(BTreeSet::new())
        };
        let gate = match &left {
            Ok(_) => self.gate_resend(request, backend, now),
            Err(error) => Gate::SendAway(error.clone()),
        };
        if let (Gate::Open, Ok(left)) = (&gate, left) {
            self.take_watches_over(request, left);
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
        if departure.is_refusing() && can_be_cut {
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

pub(super) fn slot_of(transaction: &Request) -> Option<u16> {
    (!transaction.has_no_key()).then(|| transaction.slot())
}
