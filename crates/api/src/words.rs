//! Counts, sizes and lists, as they read in every message.

use std::fmt::Display;

/// `1 member`, `2 members`, `2 processes`.
pub fn count(number: impl Display, noun: &str) -> String {
    match number.to_string().as_str() {
        "1" => format!("1 {noun}"),
        number if noun.ends_with('s') => format!("{number} {noun}es"),
        number => format!("{number} {noun}s"),
    }
}

/// Rounded for reading, where [`Size`](crate::Size) is exact.
pub fn bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().iec().to_string()
}

/// Such as `0.25 ms`, `40 ms` or `3 min 5 s`.
pub fn seconds(seconds: f64) -> String {
    let whole = seconds.round() as u64;
    match seconds {
        ..0.01 => format!("{:.2} ms", seconds * 1e3),
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..60.0 => format!("{seconds:.1} s"),
        ..3600.0 => format!("{} min {} s", whole / 60, whole % 60),
        _ => format!("{} h {} min", whole / 3600, whole / 60 % 60),
    }
}

pub fn micros(micros: u64) -> String {
    seconds(micros as f64 / 1e6)
}

/// Of a share between 0 and 1.
pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

/// `pool=gold,rack=7`, or `none`.
pub fn labels(labels: &std::collections::BTreeMap<String, String>) -> String {
    let terms = Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}")));
    if terms.is_empty() { "none".into() } else { terms.join(",") }
}

/// To the second.
pub fn time(at: jiff::Timestamp) -> String {
    format!("{at:.0}")
}

/// `a, b, c`, cut short if there are many.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    const SHOWN: usize = 9;
    let mut items = items.into_iter().fuse();
    let shown = items.by_ref().take(SHOWN).map(|item| item.to_string()).collect::<Vec<_>>().join(", ");
    match items.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

#[test]
fn a_long_list_names_nine_and_counts_the_rest() {
    assert_eq!(list(1..=9), "1, 2, 3, 4, 5, 6, 7, 8, 9");
    assert_eq!(list(1..=11), "1, 2, 3, 4, 5, 6, 7, 8, 9 and 2 more");
}
