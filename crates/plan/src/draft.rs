//! One step of the operator, and the draft in which the planner's parts put it together.

use std::collections::BTreeSet;

use ebb_api::{Config, OperatorState, Write};
use ebb_protocol::admin::{Change, MemberSpec};
use ebb_protocol::{Lineage, MemberId};

use crate::world::World;

pub(crate) const OPERATOR: &str = "the operator";

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// One transaction, on condition that the cluster has not changed.
    Write(Vec<Write>),
    /// Starts the coordinators on the seed, and if that works, writes that it did.
    Bootstrap {
        seed: MemberSpec,
        /// Each of these must first say that it holds no coordinator's log.
        if_blank: BTreeSet<MemberId>,
        then: Vec<Write>,
    },
    /// A new cluster has no leader. Asks every member why, for [`Step::after_inspection`].
    Inspect,
    /// Like `Bootstrap`, in a higher lineage, once the keepers have saved that it is due.
    FoundAgain {
        seed: MemberSpec,
        lineage: Lineage,
        then: Vec<Write>,
    },
    Order(Orders),
    /// Nothing can be done until something changes.
    Wait,
    /// Nothing needs doing.
    Rest,
}

/// What the operator asks of the coordinators, in this order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Orders {
    pub changes: Vec<Change>,
    /// An `onceWindow` that drops tokens, to set once the orchestrator vouches for the spec.
    pub shorter_window: Option<std::time::Duration>,
    /// The members to prove, and then record with [`record_verified`].
    pub verify: BTreeSet<MemberId>,
    /// The members to prove and retire. They have no volume, and so no place in the ledger.
    pub retire: BTreeSet<MemberId>,
    /// The members to take a ticket for, prove again and delete. Some may be tombstones whose proof has lapsed.
    pub destroy: BTreeSet<MemberId>,
    /// No longer held. To renew the exclusions of, and then record with [`crate::record_renewed`].
    pub renew: BTreeSet<MemberId>,
}

/// Writes that are being gathered into one batch.
pub struct Draft {
    pub state: OperatorState,
    pub writes: Vec<Write>,
}

impl Draft {
    pub fn event(&mut self, reason: &str, message: String) {
        self.writes.push(Write::Event { warning: false, reason: reason.into(), message });
    }

    pub fn restart_pod(&mut self, member: MemberId, config: Config) {
        self.state.configs.insert(member, config);
        self.writes.extend([Write::DeletePod { member }, Write::CreatePod { member, config }]);
    }

    pub(crate) fn finish(mut self, world: &World) -> Vec<Write> {
        if self.state != *world.state {
            self.writes.insert(0, Write::SetState(Box::new(self.state)));
        }
        self.writes
    }
}
