//! `ebb up`: starts whatever is missing, and waits until it is ready.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use ebb_api::{Client, Copied, Filter, OPERATOR_POD, Objects, Watch};
use ebb_host::host_dir::{HELD_DOWN, HostDir};
use ebb_host::memory::Memory;
use ebb_host::process::{Found, Process, Role};
use ebb_host::{FORMAT, Layout, Settings, Setup, files, gateway, limits};
use ebb_tls::Identity;
use tokio::time::sleep;

use super::Installation;
use super::controllers::{enlist, free_address};
use super::join::route_to;
use crate::awaited::{Awaited, PATIENCE, POLL, take};
use crate::conversion::refuse_unstamped;
use crate::options::{UpOptions, UpReport};

/// The home's setup once `options` are added to it.
fn extend_setup(old: Option<&Setup>, options: &UpOptions) -> Result<Setup> {
    let mut hosts = old.map(|old| &old.hosts).or(options.hosts.as_ref()).cloned().unwrap_or_default();
    for (zone, &count) in options.hosts.iter().flat_map(|added| &added.0) {
        hosts.0.entry(zone.clone()).and_modify(|had| *had = count.max(*had)).or_insert(count);
    }
    let old_ip = old.map(|old| old.ip).filter(|ip| !ip.is_loopback() || options.listen.is_none());
    let ip = options.advertise.or(old_ip).or(options.listen.map(|listen| listen.ip()));
    if ip.is_some_and(|ip| ip.is_unspecified()) {
        let message = "with --listen on every address, say with --advertise which one others should use";
        bail!(ebb_api::Error::invalid(message));
    }
    Ok(Setup {
        format: FORMAT,
        hosts,
        listen: options.listen.or(old.and_then(|old| old.listen)),
        ip: ip.unwrap_or(Ipv4Addr::LOCALHOST.into()),
        ports: options.ports.or(old.map(|old| old.ports)).unwrap_or_default(),
        controllers: options.controllers.max(old.map(|old| old.controllers)).unwrap_or(1),
        has_joined: old.map_or(options.join.is_some(), |old| old.has_joined),
    })
}

impl Installation {
    /// Blocks, so it must not be called from async code.
    pub fn up(&self, options: &UpOptions) -> Result<UpReport> {
        let deadline = Instant::now() + PATIENCE / 6;
        loop {
            let outcome = self.up_once(options);
            let kind =
                outcome.as_ref().err().and_then(|it| it.downcast_ref::<ebb_api::Error>()).map(|it| it.kind);
            // A controller that changes its program breaks its connections.
            let is_upgrading = || ebb_release::Programs::of(&self.home).upgrade().is_some();
            if kind != Some(ebb_api::ErrorKind::Unreachable) || !is_upgrading() || Instant::now() > deadline {
                return outcome;
            }
            std::thread::sleep(25 * POLL);
        }
    }

    /// A new installation would never adopt the last one's upgrade, and yet its processes would follow that for good.
    pub(super) fn set_aside_an_earlier_upgrade(&self) -> Result<()> {
        let (home, note) = (&self.home, ebb_release::Programs::of(&self.home).note_file());
        let traces = [home.token_file(), home.key_bundle(), home.store_file(), home.raft_log()];
        if note.exists() && !traces.iter().any(|it| it.exists()) && self.joined_hosts()?.is_empty() {
            std::fs::rename(&note, note.with_added_extension("earlier"))?;
            ebb_files::sync_folder_of(&note)?;
        }
        Ok(())
    }

    fn up_once(&self, options: &UpOptions) -> Result<UpReport> {
        if options.join.is_none() {
            let wants_no_hosts = options.hosts.as_ref().is_some_and(|hosts| hosts.0.is_empty());
            if Setup::read(&self.home)?.is_none() && !self.joined_hosts()?.is_empty() && !wants_no_hosts {
                return self.up_on_a_storage_machine(options);
            }
            self.ensure_local()?;
        }
        if !options.convert {
            self.refuse_an_old_home()?;
        }
        let has_joined = options.join.is_some() || Setup::read(&self.home)?.is_some_and(|it| it.has_joined);
        if has_joined && options.hosts.as_ref().is_some_and(|hosts| !hosts.0.is_empty()) {
            bail!(ebb_api::Error::invalid(
                "a controller that joins has no --hosts; run `ebb agent` beside it"
            ));
        }
        let joining = ebb_host::block_on(self.check_join(options))?;
        let options = &match &joining {
            Some(client) => self.with_join_defaults(options, client)?,
            None => options.clone(),
        };
        files::create_private_dir(&gateway::endpoint_folder(&self.home))?;
        self.home.create().map_err(limits::explain)?;
        let turn = self.take_turn()?;
        let mut running = self.processes()?;
        let is_hidden =
            |it: &Found| it.role == Role::Orchestrator && it.process.is_mounted_over(self.home.root());
        if running.iter().any(is_hidden) {
            eprintln!("stopping what was started here before {} was mounted", self.home.root().display());
            ebb_host::process::kill_all(|| self.processes())?;
            running.clear();
        }
        if options.convert {
            self.check_earlier_release_is_stopped(&running)?;
        }
        // Stamps change while their processes run.
        let is_cold = !running
            .iter()
            .any(|found| matches!(found.role, Role::Orchestrator | Role::Agent | Role::Member));
        let stamps = if is_cold {
            self.check_twin_is_stopped()?;
            self.home.sync_found(None).map_err(limits::explain)?;
            self.check_stamps(options.from_copy)?
        } else {
            self.home_stamp()
        };
        // An agent has a unit of its own, and may have started first.
        let starts_the_store = !running.iter().any(|found| found.role == Role::Orchestrator);
        if starts_the_store && !is_cold {
            self.refuse_a_copy(&stamps, options.from_copy)?;
            self.unshare_store(&stamps)?;
        }
        let setup = self.record_setup(options, !running.is_empty())?;
        let options = &UpOptions { convert: options.convert && self.begin_conversion()?, ..options.clone() };
        let copied = (options.from_copy && joining.is_none()).then(|| stamps.copied());
        if let (Some(client), Some(listen)) = (joining, setup.listen) {
            ebb_host::block_on(enlist(&self.home, &client, listen, &setup))?;
        }
        if setup.has_joined && !self.home.token_file().exists() {
            bail!(ebb_api::Error::refused(
                "this home has yet to join; run `ebb up --join URL --token-file FILE`"
            ));
        }
        Memory::of_this_user().sweep();
        let mut report = ebb_host::block_on(self.start_missing(&setup, options, running, &turn, copied))
            .map_err(|error| {
                limits::warnings().into_iter().fold(error, |error, warning| error.context(warning))
            })?;
        if is_cold || options.from_copy || options.convert {
            self.renew_stamp(true);
        }
        if options.from_copy {
            report.warnings.extend(ebb_host::block_on(self.go_on_from_copies(&stamps))?);
        }
        Ok(report)
    }

    /// Starts its agents alone. An orchestrator here would adopt the volumes, and give orders to live clusters.
    fn up_on_a_storage_machine(&self, options: &UpOptions) -> Result<UpReport> {
        // Its copied volumes refill from other machines, so it needs no leave to start.
        if options.has_settings() {
            bail!(ebb_api::Error::refused(format!(
                "{} is the home of a host that joined with `ebb agent`; run `ebb up` without flags to start that \
                 agent, or choose another home with --home or EBB_HOME",
                self.home.root().display()
            )));
        }
        if !options.convert {
            self.hosts().try_for_each(|host| refuse_unstamped(&host))?;
        }
        let _turn = self.take_turn()?;
        let (mut running, mut zones) = (self.processes()?, BTreeSet::new());
        if options.convert {
            self.check_earlier_release_is_stopped(&running)?;
        }
        let mut report = UpReport { warnings: limits::warnings(), ..Default::default() };
        let mut agents = Vec::new();
        for settings in self.joined_hosts()? {
            agents.extend(self.start_agent(&settings, &mut running, &mut report)?.map(|it| (it, settings)));
        }
        for (agent, settings) in agents {
            report.url = ebb_host::block_on(async {
                let client = self.await_identity(&settings, &agent).await?;
                // No host is let in until the control machine has read most of them.
                if !options.convert {
                    self.await_ready(&mut client.watch(Filter::All), &[agent], 0).await?;
                }
                Ok(client.url()?)
            })?;
            zones.insert(settings.zone);
            (report.hosts, report.zones) = (report.hosts + 1, zones.len());
        }
        Ok(report)
    }

    /// The agent may first have to get its certificates, or renew them.
    async fn await_identity(&self, settings: &Settings, agent: &Awaited) -> Result<Client> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Ok(client) = settings.client(&HostDir(self.home.host_dir(&settings.name)).settings())
                && !client.ping().await.is_err_and(|error| error.kind == ebb_api::ErrorKind::Unauthorized)
            {
                return Ok(client);
            }
            agent.check(&format!("the agent of host {}", agent.name), deadline)?;
            sleep(25 * POLL).await;
        }
    }

    /// A further controller has no hosts, and listens where the others can reach it: on their port, if that is free.
    fn with_join_defaults(&self, options: &UpOptions, client: &Client) -> Result<UpOptions> {
        ebb_host::block_on(async { Ok(client.ping().await?) })?;
        let url = client.url()?;
        let other = url.trim_start_matches("https://");
        let listen = match options.listen.or(Setup::read(&self.home)?.and_then(|setup| setup.listen)) {
            Some(listen) => free_address(listen)?,
            None => {
                let ip = options.advertise.map_or_else(|| route_to(other), Ok)?;
                let port = other.rsplit(':').next().unwrap_or_default().parse()?;
                free_address((ip, port).into()).or_else(|_| free_address((ip, 0).into()))?
            }
        };
        Ok(UpOptions { hosts: Some(Layout(BTreeMap::new())), listen: Some(listen), ..options.clone() })
    }

    fn record_setup(&self, options: &UpOptions, is_running: bool) -> Result<Setup> {
        let old = Setup::read(&self.home)?;
        let setup = extend_setup(old.as_ref(), options)?;
        let place = |setup: &Setup| (setup.listen, setup.ip, setup.ports);
        let moves = old.as_ref().is_some_and(|old| place(old) != place(&setup));
        let address = |setup: &Setup| (setup.listen, setup.ip);
        if old.as_ref().is_some_and(|old| address(old) != address(&setup)) && self.home.raft_log().exists() {
            bail!(ebb_api::Error::refused(
                "a controller is known to the others by its address; add a new one with `ebb up --join` instead"
            ));
        }
        if moves && is_running {
            bail!(ebb_api::Error::refused(
                "addresses and ports can't change while Ebb runs; run `ebb down` first"
            ));
        }
        if let Some(listen) = setup.listen.filter(|_| moves || !self.home.address_file().exists()) {
            ebb_files::replace(&self.home.address_file(), listen.to_string().as_bytes())?;
        }
        if old.as_ref() != Some(&setup) {
            files::save_json(&Setup::file(&self.home), &setup)?;
        }
        Ok(setup)
    }

    async fn start_missing(
        &self,
        setup: &Setup,
        options: &UpOptions,
        mut running: Vec<Found>,
        turn: &std::fs::File,
        copied: Option<Copied>,
    ) -> Result<UpReport> {
        let mut report = UpReport { warnings: limits::warnings(), ..Default::default() };
        let start_endpoint = || {
            gateway::start(
                &self.executable,
                Role::Endpoint,
                self.home.root(),
                &gateway::endpoint_folder(&self.home),
            )
        };
        // It serves from what it remembers, even if too few controllers are up to elect a leader.
        if !self.home.controller_list().read().is_empty() && Identity::file_in(self.home.root()).exists() {
            start_endpoint()?;
        }
        let (client, controllers) =
            self.start_controllers(setup, options, &mut running, &mut report, turn, copied).await?;
        report.url = client.url()?;
        let mut watch = client.watch(Filter::All);
        watch.refresh().await?;
        let has_operator = self.processes()?.iter().any(|found| found.role == Role::Operator);
        let old_lease = if has_operator { 0 } else { watch.objects().lease.number };

        start_endpoint()?;
        let (joined, own) = (self.joined_hosts()?, setup.agents());
        // A service that repeats `ebb up` has flags, and leaves those agents to services of their own.
        let is_due = |host: &&Settings| !options.has_settings() || own.iter().any(|it| it.name == host.name);
        for settings in joined.iter().filter(is_due) {
            self.start_agent(settings, &mut running, &mut report)?;
        }
        let (mut agents, mut zones) = (Vec::new(), BTreeSet::new());
        for settings in own.into_iter().filter(|host| joined.iter().all(|it| it.name != host.name)) {
            let forgotten = watch.objects().hosts.get(&settings.name).is_some_and(|host| host.forgotten);
            let started = self.start_agent(&settings, &mut running, &mut report);
            // It may hold the last copies of shards, so it gets its chance. But nothing waits for it.
            if !forgotten && let Some(agent) = started? {
                agents.push(agent);
                zones.insert(settings.zone);
            }
        }
        (report.hosts, report.zones) = (agents.len(), zones.len());
        if options.convert {
            report.warnings.extend(self.convert(&client, options, &agents).await?);
        }
        self.await_ready(&mut watch, &agents, old_lease).await?;
        report.warnings.extend(self.await_controllers(&client, &controllers, setup).await?);
        Ok(report)
    }

    /// `None` for a host that `ebb chaos` has put out of action, or that waits for its disk.
    fn start_agent(
        &self,
        settings: &Settings,
        running: &mut Vec<Found>,
        report: &mut UpReport,
    ) -> Result<Option<Awaited>> {
        let (name, dir) = (settings.name.clone(), HostDir(self.home.host_dir(&settings.name)));
        let process = take(running, Role::Agent, &dir.settings());
        if dir.0.join(HELD_DOWN).exists() || process.as_ref().is_some_and(Process::is_frozen) {
            report
                .warnings
                .push(format!("host {name} is held down or frozen; `ebb chaos heal` brings it back"));
            return Ok(None);
        }
        let process = match process {
            Some(process) => process,
            None => {
                files::create_private_dir(&dir.0)?;
                // A joined host's are unchanged, and the others' are written at each start.
                files::write_json(&dir.settings(), settings)?;
                report.started.push(name.clone());
                Process::spawn(Role::Agent.daemon(&self.executable, &dir.settings(), &dir.log())?)?
            }
        };
        if let Err(waiting) = dir.check_mount() {
            report.warnings.push(format!("host {name} waits: {waiting}"));
            return Ok(None);
        }
        Ok(Some(Awaited { name, process, log: dir.log() }))
    }

    async fn await_ready(&self, watch: &mut Watch, agents: &[Awaited], old_lease: u64) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            watch.refresh().await?;
            let objects = watch.objects();
            let has_joined = |agent: &&Awaited| {
                objects
                    .hosts
                    .get(&agent.name)
                    .is_some_and(|host| host.ready && !host.unheard && host.pid == agent.process.pid())
            };
            if let Some(agent) = agents.iter().find(|agent| !has_joined(agent)) {
                agent.check(&format!("the agent of host {}", agent.name), deadline)?;
            } else if operator_is_ready(objects, agents, old_lease) {
                return Ok(());
            } else {
                let operator = objects.pods.get(OPERATOR_POD);
                let exit = operator.and_then(|pod| pod.status.last_exit.as_ref());
                let why = exit.map(|exit| format!("; it {}", exit.message)).unwrap_or_default();
                ensure!(Instant::now() < deadline, "the operator is not ready after a minute{why}");
            }
            sleep(POLL).await;
        }
    }
}

/// An operator that starts takes a new lease. One on another machine is not for `up` to wait for.
fn operator_is_ready(objects: &Objects, agents: &[Awaited], old_lease: u64) -> bool {
    let Some(pod) = objects.pods.get(OPERATOR_POD) else { return agents.is_empty() };
    let is_here = agents.iter().any(|agent| agent.name == pod.host);
    !is_here || (pod.status.pid.is_some() && objects.lease.number > old_lease)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(text: &str) -> UpOptions {
        UpOptions { hosts: Some(text.parse().unwrap()), ..Default::default() }
    }

    #[test]
    fn later_runs_add_hosts_and_never_drop_one() {
        let first = extend_setup(None, &hosts("a=2,b=1")).unwrap();
        assert_eq!(extend_setup(Some(&first), &UpOptions::default()).unwrap(), first);
        let second = extend_setup(Some(&first), &hosts("a=1,c=1")).unwrap();
        assert_eq!(second.hosts, "a=2,b=1,c=1".parse().unwrap());
    }

    #[test]
    fn a_layout_that_makes_no_sense_is_refused() {
        for wrong in ["", "a", "a=x", "a=1,a=2", "../a=1", "a=-1", "a=100000"] {
            assert!(wrong.parse::<Layout>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn listening_everywhere_needs_an_address_to_advertise() {
        let options = UpOptions { listen: Some("0.0.0.0:7400".parse().unwrap()), ..Default::default() };
        assert!(extend_setup(None, &options).unwrap_err().to_string().contains("--advertise"));
    }
}
