//! The front process: one port for each cluster, which never changes and leads clients to live members.
//!
//! It keeps what it knows in a file, so it serves on, and starts again, while the orchestrator is down.

mod conversation;
mod courier;
mod link;
mod proxy;
mod relay;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use ebb_api::{Client, Filter, Home, Objects};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};

use self::proxy::Proxy;
use self::relay::Targets;
use crate::installation::Setup;
use crate::memory::Memory;
use crate::ports::Ports;
use crate::saver::Saver;
use crate::{FORMAT, files, limits};

const RETRY: Duration = Duration::from_millis(100);
/// Changes that come closer together than this are handled as one.
const BATCH: Duration = Duration::from_millis(5);

pub(crate) fn folder(home: &Home) -> PathBuf {
    home.root().join("endpoint")
}

#[derive(Default, Serialize, Deserialize)]
struct Remembered {
    format: u32,
    clusters: BTreeMap<String, (SocketAddr, Targets)>,
}

struct Door {
    address: SocketAddr,
    targets: watch::Sender<Targets>,
}

struct Front {
    folder: PathBuf,
    ports: Ports,
    doors: BTreeMap<String, Door>,
    saver: Saver<Remembered>,
}

pub(crate) async fn run(home: &Path) -> Result<()> {
    let home = Home::new(home)?;
    let setup = Setup::read(&home)?.context("this home has never been started; run `ebb up`")?;
    let ports = Ports { ip: setup.ip, range: setup.ports, memory: Memory::of_this_user() };
    let mut front = Front { folder: folder(&home), ports, doors: BTreeMap::new(), saver: Saver::start()? };
    files::create_private_dir(&front.folder)?;
    let _lock = files::lock_soon(&front.folder.join("lock"))?.context("the endpoint is already running")?;

    let remembered: Remembered = files::read_json(&front.remembered_file()).unwrap_or_default();
    for (cluster, (address, targets)) in
        remembered.clusters.into_iter().filter(|_| remembered.format == FORMAT)
    {
        front.open(&cluster, Some(address), targets).unwrap_or_else(|error| warn!("{error:#}"));
    }
    front.follow(&Client::for_home(&home)?).await;
    Ok(())
}

impl Front {
    fn remembered_file(&self) -> PathBuf {
        self.folder.join("clusters.json")
    }

    async fn follow(&mut self, client: &Client) {
        let mut watch = client.watch(Filter::Endpoints);
        let (mut last_error, mut settled) = (String::new(), true);
        loop {
            let stepped = if settled { watch.next().await } else { watch.refresh().await };
            let outcome = match stepped {
                Ok(_) => self.serve(client, watch.objects()).await,
                Err(error) => Err(error.into()),
            };
            settled = outcome.is_ok();
            let error = outcome.err().map(|error| format!("{error:#}")).unwrap_or_default();
            if !settled && error != last_error {
                warn!("{error}");
                let _ = files::bound_log(&self.folder.join("log"));
            }
            last_error = error;
            sleep(if settled { BATCH } else { RETRY }).await;
        }
    }

    /// A cluster that is no longer listed keeps its door if it had pods when it was last seen, since the
    /// store may have been lost.
    async fn serve(&mut self, client: &Client, objects: &Objects) -> Result<()> {
        let mut outcome = Ok(());
        for (name, cluster) in &objects.clusters {
            if let Err(error) = self.open(name, cluster.endpoint, targets(objects, name)) {
                outcome = Err(error);
            } else if cluster.endpoint != Some(self.doors[name].address) {
                client.set_endpoint(name, self.doors[name].address).await?;
            }
        }
        let is_destroyed = |name: &String, door: &Door| {
            !objects.clusters.contains_key(name) && *door.targets.borrow() == Targets::default()
        };
        self.doors.retain(|name, door| !is_destroyed(name, door));

        let door =
            |(name, door): (&String, &Door)| (name.clone(), (door.address, door.targets.borrow().clone()));
        let clusters = self.doors.iter().map(door).collect();
        self.saver.save(self.remembered_file(), Some(Remembered { format: FORMAT, clusters }));
        outcome
    }

    fn open(&mut self, cluster: &str, address: Option<SocketAddr>, targets: Targets) -> Result<()> {
        if let Some(door) = self.doors.get(cluster) {
            door.targets.send_replace(targets);
            return Ok(());
        }
        // The port is reserved for as long as this folder exists.
        let owner = self.folder.join("ports").join(cluster);
        ebb_api::validate_name("cluster", cluster)?;
        files::create_private_dir(&owner)?;
        let listener = match address.map(|address| address.port()) {
            None => self.ports.bind_any(&owner, None)?,
            Some(port) => self.ports.bind(port, &owner)?.ok_or_else(|| {
                anyhow!("another program listens on port {port}, the endpoint of {cluster}; stop it")
            })?,
        };
        listener.set_nonblocking(true)?;
        let (address, targets) = (listener.local_addr()?, watch::Sender::new(targets));
        info!("the endpoint of {cluster} is {address}");
        tokio::spawn(accept(TcpListener::from_std(listener)?, targets.subscribe()));
        self.doors.insert(cluster.into(), Door { address, targets });
        Ok(())
    }
}

fn targets(objects: &Objects, cluster: &str) -> Targets {
    let ledger = objects.ledger(objects.clusters[cluster].id);
    let stages: BTreeMap<_, _> = ledger.iter().map(|record| (record.member_id, record.stage)).collect();
    let mut targets = Targets::default();
    for (member, pod) in objects.pods_of(cluster) {
        let leaving = stages.get(&member).is_some_and(|stage| stage.is_open());
        let list =
            if pod.status.pid.is_some() && !leaving { &mut targets.staying } else { &mut targets.others };
        list.extend(pod.status.address);
    }
    targets
}

async fn accept(listener: TcpListener, mut targets: watch::Receiver<Targets>) {
    let proxy = Proxy::new(targets.clone());
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((client, _)) => drop(tokio::spawn(proxy.clone().serve_or_relay(client))),
                Err(error) => {
                    warn!("cannot accept a client: {:#}", limits::explain(error));
                    sleep(10 * RETRY).await;
                }
            },
            changed = targets.changed() => if changed.is_err() {
                return;
            },
        }
    }
}
