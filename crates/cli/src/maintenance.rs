//! `ebb maintenance`, and taking a fleet through it in batches.
//!
//! The person's command runs here, so unlike a rollout this ends with its terminal. Whatever it leaves behind is safe:
//! one batch in a maintenance that runs out.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use ebb_api::{Client, Command, ErrorKind, HostRow, Period, Safety, Status, Uid};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::flags::DryRun;
use crate::outage::Outage;
use crate::output::{Format, Progress, note};
use crate::wait;

const USUAL_PERIOD: Duration = Duration::from_secs(30 * 60);
/// `reboot` returns before its machine goes down. Without `--reboots`, a host gets this long to show that it does.
const SHUTDOWN: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Options {
    #[arg(value_name = "HOST", required_unless_present = "all")]
    pub hosts: Vec<String>,
    /// Every host, but for those that are retired
    #[arg(long, requires = "rolling", conflicts_with = "hosts")]
    all: bool,
    /// For how long, such as 30m; 0s ends it [default with --rolling: 30m for each batch]
    #[arg(long = "for", value_name = "TIME", required_unless_present = "rolling")]
    pub period: Option<Period>,
    /// Even if stopping these hosts would leave shards or the coordinators without service
    #[arg(long, conflicts_with = "rolling")]
    pub force: bool,
    /// Take the hosts in safe batches, and run COMMAND here for each, with $EBB_HOST set
    #[arg(long, requires = "command")]
    pub rolling: bool,
    /// COMMAND has each host restart, now or later, so none is done until it has
    #[arg(long, requires = "rolling")]
    reboots: bool,
    #[command(flatten)]
    pub mode: DryRun,
    #[arg(last = true, requires = "rolling")]
    command: Vec<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Rolled {
    dry_run: bool,
    batches: Vec<Vec<String>>,
}

/// Each host's present boot, if it has told of one.
type Boots = BTreeMap<String, Option<Uid>>;

pub async fn roll(client: &Client, options: Options, format: Format) -> Result<()> {
    let period = options.period.map_or(USUAL_PERIOD, |period| period.0);
    ensure!(!period.is_zero(), ebb_api::Error::invalid("with --rolling, --for must be more than 0s"));
    let mut hosts = client.hosts().await?;
    match options.all {
        true => hosts.retain(|host| !host.retiring),
        false => hosts = wait::named_hosts(hosts, &options.hosts)?,
    }
    let rolled = Rolled { dry_run: options.mode.dry_run, batches: batches(client, &hosts, period).await? };
    let mut done = Boots::new();
    for (index, batch) in rolled.batches.iter().enumerate().filter(|_| !rolled.dry_run) {
        note(&format!("Batch {} of {}: {}", index + 1, rolled.batches.len(), batch.join(" ")));
        // Earlier batches are done, so whatever the cause, this is neither a refusal nor a wait that ran out.
        take(client, batch, &options, period, &mut done).await.map_err(|error| {
            let (batch, left) = (batch.join(" "), rolled.batches[index + 1..].concat().join(" "));
            let left = if left.is_empty() { left } else { format!(" These have not had their turn: {left}") };
            anyhow!("{error:#}. `ebb maintenance {batch} --for 0s` ends this batch's maintenance.{left}")
        })?;
    }
    format.print(&rolled, |rolled| {
        let verb = if rolled.dry_run { "would take" } else { "done:" };
        rolled.batches.iter().map(|batch| format!("{verb} {}\n", batch.join(" "))).collect()
    })
}

/// A zone at a time, in as many halves as it takes for the clusters to do without each.
async fn batches(client: &Client, hosts: &[HostRow], duration: Duration) -> Result<Vec<Vec<String>>> {
    if let Some(HostRow { name, .. }) = hosts.iter().find(|host| !host.ready) {
        bail!(ebb_api::Error::refused(format!(
            "{name} isn't ready; bring it back, forget it, or leave it out"
        )));
    }
    let mut zones = BTreeMap::<&str, Vec<String>>::new();
    hosts.iter().for_each(|host| zones.entry(&host.zone).or_default().push(host.name.clone()));
    let (mut untried, mut batches) = (Vec::from_iter(zones.into_values().rev()), Vec::new());
    while let Some(mut batch) = untried.pop() {
        match client.command(Command::Maintenance { hosts: batch.clone(), duration }, true).await {
            Err(error) if error.kind == ErrorKind::Refused && batch.len() > 1 => {
                untried.extend([batch.split_off(batch.len().div_ceil(2)), batch]);
            }
            Err(error) => return Err(error).with_context(|| format!("{} can't be spared", batch.join(" "))),
            Ok(_) => batches.push(batch),
        }
    }
    let (known, now) = (client.objects().await?.hosts, client.now());
    let is_first = |name: &String| batches.first().is_none_or(|batch| batch.contains(name));
    let overdue =
        known.iter().filter(|(name, it)| it.ready && !it.retiring && it.is_overdue(now) && !is_first(name));
    match Vec::from_iter(overdue.map(|(name, _)| name.as_str())).join(" ").as_str() {
        "" => Ok(batches),
        names => bail!(ebb_api::Error::refused(format!(
            "a maintenance has run out, and its hosts may yet be stopped; `ebb maintenance {names} --for 0s` ends it"
        ))),
    }
}

async fn take(
    client: &Client,
    hosts: &[String],
    options: &Options,
    period: Duration,
    done: &mut Boots,
) -> Result<()> {
    let command = &options.command;
    let maintain = async |duration| {
        let outcome = client.command(Command::Maintenance { hosts: hosts.to_vec(), duration }, false).await?;
        outcome.unsaved.map_or(Ok(()), |why| Err(ebb_api::Error::failed(why)))
    };
    let whole = || until(period, async || missing(client, hosts).await);
    whole().await?;
    // A coordinator of the last batch may still be catching up.
    until(period, async || match maintain(period).await {
        Err(error) if error.kind == ErrorKind::Refused => Ok(Some(error.message)),
        answer => answer.map(|_| None),
    })
    .await?;
    wait::safe_to_stop(client, hosts, Some(period)).await?;
    let before = boots(client, done, period).await?;
    let start = |host: &String| {
        let mut process = std::process::Command::new(&command[0]);
        process
            .args(&command[1..])
            .env("EBB_HOST", host)
            .stdin(Stdio::null())
            .stdout(std::io::stderr())
            .spawn()
    };
    let mut failures = Vec::new();
    for (host, child) in hosts.iter().zip(Vec::from_iter(hosts.iter().map(start))) {
        match tokio::task::spawn_blocking(|| child?.wait()).await? {
            Ok(status) if status.success() => {}
            Ok(status) => failures.push(format!("the command failed for {host} ({status})")),
            Err(error) => failures.push(format!("cannot run {:?} for {host}: {error}", command[0])),
        }
    }
    ensure!(failures.is_empty(), failures.join("; "));
    let ended = Instant::now();
    let awaited = async || {
        let known = client.objects().await?.hosts;
        let is_same =
            |name: &&String| known.get(*name).map(|it| it.gateway.boot()).as_ref() == before.get(*name);
        let host = hosts.iter().find(is_same).filter(|_| options.reboots || ended.elapsed() < SHUTDOWN);
        Ok(host
            .map(|host| format!("{host} {} restart", if options.reboots { "has yet to" } else { "may yet" })))
    };
    until(if options.reboots { period } else { period + SHUTDOWN }, awaited).await?;
    whole().await?;
    let after = boots(client, done, period).await?;
    done.extend(after.into_iter().filter(|(name, _)| hosts.contains(name)));
    maintain(Duration::ZERO).await?;
    whole().await
}

/// Fails if a host that was taken for `done` has restarted since.
async fn boots(client: &Client, done: &Boots, limit: Duration) -> Result<Boots> {
    let mut boots = Boots::new();
    until(limit, async || {
        boots
            .extend(client.objects().await?.hosts.iter().map(|(name, it)| (name.clone(), it.gateway.boot())));
        Ok(None)
    })
    .await?;
    match done.iter().find(|(name, boot)| boots.get(*name).is_some_and(|now| now != *boot)) {
        Some((name, _)) => {
            bail!("{name} restarted after its turn; if your command does that, add `--reboots`")
        }
        None => Ok(boots),
    }
}

/// Waits until `obstacle` finds none.
async fn until(
    limit: Duration,
    mut obstacle: impl AsyncFnMut() -> ebb_api::Result<Option<String>>,
) -> Result<()> {
    let (started, mut outage, mut progress) = (Instant::now(), Outage::default(), Progress::new());
    loop {
        let answer = outage.ride_out(obstacle().await)?;
        let Some(why) = answer.unwrap_or_else(|| Some("the orchestrator doesn't answer".into())) else {
            return Ok(());
        };
        ensure!(started.elapsed() < limit, "after {}, {why}", Period(limit));
        progress.show(|| why.clone(), || format!("{why}\n"));
        sleep(POLL).await;
    }
}

/// `None` once the hosts report, their members are up, and the data of their clusters is safe.
async fn missing(client: &Client, hosts: &[String]) -> ebb_api::Result<Option<String>> {
    let objects = client.objects().await?;
    for name in hosts {
        match objects.hosts.get(name).filter(|host| host.ready).map(|host| &host.gateway) {
            None => return Ok(Some(format!("{name} isn't ready"))),
            // The next batch's clients need somewhere to go.
            Some(gateway) if gateway.seal.is_none() && gateway.obeyed().is_some() => {
                return Ok(Some(format!("the gateway of {name} takes no clients yet")));
            }
            Some(_) => {}
        }
    }
    let volumes = objects.volumes.values().filter(|volume| hosts.contains(&volume.host));
    let clusters = BTreeSet::from_iter(volumes.map(|volume| &volume.cluster));
    let flaw = |status: &Status| match status
        .members
        .iter()
        .find(|it| hosts.contains(&it.host) && !it.up && it.stage.is_none())
    {
        Some(member) => Some(format!("{} on {} isn't up", member.name, member.host)),
        None => (status.safety != Safety::Safe)
            .then(|| format!("{} isn't whole; `ebb status {0}` says why", status.name)),
    };
    Ok(client.fleet().await?.iter().filter(|it| clusters.contains(&it.name) && !it.deleted).find_map(flaw))
}
