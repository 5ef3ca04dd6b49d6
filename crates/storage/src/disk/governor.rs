//! Shares a disk between the log's syncs, which every client write waits for, and bulk writes.
//!
//! A disk serves its queue in order, so a sync takes as long as all that is ahead of it, whichever
//! process wrote it. Each process therefore spaces its bulk writes by how much slower than their best its own
//! syncs have become. All that share a disk see the same delay and make the same
//! choice, so they share it evenly without talking to each other.

use std::cell::Cell;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A log that hasn't synced for this long has no client to protect.
const LOG_IDLE_AFTER: Duration = Duration::from_millis(100);

/// What a thread's bulk writes are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Flush,
    Copy,
    Compaction,
}

thread_local! {
    static PURPOSE: Cell<Option<Purpose>> = const { Cell::new(None) };
}

impl Purpose {
    /// Has the calling thread's bulk writes governed from now on.
    pub fn adopt(self) {
        PURPOSE.set(Some(self));
    }

    /// The time between pieces. It grows steeply, so that the delay settles near the tolerated one
    /// however many processes share the disk, and is capped, so that all work ends.
    fn gap(self, delay: Duration) -> Duration {
        let [tolerated, gap_there, longest] = match self {
            Self::Flush => [6, 12, 40],
            Self::Copy => [20, 12, 50],
            Self::Compaction => [2, 48, 500],
        }
        .map(Duration::from_millis);
        gap_there.mul_f64(delay.div_duration_f64(tolerated).min(10.0).powi(3)).min(longest)
    }
}

pub struct Governor(Mutex<State>);

struct State {
    /// A moving average of the log's syncs, and the quickest of them.
    sync_time: Duration,
    quickest_sync: Duration,
    last_sync: Option<Instant>,
    /// When the latest piece was let through, for each purpose.
    turns: [Option<Instant>; 3],
    is_behind: bool,
    is_nearly_full: bool,
    /// The longest sync and their number, since they were last taken.
    syncs: (Duration, u32),
}

impl State {
    fn delay(&self) -> Duration {
        self.sync_time.saturating_sub(self.quickest_sync)
    }
}

pub static GOVERNOR: Governor = Governor::new();

impl Governor {
    const fn new() -> Self {
        let (sync_time, quickest_sync) = (Duration::ZERO, Duration::MAX);
        Self(Mutex::new(State {
            sync_time,
            quickest_sync,
            last_sync: None,
            turns: [None; 3],
            is_behind: false,
            is_nearly_full: false,
            syncs: (Duration::ZERO, 0),
        }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// While writes are being held back for flushes or compactions, those run at full speed.
    pub fn note_behind(&self, is_behind: bool) {
        self.state().is_behind = is_behind;
    }

    /// On a nearly full disk, compactions yield no more than copies, or garbage could gather faster than they free it.
    pub fn note_nearly_full(&self, is_nearly_full: bool) {
        self.state().is_nearly_full = is_nearly_full;
    }

    pub fn note_sync(&self, began: Instant, ended: Instant) {
        let mut state = self.state();
        state.sync_time = (state.sync_time * 3 + (ended - began)) / 4;
        state.quickest_sync = state.quickest_sync.min(ended - began);
        state.last_sync = Some(ended);
        state.syncs = (state.syncs.0.max(ended - began), state.syncs.1.saturating_add(1));
    }

    pub fn take_syncs(&self) -> (Duration, u32) {
        std::mem::take(&mut self.state().syncs)
    }

    /// Sleeps until the calling thread may send its next piece to the disk.
    pub fn wait_for_turn(&self) {
        if let Some(purpose) = PURPOSE.get() {
            std::thread::sleep(self.take_turn(purpose, Instant::now()));
        }
    }

    fn take_turn(&self, purpose: Purpose, now: Instant) -> Duration {
        let mut state = self.state();
        let has_clients =
            state.last_sync.is_some_and(|at| now.saturating_duration_since(at) < LOG_IDLE_AFTER);
        if !has_clients || (state.is_behind && purpose != Purpose::Copy) {
            return Duration::ZERO;
        }
        let is_pressing = purpose == Purpose::Compaction && state.is_nearly_full;
        let gap = if is_pressing { Purpose::Copy } else { purpose }.gap(state.delay());
        let turn = &mut state.turns[purpose as usize];
        *turn.insert(turn.map_or(now, |last| (last + gap).max(now))) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A governor whose syncs took 200 µs at best and take `micros` now.
    fn after_syncs_of(micros: u64, now: Instant) -> Governor {
        let governor = Governor::new();
        let sync = |micros| governor.note_sync(now - Duration::from_micros(micros), now);
        sync(200);
        (0..40).for_each(|_| sync(micros));
        governor
    }

    fn second_wait(governor: &Governor, purpose: Purpose, now: Instant) -> Duration {
        governor.take_turn(purpose, now);
        governor.take_turn(purpose, now)
    }

    #[test]
    fn a_quick_disk_holds_nothing_back() {
        let now = Instant::now();
        let governor = after_syncs_of(250, now);
        assert!(second_wait(&governor, Purpose::Compaction, now) < Duration::from_micros(1));
    }

    #[test]
    fn on_a_nearly_full_disk_compactions_keep_up_with_copies() {
        let now = Instant::now();
        let governor = after_syncs_of(50_000, now);
        governor.note_nearly_full(true);
        let copy = second_wait(&governor, Purpose::Copy, now);
        assert!(Duration::ZERO < copy && copy == second_wait(&governor, Purpose::Compaction, now));
    }

    #[test]
    fn on_a_crowded_disk_compactions_yield_most_until_writes_wait_for_them() {
        let now = Instant::now();
        let governor = after_syncs_of(8_000, now);
        let copy = second_wait(&governor, Purpose::Copy, now);
        assert!(Duration::ZERO < copy && copy < second_wait(&governor, Purpose::Compaction, now));
        governor.note_behind(true);
        assert_eq!(second_wait(&governor, Purpose::Compaction, now), Duration::ZERO);
        assert_eq!(second_wait(&governor, Purpose::Copy, now + LOG_IDLE_AFTER), Duration::ZERO);
    }
}
