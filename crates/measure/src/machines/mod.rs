//! The main job on separate machines, with data larger than memory and a crowd of clients.
//!
//! The driver runs where `ebb` reaches the orchestrator, and uses only that program's commands and JSON, so it
//! measures any release. Workers on other machines send the load, and time the plain copy that is the roofline.

mod addresses;
mod clients;
mod command;
mod crowd;
mod figures;
mod gauge;
mod messages;
mod options;
mod plain_copy;
mod reading;
mod resize;
pub mod rig;
pub mod routes;
mod watch;
pub mod worker;
mod workers;

use std::path::Path;

use anyhow::Result;
use ebb::lab::timed;
use ebb::output::note;
use ebb_api::Size;
use serde_json::json;

use self::addresses::Latencies;
use self::command::{Ebb, NAME};
use self::crowd::LocalGateway;
pub use self::options::Options;
use self::resize::{Resize, Shrink};
use self::workers::Workers;
use crate::Figure;

pub async fn run(executable: &Path, options: &Options) -> Result<Vec<Figure>> {
    let ebb = Ebb::at(executable);
    let mut workers = Workers::gather(options.listen, options.clients).await?;
    ebb.create(&format!("members: {}, {}", options.members, options.spec)).await?;

    let [bulk, load] = options.workloads();
    let gateway = if options.local { Some(LocalGateway::of(&ebb).await?) } else { None };
    let ((), load_seconds) = timed(clients::write_data(&ebb, &mut workers, gateway, &[bulk], &load)).await?;
    clients::start(&mut workers, options.before.0).await?;

    let (retired, limit) = (ebb.status().await?.leaders_host()?, options.timeout.0);
    let scale = format!("scale {NAME} --members {}", options.to);
    // The pause makes the two requests one operation, in releases that have no `scale --retire` too.
    let commands =
        vec![format!("pause {NAME}"), format!("retire {retired}"), scale.clone(), format!("resume {NAME}")];
    let request =
        Shrink { commands, scale, deletes_pods: !options.no_deletion, limit, moved: Default::default() };
    let shards_before = ebb.shards().await?;
    let shrink = Resize::shrink(&ebb, &mut workers, request).await?;
    let shards_after = ebb.shards().await?;
    ebb.run(&format!("retire --undo {retired}")).await?;
    let growth = if options.grow {
        Some(Resize::grow(&ebb, &mut workers, options.members, limit).await?)
    } else {
        None
    };
    let repair = if options.repair { Some(Resize::repair(&ebb, &mut workers, limit).await?) } else { None };

    let results = clients::finish(&mut workers).await?;
    let windows = figures::windows(&results);
    let latencies = Latencies::of(&results, &workers.client_addresses()?, &shrink.placements);
    note(&latencies.text());
    if let Some(file) = &options.record {
        let clients = Vec::from_iter(results.chunks(1).map(figures::windows));
        let record = json!({
            "shrink": shrink, "growth": growth, "repair": repair, "windows": windows, "clients": clients,
            "latencies": latencies,
        });
        ebb.record(file, record).await?;
    }
    clients::check(&results)?;
    ebb.run(&format!("delete cluster {NAME} --destroy-data {NAME}")).await?;

    let mut figures = vec![Figure::new("writing the data", load_seconds, "s")];
    figures.extend(figures::of_shrink(&shrink));
    figures.extend(figures::of_limit(&shrink, &windows));
    figures.extend(figures::of_receivers(&shrink));
    figures.extend(figures::of_replica_sets(&shards_before, &shards_after));
    figures.extend(figures::of_latency(&windows));
    figures.extend(latencies.figures());
    figures.extend(figures::of_answers(&results));
    figures.extend(growth.iter().flat_map(|growth| figures::of_growth(growth, &shrink)));
    figures.extend(repair.iter().flat_map(figures::of_repair));
    if let Some(Size(bytes)) = options.plain_copy {
        note("Timing a plain copy");
        let rates = plain_copy::rates(&mut workers, &shrink.sources, &shrink.receivers, bytes).await?;
        figures.extend(figures::of_plain_copy(&rates, &shrink));
    }
    Ok(figures)
}
