//! How long one run of a request may take, and how long its scripts may.
//!
//! A *step* is one Lua instruction, or about as much work in a library. Steps come out the same on any machine. But a single
//! instruction or command may work through megabytes, so the processor's time has a limit too.

use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};

const MOST_STEPS: usize = 1_000_000;
/// From the start of a request's first script, and apart from compiling.
const SCRIPTS_TIME: Duration = Duration::from_millis(100);
/// So many bytes are copied or searched in a step.
pub(crate) const BYTES_IN_A_STEP: usize = 64;
/// Of the coarse clock, on most kernels.
const TICK: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct Budget {
    steps: usize,
    stopwatch: Stopwatch,
    most_time: Duration,
    /// The part of the stopwatch's time that another limit bounds.
    excused: Duration,
    /// On the stopwatch.
    scripts_end: Option<Duration>,
}

impl Default for Budget {
    fn default() -> Self {
        Self::within(Self::MOST_TIME)
    }
}

impl Budget {
    /// A member does nothing else meanwhile, and is taken for stalled after a second.
    pub const MOST_TIME: Duration = Duration::from_millis(300);

    pub fn within(most_time: Duration) -> Self {
        Self {
            steps: 0,
            stopwatch: Stopwatch::default(),
            most_time,
            excused: Duration::ZERO,
            scripts_end: None,
        }
    }

    /// Time counts from the first call of this, or from the first step.
    pub fn has_time(&mut self) -> bool {
        self.time() < self.most_time
    }

    /// The processor time up to now.
    pub fn time_used(&mut self) -> Duration {
        if self.stopwatch.last_tick.is_some() { self.time() } else { Duration::ZERO }
    }

    /// Does the work, and leaves its time out of the request's if its outcome `is_excused`. It still counts as a script's.
    pub fn excuse_if<T>(&mut self, work: impl FnOnce() -> T, is_excused: impl FnOnce(&T) -> bool) -> T {
        let began = self.stopwatch.read();
        let outcome = work();
        if is_excused(&outcome) {
            self.excused += self.stopwatch.read() - began;
        }
        outcome
    }

    fn time(&mut self) -> Duration {
        self.stopwatch.read() - self.excused
    }

    pub fn steps(&self) -> usize {
        self.steps
    }

    /// Returns whether any is left.
    pub(crate) fn spend(&mut self, steps: usize) -> bool {
        let now = self.stopwatch.read();
        let end = *self.scripts_end.get_or_insert_with(|| now + SCRIPTS_TIME);
        self.steps = MOST_STEPS.min(self.steps.saturating_add(steps));
        self.steps < MOST_STEPS && now < end && now - self.excused < self.most_time
    }

    /// For work that counts as the request's, but not as its scripts'.
    pub(crate) fn beside_scripts<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let began = self.stopwatch.read();
        let outcome = work(self);
        let took = self.stopwatch.read() - began;
        self.scripts_end.iter_mut().for_each(|end| *end += took);
        outcome
    }
}

/// Of the thread's processor time. Reading that takes a system call, so it waits for a tick of a cheaper clock.
#[derive(Clone, Copy, Default)]
struct Stopwatch {
    last_tick: Option<Timespec>,
    thread_time_at_first_tick: Option<Duration>,
    elapsed: Duration,
}

impl Stopwatch {
    fn read(&mut self) -> Duration {
        let tick = clock_gettime(ClockId::MonotonicCoarse);
        if self.last_tick.replace(tick).is_some_and(|last| last != tick) {
            // The time before the first tick counts as a whole one. That makes up for the short runs that meet none.
            let now = thread_time();
            self.elapsed = TICK + (now - *self.thread_time_at_first_tick.get_or_insert(now));
        }
        self.elapsed
    }
}

pub(crate) fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it isn't negative")
}

#[test]
fn only_work_that_is_excused_leaves_a_request_its_time() {
    let has_time_after_work = |is_excused| {
        let mut budget = Budget::within(Duration::from_millis(100));
        for _ in 0..10 {
            let end = thread_time() + Duration::from_millis(20);
            budget.excuse_if(|| while thread_time() < end {}, |()| is_excused);
        }
        budget.has_time()
    };
    assert_eq!([true, false].map(has_time_after_work), [true, false]);
}
