//! The operator's process: one watch of the orchestrator, and three tasks for each cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ebb_api::{Client, ErrorKind, Filter, Login, Objects, OperatorLaunch, Snapshot, Touched};
use ebb_protocol::launch::LAUNCH_FORMAT;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use crate::links::{DatabaseLink, OrchestratorLink, Session};
use crate::pacing::{Next, Pacer, RETRY, after_keeping_pods};
use crate::{Failure, Progress, keep_pods, metrics, reconcile};

/// The whole of `ebb internal operator LAUNCH_FILE`. It ends only if another operator takes over.
pub fn run(launch_file: &Path) -> ExitCode {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let runtime =
        runtime.context("cannot start threads; check the limit on processes (`ulimit -u`, TasksMax)");
    if let Err(error) = runtime.and_then(|runtime| runtime.block_on(serve(launch_file))) {
        tracing::error!("{error:#}");
    }
    ExitCode::FAILURE
}

async fn serve(launch_file: &Path) -> anyhow::Result<()> {
    let session = Arc::new(take_the_lease(launch_file).await?);
    tokio::spawn(metrics::report(session.clone()));
    let mut watch = session.client.watch(Filter::All);
    let mut fleet =
        Fleet { session, clusters: BTreeMap::new(), tasks: JoinSet::new(), abandoned: Default::default() };
    loop {
        tokio::select! {
            touched = watch.next() => match touched {
                Ok(touched) => fleet.update(watch.objects(), touched),
                Err(_) => {
                    fleet.session.meter.note_watch_error();
                    sleep(RETRY).await;
                }
            },
            Some(ended) = fleet.tasks.join_next() => match ended {
                // No error: an operator whose pod is deleted may hear of it before it is killed.
                Ok(fenced) => {
                    tracing::warn!("stopping: {fenced}");
                    return Ok(());
                }
                Err(error) => ensure!(error.is_cancelled(), "stopping: {error}"),
            },
        }
    }
}

async fn take_the_lease(launch_file: &Path) -> anyhow::Result<Session> {
    let unreadable = || format!("cannot read the launch file {}", launch_file.display());
    let text = std::fs::read(launch_file).with_context(unreadable)?;
    let launch: OperatorLaunch = serde_json::from_slice(&text).with_context(unreadable)?;
    ensure!(
        launch.format == LAUNCH_FORMAT,
        "the launch file is from another version of ebb; restart the agent"
    );
    let keyring = ebb_tls::Keyring::of_host(&launch.host_folder)?;
    let client = Client::for_url_with(&launch.url, Login::Identity(keyring.clone()), None)?;
    let lease = loop {
        match client.acquire_lease(Some(launch.pod_uid), 0).await {
            Err(error) if error.kind == ErrorKind::Unreachable => sleep(RETRY).await,
            other => break other.context("cannot take the lease")?.number,
        }
    };
    tracing::info!("holding lease {lease}");
    Ok(Session {
        client,
        keyring,
        lease: lease.into(),
        raising: Default::default(),
        version: Default::default(),
        meter: Default::default(),
    })
}

struct Fleet {
    session: Arc<Session>,
    clusters: BTreeMap<String, Tended>,
    /// A task ends only when the lease is lost.
    tasks: JoinSet<Failure>,
    abandoned: crate::backups::holds::Abandoned,
}

struct Tended {
    snapshots: watch::Sender<Arc<Snapshot>>,
    tasks: [AbortHandle; 3],
}

impl Drop for Tended {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

impl Fleet {
    fn update(&mut self, objects: &Objects, touched: Touched) {
        self.session.meter.set_clusters(objects.clusters.keys());
        self.clusters.retain(|name, tended| {
            objects
                .clusters
                .get(name)
                .is_some_and(|cluster| cluster.id == tended.snapshots.borrow().cluster.id)
        });
        for name in
            objects.clusters.keys().filter(|name| touched.everything || touched.clusters.contains(*name))
        {
            let (Some(snapshot), Some(secret)) = (objects.snapshot(name), objects.secrets.get(name)) else {
                continue;
            };
            match self.clusters.get(name) {
                Some(tended) => drop(tended.snapshots.send_replace(Arc::new(snapshot))),
                None => self.tend(snapshot, &secret.peer_key),
            }
        }
        if touched.records || touched.everything {
            self.abandoned.release(&self.session, objects);
        }
        self.session.version.send_replace(objects.version);
    }

    fn tend(&mut self, snapshot: Snapshot, peer_key: &str) {
        let name = snapshot.cluster.name().to_owned();
        let span = tracing::info_span!("cluster", name);
        let (snapshots, receiver) = watch::channel(Arc::new(snapshot));
        let database = DatabaseLink::new(peer_key, receiver.clone(), self.session.clone());
        let orchestrator = OrchestratorLink { session: self.session.clone(), snapshots: receiver };
        let backups = crate::backups::tend(
            orchestrator.clone(),
            peer_key.into(),
            database.backups.clone(),
            database.observed.subscribe(),
        );
        let tasks = [
            self.tasks.spawn(backups.instrument(span.clone())),
            self.tasks.spawn(tend_pods(orchestrator.clone()).instrument(span.clone())),
            self.tasks.spawn(tend_cluster(orchestrator, database).instrument(span)),
        ];
        self.clusters.insert(name, Tended { snapshots, tasks });
    }
}

async fn tend_pods(mut orchestrator: OrchestratorLink) -> Failure {
    let mut log = FailureLog::default();
    loop {
        let outcome = keep_pods(&mut orchestrator).await;
        log.note(&outcome);
        if let Err(failure) = wait(&mut orchestrator, after_keeping_pods(outcome)).await {
            return failure;
        }
    }
}

async fn tend_cluster(mut orchestrator: OrchestratorLink, mut database: DatabaseLink) -> Failure {
    let (mut log, mut pacer, clock) = (FailureLog::default(), Pacer::default(), Instant::now());
    loop {
        let began = Instant::now();
        let outcome = reconcile(&mut orchestrator, &mut database).await;
        let snapshot = orchestrator.snapshots.borrow().clone();
        orchestrator.session.meter.note_pass(snapshot.cluster.name(), &outcome, began.elapsed());
        log.note(&outcome);
        let next = pacer.after_pass(outcome, snapshot.volumes.len(), clock.elapsed());
        if let Err(failure) = wait(&mut orchestrator, next).await {
            return failure;
        }
    }
}

async fn wait(orchestrator: &mut OrchestratorLink, next: Next) -> Result<(), Failure> {
    let limit = match next {
        Next::Stop(failure) => return Err(failure),
        Next::Now => return Ok(()),
        Next::NewsOr(limit) => limit,
        Next::News => Duration::MAX,
    };
    if let Ok(Err(_cluster_is_gone)) = timeout(limit, orchestrator.snapshots.changed()).await {
        std::future::pending().await
    }
    Ok(())
}

/// Logs a failure once, however often it repeats.
#[derive(Default)]
struct FailureLog {
    last: Option<Failure>,
}

impl FailureLog {
    fn note(&mut self, outcome: &Result<Progress, Failure>) {
        let failure = outcome.as_ref().err().cloned();
        if let Some(new) = failure.as_ref().filter(|_| failure != self.last) {
            tracing::warn!("{new}");
        }
        self.last = failure;
    }
}
