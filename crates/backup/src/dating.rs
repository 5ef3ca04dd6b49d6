//! Chooses the cut for a time of day, though the clock that dated some cuts may have been wrong.
//!
//! A cut has a date and an age. While the clock is steady, the two differ by a constant *offset*. An outage raises that, and
//! only a clock that is set back lowers it.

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
    pub cut: usize,
    /// Cuts are known to have been taken until then.
    pub until: Timestamp,
    /// The clock passed that time twice.
    pub is_in_doubt: bool,
}

/// The last of these cuts at or before a time. They are in the order of their steps. A cut's exact date always gives it.
pub fn choose(cuts: &[Moment], time: Timestamp) -> Option<Choice> {
    if let Some(cut) = cuts.iter().rposition(|it| it.at == time) {
        return Some(Choice { cut, until: time, is_in_doubt: false });
    }
    let cuts = redated(cuts);
    let until =
        |cut: usize| cuts[cut].at + cuts.get(cut + 1).unwrap_or(&cuts[cut]).age.saturating_sub(cuts[cut].age);
    let covering =
        runs(&cuts).into_iter().filter(|run| (cuts[run.start].at..until(run.end - 1)).contains(&time));
    let steadiest = covering.max_by_key(|run| until(run.end - 1).duration_since(cuts[run.start].at));
    let earlier = steadiest.unwrap_or(0..cuts.len()).filter(|cut| cuts[*cut].at <= time);
    let cut = earlier.max_by_key(|cut| cuts[*cut].at)?;
    let is_in_doubt = cuts.iter().enumerate().any(|(other, it)| (other <= cut) != (it.at <= time));
    Some(Choice { cut, until: until(cut), is_in_doubt })
}

fn offset(cut: &Moment) -> SignedDuration {
    (cut.at - cut.age).as_duration()
}

/// The stretches with one offset.
fn runs(cuts: &[Moment]) -> Vec<Range<usize>> {
    let steady = cuts.chunk_by(|one, next| (offset(next) - offset(one)).abs() <= JITTER);
    steady.scan(0, |end, run| Some(std::mem::replace(end, *end + run.len())..*end)).collect()
}

/// Where the clock jumped away and back, the cuts between are dated by their ages.
fn redated(cuts: &[Moment]) -> Vec<Moment> {
    let mut cuts = cuts.to_vec();
    while let Some(wrong) = briefest_fault(&cuts) {
        let right = cuts[wrong.end];
        cuts[wrong].iter_mut().for_each(|cut| cut.at = Timestamp::UNIX_EPOCH + offset(&right) + cut.age);
    }
    cuts
}

fn briefest_fault(cuts: &[Moment]) -> Option<Range<usize>> {
    let runs = runs(cuts);
    let fault = |runs: &[Range<usize>]| {
        let wrong = runs[0].start..runs[runs.len() - 1].end;
        let (before, after) = (offset(&cuts[wrong.start.checked_sub(1)?]), offset(cuts.get(wrong.end)?));
        let slack = (after - before).max(JITTER);
        let is_away =
            |run: &Range<usize>| !(before - slack..=after + slack).contains(&offset(&cuts[run.start]));
        ((-JITTER..BRIEF_OUTAGE).contains(&(after - before)) && runs.iter().all(is_away)).then_some(wrong)
    };
    let faults = (1..=MOST_RUNS_IN_A_FAULT).flat_map(|count| runs.windows(count)).filter_map(fault);
    faults.min_by_key(|wrong| cuts[wrong.end].age.saturating_sub(cuts[wrong.start].age))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Of 100 cuts, one every 2 s, by a clock that is `ahead`.
    fn chosen(ahead: impl Fn(i64) -> i64, time: i64) -> Option<(usize, bool)> {
        let date = |second| Timestamp::from_second(second).unwrap();
        let cut = |n| Moment { step: 0, at: date(2 * n + ahead(n)), age: Duration::from_secs(2 * n as u64) };
        choose(&Vec::from_iter((0..100).map(cut)), date(time)).map(|it| (it.cut, it.is_in_doubt))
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
