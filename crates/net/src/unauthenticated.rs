//! Bounds a port's connections that have not yet shown who they are.
//!
//! A new connection always gets in, and displaces an old one if need be. So strangers can't use up the process's
//! descriptors, and can't keep out someone who has the key, which takes only a round trip or two to show.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

use crate::occupants::{Occupants, open_file_limit};

const MOST_STRANGERS: usize = 4096;

#[derive(Clone)]
pub struct Unauthenticated(Arc<Mutex<State>>);

struct State {
    capacity: usize,
    arrivals: u64,
    strangers: Occupants<u64>,
    signals: HashMap<u64, Arc<Notify>>,
}

/// One connection's place. Dropping it frees the place.
pub struct Place {
    unauthenticated: Unauthenticated,
    number: u64,
    displaced: Arc<Notify>,
}

impl Default for Unauthenticated {
    /// Takes a quarter of the process's descriptors at most.
    fn default() -> Self {
        Self::with_capacity((open_file_limit() / 4).min(MOST_STRANGERS))
    }
}

impl Unauthenticated {
    pub fn with_capacity(capacity: usize) -> Self {
        let state = State { capacity, arrivals: 0, strangers: Occupants::default(), signals: HashMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn enter(&self, source: IpAddr) -> Place {
        let mut state = self.state();
        if state.strangers.count() >= state.capacity
            && let Some((oldest, _)) = state.strangers.choose(Some)
        {
            state.remove(oldest).inspect(|displaced| displaced.notify_one());
        }
        state.arrivals += 1;
        let (number, displaced) = (state.arrivals, Arc::new(Notify::new()));
        state.strangers.insert(number, source);
        state.signals.insert(number, displaced.clone());
        Place { unauthenticated: self.clone(), number, displaced }
    }
}

impl State {
    fn remove(&mut self, number: u64) -> Option<Arc<Notify>> {
        self.strangers.remove(number);
        self.signals.remove(&number)
    }
}

impl Place {
    /// Runs `work`, unless the connection is displaced first.
    pub async fn hold<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.displaced.notified() => None,
            outcome = work => Some(outcome),
        }
    }

    /// The connection has shown who it is, and is no longer displaced.
    pub fn leave(&self) {
        self.unauthenticated.state().remove(self.number);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_displaces_only_its_own_strangers() {
        let unauthenticated = Unauthenticated::with_capacity(3);
        let (lone, crowd) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let (first, known) = (unauthenticated.enter(lone), unauthenticated.enter(crowd));
        known.leave();
        let rest = [(); 4].map(|()| unauthenticated.enter(crowd));

        let mut stays = Vec::new();
        for place in [&first, &known].into_iter().chain(&rest) {
            stays.push(place.hold(async {}).await.is_some());
        }
        assert_eq!(stays, [true, true, false, false, true, true]);
    }
}
