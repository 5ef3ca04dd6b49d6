//! `ebb up --foreground`: runs `ebb up` again whenever one of its processes ends.

use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ebb_host::process::{Found, Role};

use crate::Installation;

/// So that a process which crashes as it starts doesn't spin.
const PAUSE: Duration = Duration::from_secs(1);
/// For a process that ended before it could be watched.
const RUN_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Installation {
    /// Each `ebb up` is a process of its own, since after an upgrade or a rollback it becomes the home's current program.
    pub fn supervise(&self) -> Result<Infallible> {
        let mut up = Command::new(&self.executable);
        up.arg0("ebb").args(std::env::args_os().skip(1).filter(|it| it != "--foreground"));
        loop {
            self.keep_replaced_program([ebb_release::own_file().into()]);
            let status = up.status().with_context(|| format!("cannot run {}", self.executable.display()))?;
            if status.success() {
                up.stdout(Stdio::null());
            }
            let (due, mut running) = (Instant::now() + RUN_EVERY, self.processes()?);
            running.retain(|it| matches!(it.role, Role::Orchestrator | Role::Endpoint | Role::Agent));
            sleep(PAUSE);
            let has_ended = |it: &Found| it.process.ends_within(Duration::ZERO);
            while status.success() && Instant::now() < due && !running.iter().any(has_ended) {
                sleep(LOOK_EVERY);
            }
        }
    }
}
