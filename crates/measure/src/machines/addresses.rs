//! Each address's write p99 in each window of a shrink, and the host of its gateway.

use std::net::IpAddr;

use ebb::view::table;
use itertools::Itertools;
use serde::Serialize;

use super::figures::windows;
use super::messages::Results;
use super::watch::Placements;
use crate::Figure;
use crate::figure::{median, slowest};

#[derive(Serialize)]
#[serde(transparent)]
pub struct Latencies(Vec<Span>);

#[derive(Serialize)]
struct Span {
    name: String,
    /// Seconds since the request to shrink.
    from: f64,
    to: f64,
    addresses: Vec<Served>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Served {
    address: IpAddr,
    host: String,
    write_p99_ms: f64,
}

impl Latencies {
    /// `addresses` are in the order of `results`.
    pub fn of(results: &[Results], addresses: &[IpAddr], placements: &Placements) -> Latencies {
        let each = Vec::from_iter(results.chunks(1).map(windows));
        let (mut spans, mut elapsed) = (Vec::new(), 0.0);
        for (index, window) in each[0].iter().enumerate() {
            let (from, to) = match &*window.name {
                "before" => (-window.seconds, 0.0),
                "shrink" | "deletion" => (elapsed, elapsed + window.seconds),
                _ => continue,
            };
            elapsed = to;
            // The gateways are first asked just after the request.
            let served = addresses.iter().zip(&each).map(|(&address, windows)| Served {
                address,
                host: placements.hosts_of(address, to.max(5.0)),
                write_p99_ms: windows[index].write_p99_ms,
            });
            if window.has_percentiles() {
                spans.push(Span { name: window.name.clone(), from, to, addresses: served.collect() });
            }
        }
        Latencies(spans)
    }

    pub fn text(&self) -> String {
        let row = |span: &Span| {
            let cell = |it: &Served| format!("{:>5.0} {:<4}", it.write_p99_ms, it.host);
            [span.title(), span.addresses.iter().map(cell).join(" ")]
        };
        table(["WINDOW", "EACH ADDRESS'S WRITE P99 IN MS, AND ITS GATEWAY'S HOST"], self.0.iter().map(row))
    }

    /// The deletion's window has no target.
    pub fn figures(&self) -> Vec<Figure> {
        let worst = |name: &str, pick: fn(&Span) -> f64| {
            slowest(&self.0.iter().filter(|span| span.name == name).map(pick).collect_vec())
        };
        let (spread, rise) = (
            worst("shrink", |it| it.worst() / it.median()),
            worst("shrink", Span::median) / worst("before", Span::median),
        );
        let mut figures = vec![
            Figure::new("write p99, worst address over the median one", spread, "x").at_most(3.0),
            Figure::new("write p99 of the median address, worst over before", rise, "x").at_most(1.5),
        ];
        for span in &self.0 {
            figures.extend([
                Figure::new(format!("  {}, median address", span.title()), span.median(), "ms"),
                Figure::new(format!("  {}, worst address", span.title()), span.worst(), "ms"),
            ]);
        }
        figures
    }
}

impl Span {
    fn title(&self) -> String {
        format!("{:.0} to {:.0} s, {}", self.from, self.to, self.name)
    }

    fn p99s(&self) -> Vec<f64> {
        self.addresses.iter().map(|it| it.write_p99_ms).collect()
    }

    fn median(&self) -> f64 {
        median(self.p99s())
    }

    fn worst(&self) -> f64 {
        slowest(&self.p99s())
    }
}
