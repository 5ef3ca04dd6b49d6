//! Replaces `raft-proto`, whose generated code needs all of `protobuf` 2. It has only what `raft` calls.

mod accessors;
pub mod eraftpb;

use std::borrow::Cow;
use std::collections::BTreeSet;

pub use eraftpb as prelude;
use eraftpb::*;

pub fn new_conf_change_single(node_id: u64, change_type: ConfChangeType) -> ConfChangeSingle {
    ConfChangeSingle { change_type: change_type.into(), node_id }
}

/// Whether they are equal, in whatever order they list their nodes.
pub fn conf_state_eq(one: &ConfState, other: &ConfState) -> bool {
    let sets = |state: &ConfState| {
        let ConfState { voters, learners, voters_outgoing, learners_next, auto_leave } = state.clone();
        ([voters, learners, voters_outgoing, learners_next].map(BTreeSet::from_iter), auto_leave)
    };
    sets(one) == sets(other)
}

/// A change of membership in either form. Ebb proposes only the second.
pub trait ConfChangeI: Sized {
    fn as_v1(&self) -> Option<&ConfChange>;

    fn as_v2(&self) -> Cow<'_, ConfChangeV2>;

    fn into_v2(self) -> ConfChangeV2 {
        self.as_v2().into_owned()
    }
}

impl ConfChangeI for ConfChange {
    fn as_v1(&self) -> Option<&ConfChange> {
        Some(self)
    }

    fn as_v2(&self) -> Cow<'_, ConfChangeV2> {
        let changes = vec![new_conf_change_single(self.node_id, self.change_type())];
        Cow::Owned(ConfChangeV2 { changes, ..ConfChangeV2::default() })
    }
}

impl ConfChangeI for ConfChangeV2 {
    fn as_v1(&self) -> Option<&ConfChange> {
        None
    }

    fn as_v2(&self) -> Cow<'_, ConfChangeV2> {
        Cow::Borrowed(self)
    }
}

impl ConfChangeV2 {
    /// If this begins a joint change, whether the library ends it by itself.
    pub fn enter_joint(&self) -> Option<bool> {
        match self.transition() {
            ConfChangeTransition::Auto => (self.changes.len() > 1).then_some(true),
            ConfChangeTransition::Implicit => Some(true),
            ConfChangeTransition::Explicit => Some(false),
        }
    }

    pub fn leave_joint(&self) -> bool {
        self.transition() == ConfChangeTransition::Auto && self.changes.is_empty()
    }
}

impl Snapshot {
    pub fn is_empty(&self) -> bool {
        self.get_metadata().index == 0
    }
}

/// From voters and learners.
impl<V: IntoIterator<Item = u64>, L: IntoIterator<Item = u64>> From<(V, L)> for ConfState {
    fn from((voters, learners): (V, L)) -> Self {
        Self { voters: Vec::from_iter(voters), learners: Vec::from_iter(learners), ..Self::default() }
    }
}
