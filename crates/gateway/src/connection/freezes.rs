//! What becomes of a connection whose gateway has stood still for so long that the others gave it up.
//!
//! Its client may have sent later requests to another gateway meanwhile, and the earlier ones can still be on their way
//! here for any time. So **a connection that is older than a freeze starts nothing more**. Closing it would make its
//! library send those requests again, so its next pipeline is refused first, whenever that comes.

use std::time::Duration;

use ebb_protocol::Time;

use super::{Connection, Dismissal, Socket};
use crate::forward::LONGEST_LIFETIME;
use crate::moves::FREEZE;

/// How often a thread that serves connections must run, so that a sleep isn't taken for a freeze.
const BEAT: Duration = Duration::from_secs(1);
const FROZEN: Dismissal = Dismissal {
    refusal: "UNCERTAIN not run, though later requests may have: the gateway stood still",
    farewell: None,
};

// The writes that were under way before a freeze can be given up at its end.
const _: () = assert!(LONGEST_LIFETIME.as_millis() < FREEZE.as_millis());

/// Notices that a thread has stood still.
#[derive(Default)]
pub struct Pulse {
    /// `None` while it has nothing to serve.
    last_beat: Option<Time>,
    thawed_at: Option<Time>,
}

impl Pulse {
    /// Due whenever the thread wakes, before it does anything else. Returns whether a freeze has just ended.
    pub fn beat(&mut self, now: Time) -> bool {
        let has_thawed = self.last_beat.replace(now).is_some_and(|last| now >= last + FREEZE);
        self.thawed_at = if has_thawed { Some(now) } else { self.thawed_at };
        has_thawed
    }

    /// Due before the thread sleeps. Returns when it must wake.
    pub fn next_beat(&mut self, is_serving: bool) -> Option<Time> {
        self.last_beat = self.last_beat.filter(|_| is_serving);
        self.last_beat.map(|last| last + BEAT)
    }

    /// Whether a connection that nobody has served for `waited` is older than a freeze.
    pub fn has_frozen_within(&self, waited: Duration, now: Time) -> bool {
        waited >= FREEZE || self.thawed_at.is_some_and(|at| now <= at + waited)
    }
}

impl<S: Socket> Connection<S> {
    pub fn note_freeze(&mut self) {
        self.has_stood_still = true;
    }

    /// Due for each request on keys. Others are answered, so that its client can log in and load maps.
    pub(super) fn dismiss_if_frozen(&mut self, now: Time) {
        if self.has_stood_still && self.dismissal.is_none() {
            self.refuse_and_dismiss(FROZEN, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_was_serving_has_frozen() {
        let mut pulse = Pulse::default();
        assert!(!pulse.beat(Time::ZERO) && pulse.next_beat(false).is_none());
        assert!(!pulse.beat(10 * FREEZE) && pulse.next_beat(true) == Some(10 * FREEZE + BEAT));
        assert!(!pulse.has_frozen_within(BEAT, 10 * FREEZE) && pulse.has_frozen_within(FREEZE, 10 * FREEZE));
        assert!(pulse.beat(11 * FREEZE) && !pulse.beat(11 * FREEZE + BEAT));
        let is_older = |waited| pulse.has_frozen_within(waited, 11 * FREEZE + BEAT);
        assert_eq!([BEAT / 2, BEAT].map(is_older), [false, true]);
    }
}
