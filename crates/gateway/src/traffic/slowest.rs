//! The slowest requests of each of the last ten minutes, so that one bad moment doesn't hide the later ones.

use std::collections::VecDeque;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::traffic::SlowRequest;

const PERIOD: Duration = Duration::from_secs(60);
const KEPT: Duration = Duration::from_secs(600);
const KEPT_OF_A_PERIOD: usize = 16;

#[derive(Default)]
pub struct Slowest {
    /// Each after its start. The slowest request comes first.
    periods: VecDeque<(Time, Vec<SlowRequest>)>,
    /// What a request must take to be kept in the latest.
    least: Duration,
}

impl Slowest {
    pub fn note(&mut self, took: Duration, now: Time, describe: impl FnOnce() -> SlowRequest) {
        if self.periods.back().is_none_or(|(began, _)| now >= *began + PERIOD) {
            self.periods.retain(|(began, _)| now < *began + KEPT);
            self.periods.push_back((now, Vec::new()));
            self.least = Duration::ZERO;
        }
        if let Some((_, kept)) = self.periods.back_mut().filter(|_| took > self.least) {
            kept.truncate(KEPT_OF_A_PERIOD - 1);
            kept.insert(kept.partition_point(|other| other.times.total() >= took), describe());
            self.least = kept.get(KEPT_OF_A_PERIOD - 1).map_or(Duration::ZERO, |last| last.times.total());
        }
    }

    pub fn list(&self, now: Time) -> Vec<SlowRequest> {
        self.periods
            .iter()
            .filter(|(began, _)| now < *began + KEPT)
            .flat_map(|(_, kept)| kept.clone())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::metrics::RequestTimes;

    use super::*;

    #[test]
    fn it_keeps_each_minutes_slowest_for_ten_minutes() {
        let mut slowest = Slowest::default();
        for (millis, now) in (1..=1000).map(|step| (step * 7 % 1000, Time::ZERO)).chain([(3, PERIOD)]) {
            let times = RequestTimes { queued: Duration::from_millis(millis), ..RequestTimes::default() };
            slowest.note(times.total(), now, || SlowRequest { times, ..SlowRequest::default() });
        }
        let millis = |now| Vec::from_iter(slowest.list(now).iter().map(|it| it.times.total().as_millis()));
        assert_eq!(millis(PERIOD), Vec::from_iter((984..1000).rev().chain([3])));
        assert_eq!(millis(KEPT), [3]);
    }
}
