//! The frames that a link has yet to send.
//!
//! The forwarder keeps each request until it is answered, so a whole frame would double its memory. A large request
//! is therefore encoded only as the socket takes it, one part at a time.

use std::collections::VecDeque;
use std::rc::Rc;

use ebb_net::frame;
use ebb_resp::Request;

use super::carried::Carried;
use crate::wire::Forward;

/// So many bytes are encoded ahead of the socket. A larger buffer is freed once it is empty.
const AHEAD_BYTES: usize = 128 << 10;
/// Each part takes a pass over the request's arguments, so the largest requests have larger parts.
const MOST_PARTS: usize = 16;
const FITS: &str = "a request is smaller than a frame";

#[derive(Default)]
pub struct Outbox {
    front: Vec<u8>,
    sent: usize,
    later: VecDeque<Unencoded>,
    /// What `later` keeps in memory.
    later_bytes: usize,
}

struct Unencoded {
    forward: Forward<Rc<Request>>,
    encoded_bytes: usize,
    /// The frames of the small requests that follow it.
    followers: Vec<u8>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.sent == self.front.len() && self.later.is_empty()
    }

    /// This includes the queued requests, since the forwarder may give one up and leave it here.
    pub fn held_bytes(&self) -> usize {
        self.front.len() - self.sent + self.later_bytes
    }

    pub fn push(&mut self, forward: &Forward<&Carried>) {
        if let Some(Carried::Large(request)) = forward.operation
            && self.held_bytes() + request.bytes() > AHEAD_BYTES
        {
            self.later_bytes += request.bytes();
            let forward = forward.carrying(request.clone());
            self.later.push_back(Unencoded { forward, encoded_bytes: 0, followers: Vec::new() });
        } else if let Some(Unencoded { followers, .. }) = self.later.back_mut() {
            self.later_bytes -= followers.len();
            frame::encode(forward, followers).expect(FITS);
            self.later_bytes += followers.len();
        } else {
            frame::encode(forward, &mut self.front).expect(FITS);
        }
    }

    /// The next bytes for the socket. Those that it doesn't take come first again, as TLS requires.
    pub fn next_bytes(&mut self) -> &[u8] {
        if self.sent == self.front.len() {
            self.sent = 0;
            self.front.clear();
            while self.front.len() < AHEAD_BYTES && self.encode_a_part() {}
        }
        &self.front[self.sent..]
    }

    pub fn advance(&mut self, count: usize) {
        self.sent += count;
    }

    /// Due once the socket has taken all that it will.
    pub fn shrink(&mut self) {
        if self.sent > self.front.len() / 2 {
            self.front.drain(..std::mem::take(&mut self.sent));
        }
        self.front.shrink_to(AHEAD_BYTES.max(2 * self.front.len()));
        self.later.shrink_to(2 * self.later.len());
    }

    /// Returns whether there was one.
    fn encode_a_part(&mut self) -> bool {
        let Some(Unencoded { forward, encoded_bytes, followers }) = self.later.front_mut() else {
            return false;
        };
        let request = forward.operation.as_deref().expect("only requests are large");
        let part = *encoded_bytes..*encoded_bytes + AHEAD_BYTES.max(request.bytes() / MOST_PARTS);
        *encoded_bytes = part.end;
        if frame::encode_part(&forward.carrying(request), part, &mut self.front).expect(FITS) {
            self.later_bytes -= request.bytes() + followers.len();
            self.front.append(followers);
            self.later.pop_front();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use ebb_protocol::operation::{Session, Stamp};

    use super::*;
    use crate::wire::CopyId;

    #[test]
    fn frames_leave_whole_and_in_order_and_no_large_request_is_copied_whole() {
        let stamp = Stamp { slot: 0, session: Session { generation: 1, id: 2 }, after: 0, turn: None };
        let edge = (AHEAD_BYTES - 40..AHEAD_BYTES).chain([5]);
        let sizes = Vec::from_iter([5, 2000, 8 << 20, 7, 2000, 8 << 20, 8 << 20].into_iter().chain(edge));
        for step in [1000, 70_000, usize::MAX] {
            let (mut outbox, mut expected, mut sent) = (Outbox::default(), Vec::new(), Vec::new());
            let mut send = |outbox: &mut Outbox| {
                let bytes = outbox.next_bytes();
                let taken = &bytes[..bytes.len().min(step)];
                sent.extend_from_slice(taken);
                let count = taken.len();
                outbox.advance(count);
                outbox.shrink();
                assert!(outbox.front.capacity() < 2 << 20);
            };
            for (request, &size) in (0..).zip(&sizes) {
                let value = Bytes::from_iter((0..size).map(|at| (at % 251) as u8));
                let operation = Carried::from(Request::set("key".into(), value));
                let id = CopyId { request, copy: 1 };
                let forward = Forward { id, stamp, age_micros: 3, sent: None, operation: Some(&operation) };
                frame::encode(&forward, &mut expected).unwrap();
                outbox.push(&forward);
                if request % 3 == 2 {
                    send(&mut outbox);
                }
            }
            while !outbox.is_empty() {
                send(&mut outbox);
            }
            assert!(sent == expected && outbox.held_bytes() == 0, "in steps of {step}");
        }
    }
}
