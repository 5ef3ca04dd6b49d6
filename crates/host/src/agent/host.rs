//! Carries out the core's actions, with a task for each pod, folder and deletion.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use ebb_agent::{Action, Core};
use ebb_api::{Cursor, Objects, Pod, RequestRecord, Role, Touched, Uid, Volume};
use rustix::process::Signal;
use tokio::sync::watch;

use super::directories::Directories;
use super::pod::{MemberPlan, Plan, Runner};
use super::shared::{Agent, Ended};
use super::volume::{self, Folder};
use crate::process::{self, Process};

struct Task {
    /// Dropping it asks the task to end.
    _wanted: watch::Sender<()>,
    ended: Ended,
}

impl Task {
    fn spawn<F: Future<Output = ()> + Send + 'static>(task: impl FnOnce(watch::Receiver<()>) -> F) -> Task {
        let (_wanted, wanted) = watch::channel(());
        Task { _wanted, ended: Ended::spawn(task(wanted)) }
    }
}

pub(super) struct Host {
    agent: Arc<Agent>,
    core: Core,
    /// What an earlier agent left, until the core says what becomes of it.
    found: BTreeMap<String, (Plan, Option<Process>)>,
    pods: BTreeMap<String, Task>,
    folders: BTreeMap<Uid, (String, Folder)>,
    deletions: BTreeMap<Uid, Task>,
    /// Tasks that were asked to end and may not have yet, by their pod's name. The next one waits for them.
    ending: Vec<(String, Ended)>,
    directories: Directories,
    records: watch::Sender<Vec<RequestRecord>>,
    step: u64,
}

impl Host {
    /// Takes over the pods that an earlier agent of this host left, running or not.
    pub fn resume(agent: Arc<Agent>, running: Vec<process::Found>) -> Result<Host> {
        volume::prepare_root(&agent.dir)?;
        let directories = Directories::start(agent.clone())?;
        let mut running: BTreeMap<_, _> = running.into_iter().map(|one| (one.path, one.process)).collect();
        let (mut found, mut described) = (BTreeMap::new(), Vec::new());
        for dir in agent.dir.pods() {
            super::pod::erase_password(&dir);
            if let Some((mut plan, place)) = Plan::left_in(&dir) {
                let process = running.remove(&dir.launch());
                plan.pod.status.pid = process.as_ref().map(Process::pid);
                let (pod, cluster, is_running) = (plan.pod.clone(), plan.cluster(), process.is_some());
                described.push(ebb_agent::Found { pod, cluster, place, is_running });
                found.insert(plan.pod.metadata.name.clone(), (plan, process));
            }
        }
        for unrecorded in running.values() {
            unrecorded.signal(Signal::KILL)?;
        }
        let (core, actions) =
            Core::resume(agent.settings.name.clone(), agent.place.clone(), described, directories.left());
        let (pods, folders, deletions, ending) = Default::default();
        let records = super::records::keep(agent.clone());
        let mut host =
            Host { agent, core, found, pods, folders, deletions, ending, directories, records, step: 0 };
        host.carry_out(actions, &Objects::default());
        Ok(host)
    }

    pub fn pods(&self) -> Vec<Pod> {
        let with_status = |pod: &Pod| Pod {
            status: self.agent.reporter.status(pod.metadata.uid).unwrap_or_else(|| pod.status.clone()),
            ..pod.clone()
        };
        self.core.pods().map(with_status).collect()
    }

    pub fn resume_pods(&mut self) {
        let actions = self.core.resume_pods();
        self.carry_out(actions, &Objects::default());
    }

    pub fn forget_records(&mut self) {
        self.core.forget_records();
        self.agent.reporter.saved(Default::default());
    }

    pub fn stand_down(&mut self) {
        let actions = self.core.stand_down();
        self.carry_out(actions, &Objects::default());
    }

    pub fn sync(&mut self, objects: &Objects, touched: &Touched, cursor: Cursor) {
        let actions = self.core.sync(objects, touched);
        let stopped_any = actions.iter().any(|action| matches!(action, Action::Stop(_)));
        self.carry_out(actions, objects);
        if let Some(now) = self.agent.client.credential_time() {
            self.directories.date(now);
        }
        self.step += 1;
        let (agent, step) = (self.agent.clone(), self.step);
        let ending = Vec::from_iter(self.ending.iter().map(|(_, ended)| ended.clone()));
        tokio::spawn(async move {
            Ended::all(ending).await;
            agent.reporter.applied(step, cursor, stopped_any);
        });
    }

    fn carry_out(&mut self, actions: Vec<Action>, objects: &Objects) {
        self.ending.retain(|(_, ended)| !ended.has_ended());
        for action in actions {
            match action {
                Action::Start(pod) => {
                    self.found.remove(&pod.metadata.name);
                    self.run(self.plan(objects, pod), None);
                }
                Action::Resume(name) => {
                    let (plan, process) = self.found.remove(&name).expect("only a found pod is resumed");
                    self.run(plan, process);
                }
                Action::Stop(pod) => self.stop(&pod),
                Action::Save(records) => drop(self.records.send_replace(records)),
                Action::Label(label) => match self.folders.get(&label.volume.metadata.uid) {
                    Some((_, folder)) => folder.relabel(*label),
                    None => {
                        let (uid, name) = (label.volume.metadata.uid, label.volume.metadata.name.clone());
                        let folder = Folder::keep(self.agent.clone(), *label, self.predecessors(&name));
                        self.folders.insert(uid, (name, folder));
                    }
                },
                Action::Release(uid) => {
                    self.ending.extend(self.folders.remove(&uid).map(|(name, folder)| (name, folder.stop())));
                }
                Action::Publish(cluster, directory) => {
                    self.directories.publish(cluster, directory, self.agent.client.credential_time())
                }
                Action::Delete(volume) => self.delete(objects, volume),
                Action::Spare(Volume { metadata, .. }) => {
                    self.ending
                        .extend(self.deletions.remove(&metadata.uid).map(|task| (metadata.name, task.ended)));
                }
            }
        }
    }

    fn predecessors(&self, name: &str) -> Vec<Ended> {
        self.ending.iter().filter(|(owner, _)| owner == name).map(|(_, ended)| ended.clone()).collect()
    }

    fn plan(&self, objects: &Objects, pod: Pod) -> Plan {
        let member = match &pod.role {
            Role::Member { config, .. } => {
                let volume = &objects.volumes[&pod.metadata.name];
                Some(MemberPlan::new(&self.agent, volume, &objects.secrets[&volume.cluster], *config))
            }
            Role::Operator => None,
        };
        Plan { pod, member }
    }

    fn run(&mut self, plan: Plan, process: Option<Process>) {
        let name = plan.pod.metadata.name.clone();
        let (runner, predecessors) =
            (Runner::new(self.agent.clone(), plan, process), self.predecessors(&name));
        self.pods.insert(name, Task::spawn(|wanted| runner.run(predecessors, wanted)));
    }

    fn stop(&mut self, pod: &Pod) {
        let name = &pod.metadata.name;
        // One that was never resumed still has a record to remove.
        if let Some((plan, process)) = self.found.remove(name) {
            self.run(plan, process);
        }
        self.ending.extend(self.pods.remove(name).map(|task| (name.clone(), task.ended)));
    }

    fn delete(&mut self, objects: &Objects, volume: Volume) {
        let (uid, name) = (volume.metadata.uid, &volume.metadata.name);
        let (users, name_is_free) = (self.predecessors(name), !objects.volumes.contains_key(name));
        let cluster = objects.clusters.get(&volume.cluster).filter(|it| it.id == volume.cluster_id);
        let (agent, recoveries) = (self.agent.clone(), cluster.map_or(0, |it| it.requests.recoveries));
        self.deletions.insert(
            uid,
            Task::spawn(|wanted| volume::delete(agent, volume, recoveries, users, name_is_free, wanted)),
        );
    }
}
