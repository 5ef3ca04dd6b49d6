//! The process around a [`Gateway`]: a host's, or the endpoint. Each has a port for each cluster.
//!
//! It follows the orchestrator by itself, so it needs no agent once it runs. It keeps what it knows in a file, so it
//! serves on, and starts again on the same ports, while the orchestrator is down.

mod channel;
mod clock;
pub(crate) mod folder;
pub mod local;
pub(crate) mod logins;
pub(crate) mod maintenance;
mod metrics;
mod succession;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ebb_api::{Client, Cluster, Filter, GatewayName, GatewayReport, Home, Objects, Touched, Watch};
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Meter, Role, Service};
use ebb_protocol::traffic::Inquiry;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

pub use self::folder::endpoint_folder;
use self::folder::{Remembered, Served, folder_beside, port_owners, remembered, remembered_file};
use self::logins::{Logins, held_in};
use self::metrics::HostMetrics;
use self::succession::Predecessor;
use crate::format::FORMAT;
use crate::memory::Memory;
use crate::ports::Ports;
use crate::process::{self, Process};
use crate::runtime::off_thread;
use crate::saver::Saver;
use crate::seal::{self, Sealer};
use crate::upgrade::unit::Unit;
use crate::upgrade::{Follower, News};
use crate::{Settings, Setup, files};

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// Changes that come closer together than this are handled as one.
const BATCH: Duration = Duration::from_millis(5);
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// After `SIGTERM`. It outlasts the wait for a client that reads nothing.
pub const STOPS_WITHIN: Duration = Duration::from_secs(45);
const NOTES_SETTLE_WITHIN: Duration = Duration::from_secs(2);
const TIDY_EVERY: Duration = Duration::from_secs(5);

/// The running endpoint or host's gateway, or a new one. `None` while someone else is starting it.
pub fn start(executable: &Path, role: process::Role, path: &Path, folder: &Path) -> Result<Option<Process>> {
    files::create_private_dir(folder)?;
    let Some(_turn) = files::try_lock(&folder.join("starting"))? else { return Ok(None) };
    match process::find(|found, found_path| found == role && found_path == path)?.pop() {
        Some(found) => Ok(Some(found.process)),
        None => spawn(executable, role, path, folder).map(Some),
    }
}

pub(crate) fn spawn(executable: &Path, role: process::Role, path: &Path, folder: &Path) -> Result<Process> {
    files::create_private_dir(folder)?;
    Process::spawn(role.daemon(executable, path, &folder.join("log"))?)
}

/// Every local agent does this for the endpoint too, which so comes back as long as any of them runs.
pub(crate) async fn keep_running(
    role: process::Role,
    path: PathBuf,
    folder: PathBuf,
    running: Option<Process>,
) {
    match running {
        Some(process) => drop(process.ended().await),
        None => seal::note_host_restart(&folder),
    }
    let mut kills = None;
    loop {
        let (began, unit, path, folder) = (Instant::now(), path.clone(), path.clone(), folder.clone());
        match off_thread(move || start(ebb_release::own_file(), role, &path, &folder)).await {
            Ok(Some(process)) => {
                process.ended().await;
                let note = move || crate::upgrade::note_end(role, &unit, kills, began.elapsed());
                kills = off_thread(note).await.unwrap_or(kills);
            }
            Ok(None) => {}
            Err(error) => warn!("cannot start the {}: {error:#}", role.name()),
        }
        sleep(Duration::from_millis(500).saturating_sub(began.elapsed())).await;
    }
}

struct Front {
    /// `None` for the endpoint.
    host: Option<String>,
    /// There are several controllers, and each one's machine serves every endpoint, on the published port.
    has_peers: bool,
    /// It is an endpoint whose machine is in maintenance.
    is_closed: bool,
    /// The clusters whose ports it hasn't opened, for that or any other reason.
    closed: watch::Sender<BTreeSet<String>>,
    home: Home,
    folder: PathBuf,
    ports: Ports,
    gateway: Gateway,
    clusters: BTreeMap<String, Served>,
    /// Those of `clusters` whose ports are open.
    services: BTreeMap<String, Service>,
    meters: watch::Sender<BTreeMap<String, Meter>>,
    saver: Saver<Remembered>,
    /// The same as `clusters`, for `metrics`.
    listed: watch::Sender<BTreeMap<String, Served>>,
    /// `None` for the endpoint.
    metrics: Option<std::rc::Rc<HostMetrics>>,
    logins: std::rc::Rc<Logins>,
    sealer: Sealer,
    /// Keeps a second one from starting.
    lock: File,
    news: News,
    /// A successor has its ports.
    has_let_go: std::cell::Cell<bool>,
}

pub(crate) async fn run_endpoint(home: &Path) -> Result<()> {
    let home = Home::new(home)?;
    let setup = Setup::read(&home)?.context("this home has never been started; run `ebb up`")?;
    let ports = Ports { ip: setup.ip, range: setup.ports, memory: Memory::of_this_user() };
    let (mut follower, news) = Follower::new(Unit::new(process::Role::Endpoint, home.root())?);
    let client = Client::for_daemon(&home, ebb_api::Login::of_home(&home)?)?;
    let mut front = Front::start(None, home.clone(), endpoint_folder(&home), ports, news, &client).await?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        () = front.serve(&client, &mut follower) => {}
        _ = terminate.recv() => front.stop().await,
    }
    Ok(())
}

/// Follows the orchestrator that the agent's settings name, with its connections open throughout. It ends once it has a
/// successor, or if the host is given another address, and the agent then starts it again.
pub(crate) async fn run_on_host(settings_file: &Path) -> Result<()> {
    let mut settings: Settings = files::read_json(settings_file)?;
    let mut client = settings.client(settings_file)?;
    let ports = Ports { ip: settings.ip, range: settings.ports, memory: Memory::of_this_user() };
    let home = Home::new(settings_file.ancestors().nth(3).context("the agent's file is not inside a home")?)?;
    let (mut follower, news) = Follower::new(Unit::new(process::Role::Gateway, settings_file)?);
    let mut front =
        Front::start(Some(&settings), home, folder_beside(settings_file), ports, news, &client).await?;
    let mut terminate = signal(SignalKind::terminate())?;
    while settings.ip == front.ports.ip {
        (settings, client) = tokio::select! {
            () = front.serve(&client, &mut follower) => break,
            _ = terminate.recv() => {
                front.stop().await;
                break;
            }
            changed = next_settings(settings_file, &settings) => changed,
        };
        info!("the agent's settings have changed");
    }
    Ok(())
}

async fn next_settings(settings_file: &Path, known: &Settings) -> (Settings, Client) {
    let place = |it: &Settings| (it.ip, it.url.clone());
    loop {
        sleep(TIDY_EVERY).await;
        let file = settings_file.to_owned();
        if let Ok(settings) = off_thread(move || files::read_json(&file)).await
            && place(&settings) != place(known)
        {
            match settings.client(settings_file) {
                Ok(client) => return (settings, client),
                Err(error) => warn!("cannot use the agent's new settings: {error:#}"),
            }
        }
    }
}

/// A report that is lost is made up for by the next. The watch logs an orchestrator's absence.
async fn keep_reporting(
    client: &Client,
    from: GatewayName,
    logins: &Logins,
    mut served: watch::Receiver<BTreeMap<String, Meter>>,
    closed: watch::Receiver<BTreeSet<String>>,
    metrics: Option<&HostMetrics>,
) -> ! {
    loop {
        let meters = served.borrow_and_update().clone();
        // Before the figures, which come from event loops that have caught up.
        let enforced = |name: &String| meters.get(name).map_or(u64::MAX, Meter::users_version);
        let users = logins
            .held()
            .into_iter()
            .map(|(name, it)| (name.clone(), it.users.min(enforced(&name))))
            .collect();
        let certificate_problem = logins.certificate_problem.borrow().clone();
        let mut report = GatewayReport {
            from: from.clone(),
            clusters: BTreeMap::new(),
            traffic: BTreeMap::new(),
            users,
            closed: closed.borrow().clone(),
            certificate_problem,
            process: None,
            metrics_address: metrics.and_then(|it| it.address.get()),
        };
        for (name, meter) in &meters {
            report.clusters.extend(meter.read().await.map(|metrics| (name.clone(), metrics)));
            if report.clusters.get(name).is_some_and(|metrics| metrics.requests > 0) {
                report
                    .traffic
                    .extend(meter.inquire(&Inquiry::Traffic).await.map(|it| (name.clone(), it.traffic)));
            }
        }
        if !report.traffic.is_empty() {
            report.process = ebb_net::usage::with_loops_named("gateway");
        }
        let report = async {
            let Ok(inquiries) = client.report_gateway(report).await else { return };
            logins.reported_at.set(Some(Instant::now()));
            for (id, cluster, inquiry) in inquiries {
                if let Some(meter) = meters.get(&cluster)
                    && let Some(findings) = meter.inquire(&inquiry).await
                {
                    let _ = client.report_findings(id, findings).await;
                }
            }
        };
        // A cluster that it has begun to serve is reported at once, or its gateway would seem to be down.
        let _ = tokio::join!(report, tokio::time::timeout(REPORT_EVERY, served.changed()));
    }
}

/// Answers the requests that have started, so that no client sends one again.
async fn stop(services: &BTreeMap<String, Service>) {
    services.values().for_each(Service::stop);
    let empty = async {
        for service in services.values() {
            while !service.is_empty().await {
                sleep(BATCH).await;
            }
        }
        // A note of a watch that has ended would outlive its author, and count as a lost watch.
        let settled = async {
            while !services.values().all(Service::has_saved_its_watches) {
                sleep(BATCH).await;
            }
        };
        let _ = tokio::time::timeout(NOTES_SETTLE_WITHIN, settled).await;
        sleep(ebb_gateway::connection::TO_READ_REPLIES).await;
    };
    let _ = tokio::time::timeout(STOPS_WITHIN, empty).await;
}

impl Front {
    async fn start(
        host: Option<&Settings>,
        home: Home,
        folder: PathBuf,
        ports: Ports,
        news: News,
        client: &Client,
    ) -> Result<Self> {
        files::create_private_dir(&folder)?;
        let (predecessor, lock) = match Predecessor::find()? {
            Some((predecessor, lock)) => (Some(predecessor), lock),
            None => (None, files::lock_soon(&folder.join("lock"))?.context("it is already running")?),
        };
        files::keep_log_bounded(folder.join("log"))?;
        let clusters = remembered(&folder);
        let role = if host.is_some() { Role::Host } else { Role::Endpoint };
        let keyring = client.keyring().context("this machine has no identity yet")?;
        let (logins, meters) = (Logins::new(&folder), watch::Sender::<BTreeMap<String, Meter>>::default());
        let (name, held, reports) =
            (host.map(|it| it.name.clone()).unwrap_or_default(), logins.held.clone(), meters.clone());
        held.send_replace(held_in(&clusters, &name));
        let saver = Saver::start(crate::files::save_json, move |_, saved: Option<&Remembered>| {
            let now = saved.map(|it| held_in(&it.clusters, &name)).unwrap_or_default();
            if held.send_replace(now.clone()) != now {
                // `ebb user` waits for its report.
                reports.send_modify(|_| {});
            }
        })?;
        let listed = watch::Sender::new(clusters.clone());
        let metrics = host.map(|host| HostMetrics {
            host: host.name.clone(),
            zone: host.zone.clone(),
            folder: folder.clone(),
            home: home.clone(),
            ports: ports.clone(),
            keyring: keyring.clone(),
            clusters: listed.subscribe(),
            meters: meters.subscribe(),
            address: None.into(),
        });
        let mut front = Self {
            listed,
            metrics: metrics.map(Into::into),
            gateway: Gateway::start(role, Limits::of_process(), &folder, keyring)
                .context("cannot start a thread")?,
            lock,
            news,
            has_let_go: false.into(),
            sealer: Sealer::start(&folder),
            host: host.map(|host| host.name.clone()),
            has_peers: false,
            is_closed: false,
            closed: watch::Sender::default(),
            home,
            folder,
            ports,
            clusters,
            services: BTreeMap::new(),
            meters,
            saver,
            logins: logins.into(),
        };
        if let Some(predecessor) = predecessor {
            front.succeed(predecessor, client).await?;
        }
        Ok(front)
    }

    async fn stop(&self) {
        stop(&self.services).await
    }

    async fn follow(&mut self, client: &Client) -> ! {
        let name = self.host.clone().map_or(GatewayName::Endpoint(self.ports.ip), GatewayName::Host);
        let (meters, logins, home) = (self.meters.subscribe(), self.logins.clone(), self.home.clone());
        let (sealer, host, ip) = (self.sealer.clone(), self.host.clone().unwrap_or_default(), self.ports.ip);
        let metrics = self.metrics.clone();
        loop {
            let (is_closed, closed) = (self.is_closed, self.closed.subscribe());
            let serve_metrics = async { metrics.as_ref()?.serve(client).await };
            tokio::select! {
                never = sealer.keep_reporting(client, (home.clone(), &host, ip), meters.clone(), &logins), if self.host.is_some() => never,
                () = maintenance::follow_hosts(is_closed, home.clone(), client, meters.clone()), if self.host.is_none() => {}
                never = self.follow_objects(client) => never,
                never = logins.end_overlaps(client, meters.clone()) => never,
                never = logins.keep_certificate(&home) => never,
                never = keep_reporting(client, name.clone(), &logins, meters.clone(), closed, metrics.as_deref()) => never,
                Some(never) = serve_metrics => match never {},
            }
            self.stop().await;
            self.is_closed = !is_closed;
            self.services.clear();
            self.meters.send_modify(BTreeMap::clear);
        }
    }

    fn watch(&self, client: &Client) -> Watch {
        client.watch(self.host.clone().map_or(Filter::Endpoints, Filter::Host))
    }

    async fn follow_objects(&mut self, client: &Client) -> ! {
        let mut watch = self.watch(client);
        let (mut last_error, mut pause) = (String::new(), FIRST_RETRY);
        loop {
            let opened = self.open_ports();
            let step = async {
                self.drop_destroyed(client, watch.objects()).await?;
                self.publish_endpoints(client, watch.objects()).await?;
                let touched = if opened.is_ok() { watch.next().await? } else { watch.refresh().await? };
                self.logins.hear(client);
                self.has_peers = !client.known_controllers().is_empty();
                self.learn(watch.objects(), &touched);
                self.news.tell(&watch);
                opened
            };
            let Err(error) = step.await else {
                (last_error, pause) = (String::new(), FIRST_RETRY);
                self.open_ports().ok();
                sleep(BATCH).await;
                continue;
            };
            if last_error != format!("{error:#}") {
                last_error = format!("{error:#}");
                warn!("{last_error}");
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_RETRY.min(pause * 2);
        }
    }

    /// A host serves a cluster from its first member there until the cluster is destroyed, since clients keep its
    /// address.
    fn learn(&mut self, objects: &Objects, touched: &Touched) {
        if let Some(host) = self.host.as_ref().and_then(|name| objects.hosts.get(name)) {
            self.sealer.obey(&host.gateway, &self.services);
        }
        let mut has_changed = false;
        for (name, cluster) in objects.clusters.iter().filter(|(_, it)| it.requests.restore.is_none()) {
            let is_touched = touched.everything || touched.clusters.contains(name);
            let Some(served) = is_touched.then(|| self.describe(objects, cluster)).flatten() else {
                continue;
            };
            let known = self.clusters.get(name);
            if known == Some(&served)
                || known.is_none() && self.host.is_some() && served.members.local.is_empty()
            {
                continue;
            }
            if known.is_some_and(|known| known.access != served.access || known.port != served.port) {
                self.services.remove(name);
            }
            self.services.get(name).inspect(|service| service.set_members(served.members.clone()));
            self.clusters.insert(name.clone(), served);
            has_changed = true;
        }
        if has_changed {
            self.save();
        }
        self.let_go(objects, |served| served.is_deleted || served.members.addresses.is_empty());
    }

    /// A running cluster that is merely no longer listed is served on, as the store may have been lost.
    async fn drop_destroyed(&mut self, client: &Client, objects: &Objects) -> Result<()> {
        let unlisted = self.clusters.iter().filter(|(name, served)| !served.is_listed(name, objects));
        let unlisted = BTreeSet::from_iter(unlisted.map(|(_, served)| served.access.cluster));
        if objects.version > 0 && !unlisted.is_empty() {
            let destroyed = client.destroyed(unlisted).await?;
            self.let_go(objects, |served| destroyed.contains(&served.access.cluster));
        }
        Ok(())
    }

    /// Closes the ports, and forgets the secrets, of the unlisted clusters that are over.
    fn let_go(&mut self, objects: &Objects, is_over: impl Fn(&Served) -> bool) {
        let goes = |name: &String, served: &mut Served| !served.is_listed(name, objects) && is_over(served);
        for (name, _) in Vec::from_iter(self.clusters.extract_if(.., goes)) {
            self.services.remove(&name);
            let _ = std::fs::remove_dir(self.port_owner(&name));
            self.save();
        }
    }

    fn describe(&self, objects: &Objects, cluster: &Cluster) -> Option<Served> {
        let (name, secret) = (cluster.name(), objects.secrets.get(cluster.name())?);
        // A copy of this machine has the host's name too, but not its members.
        let is_here = |address: SocketAddr| address.ip() == self.ports.ip;
        let local = objects.volumes_of(name).filter(|(_, volume)| volume.address.is_some_and(is_here));
        let published = cluster.endpoint.filter(|_| self.host.is_none()).map(|address| address.port());
        let known =
            self.clusters.get(name).filter(|it| it.access.cluster == cluster.id || published.is_none());
        let own = known.and_then(|known| known.port);
        let mut users = secret.users.clone();
        if let Some(known) = self.clusters.get(name).filter(|known| known.access.cluster == cluster.id) {
            users.advance_to(&known.members.users);
        }
        Some(Served {
            port: if self.has_peers { published.or(own) } else { own.or(published) },
            has_side_ports: self.clusters.get(name).and_then(|known| known.has_side_ports),
            access: Access { cluster: cluster.id, peer_key: secret.peer_key.clone() },
            members: Members {
                addresses: objects.directory(name).members,
                local: local.map(|(id, _)| id).collect(),
                endpoint: cluster.endpoint,
                users,
                min_members: cluster.spec.min_members,
            },
            is_deleted: cluster.requests.deleted,
        })
    }

    fn save(&self) {
        self.listed.send_replace(self.clusters.clone());
        let remembered = Remembered { format: FORMAT, clusters: self.clusters.clone() };
        self.saver.save(remembered_file(&self.folder), Some(remembered));
    }

    /// A port is reserved for as long as this folder exists.
    fn port_owner(&self, cluster: &str) -> PathBuf {
        port_owners(&self.folder).join(cluster)
    }

    fn open_ports(&mut self) -> Result<()> {
        let closed = |it: &Self| {
            BTreeSet::from_iter(it.clusters.keys().filter(|name| !it.services.contains_key(*name)).cloned())
        };
        let wanted = if self.is_closed { BTreeSet::new() } else { closed(self) };
        let opened = wanted.iter().map(|name| self.open(name)).fold(Ok(()), Result::and);
        self.closed.send_replace(closed(self).into_iter().filter(|it| !self.is_served_beside(it)).collect());
        opened
    }

    /// Of two controllers at one address, either's endpoint may have the port.
    fn is_served_beside(&self, cluster: &str) -> bool {
        let own = self.port_owner(cluster);
        let owner = self.clusters[cluster].port.and_then(|port| self.ports.memory.owner_of(port));
        owner.is_some_and(|it| {
            it != own && own.strip_prefix(self.home.root()).is_ok_and(|end| it.ends_with(end))
        })
    }

    fn open(&mut self, cluster: &str) -> Result<()> {
        // The port is saved only after it opens, and a power cut can take the folder, so neither would do alone.
        let is_first = self.clusters[cluster].port.is_none()
            && matches!(self.port_owner(cluster).try_exists(), Ok(false));
        self.open_on(cluster, self.listen(cluster)?, is_first)
    }

    fn open_on(&mut self, cluster: &str, listeners: Vec<TcpListener>, is_first: bool) -> Result<()> {
        listeners.iter().try_for_each(|listener| listener.set_nonblocking(true))?;
        let address = listeners[0].local_addr()?;
        let served = self.clusters.get_mut(cluster).expect("it is served");
        info!("serving {cluster} at {}", address);
        (served.port, served.has_side_ports) = (Some(address.port()), Some(listeners.len() > 1));
        let entrance = Entrance { address, listeners, is_sealed: self.sealer.has_a_seal(), is_first };
        // The port must not take an ended password even for a moment, but must know it in case it overlaps after all.
        let users = served.members.users.clone().without(&self.logins.ended(cluster, &served.members.users));
        let service =
            self.gateway.serve(served.access.clone(), entrance, Members { users, ..served.members.clone() });
        service.set_members(served.members.clone());
        self.meters.send_modify(|meters| {
            meters.retain(|name, _| self.services.contains_key(name));
            meters.insert(cluster.into(), service.meter());
        });
        self.services.insert(cluster.into(), service);
        self.save();
        Ok(())
    }

    /// Clients learn a host's port from the map, so it can change if it must. The endpoint's is in their settings.
    fn listen(&self, cluster: &str) -> Result<Vec<TcpListener>> {
        ebb_api::validate_name("cluster", cluster)?;
        let (ports, owner) = (&self.ports, self.port_owner(cluster));
        files::create_private_dir(&owner)?;
        let known = self.clusters[cluster].port;
        let may_keep =
            |&port: &u16| ports.range.contains(port) && !ports.memory.is_reserved_for_another(port, &owner);
        if let Some(port) = known.filter(|_| self.host.is_none()) {
            let Some(listener) = ports.bind(port, &owner)? else {
                bail!("another program listens on port {port}, the endpoint of {cluster}; stop it");
            };
            return Ok(vec![listener]);
        }
        let needed = LazyCell::new(|| {
            ports.restore_reservations(&self.home).unwrap_or_else(|error| warn!("{error:#}"));
            self.ports_remembered()
        });
        let is_unclaimed = |port| Some(port) != known && !needed.contains(&port);
        if self.host.is_none()
            && let Some(listener) =
                ports.bind_where(&owner, |port| ports.range.is_for_endpoints(port) && is_unclaimed(port))?
        {
            return Ok(vec![listener]);
        }
        let served = &self.clusters[cluster];
        let keep = || match known.is_some() && served.ports().all(|port| may_keep(&port)) {
            true => served.ports().map(|port| ports.bind_again(port, &owner)).collect(),
            false => Ok(None),
        };
        let is_settled = served.has_side_ports.is_some();
        if is_settled && let Some(kept) = keep()? {
            return Ok(kept);
        } else if let Some(block) = ports.bind_block(&owner, is_unclaimed)? {
            return Ok(block);
        } else if !is_settled && let Some(kept) = keep()? {
            return Ok(kept);
        }
        let listener = ports.bind_where(&owner, is_unclaimed)?;
        Ok(vec![listener.map_or_else(|| ports.bind_any(&self.home, &owner, |port| Some(port) == known), Ok)?])
    }

    /// Those that its clusters have on this machine, whether or not their owners have started.
    fn ports_remembered(&self) -> BTreeSet<u16> {
        let mut ports = BTreeSet::new();
        for served @ Served { members, .. } in self.clusters.values() {
            let addresses = members.addresses.values().chain(&members.endpoint);
            ports.extend(addresses.filter(|it| it.ip() == self.ports.ip).map(SocketAddr::port));
            ports.extend(served.ports());
        }
        ports
    }

    async fn publish_endpoints(&self, client: &Client, objects: &Objects) -> Result<()> {
        for (name, cluster) in objects.clusters.iter().filter(|_| self.host.is_none()) {
            let served = self.services.get(name).map(|_| &self.clusters[name]);
            let Some(&Served { port: Some(port), .. }) = served else { continue };
            let address = SocketAddr::new(self.ports.ip, port);
            // Among peers, only the leading controller moves an endpoint.
            if cluster.endpoint.is_none_or(|it| it != address && !self.has_peers) {
                client.set_endpoint(cluster, address).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::ClusterId;

    use super::*;
    use crate::host_dir::HostDir;

    #[test]
    fn after_a_reboot_nobody_else_is_given_a_port_of_a_gateway_that_has_not_started() {
        for is_endpoint in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let home = Home::new(scratch.path()).unwrap();
            let host = HostDir(home.hosts_dir().join("a-1"));
            let folder = if is_endpoint { endpoint_folder(&home) } else { folder_beside(&host.settings()) };
            let memory = Memory::at(scratch.path().join("shm"));
            let mut ports = Ports { ip: [127, 0, 0, 1].into(), range: Default::default(), memory };
            let owner = port_owners(&folder).join("db");
            let port = ports.bind_any(&home, &owner, |_| false).unwrap().local_addr().unwrap().port();
            std::fs::remove_dir_all(scratch.path().join("shm")).unwrap();
            ports.range = format!("{port}-{port}").parse().unwrap();

            let served = Served {
                port: Some(port),
                has_side_ports: Some(false),
                access: Access { cluster: ClusterId(1), peer_key: String::new() },
                members: Members::default(),
                is_deleted: false,
            };
            files::create_private_dir(&folder).unwrap();
            let remembered = Remembered { format: FORMAT, clusters: [("db".into(), served)].into() };
            files::write_json(&remembered_file(&folder), &remembered).unwrap();

            for other in [host.volumes().join("db-1"), port_owners(&folder).join("other")] {
                assert!(
                    ports.bind_any(&home, &other, |_| false).unwrap_err().to_string().contains("--ports")
                );
            }
            assert!(!ports.memory.is_reserved_for_another(port, &owner));
        }
    }
}
