//! Keeps a program of the wrong version away from a host's volumes, and from its records.

use std::path::Path;

use anyhow::{Context, Result};
use ebb_api::{Client, Error, ErrorKind, Filter, Home, version_numbers};
use ebb_protocol::launch::DATA;
use ebb_release::{Programs, own};
use tokio::time::sleep;
use tracing::warn;

use super::is_trash;
use super::pod::Plan;
use super::shared::{Agent, RECONNECT};
use crate::host_dir::{HostDir, children};

/// Pods start without the orchestrator only with the version that they last ran, or with one that it has named.
pub(super) async fn await_consent(client: &Client, home: &Home, dir: &HostDir) -> Result<()> {
    let mut versions = dir.pods().filter_map(|pod| Some(Plan::left_in(&pod)?.0.pod.status.version));
    let is_own = |version: String| version_numbers(&version) == version_numbers(&own().version);
    if Programs::of(home).upgrade().is_some() || versions.all(|version| version.is_some_and(is_own)) {
        return Ok(());
    }
    let mut has_warned = false;
    loop {
        match client.check_version(&own().to_string()).await {
            Err(error) if error.kind != ErrorKind::Refused => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!("{error}; this host last ran another version, so no pod starts meanwhile");
                }
                sleep(RECONNECT).await;
            }
            verdict => return verdict.context("cannot join"),
        }
    }
}

/// Due before a join. An orchestrator that was put back from before an upgrade would fail to parse the host's records,
/// or sign them anew without the fields that it doesn't know. So it hears only of the upgrade, until it has followed that.
pub(super) async fn check_orchestrator(agent: &Agent) -> ebb_api::Result<()> {
    let Some(upgrade) = agent.upgrade.borrow().clone() else { return Ok(()) };
    let version = agent.client.leaders_version().await?;
    if !upgrade.has_left_behind(&version) {
        return Ok(());
    }
    // The follower then reports the upgrade, and offers its program.
    let mut watch = agent.client.watch(Filter::Upgrade);
    watch.refresh().await?;
    agent.news.tell(&watch);
    Err(Error::conflict(format!(
        "the orchestrator runs ebb {version}, and this host joins once it has followed the upgrade to {}",
        upgrade.settled()
    )))
}

/// `ebb internal inspect HOST`. It writes nothing, since the members are running.
pub(crate) fn inspect(host: &Path) -> Result<()> {
    children(&HostDir(host.into()).volumes()).filter(|volume| !is_trash(volume)).try_for_each(|volume| {
        ebb_storage::check_format(&volume.join(DATA)).with_context(|| volume.display().to_string())
    })
}
