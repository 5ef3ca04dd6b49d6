//! The lease that a member holds from most of its cluster, and by which `ebb recover` stops a side that it can't reach.
//!
//! A member serves only while it holds one. Every grant carries the epochs that the grantor knows to be revoked. So once
//! most of the cluster has known of a revocation for a lease's length, nobody serves those epochs: whoever has renewed
//! its lease has heard, and whoever hasn't has none.
//!
//! The lease only adds refusals. No other answer rests on it, or on a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{EpochNumber, MemberId, ShardId};

/// How long a lease lasts, from when it was asked for.
pub const LEASE: Duration = Duration::from_secs(20);
/// After this long a lease has ended, even on a clock that is an eighth slower.
pub const LEASE_ENDS_WITHIN: Duration = Duration::from_secs(23);

const ZONE_WEIGHT: u64 = 1 << 40;

/// Each zone weighs the same, and its members share that equally.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Weights {
    shares: BTreeMap<MemberId, u64>,
    half: u64,
    digest: u64,
}

impl Weights {
    pub fn new<Zone: Ord>(members: impl IntoIterator<Item = (MemberId, Zone)>) -> Self {
        let mut zones = BTreeMap::<Zone, Vec<MemberId>>::new();
        members.into_iter().for_each(|(member, zone)| zones.entry(zone).or_default().push(member));
        // Rounded down, so that a half never passes for more.
        let shares =
            zones.values().flat_map(|zone| zone.iter().map(|id| (*id, ZONE_WEIGHT / zone.len() as u64)));
        let shares = BTreeMap::from_iter(shares);
        let ids = Vec::from_iter(shares.keys().flat_map(|id| id.0.to_le_bytes()));
        Self { half: zones.len() as u64 * ZONE_WEIGHT / 2, digest: xxhash_rust::xxh3::xxh3_64(&ids), shares }
    }

    /// Weighs members, given their zones and whether they are leaving. A leaver counts only in a zone where nobody
    /// stays, since that zone may be what keeps most of the cluster up.
    pub fn with_leavers<Zone: Ord + Copy>(members: impl IntoIterator<Item = (MemberId, Zone, bool)>) -> Self {
        let members = Vec::from_iter(members);
        let kept =
            BTreeSet::from_iter(members.iter().filter(|(.., leaves)| !leaves).map(|(_, zone, _)| *zone));
        let weighed = members.into_iter().filter(|(_, zone, leaves)| !leaves || !kept.contains(zone));
        Self::new(weighed.map(|(member, zone, _)| (member, zone)))
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.shares.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    /// Equal for equal sets of members.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn of(&self, member: MemberId) -> u64 {
        self.shares.get(&member).copied().unwrap_or(0)
    }

    pub fn is_over_half(&self, weight: u64) -> bool {
        weight > self.half
    }

    /// Whether over half of the weight passes the test.
    pub fn most(&self, test: impl Fn(MemberId) -> bool) -> bool {
        self.is_over_half(self.shares.iter().filter(|(id, _)| test(**id)).map(|(_, share)| share).sum())
    }
}

/// Epochs that `ebb recover` has ended without sealing them. It only grows. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked {
    /// Every shard's epochs below this one.
    pub below: EpochNumber,
    /// For each of these shards, every epoch up to this one is revoked.
    pub shards: BTreeMap<ShardId, EpochNumber>,
}

impl Revoked {
    pub fn contains(&self, shard: ShardId, epoch: EpochNumber) -> bool {
        epoch < self.below || self.shards.get(&shard).is_some_and(|last| epoch <= *last)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.below <= self.below && other.shards.iter().all(|(shard, epoch)| self.contains(*shard, *epoch))
    }

    pub fn add(&mut self, other: &Self) {
        self.below = self.below.max(other.below);
        for (shard, epoch) in &other.shards {
            self.shards.entry(*shard).and_modify(|last| *last = (*epoch).max(*last)).or_insert(*epoch);
        }
        self.shards.retain(|_, last| *last >= self.below);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zones_weigh_the_same_and_no_two_sides_both_have_most() {
        let zones = "aaaaaaabbbcd";
        let weights = Weights::new((0..).map(MemberId).zip(zones.chars()));
        let has_most = |side: u32| weights.most(|member| side >> member.0 & 1 == 1);
        assert!((0..1 << zones.len()).all(|side| !(has_most(side) && has_most(!side))));
        assert_eq!(
            [0b0011_1111_1111, 0b1100_0000_0000, 0b1100_0000_0001].map(has_most),
            [false, false, true]
        );
    }
}
