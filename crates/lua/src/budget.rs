//! How long the scripts of one request may run.
//!
//! A *step* is one Lua instruction, or about as much work in a library or a command. Steps come out the same on any
//! machine. But a single instruction may compare or copy megabytes, so the processor's time has a limit too.

use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};

const MOST_STEPS: usize = 1_000_000;
const MOST_TIME: Duration = Duration::from_millis(100);
/// So many bytes are copied or searched in a step.
pub(crate) const BYTES_IN_A_STEP: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Budget {
    steps: usize,
    stopwatch: Stopwatch,
}

impl Budget {
    /// Returns whether any is left.
    pub(crate) fn spend(&mut self, steps: usize) -> bool {
        let steps = if self.stopwatch.has_just_passed(MOST_TIME) { MOST_STEPS } else { steps };
        self.steps = MOST_STEPS.min(self.steps.saturating_add(steps));
        self.steps < MOST_STEPS
    }

    pub fn steps(&self) -> usize {
        self.steps
    }
}

/// Of the thread's processor time. Reading that takes a system call, so it waits for a tick of a cheaper clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stopwatch {
    last_tick: Option<Timespec>,
    thread_time_at_first_tick: Option<Duration>,
}

impl Stopwatch {
    /// It says so only at a tick, so the caller must remember.
    pub fn has_just_passed(&mut self, limit: Duration) -> bool {
        let tick = clock_gettime(ClockId::MonotonicCoarse);
        self.last_tick.replace(tick).is_some_and(|last| last != tick) && {
            let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it isn't negative");
            now - *self.thread_time_at_first_tick.get_or_insert(now) > limit
        }
    }
}
