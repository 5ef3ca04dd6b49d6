//! The least pace at which a nameless client is read.
//!
//! It may be a library that times out and resends what has run, or a bulk load that would rather wait than be refused.
//! So it is read just fast enough to keep its send going, and refused only if there is no room even for that.

use std::time::Duration;

use ebb_protocol::Time;

/// A blocked sender wakes once a third of its socket's buffer is free. At this pace that takes under 3 s.
const STEP_BYTES: usize = 256 << 10;
const STEP_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Pace {
    /// When it was first left unread in this step.
    since: Option<Time>,
    bytes: usize,
    /// It is read ahead until the step is done.
    pub is_behind: bool,
    /// It fell behind for want of budget, so the rest of its send may use the reserve.
    pub uses_reserve: bool,
}

impl Pace {
    pub fn note_read(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= STEP_BYTES {
            *self = Self { uses_reserve: self.uses_reserve, ..Self::default() };
        }
    }

    /// The time that it takes to send the rest of a late step is its own.
    pub fn note_dry(&mut self) {
        self.since.take_if(|_| self.is_behind);
    }

    /// Returns when to look again, or `None` if it must be refused.
    pub fn note_unread(&mut self, has_budget: bool, now: Time) -> Option<Time> {
        let due = *self.since.get_or_insert(now) + STEP_TIME;
        if due > now {
            return Some(due);
        }
        let uses_reserve = self.uses_reserve || !has_budget;
        if self.is_behind && self.uses_reserve == uses_reserve {
            return None;
        }
        (self.since, self.is_behind, self.uses_reserve) = (Some(now), true, uses_reserve);
        Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_read_ahead_a_step_at_a_time_and_refused_only_if_that_fails() {
        for has_budget in [true, false] {
            let (mut pace, mut now) = (Pace::default(), Time::ZERO);
            for _ in 0..100 {
                pace.note_read(STEP_BYTES);
                now = pace.note_unread(has_budget, now).unwrap();
                assert!(!pace.is_behind);
                assert_eq!(pace.note_unread(has_budget, now), Some(now));
                assert!(pace.is_behind && pace.uses_reserve != has_budget);
            }
            pace.note_read(STEP_BYTES - 1);
            assert_eq!(pace.note_unread(has_budget, now + STEP_TIME), None);
        }
    }
}
