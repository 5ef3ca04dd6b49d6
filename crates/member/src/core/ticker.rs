//! Spaces the node's ticks. They only resend and time out, yet on a quiet member they are most of its wake-ups.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_replication::TICK;

/// The gap for a member that is seldom woken otherwise, such as one that only waits for a copy.
const QUIET_GAP: Duration = Duration::from_millis(150);
/// The gap grows with a tick's lateness, since on an overloaded host resending on time would only add to the load.
const GAP_PER_LATENESS: u32 = 4;
const LONGEST_GAP: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Ticker {
    /// `None` while the node is idle.
    due: Option<Time>,
    gap: Duration,
    /// Batches since the last tick.
    batches: u32,
    /// How late the tick in this batch was, if it had one.
    late: Option<Duration>,
}

impl Ticker {
    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// How late a tick is, if one is due.
    pub fn take_due(&mut self, now: Time) -> Option<Duration> {
        self.late = self.due.take_if(|due| *due <= now).map(|due| now - due);
        self.late
    }

    pub fn end_batch(&mut self, now: Time, is_idle: impl FnOnce() -> bool) {
        if self.due.is_some() {
            self.batches += 1;
        } else if !is_idle() {
            self.gap = self.late.map_or(TICK, |late| next_gap(self.gap, self.batches, late));
            (self.due, self.batches) = (Some(now + self.gap), 0);
        }
    }
}

/// The time to the next tick, given how `late` this one came and the other wake-ups in the `gap` before it.
fn next_gap(gap: Duration, wakes: u32, late: Duration) -> Duration {
    let least = if TICK * wakes <= 2 * gap { QUIET_GAP } else { TICK };
    (late * GAP_PER_LATENESS).clamp(least, LONGEST_GAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_member_on_a_host_with_time_to_spare_ticks_at_the_full_rate() {
        let millis = Duration::from_millis;
        assert_eq!(next_gap(TICK, 30, millis(2)), TICK);
        assert_eq!(next_gap(TICK, 1, millis(2)), QUIET_GAP);
        assert_eq!(next_gap(QUIET_GAP, 30, millis(60)), millis(240));
        assert_eq!(next_gap(TICK, 30, millis(5000)), LONGEST_GAP);
    }
}
