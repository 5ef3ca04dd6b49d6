//! Puts planned changes of epoch off for a moment. A backup's consistent snapshot needs an instant at which no shard
//! is between two.

use std::time::Duration;

use ebb_protocol::Time;

const LONGEST: Duration = Duration::from_secs(2);
/// A lull is followed by a rest of this many times its length, so that a backup that gets no snapshot anyway leaves a
/// drain most of the time.
const REST_IN_LULLS: u32 = 2;

#[derive(Default)]
pub(crate) struct Lull {
    began: Time,
    ends: Time,
}

impl Lull {
    pub fn ask(&mut self, now: Time, is_wanted: bool) {
        if !is_wanted {
            self.ends = self.ends.min(now);
        } else if now >= self.ends + (self.ends - self.began) * REST_IN_LULLS {
            *self = Self { began: now, ends: now + LONGEST };
        }
    }

    pub fn lasts(&self, now: Time) -> bool {
        now < self.ends
    }
}
