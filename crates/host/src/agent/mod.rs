//! The agent: makes one host's folders and processes match what the orchestrator says of it.
//!
//! [`ebb_agent::Core`] decides. Each pod and each volume has a task of its own, so nothing waits for anything else. They work on from
//! their last instructions while the orchestrator is away.

mod checksummed;
mod directories;
mod disk;
mod host;
mod identity;
mod label;
mod place;
mod pod;
mod processors;
mod records;
mod renewal;
mod reporter;
mod shared;
mod trash;
mod version;
mod volume;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ebb_agent::{RESUME_AFTER, is_pod_name};
use ebb_api::{ErrorKind, Filter, Home, Join, Place, Reply, Upgrade};
use ebb_protocol::ClusterId;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::host::Host;
use self::reporter::Reporter;
use self::shared::{Agent, CONTEST_PATIENCE, RECONNECT};
use self::trash::Trash;
pub(crate) use self::version::inspect;
pub(crate) use crate::host_dir::is_trash;
use crate::host_dir::{HostDir, TAKE_OVER};
use crate::memory::Memory;
use crate::ports::Ports;
use crate::process::{self, Process, Role};
use crate::runtime::off_thread;
use crate::upgrade::Follower;
use crate::upgrade::unit::Unit;
use crate::{Settings, files, gateway, limits};

const TIDY_EVERY: Duration = Duration::from_secs(5);
/// A new spec changes every label of its cluster. Synced all at once, they would take the disk from the members, and
/// the agent's threads from pods that are to start.
const LABELS_AT_ONCE: usize = 2;
const PODS_SAVED_AT_ONCE: usize = 8;

pub(crate) async fn run(settings_file: &Path) -> Result<()> {
    let settings: Settings = files::read_json(settings_file)?;
    crate::format::check_format(settings.format, settings_file)?;
    let folder = |up| settings_file.ancestors().nth(up).context("the agent's file is not inside a home");
    let (dir, home) = (HostDir(folder(1)?.into()), Home::new(folder(3)?)?);
    let _lock = files::lock_soon(&dir.lock())?
        .with_context(|| format!("the agent of host {} is already running", settings.name))?;
    limits::warnings().iter().for_each(|warning| warn!("{warning}"));
    if let Err(waiting) = dir.check_mount() {
        warn!("{waiting}");
        while dir.check_mount().is_err() {
            sleep(RECONNECT).await;
        }
    }

    identity::obtain(&settings, &home, &dir).await?;
    let client = settings.client(settings_file)?;
    version::await_consent(&client, &home, &dir).await?;
    let origins = place::origins(&dir, &volume::labels(&dir))?;
    // A copy of a whole home has an orchestrator of its own, which can't know of the original.
    if let Some(original) = origins.in_use.first().filter(|_| settings.url.is_none()) {
        bail!(
            "these volumes are a copy of {}, whose members are running; stop those first",
            original.display()
        );
    }
    let (mut follower, news) = Follower::new(Unit::new(Role::Agent, settings_file)?);
    let agent = Arc::new(Agent {
        place: Place { ip: settings.ip, volume_root: dir.volumes(), fingerprint: place::fingerprint(&dir)? },
        ports: Ports { ip: settings.ip, range: settings.ports, memory: Memory::of_this_user() },
        store_variables: Memory::of_this_user().share_store_variables(&dir.0).ok(),
        news,
        upgrade: follower.usable.subscribe(),
        labelling: Semaphore::new(LABELS_AT_ONCE),
        saving_pods: Semaphore::new(PODS_SAVED_AT_ONCE),
        reporter: Reporter::default(),
        renewal: Default::default(),
        trash: Trash::start(&dir)?,
        needs_gateway: Notify::new(),
        home: home.clone(),
        settings,
        dir,
        client,
    });
    // In one search, since it goes through the processes of every host on this machine.
    let mut running = process::find(|role, path| match role {
        Role::Member | Role::Operator => path.starts_with(&agent.dir.0),
        Role::Gateway => path == agent.dir.settings(),
        Role::Endpoint => path == home.root(),
        _ => false,
    })?;
    let mut take = |role| running.extract_if(.., |it| it.role == role).last().map(|it| it.process);
    let (endpoint, own_gateway) = (take(Role::Endpoint), take(Role::Gateway));
    let host = RefCell::new(Host::resume(agent.clone(), running)?);

    if agent.settings.url.is_none() {
        let (root, folder) = (home.root().into(), gateway::endpoint_folder(&home));
        tokio::spawn(gateway::keep_running(Role::Endpoint, root, folder, endpoint));
    }
    tokio::spawn(keep_gateway(agent.clone(), own_gateway));
    tokio::spawn(disk::watch(agent.clone()));
    tokio::spawn(tidy(agent.dir.clone()));
    let resume_pods = async {
        sleep(RESUME_AFTER).await;
        host.borrow_mut().resume_pods();
        std::future::pending().await
    };
    tokio::select! {
        never = resume_pods => never,
        never = follower.follow_in_place(&agent.client) => never,
        never = identity::keep_current(&agent) => never,
        outcome = stay_joined(&agent, &host) => outcome,
    }
}

async fn stay_joined(agent: &Arc<Agent>, host: &RefCell<Host>) -> Result<()> {
    let (mut last_error, mut ever_joined, mut lost) = (String::new(), false, Instant::now());
    loop {
        let (mut is_hopeless, mut meanwhile) = (false, "pods keep running meanwhile");
        let error = match join(agent, host, ever_joined).await {
            Ok((Reply::Contested { why, must_stop }, has_volumes)) => {
                if must_stop {
                    host.borrow_mut().stand_down();
                    meanwhile = "no pod runs here meanwhile";
                }
                is_hopeless = !must_stop || (!has_volumes && lost.elapsed() > CONTEST_PATIENCE);
                ebb_api::Error::conflict(why)
            }
            Ok(_) => {
                info!("joined as host {} in zone {}", agent.settings.name, agent.settings.zone);
                let _ = std::fs::remove_file(agent.dir.0.join(TAKE_OVER));
                let (error, ()) = tokio::join!(follow(agent, host), identity::spend_token(agent));
                agent.renewal.follow(None);
                (last_error, ever_joined, lost) = (String::new(), true, Instant::now());
                error
            }
            Err(error) if error.kind == ErrorKind::Unauthorized => match identity::restore(agent).await {
                Ok(()) => ebb_api::Error::failed("this host's certificates had ended, and it has new ones"),
                Err(error) => error,
            },
            Err(error) => error,
        };
        is_hopeless |=
            matches!(error.kind, ErrorKind::Unauthorized | ErrorKind::Refused | ErrorKind::Invalid);
        if is_hopeless && !ever_joined && host.borrow().pods().is_empty() {
            return Err(error).context("cannot join");
        }
        if error.message != last_error {
            warn!("{error}; {meanwhile}");
            last_error = error.message;
        }
        sleep((lost.elapsed() / 10).clamp(RECONNECT / 5, RECONNECT * 5)).await;
    }
}

/// Also returns whether the host has any volume.
async fn join(agent: &Arc<Agent>, host: &RefCell<Host>, ever_joined: bool) -> ebb_api::Result<(Reply, bool)> {
    let version = ebb_release::own().to_string();
    // A program that an upgrade has brought needs no consent, and an old store may have to learn of it from this join.
    if !ever_joined
        && !agent.upgrade.borrow().iter().flat_map(Upgrade::releases).any(|it| it == ebb_release::own())
    {
        agent.client.check_version(&version).await?;
    }
    let (dir, place) = (agent.dir.clone(), agent.place.clone());
    let look = move || {
        let (volumes, was_told) = (volume::labels(&dir), dir.0.join(TAKE_OVER).exists());
        if was_told {
            volume::note_take_over(&dir, &place, &volumes)?;
        }
        Ok((
            place::origins(&dir, &volumes)?,
            was_told,
            volumes,
            volume::destroyed(&dir),
            volume::removed(&dir),
            records::read(&dir),
        ))
    };
    let (origins, was_told, volumes, destroyed, removed, (records, records_may_be_old)) =
        off_thread(look).await.map_err(|error| ebb_api::Error::failed(error.to_string()))?;
    let (Place { ip, volume_root, fingerprint }, has_volumes) = (agent.place.clone(), !volumes.is_empty());
    let join = Join {
        ip,
        volume_root,
        fingerprint,
        pid: std::process::id(),
        version,
        // The hosts in the orchestrator's own home go wherever it does.
        takes_over: (was_told || agent.settings.url.is_none()) && origins.in_use.is_empty(),
        generation: None,
        vacated: origins.vacated,
        volumes,
        destroyed,
        removed,
        records,
        records_may_be_old,
        pods: host.borrow().pods(),
        ..Join::new(&agent.settings.name, &agent.settings.zone)
    };
    version::check_orchestrator(agent).await?;
    host.borrow_mut().forget_records();
    Ok((agent.client.join(join).await?, has_volumes))
}

/// A destroyed cluster's high-water marks go with its folders. These have no such folder here, but may have had members.
async fn forget_destroyed(agent: &Agent, unlisted: BTreeSet<ClusterId>) -> Result<()> {
    if unlisted.is_empty() {
        return Ok(());
    }
    let destroyed = agent.client.destroyed(unlisted).await?;
    let (memory, dir) = (agent.ports.memory.clone(), agent.dir.clone());
    off_thread(move || destroyed.into_iter().try_for_each(|id| memory.forget_cluster(&dir.0, id))).await
}

/// Gives members the orchestrator's time of day, if it is no longer what was `shared`.
fn share_clock(agent: &Agent, shared: &mut i64) {
    let booted_at = (agent.client.now() - ebb_net::Stopwatch::start().started_at()).as_second();
    if booted_at.abs_diff(*shared) <= 1 {
        return;
    }
    *shared = booted_at;
    let (memory, dir) = (agent.ports.memory.clone(), agent.dir.clone());
    tokio::task::spawn_blocking(move || {
        let file = memory.of_host(&dir.0).map(|folder| folder.join(ebb_protocol::launch::BOOTED_AT));
        if let Err(error) = file.and_then(|file| crate::files::write_json(&file, &booted_at)) {
            warn!("cannot give members the orchestrator's time: {error:#}");
        }
    });
}

/// Follows the host's objects and reports on them, until either fails.
async fn follow(agent: &Agent, host: &RefCell<Host>) -> ebb_api::Error {
    let name = &agent.settings.name;
    let mut watch = agent.client.watch(Filter::Host(name.clone()));
    let dir = agent.dir.clone();
    let mut destroyed = off_thread(move || Ok(volume::destroyed(&dir))).await.unwrap_or_default();
    let watching = async {
        let (mut listed, mut booted_at) = (BTreeSet::new(), 0);
        loop {
            // A late answer makes for a slow clock, until the next one, which may bring no change.
            let sharing = async {
                while booted_at != 0 {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    share_clock(agent, &mut booted_at);
                }
                std::future::pending().await
            };
            match tokio::select! { next = watch.next() => next, never = sharing => never } {
                Ok(touched) => {
                    agent.news.tell(&watch);
                    share_clock(agent, &mut booted_at);
                    if touched.records || touched.everything {
                        agent.renewal.follow(Some(watch.objects()));
                    }
                    agent.reporter.follow(watch.objects());
                    host.borrow_mut().sync(watch.objects(), &touched, watch.cursor());
                    if watch.objects().hosts.get(name).is_some_and(|it| it.gateway.seal.is_some()) {
                        agent.needs_gateway.notify_one();
                    }
                    // The orchestrator has seen the notes, so a cluster that runs all the same was restored.
                    let running = watch.objects().clusters.values().filter(|it| !it.requests.deleted);
                    for restored in running.filter(|cluster| destroyed.remove(&cluster.id)) {
                        let note = agent.dir.destroyed().join(restored.id.to_string());
                        tokio::task::spawn_blocking(|| std::fs::remove_file(note));
                    }
                    let objects = watch.objects();
                    let before =
                        std::mem::replace(&mut listed, objects.clusters.values().map(|it| it.id).collect());
                    let mut gone = &before - &listed;
                    let folders = objects.tombstones.values().filter(|volume| volume.cluster_destroyed);
                    folders.for_each(|volume| _ = gone.remove(&volume.cluster_id));
                    if let Err(error) = forget_destroyed(agent, gone).await {
                        warn!("{error:#}");
                    }
                }
                Err(error) => return error,
            }
        }
    };
    let log_of = |pod: &str| agent.dir.pod(if is_pod_name(pod) { pod } else { "-" }).log();
    tokio::select! {
        error = watching => error,
        error = agent.reporter.run(&agent.client, name, &agent.place.fingerprint) => error,
        never = agent.reporter.measure_processors() => never,
        () = agent.client.serve_logs(name, log_of) => unreachable!("it serves for ever"),
    }
}

/// A host has a gateway from its first member or seal on, and for good, since clients keep its addresses.
async fn keep_gateway(agent: Arc<Agent>, mut running: Option<Process>) {
    let folder = gateway::folder::folder_beside(&agent.dir.settings());
    if !folder.exists() {
        agent.needs_gateway.notified().await;
        if running.is_none() {
            let (path, folder) = (agent.dir.settings(), folder.clone());
            let first = move || gateway::spawn(ebb_release::own_file(), Role::Gateway, &path, &folder);
            // A failure is tried again, and logged then.
            running = off_thread(first).await.ok();
        }
    }
    gateway::keep_running(Role::Gateway, agent.dir.settings(), folder, running).await;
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
