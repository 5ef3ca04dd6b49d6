//! Keeps clients' requests from holding up the event loop.
//!
//! A deep pipeline of large requests may take seconds, in which the member
//! sends no heartbeat and no acknowledgement, and is taken for dead.

use std::cell::Cell;
use std::time::Duration;

use ebb_protocol::Time;
use tokio::sync::Mutex;

/// How long requests may run between two rounds of the pump, and in one.
pub const TURN: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Turns {
    began: Cell<Option<Time>>,
    is_over: Cell<bool>,
    /// Connections get their next turns in the order in which they began to wait.
    queue: Mutex<()>,
}

impl Turns {
    /// The request also wakes the pump.
    pub fn note_request(&self, now: Time) {
        let began = self.began.get().unwrap_or(now);
        self.began.set(Some(began));
        self.is_over.set(now - began >= TURN);
    }

    pub fn note_pump(&self) {
        self.began.set(None);
        self.is_over.set(false);
    }

    pub fn is_over(&self) -> bool {
        self.is_over.get()
    }

    pub async fn wait(&self) {
        if self.is_over.get() {
            let _place = self.queue.lock().await;
            while self.is_over.get() {
                tokio::task::yield_now().await;
            }
        }
    }
}
