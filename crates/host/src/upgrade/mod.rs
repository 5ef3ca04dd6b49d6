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
pub(crate) mod unit;

use std::os::unix::process::CommandExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ebb_api::{Client, Filter, Login, Upgrade};
use ebb_protocol::format;
use tokio::time::sleep;

pub(crate) use self::fallback::run as run_fallback;
pub(crate) use self::follower::{Follower, News};
pub(crate) use self::trial::note_end;
pub use self::trial::note_panic;
use self::unit::{COMMIT_POLL, RECONNECT, Unit};
use crate::process::{CHOSEN_VARIABLE, Role};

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
    }
    let commit =
        move || format::commit(programs.upgrade().map_or_else(|| unit.first_format(), |it| it.format));
    commit();
    let await_finalizing = move || {
        while format::committed() < *build.formats.end() {
            std::thread::sleep(COMMIT_POLL);
            commit();
        }
    };
    if format::committed() < *build.formats.end() {
        std::thread::Builder::new().name("format".into()).spawn(await_finalizing)?;
    }
    Ok(())
}

fn become_the_noted_program(unit: &Unit, upgrade: &Upgrade) -> Result<()> {
    // A full disk is no reason not to start.
    let _ = trial::note_start(unit, upgrade);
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
            if let Ok(client) = Login::of_home(&unit.home).and_then(|it| Client::for_daemon(&unit.home, it))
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
    std::thread::Builder::new().name("upgrade".into()).spawn(|| crate::runtime::block_on::<()>(follow))?;
    Ok(())
}
