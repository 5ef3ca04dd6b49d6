//! `ebb up`'s part in running this machine's controllers: preparing their homes, starting them, and adding them to
//! the others.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ebb_api::{
    CHOSEN_PORTS, Client, ControllerPlace, ControllerRow, Copied, Credentials, Error, Home, SharedIdentity,
};
use ebb_host::memory::Memory;
use ebb_host::process::{Found, Process, Role};
use ebb_host::{Setup, files};
use ebb_tls::{Authority, Holder};
use tokio::time::{sleep, timeout};

use super::{Installation, UpOptions, UpReport};
use crate::awaited::{Awaited, PATIENCE, POLL, take};

const ELECTION: Duration = Duration::from_secs(2);

/// It can start without a word from the others. Lacking either file, it would start an installation of its own.
fn is_prepared(home: &Home) -> bool {
    home.token_file().exists() && !home.controller_list().read().is_empty()
}

impl Installation {
    /// Returns a client of the installation that `--join` names, unless this home already belongs to it.
    pub(super) async fn check_join(&self, options: &UpOptions) -> Result<Option<Client>> {
        let (Some(url), Some(token_file)) = (&options.join, &options.token_file) else { return Ok(None) };
        let belongs = is_prepared(&self.home) && !self.home.remote_file().exists();
        // A service gives the same flags at each start, and an admin's token should not be left lying about for that.
        if belongs && !token_file.exists() {
            return Ok(None);
        }
        let (client, own) = (Client::for_url(url, token_file)?, Credentials::read(&self.home.token_file()));
        let root = self.home.root().display();
        // A controller would follow the upgrade that the home has from its hosts.
        let has_an_upgrade = ebb_release::Programs::of(&self.home).noted().is_some();
        let hosts = self.hosts().filter(|_| has_an_upgrade).flat_map(|it| ebb_tls::Keyring::of_host(&it.0));
        let mut logins = hosts.map(ebb_api::Login::Identity).chain(own.map(ebb_api::Login::Token));
        let installation = Credentials::read(token_file)?.installation();
        if logins.any(|login| login.installation() != installation) {
            bail!(Error::refused(format!(
                "{root} belongs to another installation; choose another home with --home or EBB_HOME"
            )));
        }
        if self.home.store_file().exists() && !is_prepared(&self.home) {
            bail!(Error::refused(format!(
                "{root} has an orchestrator of its own; run `ebb up` here without --join, or join from an empty home"
            )));
        }
        // One that was dropped may have missed new keys and addresses. There may be no leader until this one starts.
        let was_dropped = async || {
            let setup = Setup::read(&self.home).ok().flatten();
            let own = setup.and_then(|setup| Some(place_of(&self.home, &setup).ok()?.address));
            let rows = timeout(ELECTION, client.controllers()).await;
            rows.is_ok_and(|rows| rows.is_ok_and(|rows| rows.iter().all(|row| Some(row.address) != own)))
                && own.is_some()
        };
        Ok((!belongs || was_dropped().await).then_some(client))
    }

    /// Returns once there is a leader, with the processes of this machine's controllers.
    pub(super) async fn start_controllers(
        &self,
        setup: &Setup,
        options: &UpOptions,
        running: &mut Vec<Found>,
        report: &mut UpReport,
        turn: &std::fs::File,
        copied: Option<Copied>,
    ) -> Result<(Client, Vec<Awaited>)> {
        let homes = self.controller_homes(setup);
        let (present, new): (Vec<_>, Vec<_>) =
            homes.iter().partition(|home| **home == self.home || is_prepared(home));
        if options.recover_controllers && present.len() == 1 {
            self.make_authority_if_old()?;
        }
        let may_be_copied = options.from_copy && self.may_controllers_be_copied(setup);
        let mut start = |home| self.start_controller(home, setup, running, report, copied);
        let mut started = present.iter().copied().map(&mut start).collect::<Result<Vec<_>>>()?;
        let mut notes = Vec::new();
        if options.recover_controllers || may_be_copied {
            match self.recover_controllers(&present, &started, copied).await? {
                None if options.recover_controllers => {
                    bail!(Error::refused(
                        "the controllers have a leader, so there is nothing to recover from"
                    ))
                }
                said => notes = said.unwrap_or_default(),
            }
        }
        let client = match timeout(ELECTION, self.await_leader(&started)).await {
            Ok(client) => client?,
            // There may be no leader until somebody recovers the controllers here, and that needs the turn.
            Err(_) => {
                turn.unlock()?;
                let client = self.await_leader(&started).await?;
                turn.lock()?;
                *running = self.processes()?;
                client
            }
        };
        for home in new {
            let ip = setup.listen.map_or(setup.ip, |listen| listen.ip());
            enlist(home, &client, (ip, 0).into(), setup).await?;
            if options.convert {
                self.begin_conversion()?;
            }
            started.push(self.start_controller(home, setup, running, report, None)?);
        }
        report.warnings.extend(notes);
        Ok((client, started))
    }

    /// Coming from an earlier release, the controller that would have made it may be among the lost.
    fn make_authority_if_old(&self) -> Result<()> {
        let old = Credentials::read(&self.home.token_file()).ok().filter(Credentials::is_old);
        if let Some(old) = old.filter(|_| !self.home.key_bundle().exists()) {
            Authority::new(old.installation(), ebb_tls::now()).write(&self.home.key_bundle())?;
        }
        Ok(())
    }

    /// Returns a warning, if there is cause for one.
    pub(super) async fn await_controllers(
        &self,
        client: &Client,
        started: &[Awaited],
        setup: &Setup,
    ) -> Result<Option<String>> {
        if client.known_controllers().is_empty() {
            return Ok(None);
        }
        let rows = await_caught_up(client, &self.controller_homes(setup), started, setup).await?;
        let advice =
            "with 2 controllers, the loss of either stops the other; add a third with `ebb up --join`";
        Ok((rows.len() == 2).then(|| advice.into()))
    }

    pub(super) fn controller_homes(&self, setup: &Setup) -> Vec<Home> {
        (1..=setup.controllers).map(|number| self.home.of_controller(number)).collect()
    }

    fn start_controller(
        &self,
        home: &Home,
        setup: &Setup,
        running: &mut Vec<Found>,
        report: &mut UpReport,
        copied: Option<Copied>,
    ) -> Result<Awaited> {
        let (root, log) = (home.root(), home.orchestrator_log());
        let name = match root.strip_prefix(self.home.root()) {
            Ok(folder) if *home != self.home => format!("orchestrator in {}", folder.display()),
            _ => "orchestrator".into(),
        };
        let process = match take(running, Role::Orchestrator, root) {
            Some(process) => process,
            None => {
                home.create()?;
                // One that was killed a moment ago may still hold its lock and its port.
                drop(files::lock_soon(&home.orchestrator_lock())?);
                let _ = files::bound_log(&log);
                note_surroundings(home, setup);
                note_copy(home, copied)?;
                report.started.push(name.clone());
                Process::spawn(Role::Orchestrator.daemon(&self.executable, root, &log)?)?
            }
        };
        ensure!(!process.is_frozen(), "the {name} is frozen; `ebb chaos heal` thaws it");
        Ok(Awaited { name: format!("the {name}"), process, log })
    }

    /// It takes only most of the controllers.
    pub(super) async fn await_leader(&self, started: &[Awaited]) -> Result<Client> {
        // One whose disk was full takes a moment to notice that there is room.
        let (deadline, fails_after) = (Instant::now() + PATIENCE, Instant::now() + Duration::from_secs(5));
        loop {
            // The others may answer before a controller with an empty disk has written down its address.
            let is_settled = read_address(&self.home).is_ok() || started[0].check("", deadline).is_err();
            if is_settled
                && let Ok(client) = Client::for_home(&self.home)
                && client.keyring().is_some()
                && let Ok(answer) = timeout(Duration::from_secs(2), client.ping()).await
            {
                match answer {
                    Ok(_) => return Ok(client),
                    Err(error)
                        if error.kind == ebb_api::ErrorKind::Failed && Instant::now() > fails_after =>
                    {
                        bail!(error)
                    }
                    Err(_) => {}
                }
            }
            let mut troubles = started.iter().filter_map(|it| it.check(&it.name, deadline).err());
            troubles.nth(started.len() / 2).map_or(Ok(()), Err)?;
            sleep(POLL).await;
        }
    }
}

/// A start without the flag leaves the note of an interrupted one.
pub(super) fn note_copy(home: &Home, copied: Option<Copied>) -> Result<()> {
    copied.map_or(Ok(()), |_| home.note_copy(copied)).context("cannot note that this home is a copy")
}

/// A lone orchestrator needs neither of these, and must start on a full disk too.
fn note_surroundings(home: &Home, setup: &Setup) {
    let ip = setup.ip.to_string();
    if std::fs::read_to_string(home.advertise_file()).ok().as_ref() != Some(&ip) {
        let _ = ebb_files::replace(&home.advertise_file(), ip.as_bytes());
    }
    if let Ok(high_water_dir) = Memory::of_this_user().of_host(&home.orchestrator_dir()) {
        let _ = std::fs::remove_file(home.high_water_link());
        let _ = std::os::unix::fs::symlink(high_water_dir, home.high_water_link());
    }
}

/// Adds a controller to the installation, and gives its home what it needs to start. Port 0 stands for any.
pub(super) async fn enlist(home: &Home, client: &Client, listen: SocketAddr, setup: &Setup) -> Result<()> {
    let identity = client.shared_identity().await?;
    home.create()?;
    // An attempt that was cut short may have added it under the address that it chose then.
    if read_address(home).is_err() {
        ebb_files::replace(&home.address_file(), free_address(listen)?.to_string().as_bytes())?;
    }
    // A lone controller calls back before it gives up its store.
    let listener = TcpListener::bind(read_address(home)?);
    add(client, place_of(home, setup)?).await?;
    drop(listener);
    let addresses = Vec::from_iter(client.controllers().await?.iter().map(|row| row.address));
    if let Some(old) = &identity.old {
        ebb_files::replace(&home.tls_file(), old.tls_pem.as_bytes())?;
        ebb_files::replace(&home.old_token_file(), old.token.as_bytes())?;
    }
    ebb_files::replace(&home.viewer_key_file(), identity.viewer_key.as_bytes())?;
    home.controller_list().write(&addresses)?;
    let SharedIdentity { authority, trust, .. } = identity;
    authority.write(&home.key_bundle())?;
    authority.identity(Holder::Controller, setup.ip, trust, ebb_tls::now())?.write(home.root())?;
    Credentials::first_of(&authority).write(&home.token_file())?;
    let _ = std::fs::remove_file(home.remote_file());
    Ok(())
}

/// Waits while the leader can't tell whether there is room for another controller.
async fn add(client: &Client, place: ControllerPlace) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.add_controller(place).await {
            Err(error) if error.kind == ebb_api::ErrorKind::Conflict && Instant::now() < deadline => {
                sleep(POLL * 5).await
            }
            outcome => return Ok(outcome?),
        }
    }
}

pub(super) fn free_address(wanted: SocketAddr) -> Result<SocketAddr> {
    let spares = std::iter::repeat_with(|| rand::random_range(CHOSEN_PORTS)).take(200);
    let ports = if wanted.port() == 0 { spares.collect() } else { vec![wanted.port()] };
    let addresses = Vec::from_iter(ports.into_iter().map(|port| SocketAddr::new(wanted.ip(), port)));
    let address = TcpListener::bind(&addresses[..]).and_then(|listener| listener.local_addr());
    address.with_context(|| format!("cannot listen on {wanted}; choose another with `ebb up --listen`"))
}

pub(super) fn read_address(home: &Home) -> Result<SocketAddr> {
    let address: SocketAddr = std::fs::read_to_string(home.address_file())?.trim().parse()?;
    ensure!(address.port() != 0, "the orchestrator has yet to choose its port");
    Ok(address)
}

fn place_of(home: &Home, setup: &Setup) -> Result<ControllerPlace> {
    Ok(ControllerPlace::new(read_address(home)?, setup.ip))
}

/// One that the others have dropped is added again. So is one that has a new address, because its disk was lost or
/// its port was taken before it first started.
async fn await_caught_up(
    client: &Client,
    homes: &[Home],
    started: &[Awaited],
    setup: &Setup,
) -> Result<Vec<ControllerRow>> {
    let (deadline, mut all_heard_since) = (Instant::now() + PATIENCE, None);
    loop {
        let rows = client.controllers().await?;
        // A dead one is about to be dropped, and until then the rest can't lose another.
        let are_all_heard = rows.iter().all(|row| row.pid.is_some());
        all_heard_since = are_all_heard.then(|| all_heard_since.unwrap_or_else(Instant::now));
        let mut are_ready = !ControllerRow::is_one_spare(rows.len())
            || all_heard_since.is_some_and(|since| since.elapsed() > ControllerRow::SILENT_AFTER);
        for home in homes {
            let place = place_of(home, setup).ok();
            let row = rows.iter().find(|row| Some(row.address) == place.map(|place| place.address));
            if let (None, Some(place)) = (row, place) {
                add(client, place).await?;
            }
            let is_running = |pid| started.iter().any(|controller| controller.process.pid() == pid);
            are_ready &= row.is_some_and(|row| row.ready && row.pid.is_some_and(is_running));
        }
        if are_ready {
            return Ok(rows);
        }
        started.iter().try_for_each(|controller| controller.check(&controller.name, deadline))?;
        sleep(POLL * 5).await;
    }
}
