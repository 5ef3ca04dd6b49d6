//! How many of its replies a client may have waiting at the gateway.
//!
//! A reply's size isn't known beforehand, and a link can't be left unread for one client's sake. So a large answer to
//! a read is dropped if its client has no room for it. That read and the later ones are parked, and are asked for
//! again, a few at a time, as the client catches up.

use std::collections::BTreeSet;

use ebb_protocol::operation::SMALL_REPLY_BYTES;

use super::ids::RequestId;

/// The bytes of a client's replies that its socket has not taken.
#[derive(Clone, Copy, Default)]
pub struct Unread {
    pub all: usize,
    /// Those that wait for no earlier reply.
    pub sendable: usize,
}

#[derive(Default)]
pub(super) struct Credit {
    pub unread: Unread,
    pub parked: BTreeSet<RequestId>,
    /// Of the answers that were dropped since it last had nothing parked.
    largest: usize,
    pub has_had_large_reply: bool,
}

impl Credit {
    /// `is_first` is for the reply to the oldest open request, without which the others can't leave.
    pub fn has_room(&self, bytes: usize, is_first: bool, limit: usize) -> bool {
        bytes <= SMALL_REPLY_BYTES || if is_first { self.unread.sendable } else { self.unread.all } < limit
    }

    pub fn note_reply(&mut self, bytes: usize, is_first: bool) {
        self.has_had_large_reply |= bytes > SMALL_REPLY_BYTES;
        self.unread.all += bytes;
        self.unread.sendable += if is_first { bytes } else { 0 };
    }

    pub fn note_dropped(&mut self, bytes: usize) {
        self.largest = if self.parked.is_empty() { bytes } else { self.largest.max(bytes) };
    }

    /// Whether reads are parked only because the client has yet to take earlier replies.
    pub fn waits_for_client(&self, limit: usize) -> bool {
        !self.parked.is_empty() && self.unread.sendable >= limit
    }

    /// The reads to ask for again, now that `first` is the oldest open request.
    pub fn unpark(&mut self, first: RequestId, limit: usize) -> Vec<RequestId> {
        if self.parked.first() != Some(&first) || self.waits_for_client(limit) {
            return Vec::new();
        }
        let count = ((limit - self.unread.sendable) / self.largest).max(1);
        std::iter::from_fn(|| self.parked.pop_first()).take(count).collect()
    }
}
