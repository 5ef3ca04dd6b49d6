//! A shard's log: entries, positions, and how two logs are compared.

use serde::{Deserialize, Serialize};

use crate::EpochNumber;
pub use crate::entry::{Effect, Entry, dedup_rank};
use crate::guard::Guard;

/// Two logs that hold the same position agree on everything up to it, unless their [`Checksum`]s differ there.
/// The greater position belongs to the better log. The default is the empty log's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: EpochNumber,
    pub index: u64,
}

/// The checksum of a log, from its first entry up to one of them. It tells apart what two copies of a primary's running
/// machine write at one position. The default is that of an entry from before there were any, or that can't be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

impl Checksum {
    pub fn is_known(self) -> bool {
        self != Self::default()
    }

    pub fn contradicts(self, other: Self) -> bool {
        self != other && self.is_known() && other.is_known() && Guard::ChecksumsAgree.holds()
    }
}

/// Names one entry, and all that came before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub position: Position,
    pub checksum: Checksum,
}

impl From<Position> for EntryId {
    fn from(position: Position) -> Self {
        Self { position, checksum: Checksum::default() }
    }
}

/// Which entries a log holds, without their contents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogShape {
    /// The entry just before the first one held. It is committed.
    pub base: Position,
    /// The last entry held from each epoch, oldest first.
    pub ends: Vec<Position>,
}

impl LogShape {
    pub fn starting_after(base: Position) -> Self {
        Self { base, ends: Vec::new() }
    }

    pub fn last(&self) -> Position {
        self.ends.last().copied().unwrap_or(self.base)
    }

    /// `None` below the base and past the end.
    pub fn position_at(&self, index: u64) -> Option<Position> {
        let end = self.run_ends().find(|end| end.index >= index)?;
        (index >= self.base.index).then_some(Position { epoch: end.epoch, index })
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position_at(position.index) == Some(position)
    }

    /// The last position that both logs contain, from which either can be made equal to the other.
    pub fn meeting_point(&self, other: &Self) -> Option<Position> {
        let ends = self.run_ends().chain(other.run_ends());
        ends.filter(|&end| self.contains(end) && other.contains(end)).max()
    }

    /// The last index written in `epoch` or before it, if the log reaches back that far.
    pub fn last_index_up_to(&self, epoch: EpochNumber) -> Option<u64> {
        self.run_ends().filter(|end| end.epoch <= epoch).map(|end| end.index).last()
    }

    /// Records an entry, in place of any at or after its index.
    pub fn push(&mut self, position: Position) {
        if position.index <= self.last().index {
            self.keep_up_to(position.index - 1);
        }
        assert!(position.index == self.last().index + 1 && position > self.last(), "a log has no gaps");
        match self.ends.last_mut() {
            Some(end) if end.epoch == position.epoch => *end = position,
            _ => self.ends.push(position),
        }
    }

    /// Forgets the entries up to and including `index`, which the log holds.
    pub fn trim_up_to(&mut self, index: u64) {
        self.base = self.position_at(index).expect("a log is trimmed within its bounds");
        self.ends.retain(|end| end.index > index);
    }

    fn keep_up_to(&mut self, index: u64) {
        let last = self.position_at(index).expect("committed entries are never replaced");
        self.ends.retain(|end| end.index < index);
        self.ends.extend((last != self.base).then_some(last));
    }

    fn run_ends(&self) -> impl Iterator<Item = Position> {
        std::iter::once(self.base).chain(self.ends.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch, index }
    }

    fn log(base: Position, epochs: &[u64]) -> LogShape {
        let mut shape = LogShape::starting_after(base);
        epochs.iter().zip(base.index + 1..).for_each(|(&epoch, index)| shape.push(at(epoch, index)));
        shape
    }

    #[test]
    fn logs_meet_where_they_diverge() {
        let old = log(at(0, 0), &[1, 1, 1, 1]);
        let new = log(at(1, 1), &[1, 2, 2]);
        assert_eq!(old.meeting_point(&new), Some(at(1, 2)));
        assert_eq!(new.meeting_point(&old), Some(at(1, 2)));
    }

    #[test]
    fn logs_with_a_gap_between_them_do_not_meet() {
        assert_eq!(log(at(0, 0), &[1, 1]).meeting_point(&log(at(1, 3), &[1])), None);
        assert_eq!(log(at(0, 0), &[1, 1, 1]).meeting_point(&log(at(1, 3), &[1])), Some(at(1, 3)));
    }

    #[test]
    fn a_new_entry_replaces_the_tail() {
        let mut shape = log(at(1, 1), &[1, 2, 2]);
        shape.push(at(3, 3));
        assert_eq!(shape, log(at(1, 1), &[1, 3]));
        shape.push(at(4, 2));
        assert_eq!(shape, log(at(1, 1), &[4]));
    }
}
