//! Makes sure that a learner catches up, by slowing a shard whose writes outrun it.
//!
//! While a learner takes the log and is more than a window behind, the shard commits three entries for every four that
//! the learner syncs. That binds only if the learner would otherwise gain less. While it takes files, the shard's pace
//! is halved each time that they turn out too old, apart from the first time, when they came at the copy's own pace.
//!
//! A learner that has stopped slows nothing, and no write is held for more than two periods.

use std::time::Duration;

use ebb_protocol::Time;

const PERIOD: Duration = Duration::from_secs(1);

/// Indexes in the shard's log.
#[derive(Clone, Copy)]
pub(crate) struct Marks {
    pub last: u64,
    pub committed: u64,
    /// At the learner.
    pub synced: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Behind {
    InFiles,
    InLog,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    period: Option<(Time, Marks)>,
    /// The entries that this period may commit.
    allowance: Option<u64>,
    committed_per_period: u64,
    has_been_outrun: bool,
    allowance_while_shipping: Option<u64>,
}

impl CatchUp {
    /// The log no longer reaches back to the files that the learner was given.
    pub fn note_outrun(&mut self) {
        if std::mem::replace(&mut self.has_been_outrun, true) {
            self.allowance_while_shipping = Some(self.committed_per_period / 2);
        }
    }

    pub fn tick(&mut self, now: Time, behind: Option<Behind>, marks: Marks) {
        let Some(behind) = behind else {
            (self.period, self.allowance) = (None, None);
            return;
        };
        let (since, before) = *self.period.get_or_insert((now, marks));
        if now < since + PERIOD {
            return;
        }
        let per_period = |entries: u64| (entries as f64 * PERIOD.div_duration_f64(now - since)) as u64;
        self.committed_per_period = per_period(marks.committed.saturating_sub(before.committed));
        let synced = per_period(marks.synced.saturating_sub(before.synced));
        let allowance = match behind {
            Behind::InFiles => self.allowance_while_shipping,
            Behind::InLog => (before.synced > 0 && synced > 0).then_some(synced - synced / 4),
        };
        self.allowance = allowance.map(|entries| entries.max(marks.last - marks.committed));
        self.period = Some((now, marks));
    }

    /// The last entry that may be committed now.
    pub fn commit_limit(&self, now: Time) -> Option<u64> {
        let (allowance, (since, marks)) = (self.allowance?, self.period?);
        let periods = now.saturating_sub(since).div_duration_f64(PERIOD);
        Some(marks.committed.saturating_add((allowance as f64 * periods).ceil() as u64))
    }
}
