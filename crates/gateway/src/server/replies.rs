//! One client's replies, put back in the order of its requests.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use ebb_protocol::Time;

use crate::forward::{Tag, Unread};

/// A connection may have this many requests under way, or bytes of them.
const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 8 << 20;
/// A reply's size isn't known beforehand, so the window opens only as small ones come.
const FIRST_WINDOW: usize = 16;
/// The same for reads, anew in each pipeline, since an earlier one says nothing of this one's values.
const FIRST_READS: usize = 64;
/// Past this many unread bytes, requests wait if their replies have been larger than they.
const UNREAD_BYTES: usize = 256 << 10;
/// The most that waits in either direction, for a client that sends a whole pipeline before it reads.
pub const BACKLOG_BYTES: usize = 64 << 20;
const REFUSAL: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: the gateway has no room for it; send shorter pipelines, or fewer at once\r\n";

enum Place {
    Awaited {
        request_bytes: usize,
        is_read: bool,
        came: Time,
    },
    Ready(Bytes),
    /// This many in a row, which are written out only as the client reads.
    Refused(usize),
}

pub struct Replies {
    /// Ready for the socket.
    pub output: BytesMut,
    places: VecDeque<Place>,
    first_tag: Tag,
    awaited_bytes: usize,
    ready_bytes: usize,
    window: usize,
    awaited_reads: usize,
    read_window: usize,
}

impl Default for Replies {
    fn default() -> Self {
        let (output, places) = Default::default();
        Self {
            output,
            places,
            first_tag: 0,
            awaited_bytes: 0,
            ready_bytes: 0,
            window: FIRST_WINDOW,
            awaited_reads: 0,
            read_window: FIRST_READS,
        }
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
        self.ready_bytes + self.output.len() + self.places.len().saturating_sub(WINDOW) * size_of::<Place>()
    }

    pub fn unread(&self) -> Unread {
        let (all, is_awaited) =
            (self.held_bytes(), matches!(self.places.front(), Some(Place::Awaited { .. })));
        Unread { all, sendable: if is_awaited { self.output.len() } else { all } }
    }

    pub fn is_window_open(&self) -> bool {
        self.places.len() < self.window
            && self.awaited_reads < self.read_window
            && self.awaited_bytes + self.ready_bytes < WINDOW_BYTES
    }

    /// Whether it takes less memory to keep the client's next requests than their replies. `taken` is the size of
    /// those that have run since it last read everything.
    pub fn is_backed_up(&self, taken: usize) -> bool {
        self.output.len() > taken.clamp(UNREAD_BYTES, BACKLOG_BYTES)
    }

    pub fn begin_pipeline(&mut self) {
        self.read_window = FIRST_READS;
    }

    pub fn reserve(&mut self, request_bytes: usize, is_read: bool, now: Time) -> Tag {
        self.places.push_back(Place::Awaited { request_bytes, is_read, came: now });
        self.awaited_reads += usize::from(is_read);
        self.awaited_bytes += request_bytes;
        self.first_tag + self.places.len() as Tag - 1
    }

    pub fn push(&mut self, reply: Bytes) {
        let tag = self.reserve(0, false, Time::ZERO);
        self.fill(tag, reply);
    }

    pub fn push_refusal(&mut self) {
        match self.places.back_mut() {
            Some(Place::Refused(count)) => *count += 1,
            _ => self.places.push_back(Place::Refused(1)),
        }
        self.refill_output();
    }

    /// Returns when the request came.
    pub fn fill(&mut self, tag: Tag, reply: Bytes) -> Time {
        self.window = (self.window + 1).min(WINDOW_BYTES / 2 / reply.len().max(1)).clamp(1, WINDOW);
        self.ready_bytes += reply.len();
        let place = &mut self.places[(tag - self.first_tag) as usize];
        let Place::Awaited { request_bytes, is_read, came } = std::mem::replace(place, Place::Ready(reply))
        else {
            unreachable!("a request gets one reply");
        };
        self.awaited_bytes -= request_bytes;
        self.awaited_reads -= usize::from(is_read);
        self.read_window = (self.read_window + usize::from(is_read)).min(WINDOW);
        self.refill_output();
        came
    }

    pub fn refill_output(&mut self) {
        loop {
            match self.places.front_mut() {
                None | Some(Place::Awaited { .. }) => return,
                Some(Place::Ready(reply)) => {
                    self.output.extend_from_slice(reply);
                    self.ready_bytes -= reply.len();
                }
                Some(Place::Refused(count)) => {
                    let fitting =
                        (UNREAD_BYTES.saturating_sub(self.output.len()) / REFUSAL.len()).min(*count);
                    (0..fitting).for_each(|_| self.output.extend_from_slice(REFUSAL));
                    *count -= fitting;
                    if *count > 0 {
                        return;
                    }
                }
            }
            self.places.pop_front();
            self.first_tag += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_leave_in_the_order_of_their_requests() {
        let mut replies = Replies::default();
        let [first, second] = [10, WINDOW_BYTES].map(|bytes| replies.reserve(bytes, false, Time::ZERO));
        assert!(!replies.is_window_open());
        replies.push("c".into());
        replies.fill(second, "b".into());
        assert!(replies.output.is_empty() && replies.held_bytes() == 2);
        replies.fill(first, "a".into());
        assert_eq!(replies.output, "abc");
        assert!(replies.awaits_none() && replies.is_window_open());
    }

    #[test]
    fn any_number_of_refusals_keep_their_place_in_little_memory() {
        let mut replies = Replies::default();
        (0..100_000).for_each(|_| replies.push_refusal());
        replies.push("last".into());
        let mut sent = Vec::new();
        while !replies.output.is_empty() {
            assert!(replies.held_bytes() < 2 * UNREAD_BYTES);
            sent.extend_from_slice(&replies.output.split());
            replies.refill_output();
        }
        assert!(sent == [&REFUSAL.repeat(100_000)[..], b"last"].concat());
    }

    #[test]
    fn a_large_reply_closes_the_window() {
        let mut replies = Replies::default();
        let [first, _] = [1, 1].map(|bytes| replies.reserve(bytes, false, Time::ZERO));
        replies.fill(first, vec![0; WINDOW_BYTES / 2].into());
        assert!(!replies.is_window_open() && replies.is_backed_up(2));
    }
}
