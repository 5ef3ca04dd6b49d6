//! The time for which a primary has served. It leaves out whatever may have been an outage.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::store::ReplicaState;

/// A longer time between two readings is a pause of this member, or a jump of its clock.
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ServingClock {
    /// Time that was followed by a commit.
    proved: Duration,
    /// Time since the last commit. It is dropped if the next one is held up.
    unproved: Duration,
    read_at: Time,
    committed: u64,
    had_uncommitted: bool,
}

impl ServingClock {
    pub fn new(now: Time) -> Self {
        Self { read_at: now, ..Self::default() }
    }

    /// Returns the time since the last call, unless it may have been an outage. One commit proves `most_unproved` at most.
    pub fn advance(
        &mut self,
        now: Time,
        replica: &ReplicaState,
        most_unproved: Duration,
    ) -> Option<Duration> {
        let gap = now.saturating_sub(std::mem::replace(&mut self.read_at, now));
        let has_committed = std::mem::replace(&mut self.committed, replica.committed) < replica.committed;
        let had_uncommitted =
            std::mem::replace(&mut self.had_uncommitted, replica.committed < replica.log.last().index);
        self.unproved = (self.unproved + gap).min(most_unproved);
        if gap > LONGEST_GAP || (had_uncommitted && !has_committed) {
            self.unproved = Duration::ZERO;
            return None;
        } else if has_committed {
            self.proved += std::mem::take(&mut self.unproved);
        }
        Some(gap)
    }

    pub fn at_least(&self) -> Duration {
        self.proved
    }

    pub fn at_most(&self, now: Time) -> Duration {
        self.proved + self.unproved + now.saturating_sub(self.read_at).min(LONGEST_GAP)
    }
}
