//! The operator's changes. Each is checked whole before any of it takes effect.

use std::collections::BTreeSet;

use ebb_protocol::admin::{Change, MemberSpec, Refusal, Standing};
use ebb_protocol::guard::Guard;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::slots::SLOTS;
use ebb_protocol::{COPIES, MemberId, ShardId};

use super::member::Member;
use super::shards::Shard;
use super::{ClusterMap, named};
use crate::command::Outcome;

impl ClusterMap {
    pub(super) fn apply_change(
        &mut self,
        fence: u64,
        change: Change,
        outcome: &mut Outcome,
    ) -> Result<(), Refusal> {
        self.check_fence(fence)?;
        self.fence = fence;
        match change {
            Change::Bootstrap { seed } if self.members.is_empty() => self.admit(vec![seed], outcome),
            Change::Bootstrap { .. } | Change::FoundAgain { .. } => Ok(()),
            Change::Admit(specs) => self.admit(specs, outcome),
            Change::CreateShards { count } => self.create_shards(count, outcome),
            Change::SplitShards { count } => self.split(count as usize, outcome),
            Change::Exclude { if_version, members } => self.exclude(if_version, &members, outcome),
            Change::RenewExclusions(mut leavers) => {
                leavers.retain(|it| self.standing(*it).is_some_and(|standing| standing != Standing::Active));
                self.exclusions.extend(leavers.into_iter().map(|it| (it, Exclusion(self.version))));
                Ok(())
            }
            Change::SetVoters { voters, zones } => self.set_voter_target(voters, zones),
            Change::SetPolicy(policy) => {
                outcome.policy_changed |= policy != self.policy;
                outcome.members.extend(policy.resting.symmetric_difference(&self.policy.resting));
                self.policy = policy;
                Ok(())
            }
            Change::Compare(round) => {
                self.comparisons.begin(round);
                Ok(())
            }
            // The leader proposes `Step::Overrule` in its place.
            Change::Overrule(_) | Change::OverruleIn(_) => {
                Err(Refusal::Invalid("the choice names no shard".into()))
            }
            Change::SetOnceWindow(window) => {
                self.once_window = Some(window);
                Ok(())
            }
            Change::LimitRests(limits) => {
                self.rest_limits = limits;
                Ok(())
            }
            Change::GiveUp(members) => {
                self.forgets.named.clear();
                self.give_up(members, outcome);
                Ok(())
            }
            Change::GiveUpUntilBack(forgets) => {
                let members = self.forgets.take(&forgets);
                self.give_up(members, outcome);
                Ok(())
            }
            Change::AwaitWitnesses(members) => {
                self.awaited_witnesses = members;
                Ok(())
            }
            Change::NoteRequest(number) => {
                self.request = self.request.max(number);
                Ok(())
            }
            Change::MarkProved(leavers) => {
                leavers.iter().try_for_each(|leaver| self.check_drained(*leaver))?;
                self.proved.extend(leavers.iter().filter(|leaver| self.members.contains_key(leaver)));
                Ok(())
            }
            Change::ProveAndRetire(leavers) => self.retire(&leavers, outcome),
            Change::Forget(members) => self.forget(&members, outcome),
        }
    }

    pub(super) fn overrule(
        &mut self,
        fence: u64,
        members: &BTreeSet<MemberId>,
        mut holders: Vec<(ShardId, MemberId)>,
        outcome: &mut Outcome,
    ) -> Result<(), Refusal> {
        self.check_fence(fence)?;
        self.fence = fence;
        outcome.members.extend(self.overruled.keys());
        self.overruled.retain(|member, _| members.contains(member));
        holders.retain(|(_, member)| self.standing(*member) == Some(Standing::Excluded));
        for (shard, member) in holders {
            outcome.members.insert(member);
            self.overruled.entry(member).or_default().insert(shard);
        }
        Ok(())
    }

    pub(super) fn end_choices(&mut self, shard: ShardId, members: BTreeSet<MemberId>, outcome: &mut Outcome) {
        for member in members {
            if self.overruled.get_mut(&member).is_some_and(|shards| shards.remove(&shard)) {
                outcome.members.insert(member);
                outcome.records.insert(shard);
            }
        }
    }

    pub(crate) fn check_fence(&self, fence: u64) -> Result<(), Refusal> {
        if fence < self.fence { Err(Refusal::Fenced { fence: self.fence }) } else { Ok(()) }
    }

    fn admit(&mut self, specs: Vec<MemberSpec>, outcome: &mut Outcome) -> Result<(), Refusal> {
        for spec in &specs {
            if self.forgotten.contains(&spec.id) {
                return Err(Refusal::Invalid(format!("id {} belonged to a removed member", spec.id)));
            }
            if let Some(member) = self.members.get(&spec.id).filter(|member| member.spec.zone != spec.zone) {
                let (member, zone) = (named(spec.id), &member.spec.zone);
                return Err(Refusal::Invalid(format!("{member} is in zone {zone}, and can't change zones")));
            }
        }
        for spec in specs {
            outcome.members.insert(spec.id);
            if !self.members.contains_key(&spec.id) {
                self.note_newcomer(spec.id);
            }
            let newcomer = || Member::new(spec.clone());
            self.members.entry(spec.id).or_insert_with(newcomer).spec.capacity_bytes = spec.capacity_bytes;
        }
        Ok(())
    }

    fn create_shards(&mut self, count: u32, outcome: &mut Outcome) -> Result<(), Refusal> {
        if !self.shards.is_empty() {
            return Ok(());
        }
        if !(1..=SLOTS as u32).contains(&count) {
            return Err(Refusal::Invalid(format!("a cluster has 1 to {SLOTS} shards, not {count}")));
        }
        self.check_enough_zones(|member| member.standing == Standing::Active)?;
        for id in (0..count as u16).map(ShardId) {
            self.shards.push(Shard::new(id));
            outcome.homes.push(id);
        }
        Ok(())
    }

    fn check_enough_zones(&self, stays: impl Fn(&Member) -> bool) -> Result<(), Refusal> {
        let staying = self.members.values().filter(|member| stays(member));
        let zones = self.zones_of(staying.map(|member| member.spec.id))?;
        if zones.len() >= COPIES {
            return Ok(());
        }
        let zones = Vec::from_iter(zones).join(", ");
        Err(Refusal::Invalid(format!("shards need {COPIES} zones, and members would be left in: {zones}")))
    }

    fn exclude(
        &mut self,
        if_version: u64,
        excluded: &BTreeSet<MemberId>,
        outcome: &mut Outcome,
    ) -> Result<(), Refusal> {
        for member in excluded.difference(&self.forgotten) {
            self.member(*member)?;
        }
        let wanted = |member: &Member| match member.standing {
            Standing::Retired => Standing::Retired,
            _ if excluded.contains(&member.spec.id) => Standing::Excluded,
            _ => Standing::Active,
        };
        if self.members.values().all(|member| member.standing == wanted(member)) {
            return Ok(());
        }
        if if_version != self.exclusion_version {
            return Err(Refusal::Conflict);
        }
        if !self.shards.is_empty() {
            self.check_enough_zones(|member| wanted(member) == Standing::Active)?;
        }
        self.exclusion_version += 1;
        self.overruled.retain(|member, _| excluded.contains(member));
        for member in Vec::from_iter(self.proved.extract_if(.., |member| !excluded.contains(member))) {
            self.note_newcomer(member);
        }
        for member in self.members.values_mut().filter(|member| member.standing != wanted(member)) {
            member.standing = wanted(member);
            self.exclusions.insert(member.spec.id, Exclusion(self.version));
            outcome.members.insert(member.spec.id);
        }
        Ok(())
    }

    fn set_voter_target(&mut self, voters: BTreeSet<MemberId>, zones: usize) -> Result<(), Refusal> {
        let spanned = self.zones_of(voters.iter().copied())?;
        if spanned.len() < zones.max(1) {
            let spanned = Vec::from_iter(spanned).join(", ");
            return Err(Refusal::Invalid(format!(
                "coordinators must span {zones} zones, and these are in: {spanned}"
            )));
        }
        self.voter_target = Some(voters);
        Ok(())
    }

    /// Excluded or retired, named by no shard, and not a coordinator.
    pub(crate) fn check_drained(&self, id: MemberId) -> Result<(), Refusal> {
        let waiting = |why: &str| Err(Refusal::Waiting(format!("{} {why}", named(id))));
        if self.has_unrecovered_shards() {
            return waiting("may hold the best copy of a shard that is still to be recovered");
        }
        // An id that was passed over can't be told from a forgotten one by those who ask.
        if !self.members.contains_key(&id) && id <= self.last_member() {
            return Ok(());
        }
        let Some(member) = self.members.get(&id) else { return waiting("is unknown to the coordinators") };
        if member.standing == Standing::Active {
            return waiting("is not excluded");
        }
        if self.is_coordinator(id) {
            return waiting("is still a coordinator");
        }
        match member.held.iter().find(|shard| self.shard(**shard).record.names(id)) {
            Some(shard) => waiting(&format!("still holds shard {shard}")),
            None => Ok(()),
        }
    }

    /// Whether the leaver is drained, and no shard may need its old files. A shard forgets its former replicas only
    /// once it has three full ones.
    pub(crate) fn is_drained(&self, id: MemberId) -> bool {
        let mut held = self.members.get(&id).into_iter().flat_map(|member| &member.held);
        self.check_drained(id).is_ok() && held.all(|shard| !self.shard(*shard).record.former.contains(&id))
    }

    pub(super) fn check_unneeded(&self, id: MemberId) -> Result<(), Refusal> {
        self.check_drained(id)?;
        if self.is_needed_as_noter(id) {
            return Err(Refusal::Waiting(format!("too few members have noted that {} leaves", named(id))));
        }
        Ok(())
    }

    /// Whether the leaver has passed a proof, and `ebb recover` has not called on it since.
    pub(crate) fn is_proved(&self, id: MemberId) -> bool {
        self.proved.contains(&id) && self.is_drained(id)
    }

    /// What a proof for this member must cover. `None` is every shard: the member is forgotten, or the quorum was
    /// restarted by force and has no full account of who held what.
    pub(crate) fn known_holdings(&self, member: MemberId) -> Option<&BTreeSet<ShardId>> {
        self.members.get(&member).filter(|_| self.epoch_floor == 0).map(|member| &member.held)
    }

    /// The exclusion after which the leaver's proof needs replicas read back. A recovery may have lost the exclusion,
    /// and counts as a later one.
    pub(crate) fn exclusion_of(&self, leaver: MemberId) -> Exclusion {
        self.exclusions.get(&leaver).copied().unwrap_or_default().max(Exclusion(self.epoch_floor))
    }

    /// The shards that its proof covers.
    pub(crate) fn shards_held(&self, member: MemberId) -> Vec<ShardId> {
        match self.known_holdings(member) {
            Some(held) => held.iter().copied().collect(),
            None => self.records().map(|record| record.id).collect(),
        }
    }

    /// Whether the active epoch has three full replicas, none of them leaving.
    pub(crate) fn is_whole(&self, shard: ShardId) -> bool {
        self.shard(shard).record.active.as_ref().is_some_and(|active| {
            let stays = |member| self.standing(member) == Some(Standing::Active);
            let replicas = active.epoch.replicas.iter();
            replicas.filter(|replica| replica.full && stays(replica.member)).count() >= COPIES
        })
    }

    fn retire(&mut self, leavers: &BTreeSet<MemberId>, outcome: &mut Outcome) -> Result<(), Refusal> {
        for &leaver in leavers {
            self.check_drained(leaver)?;
            let short = self.shards_held(leaver).into_iter().find(|shard| !self.is_whole(*shard));
            if let Some(shard) = short.filter(|_| Guard::FreshProof.holds()) {
                return Err(Refusal::Waiting(format!("shard {shard} lost a full replica during the proof")));
            }
        }
        self.mark_retired(leavers, outcome);
        Ok(())
    }

    fn mark_retired(&mut self, leavers: &BTreeSet<MemberId>, outcome: &mut Outcome) {
        self.forgotten.extend(leavers.iter().filter(|leaver| !self.members.contains_key(leaver)));
        for member in self.members.values_mut().filter(|member| leavers.contains(&member.spec.id)) {
            member.standing = Standing::Retired;
            outcome.members.insert(member.spec.id);
        }
        for shard in &mut self.shards {
            shard.home.retain(|member| !leavers.contains(member));
            if shard.record.former.iter().any(|member| leavers.contains(member)) {
                shard.record.former.retain(|member| !leavers.contains(member));
                outcome.records.insert(shard.record.id);
            }
        }
    }

    fn forget(&mut self, members: &BTreeSet<MemberId>, outcome: &mut Outcome) -> Result<(), Refusal> {
        // The first release retired members of a recovered cluster on a narrower proof, so a replay of its log may
        // refuse a retirement that took effect. Its volume is gone by now, and every coordinator must agree on that.
        let is_spent = |member| self.epoch_floor > 0 && self.check_drained(member).is_ok();
        if let Some(member) = members.iter().find(|member| self.may_vote(**member) && !is_spent(**member)) {
            return Err(Refusal::Invalid(format!("{} is not retired", named(*member))));
        }
        self.mark_retired(
            &members.iter().copied().filter(|member| self.may_vote(*member)).collect(),
            outcome,
        );
        for &member in members {
            self.members.remove(&member);
            self.proved.remove(&member);
            self.overruled.remove(&member);
            self.forgets.remove(member);
            self.odd_bystanders.retain(|_, odd| !(odd.remove(&member) && odd.is_empty()));
            self.clear_passed_over(member, Vec::from_iter(self.passed_over.keys().copied()), outcome);
            self.forgotten.insert(member);
            outcome.members.insert(member);
        }
        Ok(())
    }
}
