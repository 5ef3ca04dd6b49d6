//! Whose rows each replica took since its shard's replicas were last found equal. A copy agrees with its source whether or
//! not that was right, so the two are one opinion.

use std::collections::BTreeSet;

use ebb_protocol::map::CopyOrder;
use ebb_protocol::{MemberId, ShardId};

use super::ClusterMap;
use crate::command::Outcome;

impl ClusterMap {
    pub(crate) fn origin(&self, shard: ShardId, member: MemberId) -> MemberId {
        self.origins.get(&shard).and_then(|origins| origins.get(&member)).copied().unwrap_or(member)
    }

    pub(super) fn note_source(&mut self, shard: ShardId, CopyOrder { to, from }: CopyOrder) {
        let origin = self.origin(shard, from);
        self.origins.entry(shard).or_default().insert(to, origin);
        self.comparisons.note_copy(shard, from, to);
    }

    pub(super) fn note_comparison(
        &mut self,
        round: i64,
        shard: ShardId,
        odd: BTreeSet<MemberId>,
        outcome: &mut Outcome,
    ) {
        if odd.is_empty()
            && self.shards.get(usize::from(shard.0)).is_some_and(|it| it.record.copies.is_empty())
        {
            self.origins.remove(&shard);
        }
        let before = self.comparisons.mismatches.clone();
        self.comparisons.note(round, shard, odd, self.shards.len());
        let after = &self.comparisons.mismatches;
        outcome
            .records
            .extend(before.keys().chain(after.keys()).filter(|it| before.get(it) != after.get(it)));
    }
}
