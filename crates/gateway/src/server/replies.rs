//! One client's replies, put back in the order of its requests.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use ebb_protocol::Time;

use crate::forward::Tag;

/// A connection may have this many requests under way, or bytes of them.
const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 8 << 20;
/// A reply's size isn't known beforehand, so the window opens only as small ones come.
const FIRST_WINDOW: usize = 16;
/// Past this many unread bytes, requests wait if their replies have been larger than they.
const UNREAD_BYTES: usize = 256 << 10;
/// The most that waits in either direction, for a client that sends a whole pipeline before it reads.
pub const BACKLOG_BYTES: usize = 64 << 20;

enum Place {
    /// With the request's size, and when it came.
    Awaited(usize, Time),
    Ready(Bytes),
}

pub struct Replies {
    /// Ready for the socket.
    pub output: BytesMut,
    places: VecDeque<Place>,
    first_tag: Tag,
    awaited_bytes: usize,
    ready_bytes: usize,
    window: usize,
}

impl Default for Replies {
    fn default() -> Self {
        let (output, places) = Default::default();
        Self { output, places, first_tag: 0, awaited_bytes: 0, ready_bytes: 0, window: FIRST_WINDOW }
    }
}

impl Replies {
    pub fn awaits_none(&self) -> bool {
        self.places.is_empty()
    }

    pub fn awaited_bytes(&self) -> usize {
        self.awaited_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.ready_bytes + self.output.len()
    }

    pub fn is_window_open(&self) -> bool {
        self.places.len() < self.window && self.awaited_bytes + self.ready_bytes < WINDOW_BYTES
    }

    /// Whether it takes less memory to keep the client's next requests than their replies. `taken` is the size of
    /// those that have run since it last read everything.
    pub fn is_backed_up(&self, taken: usize) -> bool {
        self.output.len() > taken.clamp(UNREAD_BYTES, BACKLOG_BYTES)
    }

    pub fn reserve(&mut self, request_bytes: usize, now: Time) -> Tag {
        self.places.push_back(Place::Awaited(request_bytes, now));
        self.awaited_bytes += request_bytes;
        self.first_tag + self.places.len() as Tag - 1
    }

    pub fn push(&mut self, reply: Bytes) {
        let tag = self.reserve(0, Time::ZERO);
        self.fill(tag, reply);
    }

    /// Returns when the request came.
    pub fn fill(&mut self, tag: Tag, reply: Bytes) -> Time {
        self.window = (self.window + 1).min(WINDOW_BYTES / 2 / reply.len().max(1)).clamp(1, WINDOW);
        self.ready_bytes += reply.len();
        let place = &mut self.places[(tag - self.first_tag) as usize];
        let Place::Awaited(request_bytes, came) = std::mem::replace(place, Place::Ready(reply)) else {
            unreachable!("a request gets one reply");
        };
        self.awaited_bytes -= request_bytes;
        while let Some(Place::Ready(reply)) =
            self.places.pop_front_if(|place| matches!(place, Place::Ready(_)))
        {
            self.output.extend_from_slice(&reply);
            self.ready_bytes -= reply.len();
            self.first_tag += 1;
        }
        came
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_leave_in_the_order_of_their_requests() {
        let mut replies = Replies::default();
        let [first, second] = [10, WINDOW_BYTES].map(|bytes| replies.reserve(bytes, Time::ZERO));
        assert!(!replies.is_window_open());
        replies.push("c".into());
        replies.fill(second, "b".into());
        assert!(replies.output.is_empty() && replies.held_bytes() == 2);
        replies.fill(first, "a".into());
        assert_eq!(replies.output, "abc");
        assert!(replies.awaits_none() && replies.is_window_open());
    }

    #[test]
    fn a_large_reply_closes_the_window() {
        let mut replies = Replies::default();
        let [first, _] = [1, 1].map(|bytes| replies.reserve(bytes, Time::ZERO));
        replies.fill(first, vec![0; WINDOW_BYTES / 2].into());
        assert!(!replies.is_window_open() && replies.is_backed_up(2));
    }
}
