//! A key that starts absent and is only incremented by one and read.

use std::collections::{BTreeMap, BTreeSet};

use super::{Fate, Tick, Verdict};

#[derive(Debug, Default)]
pub(crate) struct Counter {
    highest_answer: i64,
    /// Increments sent and not refused.
    ceiling: i64,
    /// The highest answer at the send of each request in flight.
    floors: BTreeMap<Tick, i64>,
    /// Answers to increments that a request in flight could still repeat.
    recent: BTreeSet<i64>,
}

impl Counter {
    pub fn is_untouched(&self) -> bool {
        self.ceiling == 0
    }

    pub fn begin_read(&mut self, now: Tick) {
        self.floors.insert(now, self.highest_answer);
    }

    pub fn begin_increment(&mut self, now: Tick) {
        self.begin_read(now);
        self.ceiling += 1;
    }

    pub fn cancel_read(&mut self, sent: Tick) {
        self.finish(sent);
    }

    pub fn cancel_increment(&mut self, fate: Fate, sent: Tick) {
        self.ceiling -= i64::from(fate == Fate::Refused);
        self.finish(sent);
    }

    pub fn end_read(&mut self, found: i64, sent: Tick) -> Verdict {
        let floor = self.finish(sent);
        self.check(found, floor)
    }

    pub fn end_increment(&mut self, result: i64, sent: Tick) -> Verdict {
        let repeated = !self.recent.insert(result);
        let floor = self.finish(sent);
        self.check(result, floor + 1)?;
        if repeated { Err(format!("two increments both returned {result}, so one was lost")) } else { Ok(()) }
    }

    fn check(&mut self, answer: i64, least: i64) -> Verdict {
        self.highest_answer = self.highest_answer.max(answer);
        if answer < least {
            Err(format!("the counter is {answer}, but must be at least {least}: increments were lost"))
        } else if answer > self.ceiling {
            Err(format!(
                "the counter is {answer}, but only {} increments can have taken effect",
                self.ceiling
            ))
        } else {
            Ok(())
        }
    }

    /// Returns the request's floor.
    fn finish(&mut self, sent: Tick) -> i64 {
        let floor = self.floors.remove(&sent).expect("the request began");
        let lowest = self.floors.first_key_value().map_or(i64::MAX, |(_, &floor)| floor);
        while self.recent.first().is_some_and(|&answer| answer <= lowest) {
            self.recent.pop_first();
        }
        floor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_two_in_flight() -> Counter {
        let mut counter = Counter::default();
        counter.begin_increment(1);
        counter.begin_increment(2);
        counter
    }

    #[test]
    fn overlapping_increments_may_finish_in_any_order_but_never_agree() {
        for (first, second, right) in [(1, 2, true), (2, 1, true), (1, 1, false), (1, 3, false)] {
            let mut counter = with_two_in_flight();
            counter.end_increment(first, 1).unwrap();
            assert_eq!(counter.end_increment(second, 2).is_ok(), right);
        }
    }

    #[test]
    fn an_uncertain_increment_may_count_and_a_refused_one_may_not() {
        for (found, right) in [(0, true), (1, true), (2, false)] {
            let mut counter = with_two_in_flight();
            counter.cancel_increment(Fate::Uncertain, 1);
            counter.cancel_increment(Fate::Refused, 2);
            counter.begin_read(3);
            assert_eq!(counter.end_read(found, 3).is_ok(), right);
        }
    }
}
