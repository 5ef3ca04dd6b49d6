//! Following clusters until they have converged, and hosts until they are safe to stop.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use ebb_api::{
    Client, Error, HostRow, Period, RolloutRow, RolloutState, RolloutSummary, Selection, Status, StepStage,
    UpgradeRow, VolumeRow,
};
use tokio::time::{Instant, sleep, timeout};

use crate::outage::Outage;
use crate::output::{Format, Progress};
use crate::view::{self, units};

/// The orchestrator answers as soon as the operator records progress. This paces the figures in between.
const REFRESH: Duration = Duration::from_millis(100);
/// Nothing announces that restarted members are back, so a short wait looks more often.
const FIRST_REFRESH: Duration = Duration::from_millis(10);
/// Even `--timeout 0s` gets one look.
const FIRST_LOOK: Duration = Duration::from_secs(2);
/// Without `--timeout`, a wait ends after this long with no progress.
const STANDSTILL: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub struct TimedOut(String);

impl fmt::Display for TimedOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for TimedOut {}

/// How long to go on waiting.
struct Patience {
    limit: Option<Duration>,
    since: Instant,
    /// The most that has been seen of each measure of progress.
    best: [u64; 4],
    /// How often a cluster has had to be asked again.
    waits: u64,
}

impl Patience {
    fn new(limit: Option<Duration>) -> Self {
        Patience { limit, since: Instant::now(), best: [0; 4], waits: 0 }
    }

    fn left(&self) -> Duration {
        self.limit.unwrap_or(STANDSTILL).saturating_sub(self.since.elapsed())
    }

    fn renew(&mut self) {
        if self.limit.is_none() {
            self.since = Instant::now();
        }
    }

    /// Only a new best is progress, so that a cluster which flaps is given up on.
    fn note(&mut self, progress: [u64; 4]) {
        if progress.iter().zip(self.best).any(|(now, best)| *now > best) {
            self.renew();
        }
        self.best = std::array::from_fn(|measure| self.best[measure].max(progress[measure]));
    }

    /// A window opens by itself, and a hold ends.
    fn note_holds<'a>(&mut self, statuses: impl IntoIterator<Item = &'a Status>) {
        if statuses.into_iter().any(|it| it.drain.held_until.is_some() && !it.paused) {
            self.renew();
        }
    }

    fn note_cluster(&mut self, status: &Status) {
        self.note_holds([status]);
        let settled = status.members.iter().filter(|member| member.up && member.stage.is_none());
        let configs = Vec::from_iter(settled.filter_map(|member| member.config));
        let alike = |first| configs.iter().filter(|config| *config == first).count() as u64;
        let stages =
            status.members.iter().filter_map(|member| member.stage).map(|stage| stage as u64 + 1).sum();
        let moved = status.drain.bytes_moved + status.restore.as_ref().map_or(0, |it| it.percent.into());
        self.note([status.generation, moved, stages, configs.first().map_or(0, alike)]);
    }

    fn spent(&self) -> String {
        self.limit
            .map_or(format!("{} without progress", Period(STANDSTILL)), |limit| Period(limit).to_string())
    }
}

pub async fn run(client: &Client, clusters: Selection, limit: Option<Period>, format: Format) -> Result<()> {
    let (started, mut patience) = (Instant::now(), Patience::new(limit.map(|limit| limit.0)));
    let mut progress = Progress::new();
    if clusters == Selection::All {
        follow_upgrade(client, &mut patience, &mut progress).await?;
    }
    let names = follow_rollouts(client, &clusters, &mut patience, &mut progress).await?;
    let mut bests = vec![[0; 4]; names.len()];
    let statuses = loop {
        let (mut statuses, waits) = (Vec::new(), patience.waits);
        for (name, best) in names.iter().zip(&mut bests) {
            let show = |it: &Status| progress.show(|| view::status::line(it), || view::status::progress(it));
            patience.best = *best;
            statuses.push(follow(client, name, &mut patience, show).await?);
            *best = patience.best;
        }
        // While one cluster was waited for, what the others had said grew old.
        if names.len() == 1 || patience.waits == waits {
            break statuses;
        }
    };
    drop(progress);
    let waited = units::duration(started.elapsed());
    let text =
        |it: &Status| if it.is_settled() { view::status::converged(it, &waited) } else { String::new() };
    let printed = match &statuses[..] {
        [only] if clusters == Selection::Named(names.clone()) => {
            only.iter().try_for_each(|it| format.print(it, text))
        }
        all => {
            format.print(&Vec::from_iter(all.iter().flatten()), |all| all.iter().copied().map(text).collect())
        }
    };
    let mut failures = Vec::from_iter(
        names.iter().zip(statuses).filter_map(|(name, it)| verdict(name, it, &patience).err()),
    );
    // A failure says more than a wait that ran out of time.
    failures.sort_by_key(|failure| failure.is::<TimedOut>());
    failures.into_iter().next().map_or(printed, Err)?;
    if clusters == Selection::All { check_stopped_clusters(client).await } else { Ok(()) }
}

/// Returns the hosts as they were in one answer in which all were safe to stop.
pub async fn safe_to_stop(
    client: &Client,
    names: &[String],
    limit: Option<Duration>,
) -> Result<Vec<HostRow>> {
    let (mut patience, mut progress, mut outage) = (Patience::new(limit), Progress::new(), Outage::default());
    loop {
        let look = async { tokio::try_join!(client.hosts(), client.rollouts()) };
        let answer = timeout(patience.left().max(FIRST_LOOK), look).await;
        let mut awaited = "the orchestrator doesn't answer; try `ebb up`".to_owned();
        if let Some((hosts, rollouts)) = answer.map_or(Ok(None), |answer| outage.ride_out(answer))? {
            let hosts = named_hosts(hosts, names)?;
            let mut reasons = hosts.iter().filter_map(|host| Some((&host.name, host.waiting_on.as_ref()?)));
            let Some((name, why)) = reasons.next() else { return Ok(hosts) };
            let safe = hosts.len() - 1 - reasons.count();
            awaited = format!("{safe} of {} hosts are safe to stop; {name} isn't: {why}", hosts.len());
            for halted in rollouts.iter().filter(|row| row.summary.state == RolloutState::Halted) {
                awaited += &format!("; {}", view::rollout::line(&halted.summary));
            }
            progress.show(|| awaited.clone(), || view::lists::hosts(&hosts));
            if limit.is_none() && patience.left() < STANDSTILL / 2 {
                // A drain may take hours before its first volume goes.
                let fleet = client.fleet().await.unwrap_or_default();
                patience.note_holds(&fleet);
                let moved = fleet.iter().map(|it| it.drain.bytes_moved).sum();
                let members: u64 = hosts.iter().map(|host| u64::from(host.members)).sum();
                patience.note([moved, u64::MAX - members, 0, 0]);
            }
        }
        if patience.left().is_zero() {
            bail!(TimedOut(format!("waited {}; {awaited}", patience.spent())));
        }
        sleep(2 * REFRESH).await;
    }
}

pub fn named_hosts(mut hosts: Vec<HostRow>, names: &[String]) -> Result<Vec<HostRow>, Error> {
    hosts.retain(|host| names.contains(&host.name));
    match names.iter().find(|name| hosts.iter().all(|host| host.name != **name)) {
        Some(name) => Err(Error::not_found(format!("there is no host {name:?}; `ebb get hosts` lists them"))),
        None => Ok(hosts),
    }
}

/// People switch retired hosts off once `wait --all` has returned, and nothing moves a stopped cluster's volumes.
async fn check_stopped_clusters(client: &Client) -> Result<()> {
    let (running, hosts) = (client.select(Selection::All).await?, client.hosts().await?);
    let is_left_behind = |volume: &&VolumeRow| {
        !running.contains(&volume.cluster) && hosts.iter().any(|it| it.name == volume.host && it.retiring)
    };
    if let Some(VolumeRow { cluster, host, .. }) = client.volumes().await?.iter().find(is_left_behind) {
        bail!(
            "{cluster} is stopped, so its volumes can't leave {host}, which is retiring; apply its spec to move them"
        );
    }
    Ok(())
}

/// Waits until every machine that is up runs what the latest upgrade says, or its rollout has halted.
async fn follow_upgrade(client: &Client, patience: &mut Patience, progress: &mut Progress) -> Result<()> {
    let (mut outage, mut last) = (Outage::default(), String::new());
    loop {
        let look = async { Ok((client.rollouts().await?, client.upgrade().await?)) };
        let answer = timeout(patience.left().max(FIRST_LOOK), look).await;
        let mut awaited = "the orchestrator doesn't answer; try `ebb up`".to_owned();
        if let Some((mut rollouts, upgrade)) = answer.map_or(Ok(None), |answer| outage.ride_out(answer))? {
            let Some(UpgradeRow { from, to, stage, rollout, waiting_on, failure, .. }) = upgrade else {
                return Ok(());
            };
            rollouts.retain(|row| Some(&row.summary.name) == rollout.as_ref() && stage.is_advancing());
            match failure {
                Some(why) if stage.is_at_rest() && stage.is_undone() => {
                    bail!("the upgrade to {to} was rolled back: {why}; `ebb upgrade --rollback` clears this")
                }
                Some(why) if stage.is_at_rest() => {
                    bail!("{why}; give `ebb upgrade --to` again, or roll it back")
                }
                _ if stage.is_at_rest() && waiting_on.is_none() => return Ok(()),
                _ if rollouts.iter().any(|row| row.summary.state == RolloutState::Halted) => return Ok(()),
                _ => {}
            }
            awaited = if stage.is_undone() {
                format!("going back to {from}")
            } else {
                format!("upgrading to {to}")
            };
            awaited.extend(waiting_on.map(|what| format!(": {what}")));
            let is_soaking =
                rollouts.iter().flat_map(|row| &row.clusters).any(|it| it.stage == StepStage::Soaking);
            if std::mem::replace(&mut last, awaited.clone()) != awaited || is_soaking {
                patience.renew();
            }
            progress.show(|| awaited.clone(), || format!("{awaited}\n"));
        }
        if patience.left().is_zero() {
            bail!(TimedOut(format!("waited {}; {awaited}", patience.spent())));
        }
        sleep(REFRESH).await;
    }
}

/// Waits until no rollout has work left on the selected clusters, and returns their names. A cluster that is named
/// alone is followed only until its turn has come.
async fn follow_rollouts(
    client: &Client,
    clusters: &Selection,
    patience: &mut Patience,
    progress: &mut Progress,
) -> Result<Vec<String>> {
    let (mut outage, mut selected) = (Outage::default(), None);
    loop {
        let look = async {
            let names = match selected.clone() {
                Some(names) => names,
                None => client.select(clusters.clone()).await?,
            };
            Ok((names, client.rollouts().await?))
        };
        let answer = timeout(patience.left().max(FIRST_LOOK), look).await;
        let mut awaited = "the orchestrator doesn't answer; try `ebb up`".to_owned();
        if let Some((names, mut rollouts)) = answer.map_or(Ok(None), |answer| outage.ride_out(answer))? {
            let is_alone = names.len() == 1 && *clusters == Selection::Named(names.clone());
            let is_awaited = |stage: StepStage| stage == StepStage::Waiting || (stage.is_open() && !is_alone);
            let is_named = |row: &RolloutRow| matches!(clusters, Selection::Named(given) if given.contains(&row.summary.name));
            if let Some(cancelled) =
                rollouts.iter().find(|it| is_named(it) && it.summary.state == RolloutState::Cancelled)
            {
                bail!("{}", view::rollout::line(&cancelled.summary));
            }
            rollouts.retain(|row| {
                row.clusters.iter().any(|step| is_awaited(step.stage) && names.contains(&step.name))
            });
            if rollouts.is_empty() {
                return Ok(names);
            }
            let summaries = || rollouts.iter().map(|row| &row.summary);
            if let Some(halted) = summaries().find(|it| it.state == RolloutState::Halted) {
                bail!("{}; {}", view::rollout::line(halted), view::rollout::advice(halted));
            }
            let sum = |measure: fn(&RolloutSummary) -> u64| summaries().map(measure).sum::<u64>();
            patience.note([sum(|it| it.done.into()), u64::MAX - sum(|it| it.bytes_left), 0, 0]);
            if patience.limit.is_none() && patience.left() < STANDSTILL / 2 {
                patience
                    .note_holds(client.fleet().await.iter().flatten().filter(|it| names.contains(&it.name)));
            }
            // A soak ends by itself, or else in a halt.
            if rollouts.iter().flat_map(|row| &row.clusters).any(|step| step.stage == StepStage::Soaking) {
                patience.renew();
            }
            awaited = Vec::from_iter(summaries().map(view::rollout::line)).join("\n");
            progress.show(|| awaited.clone(), || view::rollout::list(&rollouts));
            selected = Some(names);
        }
        if patience.left().is_zero() {
            bail!(TimedOut(format!("waited {}; {awaited}", patience.spent())));
        }
        sleep(REFRESH).await;
    }
}

/// Shows each status to `observe` until the cluster has converged.
pub async fn converge(
    client: &Client,
    name: &str,
    limit: Duration,
    observe: impl FnMut(&Status),
) -> Result<Status> {
    let mut patience = Patience::new(Some(limit));
    verdict(name, follow(client, name, &mut patience, observe).await?, &patience)
}

/// The last status seen before the cluster converged or the time ran out.
async fn follow(
    client: &Client,
    name: &str,
    patience: &mut Patience,
    mut observe: impl FnMut(&Status),
) -> Result<Option<Status>> {
    let started = Instant::now();
    let mut outage = Outage::default();
    let Ok(first) = timeout(patience.left().max(FIRST_LOOK), client.status(name)).await else {
        return Ok(None);
    };
    let (mut last, mut is_confirmed) = (outage.ride_out(first)?, true);
    loop {
        last.iter().for_each(|status| patience.note_cluster(status));
        let next = match &last {
            _ if patience.left().is_zero() => break,
            Some(status) if status.converged || status.deleted => break,
            Some(status) if status.restore.as_ref().is_some_and(|it| it.failed) => break,
            Some(status) => {
                observe(status);
                let refresh = (started.elapsed() / 10).clamp(FIRST_REFRESH, REFRESH);
                timeout(patience.left(), client.next_status(status, refresh)).await
            }
            None => {
                sleep(REFRESH).await;
                timeout(patience.left(), client.status(name)).await
            }
        };
        patience.waits += 1;
        let Ok(next) = next else { break };
        (last, is_confirmed) = (outage.ride_out(next)?, false);
    }
    // Progress rests on heartbeats, which won't do for the last word.
    if !is_confirmed && last.as_ref().is_some_and(|status| !status.converged) {
        last = timeout(FIRST_LOOK, client.status(name)).await.ok().and_then(Result::ok).or(last);
    }
    Ok(last)
}

fn verdict(name: &str, last: Option<Status>, patience: &Patience) -> Result<Status> {
    let spent = patience.spent();
    let Some(status) = last else {
        bail!(TimedOut(format!("waited {spent} for {name}; the orchestrator doesn't answer; try `ebb up`")));
    };
    if status.deleted {
        bail!("{name} is deleted, so it cannot converge; apply its spec again to bring it back");
    }
    if let Some(why) = status.restore.as_ref().filter(|it| it.failed).and_then(|it| it.trouble.as_ref()) {
        bail!("{name} can't be restored: {why}; put that right, or destroy {name} and try another --at");
    }
    if let Some(rollback) = &status.rollback {
        let (generation, reason) = (rollback.from_generation, &rollback.reason);
        bail!(
            "the config that generation {generation} gave {name} was rolled back, and any other change in it stands: {reason}"
        );
    }
    if !status.converged {
        let progress = view::status::progress(&status);
        bail!(TimedOut(format!("{name} has not converged after {spent}\n{}", progress.trim_end())));
    }
    Ok(status)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_wait_without_a_timeout_outlasts_it_and_only_while_there_is_progress() {
        let (mut open, mut limited) = (Patience::new(None), Patience::new(Some(STANDSTILL)));
        let mut status = Status::default();
        for moved in [1, 2, 3] {
            sleep(STANDSTILL * 2 / 3).await;
            status.drain.bytes_moved = moved;
            [&mut open, &mut limited].into_iter().for_each(|patience| patience.note_cluster(&status));
        }
        assert_eq!((open.left(), limited.left()), (STANDSTILL, Duration::ZERO));
        for flapping in [0, 3] {
            sleep(STANDSTILL / 2).await;
            status.drain.bytes_moved = flapping;
            open.note_cluster(&status);
        }
        assert_eq!(open.left(), Duration::ZERO);
    }
}
