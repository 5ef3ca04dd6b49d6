//! The map's part in a split: each half starts with the whole of the parent's record. `ebb_replication`'s `split`
//! module says why that is safe in any state, so nothing here has to wait.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::ShardId;
use ebb_protocol::admin::Refusal;
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{Forced, Proposal};
use ebb_protocol::sharding::Sharding;

use super::ClusterMap;
use crate::command::Outcome;

impl ClusterMap {
    pub fn sharding(&self) -> Sharding {
        let first = self.shards.len() - self.splits as usize;
        Sharding::even(first).with_count(self.shards.len())
    }

    /// Splits shards, in their fixed order, until there are `count`.
    pub(super) fn split(&mut self, count: usize, outcome: &mut Outcome) -> Result<(), Refusal> {
        let before = self.sharding();
        if count > before.most() {
            let (first, most) = (before.first(), before.most());
            return Err(Refusal::Invalid(format!("{first} shards can split into {most} at most")));
        }
        if count > self.shards.len() && (self.unconfirmed.is_some() || !self.must_reach.is_empty()) {
            return Err(Refusal::Waiting(
                "shards split only once they have gone on from the power cut".into(),
            ));
        }
        let mut halves = BTreeSet::new();
        while let Some(parent) = self.sharding().next_to_split().filter(|_| self.shards.len() < count) {
            let child = ShardId(self.shards.len() as u16);
            // What has arrived of a copy is of the whole range.
            self.shard_mut(parent).record.copies.clear();
            self.hand_on(parent, child);
            outcome.splits.push((parent, child));
            halves.extend([parent, child]);
        }
        for shard in halves {
            self.renew_epoch(shard);
            outcome.records.insert(shard);
            outcome.homes.push(shard);
            self.plan_basis = 0;
        }
        Ok(())
    }

    /// Gives a new half all that is known of its parent. Every field is named, so that a new one can't be overlooked.
    fn hand_on(&mut self, parent: ShardId, child: ShardId) {
        fn inherit<T: Clone>(facts: &mut BTreeMap<ShardId, T>, parent: ShardId, child: ShardId) {
            facts.extend(facts.get(&parent).cloned().map(|fact| (child, fact)));
        }
        #[rustfmt::skip]
        let Self {
            shards, splits, members, recovering, commits, commit_checksums, unwritten, given_up_ranks, passed_over,
            must_reach, continued, comparisons, origins, odd_bystanders, overruled,
            version: _, fence: _, exclusion_version: _, forgotten: _, policy: _, voters: _, learners: _,
            voter_target: _, epoch_floor: _, plan_basis: _, calm_micros: _, copied_bytes: _, unused_leads: _,
            clients: _, newest_gateway: _,
            rest_limits: _, given_up: _, request: _, proved: _, once_window: _, switched_off: _, exclusions: _,
            recorded_epochs: _, known_counts: _, rival: _, awaited_witnesses: _, unconfirmed: _, noters: _,
            forgets: _,
        } = self;
        let mut shard = shards[usize::from(parent.0)].clone();
        shard.record.id = child;
        shards.push(shard);
        *splits += 1;
        recovering.extend(recovering.contains(&parent).then_some(child));
        inherit(commits, parent, child);
        inherit(commit_checksums, parent, child);
        inherit(unwritten, parent, child);
        inherit(given_up_ranks, parent, child);
        inherit(passed_over, parent, child);
        inherit(must_reach, parent, child);
        inherit(continued, parent, child);
        inherit(origins, parent, child);
        inherit(odd_bystanders, parent, child);
        comparisons.hand_on(parent, child);
        overruled.values_mut().for_each(|shards| shards.extend(shards.contains(&parent).then_some(child)));
        // A member may leave only on proof of every shard that it ever had rows of.
        for member in members.values_mut().filter(|member| member.held.contains(&parent)) {
            member.held.extend(Guard::HoldingsFollowSplits.holds().then_some(child));
        }
    }

    /// A fork ends every role, so the shard needs a new epoch. It names the same processes as the latest.
    fn renew_epoch(&mut self, shard: ShardId) {
        let record = &self.shard(shard).record;
        let active =
            record.active.as_ref().map(|it| Proposal { epoch: it.epoch.clone(), forced: Forced::No });
        if let Some(mut proposal) = record.proposed.clone().or(active) {
            proposal.epoch.number = self.next_epoch(shard);
            // If a replica has restarted, the leader proposes another epoch anyway.
            let _ = self.propose(shard, proposal);
        }
    }
}
