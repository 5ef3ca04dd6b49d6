//! The next step from Raft's membership toward the voters that the machine asks for.
//!
//! Newcomers join as learners and enter by one joint change. Leavers become learners, and are removed
//! by a later entry. Once that one commits, most new voters durably know that the change is over, so
//! no election can need the old ones again.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::MemberId;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};

use crate::membership::{Membership, NodeId, member_of, node_id};

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Change(MembershipChange),
    TransferLead,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum MembershipChange {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    EnterJoint(BTreeSet<NodeId>),
    LeaveJoint,
}

pub(crate) struct Situation<'a> {
    pub leader: NodeId,
    pub membership: &'a Membership,
    pub target: &'a BTreeSet<MemberId>,
    /// Who each member last said it is.
    pub announced: &'a BTreeMap<MemberId, NodeId>,
    /// Answering, and close to the leader's log.
    pub keeping_up: &'a BTreeSet<NodeId>,
    /// Given up, and seated without an answer, as dead voters. Otherwise a quorum that resumed would keep one voter.
    pub absent: &'a BTreeSet<MemberId>,
}

impl Situation<'_> {
    fn node_of(&self, member: MemberId) -> Option<NodeId> {
        let listed = || self.membership.nodes().find(|node| member_of(**node) == member);
        let unheard = self.absent.contains(&member).then(|| node_id(member, 1));
        self.announced.get(&member).or_else(listed).copied().or(unheard)
    }

    fn wanted(&self) -> BTreeSet<NodeId> {
        self.target.iter().filter_map(|member| self.node_of(*member)).collect()
    }

    pub fn unidentified(&self) -> Vec<MemberId> {
        self.target.iter().copied().filter(|member| self.node_of(*member).is_none()).collect()
    }

    pub fn is_settled(&self) -> bool {
        let Membership { voters, outgoing, learners } = self.membership;
        outgoing.is_empty()
            && learners.is_empty()
            && voters.len() == self.target.len()
            && *voters == self.wanted()
    }

    pub fn next_step(&self) -> Option<Step> {
        let (membership, wanted) = (self.membership, self.wanted());
        let change = if !membership.voters.contains(&self.leader) {
            return Some(Step::TransferLead);
        } else if membership.is_joint() {
            MembershipChange::LeaveJoint
        } else if let Some(node) = wanted.iter().find(|node| !membership.contains(**node)) {
            MembershipChange::AddLearner(*node)
        } else if let Some(node) = membership.learners.difference(&wanted).next() {
            MembershipChange::RemoveLearner(*node)
        } else {
            MembershipChange::EnterJoint(self.next_voters(wanted)?)
        };
        Some(Step::Change(change))
    }

    /// The whole target or none of it, since only the whole was checked for its spread over zones.
    /// A voter that lost its disk is swapped for its own successor either way.
    fn next_voters(&self, wanted: BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let voters = &self.membership.voters;
        let is_ready = |node: &NodeId| {
            voters.contains(node) || self.keeping_up.contains(node) || self.absent.contains(&member_of(*node))
        };
        let next = if wanted.len() == self.target.len() && wanted.iter().all(is_ready) {
            wanted
        } else {
            let successor =
                |voter: &NodeId| self.node_of(member_of(*voter)).filter(is_ready).unwrap_or(*voter);
            voters.iter().map(successor).collect()
        };
        let has_live_majority = 2 * next.intersection(self.keeping_up).count() > next.len();
        (next != *voters && has_live_majority).then_some(next)
    }
}

impl MembershipChange {
    pub fn name(&self) -> &'static str {
        match self {
            Self::AddLearner(_) => "add-learner",
            Self::RemoveLearner(_) => "remove-learner",
            Self::EnterJoint(_) => "enter-joint",
            Self::LeaveJoint => "leave-joint",
        }
    }

    pub fn for_raft(&self, membership: &Membership) -> ConfChangeV2 {
        let single = |kind: ConfChangeType, node: &NodeId| ConfChangeSingle {
            change_type: kind.into(),
            node_id: *node,
        };
        let (transition, changes) = match self {
            Self::AddLearner(node) => {
                (ConfChangeTransition::Auto, vec![single(ConfChangeType::AddLearnerNode, node)])
            }
            Self::RemoveLearner(node) => {
                (ConfChangeTransition::Auto, vec![single(ConfChangeType::RemoveNode, node)])
            }
            Self::LeaveJoint => (ConfChangeTransition::Auto, Vec::new()),
            Self::EnterJoint(next) => {
                let joining =
                    next.difference(&membership.voters).map(|node| single(ConfChangeType::AddNode, node));
                let leaving = membership
                    .voters
                    .difference(next)
                    .map(|node| single(ConfChangeType::AddLearnerNode, node));
                (ConfChangeTransition::Explicit, joining.chain(leaving).collect())
            }
        };
        ConfChangeV2 { transition: transition.into(), changes }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn a_change_has_the_bytes_that_stored_logs_hold() {
        let change = MembershipChange::EnterJoint([300].into()).for_raft(&Membership::sole(1));
        assert_eq!(change.encode_to_vec(), [8, 2, 18, 3, 16, 0xAC, 2, 18, 4, 8, 2, 16, 1]);
    }
}
