//! Keeps one pod's process running until the pod is deleted, with the program that the latest upgrade names.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ebb_api::{Config, OperatorLaunch, Place, Pod, Release, Secret, Volume};
use ebb_protocol::ClusterId;
use ebb_protocol::launch::{LAUNCH_FORMAT, MemberLaunch};
use ebb_release::{Programs, own};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::shared::{Agent, Ended};
use super::volume;
use crate::files;
use crate::format::FORMAT;
use crate::host_dir::{HELD_DOWN, PodDir};
use crate::process::{Exit, Process, Role};
use crate::runtime::off_thread;

/// A process that ran for this long is started again at once.
const STEADY: Duration = Duration::from_secs(3);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    pod: Pod,
    /// Missing in the first release.
    place: Option<Place>,
}

impl Record {
    fn new(agent: &Agent, mut pod: Pod) -> Record {
        pod.status.pid = None;
        Record { format: FORMAT, pod, place: Some(agent.place.clone()) }
    }
}

#[derive(Clone)]
pub(super) struct Plan {
    pub pod: Pod,
    /// `None` for the operator.
    pub member: Option<MemberPlan>,
}

#[derive(Clone)]
pub(super) struct MemberPlan {
    /// Its address is the last one used, with port 0 if there is none.
    launch: MemberLaunch,
    new_address: bool,
}

impl MemberPlan {
    pub fn new(agent: &Agent, volume: &Volume, secret: &Secret, config: Config) -> MemberPlan {
        let launch = MemberLaunch {
            format: LAUNCH_FORMAT,
            cluster: volume.cluster_id,
            member: volume.member,
            address: volume.address.unwrap_or(SocketAddr::new(agent.settings.ip, 0)),
            volume: agent.dir.volumes().join(volume.folder_name()),
            high_water_dir: Default::default(),
            directory: agent.dir.directory(volume.cluster_id),
            host_folder: Default::default(),
            config: config.into(),
            peer_key: secret.peer_key.clone(),
        };
        MemberPlan { launch, new_address: volume.new_address }
    }
}

impl Plan {
    /// The pod that an earlier agent was keeping in this folder, and where that was.
    pub fn left_in(dir: &PodDir) -> Option<(Plan, Option<Place>)> {
        let Record { format: FORMAT, pod, place } = files::read_json(&dir.record()).ok()? else {
            return None;
        };
        if pod.cluster().is_none() {
            return Some((Plan { pod, member: None }, place));
        }
        let launch: MemberLaunch = files::read_json(&dir.launch()).ok()?;
        // A home that was moved or copied must not open the volumes at its old place.
        let is_here = launch.volume.starts_with(dir.0.ancestors().nth(2)?);
        is_here.then_some((Plan { pod, member: Some(MemberPlan { launch, new_address: false }) }, place))
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.member.as_ref().map(|member| member.launch.cluster)
    }
}

pub(super) struct Runner {
    agent: Arc<Agent>,
    dir: PodDir,
    plan: Plan,
    process: Option<Process>,
    /// Syncs the files of its last start, which the process doesn't wait for.
    saving: Option<Ended>,
}

impl Runner {
    pub fn new(agent: Arc<Agent>, mut plan: Plan, process: Option<Process>) -> Runner {
        plan.pod.status.pid = process.as_ref().map(Process::pid);
        agent.reporter.pod(&plan.pod);
        Runner { dir: agent.dir.pod(&plan.pod.metadata.name), agent, plan, process, saving: None }
    }

    /// Returns once `wanted` has been dropped and the process has ended.
    pub async fn run(mut self, predecessors: Vec<Ended>, mut wanted: watch::Receiver<()>) {
        Ended::all(predecessors).await;
        let mut backoff = Duration::ZERO;
        while wanted.has_changed().is_ok() || self.process.is_some() {
            let began = Instant::now();
            let pause = match self.live_once(&mut wanted).await {
                // Nothing is wrong with a process that someone killed.
                Some(Exit::Signal(9)) => FIRST_BACKOFF.saturating_sub(began.elapsed()),
                Some(_) if began.elapsed() >= STEADY => {
                    backoff = Duration::ZERO;
                    backoff
                }
                Some(_) => {
                    backoff = (backoff * 2).clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
                    backoff
                }
                None => FIRST_BACKOFF.saturating_sub(began.elapsed()),
            };
            tokio::select! {
                () = sleep(pause) => {}
                () = self.outdated(), if self.plan.pod.status.streak.is_some() => backoff = Duration::ZERO,
                () = deleted(&mut wanted) => {}
            }
        }
        Ended::all(self.saving).await;
        let record = self.dir.record();
        let _ = off_thread(move || Ok(std::fs::remove_file(record)?)).await;
        // Or a power cut could bring the pod back.
        tokio::spawn(in_turn(self.agent.clone(), move || files::sync(&self.dir.0)));
        self.agent.reporter.forget(self.plan.pod.metadata.uid);
    }

    /// A member goes with its cluster, and the operator with its agent.
    fn release(&self) -> Release {
        let upgrade = self.agent.upgrade.borrow();
        upgrade
            .as_ref()
            .zip(self.plan.cluster())
            .map_or(own(), |(it, cluster)| it.release_of_cluster(cluster))
            .clone()
    }

    /// Returns once an upgrade names another program than that of its latest process.
    async fn outdated(&self) {
        let mut news = self.agent.upgrade.clone();
        while news.borrow_and_update().is_none()
            || self.plan.pod.status.version == Some(self.release().to_string())
        {
            if news.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// The agent before may have died between starting a process and saving its version.
    fn check_version(&mut self, adopted: &Process) {
        let Some(upgrade) = self.agent.upgrade.borrow().clone() else { return };
        let hash = adopted.program_hash().unwrap_or_default();
        self.plan.pod.status.version =
            [&upgrade.from, &upgrade.to].into_iter().find(|it| it.hash == hash).map(Release::to_string);
        self.agent.reporter.pod(&self.plan.pod);
    }

    /// `None` if the pod was deleted, is to change its program, or may not start yet.
    async fn live_once(&mut self, wanted: &mut watch::Receiver<()>) -> Option<Exit> {
        let process = match self.process.take() {
            Some(adopted) => {
                self.check_version(&adopted);
                adopted
            }
            None => match self.start().await {
                Ok(started) => started?,
                Err(error) => {
                    self.note_exit(None, format!("{}: {error:#}", ebb_api::Exit::NOT_STARTED));
                    return Some(Exit::Unknown);
                }
            },
        };
        if self.plan.member.is_some() {
            self.agent.needs_gateway.notify_one();
        }
        let why = tokio::select! {
            exit = process.ended() => {
                let last_words = files::last_line(&self.dir.log()).filter(|_| exit != Exit::Signal(9));
                let message = last_words.map_or(exit.to_string(), |line| format!("{exit}: {line}"));
                self.note_exit(if let Exit::Code(code) = exit { Some(code) } else { None }, message);
                return Some(exit);
            }
            () = deleted(wanted) => "was deleted",
            () = self.outdated() => "is to run another program",
        };
        if let Err(error) = process.signal(Signal::KILL) {
            warn!("cannot kill pod {}: {error}", self.dir.name());
        }
        process.ended().await;
        info!("killed pod {}, which {why}", self.dir.name());
        None
    }

    async fn start(&mut self) -> Result<Option<Process>> {
        Ended::all(self.saving.take()).await;
        let (release, status) = (self.release(), &mut self.plan.pod.status);
        if status.version.replace(release.to_string()) != status.version {
            (status.streak, status.kills, status.crashes) = (None, None, 0);
        }
        let (agent, dir, mut plan) = (self.agent.clone(), self.dir.clone(), self.plan.clone());
        let (started, plan) =
            off_thread(move || Ok((start(&agent, &dir, &mut plan, &release)?, plan))).await?;
        if let Some(process) = &started {
            info!("started pod {} with pid {}", self.dir.name(), process.pid());
            self.plan = plan;
            self.agent.reporter.pod(&self.plan.pod);
            let (agent, dir, pod) = (self.agent.clone(), self.dir.clone(), self.plan.pod.clone());
            let saved = in_turn(agent.clone(), move || save(&agent, &dir, pod));
            self.saving =
                Some(Ended::spawn(async { saved.await.unwrap_or_else(|error| warn!("{error:#}")) }));
        }
        Ok(started)
    }

    fn note_exit(&mut self, code: Option<i32>, message: String) {
        warn!("pod {} {message}", self.dir.name());
        self.plan.pod.status.note_exit(ebb_api::Exit { at: self.agent.client.now(), code, message });
        self.agent.reporter.pod(&self.plan.pod);
    }
}

async fn deleted(wanted: &mut watch::Receiver<()>) {
    while wanted.changed().await.is_ok() {}
}

/// `None` while `ebb chaos` holds the pod down.
fn start(agent: &Agent, dir: &PodDir, plan: &mut Plan, release: &Release) -> Result<Option<Process>> {
    files::create_private_dir(&dir.0)?;
    let lock = files::try_lock(&dir.lock())?;
    if lock.is_none() || dir.0.join(HELD_DOWN).exists() {
        return Ok(None);
    }
    let program = Programs::of(&agent.home).executable(release)?;
    let mut command = match &mut plan.member {
        Some(member) => {
            let command = member_command(agent, dir, member, &program)?;
            plan.pod.status.address = Some(member.launch.address);
            command
        }
        None => operator_command(agent, dir, &plan.pod, &program)?,
    };
    command.envs(agent.store_variables.iter().map(|file| (ebb_protocol::backup::STORE_VARIABLES_AT, file)));
    if agent.settings.url.is_some() {
        // This agent runs in the foreground, and its Ctrl-C is not for its pods.
        command.process_group(0);
    }
    plan.pod.status.started_at = Some(agent.client.now());
    // The next agent would kill a process that has no record.
    if !dir.record().exists() {
        files::write_json(&dir.record(), &Record::new(agent, plan.pod.clone()))?;
    }
    let process = Process::spawn(command)?;
    plan.pod.status.pid = Some(process.pid());
    Ok(Some(process))
}

/// After a power cut, these files start the pod without the orchestrator.
fn save(agent: &Agent, dir: &PodDir, pod: Pod) -> Result<()> {
    agent.dir.note_mount()?;
    files::sync(&dir.launch())?;
    files::update_json(&dir.record(), &Record::new(agent, pod))?;
    dir.record().ancestors().take(4).try_for_each(files::sync)
}

/// Runs a sync without taking the agent's threads from pods that are to start.
async fn in_turn(agent: Arc<Agent>, sync: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let _turn = agent.saving_pods.acquire().await;
    off_thread(sync).await
}

/// A new pod's files are synced once it runs. Any other's must not be at risk meanwhile.
fn write_launch(dir: &PodDir, launch: &impl Serialize) -> Result<()> {
    let write = if dir.record().exists() { files::update_json } else { files::write_json };
    write(&dir.launch(), launch)
}

/// Releases before 0.4.0 wrote it into the launch file, which a stopped cluster's member never replaces.
pub(super) fn erase_password(dir: &PodDir) {
    if let Ok(serde_json::Value::Object(mut launch)) = files::read_json(&dir.launch())
        && launch.remove("password").is_some()
        && let Err(error) = files::update_json(&dir.launch(), &launch)
    {
        warn!("cannot erase an earlier release's password: {error:#}");
    }
}

fn operator_command(agent: &Agent, dir: &PodDir, pod: &Pod, program: &Path) -> Result<Command> {
    let launch = OperatorLaunch {
        format: LAUNCH_FORMAT,
        url: agent.client.urls()?.join(","),
        host_folder: agent.dir.0.clone(),
        pod_uid: pod.metadata.uid,
    };
    write_launch(dir, &launch)?;
    Role::Operator.logging_to(program, &dir.launch(), &dir.log())
}

fn member_command(agent: &Agent, dir: &PodDir, plan: &mut MemberPlan, program: &Path) -> Result<Command> {
    let on_disk = files::read_json::<MemberLaunch>(&dir.launch()).ok();
    // A restart runs what the host's file says, even if someone has edited it. The operator notices.
    if dir.record().exists()
        && let Some(on_disk) = &on_disk
        && on_disk.volume == plan.launch.volume
    {
        plan.launch.config = on_disk.config;
    }
    volume::create(&plan.launch.volume)?;
    let listener = listen(agent, plan)?;
    plan.new_address = false;
    plan.launch.host_folder = agent.dir.0.clone();
    plan.launch.address = listener.local_addr()?;
    plan.launch.high_water_dir =
        agent.ports.memory.high_water_dir(&agent.dir.0, plan.launch.cluster, plan.launch.member)?;
    write_launch(dir, &plan.launch)?;

    let mut command = Role::Member.logging_to(program, &dir.launch(), &dir.log())?;
    command.stdin(OwnedFd::from(listener));
    Ok(command)
}

fn listen(agent: &Agent, plan: &MemberPlan) -> Result<TcpListener> {
    let (ports, owner, old) = (&agent.ports, &plan.launch.volume, plan.launch.address.port());
    if !plan.new_address
        && ports.range.contains(old)
        && !ports.memory.is_reserved_for_another(old, owner)
        && let Some(listener) = ports.bind_again(old, owner)?
    {
        return Ok(listener);
    }
    let listener = ports.bind_any(&agent.home, owner, |port| port == old)?;
    ports.memory.release(old, owner);
    Ok(listener)
}

#[cfg(test)]
ebb_pins::pin! { json: Record; }
