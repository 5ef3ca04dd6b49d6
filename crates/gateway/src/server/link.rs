//! A connection to a member, which all of a cluster's clients share.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use ebb_net::frame;
use ebb_protocol::{MemberId, Time};
use ebb_resp::Request;
use mio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use super::ServiceId;
use super::budget::Charge;
use crate::wire::{Answer, Forward};

/// A larger buffer is freed once it is empty.
const KEPT_BYTES: usize = 128 << 10;

pub struct Link {
    pub socket: TcpStream,
    pub service: ServiceId,
    pub member: MemberId,
    pub last_used: Time,
    pub charge: Charge,
    pub is_readable: bool,
    pub has_hung_up: bool,
    input: BytesMut,
    output: Vec<u8>,
    written: usize,
    _descriptor: OwnedSemaphorePermit,
}

impl Link {
    pub fn new(
        socket: TcpStream,
        permit: OwnedSemaphorePermit,
        service: ServiceId,
        member: MemberId,
        now: Time,
    ) -> Self {
        Self {
            socket,
            service,
            member,
            last_used: now,
            charge: Charge::default(),
            is_readable: false,
            has_hung_up: false,
            input: BytesMut::new(),
            output: Vec::new(),
            written: 0,
            _descriptor: permit,
        }
    }

    pub fn current_charge(&self) -> Charge {
        let under_way = self.output.len() - self.written;
        Charge { total: under_way, under_way }
    }

    /// Returns whether nothing else was waiting to be written.
    pub fn push(&mut self, forward: &Forward<&Request>, now: Time) -> bool {
        let was_empty = self.output.is_empty();
        frame::encode(forward, &mut self.output).expect("a request is smaller than a frame");
        self.last_used = now;
        was_empty
    }

    pub fn write(&mut self) -> io::Result<()> {
        while self.written < self.output.len() {
            match self.socket.write(&self.output[self.written..]) {
                Ok(count) => self.written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        if self.written > self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.written));
            self.output.shrink_to(KEPT_BYTES.max(2 * self.output.len()));
        }
        Ok(())
    }

    /// Reads once.
    pub fn read(&mut self, scratch: &mut [u8], mut receive: impl FnMut(Answer)) -> io::Result<()> {
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        self.is_readable = count == scratch.len() || count > 0 && self.has_hung_up;
        self.input.extend_from_slice(&scratch[..count]);
        while let Some((answer, used)) = frame::decode(&self.input).map_err(io::Error::other)? {
            self.input.advance(used);
            receive(answer);
        }
        if self.input.is_empty() && self.input.try_reclaim(KEPT_BYTES + 1) {
            self.input = BytesMut::new();
        }
        Ok(())
    }
}
