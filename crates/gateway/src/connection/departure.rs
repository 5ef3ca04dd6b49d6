//! One connection's part in a [hand-over](crate::hand_over).
//!
//! Some clients send a whole pipeline again if any of it is redirected. So a connection is *sealed* only where a
//! pipeline ends, and nothing is redirected before that. No byte marks that end. But a client whose replies are kept back
//! falls silent there, unless it sends a stream of requests that stand alone, and a stream can be cut anywhere.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::guard::Guard;

use super::gathering::LONGEST_QUIET;
use super::late_login::LateLogin;
use super::orders::{Order, Outstanding, Stage};
use super::{Connection, Socket};
use crate::moves::InUse;

/// A client that was told of its successor, and has sent nothing for this long, has gone there.
const HAS_FOLLOWED: Duration = Duration::from_millis(300);
/// Some clients ask for notices and ignore them.
const IGNORES_ITS_NOTICE: Duration = Duration::from_secs(1);
/// A client that goes on sending for this long after its pilot is loading no map.
const TO_LOAD_A_MAP: Duration = Duration::from_millis(500);
/// The same for a library that is known to load one. ioredis may first wait a second for a node that doesn't answer.
const TO_LOAD_A_SURE_MAP: Duration = Duration::from_millis(1500);
/// The rest of a longer pause doesn't count towards those, since the client or the gateway may have stood still.
const LONGEST_COUNTED_PAUSE: Duration = Duration::from_millis(50);
/// The network seldom cuts a pipeline between two requests, and hardly ever after so few.
pub const SHORT_PILOT: usize = 64;
/// Less than any segment, so the network has not cut it from something longer.
pub const WHOLE_SEND_BYTES: usize = 512;
/// A notice ends some clients' scans, so it waits this long for one to finish.
const TO_END_A_SCAN: Duration = Duration::from_millis(650);
/// node-redis scans its successor too, if it reads a last page together with its notice or after it.
const TO_READ_A_LAST_PAGE: Duration = Duration::from_millis(100);
/// A scan that asks for no page for this long has stopped, or goes on over another connection.
const BETWEEN_PAGES: Duration = Duration::from_millis(200);
/// One that hasn't fallen silent after this long without replies isn't waiting for them.
pub const STREAM_AFTER: Duration = Duration::from_millis(600);
/// A stream is sealed just before a short send, or anywhere if none has come after this long.
pub const TO_SHORT_SEND: Duration = Duration::from_millis(200);
/// Past either of these only the last byte is kept back, so that the client neither times out nor fills the gateway.
const ALL_KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_KEPT_BYTES: usize = 128 << 10;
/// For a client to read its last replies. It may close the connection once another of its own is redirected.
pub const TO_READ_REPLIES: Duration = Duration::from_millis(100);
const MAY_STAND_STILL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Serving,
    /// Since then. Requests run, and their replies are kept back.
    Draining(Time),
    /// Its [pilot](crate::moves) is on its way, and later requests wait.
    Piloting,
    /// Its pilot has ended. Requests run, until the client has loaded a map.
    Following,
    /// Since then. Part of its pipeline may have run, and the rest can't.
    Refusing(Time),
    Sealed,
}

#[derive(Default)]
pub(super) struct Pilot {
    pub digests: Vec<u64>,
    /// Where its send ends among the connection's bytes.
    pub end: Option<u64>,
    /// The rest of its send is still to be parsed.
    pub is_open: bool,
    /// It is only the first request of its send.
    pub is_cut_short: bool,
    /// It didn't come, so each further send is added to it at once.
    pub is_growing: bool,
    /// Its number, and when it was announced.
    pub sent: Option<(u64, Time)>,
    /// If it goes to the unlisted port.
    pub series: Option<u64>,
    /// It goes to the main port, where its client will stay. Another call may pass for it there, so nothing runs behind it.
    pub is_a_lone_watch: bool,
    /// Its number and its successor, if it comes after the cut-off.
    pub late: Option<(u64, SocketAddr)>,
    pub is_expected_late: bool,
    pub has_come: bool,
    /// More had been sent before it was redirected.
    pub has_followers: bool,
    /// It went to the main port, and may not have run, so what was sent behind it is refused.
    pub is_in_doubt: bool,
    pub is_before_a_short_send: bool,
    /// It never came, and its client may await the replies that follow, so the rest is redirected too.
    pub began_a_pipeline: bool,
    /// How long the client has gone on sending since it ended.
    busy_for: Duration,
}

pub(super) struct Departure {
    pub order: Order,
    pub state: State,
    pub is_redirected: bool,
    /// It went on sending while it got no replies.
    pub is_a_stream: bool,
    pub pilot: Pilot,
    /// Kept from ioredis's first redirect, so that its maps name this gateway however long that takes to reach it.
    pub place_in_maps: Option<InUse>,
    /// How many requests have been redirected outside a pilot, and whether the first of those have left.
    pub unpiloted: usize,
    has_sent_redirects: bool,
    /// When those first ones began to be kept back, and whether no more may join them.
    first_redirects: Option<(Time, bool)>,
    /// When it was last given the end of a scan, or may have been.
    scan_ended_at: Time,
    /// It had logged in when the hand-over came to it.
    was_served: bool,
    pub ordered_at: Time,
    keeps_all_replies: bool,
    pub notified_at: Option<Time>,
    /// A pool's notice waits here for a request. redis-py would read it as it takes the connection, which is in the middle
    /// of routing a pipeline, and send the rest of that ahead to the successor.
    held_notice: Option<Bytes>,
    /// When the socket took the last reply to a request that ran.
    delivered_at: Option<Time>,
    /// When the hand-over ended, and the gateway went on serving.
    lifted_at: Option<Time>,
}

impl Departure {
    /// For one that is sealed, and has had no redirect.
    pub fn drain_again(&mut self, now: Time) {
        (self.state, self.is_a_stream, self.delivered_at) = (State::Draining(now), false, None);
    }

    /// Whether a request must wait until the first redirects have left.
    pub fn is_behind_first_redirects(&self) -> bool {
        !self.has_sent_redirects && self.first_redirects.is_some_and(|(_, is_closed)| is_closed)
    }

    pub fn is_refusing(&self) -> bool {
        matches!(self.state, State::Refusing(_))
    }

    /// Whether a map that its client loads now names another gateway.
    pub fn has_another_map(&self) -> bool {
        self.lifted_at.is_none() && (self.order.to.is_some() || self.state == State::Sealed)
    }
}

impl<S: Socket> Connection<S> {
    /// `None` says that it isn't being handed over, or no longer.
    pub fn obey(&mut self, order: Option<Order>, now: Time) {
        match (order, &mut self.departure) {
            (None, None) => {}
            (None, Some(departure)) => drop(departure.lifted_at.get_or_insert(now)),
            (Some(order), Some(departure)) => {
                departure.notified_at.take_if(|_| departure.order.number != order.number);
                (departure.order, departure.lifted_at) = (order, None);
            }
            (Some(order), None) => {
                self.departure = Some(Box::new(Departure {
                    order,
                    state: State::Serving,
                    is_redirected: false,
                    is_a_stream: false,
                    pilot: Pilot::default(),
                    place_in_maps: None,
                    unpiloted: 0,
                    has_sent_redirects: false,
                    first_redirects: None,
                    scan_ended_at: now,
                    was_served: false,
                    ordered_at: now,
                    keeps_all_replies: true,
                    notified_at: None,
                    held_notice: None,
                    delivered_at: None,
                    lifted_at: None,
                }));
            }
        }
        self.review_departure(now);
    }

    /// Returns when to look again.
    pub(super) fn review_departure(&mut self, now: Time) -> Option<Time> {
        self.departure.as_ref()?;
        if let Some((page, _)) = self.replies.open_scan.filter(|(page, _)| self.replies.awaits(*page)) {
            self.replies.open_scan = Some((page, now));
        }
        let mut departure = self.departure.take()?;
        self.review_first_redirects(&mut departure, now);
        if let Some(lifted_at) = departure.lifted_at {
            // The rest of a pipeline must not run ahead of the part that was sent away.
            let end = (self.last_read + self.pauses.closing_silence()).min(lifted_at + STREAM_AFTER);
            departure.is_redirected |= departure.order.stage == Stage::CutOff && self.deferred.is_some();
            let is_turned_away = departure.is_redirected || departure.is_refusing();
            let is_answered = self.has_no_backlog() && !self.is_readable && !self.holds_redirects();
            if !is_turned_away || end <= now && is_answered {
                if self.follows_redirects() && !self.library.is_pooled {
                    self.closing.note_return(now);
                }
                self.replies.release_refusal();
                self.replies.fails_scans = false;
                let has_left =
                    self.library.stops_over && (departure.is_redirected || self.side_port.is_some());
                self.stopover.left_after = has_left.then_some(self.last_run);
                return None;
            } else {
                self.departure = Some(departure);
            }
            return (end > now).then_some(end);
        }
        self.notify(&mut departure, now);
        let stage = departure.order.stage;
        if departure.state == State::Serving
            && (stage >= Stage::Drain || self.is_its_clients_only() && !self.takes_notices())
        {
            departure.was_served = !self.is_a_stranger();
            departure.state = if departure.was_served { State::Draining(now) } else { State::Sealed };
        }
        departure.state = match departure.state {
            State::Following if self.loads_no_map(&departure) || stage == Stage::CutOff => {
                State::Draining(now)
            }
            State::Piloting if stage == Stage::CutOff && self.has_no_backlog() => State::Sealed,
            State::Piloting if stage == Stage::CutOff => State::Refusing(now),
            state => state,
        };
        let alarm = self.seal_at_pipelines_end(&mut departure, now);
        if let State::Draining(since) = departure.state {
            departure.keeps_all_replies = now < since + ALL_KEPT_FOR;
            if stage == Stage::CutOff {
                departure.state = State::Refusing(now);
            }
        }
        if departure.state == State::Sealed
            && !self.has_requests_under_way()
            && self.replies.output.is_empty()
        {
            departure.delivered_at.get_or_insert(now);
        } else if departure.state == State::Following {
            departure.delivered_at = None;
        }
        self.prompt_late_login(&departure);
        self.departure = Some(departure);
        alarm
    }

    /// The first redirects leave together. A stream may always have another that awaits its ticket, so its later calls wait.
    fn review_first_redirects(&self, departure: &mut Departure, now: Time) {
        if departure.unpiloted == 0 || departure.has_sent_redirects {
            return;
        }
        let has_caught_up = !self.is_readable && self.has_no_backlog();
        let (since, is_closed) = departure.first_redirects.get_or_insert((now, false));
        // Only the first of ioredis's is a pilot, and the rest can be overtaken if its successor hands it on.
        let is_due = self.library.stops_over || now >= *since + STREAM_AFTER;
        *is_closed |= has_caught_up && is_due && self.may_be_a_stream() && self.is_its_clients_only();
        departure.has_sent_redirects = (has_caught_up || *is_closed) && !self.holds_redirects();
    }

    fn notify(&mut self, departure: &mut Departure, now: Time) {
        if departure.notified_at.is_some() || !self.takes_notices() || departure.order.to.is_none() {
            return;
        }
        if std::mem::take(&mut self.replies.has_ended_a_scan) {
            departure.scan_ended_at = now;
        }
        // An unused connection goes last, since its client may be scanning over another.
        let is_its_turn = self.has_run_requests() || self.is_idle() && departure.order.stage >= Stage::Drain;
        // Otherwise the successor would let its next requests overtake those that still run here.
        let is_safe =
            departure.order.is_expected || departure.state == State::Sealed && !self.has_requests_under_way();
        let is_its_turn = is_its_turn && is_safe;
        let is_overdue = now >= departure.ordered_at + TO_END_A_SCAN;
        let has_read_its_pages =
            self.library.is_pooled || now >= departure.scan_ended_at + TO_READ_A_LAST_PAGE;
        let is_due = (is_overdue || !self.is_scanning(now)) && has_read_its_pages;
        self.replies.fails_scans = is_its_turn && (is_overdue || is_due) && !self.library.is_pooled;
        if is_its_turn && is_due {
            self.send_notice(departure, now);
        }
    }

    fn seal_at_pipelines_end(&mut self, departure: &mut Departure, now: Time) -> Option<Time> {
        let needed = match departure.state {
            State::Serving | State::Sealed => return None,
            _ if !Guard::SealAtPipelinesEnd.holds() => Duration::ZERO,
            // Its transaction would follow a redirect, and run with no watch.
            State::Draining(_) if self.session.is_watching() && !self.is_ending => return None,
            State::Draining(since)
                if now >= since + STREAM_AFTER + TO_SHORT_SEND && self.may_be_a_stream() =>
            {
                Duration::ZERO
            }
            State::Draining(_) => self.pauses.closing_silence(),
            // Silence can't tell a client that has moved from one that stands still, and will send more here.
            State::Piloting | State::Following if self.is_loading_a_map(departure) && !self.is_ending => {
                return None;
            }
            // A stream never falls silent, and would be refused for as long as the seal lasts.
            State::Refusing(since)
                if self.may_be_a_stream()
                    && (self.is_loading_a_map(departure)
                        || now >= since + self.longest_refusal_of_a_stream()) =>
            {
                Duration::ZERO
            }
            State::Piloting | State::Following => self.pauses.closing_silence().max(HAS_FOLLOWED),
            State::Refusing(_) => self.pauses.closing_silence().max(LONGEST_QUIET),
        };
        if self.is_readable && !self.is_ending || !self.has_no_backlog() {
            return None;
        }
        if !(needed.is_zero() || self.is_ending) {
            // Only the socket can tell a silent client from a gateway that stood still.
            let due = self.last_read + needed;
            if due > now {
                return Some(due);
            } else if self.found_empty_at < due {
                self.is_readable = true;
                return None;
            } else if let Some(silence) = self.socket.silence().ok().filter(|silence| *silence < needed) {
                self.found_empty_at = Time::ZERO;
                return Some(now + needed - silence);
            } else if departure.is_refusing()
                && let end = self.end_of_pipeline(due, now)
                && end > now
            {
                return Some(end);
            }
        }
        (departure.state, departure.is_a_stream) = (State::Sealed, needed.is_zero());
        self.replies.release_refusal();
        None
    }
}

impl<S> Connection<S> {
    pub(super) fn send_notice(&mut self, departure: &mut Departure, now: Time) {
        let Order { number, from, to: Some(to), .. } = departure.order else { return };
        if departure.notified_at.is_none() && self.takes_notices() {
            let from = self.side_port.map_or(from, |side| side.at(from));
            let notice = ebb_resp::migration_notice(number, from, to);
            // redis-py asks for notices before it gives its name.
            let may_be_pooled = self.current_library().is_pooled
                || self.session.library().is_none() && !self.has_run_requests();
            if self.has_requests_under_way() || !may_be_pooled {
                self.replies.push_unasked(&notice);
            } else {
                departure.held_notice = Some(notice);
            }
            departure.notified_at = Some(now);
        }
    }

    /// Due when a request has come, ahead of its reply.
    pub(super) fn send_held_notice(&mut self) {
        if let Some(notice) = self.departure.as_mut().and_then(|departure| departure.held_notice.take()) {
            self.replies.push_unasked(&notice);
        }
    }

    /// Whether it can be told of its successor. A proxy's client has no map to change.
    pub(super) fn takes_notices(&self) -> bool {
        self.session.has_asked_for_notices() && self.session.speaks_resp3() && self.follows_redirects()
    }

    /// A script that paces one long pipeline sends the same bytes, and follows no redirect. So it takes some library too.
    pub(super) fn may_be_a_stream(&self) -> bool {
        self.pauses.show_a_stream()
            && (self.session.library().is_some() || self.session.logs_in_in_lower_case())
    }

    /// A client that awaits its replies needs none, and one that has a notice is already on its way.
    pub(super) fn may_send_a_pilot(&self, departure: &Departure) -> bool {
        let Departure { order, was_served, is_redirected, notified_at, .. } = *departure;
        let is_in_time = was_served && !is_redirected && order.stage < Stage::CutOff && order.to.is_some();
        let needs_one = self.is_a_cluster_library()
            && !self.library.is_pooled
            && notified_at.is_none()
            && (self.side_port.is_none() || self.library.stops_over);
        is_in_time && needs_one && Guard::OnlyPilotsAreRedirected.holds()
    }

    /// The libraries that never time out share one connection to a node, so a redirect makes them close no other.
    pub(super) fn is_its_clients_only(&self) -> bool {
        self.session.library().is_some() && !self.library.times_out || self.library.stops_over
    }

    fn loads_no_map(&self, departure: &Departure) -> bool {
        departure.pilot.busy_for
            >= if self.is_its_clients_only() { TO_LOAD_A_SURE_MAP } else { TO_LOAD_A_MAP }
    }

    /// Its next request may go to the successor at any moment, and would overtake one that is redirected now.
    pub(super) fn is_loading_a_map(&self, departure: &Departure) -> bool {
        let Pilot { sent, began_a_pipeline, is_in_doubt, .. } = departure.pilot;
        let awaits_no_rest = departure.unpiloted <= SHORT_PILOT || self.may_be_a_stream();
        let has_been_told = sent.is_some() || departure.has_sent_redirects && awaits_no_rest;
        (self.is_its_clients_only() || is_in_doubt)
            && has_been_told
            && !began_a_pipeline
            && !self.loads_no_map(departure)
    }

    /// Due before `count` bytes are added to those that have been read.
    pub(super) fn note_read_in_departure(&mut self, count: usize, now: Time) {
        // ioredis sends no more here once it has read a redirect, so another would put a call behind later ones.
        let may_have_left = self.library.stops_over
            && self.is_shut()
            && self.departure.as_ref().is_some_and(|it| self.may_cross_a_redirect(it.ordered_at));
        let Some(Departure { pilot, state, has_sent_redirects, .. }) = self.departure.as_deref_mut() else {
            return;
        };
        let pause = now.saturating_sub(self.last_read);
        if pilot.end == Some(self.bytes_read) {
            pilot.is_before_a_short_send = count <= WHOLE_SEND_BYTES && self.pauses.show_a_stream();
        }
        if (pilot.sent.is_some() || *has_sent_redirects) && *state != State::Piloting && !may_have_left {
            pilot.busy_for += pause.min(LONGEST_COUNTED_PAUSE);
        }
    }

    /// No more of its requests can start.
    pub(super) fn is_shut(&self) -> bool {
        self.departure.as_ref().is_some_and(|departure| {
            matches!(departure.state, State::Refusing(_) | State::Sealed) && !self.may_send_a_pilot(departure)
        })
    }

    fn is_scanning(&self, now: Time) -> bool {
        self.replies.open_scan.is_some_and(|(_, at)| now < at + BETWEEN_PAGES)
    }

    pub fn stage(&self) -> Option<Stage> {
        Some(self.departure.as_ref()?.order.stage)
    }

    pub fn is_a_stranger(&self) -> bool {
        !self.session.is_authenticated() && !self.has_run_requests()
    }

    pub fn follows_redirects(&self) -> bool {
        !self.session.is_proxied()
    }

    /// How much of the end of its output must not be sent yet.
    pub(super) fn kept_bytes(&self) -> usize {
        let all = self.replies.output.len();
        if self.keeps_replies_of_stopover() && !self.is_ending && all <= MOST_KEPT_BYTES {
            return all;
        }
        let for_refusal = all.min(self.keeps_last_byte_of_refusal().into());
        let Some(departure) = self.departure.as_ref().filter(|_| !self.is_ending) else { return for_refusal };
        match departure.state {
            _ if matches!(self.late_login, LateLogin::Kept(..)) => all,
            // It may await each `QUEUED`, and can't be sealed before its `EXEC` anyway.
            State::Draining(_)
                if (self.session.is_in_a_transaction() || self.session.is_watching()) && self.needs_bytes =>
            {
                0
            }
            State::Draining(_) if departure.keeps_all_replies && all <= MOST_KEPT_BYTES => all,
            State::Draining(_) => all.min(1),
            // A pilot's redirects leave together, or a new request could come between them.
            State::Piloting if departure.pilot.is_open && !self.needs_bytes => all,
            State::Sealed
                if departure.unpiloted > 0
                    && !departure.has_sent_redirects
                    && self.is_its_clients_only()
                    && all <= MOST_KEPT_BYTES
                    && !(self.session.is_in_a_transaction() && self.needs_bytes) =>
            {
                all
            }
            _ => for_refusal,
        }
    }

    pub fn outstanding(&self, now: Time) -> Outstanding {
        let departure = self.departure.as_deref();
        let (notified_at, delivered_at) =
            departure.map_or((None, None), |departure| (departure.notified_at, departure.delivered_at));
        let may_write = !self.is_shut() || self.has_requests_under_way();
        let is_read = |at| self.last_read > at || now >= at + TO_READ_REPLIES || !self.has_run_requests();
        let (is_settled, is_redirected) =
            (delivered_at.is_some_and(is_read), departure.is_some_and(|it| it.is_redirected));
        Outstanding {
            is_following: notified_at.map_or(
                self.takes_notices() && (self.is_scanning(now) || self.has_run_requests()),
                |at| {
                    // A pool closes it once it has read a notice, unless a pipeline that is being put together has taken it.
                    let may_be_taken = self.library.is_pooled && self.last_read <= at;
                    may_be_taken || now < (at.max(self.last_read) + HAS_FOLLOWED).min(at + IGNORES_ITS_NOTICE)
                },
            ),
            may_be_overtaken: notified_at.is_some() && may_write,
            may_write,
            is_unsettled: !is_settled && !is_redirected,
            may_be_taken: self.library.is_pooled && !is_redirected,
            is_lingering: self.is_scanning(now) || self.holds_redirects() || !(is_settled && is_redirected),
        }
    }

    /// Whether it is sealed and owed nothing, and its client has no more use for it.
    pub(super) fn is_left_by_its_order(&self, now: Time) -> bool {
        self.departure.as_ref().is_some_and(|departure| {
            let is_unused = self.is_idle() && !self.is_readable && !self.may_be_amid_a_pipeline(now);
            let is_due = departure.order.stage >= Stage::Redirect && departure.lifted_at.is_none();
            // A client that has moved may keep it for its standby, and would find it closed only in its next hand-over.
            let is_spare = (departure.is_redirected || self.was_pinged_as_a_spare)
                && !departure.order.is_seal
                && !self.library.stops_over;
            // A busy client may only be standing still. It would resend on a closed connection, behind its later requests.
            let may_wake = self.is_its_clients_only()
                && self.may_send_a_pilot(departure)
                && self.last_read + MAY_STAND_STILL > departure.ordered_at;
            // So would a pipeline that has taken it from its pool, and is still being routed.
            let may_be_taken = self.library.is_pooled && self.follows_redirects();
            departure.state == State::Sealed && is_due && is_unused && !(is_spare || may_wake || may_be_taken)
        })
    }
}
