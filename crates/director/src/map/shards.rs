//! Changes to one shard's record.

use ebb_protocol::admin::{Refusal, Standing};
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::map::{Activation, ActiveEpoch, CopyOrder, Epoch, Proposal, ShardRecord};
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId};
use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::command::ShardStep;

impl ClusterMap {
    pub(super) fn apply_to_shard(&mut self, id: ShardId, step: ShardStep) -> Result<(), Refusal> {
        self.check_exists(id)?;
        match step {
            ShardStep::Propose(proposal) => self.propose(id, proposal)?,
            ShardStep::Activate { epoch, activation, full } => {
                let record = &mut self.shard_mut(id).record;
                activate(record, epoch, activation, &full)?;
                let takes_writes = record.active.as_ref().is_some_and(|active| active.epoch.takes_writes());
                self.must_reach.remove(&id);
                if takes_writes {
                    self.recovering.remove(&id);
                    self.unwritten.remove(&id);
                    self.given_up_ranks.remove(&id);
                }
            }
            ShardStep::SetFull { epoch, member, full } => self.set_full(id, epoch, member, full)?,
            ShardStep::SetCopies(copies) => self.set_copies(id, copies)?,
        }
        let record = &mut self.shard_mut(id).record;
        if let Some(active) = &record.active {
            record.copies.retain(|copy| active.epoch.replica(copy.to).is_none_or(|replica| !replica.full));
        }
        if record.is_settled() {
            record.former.clear();
        }
        Ok(())
    }

    /// The latest entry after the active epoch's first that is known to be committed. An escorted proposal commits too.
    pub(crate) fn committed(&self, id: ShardId) -> Option<Position> {
        let start = self.shard(id).record.active.as_ref()?.activation.start;
        self.commits.get(&id).copied().filter(|committed| *committed > start)
    }

    pub(crate) fn committed_entry(&self, id: ShardId) -> Option<EntryId> {
        let checksum = self.commit_checksums.get(&id).copied().unwrap_or_default();
        Some(EntryId { position: self.committed(id)?, checksum })
    }

    pub(crate) fn is_later_commit(&self, id: ShardId, committed: Position) -> bool {
        let active = self.shards.get(usize::from(id.0)).and_then(|shard| shard.record.active.as_ref());
        active.map(|active| active.activation.start).is_some_and(|start| {
            committed.epoch <= latest_epoch(&self.shard(id).record)
                && committed > self.committed(id).unwrap_or(start)
        })
    }

    pub(super) fn note_commits(&mut self, commits: impl IntoIterator<Item = (ShardId, EntryId)>) {
        for (id, committed) in commits {
            if self.is_later_commit(id, committed.position) {
                self.commits.insert(id, committed.position);
                self.commit_checksums.insert(id, committed.checksum);
            }
        }
    }

    pub(super) fn check_home(&self, id: ShardId, home: &[MemberId]) -> Result<(), Refusal> {
        self.check_exists(id)?;
        require(home.len() <= COPIES, "a shard has too many replicas")?;
        require(self.zones_of(home.iter().copied())?.len() == home.len(), "two replicas share a zone")
    }

    fn check_exists(&self, id: ShardId) -> Result<(), Refusal> {
        require(usize::from(id.0) < self.shards.len(), "there is no such shard")
    }

    pub(super) fn shard_mut(&mut self, id: ShardId) -> &mut Shard {
        &mut self.shards[usize::from(id.0)]
    }

    pub(super) fn propose(&mut self, id: ShardId, proposal: Proposal) -> Result<(), Refusal> {
        require(proposal.epoch.number == self.next_epoch(id), "another epoch came first")?;
        let members = self.check_epoch(id, &proposal.epoch)?;
        self.shard_mut(id).record.proposed = Some(proposal);
        self.note_held(id, members)
    }

    /// Returns its members.
    pub(super) fn check_epoch(&self, id: ShardId, epoch: &Epoch) -> Result<Vec<MemberId>, Refusal> {
        let members: Vec<MemberId> = epoch.replicas.iter().map(|replica| replica.member).collect();
        require(members.contains(&epoch.primary), "the primary is not a replica")?;
        self.check_home(id, &members)?;
        for replica in &epoch.replicas {
            let boot = self.member(replica.member)?.start.map(|start| start.boot);
            require(boot == Some(replica.boot), "a replica has restarted")?;
        }
        Ok(members)
    }

    fn set_full(
        &mut self,
        id: ShardId,
        epoch: EpochNumber,
        member: MemberId,
        full: bool,
    ) -> Result<(), Refusal> {
        let stays = self.standing(member) == Some(Standing::Active);
        let active = self.shard_mut(id).record.active.as_mut().filter(|active| active.epoch.number == epoch);
        let mut replicas = active.into_iter().flat_map(|active| &mut active.epoch.replicas);
        let replica = replicas.find(|replica| replica.member == member);
        replica.ok_or_else(|| Refusal::Invalid("not a replica of the active epoch".into()))?.full = full;
        if full && stays {
            self.adopt_stand_in(id, member);
        }
        Ok(())
    }

    /// A stand-in that was given the data takes an absent member's place for good, so that the data
    /// isn't copied a second time.
    fn adopt_stand_in(&mut self, id: ShardId, stand_in: MemberId) {
        let Shard { record, home } = self.shard(id);
        if home.contains(&stand_in) {
            return;
        }
        let zone = |member: MemberId| self.members.get(&member).map(|member| &member.spec.zone);
        let same_zone = home.iter().position(|member| zone(*member) == zone(stand_in));
        if let Some(index) = same_zone.or_else(|| home.iter().position(|member| !record.names(*member))) {
            let home = &mut self.shard_mut(id).home;
            home.remove(index);
            home.push(stand_in);
            // Stand-ins aren't chosen for balance, so the plan needs another look.
            self.plan_basis = 0;
        }
    }

    fn set_copies(&mut self, id: ShardId, copies: Vec<CopyOrder>) -> Result<(), Refusal> {
        copies.iter().try_for_each(|copy| self.serving(copy.to).map(drop))?;
        self.note_held(id, copies.iter().map(|copy| copy.to).collect())?;
        self.shard_mut(id).record.copies = copies;
        Ok(())
    }

    fn note_held(&mut self, id: ShardId, members: Vec<MemberId>) -> Result<(), Refusal> {
        for member in members {
            self.member_mut(member)?.held.insert(id);
        }
        Ok(())
    }
}

pub(super) fn latest_epoch(record: &ShardRecord) -> EpochNumber {
    let proposed = record.proposed.as_ref().map(|proposal| proposal.epoch.number);
    proposed.or(record.active.as_ref().map(|active| active.epoch.number)).unwrap_or(0)
}

fn activate(
    record: &mut ShardRecord,
    number: EpochNumber,
    activation: Activation,
    full: &[MemberId],
) -> Result<(), Refusal> {
    let latest = record.proposed.take_if(|proposal| proposal.epoch.number == number);
    let mut epoch = latest.ok_or_else(|| Refusal::Invalid("not the latest proposal".into()))?.epoch;
    for replica in &mut epoch.replicas {
        replica.full = full.contains(&replica.member);
    }
    let earlier = record.active.iter().flat_map(|active| &active.epoch.replicas);
    record.former.extend(earlier.map(|replica| replica.member));
    record.former.retain(|member| epoch.replica(*member).is_none());
    record.active = Some(ActiveEpoch { epoch, activation });
    Ok(())
}

fn require(condition: bool, otherwise: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::Invalid(otherwise.into())) }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub record: ShardRecord,
    /// Where placement wants its replicas, the primary first.
    pub home: Vec<MemberId>,
}

impl Shard {
    pub(super) fn new(id: ShardId) -> Self {
        Self { record: ShardRecord { id, ..ShardRecord::default() }, home: Vec::new() }
    }
}
