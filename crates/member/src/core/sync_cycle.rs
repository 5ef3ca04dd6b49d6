//! When the log syncs.
//!
//! A log syncs as soon as it has something to write and its last sync has ended. Only where several logs wait for one
//! disk do their syncs queue behind each other, so that fewer and larger ones are quicker for all. Each member
//! therefore tells the others on its disk for what share of the time its log waits. The shares add up to the mean
//! number of waiting logs, to which an idle member adds nothing, and each beyond the first lengthens the *cycle*:
//! the least time from one sync to the next. All on a disk see the same sum, and so get the same part of it.

use std::time::Duration;

use ebb_protocol::Time;

/// So a busy disk gets about 12,000 syncs a second, however many logs share it.
const CYCLE_PER_LOG: Duration = Duration::from_micros(80);
const LONGEST_CYCLE: Duration = Duration::from_millis(7);
/// Within a cycle, the event loop comes round about this often, since what it would wake for has to wait anyway.
const TURNS_PER_CYCLE: u32 = 3;
/// With no cycle too, the loop pauses while its log syncs, so that messages for one peer share a packet.
const USUAL_TURN: Duration = Duration::from_micros(500);
/// The time that a turn needs, waking included, to get what has arrived into the next sync.
const LEAD: Duration = Duration::from_micros(500);
/// A shorter pause would cost as much as the wake-up that it saves.
const SHORTEST_TURN: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct SyncCycle {
    length: Duration,
    counted_from: Time,
    waited: Duration,
    waiting_since: Option<Time>,
}

impl SyncCycle {
    pub fn length(&self) -> Duration {
        self.length
    }

    pub(super) fn end_batch(&mut self, now: Time, is_waiting: bool) {
        let since = std::mem::replace(&mut self.waiting_since, is_waiting.then_some(now));
        self.waited += since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
    }

    /// For what share of the time since the last call the log has waited.
    pub fn take_share(&mut self, now: Time) -> f64 {
        self.end_batch(now, self.waiting_since.is_some());
        let counted = now.saturating_sub(std::mem::replace(&mut self.counted_from, now));
        std::mem::take(&mut self.waited).div_duration_f64(counted.max(SHORTEST_TURN))
    }

    /// Takes the sum of the shares on its disk.
    pub fn note_waiting_logs(&mut self, logs: f64) {
        self.length = CYCLE_PER_LOG.mul_f64((logs - 1.0).max(0.0)).min(LONGEST_CYCLE);
    }

    /// Whether peers pause for so long that they would hardly hear of a sync's end any sooner.
    pub fn has_long_turns(&self) -> bool {
        self.length / TURNS_PER_CYCLE > 2 * USUAL_TURN
    }

    /// How long the event loop may let work gather, if at all. The last turn before a sync ends just ahead of it.
    pub fn turn(&self, until_sync: Duration) -> Option<Duration> {
        self.waiting_since?;
        let turn = USUAL_TURN.max(self.length / TURNS_PER_CYCLE);
        let left = until_sync.saturating_sub(LEAD);
        Some(if left < SHORTEST_TURN {
            turn
        } else {
            left.div_f64(left.div_duration_f64(turn).round().max(1.0))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Of logs that each wait for the first `waiting` of every 100 ms.
    fn among(logs: u32, waiting: Duration) -> SyncCycle {
        let mut cycle = SyncCycle::default();
        cycle.end_batch(Time::ZERO, true);
        cycle.end_batch(waiting, false);
        let share = cycle.take_share(100 * MILLISECOND);
        cycle.note_waiting_logs(share * f64::from(logs));
        cycle.end_batch(100 * MILLISECOND, true);
        cycle
    }

    #[test]
    fn only_other_logs_that_are_busy_on_the_same_disk_space_a_log() {
        assert_eq!(among(1, 100 * MILLISECOND).length(), Duration::ZERO);
        assert_eq!(among(450, MILLISECOND / 5).length(), Duration::ZERO);
        assert_eq!(among(52, 50 * MILLISECOND).length(), 2 * MILLISECOND);
        assert_eq!(among(450, 100 * MILLISECOND).length(), LONGEST_CYCLE);
    }

    #[test]
    fn the_loop_pauses_only_while_its_log_waits() {
        let mut cycle = among(1, 100 * MILLISECOND);
        assert_eq!(cycle.turn(Duration::ZERO), Some(USUAL_TURN));
        cycle.end_batch(101 * MILLISECOND, false);
        assert_eq!(cycle.turn(Duration::ZERO), None);
    }

    #[test]
    fn a_turn_ends_just_ahead_of_a_sync() {
        let turn = |until_sync| among(76, 100 * MILLISECOND).turn(until_sync).unwrap();
        assert_eq!(turn(LEAD + 5 * MILLISECOND / 2), 5 * MILLISECOND / 2);
        assert_eq!(turn(LEAD + 3 * MILLISECOND), 3 * MILLISECOND / 2);
        assert_eq!(turn(Duration::ZERO), 2 * MILLISECOND);
    }
}
