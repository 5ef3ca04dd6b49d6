//! Waiting for a process that `ebb up` has started.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ebb_host::files;
use ebb_host::process::{Found, Process, Role};

pub(super) const PATIENCE: Duration = Duration::from_secs(60);
pub(super) const POLL: Duration = Duration::from_millis(4);

/// A process that `up` waits for.
pub(super) struct Awaited {
    pub name: String,
    pub process: Process,
    pub log: PathBuf,
}

impl Awaited {
    pub fn check(&self, what: &str, deadline: Instant) -> Result<()> {
        let trouble = match self.process.ends_within(Duration::ZERO) {
            true => "stopped",
            false if Instant::now() > deadline => "is not ready after a minute",
            false => return Ok(()),
        };
        bail!("{what} {trouble}{}", last_words(&self.log));
    }
}

fn last_words(log: &Path) -> String {
    files::last_line(log).map(|line| format!("; {} ends with: {line}", log.display())).unwrap_or_default()
}

pub(super) fn take(running: &mut Vec<Found>, role: Role, path: &Path) -> Option<Process> {
    let index = running.iter().position(|found| found.role == role && found.path == path)?;
    Some(running.swap_remove(index).process)
}
