//! Tells the orchestrator what has changed, many changes to a call.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ebb_api::{Client, Cursor, HEARTBEAT, Pod, PodReport, PodStatus, Report, Uid};
use tokio::sync::Notify;
use tokio::time::timeout;

#[derive(Default)]
pub(super) struct Reporter {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// Each pod's latest status, and whether it has been sent.
    pods: BTreeMap<Uid, (PodReport, bool)>,
    removed: Vec<Uid>,
    /// The step of the watch that `applied` came from.
    step: u64,
    applied: Cursor,
}

impl Reporter {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn pod(&self, pod: &Pod) {
        let (name, uid) = (pod.metadata.name.clone(), pod.metadata.uid);
        self.state().pods.insert(uid, (PodReport { name, uid, status: pod.status.clone() }, false));
        self.changed.notify_one();
    }

    pub fn status(&self, pod: Uid) -> Option<PodStatus> {
        self.state().pods.get(&pod).map(|(report, _)| report.status.clone())
    }

    pub fn forget(&self, pod: Uid) {
        self.state().pods.remove(&pod);
    }

    pub fn removed(&self, volume: Uid) {
        self.state().removed.push(volume);
        self.changed.notify_one();
    }

    /// Unless it is `urgent`, the news waits for the next report.
    pub fn applied(&self, step: u64, cursor: Cursor, urgent: bool) {
        let mut state = self.state();
        if step > state.step {
            (state.step, state.applied) = (step, cursor);
        }
        if urgent {
            self.changed.notify_one();
        }
    }

    /// Reports everything, then every change, until a call fails.
    pub async fn run(&self, client: &Client, host: &str) -> ebb_api::Error {
        self.state().pods.values_mut().for_each(|(_, sent)| *sent = false);
        loop {
            let report = self.next_report(host);
            let removed = report.removed.len();
            if let Err(error) = client.report(report).await {
                return error;
            }
            self.state().removed.drain(..removed);
            let _ = timeout(HEARTBEAT / 2, self.changed.notified()).await;
        }
    }

    fn next_report(&self, host: &str) -> Report {
        let mut state = self.state();
        let unsent =
            |(report, sent): &mut (PodReport, bool)| (!std::mem::replace(sent, true)).then(|| report.clone());
        let pods = state.pods.values_mut().filter_map(unsent).collect();
        Report { host: host.into(), applied: state.applied, pods, removed: state.removed.clone() }
    }
}
