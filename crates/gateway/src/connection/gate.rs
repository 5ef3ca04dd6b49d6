//! Whether a request may start while its client is on the move, from this gateway or to it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::arrival::{Standing, digest};
use super::departure::{Departure, Order, Pilot, STREAM_AFTER, Stage, State, WHOLE_SEND_BYTES};
use super::{Backend, Connection};
use crate::block::SidePort;
use crate::moves::{PilotIs, TO_FOLLOW_SURELY};

pub const CUT_OFF: &str =
    "UNCERTAIN not run: the gateway was sealed before its pipeline or transaction had arrived";
const NO_SUCCESSOR: &[u8] =
    b"-UNCERTAIN not run: this gateway's host is retired or in maintenance, or its network is failing; `ebb endpoint` names another\r\n";
const OUT_OF_TURN: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: another gateway may still have earlier requests from this client\r\n";
const TOO_LATE: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: the gateway was sealed before this client had loaded its next map\r\n";
/// At this, redis-py loads a map and begins again.
const OLD_MAP: &[u8] =
    b"-CLUSTERDOWN this client has been moved to another gateway; load a new map before a scan\r\n";
/// The network seldom cuts a pipeline between two requests, and hardly ever after so few.
pub const SHORT_PILOT: usize = 64;
/// For one letter. A longer send is several pilots in a row.
const LONGEST_PILOT: usize = 1 << 16;
/// A lone pilot that hasn't been sent again by then is part of a pipeline.
const TO_RESEND: Duration = Duration::from_millis(300);
/// A client that hasn't sent its pilot again by then may follow no redirects, or await more replies first.
const TO_FOLLOW: Duration = Duration::from_secs(1);
const LOOKS: std::ops::Range<Duration> = Duration::from_millis(1)..Duration::from_millis(10);
/// The end of a client's patience, which is kept for a reply to reach it.
const TO_REPLY: Duration = Duration::from_millis(300);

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
            return self.gate_scan(request);
        }
        let may_wait = |this: &Self| now + TO_REPLY < since + this.current_library().patience.usual;
        let is_being_sealed = self.departure.as_ref().is_some_and(|it| it.order.is_seal);
        match if is_being_sealed { Standing::Clear } else { self.standing(request, backend, now) } {
            Standing::Pilot => Gate::Open,
            Standing::Behind if may_wait(self) => Gate::Wait,
            Standing::Behind | Standing::Overdue => {
                self.stop_waiting();
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OUT_OF_TURN))
            }
            Standing::Clear => {
                let Some(mut departure) = self.departure.take() else { return Gate::Open };
                let gate =
                    self.gate_out(&mut departure, request, (begins_a_send, may_wait(self)), backend, now);
                if matches!(gate, Gate::SendAway(_)) && self.current_library().is_pooled {
                    self.send_notice(&mut departure, now);
                }
                self.departure = Some(departure);
                gate
            }
        }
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
            && !self.session.is_watching()
        {
            (departure.state, departure.is_a_stream) = (State::Sealed, true);
        }
        if departure.state == State::Sealed {
            let is_due = departure.order.stage >= Stage::Redirect
                || departure.is_redirected
                || (departure.is_a_stream || self.is_its_clients_only()) && self.may_send_a_pilot(departure)
                || !Guard::RedirectAfterAllSeals.holds();
            let sends_a_pilot = self.may_send_a_pilot(departure) && may_wait;
            departure.pilot.end.get_or_insert(self.bytes_read);
            if may_wait && !is_due || sends_a_pilot && !self.replies.awaits_none() {
                return Gate::Wait;
            } else if sends_a_pilot {
                departure.state = State::Piloting;
            }
            departure.is_redirected = true;
        }
        if departure.state == State::Piloting
            && let Some(gate) = self.gate_behind_pilot(departure, request, backend, now)
        {
            return gate;
        }
        match departure.state {
            State::Serving | State::Following | State::Draining(_) => Gate::Open,
            State::Sealed if self.is_loading_a_map(departure) => {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(TOO_LATE))
            }
            State::Refusing => {
                backend.metrics().cluster_down += 1;
                Gate::Refuse
            }
            State::Piloting | State::Sealed => {
                departure.unpiloted += 1;
                match departure.order.to.filter(|_| self.follows_redirects()) {
                    Some(to) if self.is_redis_py() => self.redirect_redis_py(request, to, backend),
                    to => redirect(request, to, backend),
                }
            }
        }
    }

    /// redis-py adds the node to its map, and must not then scan or count any key twice.
    fn redirect_redis_py(&self, request: &Request, to: SocketAddr, backend: &mut impl Backend) -> Gate {
        let to = match (self.takes_notices(), backend.has_side_ports(to)) {
            // The notice that came first has it load the map with this node.
            (true, true) => {
                SidePort::listed().find(|side| side.slots().contains(&request.slot())).map(|side| side.at(to))
            }
            (true, false) => Some(to),
            (false, true) => Some(SidePort::UNLISTED.at(to)),
            (false, false) => return Gate::Close,
        };
        redirect(request, to, backend)
    }

    fn is_redis_py(&self) -> bool {
        self.follows_redirects() && self.session.library().is_some_and(|name| name.starts_with(b"redis-py"))
    }

    fn gate_scan(&self, page: &Request) -> Gate {
        // Its next map may lack this gateway, or it may have both this and its successor for a moment.
        let is_moving =
            self.takes_notices() && self.departure.as_ref().is_some_and(|it| it.has_another_map());
        let has_a_mixed_map = is_moving && self.is_redis_py() || self.side_port == Some(SidePort::UNLISTED);
        // Until it has loaded a map, ioredis lists a redirect's node as a second master. redis-rs scans only one.
        let has_two_masters = self.is_a_cluster_library()
            && !(self.library.times_out || self.library.resends_in_any_order)
            && self.departure.as_ref().is_some_and(|it| it.is_redirected);
        match (has_a_mixed_map || has_two_masters) && page.begins_a_scan() {
            true => Gate::SendAway(Bytes::from_static(OLD_MAP)),
            false => Gate::Open,
        }
    }

    /// `None` once the pilot's fate is known.
    fn gate_behind_pilot(
        &self,
        departure: &mut Departure,
        request: &Request,
        backend: &mut impl Backend,
        now: Time,
    ) -> Option<Gate> {
        let Departure { pilot, order, state, is_a_stream, .. } = departure;
        let is_whole = *is_a_stream || pilot.digests.len() <= SHORT_PILOT || pilot.is_before_a_short_send;
        let may_have_a_rest = !is_whole || pilot.digests.len() >= LONGEST_PILOT;
        let may_grow = self.is_its_clients_only();
        if let Some((number, sent_at)) = pilot.sent.filter(|_| !pilot.is_open) {
            match backend.moves(|moves, _| moves.pilots.state(number)) {
                PilotIs::Awaited if pilot.is_cut_short && now >= sent_at + TO_RESEND => {}
                // Its client awaits the rest's replies, or stands still. Either way the rest joins the pilot.
                PilotIs::Awaited
                    if may_grow && (pilot.is_growing || may_have_a_rest && now >= sent_at + TO_FOLLOW) =>
                {
                    pilot.is_growing = true;
                }
                PilotIs::Awaited | PilotIs::Running => return Some(Gate::Wait),
                fate => {
                    // A client that has closed the connection sends the rest again too.
                    let has_come = fate == PilotIs::Ended && !self.has_hung_up;
                    pilot.began_a_pipeline = !has_come && may_have_a_rest;
                    *state = if has_come { State::Following } else { State::Sealed };
                    return None;
                }
            }
        }
        if pilot.digests.len() >= LONGEST_PILOT {
            (pilot.digests, pilot.sent) = (Vec::new(), None);
        }
        pilot.digests.push(digest(request));
        let is_alone = self.library.resends_in_any_order && pilot.digests.len() == 1 && !pilot.is_growing;
        let parsed = Some(self.parsed_bytes());
        if parsed > pilot.end {
            (pilot.end, pilot.is_before_a_short_send) = (Some(self.bytes_read), false);
        }
        (pilot.is_open, pilot.is_cut_short) = (true, is_alone && parsed < pilot.end);
        let to = self.pilots_goal(*order);
        if is_alone || parsed == pilot.end || pilot.digests.len() >= LONGEST_PILOT {
            self.announce(departure, backend, now);
        }
        Some(redirect(request, to, backend))
    }

    /// Due after requests have been parsed. A pilot's send may end with a command that has no keys.
    pub(super) fn end_pilot(&mut self, backend: &mut impl Backend, now: Time) {
        let is_whole = self.has_no_backlog();
        if let Some(mut departure) = self.departure.take_if(|it| it.pilot.is_open && is_whole) {
            self.announce(&mut departure, backend, now);
            self.departure = Some(departure);
        }
    }

    fn pilots_goal(&self, order: Order) -> Option<SocketAddr> {
        if self.library.resends_in_any_order { order.detour } else { order.to }
    }

    fn announce(
        &self,
        Departure { pilot, order, .. }: &mut Departure,
        backend: &mut impl Backend,
        now: Time,
    ) {
        let Pilot { digests, sent, is_open, .. } = pilot;
        let (caller, shorter) = (self.caller(backend.source()), sent.map(|(number, _)| number));
        let to = self.pilots_goal(*order).unwrap_or(order.from);
        let patience = if self.is_its_clients_only() { TO_FOLLOW_SURELY } else { TO_FOLLOW };
        let number = backend
            .moves(|moves, now| moves.pilots.send(shorter, caller, digests.clone(), to, patience, now));
        (*sent, *is_open) = (Some((number, now)), false);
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

fn redirect(request: &Request, to: Option<SocketAddr>, backend: &mut impl Backend) -> Gate {
    let Some(to) = to else {
        backend.metrics().cluster_down += 1;
        return Gate::SendAway(Bytes::from_static(NO_SUCCESSOR));
    };
    backend.metrics().moved += 1;
    Gate::SendAway(format!("-MOVED {} {}:{}\r\n", request.slot(), to.ip(), to.port()).into())
}
