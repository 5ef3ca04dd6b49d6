//! How logs are told apart when two copies of a primary's running machine have written at the same positions.
//!
//! Each entry carries the checksum of the log before it, so one comparison shows whether two logs are equal up to a
//! position. Every decision that rests on such an equality makes it:
//!
//! - A log takes only entries that carry its own checksum on. A follower never lets a primary replace what that same
//!   primary wrote, and a primary counts only acknowledgements that show its own entries. So at most one copy gets a
//!   write acknowledged, and that write is in every follower's log.
//! - A new primary therefore makes its log agree with an old follower's, and an old primary that differs is no witness.
//! - The new primary sends a replica that differs everything that it hasn't committed, or else has it take a copy.
//! - An old primary answers its open writes only if the activation shows that its own entries survived.

use std::collections::VecDeque;

use ebb_protocol::EpochNumber;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Checksum, EntryId};

/// A primary's, at each index from its last commit on, so that it hashes each entry once.
pub(crate) struct Checksums {
    /// The epoch in which it took the lead.
    pub leads_since: EpochNumber,
    first_index: u64,
    each: VecDeque<Checksum>,
}

impl Checksums {
    pub fn new(leads_since: EpochNumber, first_index: u64, checksum: Checksum) -> Self {
        Self { leads_since, first_index, each: [checksum].into() }
    }

    pub fn last(&self) -> Checksum {
        self.each[self.each.len() - 1]
    }

    pub fn push(&mut self, id: EntryId) {
        assert_eq!(id.position.index, self.end(), "only the primary adds to its log");
        self.each.push_back(id.checksum);
    }

    pub fn forget_before(&mut self, committed: u64) {
        assert!(committed < self.end(), "only what is logged is committed");
        self.first_index +=
            self.each.drain(..committed.saturating_sub(self.first_index) as usize).len() as u64;
    }

    pub fn at(&self, index: u64) -> Option<Checksum> {
        self.each.get(index.checked_sub(self.first_index)? as usize).copied()
    }

    /// Whether a follower must have taken this from another copy of the primary.
    pub fn contradict(&self, EntryId { position, checksum }: EntryId) -> bool {
        let is_ahead = position.index >= self.end() && Guard::ChecksumsAgree.holds();
        is_ahead || self.at(position.index).is_some_and(|own| own.contradicts(checksum))
    }

    fn end(&self) -> u64 {
        self.first_index + self.each.len() as u64
    }
}
