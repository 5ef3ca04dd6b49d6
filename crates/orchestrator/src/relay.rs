//! What passes between agents and people without being stored: how far each agent has come, and pods' logs.
//! Agents only ever dial out, so a log request waits here until its host collects it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Mutex,
    time::Duration,
};

use ebb_api::{Error, LONG_POLL, LogChunk, LogPosition, LogRequest, Result, Serial};
use ebb_protocol::ClusterId;
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

const LOG_TIMEOUT: Duration = Duration::from_secs(5);

type LogAnswer = std::result::Result<LogChunk, String>;

#[derive(Default)]
pub struct Relay {
    /// For each host that has joined, the version up to which its deleted pods are dead.
    applied: Mutex<BTreeMap<String, watch::Sender<Option<u64>>>>,
    /// And how far it has saved the record of requests.
    pub saved: watch::Sender<BTreeMap<String, Serial>>,
    /// Its last [`ebb_api::Report::users`].
    users: Mutex<BTreeMap<String, Vec<(ClusterId, u64)>>>,
    /// Of all controllers, even those that are cut off.
    pub endpoint_ips: watch::Sender<BTreeSet<IpAddr>>,
    /// How many reports each host has sent.
    reports: watch::Sender<BTreeMap<String, u64>>,
    /// Log requests that no agent has collected, by id, with their hosts.
    uncollected: watch::Sender<BTreeMap<u64, (String, LogRequest)>>,
    askers: Mutex<BTreeMap<u64, oneshot::Sender<LogAnswer>>>,
}

impl Relay {
    pub fn note_progress(&self, host: String, version: u64, saved: Serial) {
        self.saved.send_if_modified(|hosts| hosts.insert(host.clone(), saved) != Some(saved));
        self.reports.send_modify(|reports| *reports.entry(host.clone()).or_default() += 1);
        self.applied()
            .entry(host)
            .or_default()
            .send_if_modified(|applied| applied.replace(version) != Some(version));
    }

    pub fn note_users(&self, host: &str, users: Vec<(ClusterId, u64)>) {
        self.users.lock().expect("a panic ends the process").insert(host.into(), users);
    }

    /// `None` until the agent is heard. One that names no version for the cluster lacks none.
    pub fn saved_users(&self, host: &str, cluster: ClusterId) -> Option<u64> {
        let users = self.users.lock().expect("a panic ends the process");
        Some(users.get(host)?.iter().find(|(id, _)| *id == cluster).map_or(u64::MAX, |(_, version)| *version))
    }

    /// Waits for two more reports, since one may have been on its way when the agent died.
    pub async fn until_proved_alive(&self, host: &str) {
        let count = |reports: &BTreeMap<String, u64>| reports.get(host).copied().unwrap_or(0);
        let before = count(&self.reports.borrow());
        let _ = self.reports.subscribe().wait_for(|reports| count(reports) >= before + 2).await;
    }

    pub fn reports(&self) -> BTreeMap<String, u64> {
        self.reports.borrow().clone()
    }

    pub fn has_reported_since(&self, host: &str, reports: &BTreeMap<String, u64>) -> bool {
        self.reports.borrow().get(host) > reports.get(host)
    }

    pub fn has_joined(&self, host: &str) -> bool {
        self.applied().get(host).is_some_and(|applied| applied.borrow().is_some())
    }

    pub async fn until_applied(&self, host: &str, version: u64) {
        let mut applied = self.applied().entry(host.into()).or_default().subscribe();
        let _ = applied.wait_for(|applied| *applied >= Some(version)).await;
    }

    fn applied(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, watch::Sender<Option<u64>>>> {
        self.applied.lock().expect("a panic ends the process")
    }

    pub async fn ask_log(&self, host: &str, pod: &str, from: LogPosition) -> Result<LogChunk> {
        let (id, (asker, answered)) = (rand::random(), oneshot::channel());
        self.askers().retain(|_, asker| !asker.is_closed());
        self.askers().insert(id, asker);
        let request = LogRequest { id, pod: pod.into(), from };
        self.uncollected.send_modify(|waiting| {
            waiting.retain(|id, _| self.askers().contains_key(id));
            waiting.insert(id, (host.into(), request));
        });
        match timeout(LOG_TIMEOUT, answered).await {
            Ok(Ok(Ok(chunk))) => Ok(chunk),
            Ok(Ok(Err(cause))) => Err(Error::failed(format!("{host} cannot read the log of {pod}: {cause}"))),
            _ => Err(Error::failed(format!(
                "the agent of {host}, which has the log, does not answer; try `ebb up`"
            ))),
        }
    }

    pub async fn collect_log_requests(&self, host: &str) -> Vec<LogRequest> {
        let mut uncollected = self.uncollected.subscribe();
        let _ =
            timeout(LONG_POLL, uncollected.wait_for(|waiting| waiting.values().any(|(to, _)| to == host)))
                .await;
        let mut requests = Vec::new();
        self.uncollected.send_if_modified(|waiting| {
            requests.extend(waiting.extract_if(.., |_, (to, _)| to == host).map(|(_, (_, request))| request));
            false
        });
        requests
    }

    pub fn answer_log(&self, id: u64, answer: LogAnswer) {
        if let Some(asker) = self.askers().remove(&id) {
            let _ = asker.send(answer);
        }
    }

    fn askers(&self) -> std::sync::MutexGuard<'_, BTreeMap<u64, oneshot::Sender<LogAnswer>>> {
        self.askers.lock().expect("a panic ends the process")
    }
}
