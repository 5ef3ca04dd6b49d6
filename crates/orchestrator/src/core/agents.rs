//! Hosts joining, reporting and falling silent.

use std::net::SocketAddr;

use ebb_api::{
    Change, Error, ErrorKind, Host, Join, Pod, PodReport, PodStatus, RecordKey, Reply, Report, Result,
    Volume, validate_name,
};

use ebb_protocol::Time;

use super::Transaction;
use crate::lookup;

pub(crate) fn not_joined(host: &str) -> Error {
    Error::new(ErrorKind::NotJoined, format!("host {host} has not joined since the orchestrator started"))
}

impl Transaction<'_> {
    /// A refusal is a reply, and no error, because it is recorded.
    pub(super) fn join(&mut self, mut join: Join) -> Result<Option<Reply>> {
        validate_name("host", &join.host)?;
        validate_name("zone", &join.zone)?;
        self.check_identity(&join)?;
        self.hold_for_conversion(&join)?;
        super::upgrade::check_is_not_retired(&join.version)?;
        let strangers = self.authenticate(&mut join);
        let users = self.users_in_circulation(&join.records);
        self.adopt_records(&join);
        self.outrank_lost_users(users);
        let known = self.known_host(&join);
        let contest = known.as_ref().and_then(|known| self.contest(known, &join));
        let must_stop = contest.is_some() && !self.may_be_the_holder_restarted(&join);
        let before = known.unwrap_or_else(|| {
            let zone = join.volumes.first().map_or(&join.zone, |label| &label.volume.zone);
            let (ip, volume_root) = (join.ip, join.volume_root.clone());
            Host { ip, volume_root, ..self.new_host(&join.host, zone) }
        });
        if let Some(why) = contest.or_else(|| self.zone_problem(&join)) {
            self.note_contest(before, &why);
            return Ok(Some(Reply::Contested { why, must_stop }));
        }
        let Join { host: name, zone, ip, pid, volume_root, fingerprint, volumes, removed, pods, .. } = join;
        let lacks_records = join.records_may_be_old && self.core.term.number().is_none();
        if before.pid != pid {
            self.notice(None, "HostJoined", format!("host {name} joined in zone {zone}"));
        }
        self.hold_back_emptied_members(&before, &volumes);
        let host = Host {
            zone,
            ip,
            pid,
            volume_root,
            fingerprint,
            lacks_records,
            ready: true,
            version: Some(join.version),
            ..before
        };
        let stored = self.objects().hosts.get(&name).cloned();
        self.put_host(host.clone());
        if let Some(stored) =
            stored.filter(|stored| (&stored.zone, stored.place()) != (&host.zone, host.place()))
        {
            if stored.zone != host.zone {
                self.check_zone_keeps_a_host(&stored.zone, &name)?;
            }
            self.void_plans();
        }
        self.follow_moved_volumes(&host);
        let mut set_aside = self.adopt_volumes(&host, &volumes, &pods);
        set_aside.extend(strangers.into_iter().filter_map(|it| self.leave_stranger_alone(&host, it)));
        self.keep_folders_that_missed_a_recovery(&volumes);
        if set_aside != host.set_aside {
            self.put_host(Host { set_aside, ..host });
        }
        self.note_continuity(&pods);
        self.take_running_pods(&name, &pods);
        self.core.removed.insert(name.clone(), removed);
        self.restore_listed_volumes(Some(&name));
        self.core.saved.remove(&name);
        self.core.generations.extend(join.generation.map(|it| (name.clone(), it)));
        self.core.heard.insert(name, self.now.monotonic);
        self.readmit_needed_hosts();
        Ok(None)
    }

    /// A forgotten host that has joined again starts afresh once its members have moved. With nowhere in its zone to move
    /// them to, it keeps them.
    pub(super) fn readmit_needed_hosts(&mut self) {
        let hosts = &self.objects().hosts;
        let is_needed = |(name, host): &(&String, &Host)| {
            host.forgotten
                && host.ready
                && self.core.heard.contains_key(*name)
                && !hosts.values().any(|other| other.zone == host.zone && other.takes_members())
        };
        let needed = Vec::from_iter(hosts.iter().filter(is_needed).map(|(_, host)| host.clone()));
        if needed.is_empty() || self.core.term.accepted().is_none() {
            return;
        }
        for host in needed {
            let Host { metadata, zone, .. } = &host;
            let message =
                format!("host {} is no longer forgotten, since zone {zone} has no other", metadata.name);
            self.notice(None, "HostJoined", message);
            self.put_host(Host { forgotten: false, ..host });
        }
        self.void_plans();
    }

    pub(super) fn check_zone_keeps_a_host(&self, zone: &str, leaver: &str) -> Result<()> {
        let objects = self.objects();
        let has_host = objects.hosts.values().any(|host| host.zone == zone && host.takes_members());
        let mut running = objects.clusters.values().filter(|cluster| !cluster.requests.deleted);
        match running.find(|cluster| !has_host && cluster.layout.zones.contains_key(zone)) {
            Some(cluster) => Err(Error::refused(format!(
                "{leaver} is the last host in zone {zone} that {} can use; add a host with a sound disk there, or \
                 empty the zone first",
                cluster.name()
            ))),
            None => Ok(()),
        }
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
        self.check_reporter(name, &report.fingerprint)?;
        // It has been following other controllers.
        if report.saved.term > self.objects().serial(&RecordKey::Term).term
            && self.core.term.number().is_some()
        {
            return Err(not_joined(name));
        }
        self.core.heard.insert(name.clone(), self.now.monotonic);
        report.clock.into_iter().for_each(|time| self.note_clock(name, time));
        let has_saved_more = self.core.saved.insert(name.clone(), report.saved) != Some(report.saved);
        self.concerns_keepers |= has_saved_more && self.objects().is_keeper(name);
        if let Some(host) = self.objects().hosts.get(name).filter(|host| !host.ready).cloned() {
            self.notice(None, "HostReady", format!("host {name} is reporting again"));
            self.put_host(Host { ready: true, ..host });
        }
        report.disk.into_iter().for_each(|disk| self.note_disk(name, disk));
        report.pods.into_iter().for_each(|pod| self.update_pod(name, pod));
        for uid in report.removed {
            if let Some(gone) =
                self.objects().tombstones.get(&uid).filter(|volume| volume.host == *name).cloned()
            {
                if gone.is_kept && !gone.cluster_destroyed {
                    let message = format!(
                        "the folder of {} may have writes that its shards went on without, so it is kept in `{}` on {name}",
                        gone.metadata.name,
                        ebb_protocol::recovery::SET_ASIDE
                    );
                    self.warn(Some(&gone.cluster), "VolumeSetAside", message);
                }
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

    pub(super) fn set_endpoint(
        &mut self,
        cluster: &str,
        address: SocketAddr,
        replaces: Option<SocketAddr>,
    ) -> Result<()> {
        let mut cluster = lookup::cluster(self.objects(), cluster)?.clone();
        if cluster.endpoint == replaces && replaces != Some(address) {
            cluster.endpoint = Some(address);
            self.put_cluster(cluster);
        }
        Ok(())
    }

    /// Whether a host's timeout has passed since then, not counting time in which this process heard nobody.
    pub(super) fn is_long_ago(&self, then: Option<&Time>) -> bool {
        let then = then.copied().unwrap_or_default().max(self.core.listening_since);
        self.now.monotonic.saturating_sub(then) > self.core.settings.host_timeout
    }

    pub(super) fn notice_silent_hosts(&mut self) {
        let is_silent =
            |host: &&Host| host.ready && self.is_long_ago(self.core.heard.get(&host.metadata.name));
        let silent = self.objects().hosts.values().filter(is_silent);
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
        let awaits_volumes = |name: &String| {
            let rosters = self.objects().clusters.values().filter_map(|it| self.objects().roster(it.id));
            self.core.term.accepted().is_none()
                && rosters.flat_map(|it| it.volumes.values()).any(|(on, _)| on == name)
        };
        let is_emptied = |Host { metadata, forgotten, .. }: &&Host| {
            *forgotten && self.volumes_on(&metadata.name).next().is_none() && !awaits_volumes(&metadata.name)
        };
        for host in Vec::from_iter(self.objects().hosts.values().filter(is_emptied).cloned()) {
            let name = host.metadata.name;
            self.core.heard.remove(&name);
            self.change(Change::Host(name, None));
        }
    }
}
