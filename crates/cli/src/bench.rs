//! `ebb bench`: checked load on a running cluster.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use ebb_api::{Client, Error, Period, Size};
use ebb_check::{Dialler, Mix, Pace, Workload};

use crate::flags::{skew, value_size};
use crate::lab::load::Load;
use crate::lab::until_interrupted;
use crate::output::{Format, Progress};
use crate::view;

#[derive(Args)]
pub struct Options {
    name: String,
    /// How long to run; Ctrl-C ends it early, and still reads back
    #[arg(long, default_value = "10s", value_name = "TIME")]
    duration: Period,
    /// Requests a second, sent on schedule whether or not earlier ones were answered
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// Spread the rate over this many connections to each address, as separate clients would
    #[arg(long, conflicts_with = "clients", value_name = "N")]
    connections: Option<usize>,
    /// Instead of a rate: this many clients, each sending as soon as it is answered
    #[arg(long, conflicts_with = "rate", value_parser = clap::value_parser!(u16).range(1..))]
    clients: Option<u16>,
    /// Requests that each client keeps in flight
    #[arg(long, default_value_t = 1, requires = "clients", value_parser = clap::value_parser!(u16).range(1..))]
    pipeline: u16,
    /// How many keys to use
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    keys: u64,
    /// Instead of --keys: first write this much data, and use its keys
    #[arg(long, conflicts_with = "keys", value_name = "SIZE")]
    data: Option<Size>,
    /// The size of each value
    #[arg(long, default_value = "256B", value_name = "SIZE", value_parser = value_size)]
    value_size: usize,
    /// The Zipf exponent of key choice; 0 is uniform
    #[arg(long, default_value_t = 1.0, value_parser = skew)]
    skew: f64,
    /// Weights, such as get=1,set=5,insert=0,del=0,incr=0,mget=0,mset=0 [default: all but inserts, 5 writes to a read]
    #[arg(long)]
    mix: Option<Mix>,
    /// Connect over TLS, as it does anyway if the cluster requires that
    #[arg(long)]
    tls: bool,
}

impl Options {
    fn workload(&self) -> Workload {
        let closed = |clients: u16| Pace::Closed { clients: clients.into(), pipeline: self.pipeline.into() };
        let workload = Workload {
            keys: self.keys,
            value_bytes: self.value_size,
            zipf: self.skew,
            mix: self.mix.unwrap_or_default(),
            pace: self.clients.map_or(Pace::Open { rate: self.rate }, closed),
            connections: self.connections,
            ..Workload::default()
        };
        match self.data {
            Some(Size(bytes)) => workload.with_data(bytes),
            None => workload,
        }
    }
}

pub async fn run(client: &Client, options: Options, format: Format) -> Result<()> {
    let workload = options.workload();
    workload.validate().map_err(|error| Error::invalid(error.to_string()))?;
    let url = client.endpoint(&options.name).await?;
    let dialler = match options.tls || url.starts_with("rediss:") {
        true => Dialler::over_tls(&url, &client.authority().await?)?,
        false => Dialler::plain(&url)?,
    };
    let load = Load::connect(dialler, workload).await?;
    if options.data.is_some() {
        until_interrupted(load.preload(Some(Progress::new()))).await?;
    }
    load.start("load");
    // An interruption only ends the load early.
    let _ = until_interrupted(show_for(&load, options.duration.0)).await;
    let report = until_interrupted(load.finish(Some(Progress::new()))).await?;
    let printed = format.print(&report, view::load::report);
    ensure!(report.passed(), "the check failed: an answer was wrong, or a write could not be read back");
    let answered = report.counts.reads + report.counts.writes;
    ensure!(
        answered > 0,
        "no request was answered, so nothing was checked; see `ebb status {}`",
        options.name
    );
    printed
}

async fn show_for(load: &Load, duration: Duration) -> Result<()> {
    let (started, mut progress) = (Instant::now(), Progress::new());
    while let Some(left) = duration.checked_sub(started.elapsed()) {
        progress.show(|| load.line(), || load.line());
        tokio::time::sleep(left.min(Duration::from_millis(250))).await;
    }
    Ok(())
}
