//! How long faults hold clients up, and whether load alone is ever mistaken for one.

use std::time::Instant;

use anyhow::{Context, Result};
use ebb_api::{ClusterSpec, Status};
use ebb_chaos::{Fault, Targets};
use tokio::time::sleep;

use crate::Figure;
use crate::figure::median;
use crate::run::Run;
use crate::shrinks::{main_job_flags, options};
use ebb::demo::NAME;
use ebb::lab::load::Load;
use ebb::lab::{Lab, leader, scale, timed};
use ebb::output::note;

/// The main job's cluster with some data, and its load, ready to start.
pub async fn loaded_cluster(run: &Run) -> Result<(Lab, Load, Status)> {
    let job = options(&format!("{} --data {} --no-deletion", main_job_flags(run), run.sized("1GB", "16MB")));
    let lab = run.lab()?;
    let status = lab.create(NAME, job.spec()).await?;
    let load = lab.load(NAME, job.workload()).await?;
    load.preload(None).await?;
    Ok((lab, load, status))
}

pub async fn restart(run: &Run) -> Result<Vec<Figure>> {
    let lab = run.lab()?;
    let status = lab.create(NAME, ClusterSpec::new(15)).await?;
    let members: Vec<_> = status.members.iter().map(|member| member.name.as_str()).collect();
    let shards = lab.client.shards(NAME).await?;
    let load = lab.load(NAME, options(run.sized("--data 256MB", "--data 8MB")).workload()).await?;
    load.preload(None).await?;
    let (mut first, mut all) = (Vec::new(), Vec::new());
    for _ in 0..run.sized(5, 1) {
        // Long enough that the agents don't take the next death for a crash loop.
        sleep(run.seconds(11, 1)).await;
        lab.inject(Fault::Kill, &members).await?;
        let one = timed(lab.write_to_every_shard(NAME, &shards[..1]));
        let (((), one), ((), every)) = tokio::try_join!(one, timed(lab.write_to_every_shard(NAME, &shards)))?;
        first.push(one);
        all.push(every);
        lab.converge(NAME, |_| ()).await?;
    }
    load.passed().await?;
    Ok(vec![
        Figure::new("death until a write is acknowledged, median", median(first), "s").at_most(0.5),
        Figure::new("death until every shard takes writes, median", median(all), "s"),
    ])
}

pub async fn failover(run: &Run) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let crash: fn(Targets) -> Fault = Fault::Down;
    for (verb, fault, target_seconds) in [("crashes", crash, 0.5), ("freezes", Fault::Freeze, 2.0)] {
        for victim in ["a member", "a zone", "the coordinators' leader"] {
            let (lab, load, status) = loaded_cluster(run).await?;
            let leader = leader(&status)?;
            let other =
                status.members.iter().find(|member| !member.coordinator && member.zone != leader.zone);
            let other = other.context("every member is a coordinator")?;
            let target = match victim {
                "a member" => &other.name,
                "a zone" => &other.zone,
                _ => &leader.name,
            };
            load.start("load");
            sleep(run.seconds(3, 1)).await;
            lab.inject(fault, &[target]).await?;
            sleep(run.seconds(6, 3)).await;
            let stall = load.passed().await?.longest_write_stall_ms / 1e3;
            figures.push(
                Figure::new(format!("longest write stall when {victim} {verb}"), stall, "s")
                    .at_most(target_seconds),
            );
        }
    }
    Ok(figures)
}

pub async fn repair(run: &Run) -> Result<Vec<Figure>> {
    let (lab, load, _) = loaded_cluster(run).await?;
    let stored: u64 = lab.client.status(NAME).await?.zones[0].bytes;
    load.start("load");
    lab.inject(Fault::Down, &["a"]).await?;
    let lost = Instant::now();
    let whole = |status: &Status| status.database_up && status.shards.fully_replicated == status.shards.total;
    lab.await_status(NAME, |status| status.database_up && status.zones[0].up == 0 && whole(status)).await?;
    let seconds = lost.elapsed().as_secs_f64();
    let report = load.passed().await?;
    Ok(vec![
        Figure::new("data in the lost zone", stored as f64 / 1e6, "MB"),
        Figure::new("loss until 3 full copies, grace period included", seconds, "s"),
        Figure::new("write p99, worst window", report.worst_write_p99_ms, "ms"),
    ])
}

/// Shrinks and grows in turn. Nothing is hurt, so a shard that is ever short of a copy lost it to a false alarm.
pub async fn steady(run: &Run) -> Result<Vec<Figure>> {
    let (lab, load, status) = loaded_cluster(run).await?;
    load.start("load");
    let (started, mut changes, mut alarms, mut was_short) = (Instant::now(), 0u32, 0, false);
    while started.elapsed() < run.seconds(600, 5) {
        let members =
            if changes.is_multiple_of(2) { status.desired_members * 3 / 5 } else { status.desired_members };
        lab.request(scale(NAME, members)).await?;
        let observe = |status: &Status| {
            let short = status.database_up && status.shards.fully_replicated < status.shards.total;
            if short && !was_short {
                alarms += 1;
                let down = Vec::from_iter(status.members.iter().filter(|it| !it.up).map(|it| &it.name));
                note(&format!("{:?}; down: {down:?}; {:?}", status.shards, status.warnings));
            }
            was_short = short;
        };
        lab.converge(NAME, observe).await?;
        changes += 1;
    }
    let report = load.passed().await?;
    Ok(vec![
        Figure::new("shrinks and growths", changes.into(), ""),
        Figure::new("false failovers, sampled every 100 ms", alarms.into(), "").at_most(0.0),
        Figure::new("longest write stall", report.longest_write_stall_ms, "ms"),
        Figure::new("write p99, worst window", report.worst_write_p99_ms, "ms"),
    ])
}
