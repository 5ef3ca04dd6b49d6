//! One client's socket, and its requests' way into the forwarder.

use std::io::{self, ErrorKind, Read, Write};
use std::net::IpAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use ebb_protocol::Time;
use ebb_protocol::map::GATEWAY_LISTER;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Session, Step};
use mio::net::TcpStream;

use super::budget::{ALLOWANCE, Charge};
use super::gathering::{Gathering, LONGEST_QUIET, MOST_GATHERED_BYTES};
use super::greeting::Greeting;
use super::hold::{Hold, TO_CATCH_UP};
use super::input::Input;
use super::library::Library;
use super::replies::{BACKLOG_BYTES, GIVEN_UP, NO_ROOM, Replies, TOO_SLOW};
use super::service::Service;
use super::slot_map::{Nodes, Viewer};
use super::{ServiceId, tcp};
use crate::forward::{ClientId, PATIENCE, Patience, Submission};

/// A larger buffer is freed once it is empty, so that idle connections stay small.
const KEPT_BYTES: usize = 2 << 10;
/// A gateway that takes longer than this to get to a client has stood still.
pub const PAUSE: Duration = Duration::from_millis(100);
/// A client that ends its stream later than this after its request has given up, and is not just done sending.
const HALF_CLOSE_WITHIN: Duration = Duration::from_secs(1);
/// An event loop that stands still until a timeout is due ignores a reply that came meanwhile, and sends the request
/// again. With a notice this often, it has to stand still for nearly the whole timeout.
const NOTICE_EVERY: Duration = Duration::from_secs(1);
/// A reply from the gateway itself that is larger takes more room than a refusal is worth.
const SHORT_REPLY_BYTES: usize = 256;

pub struct Client {
    pub socket: TcpStream,
    pub source: IpAddr,
    /// The gateway's own, at which it came in.
    port: u16,
    pub service: ServiceId,
    /// Never reused, unlike its key in the event loop.
    pub number: u64,
    pub opened: Time,
    pub replies: Replies,
    pub charge: Charge,
    pub is_admitted: bool,
    pub is_readable: bool,
    pub is_writable: bool,
    /// Whether it is on each of the event loop's lists.
    pub is_due: bool,
    pub is_unsent: bool,
    pub is_waiting: bool,
    /// When the event loop will next review it.
    pub alarm: Option<Time>,
    /// The end of the stream has arrived, so a short read doesn't mean that there is nothing left.
    has_hung_up: bool,
    /// The connection was reset, or its stream ended after a wait.
    has_left: bool,
    hold: Hold,
    gathering: Option<Box<Gathering>>,
    greeting: Greeting,
    last_read: Time,
    /// Of the bytes that were read then.
    last_arrival: Time,
    /// Of a reply. A notice doesn't count, so no wait grows longer for a client that ignores it.
    last_written: Time,
    last_notice: Time,
    /// Of a notice, at the front of its output.
    notice_bytes: usize,
    session: Session,
    /// It was known to have sent more than the last burst.
    is_in_a_pipeline: bool,
    has_sent_a_write: bool,
    input: Input,
    /// `input` holds no whole request.
    needs_bytes: bool,
    /// Nothing more will be read.
    is_ending: bool,
    /// Bytes of requests since it last read all its replies.
    taken: usize,
    has_been_answered: bool,
    /// It sent a request on keys without waiting for its login's reply. `redis-benchmark` does that, and it counts a
    /// `MOVED` as a finished request.
    ignores_redirects: bool,
    library: Library,
    /// As the forwarder knows it.
    patience: Patience,
}

impl Client {
    pub fn new(socket: TcpStream, source: IpAddr, service: ServiceId, number: u64, now: Time) -> Self {
        Self {
            port: socket.local_addr().map_or(0, |address| address.port()),
            socket,
            source,
            service,
            number,
            opened: now,
            gathering: None,
            greeting: Greeting::default(),
            last_read: now,
            last_arrival: now,
            last_written: now,
            last_notice: now,
            notice_bytes: 0,
            replies: Replies::default(),
            charge: Charge::default(),
            is_admitted: false,
            is_readable: true,
            is_writable: true,
            has_hung_up: false,
            has_left: false,
            hold: Hold::default(),
            is_in_a_pipeline: false,
            has_sent_a_write: false,
            library: Library::NAMELESS,
            is_due: false,
            is_unsent: false,
            is_waiting: false,
            alarm: None,
            session: Session::new(number),
            input: Input::default(),
            needs_bytes: true,
            is_ending: false,
            taken: 0,
            has_been_answered: false,
            ignores_redirects: false,
            patience: Patience::of(PATIENCE),
        }
    }

    pub fn current_charge(&self) -> Charge {
        let under_way = self.replies.awaited_bytes();
        let held = self.input.len() + self.session.held_bytes() + self.replies.held_bytes();
        Charge { total: under_way + held, under_way, requests: self.replies.open() }
    }

    pub fn awaits_admission(&self) -> bool {
        self.session.is_authenticated() && !self.is_admitted
    }

    /// When it last sent or read anything.
    pub fn last_heard(&self) -> Time {
        self.last_read.max(self.last_written)
    }

    pub fn note_hang_up(&mut self, is_reset: bool, now: Time) {
        let has_waited = !self.replies.awaits_none() && now > self.last_heard() + HALF_CLOSE_WITHIN;
        self.has_left |= is_reset || has_waited && !self.has_hung_up;
        self.has_hung_up = true;
    }

    /// It may have sent its requests again elsewhere, and others after them, so no more of them may run.
    pub fn has_given_up(&self, now: Time) -> bool {
        let was_held = self.hold.since.is_some_and(|since| now > since + HALF_CLOSE_WITHIN);
        self.has_left || self.has_hung_up && (self.library.times_out || was_held)
    }

    /// Whether closing it could make its library send a write again. redis-py resends even those that were answered.
    pub fn may_resend_a_write(&self) -> bool {
        self.has_sent_a_write && self.session.library().is_some()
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
        if self.hold.urgent_at(self.library).is_some_and(|at| at <= now) {
            usize::MAX
        } else if self.is_gathering() || self.library.times_out && !self.is_writable {
            // It frees nothing until its send has ended. So whoever has got furthest goes on, and the others wait.
            3 * self.charge.total.max(BACKLOG_BYTES / 8)
        } else {
            0
        }
    }

    /// Ends the waits that are over. Returns when to look again.
    pub fn review_waits(&mut self, has_budget: bool, now: Time) -> Option<Time> {
        let ends = [
            self.greeting.review(&mut self.replies, now),
            self.review_gathering(now),
            self.review_hold(has_budget, now),
            self.review_refusal(now),
            self.review_notice(now),
        ];
        ends.into_iter().flatten().min()
    }

    fn review_gathering(&mut self, now: Time) -> Option<Time> {
        let gathering = self.gathering.as_ref()?;
        let end =
            if self.is_readable { None } else { gathering.end(|| tcp::segment_bytes(&self.socket).ok()) };
        let began = gathering.pipeline_began();
        let limit = began.map(|began| began + self.library.patience.usual - TO_CATCH_UP);
        if limit.is_some_and(|limit| limit <= now) {
            self.refuse(TOO_SLOW);
        } else if self.is_ending || end.is_some_and(|end| end <= now) {
            // Its timeout has run meanwhile, and through any pause of the gateway's.
            let since = began.unwrap_or(self.last_read);
            if now > since + PAUSE {
                self.hold.note(since);
            }
            self.gathering = None;
        } else if self.input.len() > MOST_GATHERED_BYTES {
            self.refuse(NO_ROOM);
        }
        end.into_iter().chain(limit).min().filter(|_| self.gathering.is_some())
    }

    /// Notes whether it is left unread.
    fn review_hold(&mut self, has_budget: bool, now: Time) -> Option<Time> {
        let is_held = !has_budget || self.library.times_out && !self.has_bytes_to_read();
        if !is_held || !self.is_readable || self.is_ending || self.is_refusing() {
            return None;
        }
        self.hold.note_no_room(now);
        self.end_long_hold(now);
        [self.hold.urgent_at(self.library), self.hold.ends_at(self.library)]
            .into_iter()
            .flatten()
            .find(|at| *at > now)
    }

    fn end_long_hold(&mut self, now: Time) {
        if self.hold.ends_at(self.library).is_some_and(|end| end <= now) {
            self.refuse(NO_ROOM);
        }
    }

    /// Refusing is faster than sending, so an empty socket doesn't show that a pipeline has ended. A silence does, and
    /// as the last reply is withheld until then, no later pipeline is taken for part of this one.
    fn review_refusal(&mut self, now: Time) -> Option<Time> {
        let has_caught_up = self.needs_bytes && (!self.is_readable || self.is_ending);
        if !(self.is_refusing() && self.library.is_pooled && has_caught_up) {
            return None;
        }
        let end = self.last_arrival + LONGEST_QUIET;
        if end <= now {
            self.replies.release_refusal();
            if self.has_no_backlog() {
                self.hold = Hold::default();
            }
        }
        (end > now).then_some(end)
    }

    fn review_notice(&mut self, now: Time) -> Option<Time> {
        if !(self.library.heeds_notices && self.replies.keeps_waiting()) {
            return None;
        }
        let due = self.last_heard().max(self.last_notice) + NOTICE_EVERY;
        if due <= now {
            (self.last_notice, self.notice_bytes) = (now, self.replies.push_notice());
        }
        (due > now).then_some(due)
    }

    fn has_room(&self) -> bool {
        self.is_refusing() || self.replies.is_window_open() && !self.replies.is_backed_up(self.taken)
    }

    pub fn has_requests_to_start(&self) -> bool {
        !self.needs_bytes && self.has_room() && !self.is_gathering()
    }

    /// Some clients read nothing until they have sent everything, and some time their sends. Both are read ahead.
    pub fn has_bytes_to_read(&self) -> bool {
        let is_read_ahead = self.is_admitted && (!self.is_writable || self.library.is_read_ahead);
        let has_backlog_room =
            is_read_ahead && !self.is_refusing() && (self.input.len() < BACKLOG_BYTES || self.is_gathering());
        self.is_readable && !self.is_ending && (has_backlog_room || self.needs_bytes && self.has_room())
    }

    pub fn is_in_a_request(&self) -> bool {
        self.needs_bytes && !self.is_refusing() && self.has_room() && !self.has_no_backlog()
    }

    fn has_no_backlog(&self) -> bool {
        self.session.is_at_rest() && self.input.is_empty()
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
        self.is_ending && self.needs_bytes && self.replies.awaits_none() && self.replies.output.is_empty()
    }

    /// `may_be_old` says that the gateway may have stood still while the bytes arrived.
    pub fn read(&mut self, scratch: &mut [u8], may_be_old: bool, now: Time) -> io::Result<()> {
        // The rest of a patient client's pipeline is left unread on purpose.
        let matters = self.library.times_out || !self.is_in_a_pipeline;
        let age = if may_be_old && matters { tcp::silence(&self.socket)? } else { Duration::ZERO };
        match self.socket.read(scratch) {
            Ok(0) => self.is_ending = true,
            Ok(count) => {
                if self.library.sends_in_parts {
                    self.hold.note_read(count, now);
                }
                if self.library.is_gathered && self.is_idle() && !self.is_refusing() {
                    self.gathering = Some(Box::new(Gathering::new(now)));
                }
                self.gathering.iter_mut().for_each(|gathering| gathering.feed(&scratch[..count], now));
                self.input.push(&scratch[..count]);
                (self.needs_bytes, self.last_read, self.last_arrival) = (false, now, now.saturating_sub(age));
                self.is_readable = count == scratch.len() || self.has_hung_up;
                if age > PAUSE {
                    self.hold.note(self.last_arrival);
                    self.end_long_hold(now);
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
            Err(error) => return Err(error),
        }
        if !self.is_readable {
            self.hold.note_dry(self.library);
        }
        Ok(())
    }

    pub fn write(&mut self, now: Time) -> io::Result<()> {
        while self.is_writable && !self.replies.output.is_empty() {
            let output = &mut self.replies.output;
            match self.socket.write(output) {
                Ok(count) => {
                    if count > self.notice_bytes {
                        (self.has_been_answered, self.last_written) = (true, now);
                    }
                    self.notice_bytes = self.notice_bytes.saturating_sub(count);
                    if count == output.len() && count <= KEPT_BYTES {
                        output.clear();
                    } else {
                        output.advance(count);
                    }
                    self.replies.refill_output();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if self.replies.output.is_empty() {
            self.taken = 0;
            release(&mut self.replies.output);
        }
        Ok(())
    }

    /// Says why it is being closed, unless that could be taken for the reply to a request that has run.
    pub fn say_farewell(&mut self, error: &str) {
        if !self.is_admitted || self.replies.awaits_none() && self.replies.output.is_empty() {
            let _ = self.socket.write(format!("-{error}\r\n").as_bytes());
        }
    }

    /// Stops at a login, which has to be admitted first.
    pub fn start_requests(
        &mut self,
        id: ClientId,
        service: &mut Service,
        burst: &mut Vec<Submission<Request>>,
        most_steps: usize,
        now: Time,
    ) {
        self.review_gathering(now);
        let was_at_rest = !self.is_in_a_pipeline && self.replies.awaits_none();
        if was_at_rest {
            self.replies.begin_pipeline();
        }
        let since = self.waits_since(now);
        let mut steps = 0;
        while steps < most_steps && self.has_requests_to_start() && !self.awaits_admission() {
            let (before, viewer) = (self.input.len(), self.viewer());
            let step = self.session.next(self.input.front(), &service.front(viewer));
            self.taken += before - self.input.len();
            self.needs_bytes =
                step.is_none() && !self.input.has_more_than_its_front() || self.input.is_empty();
            steps += usize::from(step.is_some());
            let step = step.and_then(|step| {
                let replies = (&mut self.replies, &service.kept_replies);
                self.greeting.pass(step, &self.session, self.has_been_answered, replies, now)
            });
            let is_small = |reply: &[u8]| {
                reply.len() <= SHORT_REPLY_BYTES && self.replies.held_bytes() < 2 * BACKLOG_BYTES
            };
            match step {
                None => self.drop_refused_part(service),
                Some(Step::Reply(reply)) if !self.is_refusing() || is_small(&reply) => {
                    self.replies.push(reply);
                }
                Some(Step::Close(reply)) => {
                    self.replies.push(reply);
                    (self.is_ending, self.needs_bytes, self.input) = (true, true, Input::default());
                }
                Some(_) if self.is_refusing() => self.push_refusal(service),
                Some(Step::Reply(_)) => unreachable!("it was pushed or refused"),
                Some(Step::CountKeys) => service.count_keys(
                    id,
                    self.replies.reserve(0, false, now),
                    service.map.counts_all(viewer),
                ),
                Some(Step::Run(operation)) => {
                    self.ignores_redirects |= !self.has_been_answered;
                    let may_write = operation.may_write();
                    self.has_sent_a_write |= may_write;
                    self.hold.has_written |= may_write;
                    let tag = self.replies.reserve(operation.bytes(), operation.may_return_values(), now);
                    burst.push(Submission {
                        tag,
                        operation,
                        since,
                        is_elsewhere: false,
                        is_redirectable: false,
                    });
                }
            }
        }
        if self.input.is_empty() {
            release(self.input.front());
        }
        self.library = Library::of(&self.session, &self.greeting, self.ignores_redirects);
        let more_follows = self.is_readable && !self.is_ending || !self.has_no_backlog();
        self.is_in_a_pipeline = more_follows;
        if !(more_follows || self.is_refusing() && self.library.is_pooled) {
            self.hold = Hold::default();
        }
        if burst.is_empty() && self.replies.awaits_none() {
            return;
        }
        // A stock client follows the redirect of a lone command. That of a pipeline or a transaction it may not.
        let is_lone = was_at_rest && steps == 1 && !more_follows;
        if self.library.is_redirected {
            for Submission { operation, is_elsewhere, is_redirectable, .. } in burst.iter_mut() {
                *is_elsewhere = is_lone && service.map.is_elsewhere(operation.slot());
                *is_redirectable = !operation.is_scan();
            }
        }
        let patience = self.library.patience;
        if std::mem::replace(&mut self.patience, patience) != patience {
            service.forwarder.set_patience(id, patience);
        }
        service.submit(id, burst, now);
    }

    /// When the timeout began to run for the requests that start now.
    fn waits_since(&self, now: Time) -> Time {
        match self.hold.since.filter(|_| self.library.times_out) {
            held if !self.library.patience.is_renewed => held.unwrap_or(self.last_read),
            held => held.map_or(now, |since| since.max(self.last_written)),
        }
    }

    fn drop_refused_part(&mut self, service: &mut Service) {
        if self.is_refusing() && self.session.drop_unfinished(ALLOWANCE, NO_ROOM) {
            self.push_refusal(service);
        }
    }

    fn push_refusal(&mut self, service: &mut Service) {
        service.metrics.cluster_down += 1;
        self.replies.push_refusal(self.hold.refusal.unwrap_or(NO_ROOM), self.library.is_pooled);
    }

    fn viewer(&self) -> Viewer {
        let nodes = match self.session.library() {
            _ if self.session.is_proxied() => Nodes::This,
            // It forgets a node whose connection closes, and then sends each of that node's commands to any other.
            Some(library) if library.starts_with(b"ioredis") => Nodes::OneHost(self.number),
            Some(library) if library == GATEWAY_LISTER.as_bytes() => Nodes::MainPorts,
            // It may be ioredis with no name. A map of one node gives any other client right answers too.
            None | Some(b"") if self.session.logs_in_in_lower_case() => Nodes::OneHost(self.number),
            // It forgets the address that it was given, and would be lost once the hosts of its map are gone.
            Some(library) if library.starts_with(b"redis-py") => Nodes::AllAndEndpoint,
            _ => Nodes::All,
        };
        Viewer { port: self.port, nodes }
    }
}

/// A buffer's capacity doesn't count the part that has been consumed.
fn release(buffer: &mut BytesMut) {
    if buffer.try_reclaim(KEPT_BYTES + 1) {
        *buffer = BytesMut::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The event loop would not come back to it, since no event is due.
    #[test]
    fn a_write_leaves_no_refusal_behind_while_the_socket_has_room() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, source) = listener.accept().unwrap();
        std::thread::spawn(move || io::copy(&mut peer, &mut io::sink()));
        let mut client = Client::new(TcpStream::from_std(socket), source.ip(), 1, 1, Time::ZERO);
        (0..100_000).for_each(|_| client.replies.push_refusal(NO_ROOM, false));
        client.write(Time::ZERO).unwrap();
        assert!(client.is_idle());
    }
}
