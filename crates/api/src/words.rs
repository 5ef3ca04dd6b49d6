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
