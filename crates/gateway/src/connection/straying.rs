//! Keeps a client from using two gateways at once.
//!
//! Some libraries send a lost node's commands to any that they know. So a gateway that isn't the client's own first asks that one
//! whether it serves the client. If it does, each request is [redirected](super::redirecting) there.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::redirecting::{OVERTAKEN, Target};
use super::verdict::Gate;
use super::{Backend, Connection, shares_replicas};
use crate::block::SidePort;
use crate::moves::{Answer, Application, DELIVER_WITHIN, Moves};
use crate::ranking::Source;

#[derive(Default)]
pub(super) enum Welcome {
    #[default]
    Unknown,
    Asking(SocketAddr, Answer),
    /// Its client belonged here when it came, and stays until it is handed over.
    Resident,
    /// Its client's own gateway doesn't serve it, or is silent. With its last request.
    Guest(Time),
}

/// A guest that has been silent for this long may have gone back.
const STAY: Duration = Duration::from_secs(10);

impl<S> Connection<S> {
    /// For one that comes from an earlier process. Release 0.4.0 showed clients replicas to read from, and kept no note of
    /// `READONLY`. Such a connection outlives any upgrade, and only a write shows that a connection isn't one.
    pub(super) fn inherit_welcome(&mut self) {
        self.is_an_inherited_reader = !self.has_sent_a_write;
        self.welcome = if self.has_sent_a_write { Welcome::Resident } else { Welcome::Unknown };
    }

    /// Its client has another primary, and may be choosing a node at random for each call.
    pub(super) fn may_have_scattered_calls(&self) -> bool {
        matches!(self.welcome, Welcome::Asking(..)) || self.is_to_a_spare()
    }

    /// Due when the gateway answers a command itself. redis-rs pings each node of a map that it has just loaded.
    pub(super) fn note_hints(&mut self, backend: &mut impl Backend) {
        let source = backend.source();
        if self.session.last_command() == Some("readonly") {
            backend.moves(|moves, _| self.note_replica_reader(source, moves));
        }
        if self.session.last_command() == Some("info") {
            self.note_spares(backend);
        }
        if self.session.last_command() == Some("ping") && self.current_library().resends_in_any_order {
            self.was_pinged_as_a_spare = backend.moves(|moves, _| moves.home_elsewhere(source).is_some());
        }
    }

    /// Due after `READONLY`, and after [`Self::restore`]. Its client loads maps over another connection.
    pub fn note_replica_reader(&mut self, source: Source, moves: &mut Moves) {
        let is_one = self.session.reads_from_replicas() && shares_replicas(&self.session);
        self.replica_reader = is_one.then(|| moves.add_replica_reader(source));
        if self.has_sent_a_write {
            moves.tickets.recent.note_writer(self.caller(source).hash(), Time::ZERO);
        }
    }

    /// ioredis says `READONLY` only to what it takes for a replica.
    fn is_to_a_spare(&self) -> bool {
        self.was_pinged_as_a_spare
            || self.session.reads_from_replicas()
                && !self.has_run_requests()
                && self.current_library().stops_over
    }

    /// With `scaleReads`, ioredis reads from the replicas that it is shown in a move, in no order with its writes.
    pub(super) fn is_a_scaled_read(&self, request: &Request) -> bool {
        self.is_a_read_at_a_spare(request) && !self.is_stopping_over()
    }

    fn is_a_read_at_a_spare(&self, request: &Request) -> bool {
        self.session.reads_from_replicas()
            && self.current_library().stops_over
            && self.follows_redirects()
            && !request.may_write()
    }

    /// Its client may have a map of release 0.4.0, and have sent the write before it to another gateway. Or it may have
    /// stayed here with all its connections. A hand-over suits both, and the read must not run before that.
    pub(super) fn may_be_a_pools_read_at_a_standby(&self, request: &Request) -> bool {
        let is_a_reader = self.is_an_inherited_reader || self.session.reads_from_replicas();
        let is_unwelcomed = matches!(self.welcome, Welcome::Unknown | Welcome::Asking(..));
        // Every map has replicas for that slot.
        let is_by_any_map = self.session.reads_from_replicas() && request.slot() == 0;
        self.current_library().is_pooled
            && is_a_reader
            && is_unwelcomed
            && !(is_by_any_map || self.has_sent_a_write || request.may_write())
    }

    /// `None` if it may be served here.
    pub(super) fn gate_stray(
        &mut self,
        request: &Request,
        backend: &mut impl Backend,
        since: Time,
        now: Time,
    ) -> Option<Gate> {
        // If `READONLY` went ahead of the pilot, no other ends the stopover, but the main port stops waiting for it.
        if self.is_a_scaled_read(request)
            || self.is_a_read_at_a_spare(request) && self.stopover.has_run_out(now)
        {
            let source = backend.source();
            let (home, myself) = backend.moves(|moves, _| (moves.home_elsewhere(source), moves.myself));
            if let Some(gateway) = home.or(self.side_port.map(|_| myself)) {
                let since = since.saturating_sub(DELIVER_WITHIN);
                return Some(Gate::Redirect(Target { gateway, node: gateway, since }));
            }
        }
        match &mut self.welcome {
            Welcome::Resident => return None,
            Welcome::Guest(at) if now < *at + STAY || !self.replies.awaits_none() => {
                *at = now;
                return None;
            }
            _ => {}
        }
        let caller = self.caller(backend.source());
        let is_redirected = matches!(self.welcome, Welcome::Asking(..)) && !self.library.is_pooled;
        if self.is_an_inherited_reader && request.may_write() && !is_redirected {
            self.welcome = Welcome::Resident;
            return None;
        }
        // Only that slot has replicas in its map.
        let may_be_for_a_replica = self.session.reads_from_replicas()
            && (request.slot() == 0 || self.replica_reader.is_some())
            && !request.may_write();
        let (may_be_scattered, library) = (
            self.is_an_inherited_reader
                || self.may_be_a_pools_read_at_a_standby(request)
                || may_be_for_a_replica
                || self.is_to_a_spare(),
            self.current_library(),
        );
        // A pool closes its other connections at a redirect, and sends their writes again.
        let keeps_to_its_map = (library.is_pooled || library.has_no_standby) && !may_be_scattered;
        let is_exempt = keeps_to_its_map || !self.is_a_cluster_library();
        let home =
            if is_exempt { None } else { backend.moves(|moves, _| moves.home_elsewhere(caller.source)) };
        let Some(gateway) = home else {
            self.welcome = Welcome::Resident;
            return None;
        };
        let answer = match &self.welcome {
            Welcome::Asking(asked, answer) if *asked == gateway => answer.get(),
            _ => {
                let question = Application { may_be_scattered, ..Application::question(caller) };
                self.welcome = Welcome::Asking(
                    gateway,
                    backend.moves(|moves, now| moves.applications.make(gateway, question, now)),
                );
                None
            }
        };
        match answer {
            // A redirect would have a pool that writes here close those connections, and send their writes again.
            Some(is_served)
                if is_served == &[true]
                    && self.may_be_a_pools_read_at_a_standby(request)
                    && backend.moves(|moves, now| moves.may_have_writers(caller, now)) =>
            {
                backend.moves(|moves, _| moves.ask_for_a_spread());
                let may_wait = now < self.end_of_wait(since);
                Some(if may_wait { Gate::Wait } else { Gate::SendAway(Bytes::from_static(OVERTAKEN)) })
            }
            Some(is_served) if is_served == &[true] => {
                // A node that redis-py doesn't know takes the place of the slot's replicas too.
                let is_unlisted = self.is_redis_py() && backend.has_side_ports(gateway);
                let node = if is_unlisted { SidePort::UNLISTED.at(gateway) } else { gateway };
                Some(Gate::Redirect(Target { gateway, node, since: since.saturating_sub(DELIVER_WITHIN) }))
            }
            None if now < since + DELIVER_WITHIN.min(self.current_library().patience.usual / 2) => {
                Some(Gate::Wait)
            }
            _ => {
                self.welcome = Welcome::Guest(now);
                None
            }
        }
    }
}
