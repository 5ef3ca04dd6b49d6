//! The ports that take a cluster's clients, and which of them have yet to save its users and its need of TLS.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{GatewayName, Host, Request, State, Status, member_name, words};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use crate::service::Service;

/// Two gaps between a gateway's reports.
const GATEWAY_PATIENCE: Duration = Duration::from_millis(4500);
const GATEWAY_POLL: Duration = Duration::from_millis(20);
const LATECOMERS_POLL: Duration = Duration::from_millis(500);
/// Stands for whatever earlier version a silent port has.
const EARLIEST: u64 = 1;

impl Service {
    /// Silent ones too, unless they are local. A host's gateway serves on after its last member has left.
    pub fn gateways_of(&self, cluster: &str) -> BTreeSet<GatewayName> {
        let local = self.local_gateways(|it| it == cluster).into_keys().map(GatewayName::Local);
        let objects = &self.feed.read().objects;
        let serving = objects.hosts.iter().filter(|(_, host)| {
            let may_serve = host.gateway.clients_of(cluster).is_some() || is_unknown(host);
            may_serve && !host.forgotten && !host.gateway.is_sealed()
        });
        let hosts = serving.map(|(name, _)| name).chain(objects.volumes_of(cluster).map(|(_, it)| &it.host));
        let mut gateways = BTreeSet::from_iter(hosts.cloned().map(GatewayName::Host).chain(local));
        if let Some(endpoint) = objects.clusters.get(cluster).and_then(|it| it.endpoint) {
            gateways.insert(GatewayName::Endpoint(endpoint.ip()));
            gateways.extend(self.relay.endpoint_ips.borrow().iter().copied().map(GatewayName::Endpoint));
        }
        gateways
    }

    pub(super) fn clusters_that_need_tls(&self) -> BTreeSet<String> {
        let secrets = &self.feed.read().objects.secrets;
        secrets.iter().filter(|(_, it)| it.users.need_tls).map(|(name, _)| name.clone()).collect()
    }

    /// The version of the users that each is known to have saved. A host's counts for its members' own ports too.
    fn saved_users(&self, cluster: &str) -> BTreeMap<GatewayName, Option<u64>> {
        let mut reported = BTreeMap::from_iter(self.collector.users_versions(cluster));
        reported.retain(|gateway, _| !matches!(gateway, GatewayName::Local(_)));
        let local = self.local_gateways(|it| it == cluster).into_iter();
        reported.extend(local.map(|(name, it)| (GatewayName::Local(name), it.users)));
        let gateways = self.gateways_of(cluster).into_iter().chain(reported.keys().cloned());
        let objects = &self.feed.read().objects;
        let if_silent = objects.secrets.get(cluster).filter(|it| it.are_users_awaited).map(|_| EARLIEST);
        let saved = |gateway: &GatewayName| {
            let reported = reported.get(gateway).copied();
            let GatewayName::Host(host) = gateway else { return reported.or(if_silent) };
            let known = objects.hosts.get(host)?;
            let stored =
                known.gateway.held(cluster).map(|it| it.users).or(if_silent.filter(|_| is_unknown(known)));
            let by_agent = self.relay.saved_users(host, objects.clusters.get(cluster)?.id);
            let has_members = |_: &u64| objects.volumes_of(cluster).any(|(_, it)| it.host == *host);
            let by_agent = by_agent.or_else(|| if_silent.filter(has_members));
            Some(reported.max(stored)?.min(by_agent.unwrap_or(u64::MAX)))
        };
        gateways.map(|gateway| (gateway.clone(), saved(&gateway))).collect()
    }

    /// What ports report is lost with a leader, so the store is told once none is behind.
    async fn note_if_saved(&self, cluster: &str) {
        let secret = self.feed.read().objects.secrets.get(cluster).filter(|it| it.are_users_awaited).cloned();
        if let Some(version) = secret.map(|it| it.users.version)
            && behind(&self.saved_users(cluster), version).is_empty()
        {
            let _ = self
                .writer
                .submit(Request::NoteUsersSaved { cluster: cluster.into(), version }, Default::default())
                .await;
        }
    }

    pub async fn follow_ports(&self) -> ! {
        loop {
            sleep(LATECOMERS_POLL).await;
            let clusters = Vec::from_iter(self.feed.read().objects.secrets.keys().cloned());
            join_all(clusters.iter().map(|it| self.note_if_saved(it))).await;
        }
    }

    /// Returns once every port that takes the cluster's clients has saved its latest users, or else with a warning.
    pub async fn await_users(&self, cluster: &str) -> Option<String> {
        let (users, version, hosts) = {
            let objects = &self.feed.read().objects;
            let stored = objects.clusters.get(cluster).filter(|it| it.requests.restore.is_none())?;
            let hosts = BTreeSet::from_iter(objects.volumes_of(cluster).map(|(_, it)| it.host.clone()));
            (objects.secrets[cluster].users.version, stored.metadata.resource_version, hosts)
        };
        let deadline = Instant::now() + GATEWAY_PATIENCE;
        let mut behind = loop {
            let lacking = self.saved_users(cluster).into_iter().filter(|(_, saved)| *saved < Some(users));
            let behind = BTreeSet::from_iter(lacking.map(|(gateway, _)| gateway.to_string()));
            if behind.is_empty() || Instant::now() >= deadline {
                break behind;
            }
            sleep(GATEWAY_POLL).await;
        };
        self.note_if_saved(cluster).await;
        // An agent names no version for a cluster whose users it has yet to save for the first time.
        let agent = async |host: &String| {
            timeout_at(deadline, self.relay.until_applied(host, version)).await.is_err().then(|| host.clone())
        };
        behind.extend(join_all(hosts.iter().map(agent)).await.into_iter().flatten());
        // A member takes in what it was told before it answers.
        let answers = self.collector.members(cluster).await;
        let objects = &self.feed.read().objects;
        let running = objects.pods_of(cluster).filter(|(_, pod)| pod.status.pid.is_some());
        let silent = running.filter(|(id, pod)| !answers.contains_key(id) && !behind.contains(&pod.host));
        behind.extend(Vec::from_iter(silent.map(|(id, _)| member_name(cluster, id))));
        (!behind.is_empty()).then(|| lag(&behind))
    }

    /// A port that may take plain clients has not done what the spec asks.
    pub fn add_ports_behind(&self, status: &mut Status) {
        let saved = self.saved_users(&status.name);
        let objects = &self.feed.read().objects;
        let Some(secret) = objects.secrets.get(&status.name) else { return };
        let behind = behind(&saved, secret.users.version);
        if behind.is_empty() {
            return;
        }
        let has_tls = |name: &String| {
            let Some(host) = objects.hosts.get(name) else {
                return secret.are_users_awaited && !secret.is_tls_awaited;
            };
            host.gateway
                .held(&status.name)
                .is_some_and(|it| it.needs_tls && Some(it.users) <= saved[&GatewayName::Host(name.clone())])
        };
        if secret.users.need_tls && status.state == State::Converged && !behind.iter().all(has_tls) {
            (status.converged, status.state) = (false, State::Converging);
            status.waiting_on.push(lag(&behind));
        } else {
            status.warnings.push(lag(&behind));
        }
    }
}

/// What its gateway serves was lost with a store, and it has been silent since.
fn is_unknown(host: &Host) -> bool {
    host.unheard && host.gateway.status.is_none()
}

/// One that has saved nothing has no earlier users to go back to.
fn behind(saved: &BTreeMap<GatewayName, Option<u64>>, version: u64) -> BTreeSet<String> {
    let lacking = saved.iter().filter(|(_, saved)| saved.is_some_and(|it| (EARLIEST..version).contains(&it)));
    lacking.map(|(gateway, _)| gateway.to_string()).collect()
}

fn lag(ports: &BTreeSet<String>) -> String {
    format!(
        "{} may keep the earlier users, passwords and TLS setting until back in touch and able to save them",
        words::list(ports)
    )
}
