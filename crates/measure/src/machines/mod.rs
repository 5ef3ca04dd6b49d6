//! The main job on separate machines, with data larger than memory and a crowd of clients.
//!
//! The driver runs where `ebb` reaches the orchestrator, and uses only that program's commands and JSON, so it
//! measures any release. Workers on other machines send the load, and time the plain copy that is the roofline.

mod command;
mod figures;
mod plain_copy;
mod resize;
pub mod worker;
mod workers;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ebb::lab::timed;
use ebb::output::note;
use ebb_api::{Period, Size};
use ebb_check::{Pace, Workload};
use serde_json::json;
use tokio::time::sleep;

use self::command::{Ebb, NAME};
use self::resize::Resize;
use self::worker::{Reply, Request};
use self::workers::Workers;
use crate::Figure;

/// Five writes to a read.
const MIX: &str = "insert=50,set=85,del=5,incr=10,get=30";
const BULK_VALUE_BYTES: usize = 8 << 10;

#[derive(Args)]
pub struct Options {
    /// Where the workers connect. They are sent the cluster's password in the clear
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// How many workers send load
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    #[arg(long, default_value_t = 90, value_name = "N")]
    members: u32,
    #[arg(long, default_value_t = 54, value_name = "N")]
    to: u32,
    /// Each member's share of the 8 KiB values that are written first
    #[arg(long, default_value = "9GB", value_name = "SIZE")]
    data: Size,
    /// Each member's share of the 256 B values that the load works on
    #[arg(long, default_value = "128MB", value_name = "SIZE")]
    hot_data: Size,
    /// Writes a second. A fifth as many reads are added
    #[arg(long, default_value_t = 150_000, value_name = "N")]
    rate: u64,
    /// Connections to each member, over all workers. 0 dials only as many as the rate needs, one at a time
    #[arg(long, default_value_t = 300, value_name = "N")]
    connections: u32,
    /// How long latency is measured before the shrink
    #[arg(long, default_value = "15s", value_name = "TIME")]
    before: Period,
    /// More keys for the spec, such as 'shards: 2048'
    #[arg(long, default_value = "", value_name = "YAML")]
    spec: String,
    /// Don't delete the pods at half the bytes
    #[arg(long)]
    no_deletion: bool,
    /// Then grow back to the first size
    #[arg(long)]
    grow: bool,
    /// Then wait for you to take machines away, and time the repair of their copies
    #[arg(long, conflicts_with = "plain_copy")]
    repair: bool,
    /// Then copy this much into each survivor's host from the leavers', with no Ebb. Each needs a worker
    #[arg(long, value_name = "SIZE")]
    plain_copy: Option<Size>,
    /// Give up on a shrink after this long
    #[arg(long, default_value = "10m", value_name = "TIME")]
    timeout: Period,
    /// Keep every sample and window in this JSON file
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

impl Options {
    /// One worker's share of the bulk data, and of the load.
    fn workloads(&self) -> Result<[Workload; 2]> {
        let share = |Size(each)| each * u64::from(self.members) / 3 / u64::from(self.clients);
        let bulk = Workload { value_bytes: BULK_VALUE_BYTES, threads: Some(2), ..Workload::default() };
        let load = Workload {
            mix: MIX.parse()?,
            pace: Pace::Open { rate: (self.rate * 6 / 5 / u64::from(self.clients)).max(1) },
            connections: (self.connections > 0).then(|| self.connections.div_ceil(self.clients) as usize),
            threads: Some(2),
            ..Workload::default()
        };
        Ok([bulk.with_data(share(self.data)), load.with_data(share(self.hot_data))])
    }
}

pub async fn run(executable: &Path, options: &Options) -> Result<Vec<Figure>> {
    let ebb = Ebb(executable.into());
    let mut workers = Workers::gather(options.listen, options.clients).await?;
    ebb.create(&format!("members: {}, {}", options.members, options.spec)).await?;

    note("Writing the data");
    let (url, [bulk, load]) = (ebb.endpoint().await?, options.workloads()?);
    let share = |seed| Request::Preload {
        url: url.clone(),
        workloads: Box::new([bulk.clone(), Workload { seed, ..load.clone() }]),
    };
    let (_, load_seconds) = timed(workers.ask_clients(share)).await?;
    workers.tell_clients(Request::Start("connecting".into())).await?;
    // A crowd's first logins would raise the latency that the shrink's is compared with.
    sleep(Duration::from_secs(3)).await;
    workers.tell_clients(Request::Phase("before".into())).await?;
    sleep(options.before.0).await;

    let shrink = Resize::shrink(&ebb, &mut workers, options).await?;
    ebb.run(&format!("retire --undo {}", shrink.retired_host)).await?;
    let growth = if options.grow { Some(Resize::grow(&ebb, &mut workers, options).await?) } else { None };
    let repair = if options.repair { Some(Resize::repair(&ebb, &mut workers, options).await?) } else { None };

    note("Reading everything back");
    let results = workers.ask_clients(|_| Request::Finish).await?.into_iter().map(|reply| match reply {
        Reply::Finished(result) => Ok(*result),
        _ => anyhow::bail!("a worker sent no report"),
    });
    let results = results.collect::<Result<Vec<_>>>()?;
    let windows = figures::windows(&results);
    if let Some(file) = &options.record {
        let record = json!({"shrink": shrink, "growth": growth, "repair": repair, "windows": windows, "events": ebb.json("events").await?});
        std::fs::write(file, record.to_string())
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    for report in results.iter().flat_map(|result| [&result.bulk, &result.load]) {
        ensure!(report.passed(), "a check failed: {:?} {:?}", report.read_back, report.violations);
    }
    ebb.run(&format!("delete cluster {NAME} --destroy-data {NAME}")).await?;

    let mut figures = vec![Figure::new("writing the data", load_seconds, "s")];
    figures.extend(figures::of_shrink(&shrink));
    figures.extend(figures::of_clients(&results, &windows));
    figures.extend(growth.iter().flat_map(|growth| figures::of_growth(growth, &shrink)));
    figures.extend(repair.iter().flat_map(figures::of_repair));
    if let Some(Size(bytes)) = options.plain_copy {
        note("Timing a plain copy");
        let rates = plain_copy::rates(&mut workers, &shrink.sources, &shrink.receivers, bytes).await?;
        figures.extend(figures::of_plain_copy(&rates, &shrink));
    }
    Ok(figures)
}
