//! Hosts: the shipped core of the agent, with stand-ins for its processes, folders and watch.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ebb_agent::{Action, Core, Deletion, Found, RESUME_AFTER, Step};
use ebb_api::{
    Exit, Join, OPERATOR_POD, Place, Pod, PodReport, Reply, Report, Request, RequestRecord, Role, Serial,
    Touched, Uid, Volume, VolumeLabel, highest_serial, member_name,
};
use ebb_protocol::launch::{BAD_CONFIG_EXIT_CODE, Directory};
use ebb_protocol::{ClusterId, MemberConfig, MemberId, Time};
use tracing::info;

use crate::environment::{HostId, Site, millis, wall_clock};
use crate::member::{End, Member};
use crate::scenario::CLUSTER;
use crate::verdict::require;
use crate::world::{Event, World};

/// A member with a larger cache than this refuses to start.
pub const HOST_MEMORY: u64 = 1 << 40;

const LOOK_AGAIN: Duration = millis(5);

#[derive(Default)]
pub struct Host {
    pub is_off: bool,
    /// Off for good.
    pub is_destroyed: bool,
    /// Its agent does nothing until then, and its pods run on.
    pub paused_until: Time,
    /// Its agent is paused for this long the next time that it is allowed to delete a folder.
    pub pause_in_deletion: Option<Duration>,
    /// A zone freezes the next time that its agent is about to ask whether it may delete a folder.
    pub drops_zone_in_deletion: bool,
    pods: BTreeMap<String, Pod>,
    pub records: Vec<RequestRecord>,
    saved: Serial,
    pub directories: BTreeMap<ClusterId, Directory>,
    /// `None` while the host is off, and before its first turn.
    agent: Option<Agent>,
    is_waking: bool,
}

struct Agent {
    core: Core,
    resumes_at: Time,
    is_joined: bool,
    /// The store's version that its watch has reached.
    version: Option<u64>,
    deletions: BTreeMap<Uid, Deleting>,
    removed: Vec<Uid>,
}

struct Deleting {
    volume: Volume,
    deletion: Deletion,
    is_spared: bool,
    /// The folder is wanted again. As in the real agent, it and its pod wait for the deletion to end.
    next_label: Option<VolumeLabel>,
    due: Time,
    moved_at: Time,
    answered_at: Time,
    /// Set while the orchestrator looks at the cluster, to answer its question.
    asked_at: Option<Time>,
}

impl HostId {
    pub fn place(self) -> Place {
        Place {
            ip: Ipv4Addr::LOCALHOST.into(),
            volume_root: format!("/{self}").into(),
            fingerprint: self.to_string(),
        }
    }
}

impl World {
    pub fn wake_agents(&mut self) {
        for (&id, host) in &mut self.hosts {
            if !host.is_off && !std::mem::replace(&mut host.is_waking, true) {
                self.env.wake_soon(id);
            }
        }
    }

    pub fn host(&mut self, id: HostId) -> &mut Host {
        self.hosts.get_mut(&id).expect("hosts stay")
    }

    fn agent(&mut self, id: HostId) -> &mut Agent {
        self.host(id).agent.as_mut().expect("only a running agent takes steps")
    }

    pub fn run_agent(&mut self, id: HostId) {
        let (now, host) = (self.env.now, self.host(id));
        host.is_waking = false;
        if host.is_off || now < host.paused_until {
            return;
        }
        if host.agent.is_none() {
            self.start_agent(id);
        }
        if self.env.connects(Site::Agent(id), Site::Orchestrator) && self.stay_joined(id) {
            self.follow_objects(id);
        }
        if now >= self.agent(id).resumes_at {
            let actions = self.agent(id).core.resume_pods();
            self.take_actions(id, actions);
        }
        Vec::from_iter(self.agent(id).deletions.keys().copied())
            .into_iter()
            .for_each(|uid| self.delete(id, uid));
    }

    /// The pods that an agent finds on this host's disk, or on a copy of it.
    pub fn pods_on_disk(&self, id: HostId) -> Vec<Found> {
        let found = |pod: &Pod| {
            let cluster = match pod.role {
                Role::Member { member, .. } => self.members.get(&member).map(|it| it.label.volume.cluster_id),
                Role::Operator => None,
            };
            Found { pod: pod.clone(), cluster, place: Some(id.place()), is_running: pod.status.pid.is_some() }
        };
        self.hosts[&id].pods.values().map(found).collect()
    }

    fn start_agent(&mut self, id: HostId) {
        let directories = self.hosts[&id].directories.clone();
        let (core, actions) = Core::resume(id.to_string(), id.place(), self.pods_on_disk(id), directories);
        let (resumes_at, deletions) = (self.env.now + RESUME_AFTER, BTreeMap::new());
        self.host(id).agent =
            Some(Agent { core, resumes_at, is_joined: false, version: None, deletions, removed: Vec::new() });
        self.env.after(RESUME_AFTER, Event::Agent(id));
        self.take_actions(id, actions);
    }

    /// What an agent with this host's disk would send from `place`.
    pub fn join_from(&self, id: HostId, Place { ip, volume_root, fingerprint }: Place) -> Join {
        let here = self.members.values().filter(|member| member.host == id);
        Join {
            ip,
            volume_root,
            fingerprint,
            records: self.hosts[&id].records.clone(),
            volumes: here.map(|member| member.label.clone()).collect(),
            pods: self.hosts[&id].pods.values().cloned().collect(),
            ..Join::new(&id.to_string(), &id.zone.to_string())
        }
    }

    fn stay_joined(&mut self, id: HostId) -> bool {
        if self.agent(id).is_joined && self.report(id) {
            return true;
        }
        let reply = self.call_orchestrator(Request::Join(self.join_from(id, id.place())));
        require!(Convergence, !matches!(reply, Ok(Reply::Contested { .. })), "host {id} has lost its name");
        self.host(id).saved = Serial::default();
        let agent = self.agent(id);
        agent.core.forget_records();
        (agent.is_joined, agent.version) = (reply.is_ok(), None);
        agent.is_joined
    }

    fn report(&mut self, id: HostId) -> bool {
        let stored = |name| self.orchestrator.objects()?.pods.get(name).map(|pod| &pod.status);
        let changed = self.hosts[&id].pods.iter().filter(|(name, pod)| stored(*name) != Some(&pod.status));
        let report = |(name, pod): (&String, &Pod)| PodReport {
            name: name.clone(),
            uid: pod.metadata.uid,
            status: pod.status.clone(),
        };
        let (pods, removed) = (changed.map(report).collect(), self.agent(id).removed.clone());
        let report = Report {
            host: id.to_string(),
            fingerprint: id.to_string(),
            pods,
            removed,
            saved: self.hosts[&id].saved,
            disk: self.disk_report(id),
            ..Report::default()
        };
        self.call_orchestrator(Request::Report(report)).is_ok()
    }

    fn follow_objects(&mut self, id: HostId) {
        let objects = self.orchestrator.objects().expect("the agent has just reached it");
        let agent = self.hosts.get_mut(&id).and_then(|host| host.agent.as_mut()).expect("it runs");
        if agent.version.replace(objects.version) != Some(objects.version) {
            agent.removed.retain(|uid| objects.tombstones.contains_key(uid));
            let actions = agent.core.sync(objects, &Touched { everything: true, ..Touched::default() });
            self.take_actions(id, actions);
        }
    }

    fn take_actions(&mut self, id: HostId, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Start(mut pod) => {
                    let volume =
                        self.orchestrator.objects().and_then(|it| it.volumes.get(&pod.metadata.name));
                    pod.status.address = volume.filter(|it| !it.new_address).and_then(|it| it.address);
                    let name = pod.metadata.name.clone();
                    pod.status.pid = None;
                    self.host(id).pods.insert(name.clone(), pod);
                    self.start_soon(id, name);
                }
                Action::Resume(name) => self.start_soon(id, name),
                Action::Stop(pod) => self.stop_pod(id, &pod),
                Action::Label(label) if label.volume.cluster == CLUSTER => self.keep_folder(id, *label),
                Action::Label(_) => {}
                Action::Save(records) => {
                    let host = self.host(id);
                    (host.saved, host.records) = (highest_serial(&records), records);
                    self.env.wake_soon(id);
                }
                Action::Release(uid) => {
                    self.agent(id).deletions.entry(uid).and_modify(|it| it.next_label = None);
                }
                Action::Publish(cluster, directory) => {
                    let directories = &mut self.host(id).directories;
                    let before = directories.remove(&cluster);
                    directories.extend(directory.clone().map(|directory| (cluster, directory)));
                    before.zip(directory).inspect(|(before, after)| self.check_directory(before, after));
                    self.show_directories(id);
                }
                Action::Delete(volume) => {
                    let (deletion, next_label, due, moved_at, asked_at, answered_at) = Default::default();
                    let deletions = &mut self.agent(id).deletions;
                    let uid = volume.metadata.uid;
                    let fresh = Deleting {
                        volume,
                        deletion,
                        is_spared: false,
                        next_label,
                        due,
                        moved_at,
                        asked_at,
                        answered_at,
                    };
                    deletions.entry(uid).or_insert(fresh).is_spared = false;
                }
                Action::Spare(volume) => {
                    self.agent(id).deletions.entry(volume.metadata.uid).and_modify(|it| it.is_spared = true);
                }
            }
        }
    }

    fn start_soon(&mut self, id: HostId, name: String) {
        let (uid, delay) = (self.hosts[&id].pods[&name].metadata.uid, self.env.up_to(millis(20)));
        self.env.after(delay, Event::StartPod(id, name, uid));
    }

    fn stop_pod(&mut self, id: HostId, pod: &Pod) {
        info!("kills {}, whose pod was deleted", pod.metadata.name);
        self.host(id).pods.remove(&pod.metadata.name);
        self.stop_process(id, &pod.role, End::Killed);
        if let Role::Member { member, .. } = pod.role {
            self.check_that_a_stop_is_meant(member);
            self.members.entry(member).and_modify(|member| member.drift = None);
        }
    }

    /// A store that has never heard of a cluster can't mean its members to stop.
    fn check_that_a_stop_is_meant(&self, member: MemberId) {
        let own = self.members.get(&member).map(|member| member.label.volume.cluster_id);
        let listed = self.orchestrator.objects().and_then(|objects| objects.clusters.get(CLUSTER));
        let is_known = own.is_none() || own == listed.map(|cluster| cluster.id);
        require!(
            Convergence,
            is_known,
            "member {member} is stopped by a store that doesn't know its cluster"
        );
    }

    fn keep_folder(&mut self, id: HostId, label: VolumeLabel) {
        if let Some(deleting) = self.agent(id).deletions.get_mut(&label.volume.metadata.uid) {
            deleting.next_label = Some(label);
            return;
        }
        let Volume { member, metadata, .. } = &label.volume;
        let first = *self.checks.volumes.entry(*member).or_insert(metadata.uid);
        require!(Invariant, first == metadata.uid, "member id {member} is used twice");
        match self.members.get_mut(member) {
            Some(member) => member.label = label,
            None => drop(self.members.insert(*member, Member::new(label, id, &mut self.env))),
        }
        self.show_directories(id);
        self.note_labels();
    }

    fn show_directories(&mut self, id: HostId) {
        let directories = &self.hosts[&id].directories;
        for member in self.members.values_mut().filter(|member| member.host == id) {
            let directory = directories.get(&member.label.volume.cluster_id).cloned().unwrap_or_default();
            member.directory = directory.members.into_keys().chain(directory.coordinators).collect();
        }
    }

    /// One step, so that anything can happen before the next.
    fn delete(&mut self, id: HostId, uid: Uid) {
        let (now, is_paused) = (self.env.now, self.env.now < self.hosts[&id].paused_until);
        let is_due = |it: &&Deleting| now >= it.due && !is_paused;
        let Some(deleting) = self.agent(id).deletions.get(&uid).filter(is_due) else { return };
        let (step, volume, moved_at) = (deleting.deletion.step(), deleting.volume.clone(), deleting.moved_at);
        let (asked_at, answered_at) = (deleting.asked_at.unwrap_or(now), deleting.answered_at);
        let (is_spared, mut pause, mut succeeded) = (deleting.is_spared, self.env.latency(), true);
        match step {
            Step::Ask { is_reversible } => {
                if std::mem::take(&mut self.host(id).drops_zone_in_deletion) {
                    self.freeze_a_zone();
                }
                let question = Request::MayDelete { host: id.to_string(), volume: uid, is_reversible };
                let is_open = self.env.connects(Site::Agent(id), Site::Orchestrator)
                    && self.awaits_last_look(&question, asked_at);
                self.agent(id).deletions.entry(uid).and_modify(|it| {
                    (it.asked_at, it.answered_at, it.due) =
                        (is_open.then_some(asked_at), now, now + LOOK_AGAIN);
                });
                if is_open {
                    return self.env.after(LOOK_AGAIN, Event::Agent(id));
                }
                succeeded = self.env.connects(Site::Agent(id), Site::Orchestrator)
                    && matches!(self.call_orchestrator(question), Ok(Reply::MayDelete(true)));
                if let Some(length) = self.host(id).pause_in_deletion.take_if(|_| succeeded) {
                    info!("the agent is paused for {length:.3?}");
                    self.host(id).paused_until = now + length;
                }
            }
            Step::MoveAside | Step::MoveBack => {}
            Step::Wait(_) if is_spared => return self.end_deletion(id, uid),
            Step::Wait(length) => pause = length,
            Step::Discard => {
                self.check_deletion(&volume, moved_at, answered_at);
                let member = volume.member;
                self.stop_member(member, End::Killed);
                self.members.remove(&member);
                self.note_effect(|| format!("the folder of member {member} is removed"));
                self.end_deletion(id, uid);
                self.agent(id).removed.push(uid);
            }
        }
        self.agent(id).deletions.entry(uid).and_modify(|deleting| {
            deleting.deletion.advance(succeeded);
            (deleting.due, deleting.moved_at) =
                (now + pause, if step == Step::MoveAside { now } else { moved_at });
        });
        self.env.after(pause, Event::Agent(id));
    }

    fn end_deletion(&mut self, id: HostId, uid: Uid) {
        if let Some(label) = self.agent(id).deletions.remove(&uid).and_then(|it| it.next_label) {
            self.keep_folder(id, label);
        }
    }

    pub fn start_pod(&mut self, id: HostId, name: &str, uid: Uid) {
        let mut deletions = self.hosts[&id].agent.iter().flat_map(|agent| agent.deletions.values());
        if deletions.any(|it| it.volume.metadata.name == name) {
            return self.env.after(millis(20), Event::StartPod(id, name.into(), uid));
        }
        let host = self.hosts.get_mut(&id).expect("hosts stay");
        let is_due =
            |pod: &&mut Pod| pod.metadata.uid == uid && pod.status.pid.is_none() && host.agent.is_some();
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
        if pod.status.pid.is_some() {
            let at = wall_clock(self.env.now, self.orchestrator.clock_error);
            pod.status.note_exit(Exit { at, code, message: "ended".into() });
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
        (host.is_off, host.agent, host.paused_until) = (true, None, Time::ZERO);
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
            self.env.wake_soon(id);
        }
    }
}

impl crate::environment::Environment {
    fn wake_soon(&mut self, agent: HostId) {
        let delay = self.latency() * 2;
        self.after(delay, Event::Agent(agent));
    }
}
