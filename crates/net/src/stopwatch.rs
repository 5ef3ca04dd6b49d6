//! The time by which requests between processes expire.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Unlike an `Instant`, it runs on while its machine is suspended, as the clocks of its peers do.
#[derive(Clone, Copy)]
pub struct Stopwatch(Duration);

impl Stopwatch {
    pub fn start() -> Self {
        Self(since_boot())
    }

    /// The machine's uptime when it started.
    pub fn started_at(self) -> Duration {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        since_boot().saturating_sub(self.0)
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot isn't negative")
}
