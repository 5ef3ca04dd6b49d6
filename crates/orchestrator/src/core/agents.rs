//! Hosts joining, reporting and falling silent, and the operator's pod that runs on one of them.

use std::net::SocketAddr;

use ebb_api::{
    Change, Error, ErrorKind, Host, Join, OPERATOR_POD, Pod, PodReport, PodStatus, Report, Result, Role,
    Volume, validate_name,
};

use super::Transaction;
use crate::lookup;

pub(crate) fn not_joined(host: &str) -> Error {
    Error::new(ErrorKind::NotJoined, format!("host {host} has not joined since the orchestrator started"))
}

impl Transaction<'_> {
    pub(super) fn join(&mut self, join: Join) -> Result<()> {
        validate_name("host", &join.host)?;
        validate_name("zone", &join.zone)?;
        let known = self.objects().hosts.get(&join.host).cloned();
        if let Some(known) = &known {
            self.check_same_host(known, &join)?;
        }
        let before = known.unwrap_or_else(|| Host {
            metadata: self.new_metadata(&join.host),
            ..Host::new(&join.host, &join.zone)
        });
        let Join { host: name, zone, ip, pid, volume_root, volumes, pods } = join;
        if before.pid != pid {
            self.notice(None, "HostJoined", format!("host {name} joined in zone {zone}"));
        }
        let host = Host { zone, ip, pid, volume_root, ready: true, ..before };
        self.put_host(host.clone());
        self.follow_moved_volumes(&host);
        self.adopt(&host, volumes, &pods);
        self.take_running_pods(&name, &pods);
        self.core.heard.insert(name, self.now.monotonic);
        Ok(())
    }

    fn check_same_host(&self, known: &Host, join: &Join) -> Result<()> {
        let name = &join.host;
        if known.zone != join.zone && self.volumes_on(name).next().is_some() {
            return Err(Error::refused(format!(
                "host {name} holds volumes in zone {}, so it cannot join zone {}; keep its zone, or retire it first",
                known.zone, join.zone
            )));
        }
        let elsewhere = known.ip != join.ip || known.volume_root != join.volume_root;
        if elsewhere && known.ready && self.core.heard.contains_key(name) {
            let ip = known.ip;
            return Err(Error::refused(format!(
                "a live host at {ip} is already named {name}; choose another name"
            )));
        }
        Ok(())
    }

    pub(super) fn volumes_on(&self, host: &str) -> impl Iterator<Item = &Volume> {
        self.objects().volumes.values().filter(move |volume| volume.host == host)
    }

    fn follow_moved_volumes(&mut self, host: &Host) {
        let moved =
            self.volumes_on(&host.metadata.name).filter(|volume| !volume.path.starts_with(&host.volume_root));
        for volume in moved.cloned().collect::<Vec<_>>() {
            self.put_volume(Volume { path: host.volume_root.join(volume.folder_name()), ..volume });
        }
    }

    /// A join lists every running pod, so one that it leaves out has stopped.
    fn take_running_pods(&mut self, host: &str, running: &[Pod]) {
        let report = |pod: &Pod| {
            let found = running.iter().find(|running| running.metadata.uid == pod.metadata.uid);
            let stopped = || PodStatus { pid: None, ..pod.status.clone() };
            let status = found.map_or_else(stopped, |running| running.status.clone());
            PodReport { name: pod.metadata.name.clone(), uid: pod.metadata.uid, status }
        };
        let reports: Vec<_> =
            self.objects().pods.values().filter(|pod| pod.host == host).map(report).collect();
        reports.into_iter().for_each(|report| self.update_pod(host, report));
    }

    pub(super) fn report(&mut self, report: Report) -> Result<()> {
        let name = &report.host;
        *self.core.heard.get_mut(name).ok_or_else(|| not_joined(name))? = self.now.monotonic;
        if let Some(host) = self.objects().hosts.get(name).filter(|host| !host.ready).cloned() {
            self.notice(None, "HostReady", format!("host {name} is reporting again"));
            self.put_host(Host { ready: true, ..host });
        }
        report.pods.into_iter().for_each(|pod| self.update_pod(name, pod));
        for uid in report.removed {
            if self.objects().tombstones.get(&uid).is_some_and(|volume| volume.host == *name) {
                self.change(Change::Tombstone(uid, None));
            }
        }
        Ok(())
    }

    fn update_pod(&mut self, host: &str, PodReport { name, uid, status }: PodReport) {
        let current =
            self.objects().pods.get(&name).filter(|pod| pod.metadata.uid == uid && pod.host == host);
        let Some(pod) = current.cloned() else { return };
        if let (Some(address), Some(volume)) = (status.address, self.objects().volumes.get(&name))
            && volume.address != Some(address)
        {
            self.put_volume(Volume { address: Some(address), new_address: false, ..volume.clone() });
        }
        if pod.status == status {
            return;
        }
        if pod.status.pid.is_some() && pod.status.pid != status.pid {
            self.note_failure(&name);
        }
        if let Some(exit) = status.last_exit.as_ref().filter(|_| status.last_exit != pod.status.last_exit) {
            self.warn(pod.cluster(), "PodExited", format!("{name} on {host}: {}", exit.message));
        }
        self.put_pod(Pod { status, ..pod });
    }

    pub(super) fn set_endpoint(&mut self, cluster: &str, address: SocketAddr) -> Result<()> {
        let mut cluster = lookup::cluster(self.objects(), cluster)?.clone();
        if cluster.endpoint.replace(address) != Some(address) {
            self.put_cluster(cluster);
        }
        Ok(())
    }

    pub(super) fn notice_silent_hosts(&mut self) {
        let core = &self.core;
        let is_silent = |name: &str| {
            let heard = core.heard.get(name).copied().unwrap_or_default().max(core.listening_since);
            self.now.monotonic.saturating_sub(heard) > core.settings.host_timeout
        };
        let silent = core.objects.hosts.values().filter(|host| host.ready && is_silent(&host.metadata.name));
        for host in silent.cloned().collect::<Vec<_>>() {
            let name = host.metadata.name.clone();
            let members: Vec<_> = self.volumes_on(&name).map(|volume| volume.metadata.name.clone()).collect();
            members.iter().for_each(|member| self.note_failure(member));
            self.warn(None, "HostNotReady", format!("host {name} has stopped reporting"));
            self.put_host(Host { ready: false, ..host });
        }
    }

    /// Drops forgotten hosts whose last member has left. Their tombstones stay, in case they return.
    pub(super) fn drop_emptied_hosts(&mut self) {
        let forgotten = self.objects().hosts.iter().filter(|(_, host)| host.forgotten).map(|(name, _)| name);
        let emptied: Vec<_> =
            forgotten.filter(|name| self.volumes_on(name).next().is_none()).cloned().collect();
        for name in emptied {
            self.core.heard.remove(&name);
            self.change(Change::Host(name, None));
        }
    }

    /// Keeps the operator's pod on a host that is ready and, if there is one, staying.
    pub(super) fn place_operator(&mut self) {
        let objects = self.objects();
        let unfitness = |host: &Host| (!host.ready, host.is_leaving(), host.in_maintenance(self.now.wall));
        let present =
            objects.pods.get(OPERATOR_POD).and_then(|pod| objects.hosts.get(&pod.host)).map(unfitness);
        if present == Some((false, false, false)) {
            return;
        }
        let joined =
            self.core.heard.keys().filter_map(|name| objects.hosts.get(name)).filter(|host| host.ready);
        let Some(best) = joined.min_by_key(|host| unfitness(host)) else { return };
        if present.is_some_and(|present| present <= unfitness(best)) {
            return;
        }
        let (host, zone) = (best.metadata.name.clone(), best.zone.clone());
        self.remove_operator();
        self.notice(None, "OperatorPlaced", format!("the operator's pod goes on {host}"));
        let metadata = self.new_metadata(OPERATOR_POD);
        self.put_pod(Pod { metadata, host, zone, role: Role::Operator, status: PodStatus::default() });
    }

    /// Fences the process at once, because its host may be slow to kill it, or unable to.
    pub(super) fn remove_operator(&mut self) {
        if self.objects().pods.contains_key(OPERATOR_POD) {
            self.remove_pod(OPERATOR_POD);
            self.advance_lease(0);
        }
    }
}
