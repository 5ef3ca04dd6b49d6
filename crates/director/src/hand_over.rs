//! Shortens the end of a drain. The plan gives survivors equal shares, but their speeds differ, so those
//! that have run out of copies take over some that the others haven't begun.

use std::collections::BTreeMap;

use ebb_protocol::MemberId;

use crate::copies::Imbalance;
use crate::placement::{Item, Slot, Tie, hand_over};
use crate::planning::{Planner, Planning};
use crate::proposer::Proposer;
use crate::situation::Situation;

/// A smaller copy is over too soon to be worth a new plan.
const LEAST_BYTES: u64 = 16 << 20;

impl Planning {
    pub fn hand_over_copies(&mut self, planner: Planner, imbalance: Imbalance, proposer: &mut Proposer) {
        let (view, Imbalance { mut queued, idle }) = (planner.view, imbalance);
        queued.retain(|&(to, shard)| can_go_elsewhere(view.situation(shard), to));
        if queued.is_empty() || idle.is_empty() || view.holds_moves() || self.left_some_unplaced() {
            return;
        }
        let candidates = planner.present_candidates();
        let items = view.map.shards.iter().zip(view.shards).map(|(shard, known)| {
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
            self.propose_homes(planner, &candidates, view.map.plan_basis, placed, proposer);
        }
    }
}

/// Only a leaver's replica has to move wherever it goes. Any other move is for its target's sake.
fn can_go_elsewhere(situation: Situation, to: MemberId) -> bool {
    let stays = |member: MemberId| situation.home.contains(&member) || situation.is_leaving(member);
    situation.known.bytes >= LEAST_BYTES
        && !situation.known.in_flight
        && situation.is_fully_replicated()
        && situation.full_replicas().all(stays)
        && situation.home.contains(&to)
        && !situation.record.names(to)
}
