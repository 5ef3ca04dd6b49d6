//! The cluster map as the state that Raft replicates.

use std::collections::{BTreeMap, BTreeSet};

use ebb_consensus::{Machine, Respondent};
use ebb_director::{ClusterMap, Command, Outcome};
use ebb_protocol::{ForgetId, Lineage, MemberId};

/// A new leader sends every member the whole map. Meanwhile it may be silent for one more tick for each
/// so many shards.
const SHARDS_PER_EXTRA_TICK: usize = 1024;

#[derive(Default)]
pub(super) struct Map(pub ClusterMap);

impl Machine for Map {
    type Command = Command;
    type Outcome = Outcome;

    fn apply(&mut self, command: Command) -> Outcome {
        self.0.apply(command)
    }

    fn encode(&self) -> Vec<u8> {
        self.0.encode()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        ClusterMap::decode(bytes).ok().map(Self)
    }

    fn voter_target(&self) -> Option<&BTreeSet<MemberId>> {
        self.0.voter_target()
    }

    fn members(&self) -> BTreeSet<MemberId> {
        self.0.active_members().collect()
    }

    fn witnesses(&self, listed: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        self.0.witnesses_of_map(listed)
    }

    fn may_resume(&self, respondents: &BTreeMap<MemberId, Respondent>) -> bool {
        self.0.may_resume(&respondents.iter().map(|(member, it)| (*member, (it.disk, it.version))).collect())
    }

    fn has_returned_since(&self, member: MemberId, forget: ForgetId) -> bool {
        self.0.has_returned_since(member, forget)
    }

    fn resume(&mut self, lineage: Lineage, given_up: &BTreeMap<MemberId, ForgetId>) {
        self.0.resume(lineage, given_up);
    }

    fn is_given_up(&self, member: MemberId) -> bool {
        self.0.is_given_up(member)
    }

    fn set_quorum(&mut self, voters: BTreeSet<MemberId>, learners: BTreeSet<MemberId>) {
        self.0.set_quorum(voters, learners);
    }

    fn rests(&self, member: MemberId) -> bool {
        self.0.resting().contains(&member)
    }

    fn extra_silent_ticks(&self) -> u32 {
        (self.0.records().len() / SHARDS_PER_EXTRA_TICK) as u32
    }
}
