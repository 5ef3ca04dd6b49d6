//! One change of size or one repair under load, and what `status` showed on the way.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ebb::output::note;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::command::{Drain, Ebb, Member, NAME, Status};
use super::messages::Request;
use super::watch::{Arrivals, Placements};
use super::workers::Workers;

const WINDOW: Duration = Duration::from_secs(5);
const SAMPLE_GAP: Duration = Duration::from_millis(200);
const BEST_RATE_SECONDS: f64 = 2.0;

pub struct Shrink {
    pub commands: Vec<String>,
    /// The one of them whose dry run gives the estimate.
    pub scale: String,
    /// At half the bytes.
    pub deletes_pods: bool,
    pub limit: Duration,
    /// Is told the share of the bytes that has moved, whenever that rises.
    pub moved: watch::Sender<f64>,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Resize {
    #[serde(skip)]
    pub began: Option<Instant>,
    #[serde(skip)]
    moved: watch::Sender<f64>,
    pub seconds: f64,
    pub dry_run_seconds: Option<f64>,
    /// What the leavers held at the start, or the joiners hold at the end.
    pub least_bytes: u64,
    pub deleted_at: Option<f64>,
    /// Hosts, one for each member.
    pub sources: Vec<String>,
    pub receivers: Vec<String>,
    pub samples: Vec<Sample>,
    pub arrivals: Arrivals,
    pub placements: Placements,
    pub slowest_status_seconds: f64,
    pub failed_statuses: u32,
}

#[derive(Serialize)]
pub struct Sample {
    pub at: f64,
    pub members: usize,
    pub sidelined: usize,
    #[serde(flatten)]
    pub drain: Drain,
}

impl Resize {
    pub async fn shrink(ebb: &Ebb, workers: &mut Workers, shrink: Shrink) -> Result<Resize> {
        let Shrink { commands, scale, deletes_pods, limit, moved } = shrink;
        let (before, mut resize) = (ebb.status().await?, Resize { moved, ..Resize::default() });
        resize.dry_run_seconds =
            ebb.json(&format!("{scale} --dry-run")).await?["clusters"][0]["etaSeconds"].as_f64();
        let after = resize.follow(ebb, workers, "shrink", &commands, deletes_pods, limit).await?;
        // Whoever waits for more progress learns that none will come.
        resize.moved = watch::Sender::default();
        let (leavers, survivors) = split(&before, &after);
        resize.least_bytes = leavers.iter().map(|member| member.bytes).sum();
        (resize.sources, resize.receivers) = (hosts(&leavers), hosts(&survivors));
        Ok(resize)
    }

    pub async fn grow(ebb: &Ebb, workers: &mut Workers, to: u32, limit: Duration) -> Result<Resize> {
        let (before, mut resize) = (ebb.status().await?, Resize::default());
        let scale = format!("scale {NAME} --members {to}");
        let after = resize.follow(ebb, workers, "growth", &[scale], false, limit).await?;
        let (joiners, others) = split(&after, &before);
        resize.least_bytes = joiners.iter().map(|member| member.bytes).sum();
        (resize.sources, resize.receivers) = (hosts(&others), hosts(&joiners));
        Ok(resize)
    }

    /// From the last `status` that showed every member up, until every shard has three full copies again.
    pub async fn repair(ebb: &Ebb, workers: &mut Workers, limit: Duration) -> Result<Resize> {
        note("Take the machines away now");
        let (before, mut started) = (ebb.status().await?, Instant::now());
        while ebb.status().await?.members.iter().all(|member| member.up) {
            started = Instant::now();
            sleep(SAMPLE_GAP).await;
        }
        workers.tell_clients(Request::Phase("repair".into())).await?;
        let after = loop {
            ensure!(started.elapsed() < limit, "not repaired");
            sleep(SAMPLE_GAP).await;
            let status = ebb.status().await?;
            if status.database_up && status.shards.fully_replicated == status.shards.total {
                break status;
            }
        };
        let seconds = started.elapsed().as_secs_f64();
        workers.tell_clients(Request::Phase("after".into())).await?;
        let is_up = |member: &&Member| after.members.iter().any(|it| it.name == member.name && it.up);
        let (left, lost): (Vec<_>, Vec<_>) = before.members.iter().partition(is_up);
        let least_bytes = lost.iter().map(|member| member.bytes).sum();
        Ok(Resize { seconds, least_bytes, receivers: hosts(&left), ..Resize::default() })
    }

    pub fn bytes_moved(&self) -> u64 {
        self.samples.iter().map(|sample| sample.drain.bytes_moved).max().unwrap_or(0)
    }

    /// When this share of the bytes had moved.
    pub fn reached(&self, share: f64) -> f64 {
        let bytes = share * self.bytes_moved() as f64;
        let sample = self.samples.iter().find(|sample| sample.drain.bytes_moved as f64 >= bytes);
        sample.map_or(self.seconds, |sample| sample.at)
    }

    /// When the members were those of the end. A sidelined one keeps `status` from being converged for longer.
    pub fn resized_at(&self) -> f64 {
        let last = self.samples.last().map(|sample| sample.members);
        self.samples.iter().find(|sample| Some(sample.members) == last).map_or(self.seconds, |it| it.at)
    }

    /// The most bytes a second over any 2 s.
    pub fn best_rate(&self) -> f64 {
        // Members report now and then, so only a sample that shows news is fresh enough to count from.
        let mut news: Vec<&Sample> = Vec::new();
        for sample in &self.samples {
            if news.last().is_none_or(|last| sample.drain.bytes_moved > last.drain.bytes_moved) {
                news.push(sample);
            }
        }
        let rate_from = |from: &&Sample| {
            let to = news.iter().find(|to| to.at >= from.at + BEST_RATE_SECONDS)?;
            Some((to.drain.bytes_moved - from.drain.bytes_moved) as f64 / (to.at - from.at))
        };
        news.iter().filter_map(rate_from).fold(self.bytes_moved() as f64 / self.seconds, f64::max)
    }

    async fn follow(
        &mut self,
        ebb: &Ebb,
        workers: &mut Workers,
        phase: &str,
        commands: &[String],
        delete_pods: bool,
        limit: Duration,
    ) -> Result<Status> {
        let (deleting, shards) = (Notify::new(), ebb.shards().await?);
        let (mut arrivals, mut placements) = (Arrivals::default(), Placements::default());
        let began = *self.began.insert(Instant::now());
        let converge = self.converge(ebb, commands, delete_pods.then_some(&deleting), limit);
        let status = tokio::select! {
            status = converge => status?,
            Err(error) = count_windows(workers, phase, &deleting) => return Err(error),
            never = arrivals.watch(ebb, &shards, began) => match never {},
            never = placements.watch(ebb, began) => match never {},
        };
        (self.arrivals, self.placements) = (arrivals, placements);
        workers.tell_clients(Request::Phase("after".into())).await?;
        note(&format!("Converged after {:.1} s", self.seconds));
        Ok(status)
    }

    async fn converge(
        &mut self,
        ebb: &Ebb,
        commands: &[String],
        deleting: Option<&Notify>,
        limit: Duration,
    ) -> Result<Status> {
        let started = self.began.expect("it is being followed");
        for command in commands {
            note(&format!("ebb {command}"));
            ebb.run(command).await?;
        }
        loop {
            ensure!(
                started.elapsed() < limit,
                "not converged:\n{}",
                ebb.run(&format!("status {NAME}")).await?
            );
            let asked = Instant::now();
            let status = ebb.status().await;
            self.slowest_status_seconds = self.slowest_status_seconds.max(asked.elapsed().as_secs_f64());
            self.seconds = started.elapsed().as_secs_f64();
            self.failed_statuses += u32::from(status.is_err());
            if let Some(status) = status.ok().filter(|status| status.database_up) {
                let Drain { bytes_moved, bytes_left, .. } = status.drain;
                let (members, sidelined) =
                    (status.members.len(), status.members.iter().filter(|it| it.sidelined).count());
                self.samples.push(Sample {
                    at: self.seconds,
                    members,
                    sidelined,
                    drain: status.drain.clone(),
                });
                if status.converged {
                    return Ok(status);
                }
                let share = bytes_moved as f64 / (bytes_moved + bytes_left).max(1) as f64;
                self.moved.send_if_modified(|told| std::mem::replace(told, told.max(share)) < share);
                if let Some(deleting) = deleting
                    && self.deleted_at.is_none()
                    && (1..=bytes_moved).contains(&bytes_left)
                {
                    note(&format!("Deleting every pod after {:.1} s", self.seconds));
                    self.deleted_at = Some(self.seconds);
                    deleting.notify_one();
                    ebb.run("delete pods --all --new-addresses").await?;
                }
            }
            sleep(SAMPLE_GAP).await;
        }
    }
}

/// Starts a window on every client at once, so that their latencies can be merged. The deletion starts its own.
async fn count_windows(workers: &mut Workers, phase: &str, deleting: &Notify) -> Result<Infallible> {
    let mut name = phase;
    loop {
        workers.tell_clients(Request::Phase(name.into())).await?;
        name = if timeout(WINDOW, deleting.notified()).await.is_ok() { "deletion" } else { phase };
    }
}

/// The members of `larger` that `smaller` lacks, and those that it has.
fn split<'a>(larger: &'a Status, smaller: &Status) -> (Vec<&'a Member>, Vec<&'a Member>) {
    larger.members.iter().partition(|member| smaller.members.iter().all(|other| other.name != member.name))
}

fn hosts(members: &[&Member]) -> Vec<String> {
    members.iter().map(|member| member.host.clone()).collect()
}

#[test]
fn the_best_rate_is_not_counted_from_a_stale_report() {
    let sample = |(at, bytes_moved)| {
        let drain = Drain {
            bytes_moved,
            bytes_left: 0,
            eta_seconds: None,
            bytes_to_read_back: None,
            pace_percent: None,
        };
        Sample { at, members: 0, sidelined: 0, drain }
    };
    let samples = [(0.0, 0), (2.0, 200), (3.0, 200), (4.0, 200), (6.0, 1000), (8.0, 1100)].map(sample).into();
    assert_eq!(Resize { seconds: 10.0, samples, ..Resize::default() }.best_rate(), 200.0);
}
