//! Which time of day a shard goes by, when machines differ.
//!
//! Too early a time only lengthens lives, and too late a time ends them. So any two replicas take it back, but it goes forward
//! only as far as every clock that could be right, also on members beyond the shard. Machines that boot together may all be
//! wrong alike, so the orchestrator's clock counts too. That may be heard late or never, so it changes no record.

use ebb_protocol::expiry::{Bounds, ClockRecord, Micros};

use super::{SECOND, agreed};

/// The offset stays as it is within these, so that `EXPIRETIME` gives back what `EXPIREAT` was given.
const DRIFT: Micros = SECOND;
const JITTER: Micros = SECOND / 100;
const LARGE_JUMP: Micros = 10 * SECOND;
const JUMP_IS_DOUBTED_FOR: Micros = 24 * 3600 * SECOND;

/// What to add to a shard's time for Unix time.
#[derive(Clone, Copy, Default)]
pub(super) struct Offset {
    pub millis: i64,
    /// Since when the replicas' clocks have been far from that, and by how many milliseconds.
    pub jump: Option<(Micros, i64)>,
    /// How far those clocks are ahead of it otherwise, as after failovers, which each lose a round trip of the shard's time.
    lag: Micros,
    /// As in [`ClockRecord::lag_millis`].
    noted_lag_millis: i64,
    /// How many of `millis` the orchestrator's clock denies.
    pub denied: Option<i64>,
}

/// The times of day on a shard's machines.
pub(super) struct TimesOfDay {
    pub own: Micros,
    pub replicas: Vec<Bounds>,
}

impl Offset {
    /// By whichever clock gives a key longer.
    pub fn for_new_deadlines(self) -> i64 {
        self.millis - self.jump.map_or(0, |(_, millis)| -millis).max(self.denied.unwrap_or(0))
    }

    /// A clock that is far behind the shard's `time` can't be right, as that has counted no outage or jump.
    pub fn checked_by(self, orchestrator: Option<Micros>, time: Micros) -> Self {
        let granted = orchestrator.map(|it| it - time).filter(|it| *it >= -LARGE_JUMP);
        // In whole seconds, so that `EXPIRETIME` doesn't jitter.
        let denied = granted.map(|it| self.millis - it.max(0) / SECOND * 1000);
        Self { denied: denied.filter(|it| *it > LARGE_JUMP / 1000), ..self }
    }

    /// Returns whether the lag has grown.
    pub fn note_lag(&mut self) -> bool {
        let has_grown = self.jump.is_none() && self.lag > 1000 * self.noted_lag_millis + JITTER;
        if has_grown {
            self.noted_lag_millis = self.lag / 1000 + 1;
        }
        has_grown
    }

    pub fn jump_or_lag(self) -> Option<i64> {
        self.jump.map(|(since, _)| since).or((self.noted_lag_millis > 0).then_some(-self.noted_lag_millis))
    }

    pub fn is_in(self, record: &ClockRecord) -> bool {
        self.millis == record.unix_offset_millis && self.jump.is_some() == record.jump_began().is_some()
    }
}

impl TimesOfDay {
    pub fn reached_by_two(&self) -> Micros {
        agreed(Some(self.own), self.replicas.iter().copied()).unwrap_or(self.own)
    }

    /// Where a shard's time begins: no later than most of the cluster's clocks.
    pub fn start(&self, others: Vec<Bounds>) -> Micros {
        let mut all = Vec::from_iter(self.replicas.iter().copied().chain(others).map(|it| it.most));
        all.sort_unstable();
        let (middle, replicas) = (all.get(all.len().saturating_sub(1) / 2), self.reached_by_two());
        middle.copied().filter(|middle| *middle < replicas - JITTER).unwrap_or(replicas)
    }

    /// The offset at the shard's `time`, which may have missed an outage. `others` gives the clocks beyond the shard, or
    /// `None` until they have answered. It is told whether it must wait even for a member that is down or silent.
    pub fn offset(
        &self,
        record: &ClockRecord,
        (time, missed_an_outage): (Micros, bool),
        others: impl FnOnce(bool) -> Option<Vec<Bounds>>,
    ) -> Option<Offset> {
        let expected = time + 1000 * record.unix_offset_millis;
        // A restart doesn't clear a doubt.
        let is_explained = missed_an_outage && record.jump_began().is_none();
        // What one clock denies of an outage is no jump, and counts as soon as all agree.
        let since =
            record.jump_began().unwrap_or(if is_explained && self.skew(expected) > 0 { 0 } else { time });
        let is_believed = |step: &Micros| step.abs() <= LARGE_JUMP || time - since >= JUMP_IS_DOUBTED_FOR;
        let skew = self.skew(expected);
        let least_step = |others: Vec<Bounds>| {
            let steps = self.replicas.iter().copied().chain(others).map(|it| it.plus(-expected));
            steps.filter(|step| step.most >= -DRIFT).map(|step| step.least).min().filter(|step| *step > DRIFT)
        };
        let step = if skew < 0 {
            Some(skew).filter(is_believed)
        } else if is_explained {
            least_step(others(false)?)
        } else if skew > DRIFT {
            // The silent one may be the one that denied it.
            others(since == 0).and_then(least_step).filter(is_believed)
        } else {
            None
        };
        let step = step.unwrap_or(0);
        let mut offset = Offset {
            millis: record.unix_offset_millis + step.div_euclid(1000),
            denied: None,
            jump: ((skew - step).abs() > LARGE_JUMP && skew != 0).then_some((since, (skew - step) / 1000)),
            // Much more than `DRIFT` is the error of some clocks, or the offset would have followed.
            lag: (skew.min(self.surely_reached() - expected) - step).min(DRIFT * 3 / 2),
            noted_lag_millis: if step == 0 { record.lag_millis() } else { 0 },
        };
        // The record had no room for both.
        if record.jump_began().is_some() {
            offset.note_lag();
        }
        Some(offset)
    }

    /// By this machine, or by two. A slow answer adds nothing to it.
    fn surely_reached(&self) -> Micros {
        let by_two = agreed(None, self.replicas.iter().map(|it| Bounds::exactly(it.least)));
        by_two.map_or(self.own, |it| it.max(self.own))
    }

    /// How far two replicas are from `expected`, on the same side.
    fn skew(&self, expected: Micros) -> Micros {
        let lags = self
            .replicas
            .iter()
            .copied()
            .map(|it| Bounds { least: -it.most, most: -it.least }.plus(expected));
        let sure_lag = agreed(None, lags.clone().map(|lag| Bounds::exactly(lag.least)));
        match agreed(Some(expected - self.own), lags).filter(|_| sure_lag > Some(JITTER)) {
            Some(lag) => -lag,
            None => {
                agreed(Some(self.own), self.replicas.iter().copied()).map_or(0, |it| (it - expected).max(0))
            }
        }
    }
}
