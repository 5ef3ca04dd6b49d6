//! Whether the operator is following changes. One that is frozen, or can't start, asks for none.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{Command, OPERATOR_POD, Period, PodSelection};

use crate::service::Service;

/// Within the limit. The restart comes at most one of their gaps late.
const CHECKS: u32 = 120;

/// How many watches of everything are open, and when the last one ended.
pub struct OperatorPresence(Mutex<(usize, Instant)>);

pub struct Visit<'a>(&'a OperatorPresence);

impl OperatorPresence {
    pub fn new() -> Self {
        OperatorPresence(Mutex::new((0, Instant::now())))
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

impl Service {
    /// Deletes the operator's pod whenever it has gone for `limit` without following changes, which moves it to
    /// another host. That also takes its lease, so it is harmless if it wakes before its agent has killed it.
    pub async fn restart_hung_operators(&self, limit: Duration) -> ! {
        let (gap, mut suspect, mut absences) = (limit / CHECKS, None, 0);
        loop {
            // Checks are counted, not time, so that a pause of this process or its machine is not held against it.
            tokio::time::sleep(gap).await;
            let pod = self.feed.read().objects.pods.get(OPERATOR_POD).map(|pod| pod.metadata.uid);
            let absent = pod.filter(|_| self.operator.away_for() >= gap);
            absences = u32::from(absent.is_some()) + if absent == suspect { absences } else { 0 };
            suspect = absent;
            if absences >= CHECKS {
                absences = 0;
                let pods = PodSelection::Named(vec![OPERATOR_POD.into()]);
                let by = format!("the orchestrator, which had not heard from it for {}", Period(limit));
                let _ = self.command(Command::DeletePods { pods, new_addresses: false }, by, false).await;
            }
        }
    }
}
