//! Which time of day a shard goes by, when machines differ.
//!
//! Too early a time only lengthens lives, and too late a time ends them. So any two replicas take it back, but it goes forward
//! only as far as every clock that could be right, also on members beyond the shard. Machines that boot together may all be
//! wrong alike, so the orchestrator's clock counts too. That may be heard late or never, so it changes no record but a
//! shard's first.

use ebb_protocol::expiry::{Bounds, ClockRecord, Micros, Skew};
use ebb_protocol::format::{Feature, Features};

use super::readings::{SECOND, agreed};

/// The offset stays as it is within this, so that `PEXPIRETIME` gives back what `PEXPIREAT` was given.
const JITTER: Micros = SECOND / 100;
/// The offset may lag by this much, until a key gets a time to live.
const DRIFT: Micros = SECOND;
/// Much more than `DRIFT` is the error of some clocks, or the offset would have followed.
const MOST_LAG: Micros = DRIFT * 3 / 2;
/// January 2024. A clock that shows less was never set, and would give keys decades.
const EARLIEST: Micros = 1_704_067_200 * SECOND;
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
    /// The part of that which no clock denies.
    agreed_lag: Micros,
    /// As in [`Skew::Lag`].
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
    /// The offset for a new deadline, by whichever clock gives the key longer.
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

    /// Makes up as much of the lag as every clock allows, and notes the rest for backups. Returns whether either changed.
    pub fn note_lag(&mut self) -> bool {
        if self.jump.is_some() {
            return false;
        }
        let step = std::mem::take(&mut self.agreed_lag);
        self.step(step);
        let lag = self.lag.min(MOST_LAG);
        let has_grown = lag > 1000 * self.noted_lag_millis + JITTER;
        if has_grown {
            self.noted_lag_millis = lag / 1000 + 1;
        }
        has_grown || step != 0
    }

    fn step(&mut self, step: Micros) {
        self.millis += step.div_euclid(1000);
        self.lag -= step;
        let still_noted = self.noted_lag_millis - step / 1000;
        self.noted_lag_millis = if step >= 0 && still_noted > JITTER / 1000 { still_noted } else { 0 };
    }

    pub fn skew(self, features: &Features) -> Option<Skew> {
        let jump = self.jump.map(|(began, millis)| Skew::Jump {
            began,
            millis: if features.has(Feature::ClockJumps) { millis } else { 0 },
        });
        jump.or((self.noted_lag_millis > 0).then_some(Skew::Lag { millis: self.noted_lag_millis }))
    }

    pub fn is_in(self, record: &ClockRecord, features: &Features) -> bool {
        let has_its_size = |(_, millis): (_, i64)| (millis - record.jump_millis()).abs() <= DRIFT / 1000;
        self.millis == record.unix_offset_millis
            && self.jump.is_some() == record.jump_began().is_some()
            && (!features.has(Feature::ClockJumps) || self.jump.is_none_or(has_its_size))
    }
}

impl TimesOfDay {
    pub fn reached_by_two(&self) -> Micros {
        agreed(Some(self.own), self.replicas.iter().copied()).unwrap_or(self.own)
    }

    /// Where a shard's time begins: at the earliest clock that could be right. What that denies counts once all agree.
    pub fn start(&self, others: Vec<Bounds>, orchestrator: Option<Micros>) -> (Micros, Offset) {
        let reached = self.reached_by_two();
        let members = self.replicas.iter().copied().chain(others).filter(|it| it.most < reached - JITTER);
        let behind = members.map(|it| it.least).chain(orchestrator.filter(|it| *it < reached - LARGE_JUMP));
        let time = behind.filter(|it| *it >= EARLIEST).min().unwrap_or(reached).max(0);
        let jump = (reached - time > LARGE_JUMP).then_some((0, (reached - time) / 1000));
        (time, Offset { jump, ..Offset::default() })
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
            steps
                .filter(|step| step.most >= -DRIFT)
                .map(|step| step.least)
                .min()
                .filter(|step| *step > JITTER)
        };
        let step = if skew < 0 {
            Some(skew).filter(is_believed)
        } else if is_explained {
            least_step(others(false)?)
        } else if skew > JITTER {
            // The silent one may be the one that denied it.
            others(since == 0).and_then(least_step).filter(is_believed)
        } else {
            None
        };
        // A small step forward waits for a key with a time to live that needs it.
        let (step, agreed_lag) = match step.unwrap_or(0) {
            small @ 0..=DRIFT if record.lag_millis() == 0 => (0, small),
            step => (step, 0),
        };
        let mut offset = Offset {
            millis: record.unix_offset_millis,
            denied: None,
            jump: ((skew - step).abs() > LARGE_JUMP && skew != 0).then_some((since, (skew - step) / 1000)),
            lag: skew.min(self.surely_reached() - expected),
            agreed_lag,
            noted_lag_millis: record.lag_millis(),
        };
        offset.step(step);
        // The record had no room for both.
        if record.jump_began().is_some() {
            offset.note_lag();
        }
        Some(offset)
    }

    /// The time that this machine has surely reached, or that two replicas have. A slow answer adds nothing to it.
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
