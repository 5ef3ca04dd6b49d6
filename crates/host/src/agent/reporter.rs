//! Tells the orchestrator what has changed, many changes to a call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ebb_api::{
    Client, Cursor, HEARTBEAT, Objects, Pod, PodReport, PodStatus, ProcessorReport, Report, Serial, Uid,
};
use ebb_protocol::ClusterId;
use ebb_protocol::capacity::DiskReport;
use ebb_storage::Owner;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::processors::{self, ProcessorMeter};

#[derive(Default)]
pub(super) struct Reporter {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// Each pod's latest status, and whether it has been sent.
    pods: BTreeMap<Uid, (PodReport, bool)>,
    /// Repeated until the watch shows that the tombstone is gone, since a report is answered before it is stored.
    removed: Vec<Uid>,
    /// The latest report on the disk, until it has been sent.
    disk: Option<DiskReport>,
    processors: Option<ProcessorReport>,
    /// With the step of the watch that it came from.
    applied: (u64, Cursor),
    saved: Serial,
    users: BTreeMap<ClusterId, u64>,
    /// `None` until the orchestrator has said.
    own_members: Option<BTreeSet<Owner>>,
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

    /// Takes in what the watch shows.
    pub fn follow(&self, objects: &Objects) {
        let mut state = self.state();
        state.own_members = Some(objects.volumes.values().map(|it| (it.cluster_id, it.member)).collect());
        state.removed.retain(|uid| objects.tombstones.contains_key(uid));
    }

    /// Hosts that share a file system would otherwise each report the members of all.
    pub fn disk(&self, mut disk: DiskReport) {
        let mut state = self.state();
        if let Some(own) = &state.own_members {
            disk.held.retain(|&(cluster, member, _)| own.contains(&(cluster, member)));
        }
        state.disk = Some(disk);
        self.changed.notify_one();
    }

    pub fn removed(&self, volume: Uid) {
        self.state().removed.push(volume);
        self.changed.notify_one();
    }

    /// Unless it is `urgent`, the news waits for the next report.
    pub fn applied(&self, step: u64, cursor: Cursor, urgent: bool) {
        let mut state = self.state();
        if step > state.applied.0 {
            state.applied = (step, cursor);
        }
        if urgent {
            self.changed.notify_one();
        }
    }

    pub fn saved(&self, serial: Serial) {
        self.state().saved = serial;
        self.changed.notify_one();
    }

    pub fn saved_users(&self, cluster: ClusterId, version: Option<u64>) {
        let users = &mut self.state().users;
        match version {
            Some(version) if users.insert(cluster, version) != Some(version) => self.changed.notify_one(),
            Some(_) => {}
            None => drop(users.remove(&cluster)),
        }
    }

    /// Reports everything, then every change, until a call fails.
    pub async fn run(&self, client: &Client, host: &str, fingerprint: &str) -> ebb_api::Error {
        self.state().pods.values_mut().for_each(|(_, sent)| *sent = false);
        loop {
            if let Err(error) = client.report(self.next_report(host, fingerprint)).await {
                return error;
            }
            let _ = timeout(HEARTBEAT * 3 / 4, self.changed.notified()).await;
        }
    }

    /// The figures go with the next heartbeat.
    pub async fn measure_processors(&self) -> ! {
        let mut meter = ProcessorMeter::default();
        loop {
            let running = |(pod, _): &(PodReport, bool)| Some((pod.name.clone(), pod.status.pid?));
            let pods = self.state().pods.values().filter_map(running).collect();
            let measured = spawn_blocking(move || (meter.measure(pods), meter)).await;
            let report;
            (report, meter) = measured.expect("a panic ends the process");
            self.state().processors = Some(report);
            sleep(processors::INTERVAL).await;
        }
    }

    fn next_report(&self, host: &str, fingerprint: &str) -> Report {
        let mut state = self.state();
        let unsent =
            |(report, sent): &mut (PodReport, bool)| (!std::mem::replace(sent, true)).then(|| report.clone());
        let pods = state.pods.values_mut().filter_map(unsent).collect();
        Report {
            host: host.into(),
            fingerprint: fingerprint.into(),
            applied: state.applied.1,
            saved: state.saved,
            users: state.users.clone().into_iter().collect(),
            disk: state.disk.take(),
            processors: state.processors.take(),
            clock: Some(jiff::Timestamp::now()),
            pods,
            removed: state.removed.clone(),
        }
    }
}
