//! One non-blocking connection, and the requests in flight on it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::checker::Checker;
use super::request::Request;
use crate::transport::{Transport, connect_from};
use crate::{Dialler, Value, wire};

const MAX_UNSENT_BYTES: usize = 256 << 10;
/// A member this quiet may be frozen. What is held back from it can go elsewhere, instead of ending uncertain.
pub(super) const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(250);

pub(super) struct Link {
    stream: Transport<TcpStream>,
    /// No request is sent until they have come, so a gateway that is down makes none uncertain.
    login_replies_owed: u8,
    output: Vec<u8>,
    output_sent: usize,
    input: Vec<u8>,
    pub in_flight: VecDeque<Request>,
    waiting_since: Time,
}

impl Link {
    pub fn open(
        address: SocketAddr,
        dialler: &Dialler,
        registry: &Registry,
        token: Token,
        now: Time,
    ) -> io::Result<Self> {
        let mut stream = match dialler.source {
            Some(source) => TcpStream::from_std(connect_from(source, address, None)?),
            None => TcpStream::connect(address)?,
        };
        stream.set_nodelay(true)?;
        ebb_net::keep_alive(&stream)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let (output, input, in_flight) =
            (wire::login(&dialler.endpoint.password), Vec::new(), VecDeque::new());
        Ok(Self {
            stream: Transport::new(stream, dialler.tls.as_ref())?,
            login_replies_owed: 2,
            output,
            output_sent: 0,
            input,
            in_flight,
            waiting_since: now,
        })
    }

    pub fn is_logged_in(&self) -> bool {
        self.login_replies_owed == 0
    }

    /// How long it has owed an answer and sent nothing.
    pub fn silence(&self, now: Time) -> Duration {
        let owes = !self.is_logged_in() || !self.in_flight.is_empty();
        if owes { now.saturating_sub(self.waiting_since) } else { Duration::ZERO }
    }

    /// Sends as many waiting requests as fit, in one write.
    pub fn send(
        &mut self,
        waiting: &mut VecDeque<Request>,
        depth: usize,
        checker: &mut Checker,
        now: Time,
    ) -> io::Result<()> {
        if !self.is_logged_in() || self.in_flight.len() >= depth || self.silence(now) > SUSPICIOUS_SILENCE {
            return Ok(());
        }
        if self.in_flight.is_empty() {
            self.waiting_since = now;
        }
        while self.in_flight.len() < depth
            && self.output.len() < MAX_UNSENT_BYTES
            && let Some(mut request) = waiting.pop_front()
        {
            checker.send(&mut request, &mut self.output);
            self.in_flight.push_back(request);
        }
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while self.output_sent < self.output.len() {
            match self.stream.write(&self.output[self.output_sent..]) {
                Ok(length) => self.output_sent += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.output.clear();
        self.output_sent = 0;
        self.stream.send_sealed()
    }

    /// Delivers the replies that have arrived, even if the connection then failed.
    pub fn receive(
        &mut self,
        closing: bool,
        buffer: &mut [u8],
        now: Time,
        mut deliver: impl FnMut(Request, Value),
    ) -> io::Result<()> {
        let still_open = self.read(closing, buffer, now);
        let mut used = 0;
        while let Some((reply, length)) = Value::parse(&self.input[used..])? {
            used += length;
            match self.in_flight.pop_front() {
                Some(request) => deliver(request, reply),
                None if self.login_replies_owed == 2 && matches!(reply, Value::Status(_)) => {
                    self.login_replies_owed = 1
                }
                // Other servers refuse the second command.
                None if self.login_replies_owed == 1 => self.login_replies_owed = 0,
                None => return Err(io::Error::other(format!("unexpected reply {reply:?}"))),
            }
        }
        self.input.drain(..used);
        still_open
    }

    fn read(&mut self, closing: bool, buffer: &mut [u8], now: Time) -> io::Result<()> {
        loop {
            let length = match self.stream.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            self.input.extend_from_slice(&buffer[..length]);
            self.waiting_since = now;
            // A short read emptied the socket, so the system call that would say so can be saved.
            if length < buffer.len() && !closing && self.stream.is_plain() {
                return Ok(());
            }
        }
    }
}
