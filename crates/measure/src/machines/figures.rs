//! The figures of a run on separate machines, beside their targets.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::Serialize;

use super::command::Shard;
use super::messages::Results;
use super::resize::Resize;
use crate::Figure;
use crate::figure::{median, slowest};

/// A window that the end of a phase cuts shorter than this has too few requests for a percentile.
const LEAST_WINDOW_SECONDS: f64 = 1.0;

/// All clients' requests in one phase.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Window {
    pub name: String,
    pub seconds: f64,
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    pub write_p50_ms: f64,
    pub write_p99_ms: f64,
    pub read_p99_ms: f64,
}

impl Window {
    pub fn has_percentiles(&self) -> bool {
        self.seconds >= LEAST_WINDOW_SECONDS
    }
}

type Pick = fn(&Window) -> f64;

pub fn windows(results: &[Results]) -> Vec<Window> {
    let window = |(index, phase): (usize, &ebb_check::Phase)| {
        let all = || results.iter().map(|result| &result.distributions[index]);
        let reads = all().flat_map(|it| it.reads.clone()).sorted().collect_vec();
        let writes = all().flat_map(|it| it.writes.clone()).sorted().collect_vec();
        Window {
            name: phase.name.clone(),
            seconds: phase.interval.seconds,
            writes_per_second: total(&writes) as f64 / phase.interval.seconds,
            reads_per_second: total(&reads) as f64 / phase.interval.seconds,
            write_p50_ms: percentile_ms(&writes, 50),
            write_p99_ms: percentile_ms(&writes, 99),
            read_p99_ms: percentile_ms(&reads, 99),
        }
    };
    results[0].load.phases.iter().enumerate().map(window).collect()
}

fn total(counts: &[(u64, u64)]) -> u64 {
    counts.iter().map(|(_, count)| count).sum()
}

fn percentile_ms(sorted: &[(u64, u64)], percent: u64) -> f64 {
    let mut below = (total(sorted) * percent).div_ceil(100);
    let reached = sorted.iter().find(|(_, count)| {
        below = below.saturating_sub(*count);
        below == 0
    });
    reached.map_or(0.0, |(micros, _)| *micros as f64 / 1e3)
}

fn mb_into_each(resize: &Resize) -> f64 {
    resize.least_bytes as f64 / 1e6 / resize.seconds / resize.receivers.len() as f64
}

pub fn of_shrink(shrink: &Resize) -> Vec<Figure> {
    let mut figures = of_progress(shrink);
    figures.push(Figure::new("into each survivor", mb_into_each(shrink), "MB/s").at_least(185.0));
    figures
}

/// The limit is the bytes at the run's own best rate, plus the restart, for which its window's write p99 stands.
pub fn of_limit(shrink: &Resize, windows: &[Window]) -> [Figure; 3] {
    let restart = worst(windows, "deletion", |it| it.write_p99_ms) / 1e3;
    let limit = shrink.least_bytes as f64 / shrink.best_rate() + restart;
    [
        Figure::new("time over the limit", shrink.seconds / limit, "x").at_most(1.25),
        Figure::new("limit, by the best rate", limit, "s"),
        Figure::new("best rate over 2 s", shrink.best_rate() / 1e6, "MB/s"),
    ]
}

/// A receiver has finished once its last copy counts as a full replica.
pub fn of_receivers(shrink: &Resize) -> [Figure; 4] {
    let ends = shrink.arrivals.ends();
    // A last copy may be missed, if the shrink ends before the next look.
    let by = |percent: usize| {
        let count = (ends.len() * percent).div_ceil(100);
        ends[..count].last().map_or(shrink.seconds, |at| at.min(shrink.seconds))
    };
    [
        Figure::new("half of the receivers had finished", by(50), "s"),
        Figure::new("90% of the receivers had finished", by(90), "s"),
        Figure::new("all receivers had finished", by(100), "s"),
        Figure::new("from 90% of the receivers to the end", shrink.seconds - by(90), "s").at_most(2.0),
    ]
}

pub fn of_replica_sets(before: &[Shard], after: &[Shard]) -> [Figure; 3] {
    let count = |shards: &[Shard]| {
        let set = |shard: &Shard| BTreeSet::from_iter(shard.replicas.iter().map(|it| it.member.clone()));
        shards.iter().map(set).unique().count() as f64
    };
    let held = after.iter().flat_map(|shard| &shard.replicas).counts_by(|replica| &replica.member);
    let mean = held.values().sum::<usize>() as f64 / held.len() as f64;
    [
        Figure::new("replica sets before", count(before), ""),
        Figure::new("replica sets after", count(after), "").at_most(count(before)),
        Figure::new("most replicas over the mean", held.into_values().max().unwrap_or(0) as f64 / mean, "x"),
    ]
}

/// Those whose targets hold on any hardware.
pub fn of_progress(shrink: &Resize) -> Vec<Figure> {
    let (least, moved) = (shrink.least_bytes as f64, shrink.bytes_moved() as f64);
    let reached = |share| shrink.reached(share);
    // Near the end, a small error in seconds is a large share of the time left.
    let judged = shrink.samples.iter().filter(|sample| (reached(0.1)..=reached(0.9)).contains(&sample.at));
    let error = |estimate: f64, truth: f64| (estimate / truth - 1.0).abs() * 100.0;
    let errors = judged
        .filter_map(|sample| Some(error(sample.drain.eta_seconds?, shrink.seconds - sample.at)))
        .collect_vec();
    let mut figures = vec![
        Figure::new("shrink time", shrink.seconds, "s"),
        Figure::new("the leavers had gone after", shrink.resized_at(), "s"),
        Figure::new(
            "members sidelined, at most",
            shrink.samples.iter().map(|it| it.sidelined).max().unwrap_or(0) as f64,
            "",
        ),
        Figure::new("data to move", least / 1e9, "GB"),
        Figure::new("moved over the least", moved / least, "").at_most(1.02),
        Figure::new(
            "the last 1% of the bytes",
            (1.0 - reached(0.99) / shrink.seconds) * 100.0,
            "% of the time",
        )
        .at_most(5.0),
        Figure::new("from the last byte to the end", shrink.seconds - reached(1.0), "s"),
        Figure::new("status, slowest", shrink.slowest_status_seconds, "s"),
        Figure::new("status, failed", shrink.failed_statuses.into(), "").at_most(0.0),
    ];
    if !errors.is_empty() {
        figures.push(Figure::new("time left, worst error", slowest(&errors), "%").at_most(20.0));
        figures.push(Figure::new("time left, median error", median(errors), "%"));
    }
    figures.extend(shrink.deleted_at.map(|at| Figure::new("every pod was deleted after", at, "s")));
    if let Some(estimate) = shrink.dry_run_seconds {
        figures.push(Figure::new("dry run's estimate", estimate, "s"));
        figures.push(Figure::new("dry run's error", error(estimate, shrink.seconds), "%").at_most(20.0));
    }
    figures
}

/// Among the windows of this name.
pub fn worst(windows: &[Window], name: &str, pick: Pick) -> f64 {
    let named = windows.iter().filter(|window| window.name == name && window.has_percentiles());
    slowest(&named.map(pick).collect_vec())
}

pub fn of_latency(windows: &[Window]) -> Vec<Figure> {
    let worst = |name, pick| worst(windows, name, pick);
    let mut figures = vec![Figure::new("writes before", worst("before", |it| it.writes_per_second), "/s")];
    figures.push(Figure::new("write p50 before", worst("before", |it| it.write_p50_ms), "ms"));
    let kinds: [(_, Pick); 2] = [("write", |it| it.write_p99_ms), ("read", |it| it.read_p99_ms)];
    for (kind, pick) in kinds {
        let (before, during) = (worst("before", pick), worst("shrink", pick));
        figures.extend([
            Figure::new(format!("{kind} p99 before"), before, "ms"),
            Figure::new(format!("{kind} p99, worst window"), during, "ms"),
            Figure::new(format!("{kind} p99, worst over before"), during / before, "").at_most(1.5),
        ]);
    }
    figures
}

pub fn of_answers(results: &[Results]) -> [Figure; 5] {
    let stalls = results.iter().map(|result| result.load.longest_write_stall_ms / 1e3).collect_vec();
    let sum = |pick: fn(&Results) -> u64| results.iter().map(pick).sum::<u64>() as f64;
    [
        Figure::new("longest stall of a slot", slowest(&stalls), "s").at_most(2.0),
        Figure::new("acknowledged writes", sum(|it| it.load.counts.writes), ""),
        Figure::new("writes of unknown fate", sum(|it| it.load.counts.uncertain), "").at_most(0.0),
        Figure::new("failed requests", sum(|it| it.load.counts.failed), "").at_most(0.0),
        Figure::new(
            "keys read back, all right",
            sum(|it| it.reports().map(|report| report.read_back.keys).sum()),
            "",
        ),
    ]
}

pub fn of_growth(growth: &Resize, shrink: &Resize) -> [Figure; 3] {
    [
        Figure::new("growth time", growth.seconds, "s"),
        Figure::new("into each joiner", mb_into_each(growth), "MB/s"),
        Figure::new("over the shrink's", mb_into_each(growth) / mb_into_each(shrink), "").at_least(1.0),
    ]
}

pub fn of_repair(repair: &Resize) -> [Figure; 3] {
    [
        Figure::new("repair time", repair.seconds, "s"),
        Figure::new("data to repair", repair.least_bytes as f64 / 1e9, "GB"),
        Figure::new("into each member that is left", mb_into_each(repair), "MB/s"),
    ]
}

/// Like a shrink, the copy as a whole lasts until its slowest receiver ends.
pub fn of_plain_copy(rates: &[f64], shrink: &Resize) -> [Figure; 3] {
    let least = rates.iter().copied().fold(f64::MAX, f64::min) / 1e6;
    let share = shrink.least_bytes as f64 / 1e6 / shrink.seconds / (least * rates.len() as f64);
    [
        Figure::new("plain copy, median receiver", median(rates.to_vec()) / 1e6, "MB/s"),
        Figure::new("plain copy, slowest receiver", least, "MB/s"),
        Figure::new("the shrink's total rate over the copy's", share, "").at_least(0.9),
    ]
}

#[cfg(test)]
mod tests {
    use super::percentile_ms;

    #[test]
    fn a_percentile_weighs_each_latency_by_its_count() {
        let sorted = [(1000, 98), (2000, 1), (9000, 1)];
        assert_eq!([50, 98, 99, 100].map(|percent| percentile_ms(&sorted, percent)), [1.0, 1.0, 2.0, 9.0]);
    }
}
