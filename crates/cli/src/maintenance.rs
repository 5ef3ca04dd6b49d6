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
    /// COMMAND restarts no host, or does so at once, so one that runs on is done
    #[arg(long, requires = "rolling", conflicts_with = "reboots")]
    no_late_reboots: bool,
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
    // A command that does nothing looks just like one that sets a reboot for later.
    ensure!(
        options.reboots || options.no_late_reboots || options.mode.dry_run,
        ebb_api::Error::invalid(
            "say whether your command restarts the hosts: give --reboots if it restarts each, now or later, or \
             --no-late-reboots if it restarts none, or some at once"
        )
    );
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
        match client.command(Command::Maintenance { hosts: batch.clone(), duration, run: None }, true).await {
            Err(error) if error.kind == ErrorKind::Refused && batch.len() > 1 => {
                untried.extend([batch.split_off(batch.len().div_ceil(2)), batch]);
            }
            Err(error) => return Err(error).with_context(|| format!("{} can't be spared", batch.join(" "))),
            Ok(_) => batches.push(batch),
        }
    }
    let (known, now) = (client.objects().await?.hosts, client.now());
    let is_first = |name: &String| batches.first().is_none_or(|batch| batch.contains(name));
    // A run takes over only what another run has left.
    let overdue = known.iter().filter(|(name, it)| {
        let is_taken_over = is_first(name) && it.maintenances.iter().all(|it| it.run.is_some());
        it.ready && !it.retiring && it.is_overdue(now) && !is_taken_over
    });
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
    let run = name_of_run(std::process::id() as i32)?;
    let maintain = async |duration, run: &str| {
        let command = Command::Maintenance { hosts: hosts.to_vec(), duration, run: Some(run.into()) };
        let outcome = client.command(command, false).await?;
        outcome.unsaved.map_or(Ok(()), |why| Err(ebb_api::Error::failed(why)))
    };
    let whole = |since| until(since, period, async || missing(client, hosts).await);
    whole(Instant::now()).await?;
    // A coordinator of the last batch may still be catching up.
    until(Instant::now(), period, async || match maintain(period, &run).await {
        Err(error) if error.kind == ErrorKind::Refused => Ok(Some(error.message)),
        answer => answer.map(|_| None),
    })
    .await?;
    let began = Instant::now();
    wait::safe_to_stop(client, hosts, Some(period)).await?;
    let before = boots(client, done, period).await?;
    run_for_each(hosts, &options.command, began, period).await?;
    let ended = Instant::now();
    let awaited = async || {
        let known = client.objects().await?.hosts;
        let is_same =
            |name: &&String| known.get(*name).map(|it| it.gateway.boot()).as_ref() == before.get(*name);
        let host = hosts.iter().find(is_same).filter(|_| options.reboots || ended.elapsed() < SHUTDOWN);
        Ok(host
            .map(|host| format!("{host} {} restart", if options.reboots { "has yet to" } else { "may yet" })))
    };
    let began = if options.reboots { began } else { began + SHUTDOWN };
    until(began, period, awaited).await?;
    whole(began).await?;
    let after = boots(client, done, period).await?;
    done.extend(after.into_iter().filter(|(name, _)| hosts.contains(name)));
    // This run has taken the place of any that stopped at these hosts.
    let known = client.objects().await?.hosts;
    let runs = hosts.iter().filter_map(|name| known.get(name)).flat_map(|host| &host.maintenances);
    let ended = BTreeSet::from_iter(runs.filter_map(|it| it.run.as_ref()).filter(|it| has_ended(it, &run)));
    for run in ended.into_iter().chain([&run]) {
        maintain(Duration::ZERO, run).await?;
    }
    whole(Instant::now()).await
}

/// The machine's boot, the process's id and its start.
fn name_of_run(pid: i32) -> procfs::ProcResult<String> {
    let started = procfs::process::Process::new(pid)?.stat()?.starttime;
    Ok(format!("{} {pid} {started}", procfs::sys::kernel::random::boot_id()?))
}

/// Only a run on this machine can be seen to have.
fn has_ended(run: &str, own: &str) -> bool {
    let mut words = run.split(' ');
    words.next() == own.split(' ').next()
        && words.next().and_then(|pid| name_of_run(pid.parse().ok()?).ok()).as_deref() != Some(run)
}

/// A command that outlasts the limit is left running, since it may be in the middle of a patch.
async fn run_for_each(hosts: &[String], command: &[String], since: Instant, limit: Duration) -> Result<()> {
    let run = async |host: &String| {
        let mut process = tokio::process::Command::new(&command[0]);
        process.args(&command[1..]).env("EBB_HOST", host).stdin(Stdio::null()).stdout(std::io::stderr());
        match tokio::time::timeout_at(since + limit, process.status()).await {
            Ok(Ok(status)) if status.success() => None,
            Ok(Ok(status)) => Some(format!("the command failed for {host} ({status})")),
            Ok(Err(error)) => Some(format!("cannot run {:?} for {host}: {error}", command[0])),
            Err(_) => Some(format!("after {}, the command still runs for {host}", Period(limit))),
        }
    };
    let failures =
        Vec::from_iter(futures::future::join_all(hosts.iter().map(run)).await.into_iter().flatten());
    ensure!(failures.is_empty(), failures.join("; "));
    Ok(())
}

/// Fails if a host that was taken for `done` has restarted since.
async fn boots(client: &Client, done: &Boots, limit: Duration) -> Result<Boots> {
    let mut boots = Boots::new();
    until(Instant::now(), limit, async || {
        boots
            .extend(client.objects().await?.hosts.iter().map(|(name, it)| (name.clone(), it.gateway.boot())));
        Ok(None)
    })
    .await?;
    match done.iter().find(|(name, boot)| boots.get(*name).is_some_and(|now| now != *boot)) {
        Some((name, _)) => {
            bail!("{name} restarted after its turn; if your command does that, give `--reboots`")
        }
        None => Ok(boots),
    }
}

/// Waits until `obstacle` finds none.
async fn until(
    since: Instant,
    limit: Duration,
    mut obstacle: impl AsyncFnMut() -> ebb_api::Result<Option<String>>,
) -> Result<()> {
    let (mut outage, mut progress) = (Outage::default(), Progress::new());
    loop {
        let answer = outage.ride_out(obstacle().await)?;
        let Some(why) = answer.unwrap_or_else(|| Some("the orchestrator doesn't answer".into())) else {
            return Ok(());
        };
        ensure!(since.elapsed() < limit, "after {}, {why}", Period(limit));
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
