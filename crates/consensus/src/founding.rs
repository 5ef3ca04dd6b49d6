//! Starting a quorum, and restarting a lost one.
//!
//! Either makes this node a sole voter, so the caller must never do it beside a working quorum.

use std::collections::BTreeSet;

use ebb_protocol::Time;
use rand::Rng;

use crate::log::{Checkpoint, LogPosition, Promises, Record};
use crate::membership::Membership;
use crate::store::apply_commands;
use crate::{Machine, Quorum};

impl<M: Machine> Quorum<M> {
    /// Starts a quorum with `machine` as its first snapshot. Does nothing if this node has a log.
    pub fn found(&mut self, now: Time, machine: M) {
        if !self.has_log() {
            self.become_sole_voter(now, machine, self.node.lineage);
        }
    }

    /// Restarts the quorum from this log, if any, uncommitted entries included. Nodes of the old lineage drop their
    /// logs as they hear of it.
    pub fn restart_by_force(&mut self, now: Time, amend: impl FnOnce(&mut M)) {
        self.advance(|_, _| {});
        let mut machine = std::mem::take(&mut self.node.raft.store_mut().machine);
        for entry in self.node.store().unapplied().iter().filter(|entry| !entry.changes_membership) {
            apply_commands(&mut machine, &entry.data, |_, _| {});
        }
        amend(&mut machine);
        // The random half orders two lineages that were started at once.
        let lineage = ((self.node.lineage >> 32) + 1) << 32 | u64::from(self.random.random::<u32>());
        self.become_sole_voter(now, machine, lineage);
    }

    /// A new quorum is durable once its leader has committed an entry after the checkpoint that began it.
    pub fn is_founded(&self) -> bool {
        self.leader().is_some() && self.applied().index > 1
    }

    fn become_sole_voter(&mut self, now: Time, mut machine: M, lineage: u64) {
        let node = self.draw_node_id();
        machine.set_quorum([self.member].into(), BTreeSet::new());
        let at = LogPosition { term: self.node.term() + 1, index: 1 };
        let checkpoint =
            Checkpoint { at, membership: Membership::sole(node), state: machine.encode().into() };
        let promises = Promises { node, lineage, term: at.term, vote: raft::INVALID_ID, last: at };
        self.start_over(
            now,
            Record { promises, commit: at.index, checkpoint: Some(checkpoint), ..Record::default() },
        );
    }
}
