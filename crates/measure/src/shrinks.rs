//! Benchmarks that are the demo at some size. Each can be repeated with `ebb demo` and the flags below.

use anyhow::{Context, Result, ensure};
use clap::Parser;

use super::questions::while_asking;
use super::{Figure, disk};
use crate::run::Run;
use ebb::demo::{self, Report};
use ebb::lab::Lab;
use ebb::output::note;

pub fn options(flags: &str) -> demo::Options {
    demo::Options::parse_from(["demo"].into_iter().chain(flags.split_whitespace()))
}

/// The main job's cluster and load, without its data.
pub fn main_job_flags(run: &Run) -> &'static str {
    run.sized("--members 90 --to 54 --rate 150000 --read-rate 30000", "--members 15 --to 9 --rate 2000")
}

/// Without the warm-up, what is left of loading the data would double the latency that the shrink's is compared with.
fn main_job_data(run: &Run) -> &'static str {
    run.sized("--data 8GB --warm-up 25s", "--data 64MB --warm-up 1s --before 2s")
}

async fn shrink(run: &Run, name: &str, flags: &str) -> Result<Report> {
    shrink_in(&run.lab()?, run, name, flags).await
}

async fn shrink_in(lab: &Lab, run: &Run, name: &str, flags: &str) -> Result<Report> {
    note(&format!("ebb demo {flags}"));
    let report = demo::tell(lab, &options(flags)).await?;
    if let Some(out) = &run.out {
        std::fs::write(out.join(format!("{name}.json")), serde_json::to_vec_pretty(&report)?)?;
        std::fs::write(out.join(format!("{name}.svg")), demo::plot::svg(&report)?)?;
    }
    ensure!(report.passed, "{}", report.failures());
    Ok(report)
}

fn shrink_time(report: &Report) -> Figure {
    Figure::new("shrink time", report.shrink_seconds, "s")
}

fn drain(report: &Report) -> Figure {
    Figure::new("drain", report.drain_mb_per_second, "MB/s")
}

/// For each kind of request: its name, its p99 before the shrink, and its p99 in the worst window.
fn p99s(report: &Report) -> [(&'static str, f64, f64); 2] {
    let latency = &report.latency;
    [
        ("write", latency.before.writes.p99_ms, latency.worst_write_p99_ms),
        ("read", latency.before.reads.p99_ms, latency.worst_read_p99_ms),
    ]
}

pub async fn main_job(run: &Run, name: &str) -> Result<Vec<Figure>> {
    let disk = disk::mb_per_second(run).await?;
    let data = main_job_data(run);
    let report = shrink(run, name, &format!("{} {data} --no-deletion", main_job_flags(run))).await?;
    let mut figures = vec![
        shrink_time(&report),
        drain(&report).at_least(850.0),
        Figure::new("the disk's synced writes", disk, "MB/s"),
        Figure::new("drain over the disk's rate", report.drain_mb_per_second / disk, "x").at_least(0.5),
    ];
    for (kind, before, worst) in p99s(&report) {
        figures.push(Figure::new(format!("{kind} p99 before"), before, "ms"));
        figures.push(Figure::new(format!("{kind} p99, worst window"), worst, "ms").at_most(25.0));
        figures.push(Figure::new(format!("{kind} p99, worst over before"), worst / before, "x").at_most(2.0));
    }
    Ok(figures)
}

pub async fn main_job_with_deletion(run: &Run, name: &str) -> Result<Vec<Figure>> {
    let data = main_job_data(run);
    let report = shrink(run, name, &format!("{} {data}", main_job_flags(run))).await?;
    let deletion = report.deletion.as_ref().context("the pods were not deleted")?;
    Ok(vec![
        shrink_time(&report),
        drain(&report),
        Figure::new("deletion until every shard takes writes", deletion.writable_seconds, "s").at_most(2.0),
        Figure::new("bytes moved over the least possible", report.moved_over_least, "x").at_most(1.2),
        Figure::new("fullest survivor over its zone's mean", report.balance, "x").at_most(1.25),
    ])
}

pub async fn small(run: &Run, name: &str) -> Result<Vec<Figure>> {
    let data = run.sized("--data 1GB", "--data 64MB --before 2s");
    let flags =
        format!("--members 15 --to 9 {data} --value-size 1KiB --rate 2000 --read-rate 0 --no-deletion");
    let report = shrink(run, name, &flags).await?;
    let [(_, before, worst), _] = p99s(&report);
    Ok(vec![
        shrink_time(&report).at_most(1.5),
        drain(&report),
        Figure::new("write p99 before", before, "ms"),
        Figure::new("write p99, worst window", worst, "ms").at_most(15.0),
    ])
}

pub async fn sizes(run: &Run, name: &str) -> Result<Vec<Figure>> {
    let (mut figures, mut points) = (Vec::new(), Vec::new());
    for data in run.sized(["1GB", "3GB", "6GB"], ["16MB", "64MB", "128MB"]) {
        let flags = format!("{} --data {data} --before 2s --no-deletion", main_job_flags(run));
        let report = shrink(run, &format!("{name}-{data}"), &flags).await?;
        let megabytes = report.least_bytes as f64 / 1e6;
        figures.push(Figure::new(
            format!("shrink time, {megabytes:.0} MB to move"),
            report.shrink_seconds,
            "s",
        ));
        points.push((megabytes, report.shrink_seconds));
    }
    let (fixed_seconds, seconds_per_megabyte) = fit_line(&points);
    figures.push(Figure::new("fitted fixed time", fixed_seconds, "s"));
    figures.push(Figure::new("fitted rate", 1.0 / seconds_per_megabyte, "MB/s"));
    Ok(figures)
}

/// The intercept and the slope, by least squares.
fn fit_line(points: &[(f64, f64)]) -> (f64, f64) {
    let mean = |of: &dyn Fn(f64, f64) -> f64| {
        points.iter().map(|&(x, y)| of(x, y)).sum::<f64>() / points.len() as f64
    };
    let (mean_x, mean_y) = (mean(&|x, _| x), mean(&|_, y| y));
    let slope = mean(&|x, y| (x - mean_x) * (y - mean_y)) / mean(&|x, _| (x - mean_x).powi(2));
    (mean_y - slope * mean_x, slope)
}

pub async fn thousand(run: &Run, name: &str) -> Result<Vec<Figure>> {
    let size = run.sized(
        "--members 1000 --to 600 --zones a=300,b=250,c=200,d=150,e=100 --data 1GB --rate 10000 --drain-rate 64KiB",
        "--members 50 --to 30 --zones a=15,b=12,c=10,d=8,e=5 --data 32MB --rate 500 --drain-rate 96KiB",
    );
    let (lab, flags) = (run.lab()?, format!("{size} --lose-zone d"));
    let (report, answers) =
        while_asking(&lab, options(size).to(), shrink_in(&lab, run, name, &flags)).await?;
    let deletion = report.deletion.as_ref().context("the pods were not deleted")?;
    let after_last_start = deletion.writable_seconds - deletion.last_pod_started_seconds;
    let figures = [
        Figure::new("creation", report.create_seconds, "s").at_most(60.0),
        Figure::new("shrink time, with the drain capped", report.shrink_seconds, "s"),
        Figure::new("deletion until every shard takes writes", deletion.writable_seconds, "s").at_most(15.0),
        Figure::new("last pod's start until then", after_last_start, "s").at_most(5.0),
        Figure::new("coordinators on the retired host", report.coordinators_retired as f64, ""),
        Figure::new("seats that changed hands", report.coordinators_seated as f64, "")
            .at_most(report.coordinators_retired as f64),
        Figure::new("requests checked", (report.requests.reads + report.requests.writes) as f64, ""),
        Figure::new("fullest survivor over its zone's mean", report.balance, "x"),
    ];
    Ok(figures.into_iter().chain(answers).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn points_on_a_line_give_that_line() {
        let (intercept, slope) = super::fit_line(&[(1.0, 2.5), (3.0, 3.5), (8.0, 6.0)]);
        assert!((intercept - 2.0).abs() < 1e-9 && (slope - 0.5).abs() < 1e-9, "{intercept} {slope}");
    }
}
