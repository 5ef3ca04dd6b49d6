//! The map of a quorum that has resumed without a voter that was given up, until the members' disks bear it out.
//!
//! A coordinator's log may have been an old snapshot, so any of the last commits may be lost. So every member that isn't
//! given up is heard first. A member that registers has ended every earlier lineage's epochs, so no more can open behind
//! the leader's back. An epoch that took writes is on disks in three zones. One that only served reads is on fewer, but the
//! [noters](super::noters) have noted the version of a map that has it. So they have if it is on a member that this map
//! doesn't know.
//!
//! An epoch that the map lacks stops every shard for `ebb recover`. One that the map has only as a proposal may have been
//! activated, so its shard's next primary must reach the furthest entry that anyone has of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ebb_protocol::control::Registration;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::map::Continued;
use ebb_protocol::{DiskId, ForgetId, Lineage, MemberId, ShardId};
use serde::{Deserialize, Serialize};

use super::{ClusterMap, shards};
use crate::command::{Outcome, Step};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    /// The versions of the map that the restarts have leapt over.
    lost_versions: Vec<Range<u64>>,
    /// The members that haven't registered since on the disk that they had, if they had one.
    pub unheard: BTreeMap<MemberId, Option<DiskId>>,
}

impl ClusterMap {
    pub fn is_given_up(&self, member: MemberId) -> bool {
        self.given_up.contains(&member)
    }

    pub fn has_returned_since(&self, member: MemberId, forget: ForgetId) -> bool {
        self.forgets.is_spent(member, forget)
    }

    /// Whoever may hold a shard, by this map or by a later one that admitted some of `listed`.
    pub fn witnesses_of_map(&self, listed: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        let unknown = listed.iter().filter(|it| self.standing(**it).is_none() && !self.is_forgotten(**it));
        let all = self.possible_holders().into_keys().chain(unknown.copied());
        if self.has_opened_every_shard() { all.collect() } else { BTreeSet::new() }
    }

    fn has_opened_every_shard(&self) -> bool {
        !self.shards.is_empty() && self.records().all(|record| record.active.is_some())
    }

    /// Whether nothing speaks against this map so far. An answer has a member's disk, and the latest version that it was sent.
    pub fn may_resume(&self, answers: &BTreeMap<MemberId, (Option<DiskId>, u64)>) -> bool {
        let mut emptied = self.possible_holders();
        emptied
            .retain(|member, had| had.is_some() && answers.get(member).is_some_and(|(disk, _)| disk != had));
        self.has_opened_every_shard()
            && !self.may_hide_an_epoch(&emptied)
            && answers.values().all(|(_, version)| *version <= self.version)
    }

    pub fn resume(&mut self, lineage: Lineage, given_up: &BTreeMap<MemberId, ForgetId>) {
        let mut known = given_up.clone();
        known.retain(|member, _| self.members.contains_key(member));
        self.given_up = self.forgets.take(&known);
        let (version, mut unheard, mut lost_versions) = (self.version, self.possible_holders(), Vec::new());
        if let Some(earlier) = self.unconfirmed.take() {
            // A disk that was emptied before an earlier restart still proves nothing.
            unheard.extend(earlier.unheard);
            lost_versions = earlier.lost_versions;
        }
        unheard.retain(|member, _| !given_up.contains_key(member));
        self.note_ancestors(0);
        self.leap(self.records().map(shards::latest_epoch).fold(lineage, u64::max));
        lost_versions.push(version + 1..self.version);
        self.unconfirmed =
            Guard::DisksConfirmTheMap.holds().then_some(Unconfirmed { lost_versions, unheard });
        let earlier = std::mem::take(&mut self.continued);
        for record in self.shards.iter().map(|shard| &shard.record) {
            let (active, until) =
                (record.active.as_ref().map_or(0, |it| it.epoch.number), shards::latest_epoch(record));
            let is_decided = record.proposed.as_ref().is_some_and(|it| it.decision().is_some());
            // Those begin eras of their own, which this one takes the place of.
            if !is_decided && self.era_after_giving_up(record.id) == 0 {
                let from = earlier
                    .get(&record.id)
                    .filter(|it| it.joins(it.until, active))
                    .map_or(active, |it| it.from);
                self.continued.insert(record.id, Continued { from, until, by: self.epoch_floor });
            }
        }
    }

    /// The members that must have shown their disks before any registration is committed, since that may confirm the map.
    pub(crate) fn unheard_witnesses(&self) -> impl Iterator<Item = MemberId> {
        let unheard = self.unconfirmed.iter().flat_map(|it| it.unheard.keys().copied());
        unheard.filter(|member| self.may_vote(*member) && !self.is_given_up(*member))
    }

    fn possible_holders(&self) -> BTreeMap<MemberId, Option<DiskId>> {
        self.disks()
            .map(|(spec, disk)| (spec.id, disk))
            .filter(|(member, _)| self.may_vote(*member))
            .collect()
    }

    /// Whether an epoch could have served with no trace but on these members, and on one zone's old disks.
    fn may_hide_an_epoch<T>(&self, unheard: &BTreeMap<MemberId, T>) -> bool {
        let zone_of = |id: MemberId| Some(&self.members.get(&id)?.spec.zone);
        let has_all_notes =
            |old| self.may_have_all_notes(|it| zone_of(it) == Some(old) || unheard.contains_key(&it));
        BTreeSet::from_iter(unheard.keys().copied().filter_map(zone_of)).len() > 1
            || BTreeSet::from_iter(self.member_ids().filter_map(zone_of)).into_iter().any(has_all_notes)
    }

    pub(crate) fn is_refuted_by(&self, registration: &Registration) -> bool {
        let Some(unconfirmed) = &self.unconfirmed else { return false };
        let is_unknown = |(shard, entry): (ShardId, Position)| {
            self.shards
                .get(usize::from(shard.0))
                .is_none_or(|it| entry.epoch > shards::latest_epoch(&it.record))
        };
        self.entries_shown_by(registration).any(is_unknown)
            || registration.sharding.count() > self.shards.len()
            || unconfirmed.lost_versions.iter().any(|lost| lost.contains(&registration.map_version))
    }

    /// The step to apply before a registration that doesn't refute the map, if the member holds entries of epochs after
    /// the active ones.
    pub(crate) fn step_for_proposals_held(&self, registration: &Registration) -> Option<Step> {
        self.unconfirmed.as_ref().filter(|_| Guard::ProposalsMayHaveServed.holds())?;
        let is_later = |(shard, entry): &(ShardId, Position)| {
            self.shard(*shard).record.active.as_ref().is_some_and(|it| entry.epoch > it.epoch.number)
        };
        let entries = Vec::from_iter(self.entries_shown_by(registration).filter(is_later));
        (!entries.is_empty()).then_some(Step::MustReach(registration.member, entries))
    }

    pub(super) fn require_entries(
        &mut self,
        holder: MemberId,
        entries: Vec<(ShardId, Position)>,
        outcome: &mut Outcome,
    ) {
        if self.unconfirmed.is_none() || !self.may_vote(holder) {
            return;
        }
        for (shard, entry) in entries {
            let required = self.must_reach.entry(shard).or_default();
            *required = entry.max(*required);
            let record = &mut self.shard_mut(shard).record;
            let is_replica = record.active.as_ref().is_some_and(|it| it.epoch.replica(holder).is_some());
            if !is_replica && !record.former.contains(&holder) {
                record.former.push(holder);
            }
            outcome.records.insert(shard);
        }
    }

    pub(super) fn awaits_word_of(&self, member: MemberId, disk: DiskId) -> bool {
        let had = self.unconfirmed.as_ref().and_then(|it| it.unheard.get(&member));
        had.is_some_and(|had| had.is_none_or(|had| had == disk))
    }

    pub(super) fn take_word_of(&mut self, member: MemberId, disk: DiskId) {
        if self.awaits_word_of(member, disk)
            && let Some(mut unconfirmed) = self.unconfirmed.take()
        {
            unconfirmed.unheard.remove(&member);
            self.unconfirmed = Some(unconfirmed).filter(|it| self.may_hide_an_epoch(&it.unheard));
        }
    }

    /// A member that has missed a split shows an entry for every half.
    fn entries_shown_by(&self, registration: &Registration) -> impl Iterator<Item = (ShardId, Position)> {
        let held = registration.holdings.iter().map(|it| (it.shard, it.last));
        held.chain(registration.commits.iter().copied()).flat_map(|(shard, entry)| {
            let is_known = usize::from(shard.0) < self.shards.len();
            let halves = is_known.then(|| self.sharding().descendants(shard, registration.sharding.count()));
            halves.into_iter().flatten().chain([shard]).map(move |shard| (shard, entry))
        })
    }
}
