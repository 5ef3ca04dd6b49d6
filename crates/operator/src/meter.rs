//! Counts the operator's passes.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::OperatorMetrics;
use ebb_protocol::admin::Refusal;

use crate::{Failure, Progress};

/// An observation that takes longer is reported as unanswered.
pub(crate) const PROMPT_ANSWER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Meter(Mutex<Readings>);

impl Meter {
    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("a panic ends the process")
    }

    pub fn set_unanswered(&self, cluster: &str, since: Option<Instant>) {
        match since {
            Some(since) => self.readings().unanswered.insert(cluster.into(), since),
            None => self.readings().unanswered.remove(cluster),
        };
    }

    pub fn note_watch_error(&self) {
        self.readings().metrics.watch_errors += 1;
    }

    /// Passes over other clusters are not counted, and their counts are dropped.
    pub fn set_clusters<'a>(&self, names: impl Iterator<Item = &'a String>) {
        let Readings { metrics: OperatorMetrics { clusters, .. }, unanswered } = &mut *self.readings();
        *clusters = names.map(|name| (name.clone(), clusters.remove(name).unwrap_or_default())).collect();
        unanswered.retain(|name, _| clusters.contains_key(name));
    }

    pub fn note_pass(&self, cluster: &str, outcome: &Result<Progress, Failure>, took: Duration) {
        let Readings { metrics, unanswered } = &mut *self.readings();
        if outcome == &Ok(Progress::Converged) {
            unanswered.remove(cluster);
        }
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

    pub fn note_backup(&self, cluster: &str, note: impl FnOnce(&mut ebb_api::Passes)) {
        self.readings().metrics.clusters.get_mut(cluster).map(note);
    }

    pub(crate) fn report(&self, lease: u64) -> OperatorMetrics {
        let readings = self.readings();
        let late = readings.unanswered.iter().filter(|(_, since)| since.elapsed() >= PROMPT_ANSWER);
        OperatorMetrics {
            lease,
            unanswered: late.map(|(name, _)| name.clone()).collect(),
            ..readings.metrics.clone()
        }
    }
}

#[derive(Default)]
pub(crate) struct Readings {
    metrics: OperatorMetrics,
    /// For the clusters that are being observed, or have failed to answer: since when they have been asked in vain.
    unanswered: BTreeMap<String, Instant>,
}
