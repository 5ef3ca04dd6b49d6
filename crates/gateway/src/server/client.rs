//! One client's socket, and its requests' way into the forwarder.

use std::io::{self, ErrorKind, Read, Write};
use std::net::IpAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Session, Step};
use mio::net::TcpStream;

use super::budget::Charge;
use super::replies::{BACKLOG_BYTES, Replies};
use super::service::Service;
use super::slot_map::{Nodes, Viewer};
use super::{Role, ServiceId};
use crate::forward::{ClientId, PATIENCE, Patience, Submission};

/// How many requests a client may start before the others have their turn.
const STEPS_PER_TURN: usize = 256;
/// A larger buffer is freed once it is empty, so that idle connections stay small.
const KEPT_BYTES: usize = 2 << 10;

/// For clients that never give up on a request by themselves.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// For `redis-cli` and others that give no name. Every stock client whose timeout is over [`PATIENCE`] and that resends
/// gives one. A person may be waiting, so a refusal that will last comes as soon as ever.
const NAMELESS_PATIENCE: Patience = Patience { usual: LONG_PATIENCE, without_zones: PATIENCE };
/// By the name that a library gives with `CLIENT SETINFO`. One that times out sends its request again as a new one,
/// so it must be answered sooner.
const PATIENCES: [(&str, Duration); 5] = [
    ("ioredis", LONG_PATIENCE),
    ("node-redis", LONG_PATIENCE),
    ("redis-rs", LONG_PATIENCE),
    ("go-redis", Duration::from_millis(2700)),
    ("jedis", Duration::from_millis(1800)),
];

/// The blocking pipeline of redis-rs fails on a `MOVED`, and its part for one node may be a single command. The other
/// two reload their map, and close each connection to a node that has left it, with whatever is under way there.
const NEVER_REDIRECTED: [&str; 3] = ["redis-rs", "node-redis", "ioredis"];

pub struct Client {
    pub socket: TcpStream,
    pub source: IpAddr,
    /// The gateway's own, at which it came in.
    port: u16,
    pub service: ServiceId,
    /// Never reused, unlike its key in the event loop.
    pub number: u64,
    pub opened: Time,
    /// When it last sent or read anything.
    pub last_heard: Time,
    pub replies: Replies,
    pub charge: Charge,
    pub is_admitted: bool,
    pub is_readable: bool,
    pub is_writable: bool,
    /// The end of the stream has arrived, so a short read doesn't mean that there is nothing left.
    pub has_hung_up: bool,
    /// Whether it is on each of the event loop's lists.
    pub is_due: bool,
    pub is_unsent: bool,
    pub is_waiting: bool,
    session: Session,
    input: BytesMut,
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
            last_heard: now,
            replies: Replies::default(),
            charge: Charge::default(),
            is_admitted: false,
            is_readable: true,
            is_writable: true,
            has_hung_up: false,
            is_due: false,
            is_unsent: false,
            is_waiting: false,
            session: Session::new(number),
            input: BytesMut::new(),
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
        Charge { total: under_way + held, under_way }
    }

    pub fn awaits_admission(&self) -> bool {
        self.session.is_authenticated() && !self.is_admitted
    }

    fn has_room(&self) -> bool {
        self.replies.is_window_open() && !self.replies.is_backed_up(self.taken)
    }

    pub fn has_requests_to_start(&self) -> bool {
        !self.needs_bytes && self.has_room()
    }

    /// Some clients read nothing until they have sent everything, so those that are behind are read from too.
    pub fn has_bytes_to_read(&self) -> bool {
        let is_behind = self.is_admitted && !self.is_writable && self.input.len() < BACKLOG_BYTES;
        self.is_readable && !self.is_ending && (is_behind || self.needs_bytes && self.has_room())
    }

    pub fn is_in_a_request(&self) -> bool {
        self.needs_bytes && self.has_room() && !(self.session.is_at_rest() && self.input.is_empty())
    }

    /// It holds its memory because it reads nothing, or sends only part of a request.
    pub fn is_stalling(&self) -> bool {
        !self.is_writable || self.is_in_a_request() && !self.is_readable
    }

    pub fn is_finished(&self) -> bool {
        self.is_ending && self.needs_bytes && self.replies.awaits_none() && self.replies.output.is_empty()
    }

    pub fn read(&mut self, scratch: &mut [u8], now: Time) -> io::Result<()> {
        match self.socket.read(scratch) {
            Ok(0) => self.is_ending = true,
            Ok(count) => {
                self.input.extend_from_slice(&scratch[..count]);
                (self.needs_bytes, self.last_heard) = (false, now);
                self.is_readable = count == scratch.len() || self.has_hung_up;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn write(&mut self, now: Time) -> io::Result<()> {
        let output = &mut self.replies.output;
        while self.is_writable && !output.is_empty() {
            match self.socket.write(output) {
                Ok(count) => {
                    (self.has_been_answered, self.last_heard) = (true, now);
                    if count == output.len() && count <= KEPT_BYTES {
                        output.clear();
                    } else {
                        output.advance(count);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if output.is_empty() {
            self.taken = 0;
            release(output);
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
        now: Time,
    ) {
        let is_fresh = self.session.is_at_rest();
        let was_at_rest = is_fresh && self.replies.awaits_none();
        let mut steps = 0;
        while steps < STEPS_PER_TURN && self.has_requests_to_start() && !self.awaits_admission() {
            let (before, viewer) = (self.input.len(), self.viewer());
            let step = self.session.next(&mut self.input, &service.front(viewer));
            self.taken += before - self.input.len();
            self.needs_bytes = step.is_none() || self.input.is_empty();
            steps += usize::from(step.is_some());
            match step {
                None => {}
                Some(Step::Reply(reply)) => self.replies.push(reply),
                Some(Step::Close(reply)) => {
                    self.replies.push(reply);
                    (self.is_ending, self.needs_bytes, self.input) = (true, true, BytesMut::new());
                }
                Some(Step::CountKeys) => {
                    service.count_keys(id, self.replies.reserve(0, now), viewer.sees_one_node())
                }
                Some(Step::Run(operation)) => {
                    self.ignores_redirects |= !self.has_been_answered;
                    let tag = self.replies.reserve(operation.bytes(), now);
                    burst.push(Submission { tag, operation, is_elsewhere: false, is_redirectable: false });
                }
            }
        }
        if self.input.is_empty() {
            release(&mut self.input);
        }
        if burst.is_empty() && self.replies.awaits_none() {
            return;
        }
        let more_follows = self.is_readable || !self.input.is_empty() || !self.session.is_at_rest();
        // A stock client follows the redirect of a lone command. That of a pipeline or a transaction it may not.
        let is_lone = was_at_rest && steps == 1 && !more_follows && self.follows_redirects();
        if !self.session.is_proxied() {
            for Submission { operation, is_elsewhere, is_redirectable, .. } in burst.iter_mut() {
                // A client that sends `EXEC` by itself would send only that to the other node.
                *is_redirectable = is_lone || is_fresh && service.role() != Role::Host;
                *is_elsewhere = !operation.is_scan() && service.map.is_elsewhere(operation.slot(), now);
            }
        }
        let patience = self.patience();
        if std::mem::replace(&mut self.patience, patience) != patience {
            service.forwarder.set_patience(id, patience);
        }
        service.submit(id, burst, more_follows, now);
    }

    fn viewer(&self) -> Viewer {
        let nodes = match self.session.library() {
            _ if self.session.is_proxied() => Nodes::This,
            // It forgets a node whose connection closes, and then sends each of that node's commands to any other.
            library if library.starts_with(b"ioredis") => Nodes::OneHost(self.number),
            _ => Nodes::All,
        };
        Viewer { port: self.port, nodes }
    }

    fn follows_redirects(&self) -> bool {
        !self.ignores_redirects
            && !NEVER_REDIRECTED.iter().any(|name| self.session.library().starts_with(name.as_bytes()))
    }

    fn patience(&self) -> Patience {
        let library = self.session.library();
        let known = PATIENCES.iter().find(|(name, _)| library.starts_with(name.as_bytes()));
        match self.session.is_proxied() || self.ignores_redirects {
            true => Patience::of(LONG_PATIENCE),
            false if library.is_empty() => NAMELESS_PATIENCE,
            false => Patience::of(known.map_or(PATIENCE, |(_, patience)| *patience)),
        }
    }
}

/// A buffer's capacity doesn't count the part that has been consumed.
fn release(buffer: &mut BytesMut) {
    if buffer.try_reclaim(KEPT_BYTES + 1) {
        *buffer = BytesMut::new();
    }
}
