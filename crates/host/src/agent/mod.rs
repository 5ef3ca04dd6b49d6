//! The agent: makes one host's folders and processes match what the orchestrator says of it.
//!
//! Each pod and each volume has a task of its own, so nothing waits for anything else. They work on from
//! their last instructions while the orchestrator is away.

mod directories;
mod host;
mod pod;
mod reporter;
mod trash;
mod vacancies;
mod volume;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{Client, ErrorKind, Filter, Home, Join, validate_name};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::host::Host;
use self::reporter::Reporter;
use self::trash::Trash;
use self::vacancies::Vacancies;
use crate::host_dir::HostDir;
use crate::memory::Memory;
use crate::ports::{PortRange, Ports};
use crate::{Installation, files, limits, off_thread};

const RECONNECT: Duration = Duration::from_millis(100);
const TIDY_EVERY: Duration = Duration::from_secs(5);
/// A new spec changes every label of its cluster. Synced all at once, they would take the disk from the members, and
/// the agent's threads from pods that are to start.
const LABELS_AT_ONCE: usize = 2;

/// The file that `ebb internal agent` is given. It lies in the host's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Settings {
    pub format: u32,
    pub name: String,
    pub zone: String,
    pub ip: IpAddr,
    pub ports: PortRange,
    /// `None` for the orchestrator of this same home.
    pub url: Option<String>,
    pub token_file: PathBuf,
}

/// What all of an agent's tasks share.
struct Agent {
    settings: Settings,
    dir: HostDir,
    executable: PathBuf,
    ports: Ports,
    client: Client,
    labelling: Semaphore,
    reporter: Reporter,
    trash: Trash,
    vacancies: Vacancies,
}

pub(crate) async fn run(settings_file: &Path) -> Result<()> {
    let settings: Settings = files::read_json(settings_file)?;
    crate::check_format(settings.format, settings_file)?;
    let folder = |up| settings_file.ancestors().nth(up).context("the agent's file is not inside a home");
    let (dir, home) = (HostDir(folder(1)?.into()), Home::new(folder(3)?)?);
    let _lock = files::lock_soon(&dir.lock())?
        .with_context(|| format!("the agent of host {} is already running", settings.name))?;
    limits::warnings().iter().for_each(|warning| warn!("{warning}"));

    let installation = Installation::current(&home)?;
    let client = match &settings.url {
        Some(url) => Client::for_url(url, &settings.token_file)?,
        None => Client::for_home(&home)?,
    };
    let agent = Arc::new(Agent {
        ports: Ports { ip: settings.ip, range: settings.ports, memory: Memory::of_this_user() },
        executable: installation.executable().into(),
        labelling: Semaphore::new(LABELS_AT_ONCE),
        reporter: Reporter::default(),
        trash: Trash::start(dir.trash())?,
        vacancies: Vacancies::default(),
        settings,
        dir,
        client,
    });
    let mut host = Host::resume(agent.clone())?;

    if agent.settings.url.is_none() {
        tokio::spawn(installation.keep_endpoint_running());
    }
    tokio::spawn(agent.vacancies.clone().yield_wanted_ports(agent.ports.memory.clone()));
    tokio::spawn(tidy(agent.dir.clone()));
    let log_of = |pod: &str| agent.dir.pod(if is_pod_name(pod) { pod } else { "-" }).log();
    tokio::select! {
        () = agent.client.serve_logs(&agent.settings.name, log_of) => Ok(()),
        outcome = stay_joined(&agent, &mut host) => outcome,
    }
}

/// Names come from the network, and become paths.
fn is_pod_name(name: &str) -> bool {
    validate_name("pod", ebb_api::split_member_name(name).map_or(name, |(cluster, _)| cluster)).is_ok()
}

async fn stay_joined(agent: &Arc<Agent>, host: &mut Host) -> Result<()> {
    let (mut last_error, mut ever_joined, mut lost) = (String::new(), false, Instant::now());
    loop {
        let error = match join(agent, host).await {
            Ok(()) => {
                info!("joined as host {} in zone {}", agent.settings.name, agent.settings.zone);
                let error = follow(agent, host).await;
                (last_error, ever_joined, lost) = (String::new(), true, Instant::now());
                error
            }
            Err(error) => error,
        };
        let hopeless =
            matches!(error.kind, ErrorKind::Unauthorized | ErrorKind::Refused | ErrorKind::Invalid);
        if hopeless && !ever_joined && host.pods().is_empty() {
            return Err(error).context("cannot join");
        }
        if error.message != last_error {
            warn!("{error}; pods keep running meanwhile");
            last_error = error.message;
        }
        sleep((lost.elapsed() / 10).clamp(RECONNECT / 5, RECONNECT * 5)).await;
    }
}

async fn join(agent: &Arc<Agent>, host: &Host) -> ebb_api::Result<()> {
    let dir = agent.dir.clone();
    let volumes = off_thread(move || Ok(volume::labels(&dir))).await;
    let join = Join {
        host: agent.settings.name.clone(),
        zone: agent.settings.zone.clone(),
        ip: agent.settings.ip,
        pid: std::process::id(),
        volume_root: agent.dir.volumes(),
        volumes: volumes.map_err(|error| ebb_api::Error::failed(error.to_string()))?,
        pods: host.pods(),
    };
    agent.client.join(join).await
}

/// Follows the host's objects and reports on them, until either fails.
async fn follow(agent: &Agent, host: &mut Host) -> ebb_api::Error {
    let mut watch = agent.client.watch(Filter::Host(agent.settings.name.clone()));
    let watching = async {
        loop {
            match watch.next().await {
                Ok(touched) => host.reconcile(watch.objects(), &touched, watch.cursor()),
                Err(error) => return error,
            }
        }
    };
    tokio::select! {
        error = watching => error,
        error = agent.reporter.run(&agent.client, &agent.settings.name) => error,
    }
}

async fn tidy(dir: HostDir) {
    loop {
        sleep(TIDY_EVERY).await;
        let logs: Vec<_> = dir.pods().map(|pod| pod.log()).chain([dir.log()]).collect();
        let bound_all = move || {
            logs.iter().for_each(|log| drop(files::bound_log(log)));
            Ok(())
        };
        let _ = off_thread(bound_all).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pods_name_cannot_leave_its_folder() {
        assert!(is_pod_name("payments-12") && is_pod_name(ebb_api::OPERATOR_POD));
        assert!(!is_pod_name("../../token") && !is_pod_name("/etc/x-1") && !is_pod_name(".."));
    }
}
