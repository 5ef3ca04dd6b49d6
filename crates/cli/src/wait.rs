//! Following a cluster until it has converged.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use ebb_api::{Client, Period, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::output::{Format, Progress};
use crate::read::Outage;
use crate::view::{self, units};

/// The orchestrator answers as soon as the operator records progress. This paces the figures in between.
const REFRESH: Duration = Duration::from_millis(100);
/// Nothing announces that restarted members are back, so a short wait looks more often.
const FIRST_REFRESH: Duration = Duration::from_millis(10);
/// Even `--timeout 0s` gets one look.
const FIRST_LOOK: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct TimedOut(String);

impl fmt::Display for TimedOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for TimedOut {}

pub async fn run(client: &Client, name: &str, limit: Period, format: Format) -> Result<()> {
    let started = Instant::now();
    let mut progress = Progress::new();
    let show =
        |status: &Status| progress.show(|| view::status::line(status), || view::status::progress(status));
    let last = follow(client, name, limit.0, show).await;
    drop(progress);
    let last = last?;
    let printed = last.as_ref().map_or(Ok(()), |status| {
        format.print(status, |status| match status.is_settled() {
            true => view::status::converged(status, &units::duration(started.elapsed())),
            false => String::new(),
        })
    });
    verdict(name, last, limit)?;
    printed
}

/// Shows each status to `observe` until the cluster has converged.
pub async fn converge(
    client: &Client,
    name: &str,
    limit: Duration,
    observe: impl FnMut(&Status),
) -> Result<Status> {
    verdict(name, follow(client, name, limit, observe).await?, Period(limit))
}

/// The last status seen before the cluster converged or the time ran out.
async fn follow(
    client: &Client,
    name: &str,
    limit: Duration,
    mut observe: impl FnMut(&Status),
) -> Result<Option<Status>> {
    let started = Instant::now();
    let left = || limit.saturating_sub(started.elapsed());
    let mut outage = Outage::default();
    let Ok(first) = timeout(limit.max(FIRST_LOOK), client.status(name)).await else { return Ok(None) };
    let mut last = outage.ride_out(first)?;
    while !left().is_zero() {
        let next = match &last {
            Some(status) if status.converged || status.deleted => break,
            Some(status) => {
                observe(status);
                timeout(
                    left(),
                    client.next_status(status, (started.elapsed() / 10).clamp(FIRST_REFRESH, REFRESH)),
                )
                .await
            }
            None => {
                sleep(REFRESH).await;
                timeout(left(), client.status(name)).await
            }
        };
        let Ok(next) = next else { break };
        last = outage.ride_out(next)?;
    }
    Ok(last)
}

fn verdict(name: &str, last: Option<Status>, limit: Period) -> Result<Status> {
    let Some(status) = last else {
        bail!(TimedOut(format!("waited {limit} for {name}; the orchestrator doesn't answer; try `ebb up`")));
    };
    if status.deleted {
        bail!("{name} is deleted, so it cannot converge; apply its spec again to bring it back");
    }
    if let Some(rollback) = &status.rollback {
        bail!("generation {} of {name} was rolled back: {}", rollback.from_generation, rollback.reason);
    }
    if !status.converged {
        let progress = view::status::progress(&status);
        bail!(TimedOut(format!("{name} has not converged after {limit}\n{}", progress.trim_end())));
    }
    Ok(status)
}
