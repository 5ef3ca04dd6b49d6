//! Whether the cluster can do without a slow member: the facts about shards and room that `health` asks for.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Standing};
use ebb_protocol::{COPIES, MemberId};

use crate::health::{Surroundings, grace};
use crate::{ClusterMap, Director};

/// How full the others may become, in percent: for a member to be emptied, and for it to stay so.
const FULLEST_TO_BEGIN: u64 = 75;
const FULLEST_TO_GO_ON: u64 = 85;

pub(crate) struct Sparing<'a> {
    pub director: &'a Director,
    pub map: &'a ClusterMap,
}

impl Director {
    /// Whether a member that is receiving this many copies may be given another.
    pub(crate) fn trial_allows_copy(&self, member: MemberId, running: usize) -> bool {
        let shards = self.roster.members[&member].shards.iter();
        let filled = shards.filter(|shard| self.known(**shard).filled.contains(&member));
        self.health.allows_copy(member, || running + filled.count())
    }

    pub(crate) fn blocked_by_slowness(&self) -> impl Iterator<Item = Blockage> {
        self.health.blockages(&self.roster)
    }
}

impl Sparing<'_> {
    fn share_of(&self, member: MemberId, percent: u64) -> u64 {
        self.map.members[&member].spec.capacity_bytes / 100 * percent
    }
}

impl Surroundings for Sparing<'_> {
    /// A leaver's proof needs three full replicas in the epoch, so a drain waits for a sidelined member too.
    fn grace(&self, member: MemberId) -> Duration {
        let Self { director, map } = self;
        let has_leavers = director.roster.members.values().any(|other| other.standing == Standing::Excluded);
        let least =
            director.settings.repair_grace / if has_leavers && !director.holds_moves(map) { 2 } else { 1 };
        grace(least, director.bytes_on(map, member))
    }

    fn has_zones_without(&self, members: &BTreeSet<MemberId>) -> bool {
        let all = self.director.roster.members.iter();
        let others = all.filter(|(id, it)| it.is_up() && !it.is_leaving() && !members.contains(id));
        BTreeSet::from_iter(others.map(|(_, it)| it.zone)).len() >= COPIES
    }

    fn has_room_without(&self, members: &BTreeSet<MemberId>) -> bool {
        let leavers =
            self.director.roster.members.iter().filter(|(_, it)| it.is_leaving()).map(|(id, _)| *id);
        let without = BTreeSet::from_iter(leavers.chain(members.iter().copied()));
        let preview = self.director.preview(self.map, &without, &[]);
        let fits = |&(member, bytes): &(MemberId, u64)| bytes <= self.share_of(member, FULLEST_TO_BEGIN);
        !self.is_cramped() && preview.unplaced_bytes == 0 && preview.bytes_after.iter().all(fits)
    }

    fn is_cramped(&self) -> bool {
        let Self { director, map } = self;
        let is_sidelined = |member: &MemberId| director.health.is_sidelined(*member);
        let mut others =
            director.roster.members.iter().filter(|(id, it)| !it.is_leaving() && !is_sidelined(id));
        director.planning.left_some_unplaced
            || !director.copies.short_of_space.iter().all(is_sidelined)
            || others.any(|(&id, _)| director.bytes_on(map, id) > self.share_of(id, FULLEST_TO_GO_ON))
    }

    fn has_pressing_moves(&self) -> bool {
        let mut shards =
            self.director.unfinished.iter().map(|shard| self.director.situation(self.map, *shard));
        shards.any(|it| !it.is_fully_replicated() || it.full_replicas().any(|member| it.is_leaving(member)))
    }

    fn is_at_rest(&self) -> bool {
        self.director.unfinished.is_empty() && !self.director.holds_moves(self.map)
    }

    fn is_receiving(&self, member: MemberId) -> bool {
        self.director.copies.receivers().contains(&member)
    }
}
