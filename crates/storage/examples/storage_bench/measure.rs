//! What the kernel says about this process, and percentiles.

use std::time::{Duration, Instant};

/// The number after `name` in a file under `/proc/self`.
pub fn proc_field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

pub fn private_mib() -> u64 {
    proc_field("status", "RssAnon:") >> 10
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
    ticks.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

pub struct Phase {
    start: Instant,
    cpu_seconds: f64,
}

impl Phase {
    pub fn start() -> Self {
        Self { start: Instant::now(), cpu_seconds: cpu_seconds() }
    }

    pub fn seconds(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    pub fn summary(&self) -> String {
        let cores = (cpu_seconds() - self.cpu_seconds) / self.seconds();
        format!("{:.2} s, {cores:.1} cores, {} MiB", self.seconds(), private_mib())
    }
}

pub fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| {
        times.get((times.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or_default()
    };
    format!("p50 {:.2?} p99 {:.2?} max {:.2?}", at(0.5), at(0.99), at(1.0))
}

/// Megabytes, write requests and cache flushes so far, by anyone, on the device that holds `path`.
pub fn device_counters(path: &std::path::Path) -> [f64; 3] {
    let device = rustix::fs::stat(path).unwrap().st_dev;
    let stat = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    let stat = std::fs::read_to_string(stat).unwrap_or_default();
    let field = |place| stat.split_whitespace().nth(place).map_or(0.0, |field: &str| field.parse().unwrap());
    [field(6) * 512.0 / 1e6, field(4), field(15)]
}
