//! Whether the operator is following changes. One that is frozen still has a pid, but asks for no more of them.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How many watches of everything are open, and when the last one ended.
pub struct Attendance(Mutex<(usize, Instant)>);

pub struct Visit<'a>(&'a Attendance);

impl Attendance {
    pub fn new() -> Self {
        Attendance(Mutex::new((0, Instant::now())))
    }

    pub fn visit(&self) -> Visit<'_> {
        self.state().0 += 1;
        Visit(self)
    }

    pub fn away_for(&self) -> Duration {
        let (open, ended) = *self.state();
        if open > 0 { Duration::ZERO } else { ended.elapsed() }
    }

    fn state(&self) -> MutexGuard<'_, (usize, Instant)> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        *state = (state.0 - 1, Instant::now());
    }
}
