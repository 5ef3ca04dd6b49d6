//! Whose rows each replica took since its shard's replicas were last found equal. A copy agrees with its source whether or
//! not that was right, so the two are one opinion. A verdict on a member's rows lasts as long as the rows.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::map::CopyOrder;
use ebb_protocol::{MemberId, ShardId};

use super::ClusterMap;
use crate::command::Outcome;

impl ClusterMap {
    pub(crate) fn origin(&self, shard: ShardId, member: MemberId) -> MemberId {
        self.origins.get(&shard).and_then(|origins| origins.get(&member)).copied().unwrap_or(member)
    }

    /// The shards that have been copied since their replicas were last found equal.
    pub(crate) fn copied_shards(&self) -> impl Iterator<Item = ShardId> {
        self.origins.keys().copied()
    }

    /// The members whose rows are known to differ, whether or not they are replicas now.
    pub(crate) fn odd_holders(&self, shard: ShardId) -> impl Iterator<Item = MemberId> {
        let lists = [&self.comparisons.mismatches, &self.odd_bystanders];
        lists.into_iter().filter_map(move |it| it.get(&shard)).flatten().copied()
    }

    /// A round clears the alarm without comparing those who have left, so it is raised again if they return.
    pub(super) fn follow_odd_holders(&mut self, shard: ShardId) {
        for member in Vec::from_iter(self.odd_holders(shard)) {
            let active = self.shard(shard).record.active.as_ref();
            if !active.and_then(|it| it.epoch.replica(member)).is_some_and(|it| it.full) {
                self.odd_bystanders.entry(shard).or_default().insert(member);
            } else if self.odd_bystanders.get(&shard).is_some_and(|odd| odd.contains(&member)) {
                self.comparisons.raise(shard, member);
                self.drop_odd_bystander(shard, member);
            }
        }
    }

    pub(super) fn drop_odd_bystander(&mut self, shard: ShardId, member: MemberId) {
        if self.odd_bystanders.get_mut(&shard).is_some_and(|odd| odd.remove(&member) && odd.is_empty()) {
            self.odd_bystanders.remove(&shard);
        }
    }

    pub(super) fn note_source(&mut self, shard: ShardId, CopyOrder { to, from }: CopyOrder) {
        let origin = self.origin(shard, from);
        self.origins.entry(shard).or_default().insert(to, origin);
        self.comparisons.note_copy(shard, from, to);
    }

    /// Notes that these copies' sources are sound. Such a copy is an opinion of its own, as it would be after a
    /// comparison that it took part in.
    pub(super) fn note_sound_sources(&mut self, shard: ShardId, copies: &[CopyOrder], outcome: &mut Outcome) {
        let Some(mut origins) = self.origins.remove(&shard) else { return };
        let running = self.shard(shard).record.copies.iter().filter(|copy| copies.contains(copy));
        for copy in running {
            origins.remove(&copy.to);
            // The rows may be going back to where they came from.
            origins.retain(|member, origin| (*member, *origin) != (copy.from, copy.to));
        }
        self.origins.extend((!origins.is_empty()).then_some((shard, origins)));
        outcome.records.insert(shard);
    }

    pub(super) fn note_comparison(
        &mut self,
        round: i64,
        shard: ShardId,
        odd: BTreeSet<MemberId>,
        outcome: &mut Outcome,
    ) {
        if odd.is_empty()
            && let Some(origins) = self.origins.remove(&shard)
        {
            let copies = self.shard(shard).record.copies.iter().filter(|it| origins.contains_key(&it.to));
            let running = BTreeMap::from_iter(copies.map(|it| (it.to, it.from)));
            self.origins.extend((!running.is_empty()).then_some((shard, running)));
        }
        let before = self.comparisons.mismatches.clone();
        self.comparisons.note(round, shard, odd, self.shards.len());
        let after = &self.comparisons.mismatches;
        outcome
            .records
            .extend(before.keys().chain(after.keys()).filter(|it| before.get(it) != after.get(it)));
    }
}
