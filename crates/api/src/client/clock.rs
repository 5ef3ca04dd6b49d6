//! The orchestrator's wall clock, as another machine follows it.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use jiff::Timestamp;

/// Its last reading, and when that arrived. A clone is the same clock.
#[derive(Clone, Default)]
pub struct Clock(Arc<Mutex<Option<(Timestamp, Instant)>>>);

impl Clock {
    pub fn set(&self, now: Timestamp) {
        *self.0.lock().expect("nothing panics under it") = Some((now, Instant::now()));
    }

    pub fn now(&self) -> Option<Timestamp> {
        let reading = *self.0.lock().expect("nothing panics under it");
        reading.map(|(then, arrived)| then + arrived.elapsed())
    }
}
