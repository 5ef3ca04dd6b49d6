//! Dates a consistent snapshot by most of the members' clocks, so that no one clock decides what a time restores.

use std::ops::RangeInclusive;

use jiff::{SignedDuration, Timestamp};

/// Sound clocks differ by less.
const TOLERANCE: SignedDuration = SignedDuration::from_millis(100);

/// What one clock may have shown at the snapshot's instant.
pub type Reading = RangeInclusive<Timestamp>;

pub fn agrees(reading: &Reading, time: Timestamp) -> bool {
    time.duration_since(time.clamp(*reading.start(), *reading.end())).abs() <= TOLERANCE
}

/// The operator's own time, which is the most exact, unless more than half of the readings are to one side of it.
pub fn agreed(own: Timestamp, readings: &[Reading]) -> Timestamp {
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = readings.iter().cloned().map(Reading::into_inner).unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let Some(&end) = ends.get(ends.len() / 2) else { return own };
    let start = starts[(starts.len() - 1) / 2];
    if agrees(&(start..=end), own) { own } else { own.clamp(start, end) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_host_dates_no_snapshot() {
        let date = |second| Timestamp::from_second(second).unwrap();
        let dated = |own, members: &[i64]| {
            agreed(date(own), &Vec::from_iter(members.iter().map(|it| date(*it)..=date(*it)))).as_second()
        };
        for wrong in [-86_400, -2, 2, 86_400] {
            assert_eq!(
                [dated(wrong, &[wrong, 0, 0]), dated(0, &[0, wrong, 0]), dated(0, &[0, wrong])],
                [0; 3]
            );
        }
    }
}
