//! Spaces the node's ticks. They only resend and time out, yet on a quiet member they are most of its wake-ups.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_replication::TICK;

/// For a member that is seldom woken otherwise, such as one that only waits for a copy.
const QUIET_GAP: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Ticker {
    /// `None` while the node is idle.
    due: Option<Time>,
    gap: Duration,
    /// Batches since the last tick.
    batches: u32,
    /// In this batch.
    has_ticked: bool,
}

impl Ticker {
    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// Whether to tick now.
    pub fn take_due(&mut self, now: Time) -> bool {
        self.has_ticked = self.due.take_if(|due| *due <= now).is_some();
        self.has_ticked
    }

    pub fn end_batch(&mut self, now: Time, is_idle: impl FnOnce() -> bool) {
        if self.due.is_some() {
            self.batches += 1;
        } else if !is_idle() {
            self.gap = if self.has_ticked { next_gap(self.gap, self.batches) } else { TICK };
            (self.due, self.batches) = (Some(now + self.gap), 0);
        }
    }
}

/// The time to the next tick, given the other wake-ups in the `gap` before this one.
fn next_gap(gap: Duration, wakes: u32) -> Duration {
    if TICK * wakes <= 2 * gap { QUIET_GAP } else { TICK }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_member_ticks_at_the_full_rate() {
        assert_eq!(next_gap(TICK, 30), TICK);
        assert_eq!(next_gap(TICK, 1), QUIET_GAP);
        assert_eq!(next_gap(QUIET_GAP, 30), TICK);
    }
}
