//! Whether a request may start while its client is on the move, from this gateway or to it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::arrival::{Standing, digest};
use super::departure::{Departure, STREAM_AFTER, State, TO_SHORT_SEND, WHOLE_SEND_BYTES};
use super::orders::Stage;
use super::redirecting::OVERTAKEN;
use super::straying::Welcome;
use super::verdict::{Gate, redirect};
use super::{Backend, Connection};
use crate::block::SidePort;
use crate::moves::{DELIVER_WITHIN, Tie};

pub const CUT_OFF: &str =
    "UNCERTAIN not run: the gateway was sealed before its pipeline or transaction had arrived";
const OUT_OF_TURN: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: another gateway may still have earlier requests from this client\r\n";
const TOO_LATE: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: the gateway was sealed before this client had loaded its next map\r\n";
/// At this, redis-py loads a map and begins again.
pub const OLD_MAP: &[u8] =
    b"-CLUSTERDOWN this client has been moved to another gateway; load a new map before a scan\r\n";
const LOOKS: std::ops::Range<Duration> = Duration::from_millis(1)..Duration::from_millis(10);
/// The end of a client's patience, which is kept for a reply to reach it.
const TO_REPLY: Duration = Duration::from_millis(300);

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
        if self.closing.has_ended_its_stream() {
            return self.gate_after_end(backend, since);
        }
        self.note_spares(backend);
        self.send_held_notice();
        // It got a spread's order before it had logged in.
        self.departure
            .take_if(|it| !it.order.is_seal && self.session.is_proxied() && self.last_run.is_none());
        // It changes nothing, and clients don't follow its redirect.
        if request.is_scan() {
            return self.gate_scan(request);
        }
        let may_wait = |this: &Self| now < this.end_of_wait(since);
        match self.standing(request, backend, now) {
            Standing::Pilot => {
                if !matches!(self.welcome, Welcome::Resident) {
                    self.welcome = Welcome::Guest(now);
                }
                self.check_tickets(request, false, backend, now)
            }
            Standing::Behind if may_wait(self) => Gate::Wait,
            // Only that makes it try for a map again.
            Standing::Unordered if self.stopovers_end(now).is_none() => Gate::Close,
            Standing::Behind | Standing::Overdue | Standing::Unordered => {
                self.stop_waiting();
                self.forfeit_ticket(request, backend, now);
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OUT_OF_TURN))
            }
            Standing::Clear => {
                let Some(mut departure) = self.departure.take() else {
                    let stray = self
                        .gate_stray(request, backend, since, now)
                        .or(self.holds_redirects().then_some(Gate::Wait))
                        .or_else(|| {
                            let is_held = self.closing.holds_later_requests(now);
                            let refusal = || Gate::SendAway(Bytes::from_static(OUT_OF_TURN));
                            is_held.then(|| if may_wait(self) { Gate::Wait } else { refusal() })
                        });
                    return stray
                        .unwrap_or_else(|| self.check_tickets(request, may_wait(self), backend, now));
                };
                let gate =
                    self.gate_out(&mut departure, request, (begins_a_send, may_wait(self)), backend, now);
                if matches!(gate, Gate::SendAway(_) | Gate::Redirect(_)) && self.current_library().is_pooled {
                    self.send_notice(&mut departure, now);
                }
                self.departure = Some(departure);
                self.send_held_notice();
                match gate {
                    Gate::Open => self.check_tickets(request, may_wait(self), backend, now),
                    gate => gate,
                }
            }
        }
    }

    /// By when a request that came at `since` must be answered.
    pub(super) fn end_of_wait(&self, since: Time) -> Time {
        since + self.current_library().longest_wait_in_a_move() - TO_REPLY
    }

    /// The same for one that waits for members to return.
    pub(super) fn end_of_patience(&self, since: Time) -> Time {
        since + self.current_library().patience.usual - TO_REPLY
    }

    fn gate_out(
        &self,
        departure: &mut Departure,
        request: &Request,
        (begins_a_send, may_wait): (bool, bool),
        backend: &mut impl Backend,
        now: Time,
    ) -> Gate {
        // Its other callers still wait for their replies, so this send has none of their pipelines.
        if matches!(departure.state, State::Draining(since) if now >= since + STREAM_AFTER)
            && self.last_read_bytes <= WHOLE_SEND_BYTES
            && self.may_be_a_stream()
            && begins_a_send
            // A pilot of one request needs no fence.
            && (self.input.is_empty() || !self.library.stops_over)
            && !self.session.is_watching()
        {
            (departure.state, departure.is_a_stream) = (State::Sealed, true);
        }
        if begins_a_send && self.had_better_await_a_lone_pilot(departure, now) {
            departure.drain_again(now);
        }
        if matches!(departure.state, State::Serving | State::Draining(_))
            && self.may_be_a_pools_read_at_a_standby(request)
        {
            departure.state = State::Sealed;
        }
        if departure.state == State::Sealed {
            let is_due = departure.order.stage >= Stage::Redirect
                || departure.is_redirected
                || (departure.is_a_stream || self.is_its_clients_only()) && self.may_send_a_pilot(departure)
                || !Guard::RedirectAfterAllSeals.holds();
            let sends_a_pilot = self.may_send_a_pilot(departure) && may_wait;
            departure.pilot.end.get_or_insert(self.bytes_read);
            let is_too_early = !self.replies.awaits_none()
                || self.pilot_awaits_a_follower(departure) && now < self.last_read + TO_SHORT_SEND;
            if may_wait && !is_due || sends_a_pilot && is_too_early {
                return Gate::Wait;
            } else if sends_a_pilot {
                let stops_over = self.is_to_stop_over(departure.order, backend);
                departure.pilot.is_a_lone_watch =
                    stops_over && request.is_watch() && self.has_no_backlog() && !departure.is_a_stream;
                if stops_over && !departure.pilot.is_a_lone_watch {
                    let caller = self.caller(backend.source());
                    departure.pilot.series =
                        backend.moves(|moves, now| moves.pilots.begin_series(caller, digest(request), now));
                    if departure.pilot.series.is_none() {
                        return Gate::Wait;
                    }
                }
                departure.state = State::Piloting;
            }
            departure.is_redirected = true;
        }
        if departure.state == State::Piloting
            && let Some(gate) = self.gate_behind_pilot(departure, request, backend, now)
        {
            return gate;
        }
        // No new call can pass for one of its redirected requests, so their tickets keep the order by themselves.
        let needs_only_tickets = departure.pilot.sent.is_none()
            && !(request.is_watch() || request.is_transaction())
            && departure.order.to.is_some_and(|to| self.resends_at_the_unlisted_port(to, backend));
        match departure.state {
            // Its client has two primaries for now, and may have sent an earlier one to the other.
            State::Following | State::Draining(_)
                if departure.is_redirected
                    && request.may_go_to_any_node()
                    && !self.library.resends_in_any_order =>
            {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OVERTAKEN))
            }
            State::Serving | State::Following | State::Draining(_) if self.is_a_scaled_read(request) => {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OVERTAKEN))
            }
            State::Serving | State::Following | State::Draining(_) => Gate::Open,
            State::Sealed if departure.is_behind_first_redirects() && may_wait => Gate::Wait,
            State::Sealed
                if departure.is_behind_first_redirects()
                    || self.is_loading_a_map(departure) && !needs_only_tickets =>
            {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(TOO_LATE))
            }
            State::Refusing(_) => {
                backend.metrics().cluster_down += 1;
                Gate::Refuse
            }
            State::Piloting | State::Sealed => {
                let is_unheard = departure.pilot.late.is_some()
                    && (now >= self.last_read + DELIVER_WITHIN || departure.unpiloted > 0);
                if !self.is_late_pilot_expected(departure, request, backend) && !is_unheard {
                    backend.metrics().cluster_down += u64::from(!may_wait);
                    return if may_wait { Gate::Wait } else { Gate::SendAway(Bytes::from_static(TOO_LATE)) };
                }
                departure.unpiloted += 1;
                match departure.order.to.filter(|_| self.follows_redirects()) {
                    Some(to) if self.is_redis_py() => self.redirect_redis_py(departure, request, to, backend),
                    // The rest of a pipeline must get the same redirect as its pilot.
                    to => redirect(departure, to.map(|to| departure.pilot.port_at(to)), backend),
                }
            }
        }
    }

    /// redis-py adds the node to its map, and must not then scan or count any key twice.
    fn redirect_redis_py(
        &self,
        departure: &Departure,
        request: &Request,
        to: SocketAddr,
        backend: &mut impl Backend,
    ) -> Gate {
        let to = match (self.takes_notices(), backend.has_side_ports(to)) {
            // The notice that came first has it load the map with this node.
            (true, true) => {
                SidePort::listed().find(|side| side.slots().contains(&request.slot())).map(|side| side.at(to))
            }
            (true, false) => Some(to),
            (false, true) => Some(SidePort::UNLISTED.at(to)),
            (false, false) => return Gate::Close,
        };
        redirect(departure, to, backend)
    }

    pub(super) fn is_redis_py(&self) -> bool {
        self.follows_redirects() && self.session.library().is_some_and(|name| name.starts_with(b"redis-py"))
    }

    /// Until it has loaded a map, ioredis lists a redirect's node as a second master. redis-rs scans only one.
    fn has_two_masters(&self) -> bool {
        self.is_a_cluster_library()
            && !(self.library.times_out || self.library.resends_in_any_order)
            && self.departure.as_ref().is_some_and(|it| it.is_redirected)
    }

    /// Whether its client may add up the counts of two gateways.
    pub(super) fn may_count_twice(&self, backend: &mut impl Backend) -> bool {
        // At a notice, node-redis sends the successor what it had queued for the old gateway.
        let source = backend.source();
        let mut is_arriving = || {
            let ties = backend.moves(|moves, now| moves.sources(source, false, now));
            ties.values().any(|tie| *tie != Tie::Serving)
        };
        let has_a_notice = self.departure.as_ref().is_some_and(|it| it.notified_at.is_some());
        self.has_two_masters()
            || self.takes_notices() && !self.library.is_pooled && (has_a_notice || is_arriving())
    }

    fn gate_scan(&self, page: &Request) -> Gate {
        // Its next map may lack this gateway, or it may have both this and its successor for a moment.
        let is_moving =
            self.takes_notices() && self.departure.as_ref().is_some_and(|it| it.has_another_map());
        let has_a_mixed_map = self.current_library().may_split_a_pipeline && is_moving
            || self.is_redis_py() && self.side_port == Some(SidePort::UNLISTED)
            || self.is_stopping_over();
        match (has_a_mixed_map || self.has_two_masters()) && page.begins_a_scan() {
            true => Gate::SendAway(Bytes::from_static(OLD_MAP)),
            false => Gate::Open,
        }
    }

    pub(super) fn defer(&mut self, request: Request, since: Time, now: Time) {
        self.hold.note(since);
        let until = now + (now.saturating_sub(since) / 8).clamp(LOOKS.start, LOOKS.end);
        self.deferred = Some(Box::new(Deferred { request, since, until: Some(until) }));
    }

    /// Returns when to look again.
    pub(super) fn review_deferred(&mut self, now: Time) -> Option<Time> {
        let deferred = self.deferred.as_mut()?;
        deferred.until.take_if(|until| *until <= now);
        deferred.until
    }
}
