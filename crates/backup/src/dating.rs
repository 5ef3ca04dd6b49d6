//! Chooses the consistent snapshot for a time of day, though the clock that dated some snapshots may have been wrong.
//!
//! A snapshot has a date and an age. While the clock is steady, the two differ by a constant *offset*. An outage raises
//! that, and only a clock that is set back lowers it.

use std::ops::Range;

use jiff::{SignedDuration, Timestamp};

use crate::format::Moment;

/// The two clocks aren't read at the same instant.
const JITTER: SignedDuration = SignedDuration::from_secs(1);
/// An operator may move to another host and back in this time.
const BRIEF_OUTAGE: SignedDuration = SignedDuration::from_secs(60);
const MOST_RUNS_IN_A_FAULT: usize = 8;

#[derive(Debug, PartialEq)]
pub struct Choice {
    pub snapshot: usize,
    /// Snapshots are known to have been taken until then.
    pub until: Timestamp,
    /// The clock passed that time twice.
    pub is_in_doubt: bool,
}

/// The last of these snapshots at or before a time. They are in the order of their steps. A snapshot's exact date
/// always gives it.
pub fn choose(snapshots: &[Moment], time: Timestamp) -> Option<Choice> {
    if let Some(snapshot) = snapshots.iter().rposition(|it| it.at == time) {
        return Some(Choice { snapshot, until: time, is_in_doubt: false });
    }
    let snapshots = redated(snapshots);
    let until = |snapshot: usize| {
        snapshots[snapshot].at
            + snapshots
                .get(snapshot + 1)
                .unwrap_or(&snapshots[snapshot])
                .age
                .saturating_sub(snapshots[snapshot].age)
    };
    let covering = runs(&snapshots)
        .into_iter()
        .filter(|run| (snapshots[run.start].at..until(run.end - 1)).contains(&time));
    let steadiest = covering.max_by_key(|run| until(run.end - 1).duration_since(snapshots[run.start].at));
    let earlier = steadiest.unwrap_or(0..snapshots.len()).filter(|snapshot| snapshots[*snapshot].at <= time);
    let snapshot = earlier.max_by_key(|snapshot| snapshots[*snapshot].at)?;
    let is_in_doubt = snapshots.iter().enumerate().any(|(other, it)| (other <= snapshot) != (it.at <= time));
    Some(Choice { snapshot, until: until(snapshot), is_in_doubt })
}

fn offset(snapshot: &Moment) -> SignedDuration {
    (snapshot.at - snapshot.age).as_duration()
}

/// The stretches with one offset.
fn runs(snapshots: &[Moment]) -> Vec<Range<usize>> {
    let steady = snapshots.chunk_by(|one, next| (offset(next) - offset(one)).abs() <= JITTER);
    steady.scan(0, |end, run| Some(std::mem::replace(end, *end + run.len())..*end)).collect()
}

/// Where the clock jumped away and back, the snapshots between are dated by their ages.
fn redated(snapshots: &[Moment]) -> Vec<Moment> {
    let mut snapshots = snapshots.to_vec();
    while let Some(wrong) = briefest_fault(&snapshots) {
        let right = snapshots[wrong.end];
        snapshots[wrong]
            .iter_mut()
            .for_each(|snapshot| snapshot.at = Timestamp::UNIX_EPOCH + offset(&right) + snapshot.age);
    }
    snapshots
}

fn briefest_fault(snapshots: &[Moment]) -> Option<Range<usize>> {
    let runs = runs(snapshots);
    let fault = |runs: &[Range<usize>]| {
        let wrong = runs[0].start..runs[runs.len() - 1].end;
        let (before, after) =
            (offset(&snapshots[wrong.start.checked_sub(1)?]), offset(snapshots.get(wrong.end)?));
        let slack = (after - before).max(JITTER);
        let is_away =
            |run: &Range<usize>| !(before - slack..=after + slack).contains(&offset(&snapshots[run.start]));
        ((-JITTER..BRIEF_OUTAGE).contains(&(after - before)) && runs.iter().all(is_away)).then_some(wrong)
    };
    let faults = (1..=MOST_RUNS_IN_A_FAULT).flat_map(|count| runs.windows(count)).filter_map(fault);
    faults.min_by_key(|wrong| snapshots[wrong.end].age.saturating_sub(snapshots[wrong.start].age))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Of 100 snapshots, one every 2 s, by a clock that is `ahead`.
    fn chosen(ahead: impl Fn(i64) -> i64, time: i64) -> Option<(usize, bool)> {
        let date = |second| Timestamp::from_second(second).unwrap();
        let snapshot =
            |n| Moment { step: 0, at: date(2 * n + ahead(n)), age: Duration::from_secs(2 * n as u64) };
        choose(&Vec::from_iter((0..100).map(snapshot)), date(time)).map(|it| (it.snapshot, it.is_in_doubt))
    }

    #[test]
    fn a_clock_that_was_wrong_for_a_while_changes_no_choice() {
        for error in [-86_400, -10, 10, 86_400] {
            let ahead = |n| if (40..44).contains(&n) || (60..70).contains(&n) { error } else { 0 };
            (0..100).for_each(|n| assert_eq!(chosen(ahead, 2 * n + 1), Some((n as usize, false)), "{error}"));
        }
    }

    #[test]
    fn a_time_that_came_twice_goes_by_the_steadier_clock_and_is_in_doubt() {
        let ahead = |n| if n < 90 { 0 } else { -100 };
        assert_eq!([21, 91].map(|time| chosen(ahead, time)), [Some((10, false)), Some((45, true))]);
    }

    #[test]
    fn outages_are_no_faults_of_the_clock() {
        assert_eq!([30, 51].map(|time| chosen(|n| n / 10 * 30, time)), [Some((9, false)), Some((10, false))]);
    }
}
