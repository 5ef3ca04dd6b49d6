//! A machine's part in an upgrade.
//!
//! The home notes the latest upgrade once it has the programs. Whatever program a controller, an agent or a gateway is
//! started with, it first becomes the one that the note names. It then follows the orchestrator (`follower`), and
//! changes its program by itself.
//!
//! A new program is on `trial` until it has worked on this machine. The old one begins each trial, and something of it
//! stays to watch: a gateway's predecessor, or else a `fallback` process. So a machine that restarts in mid-trial starts
//! with the old program.

mod fallback;
mod follower;
mod trial;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb_api::{Client, ControllerPlace, Daemon, Filter, Home, Release, Upgrade};
use ebb_protocol::format;
use ebb_release::Programs;
use tokio::time::sleep;

pub(crate) use self::fallback::run as run_fallback;
pub(crate) use self::follower::{Follower, News};
use self::trial::Trial;
pub use self::trial::note_panic;
use crate::host_dir::HostDir;
use crate::process::{CHOSEN_VARIABLE, Role};
use crate::{Settings, files, gateway};

const COMMIT_POLL: Duration = Duration::from_millis(500);
const RECONNECT: Duration = Duration::from_millis(250);

/// The process that plays a role at a path, whichever program it runs.
#[derive(Clone)]
pub(crate) struct Unit {
    pub role: Role,
    pub path: PathBuf,
    home: Home,
}

impl Unit {
    pub fn new(role: Role, path: &Path) -> Result<Unit> {
        let depth = match role {
            Role::Member | Role::Operator => 5,
            Role::Agent | Role::Gateway => 3,
            _ => 0,
        };
        let home = Home::new(path.ancestors().nth(depth).context("its file is not inside a home")?)?;
        Ok(Unit { role, path: path.into(), home })
    }

    pub fn programs(&self) -> Programs {
        Programs::of(&self.home)
    }

    /// With its zone, if it has one.
    fn daemon(&self) -> Result<(Daemon, String)> {
        if let Role::Agent | Role::Gateway = self.role {
            let Settings { name, zone, .. } = files::read_json(&self.path)?;
            return Ok((
                if self.role == Role::Agent { Daemon::Agent(name) } else { Daemon::Gateway(name) },
                zone,
            ));
        }
        let listen = std::fs::read_to_string(self.home.address_file())?.trim().parse()?;
        let address = ControllerPlace::in_home(&self.home, listen).address;
        let daemon = if self.role == Role::Endpoint { Daemon::Endpoint } else { Daemon::Controller };
        Ok((daemon(address), String::new()))
    }

    pub fn log(&self) -> PathBuf {
        match self.role {
            Role::Orchestrator => self.home.orchestrator_log(),
            Role::Agent => self.host().log(),
            _ => self.gateway_folder().join("log"),
        }
    }

    fn host(&self) -> HostDir {
        HostDir(self.path.parent().unwrap_or(&self.path).into())
    }

    fn gateway_folder(&self) -> PathBuf {
        match self.role {
            Role::Agent | Role::Gateway => gateway::folder_beside(&self.path),
            _ => gateway::endpoint_folder(&self.home),
        }
    }

    fn trial(&self, upgrade: &Upgrade) -> Trial {
        Trial::read(self.log().with_file_name("trial.json"), upgrade.attempt)
    }

    /// What it is to run, though perhaps only after a trial.
    fn wanted<'a>(&self, upgrade: &'a Upgrade) -> &'a Release {
        let has_moved = || self.daemon().is_ok_and(|(daemon, zone)| upgrade.has_moved(&daemon, &zone));
        upgrade.release(upgrade.stage.is_final() || has_moved() && self.trial(upgrade).failure().is_none())
    }
}

/// Due before a process touches anything. It may become another program, and fails if it can't write the home's format.
pub fn enter(role: Role, path: &Path) -> Result<()> {
    let Ok(unit) = Unit::new(role, path) else { return Ok(()) };
    let (programs, build) = (unit.programs(), format::build());
    if let Some(upgrade) = programs.upgrade() {
        if !matches!(role, Role::Member | Role::Operator) {
            become_the_noted_program(&unit, &upgrade)?;
        }
        ensure!(
            build.formats.contains(&upgrade.format),
            "this is ebb {}, which can't write the format of {}; start it with ebb {}",
            build.version,
            unit.home.root().display(),
            upgrade.settled()
        );
        format::commit(upgrade.format);
    }
    let await_finalizing = move || {
        while format::committed() < *build.formats.end() {
            std::thread::sleep(COMMIT_POLL);
            programs.upgrade().iter().for_each(|it| format::commit(it.format.min(*build.formats.end())));
        }
    };
    if format::committed() < *build.formats.end() {
        std::thread::Builder::new().name("format".into()).spawn(await_finalizing)?;
    }
    Ok(())
}

fn become_the_noted_program(unit: &Unit, upgrade: &Upgrade) -> Result<()> {
    let trial = unit.trial(upgrade);
    let release = if trial.has_passed() { unit.wanted(upgrade) } else { upgrade.settled() };
    // One that is missing or damaged is fetched again.
    if release != ebb_release::own()
        && std::env::var_os(CHOSEN_VARIABLE).is_none()
        && let Ok(program) = unit.programs().executable(release)
    {
        let error = unit.role.command(&program, &unit.path).exec();
        return Err(error).with_context(|| format!("cannot run {}", program.display()));
    }
    trial::count_crashes_of(unit.clone(), upgrade)
}

/// A controller follows upgrades through the API, as any machine does, on a thread of its own.
pub fn follow_as_controller(home: &Path) -> Result<()> {
    let unit = Unit::new(Role::Orchestrator, home)?;
    let follow = async move {
        // A new installation has no identity yet.
        let client = loop {
            sleep(RECONNECT).await;
            if let Ok(client) = Client::for_home(&unit.home)
                && client.keyring().is_some()
            {
                break client;
            }
        };
        let (mut watch, (mut follower, news)) = (client.watch(Filter::Upgrade), Follower::new(unit));
        let listen = async {
            loop {
                match watch.next().await {
                    Ok(_) => news.tell(&watch),
                    Err(_) => sleep(RECONNECT).await,
                }
            }
        };
        tokio::join!(listen, follower.follow_in_place(&client)).0
    };
    std::thread::Builder::new().name("upgrade".into()).spawn(|| crate::block_on::<()>(follow))?;
    Ok(())
}
