//! Batches the event loop's work while clients wait for the disk or the network anyway.
//!
//! A loop that wakes for each packet spends most of its time on wake-ups and tiny sends. When a request
//! takes milliseconds, a short pause before each wait, and between syncs, lets work pile up and costs clients little.
//! With quick answers, or nothing to sync, there is no pause.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::control::Answered;
use ebb_protocol::store::{Store, SyncId};
use ebb_storage::DiskStore;

/// Clients who wait no longer than this would notice any pause.
const QUICK_WAIT: Duration = Duration::from_millis(4);
/// The loop comes round this many times during the rest of a longer wait.
const TURNS_PER_WAIT: u32 = 3;
/// So that one hiccup doesn't bring a long run of pauses.
const LONGEST_COUNTED_SYNC: Duration = Duration::from_millis(10);
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// A shorter pause would cost as much as the wake-up that it saves.
const SHORTEST_LINGER: Duration = Duration::from_micros(200);
/// The time that a turn needs, waking included, to get what has arrived into the next sync.
const LEAD: Duration = Duration::from_micros(500);
const ANSWERS_WINDOW: Duration = Duration::from_millis(100);
/// With this long between requests, there is too little to batch.
const SPARSE_REQUESTS: Duration = Duration::from_millis(2);
/// A turn with more would save little, and clients who send one request at a time would lose throughput.
const REQUESTS_PER_TURN: u32 = 6;
/// A sync costs more than a turn, so a busy member has fewer of them, however quick its disk.
const TURNS_PER_SYNC: f64 = 1.5;

#[derive(Default)]
pub struct Batching {
    state: Mutex<State>,
    store_woke: Condvar,
}

#[derive(Default)]
struct State {
    /// How long a sync has lately taken.
    sync_time: Duration,
    /// The turn that suits the clients of the last window.
    clients_turn: Duration,
    answers_counted: Option<(Instant, Answered)>,
    awaited: Option<(SyncId, Instant)>,
    next_sync: Option<Instant>,
    /// When the store last woke the loop, which is when it finished a sync.
    store_woke: Option<Instant>,
    turn_began: Option<Instant>,
    last_batch: Option<Instant>,
}

fn turn_for(wait: Duration) -> Duration {
    (wait.saturating_sub(QUICK_WAIT) / TURNS_PER_WAIT).min(LONGEST_TURN)
}

impl State {
    /// The turns before a sync are of one length, and the last ends just ahead of it. What other members sent
    /// meanwhile then loses no time by the pause.
    fn turn_from(&self, began: Instant) -> Duration {
        let turn = turn_for(self.sync_time).max(self.clients_turn);
        let left = self.next_sync.map(|sync| sync.saturating_duration_since(began + LEAD));
        match left.filter(|&left| left.min(turn) >= SHORTEST_LINGER) {
            Some(left) => left.div_f64(left.div_duration_f64(turn).round().max(1.0)),
            None => turn,
        }
    }

    fn note_answers(&mut self, now: Instant, all: Answered) {
        let Some((counted, earlier)) = self.answers_counted.replace((now, all)) else { return };
        let mut recent = Answered::default();
        recent.add_between(earlier, all);
        let gap = (now - counted).checked_div(recent.requests as u32).filter(|&gap| gap < SPARSE_REQUESTS);
        let turn = turn_for(Duration::from_micros(recent.mean_micros() as u64));
        self.clients_turn = turn.min(gap.unwrap_or_default() * REQUESTS_PER_TURN);
    }
}

impl Batching {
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
        answered: impl Fn() -> Answered,
    ) -> Option<Duration> {
        let (pending, synced) = (store.pending_sync(), store.synced());
        let mut state = self.state();
        (state.last_batch, state.next_sync) = (Some(now), store.next_sync());
        if state.answers_counted.is_none_or(|(counted, _)| now >= counted + ANSWERS_WINDOW) {
            state.note_answers(now, answered());
            store.least_sync_cycle = state.clients_turn.mul_f64(TURNS_PER_SYNC);
        }
        let mut finished = None;
        if let Some((_, began)) = state.awaited.take_if(|(sync, _)| *sync <= synced) {
            // Counting the pause itself would make each pause longer than the last.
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

    /// Called when the loop has nothing left to do. A finished sync ends the pause, because replies wait for it.
    pub fn linger(&self) {
        let mut state = self.state();
        let rest =
            state.turn_began.take().map(|began| state.turn_from(began).saturating_sub(began.elapsed()));
        if let Some(rest) = rest.filter(|&rest| rest >= SHORTEST_LINGER) {
            drop(
                self.store_woke.wait_timeout_while(state, rest, |state| state.store_woke <= state.last_batch),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// After this many requests in a window, each of which took `millis`.
    fn after(requests: u64, millis: u64, now: Instant) -> State {
        let mut state = State::default();
        state.note_answers(now - ANSWERS_WINDOW, Answered::default());
        state.note_answers(now, Answered::new(requests, requests * millis * 1000, 0));
        state
    }

    #[test]
    fn only_many_clients_who_wait_long_anyway_are_batched() {
        let now = Instant::now();
        assert_eq!(after(200, 7, now).turn_from(now), MILLISECOND);
        assert_eq!(after(200, 900, now).turn_from(now), LONGEST_TURN);
        assert_eq!(after(200, 2, now).turn_from(now), Duration::ZERO);
        assert_eq!(after(1000, 900, now).turn_from(now), 6 * MILLISECOND / 10);
        assert_eq!(after(0, 0, now).turn_from(now), Duration::ZERO);
        assert_eq!(after(10, 7, now).turn_from(now), Duration::ZERO);
    }

    #[test]
    fn a_turn_ends_just_ahead_of_a_sync() {
        let now = Instant::now();
        let turn = |sync| State { next_sync: Some(sync), ..after(200, 11, now) }.turn_from(now);
        assert_eq!(turn(now + LEAD + 5 * MILLISECOND / 2), 5 * MILLISECOND / 2);
        assert_eq!(turn(now + LEAD + 3 * MILLISECOND), 3 * MILLISECOND / 2);
        assert_eq!(turn(now), LONGEST_TURN);
    }
}
