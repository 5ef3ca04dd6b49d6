//! The other things that an operator waits for.

use anyhow::Result;
use ebb_api::{ClusterSpec, Size};

use crate::Figure;
use crate::faults::loaded_cluster;
use crate::figure::median;
use crate::questions::ask;
use crate::run::Run;
use ebb::demo::NAME;
use ebb::lab::{Lab, scale, timed};

pub async fn everyday(run: &Run) -> Result<Vec<Figure>> {
    let members = run.sized(90, 15);
    let (_, creation) = timed(run.lab()?.create(NAME, ClusterSpec::new(members))).await?;
    let mut figures = vec![Figure::new(format!("creation of {members} members"), creation, "s")];

    let (lab, load, _) = loaded_cluster(run).await?;
    load.start("commands");
    figures.extend(command_times(&lab, members, "").await?);

    load.begin_phase("config");
    let mut spec = lab.client.clusters().await?.remove(0).spec;
    spec.config.cache_size = Size(32 << 20);
    let (_, roll) = timed(lab.create(NAME, spec)).await?;

    load.begin_phase("growth");
    let larger = members * 5 / 3;
    let growth = async {
        lab.request(scale(NAME, larger)).await?;
        lab.converge(NAME, |_| ()).await
    };
    let (grown, growth) = timed(growth).await?;

    let report = load.passed().await?;
    let p99 = |phase: usize| report.phases[phase].interval.writes.p99_ms;
    figures.extend([
        Figure::new("rolling config change under load", roll, "s"),
        Figure::new("rolling config change, write p99", p99(1), "ms"),
        Figure::new(format!("growth to {larger} members under load"), growth, "s"),
        Figure::new("growth, bytes moved", grown.drain.bytes_moved as f64 / 1e6, "MB"),
        Figure::new("growth, write p99", p99(2), "ms"),
        Figure::new(
            "requests failed or of unknown fate",
            (report.counts.failed + report.counts.uncertain) as f64,
            "",
        )
        .at_most(0.0),
    ]);
    Ok(figures)
}

/// `status` and a dry run, each timed as a whole command.
pub async fn command_times(lab: &Lab, members: u32, prefix: &str) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let dry_run = format!("scale {NAME} --members {} --dry-run", members * 3 / 5);
    for (what, line) in [("status", format!("status {NAME} -o json")), ("dry run", dry_run)] {
        let mut times = Vec::new();
        for _ in 0..5 {
            times.push(ask(lab, &line).await?.1);
        }
        figures
            .push(Figure::new(format!("{prefix}{what}, median of 5"), median(times), "ms").at_most(1000.0));
    }
    Ok(figures)
}
