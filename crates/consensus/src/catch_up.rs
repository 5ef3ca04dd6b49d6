//! Brings a node that missed a change of membership up to date.
//!
//! No leader sends entries to a node that it has removed. Left alone, such a node would go on standing
//! for election among the old set, where one old disk and one empty one could later complete a quorum.

use std::time::Duration;

use ebb_protocol::{MemberId, Time};

use crate::election::Election;
use crate::log::{Checkpoint, Promises, Record};
use crate::message::{Body, LogSummary};
use crate::rejoin::Rejoin;
use crate::{Machine, Quorum};

/// Longer than an election, so that an ordinary one moves no checkpoints.
const PATIENCE: Duration = Duration::from_millis(500);

impl<M: Machine> Quorum<M> {
    pub(crate) fn ask_for_checkpoint(&mut self, now: Time) {
        let is_overdue = self
            .election
            .leaderless_since()
            .is_some_and(|since| now >= since.max(self.asked_for_checkpoint) + PATIENCE);
        if is_overdue && self.node.membership().contains(self.node.id()) {
            self.asked_for_checkpoint = now;
            let question = Body::AskForCheckpoint(self.summary());
            let mut asked = self.participants();
            asked.extend(self.rejoin.iter().flat_map(Rejoin::whom_to_ask));
            for member in asked.into_iter().filter(|member| *member != self.member) {
                self.node.tell(member, question.clone());
            }
        }
    }

    pub(crate) fn give_checkpoint(&mut self, to: MemberId, theirs: &LogSummary) {
        let has_moved_on = self.applied() > theirs.applied && *self.node.membership() != theirs.membership;
        if has_moved_on || self.applied() > theirs.last {
            self.node.tell(to, Body::Checkpoint(self.node.store().checkpoint()));
        }
    }

    /// A checkpoint is committed, whoever sends it.
    pub(crate) fn take_checkpoint(&mut self, now: Time, checkpoint: Checkpoint) {
        let at = checkpoint.at;
        if self.node.leader().is_some() {
            return;
        }
        self.node.raise_term(at.term);
        self.node.step_down();
        if !self.node.raft.commit_if_held(at) && at > self.node.last() {
            let promises = Promises { last: at, ..self.node.promises() };
            let state =
                Record { promises, commit: at.index, checkpoint: Some(checkpoint), ..Record::default() };
            self.node.start_over(state, self.node.integrity);
            self.election = Election::at_start(now, &self.node);
        }
    }
}
