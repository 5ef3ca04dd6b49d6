//! A throwaway installation, and the steps that the demo and the benchmarks take in it.

pub mod load;

use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ebb_api::{
    Client, ClusterSpec, Command, Home, Manifest, MemberStatus, Outcome, PodSelection, Scale, ShardRow,
    Status,
};
use ebb_chaos::{Fault, Targets};
use ebb_check::Workload;
use ebb_install::{Installation, Reaper, UpOptions};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

use self::load::Load;
use crate::output::Progress;
use crate::{view, wait};

/// No step of a trial may take longer.
pub const PATIENCE: Duration = Duration::from_secs(600);
const HOSTS: &str = "a=3,b=3,c=3,d=3,e=3";

/// Dropping it stops its processes and removes its home. So does the death of this process.
pub struct Lab {
    pub client: Client,
    pub home: Home,
    pub executable: PathBuf,
    installation: Installation,
    _reaper: Reaper,
}

impl Lab {
    /// Starts three hosts in each of five zones, in a new folder under `parent`.
    pub fn start(executable: &Path, parent: &Path, keep_files: bool) -> Result<Lab> {
        let folder = tempfile::Builder::new().prefix("ebb-demo-").tempdir_in(parent);
        let folder =
            folder.with_context(|| format!("cannot make a home in {}; try --dir", parent.display()))?;
        let home = Home::new(folder.keep())?;
        let installation = Installation::new(&home, executable)?;
        let reaper = installation.reaper(!keep_files)?;
        let hosts = Some(HOSTS.parse().expect("the layout is valid"));
        // `up` can't run on a runtime's thread. Nor is it awaited: an interruption must not clean up under it.
        let up = || installation.up(&UpOptions { hosts, ..UpOptions::default() });
        std::thread::scope(|scope| scope.spawn(up).join()).unwrap_or_else(|panic| resume_unwind(panic))?;
        Ok(Lab {
            client: Client::for_home(&home)?,
            home,
            executable: executable.into(),
            installation,
            _reaper: reaper,
        })
    }

    pub async fn request(&self, command: Command) -> ebb_api::Result<Outcome> {
        self.client.command(command, false).await
    }

    pub async fn apply(&self, name: &str, spec: ClusterSpec) -> Result<Outcome> {
        let manifests = vec![Manifest::new(name, spec)];
        Ok(self.request(Command::Apply { manifests, if_generation: None }).await?)
    }

    /// Applies a spec and waits for it to converge.
    pub async fn create(&self, name: &str, spec: ClusterSpec) -> Result<Status> {
        self.apply(name, spec).await?;
        self.converge(name, |_| ()).await
    }

    /// Shows progress, and each status to `observe`, until the cluster has converged.
    pub async fn converge(&self, name: &str, mut observe: impl FnMut(&Status)) -> Result<Status> {
        let mut progress = Progress::new();
        let show = |status: &Status| {
            observe(status);
            progress.show(|| view::status::line(status), || view::status::progress(status));
        };
        // Running out of time is a plain failure here, not the exit code of `wait`.
        wait::converge(&self.client, name, PATIENCE, show).await.or_else(|error| bail!("{error:#}"))
    }

    pub async fn await_status(&self, name: &str, wanted: impl Fn(&Status) -> bool) -> Result<()> {
        let (started, mut status) = (Instant::now(), self.client.status(name).await?);
        while !wanted(&status) {
            ensure!(started.elapsed() < PATIENCE, "{name} is stuck:\n{}", view::status::progress(&status));
            status = self.client.next_status(&status, Duration::from_millis(100)).await?;
        }
        Ok(())
    }

    pub async fn load(&self, name: &str, workload: Workload) -> Result<Load> {
        Load::connect(ebb_check::Dialler::plain(&self.client.endpoint(name).await?)?, workload).await
    }

    /// Kills every member and the operator.
    pub async fn delete_every_pod(&self, new_addresses: bool) -> Result<()> {
        self.request(Command::DeletePods { pods: PodSelection::All, new_addresses }).await?;
        Ok(())
    }

    /// Returns once each shard has acknowledged a write that was sent after this call.
    pub async fn write_to_every_shard(&self, name: &str, shards: &[ShardRow]) -> Result<()> {
        let slots: Vec<_> = shards.iter().map(|shard| shard.slots[0]).collect();
        let url = self.client.endpoint(name).await?;
        spawn_blocking(move || ebb_check::probe(&url, &slots, PATIENCE)).await?
    }

    /// Injects a fault into members, hosts or zones.
    pub async fn inject(&self, fault: fn(Targets) -> Fault, targets: &[&str]) -> Result<()> {
        let names = targets.iter().map(ToString::to_string).collect();
        let fault = fault(Targets { names, ..Targets::default() });
        let installation = self.installation.clone();
        spawn_blocking(move || ebb_chaos::inject(&installation, &fault)).await?.map(drop)
    }
}

pub fn scale(name: &str, members: u32) -> Command {
    Command::Scale { cluster: name.into(), scale: Scale { members, ..Scale::default() } }
}

/// The member that leads the coordinators.
pub fn leader(status: &Status) -> Result<&MemberStatus> {
    let name = status.coordinator_health.leader.as_ref();
    status.members.iter().find(|member| name == Some(&member.name)).context("the coordinators have no leader")
}

/// The result of `step`, and how many seconds it took.
pub async fn timed<T, E>(step: impl Future<Output = Result<T, E>>) -> Result<(T, f64), E> {
    let started = Instant::now();
    Ok((step.await?, started.elapsed().as_secs_f64()))
}

/// Drops `work` on Ctrl-C or a request to end, so that it cleans up before the process exits.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hang_up = signal(SignalKind::hangup())?;
    tokio::select! {
        result = work => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hang_up.recv() => {}
    }
    bail!("interrupted")
}
