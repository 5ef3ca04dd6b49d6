//! Moves an operator that makes no progress to another host.
//!
//! The operator reports every 0.4 s, unless it is frozen or its log's disk hangs. A report shows progress unless its
//! watch has failed again, or it names a cluster that doesn't answer the operator, but does answer the orchestrator.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{Command, OPERATOR_POD, OperatorMetrics, PodSelection, Uid};
use futures::future::join_all;

use crate::service::Service;

/// Checks are counted, not time, so that a pause of this process or its machine is not held against the operator.
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// So that an operator whose machines are all overloaded gets the time that it needs.
const MOST_DOUBLINGS: u32 = 4;
/// At most this many of the clusters that a report names are asked.
const MOST_ASKED: usize = 4;
/// The operator's next report waits for this, and a cluster that takes longer says nothing of the operator.
const ANSWER_WITHIN: Duration = Duration::from_millis(900);

/// When the operator last showed progress, and the cluster that it has been cut off from since.
pub struct OperatorProgress(Mutex<(Instant, Option<String>)>);

impl OperatorProgress {
    pub fn new() -> Self {
        OperatorProgress(Mutex::new((Instant::now(), None)))
    }

    pub fn away_for(&self) -> Duration {
        self.state().0.elapsed()
    }

    fn state(&self) -> MutexGuard<'_, (Instant, Option<String>)> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[derive(Default)]
struct Watchdog {
    limit: Duration,
    pod: Option<Uid>,
    /// It has yet to show any progress. No deleted pod comes back until it does, so it gets half the time.
    is_starting: bool,
    stalled_for: Duration,
    watched_for: Duration,
    moves_in_a_row: u32,
}

impl Watchdog {
    /// Due each [`CHECK_EVERY`]. Returns for how long the operator has stalled, if it is to be moved.
    fn check(&mut self, pod: Option<Uid>, has_progressed: bool) -> Option<Duration> {
        if pod != self.pod || pod.is_none() {
            let (stalled_for, watched_for) = Default::default();
            *self = Watchdog { pod, is_starting: true, stalled_for, watched_for, ..*self };
            return None;
        }
        self.watched_for += CHECK_EVERY;
        self.stalled_for += CHECK_EVERY;
        if has_progressed {
            (self.is_starting, self.stalled_for) = (false, Duration::ZERO);
            if self.watched_for >= 2 * self.limit {
                self.moves_in_a_row = 0;
            }
        }
        let limit = self.limit * (1 << self.moves_in_a_row.min(MOST_DOUBLINGS));
        (self.stalled_for >= if self.is_starting { limit / 2 } else { limit }).then(|| {
            self.moves_in_a_row += 1;
            std::mem::take(&mut self.stalled_for)
        })
    }
}

impl Service {
    pub async fn note_operator(&self, report: OperatorMetrics) {
        let (lease, unanswered) = (report.lease, report.unanswered.clone());
        let earlier = self.collector.operator().filter(|(_, it)| it.lease == lease);
        let is_following = earlier.is_none_or(|(_, it)| it.watch_errors == report.watch_errors);
        self.collector.note_operator(report);
        let picked =
            rand::seq::index::sample(&mut rand::rng(), unanswered.len(), unanswered.len().min(MOST_ASKED));
        let ask = async |name: &String| {
            tokio::time::timeout(ANSWER_WITHIN, self.observer.observe(name)).await.ok()?.map(|_| name.clone())
        };
        let answers = join_all(picked.into_iter().map(|index| ask(&unanswered[index]))).await;
        if is_following && lease == self.feed.read().objects.lease.number {
            match answers.into_iter().flatten().next() {
                None => *self.operator.state() = (Instant::now(), None),
                cut_off_from => self.operator.state().1 = cut_off_from,
            }
        }
    }

    /// Deleting the pod also takes its lease, so the process is harmless if it wakes before its agent has killed it.
    pub async fn move_stalled_operators(&self, limit: Duration) -> ! {
        let pod = || self.feed.read().objects.pods.get(OPERATOR_POD).map(|pod| pod.metadata.uid);
        let mut watchdog = Watchdog { limit, pod: pod(), ..Watchdog::default() };
        let mut seen = self.operator.state().0;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let progressed_at = self.operator.state().0;
            let has_progressed = std::mem::replace(&mut seen, progressed_at) != progressed_at;
            let Some(stalled_for) = watchdog.check(pod(), has_progressed) else { continue };
            let by = match self.operator.state().1.take() {
                Some(cluster) => {
                    format!("the orchestrator, since it could not reach {cluster} for {stalled_for:?}")
                }
                None => format!("the orchestrator, which had not heard from it for {stalled_for:?}"),
            };
            let pods = PodSelection::Named(vec![OPERATOR_POD.into()]);
            let _ = self.command(Command::DeletePods { pods, new_addresses: false }, by.into(), false).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_until_moved(watchdog: &mut Watchdog, pod: u64, works_for_checks: u32) -> u64 {
        let pod = Some(Uid(pod));
        (0..works_for_checks).for_each(|check| assert_eq!(watchdog.check(pod, check % 5 == 4), None));
        std::iter::repeat_with(|| watchdog.check(pod, false)).flatten().next().unwrap().as_secs()
    }

    #[test]
    fn each_pod_in_a_row_that_stalls_gets_longer_until_one_has_worked() {
        let mut watchdog =
            Watchdog { limit: Duration::from_secs(4), pod: Some(Uid(1)), ..Watchdog::default() };
        let waits = [1, 2, 3, 4, 5, 6].map(|pod| seconds_until_moved(&mut watchdog, pod, 0));
        assert_eq!(waits, [4, 4, 8, 16, 32, 32]);
        assert_eq!(seconds_until_moved(&mut watchdog, 7, 10), 64);
        assert_eq!(seconds_until_moved(&mut watchdog, 8, 100), 4);
    }

    #[test]
    fn a_pod_that_a_person_replaced_must_start_in_half_the_time() {
        let mut watchdog =
            Watchdog { limit: Duration::from_secs(4), pod: Some(Uid(1)), ..Watchdog::default() };
        assert_eq!(seconds_until_moved(&mut watchdog, 2, 0), 2);
    }
}
