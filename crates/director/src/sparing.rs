//! Whether the cluster can do without a slow member: the facts about shards and room that `health` asks for.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::capacity::Limit;
use ebb_protocol::{COPIES, MemberId};

use crate::health::{Surroundings, grace};
use crate::planning::{Planner, Planning};

pub(crate) struct Sparing<'a> {
    pub planner: Planner<'a>,
    pub planning: &'a Planning,
}

impl Sparing<'_> {
    fn has_leavers(&self) -> bool {
        self.planner.view.roster.members.values().any(|member| member.standing == Standing::Excluded)
    }

    fn share_of(&self, member: MemberId, limit: Limit) -> u64 {
        limit.of(self.planner.view.map.members[&member].spec.capacity_bytes)
    }
}

impl Surroundings for Sparing<'_> {
    /// A drain waits for a member that is too slow to take its copies, or to be recalled.
    fn grace(&self, member: MemberId) -> Duration {
        let view = self.planner.view;
        let least =
            view.settings.repair_grace / if self.has_leavers() && !view.holds_moves() { 2 } else { 1 };
        grace(least, view.bytes_on(member))
    }

    fn has_zones_without(&self, members: &BTreeSet<MemberId>) -> bool {
        let all = self.planner.view.roster.members.iter();
        let others = all.filter(|(id, it)| it.is_up() && !it.is_leaving() && !members.contains(id));
        BTreeSet::from_iter(others.map(|(_, it)| it.zone)).len() >= COPIES
    }

    fn has_room_without(&self, members: &BTreeSet<MemberId>) -> bool {
        let leavers =
            self.planner.view.roster.members.iter().filter(|(_, it)| it.is_leaving()).map(|(id, _)| *id);
        let without = BTreeSet::from_iter(leavers.chain(members.iter().copied()));
        let preview = self.planner.preview(&without, &[]);
        let fits = |&(member, bytes): &(MemberId, u64)| bytes <= self.share_of(member, Limit::Admit);
        !self.is_cramped() && preview.unplaced_bytes == 0 && preview.bytes_after.iter().all(fits)
    }

    fn is_cramped(&self) -> bool {
        let view = self.planner.view;
        let is_sidelined = |member: &MemberId| view.health.is_sidelined(*member);
        let mut others = view.roster.members.iter().filter(|(id, it)| !it.is_leaving() && !is_sidelined(id));
        self.planning.left_some_unplaced()
            || !self.planner.copies.short_of_space().iter().all(is_sidelined)
            || others.any(|(&id, _)| view.bytes_on(id) > self.share_of(id, Limit::Move))
    }

    fn has_pressing_moves(&self) -> bool {
        let mut shards = self.planner.view.unfinished.iter().map(|shard| self.planner.view.situation(*shard));
        shards.any(|it| !it.is_fully_replicated() || it.full_replicas().any(|member| it.is_leaving(member)))
    }

    /// Drained leavers still need their proof, which would wait for any shard that began to move.
    fn is_at_rest(&self) -> bool {
        self.planner.view.unfinished.is_empty() && !self.planner.view.holds_moves() && !self.has_leavers()
    }

    fn is_receiving(&self, member: MemberId) -> bool {
        self.planner.copies.receivers().contains(&member)
    }

    fn is_busy_with_copies(&self, member: MemberId) -> bool {
        self.planner.copies.makes_headway(member)
    }

    fn leavers_wait_for(&self, member: MemberId) -> bool {
        let view = self.planner.view;
        // One that is retired needs another proof if the first is too old by the time its pod has stopped.
        let leavers = view.map.members.values().filter(|it| it.standing != Standing::Active);
        let mut short = leavers.flat_map(|it| &it.held).filter(|shard| !view.map.is_whole(**shard));
        let mut is_awaited = false;
        let lacks_only_the_sidelined = short.all(|shard| {
            let it = view.situation(*shard);
            is_awaited |= it.home.contains(&member) && !it.is_full_replica(member);
            // An uncompared learner can't join until the sidelined one has filled the shard's gap.
            let awaits_a_recall =
                |member| it.is_sidelined(member) || !it.is_fully_replicated() && it.is_unconfirmed(member);
            !it.home.iter().any(|member| it.is_leaving(*member))
                && it.owed().all(|member| awaits_a_recall(member) && it.known.filled.contains(&member))
        });
        lacks_only_the_sidelined && is_awaited
    }
}
