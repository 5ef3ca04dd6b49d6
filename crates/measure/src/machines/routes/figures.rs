//! The figures of a route's turns.

use std::fmt;

use crate::Figure;
use crate::figure::{median, slowest};
use crate::machines::figures::windows;
use crate::machines::gauge::Work;
use crate::machines::messages::Results;

const COLUMNS: [(&str, &str); 14] = [
    ("write p50", "ms"),
    ("write p99", "ms"),
    ("read p99", "ms"),
    ("requests answered", "/s"),
    ("requests failed or of unknown fate", ""),
    ("members sidelined", ""),
    ("busiest host's packets", "thousand/s"),
    ("busiest host's processes", "cores"),
    ("hosts' packets for a request", ""),
    ("hosts' processes for a request", "µs"),
    ("client machines' processes for a request", "µs"),
    ("all machines' processors in use", "cores"),
    ("withheld by the machines' hosts", "cores"),
    ("most withheld from one machine", "cores"),
];

/// The columns that are added up over the turns.
const FAULTS: [usize; 2] = [4, 5];

pub struct Turn([f64; COLUMNS.len()]);

impl Turn {
    pub fn of(results: &[Results], work: &Work, sidelined: usize) -> Turn {
        let window = windows(results).into_iter().find(|it| it.name == "measured").expect("it was begun");
        let rate = window.writes_per_second + window.reads_per_second;
        let failed: u64 = results.iter().map(|it| it.load.counts.failed + it.load.counts.uncertain).sum();
        let (packets, cores): (Vec<_>, Vec<_>) = work.hosts.iter().map(|it| (it.packets, it.cores)).unzip();
        let micros = |cores: f64| cores * 1e6 / rate;
        Turn([
            window.write_p50_ms,
            window.write_p99_ms,
            window.read_p99_ms,
            rate,
            failed as f64,
            sidelined as f64,
            slowest(&packets) / 1e3,
            slowest(&cores),
            packets.iter().sum::<f64>() / rate,
            micros(cores.iter().sum()),
            micros(work.clients.iter().map(|it| it.cores).sum()),
            work.busy_cores,
            work.withheld_cores,
            work.most_withheld_cores,
        ])
    }
}

impl fmt::Display for Turn {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, _, rate, failed, _, packets, cores, .., withheld, most] = self.0;
        write!(out, "write p50 {p50:.1} ms, p99 {p99:.1} ms, {rate:.0}/s, {failed} failed; ")?;
        write!(out, "busiest host {packets:.1} thousand packets/s, {cores:.2} cores; ")?;
        write!(out, "{withheld:.1} cores withheld, {most:.1} from one machine")
    }
}

fn all(turns: &[Turn], column: usize) -> Vec<f64> {
    turns.iter().map(|turn| turn.0[column]).collect()
}

/// The median of each column, and the worst p99.
pub fn of_route(name: &str, turns: &[Turn]) -> Vec<Figure> {
    let figure = |(column, (what, unit)): (usize, (&str, &'static str))| {
        let (name, values) = (format!("{name}: {what}"), all(turns, column));
        match FAULTS.contains(&column) {
            true => Figure::new(name, values.iter().sum(), unit).at_most(0.0),
            false => Figure::new(name, median(values), unit),
        }
    };
    let mut figures = Vec::from_iter(COLUMNS.into_iter().enumerate().map(figure));
    figures.insert(2, Figure::new(format!("{name}: write p99, worst turn"), slowest(&all(turns, 1)), "ms"));
    figures
}

/// Of the writes' latencies.
pub fn of_ratios(name: &str, turns: &[Turn], first: &[Turn], target: f64) -> [Figure; 2] {
    [0, 1].map(|column| {
        let ratio = median(all(turns, column)) / median(all(first, column));
        Figure::new(format!("{name}: {} over the first route's", COLUMNS[column].0), ratio, "")
            .at_most(target)
    })
}
