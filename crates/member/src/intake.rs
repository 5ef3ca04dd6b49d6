//! Paces the bytes of all incoming copies.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A copy moves in pieces that take about this long at its pace, so that it is seen to move, and a fault loses little.
const PIECES_A_SECOND: u64 = 10;
const LARGEST_PIECE_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Intake {
    account: Mutex<Account>,
    changed: Condvar,
}

#[derive(Default)]
struct Account {
    bytes_per_second: Option<u64>,
    taken: u64,
    /// How much of `taken` the rate had allowed by `updated`.
    allowed: f64,
    updated: Option<Instant>,
}

impl Account {
    /// Idle time earns nothing for later.
    fn update(&mut self, now: Instant) {
        let elapsed = self.updated.replace(now).map_or(Duration::MAX, |then| now - then);
        let earned = self.bytes_per_second.map_or(f64::INFINITY, |rate| rate as f64 * elapsed.as_secs_f64());
        self.allowed = (self.allowed + earned).min(self.taken as f64);
    }

    /// How long until the rate allows this many bytes, if it doesn't yet.
    fn wait_for(&self, bytes: u64) -> Option<Duration> {
        let lacking = bytes as f64 - self.allowed;
        let rate = self.bytes_per_second.filter(|_| lacking >= 1.0)?;
        Some(Duration::from_secs_f64(lacking / rate as f64))
    }
}

impl Intake {
    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn bytes(&self) -> u64 {
        self.account().taken
    }

    pub fn take_at_once(&self, bytes: usize) -> usize {
        let mut account = self.account();
        account.taken += bytes as u64;
        account.allowed += bytes as f64;
        bytes
    }

    pub fn piece_bytes(&self) -> u64 {
        (self.account().bytes_per_second.unwrap_or(u64::MAX) / PIECES_A_SECOND).clamp(1, LARGEST_PIECE_BYTES)
    }

    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        let mut account = self.account();
        account.bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
        self.changed.notify_all();
    }

    pub fn cancel(&self, cancelled: &AtomicBool) {
        let _account = self.account();
        cancelled.store(true, Ordering::Relaxed);
        self.changed.notify_all();
    }

    /// Blocks until the rate allows some of these bytes, and returns how many. The time that the last ones took to
    /// arrive counts toward that.
    pub fn take(&self, most: usize, cancelled: &AtomicBool) -> usize {
        let bytes = most.min(self.piece_bytes() as usize);
        let mut account = self.account();
        account.taken += bytes as u64;
        let due = account.taken;
        loop {
            account.update(Instant::now());
            let Some(wait) = account.wait_for(due).filter(|_| !cancelled.load(Ordering::Relaxed)) else {
                return bytes;
            };
            account = self.changed.wait_timeout(account, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wait_for_the_rate_and_idle_time_is_not_saved_up() {
        let start = Instant::now();
        let mut account = Account { bytes_per_second: Some(1000), ..Account::default() };
        account.update(start);
        account.update(start + Duration::from_secs(60));
        account.taken = 3000;
        account.update(start + Duration::from_secs(61));
        assert_eq!(account.wait_for(1000), None);
        assert_eq!(account.wait_for(3000), Some(Duration::from_secs(2)));
    }

    #[test]
    fn a_copy_that_would_wait_for_long_wakes_when_the_cap_is_lifted_or_it_is_cancelled() {
        let wakers: [fn(&Intake, &AtomicBool); 2] = [|intake, _| intake.set_rate(None), Intake::cancel];
        for wake in wakers {
            let (intake, cancelled) = (Intake::default(), AtomicBool::new(false));
            intake.set_rate(Some(1));
            intake.take(1, &cancelled);
            std::thread::scope(|scope| {
                let copy = scope.spawn(|| (0..1000).for_each(|_| _ = intake.take(1, &cancelled)));
                while intake.account().taken == 1 {
                    std::thread::yield_now();
                }
                assert!(!copy.is_finished());
                wake(&intake, &cancelled);
            });
        }
    }
}
