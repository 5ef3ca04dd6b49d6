//! Spaces a process's bulk reads and writes evenly, at the rates that the member's pace sets, and measures them for it.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::copy::{BulkUse, DiskRates, DiskUse};

use super::governor::GOVERNOR;

/// A thread that is late by up to this much catches up. More would be a burst that the logs' syncs wait behind.
const CATCH_UP: Duration = Duration::from_millis(5);

/// For copies to other machines, comparisons and reading back.
pub(super) static BULK_READS: RateLimiter = RateLimiter::new();
/// For copies from other machines.
pub(super) static BULK_WRITES: RateLimiter = RateLimiter::new();

/// Since the last call.
pub fn take_disk_use() -> DiskUse {
    let (longest_sync, syncs) = GOVERNOR.take_syncs();
    DiskUse { reads: BULK_READS.take_use(), writes: BULK_WRITES.take_use(), longest_sync, syncs }
}

pub fn set_disk_rates(rates: DiskRates) {
    BULK_READS.state().bytes_per_second = rates.reads;
    BULK_WRITES.state().bytes_per_second = rates.writes;
}

pub(super) struct RateLimiter(Mutex<State>);

struct State {
    bytes_per_second: Option<f64>,
    next_turn: Option<Instant>,
    busy_until: Option<Instant>,
    waiting_until: Option<Instant>,
    used: BulkUse,
}

impl RateLimiter {
    const fn new() -> Self {
        let (next_turn, busy_until, waiting_until) = (None, None, None);
        let used = BulkUse::NONE;
        Self(Mutex::new(State { bytes_per_second: None, next_turn, busy_until, waiting_until, used }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sleeps until it is the turn of a piece of this size.
    pub fn wait(&self, bytes: usize) {
        std::thread::sleep(self.take_turn(bytes, Instant::now()));
    }

    /// Returns how long the piece has to wait.
    pub fn take_turn(&self, bytes: usize, now: Instant) -> Duration {
        let mut state = self.state();
        let Some(rate) = state.bytes_per_second else { return Duration::ZERO };
        let earliest = now.checked_sub(CATCH_UP).unwrap_or(now);
        let turn = state.next_turn.map_or(now, |turn| turn.max(earliest));
        state.next_turn = Some(turn + Duration::from_secs_f64(bytes as f64 / rate));
        let waited = extend(&mut state.waiting_until, now, turn);
        state.used.waited += waited;
        turn.saturating_duration_since(now)
    }

    /// The disk has just ended its work on a piece.
    pub fn note(&self, bytes: usize, took: Duration) {
        let (mut state, now) = (self.state(), Instant::now());
        let busy = extend(&mut state.busy_until, now - took, now);
        state.used.add(bytes as u64, busy);
    }

    fn take_use(&self) -> BulkUse {
        std::mem::take(&mut self.state().used)
    }
}

/// Returns how much of the time from `start` to `end` is new, so that threads which overlap count once.
fn extend(until: &mut Option<Instant>, start: Instant, end: Instant) -> Duration {
    let start = until.map_or(start, |until| until.max(start));
    *until = Some(end.max(start));
    end.saturating_duration_since(start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_evenly_spaced_and_a_rest_earns_only_a_short_burst() {
        let (limiter, start) = (RateLimiter::new(), Instant::now());
        limiter.state().bytes_per_second = Some(1e6);
        let waits = |now| [4000; 4].map(|bytes| (limiter.take_turn(bytes, now).as_secs_f64() * 1e3).round());
        assert_eq!(waits(start), [0.0, 4.0, 8.0, 12.0]);
        assert_eq!(waits(start + Duration::from_secs(60)), [0.0, 0.0, 3.0, 7.0]);
        assert_eq!(limiter.take_use().waited.as_micros().div_ceil(1000), 12 + 7);
    }
}
