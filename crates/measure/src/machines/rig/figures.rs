//! The figures that only the rig has, beside their targets.

use anyhow::Result;
use itertools::Itertools;

use super::meters::{Counters, Reading};
use super::options::Shape;
use super::slowdown::Slowed;
use crate::Figure;
use crate::figure::slowest;
use crate::machines::figures::{Window, worst};
use crate::machines::resize::Resize;

/// What most distributions let a program ask for as a socket's buffer.
const STOCK_SOCKET_BYTES: f64 = 212_992.0;
/// Flushes keep adding tables, so a little is always left to read back.
const NEARLY_READ: f64 = 0.01;

/// The least time in which any plan could move `bytes` into the survivors, where the largest replica that moves has
/// `largest` and must end on one of them. `slowed` has the second from which a survivor is slower, and its rate then.
///
/// Senders never bind, since they outnumber the survivors. Nor does the proof, since a disk's reads have their own cap.
fn roofline_seconds(shape: &Shape, bytes: u64, largest: u64, slowed: &[(f64, f64)]) -> f64 {
    let mut rate = shape.copy_rate() * f64::from(shape.to);
    let mut seconds = bytes as f64 / rate;
    for (from, own) in slowed {
        let rest = rate - (shape.copy_rate() - own);
        seconds += (seconds - from).max(0.0) * (rate / rest - 1.0);
        rate = rest;
    }
    seconds.max(largest as f64 / shape.copy_rate())
}

/// Comparisons and reading back run beside the drain and each other, so each counts only for what outlasts the drain.
pub fn of_time(
    shape: &Shape,
    shrink: &Resize,
    largest: u64,
    readings: &[Reading],
    slowed: &[Slowed],
) -> [Figure; 7] {
    let since = |it: &Slowed| (it.when - shrink.began.expect("it has ended")).as_secs_f64();
    let slowed = slowed.iter().filter(|it| !it.leaves).map(|it| (since(it), it.copy_rate)).collect_vec();
    let (roofline, drained) =
        (roofline_seconds(shape, shrink.least_bytes, largest, &slowed), shrink.reached(1.0));
    let compared = readings.iter().rfind(|reading| reading.is_comparing).map_or(0.0, |reading| reading.at);
    let unread = || shrink.samples.iter().map(|it| (it.at, it.drain.bytes_to_read_back.unwrap_or(0) as f64));
    let most = slowest(&unread().map(|(_, bytes)| bytes).collect_vec());
    let read = unread().rfind(|(_, bytes)| *bytes > NEARLY_READ * most).map_or(0.0, |(at, _)| at);
    let after_drain = |at: f64| (at.min(shrink.seconds) - drained).max(0.0);
    [
        Figure::new("time over the roofline", shrink.seconds / roofline, "x").at_most(1.25),
        Figure::new("roofline", roofline, "s"),
        Figure::new("drain, to the last byte", drained, "s"),
        Figure::new("then comparisons", after_drain(compared), "s"),
        Figure::new("then reading back", after_drain(read), "s"),
        Figure::new("after all three", shrink.seconds - drained - after_drain(compared.max(read)), "s"),
        Figure::new("largest replica to move", largest as f64 / 1e9, "GB"),
    ]
}

/// A window may have 1.5 times the p99 before, or 5 ms more. The deletion's has no target.
pub fn of_windows(windows: &[Window]) -> Vec<Figure> {
    let before = worst(windows, "before", |it| it.write_p99_ms);
    let limit = (100.0 * (1.0 + 5.0 / before).max(1.5)).round() / 100.0;
    let during = worst(windows, "shrink", |it| it.write_p99_ms);
    let mut figures = vec![
        Figure::new("writes before", worst(windows, "before", |it| it.writes_per_second), "/s"),
        Figure::new("write p50 before", worst(windows, "before", |it| it.write_p50_ms), "ms"),
        Figure::new("write p99 before", before, "ms"),
        Figure::new("write p99, worst window", during, "ms"),
        Figure::new("write p99, worst over before", during / before, "x").at_most(limit),
    ];
    let mut start = 0.0;
    for window in windows.iter().filter(|window| ["shrink", "deletion"].contains(&&*window.name)) {
        let name = format!("  {start:.0} to {:.0} s, {}", start + window.seconds, window.name);
        figures
            .extend(window.has_percentiles().then(|| Figure::new(name, window.write_p99_ms / before, "x")));
        start += window.seconds;
    }
    figures
}

/// What the links and disks carried, the clients' share included, and what else the real machine was doing.
pub fn of_hardware(shape: &Shape, shrink: &Resize, readings: &[Reading]) -> Result<Vec<Figure>> {
    let request = readings.iter().rposition(|reading| reading.at <= 0.0).unwrap_or(0);
    let (first, began, last) = (&readings[0], &readings[request], &readings[readings.len() - 1]);
    let mut figures = Vec::new();
    type Meter = (&'static str, fn(&Counters) -> u64, u64);
    let meters: [Meter; 4] = [
        ("received", |it| it.received, shape.link_rate),
        ("sent", |it| it.sent, shape.link_rate),
        ("read", |it| it.read, shape.disk_rate),
        ("written", |it| it.written, shape.disk_rate),
    ];
    for (name, pick, cap) in meters {
        let busiest = |from: &Reading, to: &Reading| {
            let bytes = from.hosts.iter().zip(&to.hosts).map(|(from, to)| pick(to) - pick(from)).max();
            100.0 * bytes.unwrap_or(0) as f64 / (to.at - from.at) / cap as f64
        };
        let bytes = (last.total(pick) - began.total(pick)) as f64;
        figures.extend([
            Figure::new(format!("{name} for each byte to move"), bytes / shrink.least_bytes as f64, "B"),
            Figure::new("  on the busiest host, before", busiest(first, began), "% of its cap"),
            Figure::new("  and during the shrink", busiest(began, last), "% of its cap"),
        ]);
    }
    let idle = (last.idle_ticks - first.idle_ticks) as f64 / (last.all_ticks - first.all_ticks) as f64;
    let most = |pick: fn(&Reading) -> f64| slowest(&readings.iter().map(pick).collect_vec());
    let used = last.total(|it| it.processor_nanos) - began.total(|it| it.processor_nanos);
    figures.extend([
        Figure::new(
            "the hosts' processors, in the shrink",
            used as f64 / 1e9 / (last.at - began.at),
            "cores",
        ),
        Figure::new("the disks' memory, at most", most(|it| it.space_bytes as f64 / 1e9), "GB"),
        Figure::new("the real machine's processors, idle", 100.0 * idle, "%"),
        Figure::new("its load average, at most", most(|it| it.load_average.into()), ""),
        Figure::new("its limit on a socket's buffer", socket_limit()?, "B").at_most(STOCK_SOCKET_BYTES),
    ]);
    Ok(figures)
}

/// Linux has one for all network namespaces, so the rig can only report it.
fn socket_limit() -> Result<f64> {
    let read = |name| -> Result<f64> {
        Ok(std::fs::read_to_string(format!("/proc/sys/net/core/{name}"))?.trim().parse()?)
    };
    Ok(read("rmem_max")?.max(read("wmem_max")?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_roofline_is_the_fullest_survivors_bytes_at_the_lower_cap() {
        let shape = Shape { to: 6, link_rate: 1514, disk_rate: 100, ..Shape::default() };
        assert_eq!(roofline_seconds(&shape, 6000, 200, &[]), 10.0);
        assert_eq!(roofline_seconds(&shape, 6000, 2000, &[]), 20.0);
        assert_eq!(roofline_seconds(&Shape { disk_rate: 9000, ..shape }, 6000, 2896, &[]).round(), 2.0);
    }

    #[test]
    fn the_other_survivors_make_up_for_those_that_are_slowed() {
        let shape = Shape { to: 6, link_rate: 1514, disk_rate: 100, ..Shape::default() };
        let seconds = |slowed| roofline_seconds(&shape, 6000, 200, slowed).round();
        // After 4 s, 3,600 bytes are left for a rate of 450.
        assert_eq!(seconds(&[(4.0, 25.0), (4.0, 25.0)]), 12.0);
        assert_eq!(seconds(&[(11.0, 0.0)]), 10.0);
    }
}
