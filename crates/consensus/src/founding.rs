//! Starting a quorum, restarting a lost one, and giving way to one that was restarted elsewhere.
//!
//! Either start makes this node a sole voter, so the caller must never do it beside a working quorum.

use std::collections::BTreeSet;

use ebb_protocol::guard::Guard;
use ebb_protocol::{Lineage, Time, lineage};
use rand::Rng;

use crate::log::{Checkpoint, LogPosition, Promises, Record};
use crate::membership::Membership;
use crate::store::apply_commands;
use crate::{Machine, Quorum};

impl<M: Machine> Quorum<M> {
    /// Starts the first quorum, with `machine` as its first snapshot. Does nothing if this node knows of one.
    pub fn found(&mut self, now: Time, machine: M) {
        if !self.has_log() && self.node.lineage == 0 {
            self.become_sole_voter(now, machine, 0);
        }
    }

    /// Starts a quorum in place of one that never held anything. Does nothing if this node has heard of that lineage.
    pub fn found_again(&mut self, now: Time, machine: M, lineage: Lineage) {
        if lineage > self.node.lineage {
            self.become_sole_voter(now, machine, lineage);
        }
    }

    /// Restarts the quorum from this log, if any, uncommitted entries included. The new lineage, which `amend` is
    /// told, is above this node's and `highest`.
    pub fn restart_by_force(&mut self, now: Time, highest: Lineage, amend: impl FnOnce(&mut M, Lineage)) {
        let highest = if Guard::LineageOnlyRises.holds() { highest } else { 0 };
        let lineage = lineage::after(highest.max(self.node.lineage), self.random.random());
        self.restart_in(now, lineage, amend);
    }

    pub(crate) fn restart_in(&mut self, now: Time, lineage: Lineage, amend: impl FnOnce(&mut M, Lineage)) {
        self.advance(|_, _| {});
        let mut machine = self.last_machine();
        amend(&mut machine, lineage);
        self.become_sole_voter(now, machine, lineage);
    }

    /// What a restart from this log would go on from.
    pub fn last_machine(&self) -> M {
        let store = self.node.store();
        let mut machine = M::decode(&store.machine.encode()).expect("a machine reads its own snapshot");
        for entry in store.unapplied().iter().filter(|entry| !entry.changes_membership) {
            apply_commands(&mut machine, &entry.data, |_, _| {});
        }
        machine
    }

    /// Whether its lineage says nothing of the working quorum's, since it is only that of a log with no vote.
    pub fn has_idle_lineage(&self) -> bool {
        lineage::is_unordered(self.node.lineage) && !self.membership().votes(self.node.id())
    }

    /// If the lineage prevails over this node's, it sets its log aside and waits for a leader to call it.
    pub fn hear_of(&mut self, now: Time, lineage: Lineage) {
        if lineage > self.node.lineage
            || self.has_idle_lineage() && ![0, self.node.lineage].contains(&lineage)
        {
            self.become_new_node(now, lineage);
        }
    }

    pub(crate) fn become_new_node(&mut self, now: Time, lineage: Lineage) {
        let promises = Promises { node: self.draw_node_id(), lineage, ..Promises::default() };
        self.start_over(now, Record { promises, ..Record::default() });
    }

    /// A new quorum is durable once its leader has committed an entry after the checkpoint that began it.
    pub fn is_founded(&self) -> bool {
        self.leader().is_some() && self.applied().index > 1
    }

    fn become_sole_voter(&mut self, now: Time, mut machine: M, lineage: Lineage) {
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
        self.founding_write = self.node.last_write();
        self.askers.clear();
    }

    /// False while a crash could undo this node's start of it.
    pub fn is_lineage_durable(&self) -> bool {
        self.node.is_durable(self.founding_write)
    }
}
