//! When each of a cluster's two loops makes its next pass. News of the cluster ends any wait early.

use std::time::Duration;

use ebb_protocol::Time;

use crate::{Failure, Progress};

/// The database sends no events, so a running operation is observed this often. Members and shards add a little,
/// which bounds the share of the leader's time that this takes.
const BUSY: Duration = Duration::from_millis(10);
const BUSY_PER_MEMBER: Duration = Duration::from_micros(100);
const BUSY_PER_100_SHARDS: Duration = Duration::from_millis(1);
/// With more shards, an observation holds the leader for tens of milliseconds, so each further one counts thrice.
const MANY_SHARDS: u32 = 2048;
/// An operation that shows no progress is observed less and less often, down to this.
const STALLED: Duration = Duration::from_millis(250);
/// A converged cluster is observed this often, to notice dead members and drift.
const IDLE: Duration = Duration::from_secs(1);
/// More passes than this in a row that all act are slowed down, in case an order never takes effect.
const LONGEST_BURST: u32 = 50;
/// After a call to the orchestrator has failed.
pub const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    Now,
    NewsOr(Duration),
    News,
    /// Another operator has taken over, and this process must end.
    Stop(Failure),
}

/// After a pass of [`crate::keep_pods`].
pub fn after_keeping_pods(outcome: Result<Progress, Failure>) -> Next {
    match outcome {
        Err(failure) if failure.is_fenced() => Next::Stop(failure),
        Ok(Progress::Converged) => Next::News,
        _ => Next::NewsOr(RETRY),
    }
}

/// For the loop of [`crate::reconcile`].
#[derive(Debug, Default)]
pub struct Pacer {
    last: Option<Progress>,
    progressed_at: Time,
    burst: u32,
}

impl Pacer {
    pub fn after_pass(&mut self, outcome: Result<Progress, Failure>, members: usize, now: Time) -> Next {
        let progress = match outcome {
            Ok(progress) => progress,
            Err(failure) if failure.is_fenced() => return Next::Stop(failure),
            Err(_) => Progress::Waiting { bytes_left: 0, shards: 0 },
        };
        if self.last.as_ref() != Some(&progress) {
            *self = Pacer { last: Some(progress.clone()), progressed_at: now, burst: 0 };
        }
        self.burst = self.burst.saturating_add(1);
        let shards = if let Progress::Waiting { shards, .. } = progress { shards as u32 } else { 0 };
        let shards = shards + 2 * shards.saturating_sub(MANY_SHARDS);
        let busy = BUSY + BUSY_PER_MEMBER * members as u32 + BUSY_PER_100_SHARDS * (shards / 100);
        match progress {
            Progress::Acted if self.burst < LONGEST_BURST => Next::Now,
            Progress::Converged => Next::NewsOr(IDLE),
            _ => Next::NewsOr((now.saturating_sub(self.progressed_at) / 20).min(STALLED).max(busy)),
        }
    }
}
