//! Keeps one controller, agent or gateway in step with the upgrade's record, and reports how far it is.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{
    Client, DaemonReport, DaemonState, RecordKey, Release, Request, RequestRecord, Uid, Upgrade, Watch,
};
use ebb_release::{Programs, own, own_file, replaced_path};
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::fallback;
use super::unit::Unit;
use crate::process::{CHOSEN_VARIABLE, Role};
use crate::runtime::off_thread;

const RETRY: Duration = Duration::from_millis(500);
/// A new program must go on for this long once it has heard from the orchestrator.
const PROBATION: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq)]
struct Heard {
    /// Which run of the orchestrator said so. Each needs its own report.
    boot: u64,
    record: Option<RequestRecord>,
}

/// Tells a [`Follower`] what its process's watch shows.
#[derive(Clone)]
pub(crate) struct News(watch::Sender<Option<Heard>>);

impl News {
    pub fn tell(&self, watch: &Watch) {
        let record =
            watch.objects().records.get(&RecordKey::Upgrade).filter(|it| it.upgrade().is_some()).cloned();
        let heard = Some(Heard { boot: watch.cursor().boot, record });
        self.0.send_if_modified(|known| std::mem::replace(known, heard) != *known);
    }
}

pub(crate) struct Follower {
    pub unit: Unit,
    news: watch::Receiver<Option<Heard>>,
    /// The latest whose programs are here.
    pub usable: watch::Sender<Option<Upgrade>>,
    /// For an attempt, why its program can't read the host's volumes.
    inspected: Option<(Uid, Option<String>)>,
}

/// A program that is to take this one's place.
pub(crate) struct Replacement {
    pub program: PathBuf,
    /// The upgrade in which it is on trial, if it is.
    trial_in: Option<Upgrade>,
}

impl Follower {
    pub fn new(unit: Unit) -> (Follower, News) {
        let ((teller, news), usable) = (watch::channel(None), watch::Sender::new(unit.programs().upgrade()));
        (Follower { unit, news, usable, inspected: None }, News(teller))
    }

    /// For a process that is always ready to be killed.
    pub async fn follow_in_place(&mut self, client: &Client) -> ! {
        if self.usable.borrow().is_none() {
            tokio::spawn(keep_program_once_replaced(self.unit.programs()));
        }
        loop {
            let next = self.next_program(client).await;
            let Unit { role, path, .. } = &self.unit;
            let error = match next.trial_in.as_ref().map(|_| fallback::start(&self.unit)).transpose() {
                Ok(watcher) => {
                    let error = role.command(&next.program, path).env(CHOSEN_VARIABLE, "1").exec();
                    watcher.iter().for_each(|watcher| _ = watcher.signal(Signal::KILL));
                    error.into()
                }
                Err(error) => error,
            };
            self.note_failure(next, error.context("could not start")).await;
        }
    }

    pub async fn note_failure(&self, failed: Replacement, error: anyhow::Error) {
        warn!("{} {error:#}", failed.program.display());
        if let Some(Err(unsaved)) = failed.trial_in.map(|it| self.unit.trial(&it).fail(format!("{error:#}")))
        {
            warn!("{unsaved:#}");
        }
        sleep(RETRY).await;
    }

    /// Returns once this process is to be replaced.
    pub async fn next_program(&mut self, client: &Client) -> Replacement {
        loop {
            let heard = self.news.wait_for(Option::is_some).await.map(|heard| heard.clone());
            let Ok(Some(Heard { record, .. })) = heard else { return std::future::pending().await };
            // The store may be an old copy.
            let programs = self.unit.programs();
            let noted = off_thread(move || Ok(programs.noted())).await.unwrap_or_default();
            let mut is_done = true;
            if let Some(record) = noted.into_iter().chain(record).max_by_key(|record| record.serial) {
                let state = match self.catch_up(client, &record).await {
                    Ok(Err(replacement)) => return replacement,
                    Ok(Ok(state)) => state,
                    Err(error) => DaemonState::Waiting(format!("{error:#}")),
                };
                is_done = !matches!(state, DaemonState::Waiting(_));
                is_done &= self.report(client, record.clone(), state).await.is_ok();
                is_done &= self.offer_programs(client, &record).await.is_ok();
            }
            let _ = timeout(if is_done { Duration::MAX } else { RETRY }, self.news.changed()).await;
        }
    }

    async fn catch_up(
        &mut self,
        client: &Client,
        record: &RequestRecord,
    ) -> Result<Result<DaemonState, Replacement>> {
        let upgrade = record.upgrade().context("the record is not of an upgrade")?;
        for release in upgrade.releases() {
            self.obtain(client, release).await?;
        }
        if let Some(why) = self.inspect_volumes(upgrade).await? {
            return Ok(Ok(DaemonState::Failed(why)));
        }
        // Before the sync below, since a cluster's members are to restart together.
        self.usable.send_replace(Some(upgrade.clone()));
        let (unit, note, copy) = (self.unit.clone(), record.clone(), upgrade.clone());
        let (wanted, trial) = off_thread(move || {
            unit.programs().note(&note)?;
            Ok((unit.wanted(&copy).clone(), unit.trial(&copy)))
        })
        .await?;

        // The report that follows ends the wait of `ebb upgrade --finalize`, so it can't be left to the next poll.
        ebb_protocol::format::commit(upgrade.format);

        let is_on_trial = wanted != *upgrade.settled();
        if wanted != *own() {
            info!("changing from ebb {} to {wanted}", own());
            let program = self.unit.programs().executable(&wanted)?;
            return Ok(Err(Replacement { program, trial_in: is_on_trial.then(|| upgrade.clone()) }));
        }
        let failure = trial.failure().filter(|_| !upgrade.stage.is_final());
        if is_on_trial && !trial.has_passed() {
            sleep(PROBATION).await;
            let is_ready = |row: &ebb_api::ControllerRow| row.ready && row.pid == Some(std::process::id());
            if self.unit.role == Role::Orchestrator && !client.controllers().await?.iter().any(is_ready) {
                return Ok(Ok(DaemonState::Waiting("it has yet to catch up with the others".into())));
            }
            off_thread(|| trial.pass()).await?;
        }
        Ok(Ok(failure.map_or(DaemonState::Ready, DaemonState::Failed)))
    }

    /// The running program is kept too, since its own file may be replaced at any time.
    async fn obtain(&self, client: &Client, release: &Release) -> Result<()> {
        let (programs, hash) = (self.unit.programs(), release.hash.clone());
        let turn_to_fetch = move || match programs.file(&hash) {
            Some(_) => Ok(None),
            None => Ok(Some(programs.take_turn("fetching")?).filter(|_| programs.file(&hash).is_none())),
        };
        let Some(_turn) = off_thread(turn_to_fetch).await? else { return Ok(()) };
        let program = match release == own() {
            true => tokio::fs::read(own_file()).await?,
            false => client.fetch_program(release).await?,
        };
        let (programs, release) = (self.unit.programs(), release.clone());
        off_thread(move || programs.add(&release, &program)).await
    }

    async fn offer_programs(&self, client: &Client, record: &RequestRecord) -> Result<()> {
        let upgrade = record.upgrade().filter(|_| self.unit.role == Role::Agent);
        for release in upgrade.into_iter().flat_map(Upgrade::releases) {
            if let Ok(program) = self.unit.programs().executable(release)
                && client.wants_program(release).await?
            {
                client.return_program(release, tokio::fs::read(program).await?).await?;
            }
        }
        Ok(())
    }

    /// Returns why the new program must not run on this host.
    async fn inspect_volumes(&mut self, upgrade: &Upgrade) -> Result<Option<String>> {
        if self.unit.role != Role::Agent || upgrade.to == *own() || upgrade.stage.is_undone() {
            return Ok(None);
        }
        if self.inspected.as_ref().is_none_or(|(attempt, _)| *attempt != upgrade.attempt) {
            let program = self.unit.programs().executable(&upgrade.to)?;
            let verdict = ebb_release::ask(&program, "inspect", &self.unit.host().0).await?;
            let explain = |why| format!("the new program can't read its volumes: {why}");
            self.inspected = Some((upgrade.attempt, verdict.err().map(explain)));
        }
        Ok(self.inspected.clone().and_then(|(_, why)| why))
    }

    async fn report(&self, client: &Client, record: RequestRecord, state: DaemonState) -> Result<()> {
        let (daemon, has_gateway) = (self.unit.daemon()?.0, self.unit.gateway_folder().exists());
        let report = DaemonReport { daemon, runs: own().clone(), record, state, has_gateway };
        Ok(client.request(Request::Daemon(report.into())).await.map(drop)?)
    }
}

/// No process would have the program any more after a reboot.
async fn keep_program_once_replaced(programs: Programs) {
    while replaced_path(own_file()).is_none() {
        sleep(RETRY).await;
    }
    if let Err(error) = off_thread(move || programs.keep_first(own_file())).await {
        warn!("{error:#}");
    }
}
