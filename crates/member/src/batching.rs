//! Pauses the event loop for the turns of its [`SyncCycle`], and times the log's syncs.
//!
//! [`SyncCycle`]: crate::core::SyncCycle

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::store::{Store, SyncId};

use crate::member::Core;

#[derive(Default)]
pub struct Batching {
    state: Mutex<State>,
    store_woke: Condvar,
}

#[derive(Default)]
struct State {
    awaited: Option<(SyncId, Instant)>,
    /// When the store last woke the loop, which is when it finished a sync.
    store_woke: Option<Instant>,
    turn_ends: Option<Instant>,
    last_batch: Option<Instant>,
    has_long_turns: bool,
}

impl Batching {
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_store_wake(&self) {
        let mut state = self.state();
        state.store_woke = Some(Instant::now());
        if !state.has_long_turns {
            drop(state);
            self.store_woke.notify_one();
        }
    }

    /// Called after each batch of work. Returns the time that a sync took, if one ended.
    pub fn note_batch(&self, now: Instant, core: &mut Core) -> Option<Duration> {
        let cycle = core.sync_cycle().length();
        let store = core.store_mut();
        store.sync_cycle = cycle;
        let (pending, synced, next_sync) = (store.pending_sync(), store.synced(), store.next_sync());
        let mut state = self.state();
        (state.last_batch, state.has_long_turns) = (Some(now), core.sync_cycle().has_long_turns());
        let finished = state.awaited.take_if(|(sync, _)| *sync <= synced);
        if pending > synced {
            state.awaited.get_or_insert((pending, now));
        }
        let turn = core.sync_cycle().turn(next_sync.unwrap_or(now).saturating_duration_since(now));
        state.turn_ends = turn.map(|turn| state.turn_ends.unwrap_or(now + turn));
        finished.map(|(_, began)| state.store_woke.unwrap_or(now).saturating_duration_since(began))
    }

    /// Called when the loop has nothing left to do. A finished sync ends a short pause, because replies wait for it.
    pub fn linger(&self) {
        let mut state = self.state();
        if let Some(pause) = state.turn_ends.take().and_then(|end| end.checked_duration_since(Instant::now()))
        {
            drop(
                self.store_woke
                    .wait_timeout_while(state, pause, |state| state.store_woke <= state.last_batch),
            );
        }
    }
}
