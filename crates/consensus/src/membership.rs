//! Who takes part in Raft.

use std::collections::BTreeSet;

use ebb_protocol::MemberId;
use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};

/// A member id in the high half and a random incarnation in the low half. An empty disk draws a new
/// incarnation, so it can't be mistaken for the voter that it used to be.
pub type NodeId = u64;

pub fn node_id(member: MemberId, incarnation: u32) -> NodeId {
    u64::from(member.0) << 32 | u64::from(incarnation)
}

pub fn member_of(node: NodeId) -> MemberId {
    MemberId((node >> 32) as u32)
}

pub fn members_of<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> BTreeSet<MemberId> {
    nodes.into_iter().copied().map(member_of).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: BTreeSet<NodeId>,
    /// The voters before a joint change, while it lasts. Those that don't stay become learners.
    pub outgoing: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn sole(voter: NodeId) -> Self {
        Self { voters: [voter].into(), ..Self::default() }
    }

    /// Raft panics on any other.
    pub fn is_possible(&self) -> bool {
        !self.contains(0)
            && self.learners.iter().all(|learner| !self.votes(*learner))
            && (!self.voters.is_empty() || self.nodes().next().is_none())
    }

    pub fn is_sole(&self, voter: NodeId) -> bool {
        self.all_voters().eq([&voter])
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn all_voters(&self) -> impl Iterator<Item = &NodeId> {
        self.voters.union(&self.outgoing)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &NodeId> {
        self.all_voters().chain(&self.learners)
    }

    pub fn votes(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.votes(node) || self.learners.contains(&node)
    }
}

impl From<&ConfState> for Membership {
    fn from(state: &ConfState) -> Self {
        let set = |nodes: &[NodeId]| nodes.iter().copied().collect();
        Self {
            voters: set(&state.voters),
            outgoing: set(&state.voters_outgoing),
            learners: set(&state.learners),
        }
    }
}

impl From<&Membership> for ConfState {
    fn from(membership: &Membership) -> Self {
        Self {
            voters: membership.voters.iter().copied().collect(),
            voters_outgoing: membership.outgoing.iter().copied().collect(),
            learners: membership.learners.iter().copied().collect(),
            learners_next: membership.outgoing.difference(&membership.voters).copied().collect(),
            ..Self::default()
        }
    }
}
