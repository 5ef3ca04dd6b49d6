//! One client's replies, put back in the order of its requests.

mod output;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, Bytes};
use ebb_protocol::Time;
use ebb_resp::Join;

pub use self::output::Output;
use super::joins::Joins;
use crate::forward::{REPLY_DROPPED, Tag, Unread};

/// A connection may have this many requests under way, or bytes of them. Its replies leave in order, so its rate is at
/// most this many in the time that the slowest shard takes.
const WINDOW: usize = 16 << 10;
const WINDOW_BYTES: usize = 8 << 20;
/// This many of them may await values, which members send whether or not there is room.
const READ_WINDOW: usize = 1024;
/// A connection's budget doesn't count this many places, and one at rest keeps no more.
const FREE_PLACES: usize = 1024;
/// A reply's size isn't known beforehand, so the window opens only as small ones come.
const FIRST_WINDOW: usize = 16;
/// The same for reads, anew in each pipeline, since an earlier one says nothing of this one's values.
const FIRST_READS: usize = 64;
/// Past this many unread bytes, requests wait if their replies have been larger than they.
const UNREAD_BYTES: usize = 256 << 10;
/// The most that waits in either direction, for a client that sends a whole pipeline before it reads.
pub const BACKLOG_BYTES: usize = 64 << 20;
pub const NO_ROOM: &str = "UNCERTAIN not run, though later requests may have: the gateway has no room for it; send shorter pipelines, or fewer at once";
pub const TOO_SLOW: &str =
    "UNCERTAIN not run: its pipeline took too long to arrive; send shorter pipelines, or fewer at once";
pub const GIVEN_UP: &str =
    "UNCERTAIN not run, though later requests may have: an earlier request of its pipeline was given up";
/// Two pushes, for the start and the end of a failover. redis-py then times its read anew, with the timeout that it had.
const NOTICE: &[u8] = b">3\r\n+FAILING_OVER\r\n:0\r\n:1\r\n>2\r\n+FAILED_OVER\r\n:0\r\n";
/// A longer reply to a read may be dropped if its client leaves it unread.
const KEPT_REPLY_BYTES: usize = 1 << 10;
const SCAN_CUT: &[u8] = b"-ERR this client has been moved to another gateway; start the scan again\r\n";
const LAST_PAGE: &[u8] = b"*2\r\n$1\r\n0\r\n";

enum Place {
    Awaited {
        request_bytes: usize,
        is_read: bool,
        is_write: bool,
    },
    Ready {
        reply: Bytes,
        may_drop: bool,
    },
    /// This many in a row, which are written out only as the client reads.
    Refused(usize, &'static str),
}

pub struct Replies {
    /// Ready for the socket.
    pub output: Output,
    /// How much of its front the socket may have sealed without taking it. That must not change.
    pub promised_bytes: usize,
    /// How many bytes have entered it, and where its long replies are among those.
    entered: usize,
    long_replies: VecDeque<Range<usize>>,
    places: VecDeque<Place>,
    joins: Joins,
    first_tag: Tag,
    awaited_bytes: usize,
    ready_bytes: usize,
    window: usize,
    /// A crowded gateway narrows the window to this.
    pub share: usize,
    awaited_reads: usize,
    read_window: usize,
    /// The last refusal is kept back until another reply follows it.
    withholds: bool,
    /// So are those just before it.
    pub withholds_all: bool,
    /// The latest page of a scan, and when it was last awaited, unless it was the scan's last.
    pub open_scan: Option<(Tag, Time)>,
    /// All pages that have yet to enter the output.
    pages: VecDeque<Tag>,
    pub has_ended_a_scan: bool,
    /// An error takes the place of each last page.
    pub fails_scans: bool,
}

impl Default for Replies {
    fn default() -> Self {
        let (output, long_replies, places) = Default::default();
        Self {
            output,
            promised_bytes: 0,
            entered: 0,
            long_replies,
            places,
            joins: Joins::default(),
            first_tag: 0,
            awaited_bytes: 0,
            ready_bytes: 0,
            window: FIRST_WINDOW,
            share: usize::MAX,
            awaited_reads: 0,
            read_window: FIRST_READS,
            withholds: false,
            withholds_all: false,
            open_scan: None,
            pages: VecDeque::new(),
            has_ended_a_scan: false,
            fails_scans: false,
        }
    }
}

impl Replies {
    pub fn awaits_none(&self) -> bool {
        self.places.is_empty()
    }

    pub fn open(&self) -> usize {
        self.places.len()
    }

    pub fn awaited_bytes(&self) -> usize {
        self.awaited_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.ready_bytes
            + self.joins.held_bytes()
            + self.output.held_bytes()
            + self.places.len().saturating_sub(FREE_PLACES) * size_of::<Place>()
    }

    pub fn unread(&self) -> Unread {
        let all = self.held_bytes() - self.output.held_bytes() + self.output.len();
        let is_awaited = matches!(self.places.front(), Some(Place::Awaited { .. }));
        Unread { all, sendable: if is_awaited { self.output.len() } else { all } }
    }

    pub fn is_window_open(&self) -> bool {
        self.open() < self.window.min(self.share)
            && self.awaited_reads < self.read_window
            && !self.joins.hold_up_the_next()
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

    pub fn reserve(&mut self, request_bytes: usize, is_read: bool) -> Tag {
        self.places.push_back(Place::Awaited { request_bytes, is_read, is_write: false });
        self.awaited_reads += usize::from(is_read);
        self.awaited_bytes += request_bytes;
        self.next_tag() - 1
    }

    pub fn next_tag(&self) -> Tag {
        self.first_tag + self.places.len() as Tag
    }

    /// Has the next replies that are reserved leave as one.
    pub fn join(&mut self, parts: usize, join: Join) {
        self.joins.add(self.next_tag(), parts, join);
    }

    /// No later request starts until this one is answered.
    pub fn reserve_window(&mut self) -> Tag {
        self.reserve(WINDOW_BYTES, false)
    }

    pub fn is_joining(&self) -> bool {
        !self.joins.is_empty()
    }

    /// How much [`Self::fill`] would copy for a reply of this size, if that is the last part of its command's.
    pub fn bytes_to_join(&self, tag: Tag, bytes: usize) -> usize {
        self.joins.bytes_to_join(tag, bytes)
    }

    pub fn note_page(&mut self, tag: Tag, now: Time) {
        self.open_scan = Some((tag, now));
        self.pages.push_back(tag);
    }

    pub fn note_write(&mut self, tag: Tag) {
        if let Place::Awaited { is_write, .. } = &mut self.places[(tag - self.first_tag) as usize] {
            *is_write = true;
        }
    }

    /// A read can be sent again, but a write's reply may be the only copy of a value.
    pub fn may_drop(&self, tag: Tag) -> bool {
        !matches!(self.places[(tag - self.first_tag) as usize], Place::Awaited { is_write: true, .. })
    }

    pub fn push(&mut self, reply: Bytes) {
        let tag = self.reserve(0, false);
        self.fill(tag, reply);
    }

    /// A client can't end its pipeline while a reply `is_withheld`.
    pub fn push_refusal(&mut self, error: &'static str, is_withheld: bool) {
        self.withholds = is_withheld;
        match self.places.back_mut() {
            Some(Place::Refused(count, last)) if *last == error => *count += 1,
            _ => self.places.push_back(Place::Refused(1, error)),
        }
        self.refill_output();
    }

    /// Whether a reply is owed, and none is ready. A notice is then read before that reply, and never left over.
    pub fn keeps_waiting(&self) -> bool {
        !self.awaits_none() && self.output.is_empty()
    }

    /// Returns its length.
    pub fn push_notice(&mut self) -> usize {
        self.push_unasked(NOTICE);
        NOTICE.len()
    }

    /// For a RESP3 push, which may come between any two replies.
    pub fn push_unasked(&mut self, push: &[u8]) {
        self.output.extend_from_slice(push);
        self.entered += push.len();
    }

    /// Whether this request's reply, or an earlier one, has yet to enter the output.
    pub fn awaits(&self, tag: Tag) -> bool {
        tag >= self.first_tag
    }

    /// A reply that has come, and waits for an earlier one.
    pub fn ready(&self, tag: Tag) -> Option<&Bytes> {
        match self.places.get(tag.checked_sub(self.first_tag)? as usize)? {
            Place::Ready { reply, .. } => Some(reply),
            Place::Awaited { .. } | Place::Refused(..) => None,
        }
    }

    /// Puts an error in the place of one that is [ready](Self::ready).
    pub fn replace(&mut self, tag: Tag, error: &'static [u8]) {
        if let Place::Ready { reply, .. } = &mut self.places[(tag - self.first_tag) as usize] {
            self.ready_bytes = self.ready_bytes + error.len() - reply.len();
            *reply = Bytes::from_static(error);
        }
    }

    pub fn release_refusal(&mut self) {
        self.withholds = false;
        self.refill_output();
    }

    /// Puts an error in the place of each long reply of which the socket has taken nothing.
    pub fn drop_long(&mut self) {
        let mut kept_from = self.entered - self.output.len();
        let fixed = kept_from + self.promised_bytes;
        if self.long_replies.back().is_some_and(|reply| reply.start >= fixed) {
            let mut old = std::mem::take(&mut self.output);
            for reply in self.long_replies.drain(..).filter(|reply| reply.start >= fixed) {
                old.move_to(&mut self.output, reply.start - kept_from);
                old.advance(reply.len());
                self.output.extend_from_slice(REPLY_DROPPED);
                kept_from = reply.end;
            }
            old.move_to(&mut self.output, old.len());
        }
    }

    pub fn fill(&mut self, tag: Tag, reply: Bytes) {
        self.window = (self.window + 1).min(WINDOW_BYTES / 2 / reply.len().max(1)).clamp(1, WINDOW);
        let reply = self.joins.pass(tag, reply);
        self.ready_bytes += reply.len();
        self.open_scan.take_if(|(page, _)| *page == tag && reply.starts_with(LAST_PAGE));
        let may_drop = self.may_drop(tag);
        let place = &mut self.places[(tag - self.first_tag) as usize];
        let Place::Awaited { request_bytes, is_read, .. } =
            std::mem::replace(place, Place::Ready { reply, may_drop })
        else {
            unreachable!("a request gets one reply");
        };
        self.awaited_bytes -= request_bytes;
        self.awaited_reads -= usize::from(is_read);
        self.read_window = (self.read_window + usize::from(is_read)).min(READ_WINDOW);
        self.refill_output();
    }

    pub fn refill_output(&mut self) {
        self.fill_output(UNREAD_BYTES);
    }

    /// Even those that the client has made no room for.
    pub fn write_refusals_out(&mut self) {
        self.fill_output(usize::MAX);
    }

    fn fill_output(&mut self, refusals_up_to: usize) {
        let sent = self.entered - self.output.len();
        while self.long_replies.pop_front_if(|reply| reply.start < sent).is_some() {}
        loop {
            let withheld = usize::from(self.withholds && self.places.len() == 1);
            match self.places.front_mut() {
                None => return self.places.shrink_to(FREE_PLACES),
                Some(Place::Awaited { .. }) => return,
                Some(Place::Ready { reply, may_drop }) => {
                    self.ready_bytes -= reply.len();
                    if self.pages.pop_front_if(|page| *page == self.first_tag).is_some()
                        && reply.starts_with(LAST_PAGE)
                    {
                        match self.fails_scans {
                            true => *reply = Bytes::from_static(SCAN_CUT),
                            false => self.has_ended_a_scan = true,
                        }
                    }
                    self.output.push(reply, self.ready_bytes);
                    let place = self.entered..self.entered + reply.len();
                    self.entered = place.end;
                    self.long_replies.extend((*may_drop && place.len() > KEPT_REPLY_BYTES).then_some(place));
                }
                Some(Place::Refused(count, error)) => {
                    let withheld = if self.withholds_all { withheld * *count } else { withheld };
                    let fitting = (refusals_up_to.saturating_sub(self.output.len()) / (error.len() + 3))
                        .min(*count - withheld);
                    let line = ["-", *error, "\r\n"].map(str::as_bytes);
                    (0..fitting).flat_map(|_| line).for_each(|part| self.output.extend_from_slice(part));
                    self.entered += fitting * (error.len() + 3);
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
        let [first, second] = [10, WINDOW_BYTES].map(|bytes| replies.reserve(bytes, false));
        assert!(!replies.is_window_open());
        replies.push("c".into());
        replies.fill(second, "b".into());
        assert!(replies.output.is_empty() && replies.held_bytes() == 2);
        replies.fill(first, "a".into());
        assert_eq!(replies.output.clone().into_bytes(), "abc");
        assert!(replies.awaits_none() && replies.is_window_open());
    }

    #[test]
    fn a_slow_shard_leaves_a_wide_window_to_writes_and_a_narrow_one_to_reads() {
        for (is_read, most) in [(false, 16_384), (true, 1024)] {
            let (mut replies, mut tags) = (Replies::default(), Vec::new());
            for _round_trip in 0..12 {
                tags.clear();
                while replies.is_window_open() {
                    tags.push(replies.reserve(300, is_read));
                }
                for &tag in tags.iter().rev() {
                    replies.fill(tag, "+OK\r\n".into());
                }
            }
            assert_eq!(tags.len(), most);
            assert!(replies.places.capacity() <= FREE_PLACES);
        }
    }

    #[test]
    fn any_number_of_refusals_keep_their_place_in_little_memory() {
        // Under TLS a socket never takes all at once.
        for most_taken in [usize::MAX, 32 << 10] {
            let mut replies = Replies::default();
            (0..100_000).for_each(|_| replies.push_refusal(NO_ROOM, true));
            replies.push("last".into());
            let mut sent = Vec::new();
            while !replies.output.is_empty() {
                assert!(replies.held_bytes() < 2 * UNREAD_BYTES);
                sent.extend_from_slice(&replies.output.copy_to_bytes(replies.output.len().min(most_taken)));
                replies.refill_output();
            }
            assert!(sent == (format!("-{NO_ROOM}\r\n").repeat(100_000) + "last").as_bytes());
        }
    }

    #[test]
    fn the_last_refusal_is_withheld_until_it_is_released() {
        let mut replies = Replies::default();
        (0..3).for_each(|_| replies.push_refusal("no", true));
        assert_eq!(replies.output.clone().into_bytes(), "-no\r\n".repeat(2));
        replies.release_refusal();
        assert!(replies.output.clone().into_bytes() == "-no\r\n".repeat(3) && replies.awaits_none());
    }

    #[test]
    fn only_long_replies_that_are_wholly_unsent_are_dropped() {
        let (mut replies, long) = (Replies::default(), Bytes::from(vec![b'x'; 2 * KEPT_REPLY_BYTES]));
        [long.clone(), "a".into(), long.clone()].into_iter().for_each(|reply| replies.push(reply));
        replies.push_refusal("no", false);
        replies.output.advance(long.len() - 1);
        for _ in 0..2 {
            replies.drop_long();
            replies.push(long.clone());
        }
        assert_eq!(
            replies.output.clone().into_bytes(),
            [b"xa", REPLY_DROPPED, b"-no\r\n", REPLY_DROPPED, &long].concat()
        );
    }

    #[test]
    fn a_large_reply_closes_the_window() {
        let mut replies = Replies::default();
        let [first, _] = [1, 1].map(|bytes| replies.reserve(bytes, false));
        replies.fill(first, vec![0; WINDOW_BYTES / 2].into());
        assert!(!replies.is_window_open() && replies.is_backed_up(2));
    }
}
