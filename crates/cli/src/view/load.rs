//! What the load generator saw.

use ebb_check::{Interval, Latency, Progress, Report, UncertainByCause};

use super::units::{count, seconds};
use super::{Facts, indent, table};

pub fn running(progress: &Progress) -> String {
    let counts = &progress.counts;
    let mut line = format!("{} writes, {} reads, {} wrong", counts.writes, counts.reads, counts.wrong);
    if let Some(Interval { reads, writes, .. }) = &progress.recent {
        let rate = reads.per_second + writes.per_second;
        line += &format!("; now {rate:.0} requests/s, p99 {:.1} ms", reads.p99_ms.max(writes.p99_ms));
    }
    line
}

pub fn report(report: &Report) -> String {
    let (counts, read_back) = (&report.counts, &report.read_back);
    let mut facts = Facts::default();
    facts.add("Writes", latency(&report.writes, report.worst_write_p99_ms));
    facts.add("Reads", latency(&report.reads, report.worst_read_p99_ms));
    facts.add(
        "Trouble",
        format!(
            "{} retried, {} given up, {} of unknown fate",
            counts.retries, counts.failed, counts.uncertain
        ),
    );
    if counts.uncertain > 0 {
        let UncertainByCause { reply, closed, timeout } = counts.uncertain_by_cause;
        facts.add(
            "Unknown fates",
            format!("{reply} answered UNCERTAIN, {closed} lost their connection, {timeout} timed out"),
        );
    }
    facts.add("Longest stall", seconds(report.longest_write_stall_ms / 1e3));
    facts.add("Wrong answers", counts.wrong.to_string());
    facts.add(
        "Read back",
        format!(
            "{}: {} wrong, {} unreadable",
            count(read_back.keys, "key"),
            read_back.wrong,
            read_back.unreadable
        ),
    );
    facts.add_all("FAILED", report.violations.iter().cloned());
    format!("{} of load\n{}", seconds(report.seconds), facts.indented())
}

fn latency(latency: &Latency, worst_p99_ms: f64) -> String {
    let Latency { count, per_second, p50_ms, p99_ms, max_ms } = latency;
    format!(
        "{count} at {per_second:.0}/s: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms ({worst_p99_ms:.2} in the worst 5 s), max {max_ms:.1} ms"
    )
}

pub fn windows<'a>(windows: impl IntoIterator<Item = (&'a str, &'a Interval)>) -> String {
    let rows = windows.into_iter().map(|(name, Interval { at_seconds, seconds, reads, writes })| {
        let percentiles = |latency: &Latency| format!("{:.2} / {:.2}", latency.p50_ms, latency.p99_ms);
        [
            name.into(),
            format!("{at_seconds:.1}-{:.1}", at_seconds + seconds),
            format!("{:.0}", writes.per_second),
            percentiles(writes),
            format!("{:.0}", reads.per_second),
            percentiles(reads),
        ]
    });
    indent(&table(["WINDOW", "SECONDS", "WRITES/S", "P50 / P99 MS", "READS/S", "P50 / P99 MS"], rows))
}
