//! `ebb chaos`: faults for this home's own processes and volumes, on this machine.
//!
//! Everything is found from the home's folders, so it works while the orchestrator is down.

mod disk;
mod partition;
mod slow;
mod target;

use std::fs;

use anyhow::{Context, Result};
use ebb_api::{Config, Size, words};
use ebb_host::host_dir::HELD_DOWN;
use ebb_host::{files, process};
use ebb_install::{Installation, UpOptions};
use ebb_protocol::LogLevel;
use rustix::process::Signal;

pub use self::disk::FileKind;
use self::disk::restart_with;
pub use self::slow::Slowdown;
pub use self::target::Targets;
use self::target::{Member, Selection};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Fault {
    /// Crash processes once. Agents restart pods and the endpoint; `ebb up` restarts the rest
    Kill(Targets),
    /// Stop processes where they are, with their connections open
    Freeze(Targets),
    /// Let frozen processes go on
    Thaw(Targets),
    /// Kill members, hosts or zones, and keep them down until `revive` or `heal`
    Down(Targets),
    /// Start members, hosts or zones that were held down
    Revive(Targets),
    /// Cut members or the operator off from the rest of their cluster
    ///
    /// Clients and agents still get through. Cutting off `operator` cuts off the orchestrator too.
    Partition {
        #[command(flatten)]
        targets: Targets,
        /// Cut them off from these members, hosts or zones only
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        from: Vec<String>,
        /// Hold back only what the targets send
        #[arg(long)]
        one_way: bool,
    },
    /// Make members' disks or links slow
    ///
    /// This affects only replication, and not copies or the coordinators. --loss is much harsher than the same share
    /// of real loss, so try a fraction such as 0.1.
    Slow {
        #[command(flatten)]
        targets: Targets,
        #[command(flatten)]
        slowdown: Slowdown,
    },
    /// End every partition and slowdown, thaw every process, and revive whatever is held down
    Heal,
    /// Copy members' volumes aside, as they are at one instant
    Snapshot(Targets),
    /// Restart members on the copies that `snapshot` made, as if their disks' blocks had been rolled back
    Restore {
        #[command(flatten)]
        targets: Targets,
        /// Put them back as a backup of files instead, which their stamps give away
        #[arg(long)]
        files: bool,
    },
    /// Restart members on empty disks
    Wipe(Targets),
    /// Flip one bit in each member's files, under its running process
    FlipBit {
        #[command(flatten)]
        targets: Targets,
        #[arg(long = "in", value_enum, default_value_t)]
        kind: FileKind,
    },
    /// Restart members without their high-water marks, as a reboot of the machine would
    DropMarks(Targets),
    /// Restart members with a configuration that is not in their spec
    Drift {
        #[command(flatten)]
        targets: Targets,
        /// By default the log level is changed instead
        #[arg(long, value_name = "SIZE")]
        cache_size: Option<Size>,
    },
}

/// Returns what it did, in a line or a few. Blocks, so it must not be called from async code.
pub fn inject(installation: &Installation, fault: &Fault) -> Result<String> {
    let select = |targets: &Targets| Selection::of(installation, targets);
    match fault {
        Fault::Kill(targets) => Ok(format!("killed {}", processes(kill(&select(targets)?)?))),
        Fault::Freeze(targets) => {
            let found = select(targets)?.processes()?;
            process::freeze(&found).map(|()| format!("froze {}", processes(found.len())))
        }
        Fault::Thaw(targets) => Ok(format!("thawed {}", processes(signal(&select(targets)?, Signal::CONT)?))),
        Fault::Down(targets) => hold_down(&select(targets)?),
        Fault::Revive(targets) => revive(&select(targets)?).map(|held| format!("revived {held}")),
        Fault::Partition { targets, from, one_way } => {
            let other = Targets { names: from.clone(), ..Default::default() };
            let other = if from.is_empty() { None } else { Some(select(&other)?) };
            partition::cut(&select(targets)?, other.as_ref(), *one_way)
        }
        Fault::Slow { targets, slowdown } => slow::slow_down(&select(targets)?, slowdown),
        Fault::Heal => heal(&Selection::everything(installation)),
        Fault::Snapshot(targets) => each(&select(targets)?, disk::snapshot),
        Fault::Restore { targets, files } => disk::restore(&select(targets)?, *files),
        Fault::Wipe(targets) => restart_with(&select(targets)?, "an empty disk", disk::wipe),
        Fault::FlipBit { targets, kind } => each(&select(targets)?, |member| disk::flip_bit(member, *kind)),
        Fault::DropMarks(targets) => restart_with(&select(targets)?, "no marks", disk::drop_high_water),
        Fault::Drift { targets, cache_size } => {
            restart_with(&select(targets)?, "another config", |member| drift(member, *cache_size))
        }
    }
}

fn processes(count: usize) -> String {
    words::count(count, "process")
}

fn signal(selection: &Selection, signal: Signal) -> Result<usize> {
    let found = selection.processes()?;
    found.iter().try_for_each(|found| found.process.signal(signal))?;
    Ok(found.len())
}

/// All are frozen first, so that none sees another die.
fn kill(selection: &Selection) -> Result<usize> {
    let found = selection.processes()?;
    for signal in [Signal::STOP, Signal::KILL] {
        found.iter().try_for_each(|found| found.process.signal(signal))?;
    }
    process::await_ends(&found)?;
    Ok(found.len())
}

fn hold_down(selection: &Selection) -> Result<String> {
    let folders = selection.holdable()?;
    for folder in &folders {
        fs::write(folder.join(HELD_DOWN), "")
            .with_context(|| format!("cannot write in {}", folder.display()))?;
    }
    let killed = kill(selection)? + process::kill_all(|| selection.processes())?;
    Ok(format!(
        "killed {}; the targets stay down until `ebb chaos revive` or `ebb chaos heal`",
        processes(killed)
    ))
}

fn revive(selection: &Selection) -> Result<String> {
    let lift = |folder: &std::path::Path| fs::remove_file(folder.join(HELD_DOWN)).is_ok();
    let pods = selection.pods.iter().filter(|pod| lift(&pod.0)).count();
    let hosts = selection.hosts.iter().filter(|host| lift(&host.0)).count();
    // A host that joined from this machine is started again by whoever ran `ebb agent`.
    if hosts > 0 && ebb_host::Setup::read(selection.installation.home())?.is_some() {
        selection.installation.up(&UpOptions::default())?;
    }
    Ok(format!("{} and {}", words::count(hosts, "host"), words::count(pods, "pod")))
}

fn heal(everything: &Selection) -> Result<String> {
    let cuts = partition::heal(everything.installation)?;
    let frozen = everything.processes()?.iter().filter(|found| found.process.is_frozen()).count();
    signal(everything, Signal::CONT)?;
    Ok(format!(
        "ended {}, thawed {}, and revived {}",
        words::count(cuts, "network or disk fault"),
        processes(frozen),
        revive(everything)?
    ))
}

fn each(selection: &Selection, act: impl Fn(&Member) -> Result<String>) -> Result<String> {
    Ok(selection.members()?.iter().map(act).collect::<Result<Vec<_>>>()?.join("\n"))
}

fn drift(member: &Member, cache_size: Option<Size>) -> Result<()> {
    let mut config = Config::from(member.launch.config);
    match cache_size {
        Some(size) => config.cache_size = size,
        None if config.log_level == LogLevel::Warn => config.log_level = LogLevel::Error,
        None => config.log_level = LogLevel::Warn,
    }
    let mut launch = member.launch.clone();
    launch.config = config.into();
    files::write_json(&member.pod.launch(), &launch)
}
