//! The orchestrator's clocks, as another machine follows them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use jiff::Timestamp;

use crate::CredentialClock;

/// A clone is the same clock.
#[derive(Clone, Default)]
pub struct Clock(Arc<Mutex<Readings>>);

/// The last of each, and when it arrived.
#[derive(Default)]
struct Readings {
    own: Option<(Timestamp, Instant)>,
    for_credentials: Option<(Timestamp, Instant)>,
}

impl Clock {
    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("nothing panics under it")
    }

    pub fn set(&self, now: Timestamp, for_credentials: CredentialClock) {
        let (mut readings, arrived) = (self.readings(), Instant::now());
        readings.own = Some((now, arrived));
        readings.for_credentials =
            for_credentials.time(now).map(|it| (it, arrived)).or(readings.for_credentials);
    }

    pub fn now(&self) -> Option<Timestamp> {
        self.readings().own.map(|(then, arrived)| then + arrived.elapsed())
    }

    pub fn for_credentials(&self) -> Option<Timestamp> {
        self.readings().for_credentials.map(|(then, arrived)| then + arrived.elapsed())
    }
}
