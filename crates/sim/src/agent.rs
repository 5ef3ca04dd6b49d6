//! A model of the agents: they keep the pods and folders that the orchestrator lists, and hear of changes late.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ebb_api::{
    ErrorKind, Exit, Join, OPERATOR_POD, Objects, Pod, PodReport, Report, Request, Role, Uid, VolumeLabel,
    member_name,
};
use ebb_protocol::launch::BAD_CONFIG_EXIT_CODE;
use ebb_protocol::{MemberConfig, MemberId};
use tracing::info;

use crate::environment::{HostId, Site, millis, wall_clock};
use crate::member::{End, Member};
use crate::scenario::CLUSTER;
use crate::verdict::require;
use crate::world::{Event, World};

/// A member with a larger cache than this refuses to start.
pub const HOST_MEMORY: u64 = 1 << 40;

#[derive(Default)]
pub struct Host {
    pub is_off: bool,
    /// Off for good.
    pub is_destroyed: bool,
    pods: BTreeMap<String, Pod>,
    is_waking: bool,
}

impl World {
    pub fn wake_agents(&mut self) {
        for (&id, host) in &mut self.hosts {
            if !host.is_off && !std::mem::replace(&mut host.is_waking, true) {
                self.env.wake_soon(id);
            }
        }
    }

    pub fn run_agent(&mut self, id: HostId) {
        let host = self.hosts.get_mut(&id).expect("hosts stay");
        host.is_waking = false;
        if host.is_off || !self.env.connects(Site::Agent(id), Site::Orchestrator) {
            return;
        }
        let joined = match self.report(id, Vec::new()) {
            Err(error) if error.kind == ErrorKind::NotJoined => self.join(id),
            other => other,
        };
        if joined.is_ok() {
            self.stop_deleted_pods(id);
            self.keep_folders(id);
            self.add_new_pods(id);
            self.remove_folders(id);
        }
    }

    fn join(&mut self, id: HostId) -> ebb_api::Result<()> {
        let here = self.members.values().filter(|member| member.host == id);
        let join = Join {
            host: id.to_string(),
            zone: id.zone.to_string(),
            ip: Ipv4Addr::LOCALHOST.into(),
            pid: 1,
            volume_root: "/volumes".into(),
            volumes: here.map(|member| member.label.clone()).collect(),
            pods: self.hosts[&id].pods.values().cloned().collect(),
        };
        self.call_orchestrator(Request::Join(join)).map(drop)
    }

    fn report(&mut self, id: HostId, removed: Vec<Uid>) -> ebb_api::Result<()> {
        let stored = |name| self.orchestrator.objects()?.pods.get(name).map(|pod| &pod.status);
        let changed = self.hosts[&id].pods.iter().filter(|(name, pod)| stored(*name) != Some(&pod.status));
        let report = |(name, pod): (&String, &Pod)| PodReport {
            name: name.clone(),
            uid: pod.metadata.uid,
            status: pod.status.clone(),
        };
        let report = Report {
            host: id.to_string(),
            pods: changed.map(report).collect(),
            removed,
            ..Report::default()
        };
        self.call_orchestrator(Request::Report(report)).map(drop)
    }

    fn objects(&self) -> &Objects {
        self.orchestrator.objects().expect("the agent has just reached it")
    }

    fn stop_deleted_pods(&mut self, id: HostId) {
        let is_deleted = |pod: &&Pod| {
            self.objects()
                .pods
                .get(&pod.metadata.name)
                .is_none_or(|listed| listed.metadata.uid != pod.metadata.uid)
        };
        for pod in Vec::from_iter(self.hosts[&id].pods.values().filter(is_deleted).cloned()) {
            info!("kills {}, whose pod was deleted", pod.metadata.name);
            self.hosts.get_mut(&id).expect("hosts stay").pods.remove(&pod.metadata.name);
            self.stop_process(id, &pod.role, End::Killed);
            if let Role::Member { member, .. } = pod.role {
                self.members.entry(member).and_modify(|member| member.drift = None);
            }
        }
    }

    fn keep_folders(&mut self, id: HostId) {
        let (objects, name) =
            (self.orchestrator.objects().expect("the agent has just reached it"), id.to_string());
        let (Some(cluster), Some(secret)) = (objects.clusters.get(CLUSTER), objects.secrets.get(CLUSTER))
        else {
            return;
        };
        for volume in objects.volumes.values().filter(|volume| volume.host == name) {
            let label = || VolumeLabel::new(volume, cluster, secret);
            let member =
                self.members.entry(volume.member).or_insert_with(|| Member::new(label(), id, &mut self.env));
            let first = *self.checks.volumes.entry(volume.member).or_insert(volume.metadata.uid);
            require!(Invariant, first == volume.metadata.uid, "member id {} is used twice", volume.member);
            let addressed = objects.addresses.get(CLUSTER).into_iter().flat_map(|addresses| addresses.keys());
            if cluster.state.initialised && !cluster.requests.adopted {
                member.directory.clear();
            }
            member.directory.extend(addressed.chain(&cluster.state.coordinators));
            member.directory_names_coordinators = !cluster.state.coordinators.is_empty();
            if (member.label.generation, member.label.initialised)
                != (cluster.metadata.generation, cluster.state.initialised)
            {
                member.label = label();
            }
        }
    }

    fn add_new_pods(&mut self, id: HostId) {
        let name = id.to_string();
        let is_new = |pod: &&Pod| pod.host == name && !self.hosts[&id].pods.contains_key(&pod.metadata.name);
        for mut pod in Vec::from_iter(self.objects().pods.values().filter(is_new).cloned()) {
            let volume = self.objects().volumes.get(&pod.metadata.name);
            pod.status.address =
                volume.filter(|volume| !volume.new_address).and_then(|volume| volume.address);
            let delay = self.env.up_to(millis(20));
            self.env.after(delay, Event::StartPod(id, pod.metadata.name.clone(), pod.metadata.uid));
            self.hosts.get_mut(&id).expect("hosts stay").pods.insert(pod.metadata.name.clone(), pod);
        }
    }

    fn remove_folders(&mut self, id: HostId) {
        let doomed = self.objects().tombstones.values().filter(|volume| volume.host == id.to_string());
        let (members, uids): (Vec<_>, Vec<_>) =
            doomed.map(|volume| (volume.member, volume.metadata.uid)).unzip();
        for member in members {
            self.stop_member(member, End::Killed);
            self.members.remove(&member);
            self.note_effect(|| format!("the folder of member {member} is removed"));
        }
        if !uids.is_empty() {
            let _ = self.report(id, uids);
        }
    }

    pub fn start_pod(&mut self, id: HostId, name: &str, uid: Uid) {
        let host = self.hosts.get_mut(&id).expect("hosts stay");
        let is_due = |pod: &&mut Pod| pod.metadata.uid == uid && pod.status.pid.is_none() && !host.is_off;
        let Some(pod) = host.pods.get_mut(name).filter(is_due) else { return };
        let pid = self.env.new_id() as u32;
        pod.status.pid = Some(pid);
        pod.status.started_at = Some(wall_clock(self.env.now, self.orchestrator.clock_error));
        match pod.role {
            Role::Operator => self.start_operator(id, uid),
            Role::Member { member, config, .. } => {
                let address =
                    *pod.status.address.get_or_insert(SocketAddr::new(Ipv4Addr::from(pid).into(), 1));
                let config = self.members[&member].drift.unwrap_or(MemberConfig::from(config));
                if config.cache_size > HOST_MEMORY {
                    self.note_exit(id, name, Some(BAD_CONFIG_EXIT_CODE), millis(1000));
                } else {
                    self.start_member(member, config, address);
                }
            }
        }
        self.env.wake_soon(id);
    }

    fn note_exit(&mut self, id: HostId, name: &str, code: Option<i32>, restart_after: Duration) {
        let Some(pod) = self.hosts.get_mut(&id).and_then(|host| host.pods.get_mut(name)) else { return };
        if pod.status.pid.take().is_some() {
            let at = wall_clock(self.env.now, self.orchestrator.clock_error);
            pod.status.restarts += 1;
            pod.status.last_exit = Some(Exit { at, code, message: "ended".into() });
            self.env.after(restart_after, Event::StartPod(id, name.into(), pod.metadata.uid));
            self.env.wake_soon(id);
        }
    }

    fn stop_process(&mut self, id: HostId, role: &Role, end: End) {
        match role {
            Role::Operator => self.operators.retain(|_, operator| operator.host != id),
            Role::Member { member, .. } => self.stop_member(*member, end),
        }
    }

    pub fn crash_member(&mut self, member: MemberId, restart_after: Duration) {
        self.stop_member(member, End::Killed);
        self.note_exit(self.env.hosts[&member], &member_name(CLUSTER, member), None, restart_after);
    }

    pub fn crash_operator(&mut self, host: HostId, why: &str) {
        info!("the operator on {host} {why}");
        self.stop_process(host, &Role::Operator, End::Killed);
        let delay = self.env.between(millis(20), millis(1000));
        self.note_exit(host, OPERATOR_POD, None, delay);
    }

    /// With [`End::Killed`], this is `kill -9` of all its processes.
    pub fn switch_off(&mut self, id: HostId, end: End) {
        let host = self.hosts.get_mut(&id).expect("hosts stay");
        host.is_off = true;
        host.pods.values_mut().for_each(|pod| pod.status.pid = None);
        for role in Vec::from_iter(host.pods.values().map(|pod| pod.role.clone())) {
            self.stop_process(id, &role, end);
        }
        if end == End::PowerLost {
            let here = self.members.values_mut().filter(|member| member.host == id);
            here.for_each(|member| member.lose_power());
        }
    }

    pub fn switch_on(&mut self, id: HostId) {
        let host = self.hosts.get_mut(&id).expect("hosts stay");
        if host.is_off && !host.is_destroyed {
            host.is_off = false;
            for (name, pod) in &host.pods {
                let delay = self.env.up_to(millis(50));
                self.env.after(delay, Event::StartPod(id, name.clone(), pod.metadata.uid));
            }
        }
    }
}

impl crate::environment::Environment {
    fn wake_soon(&mut self, agent: HostId) {
        let delay = self.latency() * 2;
        self.after(delay, Event::Agent(agent));
    }
}
