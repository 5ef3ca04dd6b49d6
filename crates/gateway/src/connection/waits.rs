//! A connection's timers: what it waits for, and what happens when a wait has lasted too long.

use std::time::Duration;

use ebb_protocol::Time;

use super::gathering::{LONGEST_QUIET, MOST_GATHERED_BYTES};
use super::hold::{Hold, TO_CATCH_UP};
use super::replies::{NO_ROOM, TOO_SLOW};
use super::{Connection, PAUSE, Socket};

/// An event loop that stands still until a timeout is due ignores a reply that came meanwhile, and sends the request
/// again. With a notice this often, it has to stand still for nearly the whole timeout.
const NOTICE_EVERY: Duration = Duration::from_secs(1);
/// A wait that is the gateway's own doing must not use up even a short timeout.
const NOTICE_IN_OWN_WAIT: Duration = Duration::from_millis(30);

impl<S: Socket> Connection<S> {
    /// Ends the waits that are over. Returns when to look again.
    pub fn review_waits(&mut self, has_budget: bool, now: Time) -> Option<Time> {
        let ends = [
            self.review_ticket_check(now),
            self.review_redirects(now),
            self.review_late_login(now),
            self.greeting.review(&mut self.replies, now),
            self.review_gathering(now),
            self.review_hold(has_budget, now),
            self.review_dismissal(now),
            self.review_refusal(now),
            self.review_notice(now),
            self.review_first_tries(now),
            self.review_deferred(now),
            self.review_watches(now),
            self.review_departure(now),
            self.review_closing(now),
            self.review_arrival(now),
        ];
        ends.into_iter().flatten().min()
    }

    pub(super) fn review_gathering(&mut self, now: Time) -> Option<Time> {
        let gathering = self.gathering.as_ref()?;
        let end = if self.is_readable { None } else { gathering.end(|| self.socket.segment_bytes().ok()) };
        let began = gathering.pipeline_began();
        let limit = began.map(|began| began + self.library.patience.usual - TO_CATCH_UP);
        if limit.is_some_and(|limit| limit <= now) {
            self.refuse(TOO_SLOW);
        } else if self.is_ending || end.is_some_and(|end| end <= now) {
            // Its timeout has run meanwhile, and through any pause of the gateway's.
            let since = began.unwrap_or(self.last_read);
            if now > since + PAUSE {
                self.hold.note(since);
            }
            self.gathering = None;
        } else if self.input.len() > MOST_GATHERED_BYTES {
            self.refuse(NO_ROOM);
        }
        end.into_iter().chain(limit).min().filter(|_| self.gathering.is_some())
    }

    /// Notes whether it is left unread.
    fn review_hold(&mut self, has_budget: bool, now: Time) -> Option<Time> {
        let is_paced = self.library.may_time_out && self.is_admitted;
        let is_held = !has_budget || (self.library.times_out || is_paced) && !self.has_bytes_to_read();
        if !is_held || !self.is_readable || self.is_ending || self.is_refusing() {
            return None;
        }
        if !(is_paced && has_budget) {
            self.hold.note_no_room(now);
        }
        if is_paced {
            let next_look = self.hold.pace.note_unread(has_budget, now);
            if next_look.is_none() {
                self.refuse(NO_ROOM);
            }
            return next_look;
        }
        self.end_long_hold(now);
        [self.hold.urgent_at(self.library), self.hold.ends_at(self.library)]
            .into_iter()
            .flatten()
            .find(|at| *at > now)
    }

    pub(super) fn end_long_hold(&mut self, now: Time) {
        if self.hold.ends_at(self.library).is_some_and(|end| end <= now) {
            self.refuse(NO_ROOM);
        }
    }

    /// Refusing is faster than sending, so an empty socket doesn't show that a pipeline has ended. The last reply is
    /// withheld until it has, so no later pipeline is taken for part of this one. A dismissal ends its own refusal.
    fn review_refusal(&mut self, now: Time) -> Option<Time> {
        let has_caught_up = self.needs_bytes && (!self.is_readable || self.is_ending);
        let is_dismissed = self.dismissal.is_some() && !self.is_ending;
        if !(self.is_refusing() && self.library.is_pooled && has_caught_up) || is_dismissed {
            return None;
        }
        let end = self.end_of_pipeline(self.last_arrival + LONGEST_QUIET, now);
        if end <= now {
            self.replies.release_refusal();
            if self.has_no_backlog() {
                self.hold = Hold::default();
            }
        }
        (end > now).then_some(end)
    }

    fn review_notice(&mut self, now: Time) -> Option<Time> {
        let is_gathering = self.is_gathering() && self.replies.output.is_empty();
        if !(self.library.heeds_notices && (self.replies.keeps_waiting() || is_gathering)) {
            return None;
        }
        let due = self.last_heard().max(self.last_notice)
            + if self.greeting.is_kept_back() || is_gathering { NOTICE_IN_OWN_WAIT } else { NOTICE_EVERY };
        if due <= now {
            (self.last_notice, self.notice_bytes) = (now, self.replies.push_notice());
        }
        (due > now).then_some(due)
    }
}

impl<S> Connection<S> {
    /// A refusal may have no reply to withhold, as after an upgrade. Its client's next pipeline must still come after its end.
    pub(super) fn keeps_last_byte_of_refusal(&self) -> bool {
        self.is_refusing()
            && self.library.is_pooled
            && self.replies.awaits_none()
            && self.has_no_backlog()
            && self.dismissal.is_none()
            && !self.is_ending
    }
}
