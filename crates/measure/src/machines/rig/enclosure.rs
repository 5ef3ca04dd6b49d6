//! Runs this program again in namespaces of its own, so that it meets no other run and leaves nothing behind.
//!
//! When the first process of a PID namespace ends, the kernel kills all the others. Their mounts, loop devices and links
//! go with them, however the run ended. Only the empty cgroups stay, and those are removed here.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb::lab::until_interrupted;
use tokio::process::Command;

use crate::volumes::files;

const CONTROLLERS: [&str; 4] = ["blkio", "cpu", "cpuacct", "memory"];
const PREFIX: &str = "ebb-rig-";
/// The inner run's home. It is on a file system that only that run sees.
pub const HOME: &str = "/run/control";
/// A killed process first waits for its capped disk.
const LONGEST_END: Duration = Duration::from_secs(30);
/// A run locks its cgroups well within this time of making them.
const SURELY_LOCKED: Duration = Duration::from_secs(60);

/// Fails if the inner run does, which has then said why.
pub async fn run_enclosed() -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "the rig needs root");
    let name = format!("{PREFIX}{:08x}", rand::random::<u32>());
    // Two controllers may share one hierarchy.
    let paths: BTreeSet<_> = CONTROLLERS.iter().map(|it| cgroup(it, &name)).collect::<Result<_>>()?;
    let _groups = paths.into_iter().map(Group::make).collect::<Result<Vec<_>>>()?;
    let mut command = Command::new("setpriv");
    command.args("--pdeathsig KILL unshare --net --mount --pid --mount-proc --kill-child".split(' '));
    // The shell stays as the first process, since that must reap orphans.
    command.args(["sh", "-c", r#""$@"; exit"#, "-"]).arg(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).args(["--inside", &name]).env("EBB_HOME", HOME);
    let status = until_interrupted(async { Ok(command.kill_on_drop(true).status().await?) }).await?;
    ensure!(status.success(), "the run did not count");
    Ok(())
}

/// The folder of the cgroup with this name under this process's own.
pub fn cgroup(controller: &str, name: &str) -> Result<PathBuf> {
    let own = procfs::process::Process::myself()?.cgroups()?;
    let own = own.into_iter().find(|group| group.controllers.iter().any(|it| it == controller));
    let own = own.with_context(|| format!("the rig needs the {controller} controller of cgroups v1"))?;
    Ok(Path::new("/sys/fs/cgroup")
        .join(controller)
        .canonicalize()?
        .join(own.pathname.trim_start_matches('/'))
        .join(name))
}

/// It is locked while its run lasts, so that a later run can tell those that a `kill -9` left.
struct Group {
    path: PathBuf,
    _lock: File,
}

impl Group {
    fn make(path: PathBuf) -> Result<Group> {
        let others = files(path.parent().expect("it is under another"));
        for other in others.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)) {
            if is_abandoned(&other.path()).unwrap_or(false) {
                remove(&other.path());
            }
        }
        fs::create_dir(&path).with_context(|| format!("cannot make the cgroup {}", path.display()))?;
        let lock = File::open(&path)?;
        lock.lock()?;
        Ok(Group { path, _lock: lock })
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let began = Instant::now();
        while !remove(&self.path) && began.elapsed() < LONGEST_END {
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

fn is_abandoned(group: &Path) -> Result<bool> {
    Ok(group.metadata()?.modified()?.elapsed()? > SURELY_LOCKED && File::open(group)?.try_lock().is_ok())
}

/// With the cgroups under it. It fails while a process is in any of them.
fn remove(group: &Path) -> bool {
    files(group).map(|it| it.path()).filter(|path| path.is_dir()).for_each(|inner| _ = remove(&inner));
    fs::remove_dir(group).is_ok()
}
