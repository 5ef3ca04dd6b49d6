//! The clock by which a shard's keys expire, as it is logged and as commands see it. `ebb_replication`'s `expiry`
//! module says how it runs.

use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MemberId;
use crate::log::Effect;

/// In an entry, a record is a hidden row with this key. It belongs to no slot, and goes to both halves of a split.
pub(crate) const RECORD_KEY: &[u8] = b"\0\0\xfd";
/// A clock record has this in place of a rank.
pub const NO_RANK: u64 = u64::MAX;
const VERSION: u8 = 1;

/// The last millisecond of its shard's time in which a key exists.
pub type Deadline = NonZeroU64;
pub type Micros = i64;

/// The one instant at which a request runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The milliseconds of the shard's time.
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
    #[serde(rename = "jumped_at")]
    pub skew: Option<Skew>,
    pub uptimes: Vec<Uptime>,
}

/// How the replicas' time of day differs from a record's.
///
/// It is stored as one number, which keeps the record's layout in logs, manifests and copies. The low 64 bits are a jump's
/// beginning or a negated lag. The high ones are the jump's size, which format 2 lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "i128", into = "i128")]
pub enum Skew {
    /// The most that it was ahead when a key was given a time to live.
    Lag { millis: i64 },
    /// A jump that is in doubt.
    Jump {
        /// The shard's time at which it was found, or 0 if some clock has denied it from the start.
        began: Micros,
        /// 0 if it isn't known.
        millis: i64,
    },
}

impl From<Skew> for i128 {
    fn from(skew: Skew) -> Self {
        match skew {
            Skew::Lag { millis } => -Self::from(millis),
            Skew::Jump { began, millis } => Self::from(began) + (Self::from(millis) << 64),
        }
    }
}

impl From<i128> for Skew {
    fn from(stored: i128) -> Self {
        match stored as i64 {
            began @ 0.. => Self::Jump { began, millis: (stored >> 64) as i64 },
            negated => Self::Lag { millis: negated.saturating_neg() },
        }
    }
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

    pub fn jump_began(&self) -> Option<Micros> {
        if let Some(Skew::Jump { began, .. }) = self.skew { Some(began) } else { None }
    }

    pub fn jump_millis(&self) -> i64 {
        if let Some(Skew::Jump { millis, .. }) = self.skew { millis } else { 0 }
    }

    pub fn lag_millis(&self) -> i64 {
        if let Some(Skew::Lag { millis }) = self.skew { millis } else { 0 }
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

    /// All but the last are as format 2 has them.
    #[test]
    fn a_record_has_the_stored_form() {
        let forms: [(_, &[u8]); 4] = [
            (None, b"\x00"),
            (Some(Skew::Lag { millis: 3 }), b"\x01\x05"),
            (Some(Skew::Jump { began: 3, millis: 0 }), b"\x01\x06"),
            (Some(Skew::Jump { began: 3, millis: -1 }), b"\x01\xf9\xff\xff\xff\xff\xff\xff\xff\xff\x03"),
        ];
        for (skew, bytes) in forms {
            let uptimes = vec![Uptime { member: MemberId(7), kernel_boot: 8, micros: 4 }];
            let record = ClockRecord { time: 1, confirmed: 0, unix_offset_millis: -1, skew, uptimes };
            let stored = [b"\x01\x02\x00\x01", bytes, b"\x01\x07\x08\x08"].concat();
            assert_eq!(record.row().value.unwrap().bytes, stored);
            assert_eq!(ClockRecord::from_row(&record.row()), Some(record));
        }
    }
}
