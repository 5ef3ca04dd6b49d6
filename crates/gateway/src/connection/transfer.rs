//! Moving bytes between a connection and its socket.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use ebb_protocol::Time;

use super::gathering::Gathering;
use super::replies::Output;
use super::{Connection, PAUSE, Socket};

/// A larger buffer is freed once it is empty, so that idle connections stay small.
const KEPT_BYTES: usize = 2 << 10;

impl<S: Socket> Connection<S> {
    /// `may_be_old` says that the gateway may have stood still while the bytes arrived.
    pub fn read(&mut self, scratch: &mut [u8], may_be_old: bool, now: Time) -> io::Result<()> {
        // The rest of a patient client's pipeline is left unread on purpose.
        let matters = self.library.times_out || !self.is_in_a_pipeline;
        let age = if (may_be_old || self.was_in_transit) && matters {
            self.socket.silence()?
        } else {
            Duration::ZERO
        };
        match self.socket.read(scratch) {
            Ok(0) => {
                self.watching.is_let_go |= !self.has_hung_up;
                (self.is_ending, self.input.is_complete) = (true, true);
            }
            Ok(count) => {
                self.note_pause(now);
                self.note_read_in_departure(count, now);
                (self.bytes_read, self.last_read_bytes) = (self.bytes_read + count as u64, count);
                self.hold.pace.note_read(count);
                if self.library.sends_in_parts {
                    self.hold.note_read(count, now);
                }
                if self.library.is_gathered && self.is_idle() && !self.is_refusing() {
                    self.gathering = Some(Box::new(Gathering::new(now)));
                }
                self.gathering.iter_mut().for_each(|gathering| gathering.feed(&scratch[..count], now));
                self.input.push(&scratch[..count]);
                let arrival = now.saturating_sub(age);
                (self.needs_bytes, self.last_read) = (false, now);
                self.last_arrival = self.last_arrival.max(if count == scratch.len() { now } else { arrival });
                self.is_readable = count == scratch.len() || self.has_hung_up;
                if age > PAUSE {
                    self.hold.note(arrival);
                    self.end_long_hold(now);
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                (self.is_readable, self.found_empty_at) = (false, now)
            }
            Err(error) => return Err(error),
        }
        if !self.is_readable {
            self.hold.note_dry(self.library);
            self.ticket_check.note_dry(self.bytes_read);
        }
        Ok(())
    }

    /// Due when bytes come. It learns nothing while earlier ones are still to be parsed.
    fn note_pause(&mut self, now: Time) {
        if self.input.is_empty() && self.session.is_between_requests() {
            self.pauses.note_between_requests(self.library.is_pooled);
            self.pauses.has_sent_ahead |= !self.replies.awaits_none();
        } else if self.needs_bytes {
            self.pauses.note_inside_a_request(now - self.last_read);
        }
    }

    pub fn write(&mut self, now: Time) -> io::Result<()> {
        while self.has_bytes_to_write() {
            let (kept, output) = (self.kept_bytes(), &mut self.replies.output);
            match self.socket.write(&output.chunk()[..output.chunk().len().min(output.len() - kept)]) {
                Ok(count) => {
                    if count > self.notice_bytes {
                        (self.has_been_answered, self.last_written) = (true, now);
                    }
                    self.notice_bytes = self.notice_bytes.saturating_sub(count);
                    output.advance(count);
                    self.replies.refill_output();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if self.replies.output.is_empty() {
            self.taken = 0;
        }
        Ok(())
    }

    /// For the caller to send, after which it clears `lent_bytes`. A byte stays, so that the client is still owed a reply.
    pub fn lend_output(&mut self) -> Output {
        let lent = self.replies.output.take_all_but(self.kept_bytes().max(1));
        self.lent_bytes = Some(lent.held_bytes());
        self.notice_bytes = 0;
        lent
    }

    /// Says why it is being closed, unless that could be taken for the reply to a request that has run.
    pub fn say_farewell(&mut self, error: &str) {
        if !self.is_admitted || self.replies.awaits_none() && self.replies.output.is_empty() {
            let _ = self.socket.write(format!("-{error}\r\n").as_bytes());
        }
    }
}

/// A buffer's capacity doesn't count the part that has been consumed.
pub fn release(buffer: &mut BytesMut) {
    if buffer.try_reclaim(KEPT_BYTES + 1) {
        *buffer = BytesMut::new();
    }
}
