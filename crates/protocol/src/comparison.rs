//! The check that a shard's replicas hold the same rows. Checksums show only that each still has what it wrote.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{MemberId, ShardId};

/// The entry at which every replica hashes its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub index: u64,
    /// The shard's time there. Each replica drops expired rows when it likes, so none of them counts.
    pub millis: u64,
    /// Where the shard ended, since a split may reach one replica before another.
    pub end_rank: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Digest {
    Pending,
    /// The replica was past the marker when it heard of it, or can't read all its rows.
    Missed,
    Done(u128),
}

/// For each shard, the replicas that agree with no other.
pub type Mismatches = BTreeMap<ShardId, BTreeSet<MemberId>>;

/// A person's choice against one member's rows, with the disputes that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// The last round that had finished. Only the end of another can clear a mismatch, and so make way for a later one.
    pub round: i64,
    /// Each shard in which the member's rows were in question, with all who were known to differ there.
    pub shards: Mismatches,
}

pub type Choices = BTreeMap<MemberId, Choice>;

impl Choice {
    /// Whether the shard's dispute is still the one that the person saw.
    pub fn is_for(&self, shard: ShardId, now: &Comparisons) -> bool {
        self.round == now.finished && self.shards.get(&shard) == Some(&now.odd_in(shard))
    }
}

/// Rounds are named by the Unix millisecond at which they were asked for. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparisons {
    pub begun: i64,
    pub finished: i64,
    /// The shards that have been compared in the round that is under way.
    pub compared: BTreeSet<ShardId>,
    found: Mismatches,
    /// Only a whole round clears a mismatch, since a split may have put the difference in another shard.
    pub mismatches: Mismatches,
}

impl Comparisons {
    pub fn is_under_way(&self) -> bool {
        self.begun != self.finished
    }

    pub fn odd_in(&self, shard: ShardId) -> BTreeSet<MemberId> {
        self.mismatches.get(&shard).cloned().unwrap_or_default()
    }

    pub fn begin(&mut self, round: i64) {
        if round != self.begun {
            (self.begun, self.compared, self.found) = (round, BTreeSet::new(), Mismatches::new());
        }
    }

    /// Either half of a split may have the rows that differ.
    pub fn hand_on(&mut self, parent: ShardId, child: ShardId) {
        for mismatches in [&mut self.found, &mut self.mismatches] {
            mismatches.extend(mismatches.get(&parent).cloned().map(|odd| (child, odd)));
        }
    }

    /// A copy of an odd replica is no better.
    pub fn note_copy(&mut self, shard: ShardId, from: MemberId, to: MemberId) {
        for odd in [&mut self.found, &mut self.mismatches].into_iter().filter_map(|it| it.get_mut(&shard)) {
            odd.extend(odd.contains(&from).then_some(to));
        }
    }

    pub fn raise(&mut self, shard: ShardId, odd: MemberId) {
        for mismatches in [&mut self.found, &mut self.mismatches] {
            mismatches.entry(shard).or_default().insert(odd);
        }
    }

    pub fn note(&mut self, round: i64, shard: ShardId, odd: BTreeSet<MemberId>, shards: usize) {
        if !odd.is_empty() {
            self.found.insert(shard, odd.clone());
            self.mismatches.insert(shard, odd);
        }
        self.compared.extend((round == self.begun && self.is_under_way()).then_some(shard));
        if self.compared.len() == shards {
            self.compared.clear();
            (self.finished, self.mismatches) = (round, std::mem::take(&mut self.found));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mismatch_lasts_until_a_whole_later_round_finds_none() {
        let mut state = Comparisons::default();
        state.begin(1);
        state.note(1, ShardId(0), [MemberId(3)].into(), 1);
        state.begin(2);
        state.note(2, ShardId(0), [].into(), 2);
        state.note(1, ShardId(1), [].into(), 2);
        assert_eq!((state.finished, state.mismatches.len()), (1, 1));
        state.note(2, ShardId(1), [].into(), 2);
        assert_eq!((state.finished, state.mismatches.len()), (2, 0));
    }
}
