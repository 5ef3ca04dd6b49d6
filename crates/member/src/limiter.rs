//! What a member's streams share: the spec's cap in each direction, and the window for what is on its way here.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::MemberId;
use ebb_protocol::copy::Window;
use ebb_storage::Admission;

/// Under a cap, a copy moves in pieces that take about this long, so that it is seen to move and a fault loses little.
const PIECES_A_SECOND: u64 = 10;
const LARGEST_PIECE_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    In,
    Out,
}

#[derive(Default)]
pub struct Limiters {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// One bucket for each direction.
    buckets: [Bucket; 2],
    window: Option<Window>,
    round_trips: BTreeMap<MemberId, Duration>,
    last_id: u64,
    open: BTreeMap<u64, Direction>,
}

#[derive(Default)]
struct Bucket {
    bytes_per_second: Option<u64>,
    taken: u64,
    /// How much of `taken` the rate had allowed by `updated`.
    allowed: f64,
    updated: Option<Instant>,
}

/// One stream's way through.
pub struct Limiter {
    limiters: Arc<Limiters>,
    id: u64,
    direction: Direction,
    is_paced: bool,
}

/// Dropping it makes the limiter fail, even in the middle of a wait.
pub struct KeepOpen(Limiter);

impl Bucket {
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

    fn piece_bytes(&self) -> u64 {
        (self.bytes_per_second.unwrap_or(u64::MAX) / PIECES_A_SECOND).clamp(1, LARGEST_PIECE_BYTES)
    }
}

impl Limiters {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn piece_bytes(&self) -> u64 {
        self.state().buckets[Direction::In as usize].piece_bytes()
    }

    pub fn set_cap(&self, bytes_per_second: Option<u64>) {
        for bucket in &mut self.state().buckets {
            bucket.bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
        }
        self.changed.notify_all();
    }

    pub fn set_window(&self, window: Option<Window>) {
        self.state().window = window;
    }

    pub fn open(self: &Arc<Self>, direction: Direction, is_paced: bool) -> (Limiter, KeepOpen) {
        let mut state = self.state();
        state.last_id += 1;
        let id = state.last_id;
        state.open.insert(id, direction);
        let limiter = || Limiter { limiters: self.clone(), id, direction, is_paced };
        (limiter(), KeepOpen(limiter()))
    }
}

impl Limiter {
    /// A stream that begins beside others takes their queue for part of its round trip, so the source's least one counts.
    pub fn window_from(&self, source: MemberId, round_trip: Duration) -> Option<usize> {
        let mut state = self.limiters.state();
        let least = state.round_trips.entry(source).or_insert(round_trip);
        *least = round_trip.min(*least);
        let least = *least;
        let streams = state.open.values().filter(|direction| **direction == Direction::In).count();
        Some(state.window?.bytes(least) as usize / streams.max(1))
    }
}

impl Admission for Limiter {
    fn is_paced(&self) -> bool {
        self.is_paced
    }

    /// The time that the last bytes took to cross counts toward the cap.
    fn admit(&mut self, most: usize) -> io::Result<usize> {
        let mut state = self.limiters.state();
        let (mut bytes, mut due) = (most, 0);
        if self.is_paced {
            let bucket = &mut state.buckets[self.direction as usize];
            bytes = most.min(bucket.piece_bytes() as usize);
            bucket.taken += bytes as u64;
            due = bucket.taken;
        }
        while state.open.contains_key(&self.id) {
            let bucket = &mut state.buckets[self.direction as usize];
            bucket.update(Instant::now());
            let Some(wait) = bucket.wait_for(due) else { return Ok(bytes) };
            state = self.limiters.changed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
        Err(io::Error::other("cancelled"))
    }
}

impl Drop for KeepOpen {
    fn drop(&mut self) {
        self.0.limiters.state().open.remove(&self.0.id);
        self.0.limiters.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wait_for_the_rate_and_idle_time_is_not_saved_up() {
        let start = Instant::now();
        let mut bucket = Bucket { bytes_per_second: Some(1000), ..Bucket::default() };
        bucket.update(start);
        bucket.update(start + Duration::from_secs(60));
        bucket.taken = 3000;
        bucket.update(start + Duration::from_secs(61));
        assert_eq!(bucket.wait_for(1000), None);
        assert_eq!(bucket.wait_for(3000), Some(Duration::from_secs(2)));
    }

    #[test]
    fn a_stream_that_begins_behind_a_queue_gets_no_larger_window() {
        let (limiters, millis) = (Arc::<Limiters>::default(), Duration::from_millis);
        limiters.set_window(Some(Window { bytes_per_second: 1e6, queue: millis(1) }));
        let window = |(source, round_trip)| {
            let (limiter, _open) = limiters.open(Direction::In, true);
            limiter.window_from(MemberId(source), millis(round_trip)).unwrap()
        };
        assert_eq!([(1, 1), (1, 7), (2, 7)].map(window), [2000, 2000, 8000]);
    }

    #[test]
    fn a_copy_that_would_wait_for_hours_wakes_when_it_is_let_go_or_cancelled() {
        for is_cancelled in [false, true] {
            let limiters = Arc::<Limiters>::default();
            let (mut limiter, open) = limiters.open(Direction::In, true);
            limiters.set_cap(Some(1));
            let copy = std::thread::spawn(move || (0..10_000).all(|_| limiter.admit(1).is_ok()));
            std::thread::sleep(Duration::from_millis(20));
            assert!(!copy.is_finished());
            if is_cancelled {
                drop(open);
            } else {
                limiters.set_cap(None);
            }
            assert_eq!(copy.join().unwrap(), !is_cancelled);
        }
    }
}
