//! Holds drains back while a cluster is slow to return from a mass restart.
//!
//! It is slow because its hosts are overloaded, as a rule by other clusters that are returning too. Copies would take
//! the time that those still need to serve their clients again.

use std::time::Duration;

use ebb_protocol::Time;

use crate::facts::View;

/// A return that takes less, from the election on, holds nothing back.
const QUICK: Duration = Duration::from_secs(1);
/// Drains wait for this many times what it takes beyond that.
const PATIENCE: u32 = 6;
const LONGEST_HOLD: Duration = Duration::from_secs(12);

pub(crate) struct Restart {
    elected_at: Time,
    is_over: bool,
    hold_until: Time,
}

impl Restart {
    pub fn new(now: Time) -> Self {
        Self { elected_at: now, is_over: false, hold_until: now }
    }

    pub fn holds_drains(&self, now: Time) -> bool {
        now < self.hold_until
    }

    pub fn review(&mut self, view: View) {
        let took = view.now - self.elected_at;
        if self.is_over || took < QUICK {
            return;
        }
        let all_serve = view.unfinished.iter().all(|shard| view.situation(*shard).is_serving());
        if took >= LONGEST_HOLD || !view.roster.has_seen_a_restart() || all_serve {
            self.is_over = true;
        } else {
            self.hold_until = self.elected_at + LONGEST_HOLD.min(took + (took - QUICK) * PATIENCE);
        }
    }
}
