//! What a cluster of 15 members serves while nothing else happens.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb_api::{ClusterSpec, Size};
use ebb_check::{Endpoint, Latency, Pace, Report, Workload};
use tokio::process::Command;

use crate::Figure;
use crate::run::Run;
use ebb::demo::NAME;
use ebb::lab::Lab;

async fn cluster(run: &Run) -> Result<Lab> {
    let lab = run.lab()?;
    lab.create(NAME, ClusterSpec::new(15)).await?;
    Ok(lab)
}

/// Uniform over a million keys.
fn workload(run: &Run, mix: &str, clients: usize, pipeline: usize) -> Workload {
    Workload {
        keys: run.sized(1_000_000, 20_000),
        zipf: 0.0,
        mix: mix.parse().expect("the mix is valid"),
        pace: Pace::Closed { clients, pipeline },
        ..Workload::default()
    }
}

async fn hold(lab: &Lab, workload: Workload, duration: Duration) -> Result<Report> {
    let reads = workload.mix.gets + workload.mix.multi_gets > 0;
    let load = lab.load(NAME, workload).await?;
    if reads {
        load.preload(None).await?;
    }
    load.start("load");
    tokio::time::sleep(duration).await;
    load.passed().await
}

/// The rate, then its p50 and p99.
fn served(what: &str, latency: &Latency) -> [Figure; 3] {
    [
        Figure::new(what, latency.per_second, "/s"),
        Figure::new(format!("{what}, p50"), latency.p50_ms, "ms"),
        Figure::new(format!("{what}, p99"), latency.p99_ms, "ms"),
    ]
}

pub async fn writes(run: &Run) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let ways =
        [("256 B writes, 512 clients", 512, 1, 200e3), ("256 B writes, 64 clients x 64 deep", 64, 64, 400e3)];
    for (what, clients, pipeline, target) in ways {
        let report =
            hold(&cluster(run).await?, workload(run, "set", clients, pipeline), run.seconds(60, 2)).await?;
        let [rate, p50, p99] = served(what, &report.writes);
        figures.extend([rate.at_least(target), p50, p99]);
    }
    Ok(figures)
}

pub async fn single(run: &Run) -> Result<Vec<Figure>> {
    let (lab, duration) = (cluster(run).await?, run.seconds(10, 1));
    let one_client = hold(&lab, workload(run, "set", 1, 1), duration).await?;
    let hot_key = hold(&lab, Workload { counters: 1, ..workload(run, "incr", 64, 8) }, duration).await?;
    let [rate, p50, p99] = served("writes, one client", &one_client.writes);
    let [hot_rate, hot_p50, hot_p99] = served("increments of one key, 64 clients x 8 deep", &hot_key.writes);
    Ok(vec![rate, p50.at_most(1.0), p99, hot_rate.at_least(50e3), hot_p50, hot_p99])
}

pub async fn reads(run: &Run) -> Result<Vec<Figure>> {
    let (lab, mut figures) = (cluster(run).await?, Vec::new());
    let ways = [
        ("GET, one client", "get", 1, 1),
        ("GET, 512 clients", "get", 512, 1),
        ("GET, 64 clients x 64 deep", "get", 64, 64),
        ("MGET, 512 clients", "mget", 512, 1),
        ("MSET, 512 clients", "mset", 512, 1),
    ];
    for (what, mix, clients, pipeline) in ways {
        let report = hold(&lab, workload(run, mix, clients, pipeline), run.seconds(10, 1)).await?;
        figures.extend(served(what, if mix == "mset" { &report.writes } else { &report.reads }));
    }
    Ok(figures)
}

pub async fn values(run: &Run) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for (value_bytes, clients) in [(1, 512), (4 << 10, 256), (64 << 10, 64), (1 << 20, 16), (8 << 20, 8)] {
        let lab = cluster(run).await?;
        for mix in ["set", "get"] {
            let uniform = workload(run, mix, clients, 1);
            let keys = uniform.keys.min(run.sized(512 << 20, 32 << 20) / value_bytes as u64);
            let report = hold(&lab, Workload { keys, value_bytes, ..uniform }, run.seconds(5, 1)).await?;
            let latency = if mix == "set" { report.writes } else { report.reads };
            let what = format!("{} of {}, {clients} clients", mix.to_uppercase(), Size(value_bytes as u64));
            let [rate, _, p99] = served(&what, &latency);
            let throughput = latency.per_second * value_bytes as f64 / 1e6;
            figures.extend([rate, Figure::new(format!("{what}, values"), throughput, "MB/s"), p99]);
        }
    }
    Ok(figures)
}

/// Its answers aren't checked. The password is that of a throwaway cluster, and can only be given as an argument.
pub async fn redis_benchmark(run: &Run) -> Result<Vec<Figure>> {
    let lab = cluster(run).await?;
    let endpoint = Endpoint::parse(&lab.client.endpoint(NAME).await?)?;
    let (host, port) = (endpoint.address.ip().to_string(), endpoint.address.port().to_string());
    let mut figures = Vec::new();
    for (depth, requests) in [(1, run.sized(1_000_000, 20_000)), (32, run.sized(3_000_000, 60_000))] {
        let flags =
            format!("--cluster --csv -t set,get,incr -d 256 -r 1000000 -c 256 -P {depth} -n {requests}");
        let mut command = Command::new("redis-benchmark");
        command.args(["-h", &host, "-p", &port, "-a", &endpoint.password]).args(flags.split(' '));
        let output = command
            .kill_on_drop(true)
            .output()
            .await
            .context("cannot run redis-benchmark; is it installed?")?;
        ensure!(
            output.status.success(),
            "redis-benchmark failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let rates = String::from_utf8_lossy(&output.stdout);
        figures.extend(rates.lines().filter_map(|line| {
            let mut cells = line.strip_prefix('"')?.split("\",\"");
            Some(Figure::new(format!("{}, {depth} deep", cells.next()?), cells.next()?.parse().ok()?, "/s"))
        }));
    }
    ensure!(figures.len() == 6, "redis-benchmark did not print a rate for each command");
    Ok(figures)
}
