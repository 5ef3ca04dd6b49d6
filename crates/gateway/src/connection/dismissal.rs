//! Closing a connection without making its client send a write again.
//!
//! A client that loses its connection resends what wasn't answered, and some resend all of its pipeline. So a dismissed
//! connection starts nothing more, and ends only once what has started is answered, and the rest of that pipeline refused.

use std::time::Duration;

use ebb_protocol::Time;

use super::departure::{STREAM_AFTER, TO_SHORT_SEND};
use super::gathering::LONGEST_QUIET;
use super::{Connection, Socket};

/// A stream's end would never come, so it is cut after this long.
const LONGEST_STREAM: Duration = Duration::from_secs(5);
/// The same for one that doesn't pause between its requests, and so may be a single pipeline on a slow link.
const LONGEST_PIPELINE: Duration = Duration::from_secs(30);
/// A client that hasn't closed its end this long after its last reply is taken to have read that.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(5);
/// Longer than any request stays under way, so only a client that reads nothing is cut off then.
const LONGEST_DISMISSAL: Duration = Duration::from_secs(40);

#[derive(Clone, Copy)]
pub struct Dismissal {
    /// For the rest of a pipeline. It must be of a kind on which no library resends.
    pub refusal: &'static str,
    pub farewell: Option<&'static str>,
    /// Its client is free to return to this gateway, and would resend the calls that [cross the close](super::freezes).
    pub may_return: bool,
}

impl<S: Socket> Connection<S> {
    pub fn dismiss(&mut self, dismissal: Dismissal, now: Time) {
        if self.dismissal.is_some() {
            return;
        }
        self.replies.drop_long();
        let has_more =
            self.is_in_a_pipeline || self.last_pipeline.may_be_cut() && now < self.last_read + LONGEST_QUIET;
        if has_more && !self.library.resends_only_unanswered {
            self.refuse_and_dismiss(dismissal, now);
        } else {
            self.dismissal = Some((dismissal, now));
            if !self.begin_parting(now) {
                self.end_dismissed();
            }
        }
    }

    /// Refuses every request until its client falls silent, and ends it then.
    pub(super) fn refuse_and_dismiss(&mut self, dismissal: Dismissal, now: Time) {
        self.dismissal = Some((dismissal, now));
        // Their many callers fall silent only while none gets a reply, and they don't time out meanwhile.
        self.replies.withholds_all =
            self.library.may_block_on_its_send || self.library.resends_only_unanswered;
        self.session.refuse_all(dismissal.refusal);
        self.refuse(dismissal.refusal);
    }

    pub fn dismissal(&self) -> Option<Dismissal> {
        self.dismissal.map(|(dismissal, _)| dismissal)
    }

    /// Whether closing it with a reply owed could make its library send a write again. A pipeline may span
    /// connections, and then the loss of one that has only read has the others' writes resent too.
    pub fn must_be_answered(&self) -> bool {
        self.may_resend_a_write()
            || self.has_run_requests() && (self.library.is_pooled || self.side_port.is_some())
    }

    /// For how much longer its client may send before it has read its replies. A reset would then destroy those.
    pub fn time_to_read(&self, now: Time) -> Duration {
        if self.library.is_pooled {
            Duration::ZERO
        } else {
            (self.last_written + LONGEST_STANDSTILL).saturating_sub(now)
        }
    }

    /// Returns when to look again.
    pub(super) fn review_dismissal(&mut self, now: Time) -> Option<Time> {
        let (_, since) = self.dismissal?;
        if !self.is_ending {
            let has_caught_up = self.has_no_backlog() && !self.is_readable;
            // A socket that was full has kept its client silent.
            let quiet_at =
                if has_caught_up { self.last_arrival.max(since) + LONGEST_QUIET } else { Time::MAX };
            let longest = match self.pauses.show_a_stream() {
                true if has_caught_up => self.longest_refusal_of_a_stream(),
                true => LONGEST_STREAM,
                false => LONGEST_PIPELINE,
            };
            let end = self.end_of_pipeline(quiet_at, now).min(since + longest);
            if end > now && self.parting.is_none() {
                return Some(end);
            } else if self.begin_parting(now)
                && let Some(end) = self.review_parting(now)
            {
                return Some(end);
            }
            self.end_dismissed();
        }
        let end = since.max(self.last_written) + LONGEST_DISMISSAL;
        self.has_left |= end <= now;
        (end > now).then_some(end)
    }

    /// For one that the gateway has caught up with. A library that writes a pipeline in one go is cut as soon as in a drain.
    pub(super) fn longest_refusal_of_a_stream(&self) -> Duration {
        if self.is_its_clients_only() { STREAM_AFTER + TO_SHORT_SEND } else { LONGEST_STREAM }
    }

    fn end_dismissed(&mut self) {
        (self.deferred, self.gathering) = (None, None);
        self.replies.release_refusal();
        self.end();
    }
}
