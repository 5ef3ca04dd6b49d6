//! Gathers steps into commands, and remembers who waits for each.

use std::collections::BTreeMap;

use ebb_protocol::admin::AdminReply;
use ebb_protocol::log::EntryId;
use ebb_protocol::{BootId, MemberId, ShardId, Time};

use crate::RequestId;
use crate::command::{Command, ForcedEpoch, ShardStep, Step};

/// While this many commands are on their way, further steps gather into one large batch.
pub(crate) const COMMANDS_IN_FLIGHT: usize = 3;

/// Whom to tell, or what to look at again, once a step has been applied or refused.
pub(crate) enum Sequel {
    Nothing,
    Steer(ShardId),
    Planned,
    NotersNamed,
    ClientsPlaced,
    HearingRecorded,
    Reply(RequestId, AdminReply),
}

pub(crate) struct Proposer {
    next_id: u64,
    gathered: Vec<(Step, Sequel)>,
    /// Byte counts, which ride along with other steps.
    copied: BTreeMap<MemberId, Step>,
    /// What members know to be committed. It is recorded from time to time, and ahead of a shard's next proposal.
    commits: BTreeMap<ShardId, EntryId>,
    /// The commands on their way, each with when it was proposed.
    in_flight: BTreeMap<u64, (Time, Vec<Sequel>)>,
}

impl Proposer {
    pub fn new(seed: u64) -> Self {
        Self {
            next_id: seed >> 1 | 1,
            gathered: Vec::new(),
            copied: BTreeMap::new(),
            commits: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, step: Step) {
        if let Step::Shard(shard, ShardStep::Propose(_)) = step
            && let Some(commit) = self.commits.remove_entry(&shard)
        {
            self.push(Step::Committed(vec![commit]));
        }
        let sequel = match &step {
            Step::Shard(shard, _) | Step::GoBack(ForcedEpoch { shard, .. }, _) => Sequel::Steer(*shard),
            Step::Plan { .. } => Sequel::Planned,
            Step::NameNoters | Step::NameStayingNoters => Sequel::NotersNamed,
            Step::PlaceClients { .. } => Sequel::ClientsPlaced,
            _ => Sequel::Nothing,
        };
        self.gathered.push((step, sequel));
    }

    /// `reply` is sent if the step is applied, and its refusal if not.
    pub fn push_for(&mut self, request: RequestId, step: Step, reply: AdminReply) {
        self.gathered.push((step, Sequel::Reply(request, reply)));
    }

    pub fn note_copied(&mut self, member: MemberId, boot: BootId, bytes: u64) {
        self.copied.insert(member, Step::Copied { member, boot, bytes });
    }

    pub fn note_commit(&mut self, shard: ShardId, committed: EntryId) {
        let known = self.commits.entry(shard).or_default();
        *known = std::cmp::max_by_key(committed, *known, |it| it.position);
    }

    pub fn record_commits(&mut self) {
        if !self.commits.is_empty() {
            let commits = std::mem::take(&mut self.commits).into_iter().collect();
            self.push(Step::Committed(commits));
        }
    }

    pub fn record_hearing(&mut self) {
        let commits = std::mem::take(&mut self.commits).into_iter().collect();
        self.gathered.push((Step::Committed(commits), Sequel::HearingRecorded));
    }

    /// Raises the map's version by a command that changes nothing, unless another is on its way.
    pub fn raise_version(&mut self) {
        if self.gathered.is_empty() && self.in_flight.is_empty() {
            self.push(Step::Committed(Vec::new()));
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight.len() < COMMANDS_IN_FLIGHT
    }

    /// When the oldest command that isn't applied yet was proposed.
    pub fn waiting_since(&self) -> Option<Time> {
        self.in_flight.values().next().map(|(since, _)| *since)
    }

    /// Byte counts get a command of their own only if `flush` is set.
    pub fn next_command(&mut self, now: Time, flush: bool) -> Option<Command> {
        let worthwhile = !self.gathered.is_empty() || (flush && !self.copied.is_empty());
        if !worthwhile || !self.has_room() {
            return None;
        }
        std::mem::take(&mut self.copied).into_values().for_each(|step| self.push(step));
        let (steps, sequels) = std::mem::take(&mut self.gathered).into_iter().unzip();
        self.next_id += 1;
        self.in_flight.insert(self.next_id, (now, sequels));
        Some(Command { id: self.next_id, steps })
    }

    /// One for each step of the command, or none if it is another leader's.
    pub fn applied(&mut self, command: u64) -> Vec<Sequel> {
        self.in_flight.remove(&command).map(|(_, sequels)| sequels).unwrap_or_default()
    }
}
