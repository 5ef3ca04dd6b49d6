//! What an archive holds. All of it is part of the stored format.
//!
//! | Object | Has |
//! |---|---|
//! | `head` | The [`Head`]. No other object is ever rewritten |
//! | `steps/N/STEP` | A [`Step`], and then its [`Notes`] |
//! | `log/N/STEP-RANDOM` | [`Chunk`]s of one member's logs |
//! | `tables/N/STEP-RANDOM` | Chunks of tables, a piece's list of [`Table`]s and then its digest, or a [`Base`] |
//! | `holds/STEP-RANDOM` | Nothing. That step's consistent snapshot is being restored |
//! | `holes/STEP` | Nothing. That step, its log or the base that it finished was once found bad |
//!
//! Release 0.4.0 wrote no notes, digests or holes.

use std::fmt;
use std::time::Duration;

use ebb_protocol::backup::{LoggedTime, Slots, overlap};
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::{ClusterId, Lineage, MemberId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Begins every chunk, step and head.
pub(crate) const VERSION: u8 = 1;
pub(crate) const HEAD: &str = "head";
pub(crate) const STEPS: &str = "steps";
pub(crate) const HOLDS: &str = "holds";
pub(crate) const HOLES: &str = "holes";
/// So that old objects can be found without listing the others.
pub(crate) const STEPS_IN_A_FOLDER: u64 = 1000;

pub(crate) fn path(folder: &str, step: u64) -> String {
    format!("{folder}/{:07}/{step:010}", step / STEPS_IN_A_FOLDER)
}

/// The number with which an object's or a folder's name begins.
pub(crate) fn step_in(path: &object_store::path::Path) -> Option<u64> {
    path.filename()?.split('-').next()?.parse().ok()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub cluster: ClusterId,
    pub name: String,
    /// There may be later ones. They count from 1.
    pub step: u64,
    /// A snapshot at this time was the same as that step's.
    pub unchanged_at: Option<Timestamp>,
}

impl Head {
    /// A snapshot, with the last time at which it is known to have held.
    pub(crate) fn extend(&self, snapshot: Moment) -> Moment {
        Moment {
            at: self.unchanged_at.filter(|_| self.step == snapshot.step).unwrap_or(snapshot.at),
            ..snapshot
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    pub cluster: ClusterId,
    pub lineage: Lineage,
    pub moment: Moment,
    /// The cluster's, in JSON.
    pub spec: String,
    pub ends: Ends,
    /// What the logs have gained since the step before, in order.
    pub log: Vec<Chunk>,
    /// Empty unless the step can be restored.
    pub clocks: Vec<(Slots, LoggedTime)>,
    pub newest: Option<Series>,
    /// No log is missing since the newest series.
    pub is_unbroken: bool,
    pub unfinished: Option<Unfinished>,
    /// The number of the last `ebb backup create` that has been met.
    pub request: u64,
    /// Earlier steps, and series that begin before the next, are being removed or are gone.
    pub first_step: u64,
    pub first_series: u64,
    #[serde(skip)]
    pub notes: Option<Notes>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    /// One copy of the cluster's data, on its disks.
    pub data_bytes: u64,
    /// The latest, after the number of the step that ended it.
    pub lapse: Option<(u64, Lapse)>,
}

/// A time between two snapshots that is far longer than usual.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lapse {
    pub after: Timestamp,
    pub until: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub step: u64,
    pub at: Timestamp,
    /// For how long snapshots had been stored by then. Unlike the time of day, it can't jump.
    pub age: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    #[serde(rename = "snapshot")]
    pub base: Chunk,
    /// Its snapshots.
    pub first: Moment,
    pub last: Moment,
    /// No log is missing since the series before.
    pub follows_on: bool,
    /// Of tables that it has from that one.
    pub shared_bytes: u64,
    pub own_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub pieces: Vec<Piece>,
    pub previous: Option<Series>,
}

impl Base {
    /// The first whose log it needs.
    pub(crate) fn first_step(&self) -> u64 {
        self.pieces.iter().map(|it| it.step + 1).min().unwrap_or(u64::MAX)
    }
}

/// A base that is being uploaded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unfinished {
    pub request: Option<u64>,
    pub pieces: Vec<Piece>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub slots: Slots,
    pub member: MemberId,
    pub position: Position,
    /// It has all of the log up to this step.
    pub step: u64,
    /// Lists its [`Table`]s, oldest first.
    pub tables: Chunk,
    pub shared_bytes: u64,
    pub own_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    /// Of the member's file. `None` for rows from memory.
    pub checksum: Option<u128>,
    pub chunks: Vec<Chunk>,
}

/// A compressed part of an object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub object: Name,
    pub offset: u64,
    pub bytes: u64,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    /// It has no rows outside these.
    pub slots: Slots,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    pub kind: Kind,
    pub step: u64,
    #[serde(with = "postcard::fixint::le")]
    pub random: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Log,
    Tables,
}

impl Kind {
    pub(crate) fn folder(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Tables => "tables",
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", path(self.kind.folder(), self.step), self.random)
    }
}

/// The last entry that the archive has, by slots in their order, since both halves of a split go on from the same one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends(Vec<(Slots, EntryId)>);

impl Ends {
    /// `None` unless all of these slots have the same.
    pub fn of(&self, slots: &Slots) -> Option<EntryId> {
        let (own, end) = self.0.get(self.first_in(slots))?;
        (own.start <= slots.start && slots.end <= own.end).then_some(*end)
    }

    pub fn set(&mut self, slots: Slots, end: EntryId) {
        let first = self.first_in(&slots);
        let old = first..first + self.0[first..].iter().take_while(|(own, _)| overlap(own, &slots)).count();
        let before = self.0[old.clone()].first().map(|(own, end)| (own.start..slots.start, *end));
        let after = self.0[old.clone()].last().map(|(own, end)| (slots.end..own.end, *end));
        let new = before.into_iter().chain([(slots, end)]).chain(after);
        self.0.splice(old, new.filter(|(slots, _)| !slots.is_empty()));
    }

    fn first_in(&self, slots: &Slots) -> usize {
        self.0.partition_point(|(own, _)| own.end <= slots.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_halves_of_a_split_go_on_separately() {
        let at = |index| EntryId::from(Position { epoch: 1, index });
        let mut ends = Ends::default();
        [(8..16, 2), (0..8, 1), (2..4, 3)].into_iter().for_each(|(slots, index)| ends.set(slots, at(index)));
        let found =
            [0..2, 2..4, 4..8, 12..16, 0..8, 16..20].map(|slots| Some(ends.of(&slots)?.position.index));
        assert_eq!(found, [Some(1), Some(3), Some(1), Some(2), None, None]);
    }
}
