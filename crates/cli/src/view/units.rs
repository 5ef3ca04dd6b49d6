//! Quantities, rounded for reading.

use std::fmt::Display;
use std::time::Duration;

use ebb_api::words::list;
pub use ebb_api::words::{bytes, count, micros, percent, seconds};
use jiff::Timestamp;

pub fn duration(duration: Duration) -> String {
    seconds(duration.as_secs_f64())
}

pub fn estimate(time: f64) -> String {
    if time < 1.0 { "under a second".into() } else { format!("about {}", seconds(time)) }
}

pub fn time(at: Timestamp) -> String {
    format!("{at:.3}")
}

/// The first few of a list, and how many more there are.
pub fn some_of(items: &[impl Display]) -> String {
    if items.is_empty() { "none".into() } else { list(items) }
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn yes_no(value: bool) -> String {
    if value { "yes" } else { "no" }.into()
}

pub fn bar(done: u64, total: u64) -> String {
    const WIDTH: usize = 20;
    let share = if total == 0 { 1.0 } else { (done as f64 / total as f64).min(1.0) };
    let filled = "#".repeat((share * WIDTH as f64) as usize);
    format!("[{filled:-<WIDTH$}] {:>3}%", (share * 100.0) as u32)
}
