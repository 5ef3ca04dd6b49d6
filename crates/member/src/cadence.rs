//! When the log syncs, and how often the event loop comes round meanwhile.
//!
//! A log that shares its disk with few others syncs as soon as the last sync has ended. Where many share a disk, their syncs queue
//! behind each other, and fewer and larger ones are quicker for all. So the time from one sync to the next is the
//! syncs' usual delay, times a factor that grows with the members on the disk. While syncs are spaced, the loop naps
//! for a part of that time, since what it would wake for has to wait anyway.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::store::{Store, SyncId};
use ebb_storage::DiskStore;

/// With no more than these on a disk, spacing costs clients who wait for each reply more than it saves.
const FEW_MEMBERS: usize = 16;
/// The factor grows by 1 for this many more.
const MEMBERS_PER_DELAY: f64 = 8.0;
const MOST_DELAYS: f64 = 8.0;
const LONGEST_CYCLE: Duration = Duration::from_millis(6);
const TURNS_PER_CYCLE: u32 = 3;
/// A shorter nap would cost as much as the wake-up that it saves.
const SHORTEST_NAP: Duration = Duration::from_micros(200);
const COUNT_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Cadence {
    state: Mutex<State>,
    store_woke: Condvar,
}

#[derive(Default)]
struct State {
    /// On the disk, and when they were counted.
    members: Option<(usize, Instant)>,
    awaited: Option<(SyncId, Instant)>,
    /// When the store last woke the loop, which is when it finished a sync.
    store_woke: Option<Instant>,
    turn_ends: Option<Instant>,
    last_batch: Option<Instant>,
}

fn cycle(delay: Duration, members: usize) -> Duration {
    let factor = (members.saturating_sub(FEW_MEMBERS) as f64 / MEMBERS_PER_DELAY).min(MOST_DELAYS);
    delay.mul_f64(factor).min(LONGEST_CYCLE)
}

impl Cadence {
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_store_wake(&self) {
        self.state().store_woke = Some(Instant::now());
        self.store_woke.notify_one();
    }

    /// Called after each batch of work. Returns the time that a sync took, if one ended.
    pub fn note_batch(
        &self,
        now: Instant,
        store: &mut DiskStore,
        count_members: impl FnOnce() -> usize,
    ) -> Option<Duration> {
        let (pending, synced) = (store.pending_sync(), store.synced());
        let mut state = self.state();
        state.last_batch = Some(now);
        let mut finished = None;
        if let Some((_, began)) = state.awaited.take_if(|(sync, _)| *sync <= synced) {
            finished = Some(state.store_woke.unwrap_or(now).saturating_duration_since(began));
            state.members.take_if(|(_, counted)| now >= *counted + COUNT_LASTS);
            let (members, _) = *state.members.get_or_insert_with(|| (count_members(), now));
            store.least_sync_cycle = cycle(store.sync_delay(), members);
        }
        if pending > synced {
            state.awaited.get_or_insert((pending, now));
            if store.next_sync().is_some() {
                state.turn_ends.get_or_insert(now + store.least_sync_cycle / TURNS_PER_CYCLE);
            }
        }
        finished
    }

    /// Called when the loop has nothing left to do. A finished sync ends the nap, because replies wait for it.
    pub fn nap(&self) {
        let mut state = self.state();
        let nap = state.turn_ends.take().map(|end| end.saturating_duration_since(Instant::now()));
        if let Some(nap) = nap.filter(|&nap| nap >= SHORTEST_NAP) {
            drop(
                self.store_woke.wait_timeout_while(state, nap, |state| state.store_woke <= state.last_batch),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_are_spaced_only_on_a_disk_that_is_both_shared_by_many_and_crowded() {
        let millis = Duration::from_millis;
        assert_eq!(cycle(millis(3), 16), Duration::ZERO);
        assert_eq!(cycle(Duration::ZERO, 90), Duration::ZERO);
        assert_eq!(cycle(millis(1), 40), millis(3));
        assert_eq!(cycle(millis(1), 90), LONGEST_CYCLE);
    }
}
