//! The main job on separate machines, with data larger than memory and a crowd of clients.
//!
//! The driver runs where `ebb` reaches the orchestrator, and uses only that program's commands and JSON, so it
//! measures any release. Workers on other machines send the load, and time the plain copy that is the roofline.

mod command;
mod figures;
mod options;
mod plain_copy;
mod resize;
pub mod worker;
mod workers;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb::lab::timed;
use ebb::output::note;
use ebb_api::Size;
use ebb_check::Workload;
use serde_json::json;
use tokio::time::sleep;

use self::command::{Ebb, NAME};
pub use self::options::Options;
use self::resize::Resize;
use self::worker::{Reply, Request};
use self::workers::Workers;
use crate::Figure;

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
