//! Replicas that a shard went on without after a power cut, on a person's word.
//!
//! The other disks may have been old snapshots. So whatever more such a replica comes back with is kept, and reported.

use ebb_protocol::control::Holding;
use ebb_protocol::map::PassedOver;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{MemberId, ShardId};

use super::ClusterMap;
use crate::command::{Outcome, Step};

impl ClusterMap {
    pub(crate) fn passed_over(&self, shard: ShardId) -> impl Iterator<Item = PassedOver> {
        self.passed_over.get(&shard).into_iter().flatten().copied()
    }

    /// A member that has registered meanwhile is heard after all.
    pub(super) fn pass_over(&mut self, replicas: Vec<(ShardId, PassedOver)>, outcome: &mut Outcome) {
        for (shard, replica) in replicas {
            if self.members.get(&replica.member).is_some_and(|it| it.lost) {
                self.clear_passed_over(replica.member, [shard], outcome);
                self.passed_over.entry(shard).or_default().push(replica);
                outcome.records.insert(shard);
            }
        }
    }

    pub(super) fn clear_passed_over(
        &mut self,
        member: MemberId,
        shards: impl IntoIterator<Item = ShardId>,
        outcome: &mut Outcome,
    ) {
        for shard in shards {
            let Some(replicas) = self.passed_over.get_mut(&shard) else { continue };
            outcome.records.extend(replicas.extract_if(.., |it| it.member == member).map(|_| shard));
            if replicas.is_empty() {
                self.passed_over.remove(&shard);
            }
        }
    }

    /// Clears the shards of which a member has come back with nothing more. It may have missed splits.
    pub(crate) fn step_for_return(
        &self,
        member: MemberId,
        held: &[Holding],
        theirs: Sharding,
    ) -> Option<Step> {
        let (ours, theirs) = (self.sharding(), self.sharding().with_count(theirs.count()));
        let has_no_more = |shard: &ShardId| {
            self.passed_over(*shard).filter(|it| it.member == member).any(|replica| {
                let own = theirs.shard_of(*ours.slots(*shard).start());
                !held.iter().any(|it| Some(it.shard) == own && replica.is_exceeded_by(it.last))
            })
        };
        let shards = Vec::from_iter(self.passed_over.keys().copied().filter(has_no_more));
        (!shards.is_empty()).then_some(Step::Returned(member, shards))
    }
}
