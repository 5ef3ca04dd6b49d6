//! How a new program has fared in one role on this machine.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use ebb_api::{Kills, Uid, Upgrade};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};

use super::unit::Unit;
use crate::files;
use crate::format::FORMAT;
use crate::process::{self, Role};

/// Anybody may kill a process once or twice.
const MOST_FAILURES: u32 = 3;

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Trial {
    #[serde(skip)]
    file: PathBuf,
    format: u32,
    attempt: Uid,
    /// It has worked, and not failed since.
    has_passed: bool,
    pub failures: u32,
    last_failure: String,
    /// When the latest process passed or started, and the kills in a row before that.
    #[serde(default)]
    run: Option<(SystemTime, Option<Kills>)>,
}

impl Trial {
    pub fn read(file: PathBuf, attempt: Uid) -> Trial {
        let found = files::read_json(&file).ok().filter(|it: &Trial| it.attempt == attempt);
        let trial = Trial { file, format: FORMAT, attempt, ..found.unwrap_or_default() };
        // Until it has passed, its predecessor counts its failures.
        let has_aborted = trial.has_passed && trial.abort_file().metadata().is_ok_and(|it| it.len() > 0);
        if has_aborted { trial.with_failure("aborted".into()) } else { trial }
    }

    /// Gets a byte when the process aborts, which is all that a signal handler can safely do.
    fn abort_file(&self) -> PathBuf {
        self.file.with_file_name("aborted")
    }

    fn open_abort_file(&self) -> std::io::Result<File> {
        File::options().append(true).create(true).mode(0o600).open(self.abort_file())
    }

    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    /// Why the program has been given up, if it has.
    pub fn failure(&self) -> Option<String> {
        (self.failures >= MOST_FAILURES)
            .then(|| format!("it fell back, since the new program {}", self.last_failure))
    }

    pub fn pass(self) -> Result<()> {
        self.open_abort_file()?.set_len(0)?;
        Trial { has_passed: true, run: Some((SystemTime::now(), None)), ..self }.save()
    }

    fn give_up_for_kills(self) -> Result<()> {
        Trial { failures: MOST_FAILURES, ..self }.fail("keeps being killed, as for lack of memory".into())
    }

    pub fn fail(self, last_failure: String) -> Result<()> {
        self.with_failure(last_failure).save()
    }

    fn with_failure(self, last_failure: String) -> Trial {
        Trial { has_passed: false, failures: self.failures + 1, last_failure, ..self }
    }

    fn save(&self) -> Result<()> {
        files::save_json(&self.file, self)
    }
}

static THIS_PROCESS: OnceLock<Unit> = OnceLock::new();

fn is_on_trial(upgrade: &Upgrade) -> bool {
    upgrade.to == *ebb_release::own() && !upgrade.stage.is_final()
}

/// A stack overflow and a failed allocation abort with no panic.
pub(super) fn count_crashes_of(unit: Unit, upgrade: &Upgrade) -> Result<()> {
    let trial = THIS_PROCESS.get_or_init(|| unit).trial(upgrade);
    // A full disk is no reason not to start.
    if is_on_trial(upgrade)
        && let Ok(file) = trial.open_abort_file()
    {
        signal_hook::low_level::pipe::register(SIGABRT, file)?;
        signal_hook::flag::register_conditional_default(SIGABRT, Arc::new(true.into()))?;
        for signal in [SIGBUS, SIGFPE, SIGILL, SIGSEGV] {
            // SAFETY: `abort` may be called in a handler, and never returns to the faulty instruction.
            #[allow(unsafe_code)]
            unsafe { signal_hook_registry::register_signal_unchecked(signal, || std::process::abort()) }?;
        }
    }
    Ok(())
}

/// For whoever restarts a process, which can't count a kill by itself. Returns the kills in a row that this end makes.
pub(crate) fn note_end(
    role: Role,
    path: &Path,
    earlier: Option<Kills>,
    life: Duration,
) -> Result<Option<Kills>> {
    let unit = Unit::new(role, path)?;
    let upgrade = unit.programs().upgrade().filter(|it| !it.stage.is_final() && *unit.wanted(it) == it.to);
    let Some(trial) = upgrade.map(|it| unit.trial(&it)).filter(Trial::has_passed) else { return Ok(None) };
    let kills = Kills::after(earlier, life);
    if kills.is_some_and(are_too_many) {
        trial.give_up_for_kills()?;
    }
    Ok(kills)
}

/// Nothing of Ebb's sees an agent or a controller end, so the next one counts that.
pub(super) fn note_start(unit: &Unit, upgrade: &Upgrade) -> Result<()> {
    let trial = unit.trial(upgrade);
    if !matches!(unit.role, Role::Agent | Role::Orchestrator) || !is_on_trial(upgrade) || !trial.has_passed {
        return Ok(());
    }
    let running = process::find(|_, path| path == unit.path)?;
    let runs = |role| running.iter().any(|it| it.role == role);
    if runs(unit.role) {
        return Ok(());
    }
    // A reboot and `ebb down` end the gateway too. An upgrade that is under way outlasts any kills.
    let counts = (runs(Role::Gateway) || runs(Role::Endpoint)) && upgrade.stage.is_at_rest();
    let last = trial.run.filter(|_| counts);
    match last.and_then(|(began, earlier)| Kills::after(earlier, began.elapsed().ok()?)) {
        Some(kills) if are_too_many(kills) => trial.give_up_for_kills(),
        kills => Trial { run: Some((SystemTime::now(), kills)), ..trial }.save(),
    }
}

/// The first may have been of the old program.
fn are_too_many(kills: Kills) -> bool {
    kills.count > Kills::SUSPICIOUS
}

/// For the panic hook. Only a parent could otherwise tell a late crash from a kill.
pub fn note_panic(message: &str) {
    if let Some(unit) = THIS_PROCESS.get()
        && let Some(upgrade) = unit.programs().upgrade().filter(is_on_trial)
    {
        let _ = unit.trial(&upgrade).fail(format!("panicked: {}", message.replace(char::is_control, " ")));
    }
}

#[cfg(test)]
ebb_pins::pin! { json: Trial; }
