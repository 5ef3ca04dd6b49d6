//! The map's part in `ebb recover`.
//!
//! A quorum that is restarted by force may have lost any number of commits, so its map can't say where a shard
//! is. Every shard is then *unrecovered*: its record is blank, so no member drops a copy, and it gets no epoch until
//! the members have said what they hold and a person's request has picked the best.
//!
//! The same goes for a quorum that came back on old disks. It finds that out from what members hold.

use std::collections::BTreeSet;

use ebb_protocol::admin::{Inventory, MemberSpec, Refusal, Standing};
use ebb_protocol::control::Holding;
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{Forced, Proposal, Replica};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::recovery::{Decision, next_era};
use ebb_protocol::slots::SLOTS;
use ebb_protocol::{EpochNumber, Lineage, MemberId, ShardId, lineage};

use super::member::Member;
use super::shards::Shard;
use super::{ClusterMap, Unwritten, shards};
use crate::command::{ForcedEpoch, Outcome};

/// More than the commits, or a shard's epochs, that a lost log can have held.
const LEAP: u64 = 1 << 32;

impl ClusterMap {
    /// Restarts the map for a quorum whose log may lack the last commits, or that has no log at all.
    pub fn restart(&mut self, parent: Lineage, inventory: Inventory) {
        self.note_ancestors(parent);
        // Past the lineage too, so that no earlier quorum has numbered an epoch as high, wherever its members are.
        self.leap(self.records().map(shards::latest_epoch).fold(inventory.lineage, u64::max));
        for spec in inventory.members.into_iter().filter(|spec| !self.forgotten.contains(&spec.id)) {
            self.members.entry(spec.id).or_insert_with(|| Member::new(spec));
        }
        let last = self.last_member().max(inventory.last_member);
        self.forgotten.extend(Guard::IdsPassedOver.holds().then_some(last.past_lost_ids()));
        let count =
            if self.shards.is_empty() { SLOTS.min(inventory.shards as usize) } else { self.shards.len() };
        self.blank_shards(count);
    }

    /// Whether a member holds what only lost commits can have given it. An epoch's proposal is committed before any of
    /// its entries is written, and so is the order that makes a member a shard's holder.
    pub(crate) fn has_lost_track_of(&self, member: MemberId, holding: &Holding) -> bool {
        let was_never_given = self.known_holdings(member).is_some_and(|held| !held.contains(&holding.shard));
        self.has_lost_epoch(holding.shard, holding.last.epoch)
            || (was_never_given && !self.has_unrecovered_shards())
    }

    pub(crate) fn has_lost_epoch(&self, shard: ShardId, epoch: EpochNumber) -> bool {
        let record = self.shards.get(usize::from(shard.0)).map(|shard| &shard.record);
        epoch > record.map_or(0, shards::latest_epoch).max(self.epoch_floor) && !self.has_unrecovered_shards()
    }

    /// Any record may be out of date, not only the one that showed it.
    pub(super) fn disown_shards(&mut self, outcome: &mut Outcome) {
        // Many members may show it at once.
        if !self.has_unrecovered_shards() {
            self.forget_shards(outcome);
        }
    }

    pub(super) fn forget_shards(&mut self, outcome: &mut Outcome) {
        self.leap(self.records().map(shards::latest_epoch).max().unwrap_or(0));
        self.blank_shards(self.shards.len());
        outcome.members.extend(self.members.keys());
        outcome.records.extend(self.records().map(|record| record.id));
    }

    fn blank_shards(&mut self, count: usize) {
        self.shards = (0..count as u16).map(ShardId).map(Shard::new).collect();
        (self.plan_basis, self.rival) = (0, None);
        self.unwritten.clear();
        (self.unconfirmed, self.must_reach, self.continued, self.noters) = Default::default();
        self.given_up_ranks.clear();
    }

    /// Moves the version and the epoch numbers past any that members have seen. Both leap together, so an epoch
    /// in a member's log also tells how high a version it has seen. The extra leap is for a restart that was lost
    /// before any shard had an epoch from it.
    pub(super) fn leap(&mut self, past: EpochNumber) {
        // Giving up a replica, or recovering a shard, begins an era above the floor.
        let latest = self.records().map(shards::latest_epoch).fold(self.epoch_floor, u64::max);
        let eras = lineage::count_of(self.epoch_floor)..=lineage::count_of(latest);
        self.epoch_floor = (self.version.max(self.epoch_floor).max(past) / LEAP + 2) * LEAP;
        self.version = self.epoch_floor;
        if let Some(known) = &mut self.known_counts {
            known.extend(eras.chain([lineage::count_of(self.epoch_floor)]));
        }
    }

    pub fn standings(&self) -> Vec<(MemberSpec, Standing)> {
        self.members.values().map(|member| (member.spec.clone(), member.standing)).collect()
    }

    pub(crate) fn is_unrecovered(&self, shard: ShardId) -> bool {
        self.epoch_floor > 0 && self.shard(shard).record.active.is_none()
    }

    pub(crate) fn has_unrecovered_shards(&self) -> bool {
        self.epoch_floor > 0 && self.records().any(|record| record.active.is_none())
    }

    /// A shard that has gone on since a decision was made may have taken writes that the decision would lose.
    pub(crate) fn check_ruling(&self, shard: ShardId, active: Option<EpochNumber>) -> Result<(), Refusal> {
        let record = self.shards.get(usize::from(shard.0)).map(|shard| &shard.record);
        let stands = record.is_some_and(|it| it.active.as_ref().map(|it| it.epoch.number) == active);
        if stands { Ok(()) } else { Err(Refusal::Conflict) }
    }

    /// No shard waits for these any more, so a proposal that does must move to the next era before it goes on.
    pub(super) fn give_up(&mut self, members: BTreeSet<MemberId>, outcome: &mut Outcome) {
        outcome.members.extend(members.symmetric_difference(&self.given_up));
        self.given_up = members;
        for shard in (0..self.shards.len() as u16).map(ShardId) {
            let era = self.era_after_giving_up(shard);
            if era > 0 && self.continued.remove(&shard).is_some() {
                outcome.records.insert(shard);
            }
            let proposed = self.shard_mut(shard).record.proposed.as_mut();
            if let Some(proposal) = proposed.filter(|proposal| proposal.epoch.number < era) {
                proposal.epoch.number = era;
                outcome.records.insert(shard);
            }
        }
    }

    /// A replica that is given up may have writes that the others lack. The next epoch then begins an era, as a
    /// recovery does, so that its copy is set aside if it returns. 0 if the shard has no such replica.
    pub(super) fn era_after_giving_up(&self, shard: ShardId) -> EpochNumber {
        let active = self.shard(shard).record.active.as_ref().map(|active| &active.epoch);
        let is_given_up = |replica: &Replica| self.given_up.contains(&replica.member);
        active.filter(|epoch| epoch.replicas.iter().any(is_given_up)).map_or(0, |it| next_era(it.number))
    }

    /// Makes it a leaver again. What it held is no longer known, so its next proof covers every shard.
    pub(super) fn reinstate(&mut self, spec: MemberSpec, outcome: &mut Outcome) {
        if self.may_vote(spec.id) {
            return;
        }
        self.forgotten.remove(&spec.id);
        outcome.members.insert(spec.id);
        let held = self.records().map(|record| record.id).collect();
        let member = self.members.entry(spec.id).or_insert_with(|| Member::new(spec));
        (member.standing, member.held) = (Standing::Excluded, held);
        self.exclusions.insert(member.spec.id, Exclusion(self.version));
        self.exclusion_version += 1;
    }

    pub(super) fn recover(
        &mut self,
        newest_epoch: EpochNumber,
        shards: impl Iterator<Item = (ForcedEpoch, Forced)>,
        outcome: &mut Outcome,
    ) {
        if self.has_unrecovered_shards() {
            self.leap(newest_epoch);
            // They may have ignored every update so far as too old.
            outcome.members.extend(self.members.keys());
        }
        for (ForcedEpoch { shard, mut holders, mut epoch }, forced) in shards {
            self.continued.remove(&shard);
            holders.retain(|member| self.may_vote(*member));
            for &holder in &holders {
                self.members.entry(holder).and_modify(|member| member.held.extend([shard]));
            }
            epoch.number = self.next_epoch(shard);
            let replicas = Vec::from_iter(epoch.replicas.iter().map(|replica| replica.member));
            let latest = shards::latest_epoch(&self.shard(shard).record);
            let is_proposed = self.propose(shard, Proposal { epoch, forced }).is_ok();
            if let Some(proposal) = self.shard_mut(shard).record.proposed.as_mut().filter(|_| is_proposed)
                && let Some(Decision { position, .. }) = proposal.decision()
            {
                proposal.epoch.number = proposal.epoch.number.max(next_era(latest));
                let from = match forced {
                    Forced::Back { unwritten_from, .. } => unwritten_from,
                    _ => proposal.epoch.number,
                };
                let earlier = self.unwritten.get(&shard).filter(|earlier| earlier.from == from);
                let is_unfenced = earlier.map_or(!self.switched_off.is_empty(), |it| it.is_unfenced);
                if earlier.is_none_or(|earlier| earlier.position != position) {
                    self.given_up_ranks.remove(&shard);
                }
                self.unwritten.insert(shard, Unwritten { position, from, is_unfenced });
                self.recovering.insert(shard);
                // Their sources may have the history that is being given up.
                self.shard_mut(shard).record.copies.clear();
            }
            if is_proposed && self.is_unrecovered(shard) {
                (self.shard_mut(shard).home, self.plan_basis) = (replicas, 0);
                outcome.homes.push(shard);
            }
            let former = &mut self.shard_mut(shard).record.former;
            holders.retain(|member| !former.contains(member));
            former.extend(holders);
            outcome.records.insert(shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::MemberId;
    use ebb_protocol::admin::Change;
    use ebb_protocol::map::{Activation, ActiveEpoch, Epoch};

    use super::*;
    use crate::command::{Command, Step};

    #[test]
    fn a_restart_from_an_old_log_takes_in_the_members_that_were_added_since() {
        let spec =
            |id| MemberSpec { id: MemberId(id), zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
        let mut map = ClusterMap::default();
        map.members.insert(MemberId(1), Member::new(spec(1)));
        map.restart(0, Inventory { members: vec![spec(1), spec(2)], shards: 4, ..Inventory::default() });
        assert_eq!([1, 2].map(|id| map.standing(MemberId(id))), [Some(Standing::Active); 2]);
    }

    #[test]
    fn after_a_restart_no_member_retires_while_any_shard_is_short_of_replicas() {
        let id = MemberId(1);
        let spec = MemberSpec { id, zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
        let mut map = ClusterMap::default();
        map.restart(0, Inventory { members: vec![spec], shards: 4, ..Inventory::default() });
        map.members.get_mut(&id).unwrap().standing = Standing::Excluded;
        let epoch = Epoch { number: map.epoch_floor, primary: MemberId(2), replicas: Vec::new() };
        let activation = Activation { start: Default::default(), inherited: None };
        for shard in &mut map.shards {
            shard.record.active = Some(ActiveEpoch { epoch: epoch.clone(), activation });
        }

        let steps = vec![Step::Change { fence: 1, change: Change::ProveAndRetire([id].into()) }];
        let refusals = map.apply(Command { id: 0, steps }).refusals;
        assert!(format!("{refusals:?}").contains("shard 0 lost a full replica"), "{refusals:?}");
        assert_eq!(map.standing(id), Some(Standing::Excluded));

        // The first release took that step, and went on to this one. A replay must end as it did.
        let steps = vec![Step::Change { fence: 1, change: Change::Forget([id].into()) }];
        assert_eq!(map.apply(Command { id: 0, steps }).refusals, []);
        assert!(map.is_forgotten(id));
    }

    #[test]
    fn a_proposal_that_an_earlier_release_stored_is_read_as_it_was_meant() {
        let epoch = Epoch { number: 3, primary: MemberId(2), replicas: Vec::new() };
        for (stored, forced) in [(false, Forced::No), (true, Forced::ByEarlierRelease)] {
            let bytes = postcard::to_stdvec(&(&epoch, stored)).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(Proposal { epoch: epoch.clone(), forced }));
        }
    }
}
