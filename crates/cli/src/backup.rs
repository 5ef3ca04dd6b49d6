//! `ebb backup` and `ebb restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use ebb_api::words::{bytes, count, list};
use ebb_api::{
    BackupOutcome, BackupRequest, Client, ClusterSpec, Command, Error, ErrorKind, Home, Manifest, Restore,
    SavedUsers, Size, validate_name,
};
use ebb_backup::format::Moment;
use ebb_backup::{Archive, Catalog, Found, Span};
use ebb_protocol::COPIES;
use ebb_protocol::backup::Location;
use jiff::Timestamp;
use serde_json::json;

use crate::flags::DryRun;
use crate::output::{self, Format, Progress};
use crate::{outcome, view};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// A restore that can't hold its consistent snapshot needs this much of `keep` to be left.
const UNHELD_RESTORE_TAKES: Duration = Duration::from_hours(12);
/// A writer that runs rewrites the head within this time.
const WRITER_SHOWS_WITHIN: Duration = Duration::from_secs(6);

#[derive(Subcommand)]
pub enum Backup {
    /// Make one backup now, and return when it can be restored
    Create {
        name: String,
        /// s3://BUCKET/PREFIX or file:///FOLDER [default: the spec's backup.to]
        #[arg(long, value_name = "URL")]
        to: Option<String>,
        /// Write there though another copy of this cluster did last, or its earlier backups are gone
        #[arg(long)]
        take_over: bool,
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
    /// Such as 2027-01-08T14:30:00Z. The data is that of the last snapshot at or before it [default: the latest]
    #[arg(long, value_name = "TIME")]
    at: Option<Timestamp>,
    /// [default: as many as the cluster that was backed up]
    #[arg(long, value_name = "N")]
    members: Option<u32>,
    /// Bring the users too, with the rights and passwords that the backup last saw
    #[arg(long)]
    with_users: bool,
    #[command(flatten)]
    mode: DryRun,
}

pub async fn run(home: impl FnOnce() -> Result<Home>, action: Backup, format: Format) -> Result<()> {
    match action {
        Backup::Create { name, to, take_over, mode } => {
            create(&Client::for_home(&home()?)?, name, to, take_over, mode, format).await
        }
        Backup::List { url } => {
            let catalog = catalog(&open(&url).await?).await?;
            let spans = if let Some(catalog) = &catalog { catalog.spans().await? } else { Vec::new() };
            format.print(&spans, |spans| table(spans))?;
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

/// A time without snapshots ends a row. A span's size is in its last.
fn table(spans: &[Span]) -> String {
    let mut rows = Vec::new();
    for span in spans {
        let starts = [span.earliest].into_iter().chain(span.without_snapshots.iter().map(|it| it.until));
        let ends = span.without_snapshots.iter().map(|it| (it.after, "-".into()));
        for (start, (end, size)) in starts.zip(ends.chain([(span.latest, bytes(span.bytes))])) {
            rows.push([span.cluster.clone(), start.to_string(), end.to_string(), size]);
        }
    }
    view::table(["CLUSTER", "EARLIEST", "LATEST", "SIZE"], rows)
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
    take_over: bool,
    mode: DryRun,
    format: Format,
) -> Result<()> {
    let command = Command::BackUp { cluster: name.clone(), to: to.clone(), take_over };
    let mut outcome = client.command(command.clone(), mode.dry_run).await?;
    if mode.dry_run || outcome.unsaved.is_some() {
        return outcome::show(outcome, format);
    }
    let (mut status, mut progress) = (client.status(&name).await?, Progress::new());
    let to = to.or_else(|| Some(status.backup.clone()?.to));
    loop {
        match status.backup_request.take().filter(|it| Some(&it.to) == to.as_ref() && !status.deleted) {
            None => return Err(Error::failed("a later request has taken the place of this backup").into()),
            // Another request's backup may be from before this one, if the orchestrator's store was put back.
            Some(BackupRequest { number, outcome: Some(_), .. })
                if outcome.backup.is_some_and(|own| own != number) =>
            {
                outcome = client.command(command.clone(), false).await?;
                status = client.status(&name).await?;
                continue;
            }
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
                let cause = so_far.trouble.as_ref().or(so_far.neglect.as_ref()).or(status.foremost_wait());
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
    let RestoreOptions { name, from, at, members, with_users, mode } = options;
    validate_name("cluster", &name)?;
    let nothing = || {
        let when = at.map_or(String::new(), |at| format!(" from {at} or before"));
        Error::refused(format!("{from} has no backup{when}; see `ebb backup list {from}`"))
    };
    let archive = open(&from).await?;
    let catalog = catalog(&archive).await?.ok_or_else(nothing)?;
    let Found { snapshot, spec, bytes, doubt } = catalog.find(at).await?.ok_or_else(nothing)?;
    doubt.iter().for_each(|doubt| output::note(&format!("warning: {doubt}")));
    let hosts = client.hosts().await?;
    let zones =
        BTreeSet::from_iter(hosts.iter().filter(|it| it.ready && !it.retiring).map(|it| &it.zone)).len();
    let Settings { spec, labels, .. } = parse_settings(&spec)?;
    // An earlier instant's would bring back users and passwords that have been revoked since.
    let mut users = parse_settings(&catalog.last.spec)?.users;
    let users_left = if with_users { SavedUsers::new() } else { std::mem::take(&mut users) };
    if !users.is_empty() {
        check_restores_users(client).await?;
    }
    let left_behind = left_behind(&spec, &users_left);
    let mut manifest = Box::new(Manifest::new(name, fitted(spec, members, zones as u32, bytes)));
    manifest.metadata.labels = labels;
    archive.sync().await?;
    let hold = if mode.dry_run { None } else { hold(&archive, &catalog, snapshot).await? };
    let restore = Restore {
        from: from.clone(),
        cluster: catalog.head.cluster,
        step: snapshot.step,
        at: snapshot.at,
        hold,
        bytes,
    };
    let outcome = match archive.still_keeps(snapshot.step).await {
        Ok(true) => client.command(Command::Restore { manifest, restore, users }, mode.dry_run).await,
        Ok(false) => Err(nothing()),
        Err(error) => Err(Error::failed(error.to_string())),
    };
    // With no answer, it may have been accepted.
    if let Some(hold) = hold.filter(|_| outcome.as_ref().is_err_and(|it| it.kind != ErrorKind::Unreachable)) {
        archive
            .release(snapshot.step, hold)
            .await
            .unwrap_or_else(|error| output::note(&format!("warning: {error}")));
    }
    let mut outcome = outcome?;
    outcome.messages.push(format!("Left behind: {}.", left_behind.join("; ")));
    outcome::show(outcome, format)
}

/// An orchestrator from before 0.6.0 would drop the users from the request, and accept the rest.
async fn check_restores_users(client: &Client) -> Result<()> {
    let version = client.leaders_version().await?;
    anyhow::ensure!(
        ebb_api::version_numbers(&version) >= [0, 6, 0],
        Error::refused(format!(
            "the orchestrator runs ebb {version}, which restores no users; upgrade it, or leave out --with-users"
        ))
    );
    Ok(())
}

/// Keeps the snapshot from being pruned. A store that may only be read will do, unless the snapshot is about to go.
async fn hold(archive: &Archive, catalog: &Catalog, snapshot: Moment) -> Result<Option<u64>> {
    let id = rand::random_range(1..1 << 53);
    let Err(error) = archive.hold(snapshot.step, id).await else { return Ok(Some(id)) };
    let keep = parse_settings(&catalog.last.spec)?.spec.backup.map(|it| it.keep.0);
    if keep.is_some_and(|keep| catalog.life_left(snapshot, keep) < UNHELD_RESTORE_TAKES) {
        tokio::time::sleep(WRITER_SHOWS_WITHIN).await;
        if archive.head().await.is_ok_and(|head| head != catalog.head) {
            return Err(Error::refused(format!(
                "that time may be pruned before the restore ends, and can't be held: {error}; raise `keep` by 12h, \
                 or let this command write to the store"
            ))
            .into());
        }
    }
    output::note(&format!("warning: `keep` won't wait for this restore: {error}"));
    Ok(None)
}

struct Settings {
    spec: ClusterSpec,
    labels: BTreeMap<String, String>,
    users: SavedUsers,
}

/// A step has the cluster's labels and users among the keys of its spec.
fn parse_settings(json: &str) -> Result<Settings> {
    let mut spec: serde_json::Map<_, _> = serde_json::from_str(json)?;
    let labels = spec.remove("labels").map(serde_json::from_value).transpose()?.unwrap_or_default();
    let users = spec.remove("users").map(serde_json::from_value).transpose()?.unwrap_or_default();
    Ok(Settings { spec: serde_json::from_value(spec.into())?, labels, users })
}

/// What the old cluster had, and the new one won't.
fn left_behind(old: &ClusterSpec, users: &SavedUsers) -> Vec<String> {
    let keys = [
        ("backup", old.backup.is_some()),
        ("deletionProtection", old.deletion_protection),
        ("minMembers", old.min_members.is_some()),
        ("autoscale", old.autoscale.is_some()),
        ("zones", old.zones.is_some()),
        ("hostSelector", !old.host_selector.is_empty()),
        ("shards", old.shards.is_some()),
    ];
    let keys = Vec::from_iter(keys.into_iter().filter_map(|(key, was_set)| was_set.then_some(key)));
    let keys = (!keys.is_empty()).then(|| format!("the spec's {}", list(keys)));
    let users =
        (!users.is_empty()).then(|| format!("the users {} (--with-users brings them)", list(users.keys())));
    keys.into_iter().chain(users).chain(["the password of default, and any gateway tokens".into()]).collect()
}

/// The old cluster's spec, without what tied it to its hosts, its size and its backups.
fn fitted(old: ClusterSpec, members: Option<u32>, zones: u32, bytes: u64) -> ClusterSpec {
    let members = members.unwrap_or(old.members);
    // A cluster may be fuller than a new one is let in, and shards don't fill volumes evenly.
    let share = bytes * COPIES as u64 / u64::from(members.max(1));
    let was_tight = members >= old.members && share > old.volume_size.0 / 3 * 2;
    let coordinators = (old.coordinators.min(members).max(3) - 1) | 1;
    let spread = old.required_coordinator_zones().min(zones).clamp(3, coordinators);
    ClusterSpec {
        members,
        volume_size: Size(old.volume_size.0 << u8::from(was_tight)),
        zones: None,
        host_selector: Default::default(),
        coordinators,
        coordinator_zones: (spread < coordinators).then_some(spread),
        shards: None,
        min_members: None,
        autoscale: None,
        deletion_protection: false,
        backup: None,
        ..old
    }
}
