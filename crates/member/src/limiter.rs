//! Where copy threads wait: for their turn, and for the spec's cap on what is received.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ebb_replication::CopyStream;
use ebb_storage::Admission;

/// Under a cap, a copy moves in pieces that take about this long, so that it is seen to move and a fault loses little.
const PIECES_A_SECOND: u64 = 10;
const LARGEST_PIECE_BYTES: u64 = 4 << 20;
/// A stream takes turns once it has moved this much. A smaller one would spend nearly all its time waiting for a turn.
const FREE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Limiters {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    bucket: Bucket,
    last_id: u64,
    /// Each with its stream, if that is paced, and the bytes that it has moved.
    open: BTreeMap<u64, (Option<CopyStream>, u64)>,
    held: BTreeSet<CopyStream>,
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
        self.state().bucket.piece_bytes()
    }

    pub fn set_cap(&self, bytes_per_second: Option<u64>) {
        self.state().bucket.bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
        self.changed.notify_all();
    }

    pub fn open(self: &Arc<Self>, stream: CopyStream, is_paced: bool) -> (Limiter, KeepOpen) {
        let mut state = self.state();
        state.last_id += 1;
        let id = state.last_id;
        state.open.insert(id, (is_paced.then_some(stream), 0));
        let limiter = || Limiter { limiters: self.clone(), id };
        (limiter(), KeepOpen(limiter()))
    }

    /// `choose` is given the paced streams, and returns those that are to wait until the next call.
    pub fn hold(&self, choose: impl FnOnce(Vec<CopyStream>) -> BTreeSet<CopyStream>) {
        let mut state = self.state();
        let large = state.open.values().filter(|(_, moved)| *moved >= FREE_BYTES);
        let held = choose(large.filter_map(|(stream, _)| *stream).collect());
        if !std::mem::replace(&mut state.held, held).is_empty() {
            self.changed.notify_all();
        }
    }
}

impl Admission for Limiter {
    fn streams(&self) -> usize {
        self.limiters.state().open.len().max(1)
    }

    /// The time that the last bytes took to arrive counts toward the cap.
    fn admit(&mut self, most: usize) -> io::Result<usize> {
        let mut state = self.limiters.state();
        let is_capped = matches!(state.open.get(&self.id), Some((Some(CopyStream::Incoming(_)), _)));
        let bytes = if is_capped { most.min(state.bucket.piece_bytes() as usize) } else { most };
        state.bucket.taken += if is_capped { bytes as u64 } else { 0 };
        let due = if is_capped { state.bucket.taken } else { 0 };
        state.open.entry(self.id).and_modify(|(_, moved)| *moved += bytes as u64);
        loop {
            let (stream, _) = state.open.get(&self.id).ok_or_else(|| io::Error::other("cancelled"))?;
            let is_held = stream.is_some_and(|stream| state.held.contains(&stream));
            state.bucket.update(Instant::now());
            let wait = if is_held { Some(Duration::MAX) } else { state.bucket.wait_for(due) };
            let Some(wait) = wait else { return Ok(bytes) };
            state = self.limiters.changed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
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
    fn a_copy_that_would_wait_for_hours_wakes_when_it_is_let_go_or_cancelled() {
        let stops: [fn(&Limiters); 2] =
            [|it| it.set_cap(Some(1)), |it| it.hold(|all| all.into_iter().collect())];
        for (stop, is_cancelled) in stops.into_iter().flat_map(|stop| [(stop, false), (stop, true)]) {
            let limiters = Arc::<Limiters>::default();
            let (mut limiter, open) = limiters.open(CopyStream::Incoming(1), true);
            limiter.admit(FREE_BYTES as usize).unwrap();
            stop(&limiters);
            let copy = std::thread::spawn(move || (0..10_000).all(|_| limiter.admit(1).is_ok()));
            std::thread::sleep(Duration::from_millis(20));
            assert!(!copy.is_finished());
            if is_cancelled {
                drop(open);
            } else {
                limiters.set_cap(None);
                limiters.hold(|_| BTreeSet::new());
            }
            assert_eq!(copy.join().unwrap(), !is_cancelled);
        }
    }
}
