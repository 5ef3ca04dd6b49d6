//! Times one wait after another, which tells how slow a disk or a follower is at almost no cost for each write.

use std::time::Duration;

use ebb_protocol::Time;

/// `Goal` says what ends the wait.
#[derive(Default)]
pub(crate) struct Stopwatch<Goal>(Option<(Goal, Time)>);

impl<Goal> Stopwatch<Goal> {
    /// Does nothing while it runs.
    pub fn start(&mut self, now: Time, goal: Goal) {
        self.0.get_or_insert((goal, now));
    }

    pub fn elapsed(&self, now: Time) -> Option<Duration> {
        self.0.as_ref().map(|(_, started)| now.saturating_sub(*started))
    }

    pub fn stop_if(&mut self, now: Time, is_reached: impl FnOnce(&Goal) -> bool) -> Option<Duration> {
        self.0.take_if(|(goal, _)| is_reached(goal)).map(|(_, started)| now.saturating_sub(started))
    }
}
