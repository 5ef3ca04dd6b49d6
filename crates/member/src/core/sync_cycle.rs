//! When the log syncs, and the event loop comes round.
//!
//! A log syncs as soon as it has something to write and its last sync has ended, unless something is short. Then it keeps
//! to a *cycle*, the least time from one sync to the next, and the loop takes a few turns in each. The cycle is the
//! longer of what two shortages call for:
//!
//! - That of processors sets the loop's turn, by the rule of [`Batching`].
//! - Where several logs wait for one disk, their syncs queue behind each other, so that fewer and larger ones are quicker
//!   for all. Each member tells the others on its disk for what share of the time its log waits. The shares add up to the
//!   mean number of waiting logs, and each beyond the first lengthens the cycle. All on a disk get the same part of it.

use std::time::Duration;

use ebb_net::batching::{Batching, SHORTEST_TURN};
use ebb_protocol::Time;

/// With this, a busy disk gets about 12,000 syncs a second, however many logs share it.
const CYCLE_PER_LOG: Duration = Duration::from_micros(80);
const LONGEST_CYCLE: Duration = Duration::from_millis(7);
/// A write crosses the loop three times, and the log once.
const TURNS_PER_CYCLE: u32 = 3;
/// The time that a turn needs, waking included, to get what has arrived into the next sync.
const LEAD: Duration = Duration::from_micros(500);
const LONG_TURN: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct SyncCycle {
    batching: Batching,
    arrivals: u64,
    for_the_disk: Duration,
    counted_from: Time,
    waited: Duration,
    waiting_since: Option<Time>,
}

impl SyncCycle {
    pub fn length(&self) -> Duration {
        self.for_the_disk.max(self.batching.turn() * TURNS_PER_CYCLE)
    }

    /// `arrivals` are all that the node has had.
    pub(super) fn end_batch(&mut self, now: Time, arrivals: u64, is_waiting: bool) {
        self.batching.note_turn(arrivals - std::mem::replace(&mut self.arrivals, arrivals));
        let since = std::mem::replace(&mut self.waiting_since, is_waiting.then_some(now));
        self.waited += since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
    }

    /// For what share of the time since the last call the log has waited.
    pub fn take_share(&mut self, now: Time) -> f64 {
        self.end_batch(now, self.arrivals, self.waiting_since.is_some());
        let counted = now.saturating_sub(std::mem::replace(&mut self.counted_from, now));
        std::mem::take(&mut self.waited).div_duration_f64(counted.max(SHORTEST_TURN))
    }

    /// Due at each heartbeat, with the sum of the shares on its disk, and the share of the processors that is in use.
    pub fn steer(&mut self, now: Time, waiting_logs: f64, used: impl FnOnce() -> f64) {
        self.for_the_disk = CYCLE_PER_LOG.mul_f64((waiting_logs - 1.0).max(0.0)).min(LONGEST_CYCLE);
        self.batching.steer(now, used);
    }

    /// Whether peers pause for so long that they would hardly hear of a sync's end any sooner.
    pub fn has_long_turns(&self) -> bool {
        self.length() / TURNS_PER_CYCLE > LONG_TURN
    }

    /// How long the event loop may let work gather, if at all. The last turn before a sync ends just ahead of it.
    pub fn turn(&self, until_sync: Duration) -> Option<Duration> {
        let turn = self.waiting_since.map_or(self.batching.turn(), |_| self.length() / TURNS_PER_CYCLE);
        let left = until_sync.saturating_sub(LEAD);
        (turn >= SHORTEST_TURN).then(|| match left < SHORTEST_TURN {
            true => turn,
            false => left.div_f64(left.div_duration_f64(turn).round().max(1.0)),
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
        cycle.end_batch(Time::ZERO, 0, true);
        cycle.end_batch(waiting, 0, false);
        let share = cycle.take_share(100 * MILLISECOND);
        cycle.steer(100 * MILLISECOND, share * f64::from(logs), || 0.0);
        cycle.end_batch(100 * MILLISECOND, 0, true);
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
    fn the_loop_pauses_for_a_crowded_disk_only_while_its_log_waits() {
        let mut cycle = among(76, 100 * MILLISECOND);
        assert_eq!(cycle.turn(Duration::ZERO), Some(2 * MILLISECOND));
        cycle.end_batch(101 * MILLISECOND, 0, false);
        assert_eq!(cycle.turn(Duration::ZERO), None);
    }

    #[test]
    fn with_a_disk_of_its_own_a_busy_member_waits_only_while_processors_are_short() {
        let under_load = |used| {
            let mut cycle = SyncCycle::default();
            for turn in 1..=10_000 {
                cycle.end_batch(turn * MILLISECOND, 8 * u64::from(turn), true);
                cycle.steer(turn * MILLISECOND, 1.0, || used);
            }
            ((cycle.length() + MILLISECOND / 2).as_millis(), cycle.turn(Duration::ZERO).is_some())
        };
        assert_eq!([under_load(0.2), under_load(0.8)], [(0, false), (2, true)]);
    }

    #[test]
    fn a_turn_ends_just_ahead_of_a_sync() {
        let turn = |until_sync| among(76, 100 * MILLISECOND).turn(until_sync).unwrap();
        assert_eq!(turn(LEAD + 5 * MILLISECOND / 2), 5 * MILLISECOND / 2);
        assert_eq!(turn(LEAD + 3 * MILLISECOND), 3 * MILLISECOND / 2);
        assert_eq!(turn(Duration::ZERO), 2 * MILLISECOND);
    }
}
