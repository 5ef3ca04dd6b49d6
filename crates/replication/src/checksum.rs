//! A running checksum of the entries that one primary writes.
//!
//! A position names one entry, unless the primary's machine is copied while it runs. Both copies then write at the same
//! positions, to the same followers. So a follower takes only entries that carry its own checksum on, and a primary
//! counts only acknowledgements that show its own. At most one copy gets a write acknowledged.

use std::collections::VecDeque;

use ebb_protocol::EpochNumber;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Entry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Of a primary's entries, from the first of the epoch in which it took the lead up to `index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum {
    since: EpochNumber,
    index: u64,
    #[serde(with = "postcard::fixint::le")]
    sum: u64,
}

impl Checksum {
    fn with(self, entry: &Entry) -> Self {
        let sum = xxh3_64_with_seed(&xxh3_64(entry.encoded()).to_le_bytes(), self.sum);
        Self { index: entry.position.index, sum, ..self }
    }

    /// A follower's checksum after these entries, at whose end the sender's is `theirs`. `None` if the logs differ.
    pub fn follow(self, entries: &[Entry], theirs: Option<Checksum>) -> Option<Self> {
        let Some(theirs) = theirs else { return Some(self) };
        if theirs.since != self.since || theirs.index > self.index + entries.len() as u64 {
            return Some(theirs);
        }
        let own = entries.iter().filter(|entry| entry.position.index > self.index).fold(self, Self::with);
        (own == theirs || theirs.index < own.index || !Guard::ChecksumsAgree.holds()).then_some(own)
    }
}

/// A primary's, at each index from its last commit on.
pub(crate) struct Checksums(VecDeque<Checksum>);

impl Checksums {
    /// For a primary whose first entry follows `index`.
    pub fn new(since: EpochNumber, index: u64) -> Self {
        Self([Checksum { since, index, sum: 0 }].into())
    }

    pub fn push(&mut self, entry: &Entry) {
        let last = self.0[self.0.len() - 1];
        assert_eq!(entry.position.index, last.index + 1, "only the primary adds to its log");
        self.0.push_back(last.with(entry));
    }

    pub fn forget_before(&mut self, committed: u64) {
        assert!(committed <= self.0[self.0.len() - 1].index, "only what is logged is committed");
        while self.0.pop_front_if(|checksum| checksum.index < committed).is_some() {}
    }

    pub fn at(&self, index: u64) -> Option<Checksum> {
        self.0.get(index.checked_sub(self.0[0].index)? as usize).copied()
    }

    /// Whether a follower with this checksum has an entry that another copy of this primary wrote.
    pub fn contradict(&self, theirs: Checksum) -> bool {
        let is_comparable = theirs.since == self.0[0].since && theirs.index >= self.0[0].index;
        is_comparable && self.at(theirs.index) != Some(theirs) && Guard::ChecksumsAgree.holds()
    }
}
