//! The time of day that objects are dated by. A controller that takes the lead counts on from the last leader's, so
//! that no age or deadline jumps by the difference between their machines' clocks.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use jiff::Timestamp;

/// It runs faster or slower by this part, until it meets this machine's clock.
const SLEW_ONE_IN: u32 = 10;

/// Another leader's last reading, and when that arrived. A clone is the same clock.
#[derive(Clone, Default)]
pub struct WallClock(Arc<Mutex<Option<(Timestamp, Instant)>>>);

impl WallClock {
    pub fn follow(&self, leaders: Timestamp) {
        *self.0.lock().expect("nothing panics under it") = Some((leaders, Instant::now()));
    }

    pub fn now(&self) -> Timestamp {
        let (reading, own) = (*self.0.lock().expect("nothing panics under it"), Timestamp::now());
        reading.and_then(|(then, arrived)| slewed(then, arrived.elapsed(), own)).unwrap_or(own)
    }
}

fn slewed(then: Timestamp, elapsed: Duration, own: Timestamp) -> Option<Timestamp> {
    let slack = elapsed / SLEW_ONE_IN;
    Some(own.clamp(then.checked_add(elapsed - slack).ok()?, then.checked_add(elapsed + slack).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_starts_at_the_last_leaders_time_and_ends_at_its_own() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let read =
            |elapsed: i64, skew| slewed(at(0), Duration::from_secs(elapsed as u64), at(elapsed + skew));
        assert_eq!([0, 100, 600, 900].map(|it| read(it, 60)), [0, 110, 660, 960].map(|it| Some(at(it))));
        assert_eq!([0, 100, 900].map(|it| read(it, -60)), [0, 90, 840].map(|it| Some(at(it))));
    }
}
