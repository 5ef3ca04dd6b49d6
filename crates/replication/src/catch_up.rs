//! Makes sure that a learner catches up, by slowing a shard whose writes outrun it.
//!
//! While a learner takes the log and is more than a window behind, the shard commits three entries for every four that
//! the learner syncs. That binds only if the learner would otherwise gain less. While it takes files, the shard's pace
//! is halved each time that they turn out too old, apart from the first time, when they came at the copy's own pace.
//!
//! A learner that has stopped slows nothing, and no write is held for more than two periods.

use std::time::Duration;

use ebb_protocol::Time;

use crate::timing::TICK;

const PERIOD: Duration = Duration::from_secs(1);

/// Indexes in the shard's log.
#[derive(Clone, Copy)]
pub(crate) struct Indexes {
    pub last: u64,
    pub committed: u64,
    /// The last index that the learner has synced.
    pub synced: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Behind {
    InFiles,
    InLog,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    period: Option<(Time, Indexes)>,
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

    pub fn tick(&mut self, now: Time, behind: Option<Behind>, indexes: Indexes) {
        let Some(behind) = behind else {
            (self.period, self.allowance) = (None, None);
            return;
        };
        let (since, before) = *self.period.get_or_insert((now, indexes));
        if now < since + PERIOD {
            return;
        }
        let per_period = |entries: u64| (entries as f64 * PERIOD.div_duration_f64(now - since)) as u64;
        self.committed_per_period = per_period(indexes.committed.saturating_sub(before.committed));
        let synced = per_period(indexes.synced.saturating_sub(before.synced));
        let allowance = match behind {
            Behind::InFiles => self.allowance_while_shipping,
            Behind::InLog => (before.synced > 0 && synced > 0).then_some(synced - synced / 4),
        };
        self.allowance = allowance.map(|entries| entries.max(indexes.last - indexes.committed));
        self.period = Some((now, indexes));
    }

    /// The last entry that may be committed now.
    pub fn commit_limit(&self, now: Time) -> Option<u64> {
        let (allowance, (since, indexes)) = (self.allowance?, self.period?);
        // Nothing may look again before the next tick.
        let periods = (now.saturating_sub(since) + TICK).div_duration_f64(PERIOD);
        Some(indexes.committed.saturating_add((allowance as f64 * periods).ceil() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hundred clients write as fast as they may, up to `demand` entries a tick, and a learner that starts 100,000
    /// behind syncs `speed` a tick. Returns the ticks until it has caught up, and the entries written in them.
    fn chase(demand: u64, speed: u64) -> Option<(u64, u64)> {
        let (mut catch_up, start) = (CatchUp::default(), 100_001);
        let mut indexes = Indexes { last: start, committed: start, synced: 1 };
        for tick in 1..100_000 {
            let now = TICK * tick;
            catch_up.tick(now, Some(Behind::InLog), indexes);
            indexes.committed = catch_up
                .commit_limit(now)
                .unwrap_or(u64::MAX)
                .clamp(indexes.committed, indexes.committed + demand);
            indexes.last = indexes.committed + 100;
            indexes.synced += speed;
            if indexes.synced >= indexes.last {
                return Some((tick.into(), indexes.committed - start));
            }
        }
        None
    }

    #[test]
    fn writes_that_outrun_a_learner_are_slowed_to_most_of_its_speed_until_it_has_caught_up() {
        let (ticks, written) = chase(1000, 400).unwrap();
        assert!(written >= ticks * 290, "{written} in {ticks} ticks");
    }

    #[test]
    fn writes_that_a_learner_gains_on_are_not_slowed() {
        let (ticks, written) = chase(250, 400).unwrap();
        assert!(written >= (ticks - 5) * 250, "{written} in {ticks} ticks");
    }

    #[test]
    fn a_learner_that_has_stopped_slows_nothing() {
        let (mut catch_up, indexes) = (CatchUp::default(), Indexes { last: 900, committed: 800, synced: 5 });
        (0..3).for_each(|period| catch_up.tick(PERIOD * period, Some(Behind::InLog), indexes));
        assert_eq!(catch_up.commit_limit(PERIOD * 2), None);
    }

    #[test]
    fn files_that_are_too_old_a_second_time_halve_the_writes() {
        let mut catch_up = CatchUp::default();
        let limits = [1, 2, 3].map(|period| {
            let entries = 1000 * u64::from(period);
            catch_up.tick(
                PERIOD * period,
                Some(Behind::InFiles),
                Indexes { last: entries, committed: entries, synced: 0 },
            );
            catch_up.note_outrun();
            catch_up.commit_limit(PERIOD * (period + 1) - TICK)
        });
        assert_eq!(limits, [None, None, Some(3500)]);
    }
}
