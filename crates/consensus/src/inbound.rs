//! Messages from other nodes, and the checks that come before Raft sees them.

use ebb_protocol::{MemberId, Time};
use prost::Message as _;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use crate::log::{Integrity, LogPosition};
use crate::membership::member_of;
use crate::message::{Body, PeerMessage, Question};
use crate::{Machine, Quorum, summary};

impl<M: Machine> Quorum<M> {
    pub(crate) fn receive(&mut self, now: Time, from: MemberId, message: PeerMessage) {
        self.hear_of(now, message.lineage);
        if message.lineage < self.node.lineage {
            // They would set their logs aside for a lineage that a crash can still undo.
            if self.is_lineage_durable() {
                self.node.tell(from, Body::IAm(self.node.id()));
            }
            return;
        }
        match &message.body {
            Body::LogSummary { summary, .. } => {
                self.compare_with_commit(summary.applied);
                self.hear_claim(summary.claimed);
                self.survey.hear(now, summary.clone());
            }
            Body::Checkpoint(checkpoint) => self.compare_with_commit(checkpoint.at),
            _ => {}
        }
        let is_idle = matches!(message.body, Body::IdleRaft(_));
        match (message.body, &mut self.rejoin, &mut self.leadership) {
            (Body::Raft(bytes) | Body::IdleRaft(bytes), ..) => match Message::decode(bytes) {
                Ok(message) if member_of(message.from) == from => self.receive_raft(now, message, is_idle),
                _ => tracing::warn!(%from, "dropped a malformed message from a node"),
            },
            (Body::WhoAreYou, ..) => self.node.tell(from, Body::IAm(self.node.id())),
            (Body::IAm(node), _, Some(leadership)) if member_of(node) == from => leadership.announce(node),
            (Body::Ask(question), ..) => self.receive_question(now, from, question),
            (Body::AskForCheckpoint(theirs), ..) => self.give_checkpoint(from, &theirs),
            (Body::Checkpoint(checkpoint), ..) => self.take_checkpoint(now, checkpoint),
            (Body::LogSummary { nonce, summary }, Some(rejoin), _) => rejoin.hear(nonce, summary),
            (Body::Vouch { nonce, fresh }, Some(rejoin), _) => rejoin.vouched(nonce, fresh),
            _ => {}
        }
        self.enter_least_term();
    }

    /// The finding goes in the log, because catching up erases the evidence.
    fn compare_with_commit(&mut self, committed: LogPosition) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.floor().is_none()) else { return };
        if self.node.integrity != Integrity::Lost && summary(&self.node).misses_own_commit(committed.index) {
            tracing::warn!("this node's log is an old copy; catching up from the others");
            rejoin.note_lost_writes();
            self.node.integrity = Integrity::Lost;
            self.node.write(Vec::new());
        }
    }

    pub(crate) fn enter_least_term(&mut self) {
        if let Some(rejoin) = &self.rejoin {
            self.node.raise_term(rejoin.least_term());
        }
    }

    fn receive_question(&mut self, now: Time, from: MemberId, question: Question) {
        self.hear_claim(question.claimed);
        // A working leader vouches instead, which spares everyone an election.
        if self.node.leader().is_none() && self.has_log() {
            self.node.raise_term(question.least_term);
        }
        if let Some(leadership) = self.leadership.as_mut().filter(|_| question.wants_vouch) {
            leadership.vouch_for(&mut self.node, from, question.nonce);
        }
        if question.wants_vouch {
            self.ask_in_return(now);
        }
        self.askers.insert(from, question.nonce);
    }

    fn receive_raft(&mut self, now: Time, mut message: Message, is_idle: bool) {
        let from = message.from;
        if message.to != self.node.id() {
            return self.node.tell(member_of(from), Body::IAm(self.node.id()));
        }
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.floor().is_none()) {
            return rejoin.also_ask([member_of(from)]);
        }
        if self.is_contradicted_by(&message) {
            tracing::error!(
                "the leader lacks commits that this node has, so other logs were old copies; joining afresh"
            );
            return self.become_new_node(now, self.node.lineage);
        }
        if !self.admit(now, &mut message) {
            return;
        }
        // A leader that has stepped down still talks, but only to ask for votes.
        let acts_as_leader = message.term >= self.node.term()
            && matches!(
                message.msg_type(),
                MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot
            );
        self.node.raft.step(message);
        if acts_as_leader {
            self.election.heard_leader(now, is_idle);
            self.drop_claims();
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.heard_from(now, from);
        }
    }

    /// Raft never replaces a committed entry, so such a node would acknowledge entries that it lacks, and then stick.
    fn is_contradicted_by(&self, message: &Message) -> bool {
        let own = self.applied();
        let entries = message.entries.iter().map(|entry| (entry.term, entry.index));
        message.msg_type() == MessageType::MsgAppend
            && message.term >= self.node.term()
            && entries.chain([(message.log_term, message.index)]).any(|(term, index)| {
                index <= own.index && term > own.term || index >= own.index && term < own.term
            })
    }

    fn admit(&mut self, now: Time, message: &mut Message) -> bool {
        let offered = LogPosition { term: message.log_term, index: message.index };
        let reaches_floor = self.rejoin.as_ref().is_none_or(|rejoin| rejoin.floor() <= Some(offered));
        match message.msg_type() {
            MessageType::MsgRequestVote
            | MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVoteResponse
            | MessageType::MsgRequestPreVoteResponse
                if self.barred.contains(&member_of(message.from)) =>
            {
                return false;
            }
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote if !reaches_floor => return false,
            MessageType::MsgRequestPreVote if self.node.leader().is_none() => {
                self.consider(now, message, offered)
            }
            // The library would count a late answer to an earlier attempt.
            MessageType::MsgRequestPreVoteResponse => {
                return message.reject || message.term == self.node.term() + 1;
            }
            // It comes late, or else news of the later term will follow.
            MessageType::MsgTimeoutNow if self.node.leads() => return false,
            MessageType::MsgTimeoutNow => {
                // The library won't campaign with a membership change or a snapshot still to apply. Nor may
                // it win with entries still to sync, which it has if the call comes late.
                self.advance(|_, _| {});
                let log = self.node.raft.indexes();
                return self.rejoin.is_none()
                    && log.applied == self.node.store().applied.index
                    && log.durable == log.last;
            }
            // The leader may credit this node with entries that an old disk doesn't have.
            MessageType::MsgHeartbeat => {
                let last = self.node.last();
                message.commit = if last.term == message.term { message.commit.min(last.index) } else { 0 };
            }
            MessageType::MsgAppendResponse if message.reject => self.node.raft.believe_rejection(message),
            _ => {}
        }
        true
    }

    fn consider(&mut self, now: Time, request: &Message, offered: LogPosition) {
        // Comparing logs relies on this: whoever backs a candidate is at most one term behind it.
        self.node.raise_term(request.term.saturating_sub(1));
        let own = self.node.last();
        if request.term > self.node.term() && offered >= own {
            self.election.give_way(now);
            let is_rival = self.node.raft.role() == StateRole::PreCandidate;
            if is_rival && (offered > own || request.from < self.node.id()) {
                self.node.step_down();
            }
        }
    }
}
