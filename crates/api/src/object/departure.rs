//! Why each leaver goes, what it keeps to, and how far the leavers' hold has come.

use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Limits, Period};

/// One leaver's own terms. Later requests can tighten them, but only one that changes nothing else can loosen them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Departure {
    pub cause: DepartureCause,
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    /// Set only while some leaver has a hold. The ledger says this too, but is lost with the store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_drained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum DepartureCause {
    /// Its zone shrinks.
    Surplus,
    /// Its host is retiring, or doesn't match the `hostSelector`.
    Vacated,
    /// `ebb replace` named it.
    Replaced,
    Rebalanced,
    /// The change that made it was taken back.
    Undone,
    /// Nobody asked for it. It died, for example.
    Unasked,
}

impl DepartureCause {
    /// Only these keep to limits.
    pub fn is_planned(self) -> bool {
        !matches!(self, DepartureCause::Undone | DepartureCause::Unasked)
    }

    /// A person asked for this very member to go, and can take that back.
    pub fn is_displacement(self) -> bool {
        matches!(self, DepartureCause::Vacated | DepartureCause::Replaced | DepartureCause::Rebalanced)
    }
}

impl Departure {
    pub fn new(cause: DepartureCause, limits: Limits) -> Departure {
        let limits = if cause.is_planned() { limits } else { Limits::default() };
        Departure { cause, limits, is_drained: false }
    }
}

/// The time since the last leaver was drained, on two clocks. Only the orchestrator advances it, so whoever reads it
/// needs no clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HoldCount {
    pub since: Timestamp,
    /// How long an orchestrator has run since, by its monotonic clock.
    pub running_time: Period,
    /// The time of day at that reading.
    pub counted_at: Timestamp,
}

impl HoldCount {
    /// What was left of a hold at the last reading, by the clock that was further from its end.
    pub fn left_of(&self, hold: Period) -> Duration {
        let end = self.since.saturating_add(hold.0).unwrap_or(Timestamp::MAX);
        let by_the_time_of_day = Duration::try_from(end.duration_since(self.counted_at)).unwrap_or_default();
        by_the_time_of_day.max(hold.0.saturating_sub(self.running_time.0))
    }

    pub fn has_ended(&self, hold: Period) -> bool {
        self.left_of(hold).is_zero()
    }

    /// When the hold ends, if no clock jumps and the orchestrator stays up.
    pub fn end_of(&self, hold: Period) -> Timestamp {
        self.counted_at.saturating_add(self.left_of(hold)).unwrap_or(Timestamp::MAX)
    }
}

#[test]
fn a_hold_ends_only_when_both_clocks_say_so() {
    let at = |second| Timestamp::from_second(second).unwrap();
    let left = |(ran, now)| {
        let running_time = Period(Duration::from_secs(ran));
        let count = HoldCount { since: at(10_000), running_time, counted_at: at(now) };
        count.left_of(Period(Duration::from_secs(100))).as_secs()
    };
    let readings = [(40, 10_040), (40, 20_000), (100, 10_040), (100, 9_000), (100, 10_100)];
    assert_eq!(readings.map(left), [60, 60, 60, 1_100, 0]);
}
