//! The state that the coordinators replicate. A leader decides from what it knew when it proposed,
//! so every rule that safety rests on is checked again here, in log order.

mod changes;
mod forgets;
pub(crate) mod member;
mod noters;
mod origins;
mod passed_over;
mod recovery;
mod rivals;
mod shards;
mod split;
mod unconfirmed;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::admin::{Change, MemberSpec, Policy, Refusal, Standing};
use ebb_protocol::clients::{ClientTable, TableChanges};
use ebb_protocol::comparison::{Comparisons, Mismatches};
use ebb_protocol::lease::Weights;
use ebb_protocol::lineage::Count;
use ebb_protocol::log::{Checksum, Position};
use ebb_protocol::map::{Continued, Forced, PassedOver, ShardRecord};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::Ranks;
use ebb_protocol::{BootId, DiskId, EpochNumber, Lineage, MemberId, ShardId};
use serde::{Deserialize, Serialize};

use self::member::Member;
use self::shards::Shard;
use crate::command::{Command, Outcome, Start, Step};

/// More than a map can have before it has shards. A member that had noted a later version would take the map for an old one.
const VERSIONS_OF_A_FOUNDING: u64 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    version: u64,
    pub(crate) fence: u64,
    pub(crate) exclusion_version: u64,
    pub(crate) members: BTreeMap<MemberId, Member>,
    pub(crate) forgotten: BTreeSet<MemberId>,
    pub(crate) policy: Policy,
    pub(crate) voters: BTreeSet<MemberId>,
    pub(crate) learners: BTreeSet<MemberId>,
    voter_target: Option<BTreeSet<MemberId>>,
    pub(crate) shards: Vec<Shard>,
    /// Epochs below this were numbered before a recovery, and must be replaced. 0 if the quorum was
    /// never restarted by force.
    pub(crate) epoch_floor: EpochNumber,
    /// A fingerprint of the members that the homes were planned for.
    pub(crate) plan_basis: u64,
    /// Mean client latency before the planned moves began, for a leader elected in the middle of them.
    pub(crate) calm_micros: u64,
    pub(crate) copied_bytes: u64,
    /// Always empty. Stored maps have a place for it, in which an earlier release listed what each address had led.
    unused_leads: BTreeMap<SocketAddr, BTreeSet<ShardId>>,
    /// How many of the shards were made by splits.
    splits: u32,
    /// How much longer each resting member may rest.
    pub(crate) rest_limits: BTreeMap<MemberId, Duration>,
    /// The members that are gone for good, on a person's word.
    pub(crate) given_up: BTreeSet<MemberId>,
    /// The number of the newest request that the orchestrator is known to have accepted.
    pub(crate) request: u64,
    /// Leavers that have passed a proof.
    proved: BTreeSet<MemberId>,
    /// The shards that have had no epoch of three replicas since `ebb recover` decided on them.
    pub(crate) recovering: BTreeSet<ShardId>,
    /// An entry of each shard's log that was committed a second ago. It exposes old disks when no high-water mark is left.
    commits: BTreeMap<ShardId, Position>,
    pub(crate) once_window: Option<Duration>,
    /// The members whose machines are off, on a person's word, and that haven't registered since.
    pub(crate) switched_off: BTreeSet<MemberId>,
    /// The shards in `recovering` that have yet to take a write. It lacks any that an earlier release decided on.
    pub(crate) unwritten: BTreeMap<ShardId, Unwritten>,
    /// Each member's latest exclusion. It outlasts the member, whose folder may go late.
    exclusions: BTreeMap<MemberId, Exclusion>,
    /// The ranks of each shard in `unwritten` in which the keys that no holder can read may be deleted.
    pub(crate) given_up_ranks: BTreeMap<ShardId, Ranks>,
    /// Unused. Stored maps have a place for it.
    recorded_epochs: BTreeMap<ShardId, EpochNumber>,
    /// The checksums of the entries in `commits`.
    commit_checksums: BTreeMap<ShardId, Checksum>,
    /// The lineage counts of all the epochs that this map has had or been shown. `None` until the quorum is restarted.
    known_counts: Option<BTreeSet<Count>>,
    /// The lineage count of a conflicting forced recovery, for which the shards' records were last blanked. Both
    /// recoveries may have taken writes, so a person must choose.
    pub(crate) rival: Option<Count>,
    pub(crate) passed_over: BTreeMap<ShardId, Vec<PassedOver>>,
    /// Unused. Stored maps have a place for it.
    pub(crate) awaited_witnesses: BTreeSet<MemberId>,
    /// While the map is unconfirmed, no shard gets an epoch.
    pub(crate) unconfirmed: Option<unconfirmed::Unconfirmed>,
    /// See [`ebb_protocol::map::Caveat::MustReach`].
    pub(crate) must_reach: BTreeMap<ShardId, Position>,
    pub(crate) continued: BTreeMap<ShardId, Continued>,
    /// `None` until a leader has named the first.
    pub(crate) noters: Option<noters::Noters>,
    pub(crate) comparisons: Comparisons,
    pub(crate) forgets: forgets::Forgets,
    origins: BTreeMap<ShardId, BTreeMap<MemberId, MemberId>>,
    /// The members whose rows were found to differ, and that are replicas no longer but may still have those rows. They
    /// raise no alarm.
    odd_bystanders: Mismatches,
    /// See [`ebb_protocol::admin::Change::Overrule`].
    pub(crate) overruled: BTreeMap<MemberId, BTreeSet<ShardId>>,
    /// This and the next are stored behind the rest, and only once the table is open.
    #[serde(skip)]
    pub(crate) clients: ClientTable,
    /// The last member that there was when the table opened, or a person last had clients spread. Those after it are a growth.
    #[serde(skip)]
    pub(crate) newest_gateway: MemberId,
}

/// A recovered shard that has yet to take a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unwritten {
    /// The position that the shard goes on from.
    pub position: Position,
    /// Its first epoch after the recovery.
    pub from: EpochNumber,
    /// Members were left out on a person's word that they were off, so they may have gone on serving.
    pub is_unfenced: bool,
}

impl ClusterMap {
    /// Reads a map that this build or an earlier one encoded. An earlier one's may lack the last fields, which are
    /// then read from zeros, and so are empty.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (map, clients, newest_gateway): (Self, _, _) = postcard::from_bytes(&[bytes, &[0; 64]].concat())?;
        Ok(Self { unused_leads: BTreeMap::new(), clients, newest_gateway, ..map })
    }

    pub fn encode(&self) -> Vec<u8> {
        let bytes = match self.clients.is_open() {
            true => postcard::to_stdvec(&(self, &self.clients, self.newest_gateway)),
            false => postcard::to_stdvec(self),
        };
        bytes.expect("memory takes any map")
    }

    /// A cluster's first map, which admits the seed.
    pub fn founded(seed: MemberSpec, fence: u64, lineage: Lineage) -> Self {
        let mut map = Self { version: lineage * VERSIONS_OF_A_FOUNDING, ..Self::default() };
        map.apply(Command::bootstrap(seed, fence));
        map
    }

    pub fn apply(&mut self, command: Command) -> Outcome {
        self.version += 1;
        let mut outcome = Outcome { command: command.id, ..Outcome::default() };
        for (index, step) in command.steps.into_iter().enumerate() {
            if let Err(refusal) = self.apply_step(step, &mut outcome) {
                outcome.refusals.push((index, refusal));
            }
        }
        outcome
    }

    /// Call for each Raft membership entry, in log order. `voters` has both halves of a joint one.
    pub fn set_quorum(&mut self, voters: BTreeSet<MemberId>, learners: BTreeSet<MemberId>) {
        self.voters = voters;
        self.learners = learners;
    }

    pub(crate) fn next_epoch(&self, shard: ShardId) -> EpochNumber {
        let next = shards::latest_epoch(&self.shard(shard).record) + 1;
        next.max(self.epoch_floor).max(self.era_after_giving_up(shard))
    }

    /// The voters last asked for. The host moves Raft's configuration to them, and keeps it there.
    pub fn voter_target(&self) -> Option<&BTreeSet<MemberId>> {
        self.voter_target.as_ref()
    }

    pub fn resting(&self) -> &BTreeSet<MemberId> {
        &self.policy.resting
    }

    /// Where the member last registered.
    pub fn address(&self, member: MemberId) -> Option<SocketAddr> {
        Some(self.members.get(&member)?.start?.address)
    }

    /// Each member, and the disk on which it last registered.
    pub fn disks(&self) -> impl Iterator<Item = (&MemberSpec, Option<DiskId>)> {
        self.members.values().map(|member| (&member.spec, member.start.map(|start| start.disk)))
    }

    /// Admitted and not retired.
    pub fn may_vote(&self, member: MemberId) -> bool {
        self.serving(member).is_ok()
    }

    /// Whether registering it again would change nothing.
    pub(crate) fn is_registered(&self, id: MemberId, start: Start) -> bool {
        self.member(id).is_ok_and(|it| it.start == Some(start) && !it.lost)
            && !self.switched_off.contains(&id)
            && !self.forgets.is_open(id)
            && !self.awaits_word_of(id, start.disk)
    }

    /// Whether it has run, can still be in an epoch, and nobody has said that its machine is off.
    pub(crate) fn may_be_serving(&self, id: MemberId) -> bool {
        self.serving(id).is_ok_and(|member| member.start.is_some())
            && !self.given_up.contains(&id)
            && !self.switched_off.contains(&id)
    }

    /// A leaver loses any weight once it is retired or lost, and so before it is stopped.
    pub(crate) fn may_have_weight(&self, id: MemberId) -> bool {
        self.may_be_serving(id) && self.member(id).is_ok_and(|it| it.standing == Standing::Active || !it.lost)
    }

    pub(crate) fn weights(&self) -> Weights {
        let members = self.members.iter().filter(|(id, _)| self.may_have_weight(**id));
        Weights::with_leavers(members.map(|(id, it)| (*id, &it.spec.zone, it.standing != Standing::Active)))
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn records(&self) -> impl ExactSizeIterator<Item = &ShardRecord> {
        self.shards.iter().map(|shard| &shard.record)
    }

    pub fn member_ids(&self) -> impl Iterator<Item = MemberId> {
        self.members.keys().copied()
    }

    pub fn active_members(&self) -> impl Iterator<Item = MemberId> {
        self.members.iter().filter(|(_, member)| member.standing == Standing::Active).map(|(id, _)| *id)
    }

    /// `None` for a member that was never admitted, or is forgotten.
    pub fn standing(&self, member: MemberId) -> Option<Standing> {
        self.members.get(&member).map(|member| member.standing)
    }

    /// Whether the id is refused for good.
    pub fn is_forgotten(&self, member: MemberId) -> bool {
        self.forgotten.contains(&member)
    }

    pub(crate) fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard.0)]
    }

    /// The highest id ever admitted or passed over.
    pub(crate) fn last_member(&self) -> MemberId {
        self.members.keys().next_back().max(self.forgotten.last()).copied().unwrap_or_default()
    }

    pub(crate) fn is_coordinator(&self, member: MemberId) -> bool {
        self.voters.contains(&member)
            || self.learners.contains(&member)
            || self.voter_target.as_ref().is_some_and(|target| target.contains(&member))
    }

    fn apply_step(&mut self, step: Step, outcome: &mut Outcome) -> Result<(), Refusal> {
        match step {
            Step::Change { fence, change } => self.apply_change(fence, change, outcome)?,
            Step::Register { member, start } => {
                self.register(member, start)?;
                outcome.members.insert(member);
            }
            Step::Lost(member) => {
                self.member_mut(member)?.lost = true;
                outcome.members.insert(member);
            }
            Step::Copied { member, boot, bytes } => self.count_copied(member, boot, bytes)?,
            Step::Plan { basis, calm_micros, homes } => {
                homes.iter().try_for_each(|(shard, home)| self.check_home(*shard, home))?;
                (self.plan_basis, self.calm_micros) = (basis, calm_micros);
                for (shard, home) in homes {
                    self.shards[usize::from(shard.0)].home = home;
                    outcome.homes.push(shard);
                }
            }
            Step::Shard(shard, step) => {
                self.apply_to_shard(shard, step)?;
                self.follow_odd_holders(shard);
                outcome.records.insert(shard);
            }
            Step::Split { count } => self.split(count as usize, outcome)?,
            Step::Recover { newest_epoch, shards } => {
                let shards = shards.into_iter().map(|salvage| (salvage, Forced::ByEarlierRelease));
                self.recover(newest_epoch, shards, outcome)
            }
            Step::Decide { newest_epoch, shards } => {
                for (salvage, active, _) in &shards {
                    self.check_ruling(salvage.shard, *active)?;
                    self.check_epoch(salvage.shard, &salvage.epoch).map_err(|_| Refusal::Conflict)?;
                }
                // Every shard was at an impasse, so the decisions cover them all.
                self.unconfirmed.take_if(|_| shards.len() == self.shards.len());
                // A person has given up those who don't answer, so no newcomer waits for them.
                self.noters = None;
                let shards =
                    shards.into_iter().map(|(salvage, _, decision)| (salvage, Forced::From(decision)));
                self.recover(newest_epoch, shards, outcome)
            }
            Step::GoBack(salvage, to) => {
                let may_repeat = self.given_up_ranks.contains_key(&salvage.shard);
                let unwritten = self.unwritten.get(&salvage.shard);
                let unwritten = unwritten
                    .filter(|it| it.position < to.position || may_repeat && it.position == to.position);
                let unwritten_from = unwritten.ok_or(Refusal::Conflict)?.from;
                self.recover(0, [(salvage, Forced::Back { to, unwritten_from })].into_iter(), outcome)
            }
            Step::GiveUpRanks(shard, decision, ranks) => {
                let proposed =
                    self.shards.get(usize::from(shard.0)).and_then(|it| it.record.proposed.as_ref());
                proposed.filter(|proposal| proposal.decision() == Some(decision)).ok_or(Refusal::Conflict)?;
                self.given_up_ranks.insert(shard, ranks);
            }
            Step::Compared { round, shard, odd } => self.note_comparison(round, shard, odd, outcome),
            Step::SourcesAgree(shard, copies) => self.note_sound_sources(shard, &copies, outcome),
            Step::Sourced(shard, order) => self.note_source(shard, order),
            Step::Refilled(shard, member) => {
                self.drop_odd_bystander(shard, member);
                outcome.records.insert(shard);
            }
            Step::Rested(time) => self.count_rests_down(time, outcome),
            Step::CommittedPositions(commits) => {
                self.note_commits(commits.into_iter().map(|(id, it)| (id, it.into())))
            }
            Step::Committed(commits) => self.note_commits(commits),
            Step::Recorded(epochs) => self.recorded_epochs.extend(epochs),
            Step::SwitchedOff(members) => {
                let known = Vec::from_iter(members.into_iter().filter(|it| self.members.contains_key(it)));
                outcome.members.extend(&known);
                self.switched_off.extend(known);
            }
            Step::PassOver(replicas) => self.pass_over(replicas, outcome),
            Step::Returned(member, shards) => self.clear_passed_over(member, shards, outcome),
            Step::MustReach(holder, entries) => self.require_entries(holder, entries, outcome),
            Step::NameNoters => self.name_noters(false),
            Step::NameStayingNoters => self.name_noters(true),
            Step::Proved { fence, change } => {
                self.check_fence(fence)?;
                if let Change::MarkProved(leavers) | Change::ProveAndRetire(leavers) = &change {
                    leavers.iter().try_for_each(|leaver| self.check_unneeded(*leaver))?;
                }
                self.apply_change(fence, change, outcome)?
            }
            Step::Overrule { fence, members, holders } => self.overrule(fence, &members, holders, outcome)?,
            Step::EndChoices(shard, members) => self.end_choices(shard, members, outcome),
            Step::PlaceClients { places, newest } => {
                let changes =
                    TableChanges { version: self.version, is_complete: !self.clients.is_open(), places };
                self.clients.apply(&changes);
                self.newest_gateway = newest.unwrap_or(self.newest_gateway);
                outcome.clients.push(changes);
            }
            Step::SeatNoters(named_at) => self.seat_noters(named_at, outcome),
            Step::Disown => self.disown_shards(outcome),
            Step::HeardOf(count) => self.hear_of(count, outcome),
            Step::Reinstate(members) => members.into_iter().for_each(|spec| self.reinstate(spec, outcome)),
        }
        Ok(())
    }

    fn count_rests_down(&mut self, time: Duration, outcome: &mut Outcome) {
        for (member, left) in &mut self.rest_limits {
            *left = left.saturating_sub(time);
            if left.is_zero() && self.policy.resting.remove(member) {
                outcome.members.insert(*member);
            }
        }
    }

    fn register(&mut self, member: MemberId, start: Start) -> Result<(), Refusal> {
        self.switched_off.remove(&member);
        if self.forgets.spend(member) {
            self.given_up.remove(&member);
        }
        self.take_word_of(member, start.disk);
        let member = self.member_mut(member)?;
        if member.start.is_none_or(|earlier| earlier.boot != start.boot) {
            member.copied_bytes = 0;
        }
        member.start = Some(start);
        member.lost = false;
        Ok(())
    }

    fn count_copied(&mut self, member: MemberId, boot: BootId, bytes: u64) -> Result<(), Refusal> {
        let member = self.member_mut(member)?;
        if member.start.is_some_and(|start| start.boot == boot) && bytes > member.copied_bytes {
            let added = bytes - std::mem::replace(&mut member.copied_bytes, bytes);
            self.copied_bytes = self.copied_bytes.saturating_add(added);
        }
        Ok(())
    }

    fn member(&self, member: MemberId) -> Result<&Member, Refusal> {
        self.members.get(&member).ok_or_else(|| unknown(member))
    }

    fn member_mut(&mut self, member: MemberId) -> Result<&mut Member, Refusal> {
        self.members.get_mut(&member).ok_or_else(|| unknown(member))
    }

    /// A member that may still hold data or vote.
    fn serving(&self, id: MemberId) -> Result<&Member, Refusal> {
        match self.member(id)? {
            member if member.standing != Standing::Retired => Ok(member),
            _ => Err(Refusal::Invalid(format!("{} is retired", named(id)))),
        }
    }

    fn zones_of(&self, members: impl IntoIterator<Item = MemberId>) -> Result<BTreeSet<&str>, Refusal> {
        members.into_iter().map(|member| Ok(self.serving(member)?.spec.zone.as_str())).collect()
    }
}

fn unknown(member: MemberId) -> Refusal {
    Refusal::Invalid(format!("{} is not a member of this cluster", named(member)))
}

/// The placeholder that readers replace with the member's name.
pub(crate) fn named(member: MemberId) -> String {
    format!("{{member:{member}}}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_is_read_with_or_without_the_leads_of_earlier_releases() {
        let map = ClusterMap { copied_bytes: 7, ..ClusterMap::default() };
        let unused_leads = [(([127, 0, 0, 1], 7001).into(), [ShardId(3)].into())].into();
        let with_leads = postcard::to_stdvec(&ClusterMap { unused_leads, ..map.clone() }).unwrap();
        let own = postcard::to_stdvec(&map).unwrap();
        for bytes in (0..=23).map(|missing| &own[..own.len() - missing]).chain([&with_leads[..]]) {
            assert_eq!(ClusterMap::decode(bytes), Ok(map.clone()));
        }
    }
}
