//! A connection to a member, which all of a cluster's clients share.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use ebb_net::Socket;
use ebb_protocol::{MemberId, Time};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use tokio::sync::OwnedSemaphorePermit;

use super::ServiceId;
use super::answers::{Answers, Receiver};
use super::carried::Carried;
use super::contacts::Connection;
use super::outbox::Outbox;
use crate::connection::Charge;
use crate::wire::Forward;

pub struct Link {
    pub service: ServiceId,
    pub member: MemberId,
    pub address: SocketAddr,
    pub last_used: Time,
    pub charge: Charge,
    pub is_readable: bool,
    pub has_hung_up: bool,
    /// When the first request since the last answer was sent.
    asked_at: Option<Time>,
    socket: Socket,
    /// It is watched for room only then, since a Unix socket reports room each time that the member reads.
    is_full: bool,
    answers: Answers,
    output: Outbox,
    _descriptor: OwnedSemaphorePermit,
}

impl Link {
    pub fn new(
        Connection { socket, address, permit }: Connection,
        service: ServiceId,
        member: MemberId,
        now: Time,
    ) -> Self {
        Self {
            socket,
            service,
            member,
            address,
            last_used: now,
            charge: Charge::default(),
            is_readable: false,
            has_hung_up: false,
            asked_at: None,
            is_full: false,
            answers: Answers::default(),
            output: Outbox::default(),
            _descriptor: permit,
        }
    }

    pub fn current_charge(&self) -> Charge {
        let under_way = self.output.held_bytes();
        Charge { total: under_way, under_way, requests: 0 }
    }

    /// Returns whether nothing else was waiting to be written.
    pub fn push(&mut self, forward: &Forward<&Carried>, now: Time) -> bool {
        let was_empty = self.output.is_empty();
        self.output.push(forward);
        self.last_used = now;
        self.asked_at = self.asked_at.or(forward.operation.map(|_| now));
        was_empty
    }

    /// Due when an answer has come. Returns for how long one was awaited.
    pub fn end_wait(&mut self, now: Time) -> Time {
        now.saturating_sub(self.asked_at.take().unwrap_or(now))
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), token, Interest::READABLE)
    }

    pub fn write(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.socket.send(self.output.next_bytes()) {
                Ok(count) => self.output.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let is_full = !self.output.is_empty();
        if std::mem::replace(&mut self.is_full, is_full) != is_full {
            let interest = if is_full { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, interest)?;
        }
        self.output.shrink();
        Ok(())
    }

    /// Reads once, and returns how much.
    pub fn read(&mut self, scratch: &mut [u8], receiver: &mut impl Receiver) -> io::Result<usize> {
        let count = match self.socket.receive(&mut &mut *scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        self.is_readable = count == scratch.len() || count > 0 && self.has_hung_up;
        self.answers.feed(&scratch[..count], receiver).map(|()| count)
    }
}
