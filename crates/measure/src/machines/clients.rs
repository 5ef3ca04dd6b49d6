//! The clients' part in a run. They write the data, send the load, and read everything back.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ebb::output::note;
use ebb_check::{Pace, Workload};
use itertools::Itertools;
use tokio::time::sleep;

use super::command::Ebb;
use super::crowd::LocalGateway;
use super::messages::{Reply, Request, Results};
use super::workers::Workers;

/// Five writes to a read.
const MIX: &str = "insert=50,set=85,del=5,incr=10,get=30";
/// A crowd's first logins would raise the latency that the shrink's is compared with.
const CONNECTING: Duration = Duration::from_secs(3);

/// One client's share of `writes` a second, and of a fifth as many reads. A few keys get most of them.
pub fn share_of_load(writes: u64, clients: u32) -> Workload {
    Workload {
        mix: MIX.parse().expect("the mix is valid"),
        pace: Pace::Open { rate: (writes * 6 / 5 / u64::from(clients)).max(1) },
        threads: Some(2),
        ..Workload::default()
    }
}

/// Each client writes keys of its own for each of these. `bulk` is then left alone until it is read back.
pub async fn write_data(
    ebb: &Ebb,
    workers: &mut Workers,
    gateway: Option<LocalGateway>,
    bulk: &[Workload],
    load: &Workload,
) -> Result<()> {
    note("Writing the data");
    let url = ebb.endpoint().await?;
    let share = |seed| Request::Preload {
        url: url.clone(),
        gateway: gateway.clone(),
        bulk: bulk.into(),
        load: Workload { seed, ..load.clone() }.into(),
    };
    workers.ask_clients(share).await.map(drop)
}

/// Starts the load, and measures its latency for `before`.
pub async fn start(workers: &mut Workers, before: Duration) -> Result<()> {
    workers.tell_clients(Request::Start("connecting".into())).await?;
    sleep(CONNECTING).await;
    workers.tell_clients(Request::Phase("before".into())).await?;
    sleep(before).await;
    Ok(())
}

pub async fn finish(workers: &mut Workers) -> Result<Vec<Results>> {
    note("Reading everything back");
    let results = |reply| match reply {
        Reply::Finished(results) => Ok(results),
        _ => bail!("a worker sent no report"),
    };
    workers.ask_clients(|_| Request::Finish).await?.into_iter().map(results).flatten_ok().collect()
}

pub fn check(results: &[Results]) -> Result<()> {
    for report in results.iter().flat_map(Results::reports) {
        ensure!(report.passed(), "a check failed: {:?} {:?}", report.read_back, report.violations);
    }
    Ok(())
}
