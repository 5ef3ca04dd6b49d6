//! One of a machine's own processes, which changes its program in an upgrade.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{ControllerPlace, Daemon, Home, Release, Upgrade};
use ebb_protocol::format::Format;
use ebb_release::Programs;
use ebb_tls::Identity;

use super::trial::Trial;
use crate::gateway::folder::{endpoint_folder, folder_beside};
use crate::host_dir::HostDir;
use crate::process::Role;
use crate::{Settings, files};

pub(super) const COMMIT_POLL: Duration = Duration::from_millis(500);
pub(super) const RECONNECT: Duration = Duration::from_millis(250);

/// The process that plays a role at a path, whichever program it runs.
#[derive(Clone)]
pub(crate) struct Unit {
    pub role: Role,
    pub path: PathBuf,
    pub home: Home,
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

    /// The format with which the installation began, or 0 until this machine has an identity.
    pub(super) fn first_format(&self) -> Format {
        let mut folders = self.path.ancestors().take_while(|it| it.starts_with(self.home.root()));
        folders.find_map(|it| Identity::read(it).ok()).map_or(0, |it| it.certificates.first_format)
    }

    /// This process's name in an upgrade, and its zone if it has one.
    pub(super) fn daemon(&self) -> Result<(Daemon, String)> {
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

    pub(super) fn host(&self) -> HostDir {
        HostDir(self.path.parent().unwrap_or(&self.path).into())
    }

    pub(super) fn gateway_folder(&self) -> PathBuf {
        match self.role {
            Role::Agent | Role::Gateway => folder_beside(&self.path),
            _ => endpoint_folder(&self.home),
        }
    }

    pub(super) fn trial(&self, upgrade: &Upgrade) -> Trial {
        Trial::read(self.log().with_file_name("trial.json"), upgrade.attempt)
    }

    /// What it is to run, though perhaps only after a trial.
    pub(super) fn wanted<'a>(&self, upgrade: &'a Upgrade) -> &'a Release {
        let has_moved = || self.daemon().is_ok_and(|(daemon, zone)| upgrade.has_moved(&daemon, &zone));
        upgrade.release(upgrade.stage.is_final() || has_moved() && self.trial(upgrade).failure().is_none())
    }
}
