//! Shortens the end of a drain. The plan gives survivors equal shares, but their speeds differ, so those
//! that have run out of copies take over some that the others haven't begun.

use std::collections::BTreeMap;

use ebb_protocol::{MemberId, ShardId};

use crate::placement::{Item, Slot, Tie, hand_over};
use crate::{ClusterMap, Director};

/// A smaller copy is over too soon to be worth a new plan.
const LEAST_BYTES: u64 = 16 << 20;

impl Director {
    /// `queued` are the copies that wait for their target alone, and `idle` the members that have room for one,
    /// each with how many it runs.
    pub(crate) fn hand_over_copies(
        &mut self,
        map: &ClusterMap,
        mut queued: Vec<(MemberId, ShardId)>,
        idle: Vec<(MemberId, usize)>,
    ) {
        queued.retain(|&(to, shard)| self.can_go_elsewhere(map, shard, to));
        if queued.is_empty() || idle.is_empty() || self.holds_moves(map) || self.planning.left_some_unplaced {
            return;
        }
        let candidates = self.present_candidates(map);
        let items = map.shards.iter().zip(&self.shards).map(|(shard, known)| {
            let incumbents: Vec<usize> =
                shard.home.iter().filter_map(|member| candidates.index.get(member).copied()).collect();
            let slots = incumbents.iter().map(|&site| Slot { site, tie: Tie::Planned }).collect();
            Item { bytes: known.bytes, slots, incumbents, ..Item::default() }
        });
        let mut waiting: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for (to, shard) in queued {
            if let Some(&site) = candidates.index.get(&to) {
                waiting.entry(site).or_default().push(shard.0.into());
            }
        }
        let idle =
            idle.iter().filter_map(|(member, running)| Some((*candidates.index.get(member)?, *running)));
        if let Some(placed) = hand_over(&candidates.sites, items.collect(), waiting, idle) {
            self.propose_homes(map, &candidates, map.plan_basis, placed);
        }
    }

    /// Only a leaver's replica has to move wherever it goes. Any other move is for its target's sake.
    fn can_go_elsewhere(&self, map: &ClusterMap, shard: ShardId, to: MemberId) -> bool {
        let situation = self.situation(map, shard);
        let stays = |member: MemberId| situation.home.contains(&member) || situation.is_leaving(member);
        situation.known.bytes >= LEAST_BYTES
            && !situation.known.in_flight
            && situation.is_fully_replicated()
            && situation.full_replicas().all(stays)
            && situation.home.contains(&to)
            && !situation.record.names(to)
    }
}
