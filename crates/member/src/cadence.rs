//! Batches the event loop's work while the disk is what clients wait for.
//!
//! A loop that wakes for each packet spends most of its time on wake-ups and tiny sends. When a sync
//! takes milliseconds anyway, a short nap before each wait lets work pile up and costs clients little.
//! With a quick disk, or nothing to sync, there is no nap.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::store::SyncId;

/// Clients of a disk this quick would notice any nap.
const QUICK_SYNC: Duration = Duration::from_millis(2);
/// The loop comes round this many times during the rest of a slower sync.
const TURNS_PER_SYNC: u32 = 2;
/// So that one hiccup doesn't bring a long run of naps.
const LONGEST_COUNTED_SYNC: Duration = Duration::from_millis(10);
const LONGEST_TURN: Duration = Duration::from_micros(1200);
/// A shorter nap would cost as much as the wake-up that it saves.
const SHORTEST_NAP: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Cadence {
    state: Mutex<State>,
    store_woke: Condvar,
}

#[derive(Default)]
struct State {
    /// How long a sync has lately taken.
    sync_time: Duration,
    awaited: Option<(SyncId, Instant)>,
    /// When the store last woke the loop, which is when it finished a sync.
    store_woke: Option<Instant>,
    turn_began: Option<Instant>,
    last_batch: Option<Instant>,
}

impl Cadence {
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_store_wake(&self) {
        self.state().store_woke = Some(Instant::now());
        self.store_woke.notify_one();
    }

    /// Called after each batch of work, with the store's state. Returns the time that a sync took, if one ended.
    pub fn note_batch(&self, now: Instant, pending: SyncId, synced: SyncId) -> Option<Duration> {
        let mut state = self.state();
        state.last_batch = Some(now);
        let mut finished = None;
        if let Some((_, began)) = state.awaited.take_if(|(sync, _)| *sync <= synced) {
            // Counting the nap itself would make each nap longer than the last.
            let took = state.store_woke.unwrap_or(now).saturating_duration_since(began);
            state.sync_time = (state.sync_time * 7 + took.min(LONGEST_COUNTED_SYNC)) / 8;
            finished = Some(took);
        }
        if pending > synced {
            state.awaited.get_or_insert((pending, now));
        }
        if state.awaited.is_some() {
            state.turn_began.get_or_insert(now);
        }
        finished
    }

    /// Called when the loop has nothing left to do. A finished sync ends the nap, because replies wait for it.
    pub fn nap(&self) {
        let mut state = self.state();
        let turn = (state.sync_time.saturating_sub(QUICK_SYNC) / TURNS_PER_SYNC).min(LONGEST_TURN);
        let nap = state.turn_began.take().map(|began| turn.saturating_sub(began.elapsed()));
        if let Some(nap) = nap.filter(|&nap| nap >= SHORTEST_NAP) {
            drop(
                self.store_woke.wait_timeout_while(state, nap, |state| state.store_woke <= state.last_batch),
            );
        }
    }
}
