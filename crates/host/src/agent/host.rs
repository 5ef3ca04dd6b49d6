//! Compares the orchestrator's objects with the agent's tasks, and starts or stops tasks to match.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use ebb_api::{Cursor, Objects, Pod, Role, Touched, Uid, Volume, VolumeLabel};
use rustix::process::Signal;
use tokio::sync::watch;

use super::directories::Directories;
use super::pod::{MemberPlan, Plan, Runner};
use super::volume::{self, Folder};
use super::{Agent, is_pod_name};
use crate::process::{self, Process};

/// Closes when a task has ended.
#[derive(Clone)]
pub(super) struct Ended(watch::Receiver<()>);

impl Ended {
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Ended {
        let (running, ended) = watch::channel(());
        tokio::spawn(async move {
            task.await;
            drop(running);
        });
        Ended(ended)
    }

    pub async fn wait(mut self) {
        let _ = self.0.changed().await;
    }

    fn has_ended(&self) -> bool {
        self.0.has_changed().is_err()
    }
}

struct Running {
    pod: Pod,
    /// True once the orchestrator has listed the pod. Dropping it stops the pod.
    wanted: watch::Sender<bool>,
    ended: Ended,
}

pub(super) struct Host {
    agent: Arc<Agent>,
    pods: BTreeMap<String, Running>,
    /// Deleted pods whose processes may not have ended yet.
    dying: BTreeMap<String, Ended>,
    folders: BTreeMap<Uid, Folder>,
    destroying: BTreeMap<Uid, Ended>,
    directories: Directories,
    step: u64,
}

impl Host {
    /// Takes over the pods that an earlier agent of this host left, running or not.
    pub fn resume(agent: Arc<Agent>) -> Result<Host> {
        volume::create_root(&agent.dir)?;
        let directories = Directories::start(agent.dir.clone(), agent.ports.memory.clone())?;
        let is_pod = |role| matches!(role, process::Role::Member | process::Role::Operator);
        let found = process::find(|role, path| is_pod(role) && path.starts_with(&agent.dir.0))?;
        let mut found: BTreeMap<_, _> = found.into_iter().map(|one| (one.path, one.process)).collect();
        let (pods, dying, folders, destroying) = Default::default();
        let mut host = Host { agent: agent.clone(), pods, dying, folders, destroying, directories, step: 0 };
        for dir in agent.dir.pods() {
            if let Some(plan) = Plan::left_in(&dir) {
                host.start(plan, found.remove(&dir.launch()), false);
            }
        }
        for unrecorded in found.values() {
            unrecorded.signal(Signal::KILL)?;
        }
        Ok(host)
    }

    pub fn pods(&self) -> Vec<Pod> {
        let with_status = |Running { pod, .. }: &Running| Pod {
            status: self.agent.reporter.status(pod.metadata.uid).unwrap_or_default(),
            ..pod.clone()
        };
        self.pods.values().map(with_status).collect()
    }

    pub fn reconcile(&mut self, objects: &Objects, touched: &Touched, cursor: Cursor) {
        let stopped_any = self.stop_deleted_pods(objects);
        let is_touched = |cluster: &str| touched.everything || touched.clusters.contains(cluster);
        let here = self.agent.settings.name.clone();
        for volume in objects.volumes.values() {
            if volume.host == here && is_touched(&volume.cluster) && is_pod_name(&volume.metadata.name) {
                self.keep_folder(objects, volume);
            }
        }
        for cluster in objects.clusters.values().filter(|cluster| is_touched(cluster.name())) {
            self.directories.follow(objects, cluster);
        }
        // Members that start before their coordinators spend the host's time looking for them.
        let pods = objects.pods.values().filter(|pod| pod.host == here);
        let (first, rest): (Vec<_>, Vec<_>) = pods.partition(|pod| is_coordinator(objects, pod));
        for pod in first.into_iter().chain(rest) {
            self.keep_pod(objects, pod);
        }
        self.destroy_volumes(objects);
        self.acknowledge(cursor, stopped_any);
    }

    fn stop_deleted_pods(&mut self, objects: &Objects) -> bool {
        let is_deleted = |name: &String, running: &mut Running| {
            objects.pods.get(name).is_none_or(|pod| pod.metadata.uid != running.pod.metadata.uid)
        };
        self.dying.retain(|_, ended| !ended.has_ended());
        let deleted: Vec<_> = self.pods.extract_if(.., is_deleted).collect();
        deleted.iter().for_each(|(_, running)| self.agent.vacancies.note_deleted(objects, &running.pod));
        let any = !deleted.is_empty();
        self.dying.extend(deleted.into_iter().map(|(name, running)| (name, running.ended)));
        any
    }

    fn keep_folder(&mut self, objects: &Objects, volume: &Volume) {
        let Some(label) = label(objects, volume) else { return };
        match self.folders.get(&volume.metadata.uid) {
            Some(folder) => folder.relabel(label),
            None => drop(self.folders.insert(volume.metadata.uid, Folder::keep(self.agent.clone(), label))),
        }
    }

    fn keep_pod(&mut self, objects: &Objects, pod: &Pod) {
        let name = &pod.metadata.name;
        if let Some(running) = self.pods.get(name) {
            running.wanted.send_if_modified(|wanted| !std::mem::replace(wanted, true));
        } else if is_pod_name(name)
            && let Some(plan) = self.plan(objects, pod)
        {
            self.start(plan, None, true);
        }
    }

    fn plan(&self, objects: &Objects, pod: &Pod) -> Option<Plan> {
        let Role::Member { cluster, config, .. } = &pod.role else {
            return Some(Plan { pod: pod.clone(), member: None });
        };
        let volume = objects.volumes.get(&pod.metadata.name)?;
        let member = MemberPlan::new(&self.agent, volume, objects.secrets.get(cluster)?, *config);
        Some(Plan { pod: pod.clone(), member: Some(member) })
    }

    fn start(&mut self, plan: Plan, process: Option<Process>, listed: bool) {
        let (wanted, pod) = (watch::Sender::new(listed), plan.pod.clone());
        let predecessor = self.dying.get(&pod.metadata.name).cloned();
        let runner = Runner::new(self.agent.clone(), plan, process);
        let ended = Ended::spawn(runner.run(predecessor, wanted.subscribe()));
        self.pods.insert(pod.metadata.name.clone(), Running { pod, wanted, ended });
    }

    /// A folder goes only for a tombstone. One whose volume is merely not listed is left as it is.
    fn destroy_volumes(&mut self, objects: &Objects) {
        self.destroying.retain(|uid, _| objects.tombstones.contains_key(uid));
        for (&uid, volume) in &objects.tombstones {
            let name = &volume.metadata.name;
            if volume.host != self.agent.settings.name
                || self.destroying.contains_key(&uid)
                || !is_pod_name(name)
            {
                continue;
            }
            let users = self.folders.remove(&uid).map(Folder::stop).into_iter();
            let users: Vec<_> = users.chain(self.dying.get(name).cloned()).collect();
            let name_is_free = !objects.volumes.contains_key(name);
            let task = volume::destroy(self.agent.clone(), volume.clone(), users, name_is_free);
            self.destroying.insert(uid, Ended::spawn(task));
        }
    }

    fn acknowledge(&mut self, cursor: Cursor, urgent: bool) {
        self.step += 1;
        let (agent, step, dying) =
            (self.agent.clone(), self.step, Vec::from_iter(self.dying.values().cloned()));
        tokio::spawn(async move {
            futures::future::join_all(dying.into_iter().map(Ended::wait)).await;
            agent.reporter.applied(step, cursor, urgent);
        });
    }
}

fn is_coordinator(objects: &Objects, pod: &Pod) -> bool {
    let Role::Member { cluster, member, .. } = &pod.role else { return false };
    objects.clusters.get(cluster).is_some_and(|cluster| cluster.state.coordinators.contains(member))
}

/// Without what changes at each start of a pod, since a label is synced whenever it changes.
fn label(objects: &Objects, volume: &Volume) -> Option<VolumeLabel> {
    let cluster = objects.clusters.get(&volume.cluster).filter(|cluster| cluster.id == volume.cluster_id)?;
    let mut label = VolumeLabel::new(volume, cluster, objects.secrets.get(&volume.cluster)?);
    (label.volume.address, label.volume.new_address) = (None, false);
    label.volume.metadata.resource_version = 0;
    Some(label)
}
