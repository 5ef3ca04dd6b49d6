//! `ebb backup` and `ebb restore`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use ebb_api::words::{bytes, count};
use ebb_api::{
    BackupOutcome, BackupRequest, Client, ClusterSpec, Command, Error, Home, Manifest, Restore, validate_name,
};
use ebb_backup::{Archive, Catalog, Span};
use ebb_protocol::backup::Location;
use jiff::Timestamp;
use serde_json::json;

use crate::flags::DryRun;
use crate::output::{self, Format, Progress};
use crate::{outcome, view};

const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Backup {
    /// Make one backup now, and return when it can be restored
    Create {
        name: String,
        /// s3://BUCKET/PREFIX or file:///FOLDER [default: the spec's backup.to]
        #[arg(long, value_name = "URL")]
        to: Option<String>,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Show the spans of time that can be restored. Needs no running Ebb
    List { url: String },
    /// Read and check every object. Needs no running Ebb
    Verify { url: String },
}

#[derive(Args)]
pub struct RestoreOptions {
    /// The name of the new cluster
    name: String,
    /// s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL")]
    from: String,
    /// Such as 2027-01-08T14:30:00Z. The data is that of the last cut at or before it [default: the latest]
    #[arg(long, value_name = "TIME")]
    at: Option<Timestamp>,
    /// [default: as many as the cluster that was backed up]
    #[arg(long, value_name = "N")]
    members: Option<u32>,
    #[command(flatten)]
    mode: DryRun,
}

pub async fn run(home: impl FnOnce() -> Result<Home>, action: Backup, format: Format) -> Result<()> {
    match action {
        Backup::Create { name, to, mode } => {
            create(&Client::for_home(&home()?)?, name, to, mode, format).await
        }
        Backup::List { url } => {
            let catalog = catalog(&open(&url).await?).await?;
            format.print(&catalog.as_ref().map(Catalog::spans).unwrap_or_default(), |spans| table(spans))?;
            catalog.and_then(|it| it.damage).map_or(Ok(()), |damage| Err(damage.into()))
        }
        Backup::Verify { url } => verify(&open(&url).await?, format).await,
    }
}

async fn open(url: &str) -> Result<Archive> {
    Location::parse(url).map_err(Error::invalid)?;
    Ok(Archive::open(url).await?)
}

/// `None` if nothing has been written there.
async fn catalog(archive: &Archive) -> Result<Option<Catalog>> {
    Ok(if archive.is_unused().await? { None } else { Some(Catalog::read(archive).await?) })
}

fn table(spans: &[Span]) -> String {
    let row =
        |it: &Span| [it.cluster.clone(), it.earliest.to_string(), it.latest.to_string(), bytes(it.bytes)];
    view::table(["CLUSTER", "EARLIEST", "LATEST", "SIZE"], spans.iter().map(row))
}

async fn verify(archive: &Archive, format: Format) -> Result<()> {
    let mut progress = Progress::new();
    let verified = ebb_backup::verify(archive, |so_far| {
        let line = || format!("checked {}", bytes(so_far.bytes));
        progress.show(line, || line() + "\n");
    });
    let verified = verified.await?;
    drop(progress);
    if verified.spans.is_empty() {
        return Err(Error::failed(format!("{} has nothing that can be restored yet", archive.url())).into());
    }
    format.print(&verified, |it| {
        format!("{}sound: {} in {}\n", table(&it.spans), count(it.rows, "row"), bytes(it.bytes))
    })
}

async fn create(
    client: &Client,
    name: String,
    to: Option<String>,
    mode: DryRun,
    format: Format,
) -> Result<()> {
    let outcome =
        client.command(Command::BackUp { cluster: name.clone(), to: to.clone() }, mode.dry_run).await?;
    if mode.dry_run || outcome.unsaved.is_some() {
        return outcome::show(outcome, format);
    }
    let (mut status, mut progress) = (client.status(&name).await?, Progress::new());
    let to = to.or_else(|| Some(status.backup.clone()?.to));
    loop {
        match status.backup_request.take().filter(|it| Some(&it.to) == to.as_ref() && !status.deleted) {
            None => return Err(Error::failed("a later request has taken the place of this backup").into()),
            Some(BackupRequest { outcome: Some(BackupOutcome::Failed(why)), .. }) => {
                return Err(Error::failed(why).into());
            }
            Some(BackupRequest { outcome: Some(BackupOutcome::AsOf(at)), to, .. }) => {
                drop(progress);
                let made = json!({ "cluster": name, "to": to, "latest": at });
                return format.print(&made, |_| format!("backed {name} up to {to} as of {at}\n"));
            }
            Some(BackupRequest { to, .. }) => {
                let so_far = status.requested_backup.take().unwrap_or_default();
                let cause = so_far.trouble.as_ref().or(status.foremost_wait());
                let cause = cause.map_or(String::new(), |cause| format!("; waiting on: {cause}"));
                let line = || format!("{}% uploaded to {to}{cause}", so_far.uploaded_percent.unwrap_or(0));
                progress.show(line, || line() + "\n");
            }
        }
        status = loop {
            match client.next_status(&status, ASK_EVERY).await {
                Err(error) if error.kind == ebb_api::ErrorKind::Unreachable => {
                    tokio::time::sleep(ASK_EVERY).await
                }
                next => break next?,
            }
        };
    }
}

pub async fn restore(client: &Client, options: RestoreOptions, format: Format) -> Result<()> {
    let RestoreOptions { name, from, at, members, mode } = options;
    validate_name("cluster", &name)?;
    let nothing = || {
        let when = at.map_or(String::new(), |at| format!(" from {at} or before"));
        Error::refused(format!("{from} has no backup{when}; see `ebb backup list {from}`"))
    };
    let archive = open(&from).await?;
    let catalog = catalog(&archive).await?.ok_or_else(nothing)?;
    let (cut, spec) = catalog.find(at.unwrap_or(Timestamp::MAX)).await?.ok_or_else(nothing)?;
    if let Some(at) = at.filter(|at| !catalog.spans().iter().any(|it| (it.earliest..=it.latest).contains(at)))
    {
        output::note(&format!(
            "warning: the backup doesn't cover {at}; its last cut before that was at {}",
            cut.at
        ));
    }
    let hosts = client.hosts().await?;
    let zones =
        BTreeSet::from_iter(hosts.iter().filter(|it| it.ready && !it.retiring).map(|it| &it.zone)).len();
    let manifest = Manifest::new(name, fitted(serde_json::from_str(&spec)?, members, zones as u32)).into();
    archive.sync().await?;
    let restore = Restore { from, cluster: catalog.head.cluster, step: cut.step, at: cut.at };
    outcome::show(client.command(Command::Restore { manifest, restore }, mode.dry_run).await?, format)
}

/// The old cluster's spec, without what tied it to its hosts, its size and its backups.
fn fitted(old: ClusterSpec, members: Option<u32>, zones: u32) -> ClusterSpec {
    let members = members.unwrap_or(old.members);
    let coordinators = (old.coordinators.min(members).max(3) - 1) | 1;
    let spread = old.required_coordinator_zones().min(zones).clamp(3, coordinators);
    ClusterSpec {
        members,
        zones: None,
        coordinators,
        coordinator_zones: (spread < coordinators).then_some(spread),
        shards: None,
        min_members: None,
        deletion_protection: false,
        backup: None,
        ..old
    }
}
