//! Sends a departing connection's [pilot](crate::moves), and holds back what follows it.

use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;
use ebb_resp::Request;

use super::arrival::digest;
use super::departure::{Departure, Pilot, SHORT_PILOT, State, WHOLE_SEND_BYTES};
use super::orders::Order;
use super::verdict::{Gate, redirect};
use super::{Backend, Connection};
use crate::block::SidePort;
use crate::moves::{Moves, PilotIs, Route, TO_FOLLOW_SURELY};

/// For one letter. A longer send is several pilots in a row.
const LONGEST_PILOT: usize = 1 << 16;
/// A lone pilot that hasn't been sent again by then is part of a pipeline.
const TO_RESEND: Duration = Duration::from_millis(300);
/// A client that hasn't sent its pilot again by then may follow no redirects, or await more replies first.
const TO_FOLLOW: Duration = Duration::from_secs(1);
/// A stream that drains anew at its end still sends its pilot a second before the cut-off.
const TO_FIND_A_LONE_PILOT: Duration = Duration::from_millis(1400);

impl<S> Connection<S> {
    /// After the cut-off, the first request that ioredis is sent away with is a pilot too, so that it makes a stopover.
    /// Returns whether the request needs none, or the successor knows of it.
    pub(super) fn is_late_pilot_expected(
        &self,
        Departure { pilot, order, .. }: &mut Departure,
        request: &Request,
        backend: &mut impl Backend,
    ) -> bool {
        let is_a_lone_watch = request.is_watch() && self.has_no_backlog();
        let needs_none = pilot.sent.is_some()
            || pilot.series.is_some()
            || pilot.is_expected_late
            || is_a_lone_watch
            || request.aborted_reply().is_some();
        let stops_over = self.is_to_stop_over(*order, backend);
        let needs_one = !needs_none && self.current_library().stops_over && self.follows_redirects();
        let Some(gateway) = order.to.filter(|_| needs_one) else {
            return true;
        };
        let caller = self.caller(backend.source());
        backend.moves(|Moves { pilots, .. }, now| {
            pilot.late.take_if(|(number, to)| *to != gateway || pilots.state(*number) == PilotIs::Lost);
            pilot.late = pilot.late.or_else(|| {
                let series = Some(pilots.begin_series(caller, digest(request), now)?);
                let to = Route { gateway, series: series.filter(|_| stops_over), is_late: true };
                Some((pilots.send(series, caller, vec![digest(request)], to, TO_FOLLOW_SURELY, now), gateway))
            });
            let expected =
                pilot.late.map(|(number, _)| number).filter(|it| pilots.state(*it) != PilotIs::Unexpected);
            (pilot.series, pilot.is_expected_late) = (expected.filter(|_| stops_over), expected.is_some());
        });
        pilot.is_expected_late
    }

    /// A new call of ioredis can pass for any request of a pilot but the first, so a stream runs on until one comes alone.
    pub(super) fn had_better_await_a_lone_pilot(&self, departure: &Departure, now: Time) -> bool {
        departure.state == State::Sealed
            && self.library.stops_over
            && self.may_send_a_pilot(departure)
            && !self.input.is_empty()
            && self.last_read_bytes <= WHOLE_SEND_BYTES
            && self.pauses.has_sent_ahead
            && self.may_be_a_stream()
            && now < departure.ordered_at + TO_FIND_A_LONE_PILOT
    }

    /// An unknown library's paced pipeline has the bytes of a stream.
    pub(super) fn may_be_cut_from_a_pipeline(&self, departure: &Departure) -> bool {
        departure.is_a_stream && self.has_sent_a_write && !self.is_its_clients_only()
    }

    /// A pipeline isn't sent again while its end is unanswered. So a pilot with a request behind it tells the two apart.
    pub(super) fn pilot_awaits_a_follower(&self, departure: &Departure) -> bool {
        departure.state == State::Sealed
            && !departure.is_redirected
            && self.may_be_cut_from_a_pipeline(departure)
            && departure.pilot.end == Some(self.bytes_read)
    }

    /// At a main port. redis-rs's pilot goes where no other call does, and a notice takes the place of a pilot.
    pub(super) fn may_have_its_pilot_mistaken(&self) -> bool {
        let library = self.current_library();
        !(library.is_pooled || library.resends_in_any_order || self.takes_notices())
    }

    pub(super) fn is_to_stop_over(&self, order: Order, backend: &impl Backend) -> bool {
        self.current_library().stops_over
            && self.follows_redirects()
            && order.to.is_some_and(|to| backend.has_side_ports(to))
            && Guard::PilotsHaveTheirOwnPort.holds()
    }

    /// `None` once the pilot's fate is known.
    pub(super) fn gate_behind_pilot(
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
                PilotIs::Unexpected | PilotIs::Awaited | PilotIs::Running => return Some(Gate::Wait),
                fate => {
                    // A client that has closed the connection sends the rest again too.
                    let has_come = fate == PilotIs::Ended && !self.has_hung_up && !pilot.is_a_lone_watch;
                    pilot.has_come = has_come;
                    pilot.began_a_pipeline = !has_come && may_have_a_rest;
                    let sends_ahead = may_grow || *is_a_stream || has_come && pilot.has_followers;
                    pilot.is_in_doubt =
                        pilot.series.is_none() && sends_ahead && self.may_have_its_pilot_mistaken();
                    *state = if has_come && !pilot.is_in_doubt { State::Following } else { State::Sealed };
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
        let to = self.pilots_goal(*order, backend).map(|to| pilot.port_at(to));
        if is_alone || parsed == pilot.end || pilot.digests.len() >= LONGEST_PILOT {
            self.announce(departure, backend, now);
        }
        Some(redirect(departure, to, backend))
    }

    /// Due after requests have been parsed. A pilot's send may end with a command that has no keys.
    pub(super) fn end_pilot(&mut self, backend: &mut impl Backend, now: Time) {
        let is_whole = self.has_no_backlog();
        if let Some(mut departure) = self.departure.take_if(|it| it.pilot.is_open && is_whole) {
            self.announce(&mut departure, backend, now);
            self.departure = Some(departure);
        }
    }

    /// Whether redirects take its plain commands to that gateway's unlisted port, where it has no connection and sends no others.
    pub(super) fn resends_at_the_unlisted_port(&self, gateway: SocketAddr, backend: &impl Backend) -> bool {
        self.current_library().resends_in_any_order && backend.has_side_ports(gateway)
    }

    /// If a detour fails, the client queues the pilot again, and it comes to a successor that doesn't know it.
    fn pilots_goal(&self, order: Order, backend: &impl Backend) -> Option<SocketAddr> {
        let has_its_own_port = order.to.is_some_and(|to| self.resends_at_the_unlisted_port(to, backend));
        if self.library.resends_in_any_order && !has_its_own_port { order.detour } else { order.to }
    }

    fn announce(
        &self,
        Departure { pilot, order, is_a_stream, .. }: &mut Departure,
        backend: &mut impl Backend,
        now: Time,
    ) {
        pilot.has_followers = pilot.end < Some(self.bytes_read);
        let Pilot { digests, sent, is_open, series, .. } = pilot;
        let (caller, shorter) = (self.caller(backend.source()), sent.map(|(number, _)| number));
        let to = Route {
            gateway: self.pilots_goal(*order, backend).unwrap_or(order.from),
            series: *series,
            is_late: false,
        };
        let is_sure = self.is_its_clients_only() || *is_a_stream;
        let patience = if is_sure { TO_FOLLOW_SURELY } else { TO_FOLLOW };
        let number = backend
            .moves(|moves, now| moves.pilots.send(shorter, caller, digests.clone(), to, patience, now));
        (*sent, *is_open) = (Some((number, now)), false);
    }
}

impl Pilot {
    pub(super) fn port_at(&self, gateway: SocketAddr) -> SocketAddr {
        if self.series.is_some() { SidePort::UNLISTED.at(gateway) } else { gateway }
    }
}
