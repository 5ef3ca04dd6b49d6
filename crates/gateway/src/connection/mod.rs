//! One client's connection, free of I/O: it is handed a [`Socket`], a [`Backend`] and the time.
//!
//! After anything has happened to a connection, its caller calls [`Connection::review_waits`], and then does what is
//! due: [`read`](Connection::read), [`start_requests`](Connection::start_requests) or [`write`](Connection::write).
//!
//! Replies leave in the order of their requests. A stock client sends a request again if it times out or loses its
//! connection, so most of what is here sees to it that neither happens to a request that has run.

mod arrival;
mod closing;
mod departure;
mod dismissal;
mod freezes;
mod gate;
mod gathering;
mod greeting;
mod hold;
mod input;
mod joins;
mod late_login;
mod library;
mod lost_watches;
mod orders;
mod pace;
mod pauses;
mod piloting;
mod redirecting;
pub mod replies;
mod requests;
mod resending;
mod sends;
mod stopover;
mod straying;
mod succession;
mod surroundings;
mod ticket_check;
mod transfer;
mod verdict;
mod waits;
mod watching;

use std::time::Duration;

use ebb_protocol::Time;
use ebb_resp::Session;

use self::arrival::Arrival;
use self::closing::Closing;
use self::departure::Departure;
pub use self::departure::TO_READ_REPLIES;
pub use self::dismissal::Dismissal;
use self::freezes::Parting;
pub use self::freezes::Pulse;
use self::gate::Deferred;
use self::gathering::Gathering;
use self::greeting::Greeting;
pub use self::greeting::KeptReplies;
use self::hold::Hold;
use self::input::Input;
use self::late_login::LateLogin;
use self::library::Library;
pub use self::library::{shares_replicas, stops_over};
use self::lost_watches::Watching;
pub use self::orders::{LONGEST_WITHDRAWAL, Order, Outstanding, Stage};
use self::pauses::Pauses;
use self::redirecting::Redirects;
use self::replies::{BACKLOG_BYTES, GIVEN_UP, Replies};
use self::resending::{FirstTries, LastPipeline};
use self::sends::Sends;
use self::stopover::{DROPPED, Stopover};
use self::straying::Welcome;
pub use self::succession::Snapshot;
pub use self::surroundings::{Backend, Socket};
use self::ticket_check::TicketCheck;
use crate::block::SidePort;
use crate::forward::{PATIENCE, Patience, Tag};
use crate::moves::InUse;

/// What a client may hold, and read at once, whatever the others do.
pub const ALLOWANCE: usize = 4 << 10;
/// A gateway that takes longer than this to get to a client has stood still.
pub const PAUSE: Duration = Duration::from_millis(100);
/// A client that ends its stream later than this after its request has given up, and is not just done sending.
const HALF_CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// The bytes that one client ties up.
#[derive(Clone, Copy, Default)]
pub struct Charge {
    pub total: usize,
    /// The part that is with the members, and is freed whatever the client does.
    pub under_way: usize,
    /// How many of its requests are open.
    pub requests: usize,
}

pub struct Connection<S> {
    pub socket: S,
    pub opened: Time,
    pub side_port: Option<SidePort>,
    pub replies: Replies,
    pub is_admitted: bool,
    pub is_readable: bool,
    pub is_writable: bool,
    /// The end of the stream has arrived, so a short read doesn't mean that there is nothing left.
    has_hung_up: bool,
    /// The connection was reset, its stream ended after a wait, or it has ignored its dismissal.
    has_left: bool,
    hold: Hold,
    gathering: Option<Box<Gathering>>,
    greeting: Greeting,
    last_read: Time,
    /// Of the bytes that were read then. After a full read it is no earlier than that read, which may have unblocked the sender.
    last_arrival: Time,
    /// Of a reply. A notice doesn't count, so no wait grows longer for a client that ignores it.
    last_written: Time,
    last_notice: Time,
    /// Of a notice, at the front of its output.
    notice_bytes: usize,
    /// While its caller sends the front of its output, how much of that is in memory.
    pub lent_bytes: Option<usize>,
    session: Session,
    /// It was known to have sent more than the last burst.
    is_in_a_pipeline: bool,
    /// It has just come from the gateway's predecessor, and nobody read it on its way.
    was_in_transit: bool,
    /// It is older than a freeze of its gateway.
    has_stood_still: bool,
    has_sent_a_write: bool,
    input: Input,
    /// `input` holds no whole request.
    needs_bytes: bool,
    /// Nothing more will be read.
    is_ending: bool,
    /// Nothing more will start before the gateway's successor has it.
    is_moving: bool,
    /// Bytes of requests since it last read all its replies.
    taken: usize,
    has_been_answered: bool,
    /// It sent a request on keys without waiting for its login's reply. `redis-benchmark` does that, and it counts a
    /// `MOVED` as a finished request.
    ignores_redirects: bool,
    library: Library,
    /// As the forwarder knows it.
    patience: Patience,
    pauses: Pauses,
    sends: Sends,
    last_pipeline: LastPipeline,
    first_tries: Option<Box<FirstTries>>,
    bytes_read: u64,
    last_read_bytes: usize,
    /// When a read last found nothing.
    found_empty_at: Time,
    /// Its latest request on keys that went to the forwarder. Scans don't count.
    last_run: Option<Tag>,
    deferred: Option<Box<Deferred>>,
    arrival: Arrival,
    ticket_check: TicketCheck,
    redirects: Option<Box<Redirects>>,
    late_login: LateLogin,
    stopover: Stopover,
    welcome: Welcome,
    was_pinged_as_a_spare: bool,
    /// It came from an earlier process, and had only read.
    is_an_inherited_reader: bool,
    /// It is ioredis's, and was made when every gateway's maps had the [spare slot](ebb_resp::SPARE_SLOT).
    has_a_spare_slot: bool,
    replica_reader: Option<InUse>,
    watching: Watching,
    departure: Option<Box<Departure>>,
    closing: Closing,
    /// And since when.
    dismissal: Option<(Dismissal, Time)>,
    parting: Option<Parting>,
}

impl<S> Connection<S> {
    pub fn new(socket: S, number: u64, now: Time) -> Self {
        Self {
            socket,
            opened: now,
            side_port: None,
            gathering: None,
            greeting: Greeting::default(),
            last_read: now,
            last_arrival: now,
            last_written: now,
            last_notice: now,
            notice_bytes: 0,
            lent_bytes: None,
            replies: Replies::default(),
            is_admitted: false,
            is_readable: true,
            is_writable: true,
            has_hung_up: false,
            has_left: false,
            hold: Hold::default(),
            is_in_a_pipeline: false,
            was_in_transit: false,
            has_stood_still: false,
            has_sent_a_write: false,
            library: Library::NAMELESS,
            session: Session::new(number),
            input: Input::default(),
            needs_bytes: true,
            is_ending: false,
            is_moving: false,
            taken: 0,
            has_been_answered: false,
            ignores_redirects: false,
            patience: Patience::of(PATIENCE),
            pauses: Pauses::default(),
            sends: Sends::default(),
            last_pipeline: LastPipeline::default(),
            first_tries: None,
            bytes_read: 0,
            last_read_bytes: 0,
            found_empty_at: now,
            last_run: None,
            deferred: None,
            arrival: Arrival::default(),
            ticket_check: TicketCheck::default(),
            redirects: None,
            late_login: LateLogin::No,
            stopover: Stopover::default(),
            welcome: Welcome::default(),
            was_pinged_as_a_spare: false,
            is_an_inherited_reader: false,
            has_a_spare_slot: false,
            replica_reader: None,
            watching: Watching::default(),
            departure: None,
            closing: Closing::default(),
            dismissal: None,
            parting: None,
        }
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn current_charge(&self) -> Charge {
        let under_way = self.replies.awaited_bytes();
        let held = self.input.len()
            + self.session.held_bytes()
            + self.replies.held_bytes()
            + self.lent_bytes.unwrap_or(0);
        Charge { total: under_way + held, under_way, requests: self.replies.open() }
    }

    /// `library` follows this after each burst.
    fn current_library(&self) -> Library {
        Library::of(&self.session, &self.greeting, self.ignores_redirects)
    }

    pub fn awaits_admission(&self) -> bool {
        self.session.is_authenticated() && !self.is_admitted
    }

    pub fn last_read(&self) -> Time {
        self.last_read
    }

    /// When it last sent or read anything.
    pub fn last_heard(&self) -> Time {
        self.last_read.max(self.last_written)
    }

    pub fn note_hang_up(&mut self, is_reset: bool, now: Time) {
        // What it sent before that still needs tickets.
        if self.closing.has_ended_its_stream() && !is_reset {
            self.has_hung_up = true;
            return;
        }
        let has_waited = !self.replies.awaits_none() && now > self.last_heard() + HALF_CLOSE_WITHIN;
        if has_waited && self.reads_after_hanging_up() {
            self.refuse(DROPPED);
        }
        self.has_left |= is_reset || has_waited && !(self.has_hung_up || self.reads_after_hanging_up());
        self.watching.is_let_go |= !(is_reset || self.has_hung_up);
        self.has_hung_up = true;
    }

    /// It may have sent its requests again elsewhere, and others after them, so no more of them may run.
    pub fn has_given_up(&self, now: Time) -> bool {
        self.has_left || self.has_hung_up_late(now) && !self.reads_after_hanging_up()
    }

    fn has_hung_up_late(&self, now: Time) -> bool {
        let was_held = self.hold.since.is_some_and(|since| now > since + HALF_CLOSE_WITHIN);
        let was_asked_to = self.closing.has_ended_its_stream() || self.parting.is_some();
        self.has_hung_up && (self.library.times_out || was_held) && !was_asked_to
    }

    /// Whether closing it could make its library send a write again. redis-py resends even those that were answered,
    /// and a library that gives no name may do the same.
    pub fn may_resend_a_write(&self) -> bool {
        self.has_sent_a_write
    }

    pub fn is_refusing(&self) -> bool {
        self.hold.refusal.is_some()
    }

    /// Refuses all that it has sent and that has not started, and the rest of its pipeline.
    pub fn refuse(&mut self, error: &'static str) {
        (self.hold.refusal, self.needs_bytes, self.gathering) = (Some(error), false, None);
    }

    /// The rest would run behind a gap, after a wait of its own for each window.
    pub fn note_given_up(&mut self) {
        if self.library.is_pooled && self.is_in_a_pipeline && !self.is_refusing() {
            self.refuse(GIVEN_UP);
        }
    }

    fn is_gathering(&self) -> bool {
        self.gathering.as_ref().is_some_and(|gathering| gathering.has_a_request())
    }

    /// How far past the budget it may be read.
    pub fn claim_to_reserve(&self, now: Time) -> usize {
        if self.hold.pace.uses_reserve || self.hold.urgent_at(self.library).is_some_and(|at| at <= now) {
            usize::MAX
        } else if self.is_gathering() || self.library.times_out && !self.is_writable {
            // It frees nothing until its send has ended. So whoever has got furthest goes on, and the others wait.
            3 * self.current_charge().total.max(BACKLOG_BYTES / 8)
        } else {
            0
        }
    }

    fn has_room(&self) -> bool {
        self.is_refusing()
            || (self.replies.is_window_open() || self.may_hold_more_redirects())
                && !self.replies.is_backed_up(self.taken)
    }

    pub fn has_requests_to_start(&self) -> bool {
        self.has_requests_to_parse()
            || self.has_tickets_to_apply_for()
            || self.has_a_login_to_report()
            || self.closing.has_a_question()
    }

    fn has_requests_to_parse(&self) -> bool {
        let has_one = self.deferred.as_ref().map_or(!self.needs_bytes, |deferred| deferred.until.is_none());
        has_one && self.has_room() && !self.is_gathering() && !self.is_moving
    }

    pub fn has_bytes_to_write(&self) -> bool {
        self.is_writable && self.lent_bytes.is_none() && self.replies.output.len() > self.kept_bytes()
    }

    fn has_run_requests(&self) -> bool {
        self.last_run.is_some()
    }

    fn has_requests_under_way(&self) -> bool {
        self.last_run.is_some_and(|tag| self.replies.awaits(tag))
    }

    /// Some clients read nothing until they have sent everything, and some time their sends. Both are read ahead.
    pub fn has_bytes_to_read(&self) -> bool {
        let is_read_ahead = self.is_admitted
            && (!self.is_writable || self.library.is_read_ahead || self.hold.pace.is_behind)
            || self.departure.as_deref().is_some_and(|it| self.pilot_awaits_a_follower(it));
        let has_backlog_room = is_read_ahead
            && !self.is_refusing()
            && (self.input.len() < BACKLOG_BYTES
                || self.is_gathering()
                || self.library.may_block_on_its_send);
        self.is_readable && !self.is_ending && (has_backlog_room || self.needs_bytes && self.has_room())
    }

    pub fn is_in_a_request(&self) -> bool {
        self.needs_bytes && !self.is_refusing() && self.has_room() && !self.has_no_backlog()
    }

    fn has_no_backlog(&self) -> bool {
        self.session.is_at_rest() && self.input.is_empty() && self.deferred.is_none()
    }

    /// Nothing of it is in the gateway.
    pub fn is_idle(&self) -> bool {
        self.has_no_backlog() && self.replies.awaits_none() && self.replies.output.is_empty()
    }

    /// It holds its memory because it reads nothing, or sends only part of a request.
    pub fn is_stalling(&self) -> bool {
        let is_sending = self.library.times_out && self.is_readable && !self.is_refusing();
        !self.is_writable && !is_sending
            || (self.is_in_a_request() || self.is_gathering()) && !self.is_readable
    }

    pub fn is_finished(&self) -> bool {
        self.has_left
            || self.is_ending
                && self.needs_bytes
                && self.deferred.is_none()
                && self.replies.awaits_none()
                && self.replies.output.is_empty()
    }
}
