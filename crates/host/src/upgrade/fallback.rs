//! The process of the old program that watches a controller or an agent try the new one, and starts it again if it fails.
//!
//! Those two change their program in place, so that whoever started them keeps the same pid.

use std::io::stdin;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{PidfdFlags, Signal, getpid, pidfd_open};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::unit::Unit;
use crate::host_dir::HELD_DOWN;
use crate::process::{self, Process, Role};
use crate::{Settings, files};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const WORKS_WITHIN: Duration = Duration::from_secs(10);
/// For systemd, which would rather start an agent itself.
const SUPERVISORS_TURN: Duration = Duration::from_secs(3);

/// Starts one that watches this process.
pub(super) fn start(unit: &Unit) -> Result<Process> {
    let mut command = Role::Fallback.daemon(ebb_release::own_file(), &unit.path, &unit.log())?;
    command.stdin(pidfd_open(getpid(), PidfdFlags::empty())?);
    Process::spawn(command)
}

pub(crate) async fn run(path: &Path) -> Result<()> {
    let unit = Unit::new(if path.is_dir() { Role::Orchestrator } else { Role::Agent }, path)?;
    let settings = (unit.role == Role::Agent).then(|| files::read_json::<Settings>(path)).transpose()?;
    if !sees_it_fail(&unit, settings.as_ref()).await? {
        return Ok(());
    }
    if settings.is_some_and(|it| it.url.is_some()) {
        sleep(SUPERVISORS_TURN).await;
    }
    // As `ebb up` and `ebb down` do.
    let _turn = files::lock(&unit.home.root().join("lock"))?;
    let is_running = !process::find(|role, at| role == unit.role && at == path)?.is_empty();
    if !is_running && !path.with_file_name(HELD_DOWN).exists() {
        warn!(
            "the new program has failed, so the {} starts with ebb {}",
            unit.role.name(),
            ebb_release::own()
        );
        Process::spawn(unit.role.daemon(ebb_release::own_file(), path, &unit.log())?)?;
    }
    Ok(())
}

/// Watches until the program has passed its trial and the upgrade has come to rest.
async fn sees_it_fail(unit: &Unit, settings: Option<&Settings>) -> Result<bool> {
    let watched = Process::parent(stdin().as_fd().try_clone_to_owned()?);
    let client = settings.map(|it| it.client(&unit.path)).transpose()?;
    let (mut waited, mut failures) = (Duration::ZERO, None);
    loop {
        let has_ended = timeout(LOOK_EVERY, watched.ended()).await.is_ok();
        let Some(upgrade) = unit.programs().upgrade() else { return Ok(false) };
        let trial = unit.trial(&upgrade);
        let is_counted = *failures.get_or_insert(trial.failures) != trial.failures;
        if trial.has_passed() {
            if has_ended || upgrade.stage.is_at_rest() {
                return Ok(false);
            }
            waited = Duration::ZERO;
        } else if has_ended {
            let why = match files::last_line(&unit.log()).filter(|_| waited < WORKS_WITHIN) {
                Some(line) => format!("ended with: {line}"),
                None => format!("didn't work within {WORKS_WITHIN:?}"),
            };
            if !is_counted && let Err(error) = trial.fail(why) {
                warn!("{error:#}");
            }
            return Ok(true);
        } else if waited >= WORKS_WITHIN {
            // It was told to go back before it had passed.
            if watched.program_hash().is_ok_and(|hash| hash == ebb_release::own().hash) {
                return Ok(false);
            }
            watched.signal(Signal::KILL)?;
        } else if let Some(client) = &client {
            // An agent can't show that it works while the orchestrator is away.
            let is_answered = timeout(WORKS_WITHIN, client.ping()).await.is_ok_and(|it| it.is_ok());
            waited += if is_answered { LOOK_EVERY } else { Duration::ZERO };
        } else {
            waited += LOOK_EVERY;
        }
    }
}
