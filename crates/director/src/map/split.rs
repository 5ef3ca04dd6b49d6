//! The map's part in a split: each half starts with the whole of the parent's record. `ebb_replication`'s `split`
//! module says why that is safe in any state, so nothing here has to wait.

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
        let mut halves = std::collections::BTreeSet::new();
        while let Some(parent) = self.sharding().next_to_split().filter(|_| self.shards.len() < count) {
            let child = ShardId(self.shards.len() as u16);
            // What has arrived of a copy is of the whole range.
            self.shard_mut(parent).record.copies.clear();
            let mut shard = self.shard(parent).clone();
            shard.record.id = child;
            self.shards.push(shard);
            self.splits += 1;
            self.recovering.extend(self.recovering.contains(&parent).then_some(child));
            self.unwritten.extend(self.unwritten.get(&parent).map(|unwritten| (child, *unwritten)));
            self.passed_over.extend(self.passed_over.get(&parent).map(|replicas| (child, replicas.clone())));
            self.continued.extend(self.continued.get(&parent).map(|eras| (child, *eras)));
            // A member may leave only on proof of every shard that it ever had rows of.
            for member in self.members.values_mut().filter(|member| member.held.contains(&parent)) {
                member.held.extend(Guard::HoldingsFollowSplits.holds().then_some(child));
            }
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
