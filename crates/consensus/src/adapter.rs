//! The only code that touches the `raft` library's node.
//!
//! Much of this reads or writes fields that the library exposes but doesn't promise to keep, so check each
//! method when upgrading it. Ebb goes beyond the library in three ways: it runs the election timer itself, it
//! lets a follower's log shrink, and it takes commits from a checkpoint that any peer sends.

use raft::eraftpb::{ConfChangeV2, ConfState, Message};
use raft::{INVALID_ID, RawNode, Ready, SnapshotStatus, StateRole};

use crate::Machine;
use crate::log::{LogError, LogPosition};
use crate::membership::NodeId;
use crate::store::Store;

/// A leader that hears from no majority in this many ticks steps down.
const QUORUM_CHECK_TICKS: usize = 10;
const MAX_MESSAGE_BYTES: u64 = 1 << 20;

pub(crate) struct Raft<M: Machine>(RawNode<Store<M>>);

/// How far each stage of the log has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Indexes {
    pub last: u64,
    pub durable: u64,
    pub committed: u64,
    /// As the library has been told, which is never past `durable`.
    pub applied: u64,
}

impl<M: Machine> Raft<M> {
    pub fn new(id: NodeId, store: Store<M>) -> Result<Self, LogError> {
        let config = raft::Config {
            id,
            applied: store.applied.index,
            heartbeat_tick: 1,
            election_tick: QUORUM_CHECK_TICKS,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            ..raft::Config::default()
        };
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        RawNode::new(&config, store, &quiet).map(Self).map_err(|_| LogError::Senseless)
    }

    pub fn store(&self) -> &Store<M> {
        self.0.store()
    }

    pub fn store_mut(&mut self) -> &mut Store<M> {
        self.0.mut_store()
    }

    pub fn id(&self) -> NodeId {
        self.0.raft.id
    }

    pub fn term(&self) -> u64 {
        self.0.raft.term
    }

    pub fn vote(&self) -> Option<NodeId> {
        Some(self.0.raft.vote).filter(|vote| *vote != INVALID_ID)
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.0.raft.leader_id).filter(|leader| *leader != INVALID_ID)
    }

    pub fn role(&self) -> StateRole {
        self.0.raft.state
    }

    pub fn last(&self) -> LogPosition {
        let log = &self.0.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    pub fn indexes(&self) -> Indexes {
        let log = &self.0.raft.raft_log;
        Indexes {
            last: log.last_index(),
            durable: log.persisted,
            committed: log.committed,
            applied: log.applied,
        }
    }

    /// On a leader, each node and the last index that it is known to hold.
    pub fn matched(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.0.raft.prs().iter().map(|(id, peer)| (*id, peer.matched))
    }

    pub fn has_pending_change(&self) -> bool {
        self.0.raft.has_pending_conf()
    }

    pub fn is_transferring_lead(&self) -> bool {
        self.0.raft.lead_transferee.is_some()
    }

    pub fn step(&mut self, message: Message) {
        // The library refuses only answers from nodes that have left, which nobody waits for.
        let _ = self.0.step(message);
    }

    /// For a leader only. The ticks that it slept through count toward its check for a majority.
    pub fn tick(&mut self, skipped: u32) {
        self.0.raft.election_elapsed += skipped as usize;
        self.0.tick();
    }

    pub fn campaign(&mut self) {
        self.0.campaign().expect("a voter at rest can always campaign");
    }

    /// With no leader, in this term or a later one.
    pub fn become_follower(&mut self, term: u64) {
        assert!(term >= self.term(), "a term never goes back");
        self.0.raft.become_follower(term, INVALID_ID);
    }

    /// Fails during a transfer of the lead.
    pub fn propose(&mut self, data: Vec<u8>) -> raft::Result<()> {
        self.0.propose(Vec::new(), data)
    }

    pub fn propose_change(&mut self, change: ConfChangeV2) -> raft::Result<()> {
        self.0.propose_conf_change(Vec::new(), change)
    }

    pub fn apply_change(&mut self, change: &ConfChangeV2) -> ConfState {
        self.0.apply_conf_change(change).expect("leaders propose only valid changes")
    }

    pub fn read_index(&mut self, context: Vec<u8>) {
        self.0.read_index(context);
    }

    pub fn transfer_lead(&mut self, to: NodeId) {
        self.0.transfer_leader(to);
    }

    /// Commits up to an entry that is known to be committed. Returns false if the log lacks it.
    pub fn commit_if_held(&mut self, at: LogPosition) -> bool {
        let log = &mut self.0.raft.raft_log;
        let is_held = log.match_term(at.index, at.term);
        if is_held {
            log.commit_to(at.index);
        }
        is_held
    }

    /// The library assumes that a follower's log never shrinks, and would never resend what it lost.
    pub fn believe_rejection(&mut self, rejection: &Message) {
        if self.role() != StateRole::Leader || rejection.term != self.term() {
            return;
        }
        let peer = self.0.raft.mut_prs().get_mut(rejection.from);
        if let Some(peer) = peer.filter(|peer| rejection.reject_hint < peer.matched) {
            peer.matched = 0;
            peer.become_probe();
            peer.next_idx = rejection.index + 1;
        }
    }

    /// If the snapshot is lost, the follower rejects the next append and gets another.
    pub fn snapshot_sent(&mut self, to: NodeId) {
        self.0.report_snapshot(to, SnapshotStatus::Finish);
    }

    pub fn has_ready(&self) -> bool {
        self.0.has_ready()
    }

    pub fn ready(&mut self) -> Ready {
        self.0.ready()
    }

    /// Its entries are in the store, and on their way to the disk.
    pub fn appended(&mut self, ready: Ready) {
        self.0.advance_append_async(ready);
    }

    pub fn persisted(&mut self, ready_number: u64) {
        self.0.on_persist_ready(ready_number);
    }

    /// Tells the library how far the store has applied.
    pub fn note_applied(&mut self) {
        self.0.advance_apply_to(self.store().applied.index.min(self.indexes().durable));
    }
}
