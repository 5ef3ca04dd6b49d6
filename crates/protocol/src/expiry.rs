//! The clock by which a shard's keys expire, as it is logged and as commands see it. `ebb_replication`'s `expiry`
//! module says how it runs.

use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MemberId;
use crate::log::Effect;

/// In an entry, a record is a hidden row with this key. It belongs to no slot, and goes to both halves of a split.
pub(crate) const RECORD_KEY: &[u8] = b"\0\0\xfd";
/// In place of its rank.
pub const NO_RANK: u64 = u64::MAX;
const VERSION: u8 = 1;

/// The last millisecond of its shard's time in which a key exists.
pub type Deadline = NonZeroU64;
pub type Micros = i64;

/// The one instant at which a request runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// In the shard's time.
    pub millis: u64,
    /// What to add to the shard's time for Unix time.
    pub unix_offset_millis: i64,
}

/// A shard's clock at one instant. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockRecord {
    /// The shard's time, which begins at Unix time. It is later in each record of a log than in the one before.
    pub time: Micros,
    /// The time that two machines had been heard to reach. `time` is carried forward from that on one machine's clock.
    pub confirmed: Micros,
    /// As in [`Now`], but leaving out a jump that is in doubt.
    pub unix_offset_millis: i64,
    /// Holds [`Self::jump_began`], or since format 2 [`Self::lag_millis`], negated.
    pub jumped_at: Option<Micros>,
    pub uptimes: Vec<Uptime>,
}

/// The uptime at which one replica's machine vouches for the record's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub member: MemberId,
    /// Changes when the machine restarts.
    pub kernel_boot: u64,
    pub micros: Micros,
}

/// Another machine's clock is known only to within a round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub least: Micros,
    pub most: Micros,
}

impl ClockRecord {
    /// Once the record is committed, every key with an earlier deadline is gone for good.
    pub fn millis(&self) -> u64 {
        self.confirmed.max(0) as u64 / 1000
    }

    /// The shard's time at which a jump in doubt was found, or 0 if it is what some clock denies of an outage.
    pub fn jump_began(&self) -> Option<Micros> {
        self.jumped_at.filter(|it| *it >= 0)
    }

    /// The most that the time of day was ahead of this offset when a key was given a time to live.
    pub fn lag_millis(&self) -> i64 {
        self.jumped_at.map_or(0, |it| it.saturating_neg().max(0))
    }

    pub fn row(&self) -> Effect {
        let stored = postcard::to_stdvec(&(VERSION, self)).expect("memory takes any record");
        Effect { key: Bytes::from_static(RECORD_KEY), value: Some(stored.into()) }
    }

    /// Takes the record in a hidden row, if there is one and it is later. Returns whether it did.
    pub fn advance(clock: &mut Option<Self>, row: &Effect) -> bool {
        let later = Self::from_row(row).filter(|new| clock.as_ref().is_none_or(|old| old.time < new.time));
        later.map(|later| *clock = Some(later)).is_some()
    }

    fn from_row(row: &Effect) -> Option<Self> {
        let stored = row.value.as_ref().filter(|_| row.key == RECORD_KEY)?;
        let (version, record): (u8, Self) = postcard::from_bytes(&stored.bytes).ok()?;
        (version == VERSION).then_some(record)
    }
}

impl Bounds {
    pub fn exactly(time: Micros) -> Self {
        Self { least: time, most: time }
    }

    pub fn plus(self, time: Micros) -> Self {
        Self { least: self.least + time, most: self.most + time }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_has_the_stored_form() {
        let uptimes = vec![Uptime { member: MemberId(7), kernel_boot: 8, micros: 4 }];
        let record =
            ClockRecord { time: 1, confirmed: 0, unix_offset_millis: -1, jumped_at: Some(3), uptimes };
        assert_eq!(record.row().value.unwrap().bytes, &b"\x01\x02\x00\x01\x01\x06\x01\x07\x08\x08"[..]);
        assert_eq!(ClockRecord::from_row(&record.row()), Some(record));
    }
}
