//! Starts and stops a home's processes on this machine: `ebb up`, `ebb down`, `ebb agent` and `ebb connect`.
//!
//! An [`Installation`] starts the controllers, the agents and the endpoint, and the agents start the rest. It keeps no
//! list of them. It finds them by their command lines, so every command may be repeated after any crash.

mod awaited;
mod connect;
mod controllers;
mod conversion;
mod copies;
mod join;
mod kubectl;
mod options;
mod recovery;
mod supervise;
mod up;

use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitCode, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use ebb_api::Home;
use ebb_host::host_dir::{HostDir, children};
use ebb_host::memory::Memory;
use ebb_host::process::{self, Found, Role};
use ebb_host::{files, limits};
use ebb_release::{hash_of_file, replaced_path};
use rustix::process::{Signal, geteuid};

pub use self::connect::ConnectOptions;
pub use self::join::JoinOptions;
pub use self::kubectl::run_tunnel;
pub use options::{UpOptions, UpReport};

/// What a reaper is told, if it is to remove the home too.
const REMOVE_HOME: &[u8] = b"remove";

#[derive(Clone, Debug)]
pub struct Installation {
    home: Home,
    executable: PathBuf,
}

impl Installation {
    /// `executable` is the `ebb` that its processes are to run. Nothing is created yet.
    pub fn new(home: &Home, executable: impl Into<PathBuf>) -> Result<Installation> {
        Ok(Installation { home: Home::new(resolve(home.root()))?, executable: executable.into() })
    }

    pub fn current(home: &Home) -> Result<Installation> {
        Installation::new(home, std::env::current_exe().context("cannot find this program's own file")?)
    }

    /// Once a home has had an upgrade, its files are for the programs of that upgrade to write. If this is neither, it
    /// becomes the settled one, with the same arguments. Before then it becomes the one whose file it has replaced, if any.
    /// A command that `converts` leaves an earlier release behind instead.
    pub fn defer_to_its_own_program(&self, converts: bool) -> Result<()> {
        if converts && !self.has_reached_this_release() {
            return Ok(());
        }
        self.set_aside_an_earlier_upgrade()?;
        let (programs, own) = (ebb_release::Programs::of(&self.home), ebb_release::own);
        let (program, name) = match programs.upgrade() {
            Some(upgrade) if upgrade.releases().any(|release| release == own()) => return Ok(()),
            Some(upgrade) => {
                (programs.executable(upgrade.settled()).ok(), format!("ebb {}", upgrade.settled()))
            }
            None => (self.first_program()?, "the program that it was started with".into()),
        };
        let Some(program) = program else { return Ok(()) };
        eprintln!("this home runs {name}, not {}; `ebb upgrade` changes that", own());
        let error = std::process::Command::new(&program).arg0("ebb").args(std::env::args_os().skip(1)).exec();
        Err(error).with_context(|| format!("cannot run {}", program.display()))
    }

    /// The program that the home ran when this one's file took its place, if that is another.
    fn first_program(&self) -> Result<Option<PathBuf>> {
        let running = self.processes()?.into_iter().map(|it| it.process.program());
        self.keep_replaced_program(running);
        let is_another = |it: &PathBuf| hash_of_file(it).is_ok_and(|hash| hash != ebb_release::own().hash);
        Ok(ebb_release::Programs::of(&self.home).first().filter(is_another))
    }

    /// A full disk is no reason not to start.
    fn keep_replaced_program(&self, running: impl IntoIterator<Item = PathBuf>) {
        let is_replaced = |it: &PathBuf| replaced_path(it).is_some_and(|path| path == self.executable);
        if let Some(program) = running.into_iter().find(is_replaced)
            && let Err(error) = ebb_release::Programs::of(&self.home).keep_first(&program)
        {
            eprintln!("warning: {error:#}");
        }
    }

    pub fn home(&self) -> &Home {
        &self.home
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostDir> + use<> {
        children(&self.home.hosts_dir()).map(HostDir)
    }

    /// All of this home's processes but its reaper.
    pub fn processes(&self) -> Result<Vec<Found>> {
        limits::raise();
        let hosts = self.home.hosts_dir();
        let is_of_this_home = |role, path: &Path| match role {
            Role::Orchestrator | Role::Fallback if path.parent() == Some(&self.home.controllers_dir()) => {
                true
            }
            Role::Orchestrator | Role::Endpoint | Role::Tunnel => path == self.home.root(),
            Role::Agent | Role::Gateway | Role::Operator | Role::Member => path.starts_with(&hosts),
            Role::Fallback => path == self.home.root() || path.starts_with(&hosts),
            Role::Reaper => false,
        };
        // Acting as another user, even root, would miss the processes and leave files that their owner can't write.
        let owner = match hosts.metadata() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => self.home.root().metadata(),
            folder => folder,
        };
        if let Some(owner) =
            owner.ok().map(|folder| folder.uid()).filter(|owner| *owner != geteuid().as_raw())
            && !process::find_run_by(owner, is_of_this_home)?.is_empty()
        {
            let home = self.home.root().display();
            bail!(
                "{home} is run by another user; give the command as that user: `sudo -u '#{owner}' ebb --home {home} ...`"
            );
        }
        process::find(is_of_this_home)
    }

    /// Makes `up` and `down` take turns.
    fn take_turn(&self) -> Result<std::fs::File> {
        files::lock(&self.home.root().join("lock"))
    }

    /// Lets the gateways answer what they have started, while the members still run and nothing can start others.
    fn stop_gateways(&self) -> Result<usize> {
        let is_gateway = |found: &Found| matches!(found.role, Role::Endpoint | Role::Gateway);
        let is_unneeded = |found: &Found| !is_gateway(found) && found.role != Role::Member;
        let killed = process::kill_all(|| Ok(self.processes()?.into_iter().filter(is_unneeded).collect()))?;
        let mut gateways = self.processes()?;
        gateways.retain(|found| is_gateway(found) && !found.process.is_frozen());
        gateways.iter().try_for_each(|found| found.process.signal(Signal::TERM))?;
        let deadline = Instant::now() + ebb_host::gateway::STOPS_WITHIN;
        gateways
            .retain(|found| found.process.ends_within(deadline.saturating_duration_since(Instant::now())));
        Ok(killed + gateways.len())
    }

    /// Ends every process of this home, and returns how many there were. A member is always ready to be killed.
    pub fn down(&self) -> Result<usize> {
        // A home that is gone or full must still be stopped.
        let _turn = self.take_turn();
        let killed = self.stop_gateways()? + process::kill_all(|| self.processes())?;
        let _ = std::fs::remove_file(self.home.orchestrator_pid());
        let _ = ebb_release::Programs::of(&self.home).forget_first();
        if killed > 0 {
            self.renew_stamp(false);
        }
        Memory::of_this_user().sweep();
        Ok(killed)
    }

    /// Starts a process that stops this home, and with `remove_home` deletes it, once the reaper is dropped
    /// or the caller ends in any way.
    pub fn reaper(&self, remove_home: bool) -> Result<Reaper> {
        let mut command = Role::Reaper.daemon(&self.executable, self.home.root(), Path::new("/dev/null"))?;
        let mut child = command.stdin(Stdio::piped()).spawn().map_err(limits::explain)?;
        if remove_home && let Some(pipe) = &mut child.stdin {
            pipe.write_all(REMOVE_HOME).context("cannot reach the reaper")?;
        }
        Ok(Reaper(child))
    }
}

/// Processes are found by their paths, so a home must have one spelling, whether or not it exists yet.
fn resolve(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => resolve(parent).join(name),
        _ => path.into(),
    })
}

/// Dropping it waits until the home has been stopped.
#[must_use = "dropping a reaper stops the home"]
pub struct Reaper(Child);

impl Drop for Reaper {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

/// `ebb internal reaper HOME`.
pub fn run_reaper(home: &Path) -> ExitCode {
    ebb_host::serve(async { reap(home) })
}

/// The reaper's standard input ends when its owner does.
fn reap(home: &Path) -> Result<()> {
    let installation = Installation::current(&Home::new(home)?)?;
    let mut orders = Vec::new();
    let _ = std::io::stdin().take(64).read_to_end(&mut orders);
    installation.down()?;
    if orders == REMOVE_HOME {
        Memory::of_this_user().forget(installation.home.root());
        files::remove_dir(installation.home.root())?;
        Memory::of_this_user().sweep();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_has_one_spelling_even_before_it_exists() {
        let scratch = tempfile::tempdir().unwrap();
        let real = scratch.path().canonicalize().unwrap();
        std::os::unix::fs::symlink(&real, real.join("link")).unwrap();
        assert_eq!(resolve(&real.join("link/./new/home")), real.join("new/home"));
    }
}
