//! Counting passes, and handing the counts to the orchestrator, which serves them to Prometheus.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ebb_api::OperatorMetrics;
use ebb_protocol::admin::Refusal;

use crate::links::Session;
use crate::{Failure, Progress};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Meter(Mutex<OperatorMetrics>);

impl Meter {
    fn metrics(&self) -> MutexGuard<'_, OperatorMetrics> {
        self.0.lock().expect("a panic ends the process")
    }

    pub fn note_watch_error(&self) {
        self.metrics().watch_errors += 1;
    }

    /// Passes over other clusters are not counted, and their counts are dropped.
    pub fn set_clusters<'a>(&self, names: impl Iterator<Item = &'a String>) {
        let clusters = &mut self.metrics().clusters;
        *clusters = names.map(|name| (name.clone(), clusters.remove(name).unwrap_or_default())).collect();
    }

    pub fn note_pass(&self, cluster: &str, outcome: &Result<Progress, Failure>, took: Duration) {
        let mut metrics = self.metrics();
        let Some(passes) = metrics.clusters.get_mut(cluster) else { return };
        passes.durations.record(took);
        *match outcome {
            Ok(Progress::Acted) => &mut passes.acted,
            // "Not now" is an ordinary answer while a proof or a change of voters takes its time.
            Ok(Progress::Waiting { .. }) | Err(Failure::Refused(Refusal::Waiting(_))) => &mut passes.waited,
            Ok(Progress::Converged) => &mut passes.converged,
            Err(Failure::Orchestrator(_)) => &mut passes.orchestrator_errors,
            Err(Failure::Unanswered(_)) => &mut passes.database_errors,
            Err(Failure::Refused(_)) => &mut passes.refusals,
        } += 1;
    }
}

pub async fn report(session: Arc<Session>) -> Infallible {
    loop {
        let lease = session.lease.load(Ordering::SeqCst);
        let metrics = OperatorMetrics { lease, ..session.meter.metrics().clone() };
        // The counts only grow, so the next report makes up for a lost one.
        let _ = session.client.report_metrics(metrics).await;
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
