//! Drives the Raft library: turns what it has ready into writes, and holds messages back until the
//! writes that they speak for are durable.

use std::collections::VecDeque;

use ebb_protocol::{Lineage, MemberId};
use prost::Message as _;
use raft::eraftpb::{ConfChangeV2, Message, MessageType};
use raft::{ReadState, StateRole};

use crate::adapter::Raft;
use crate::log::{
    HighWaterMark, Integrity, LogError, LogPosition, Promises, Record, StoredEntry, checksum_of, encode_block,
};
use crate::membership::{Membership, NodeId, member_of};
use crate::message::{Body, PeerMessage};
use crate::store::{Store, apply_commands};
use crate::{Machine, Output, Write, WriteId};

struct PendingWrite {
    id: WriteId,
    /// The last of the library's batches that is durable once this write is.
    ready: u64,
    term: u64,
    messages: Vec<Message>,
}

/// When the file is rewritten from a checkpoint.
struct Compaction {
    least_bytes: usize,
    /// The last checkpoint's position and size. `None` while there is no file.
    checkpoint: Option<(LogPosition, usize)>,
    appended_bytes: usize,
}

impl Compaction {
    fn is_due(&self) -> bool {
        self.checkpoint.is_none_or(|(_, bytes)| self.appended_bytes > self.least_bytes.max(2 * bytes))
    }
}

pub(crate) struct Node<M: Machine> {
    pub raft: Raft<M>,
    pub lineage: Lineage,
    /// The file has entries of an earlier lineage, until the next write.
    has_earlier_log: bool,
    /// Its high-water mark vouches for its log only while this is `Whole`.
    pub integrity: Integrity,
    /// It leads an idle cluster.
    pub is_idle: bool,
    pub last_checksum: u64,
    pub outputs: Vec<Output>,
    pub confirmed_reads: Vec<ReadState>,
    pending: VecDeque<PendingWrite>,
    last_write: WriteId,
    last_promises: Promises,
    durable_term: u64,
    compaction: Compaction,
}

impl<M: Machine> Node<M> {
    /// `file_bytes` is the length of the file that `state` was read from, or 0 if the next write is to replace it.
    pub fn new(state: Record, file_bytes: usize, compact_after_bytes: usize) -> Result<Self, LogError> {
        let last_promises @ Promises { node, lineage, term, .. } = state.promises;
        let checkpoint = state.checkpoint.as_ref().map(|checkpoint| (checkpoint.at, checkpoint.state.len()));
        let store = Store::new(state)?;
        Ok(Self {
            raft: Raft::new(node, store)?,
            lineage,
            has_earlier_log: false,
            integrity: Integrity::Whole,
            is_idle: false,
            last_checksum: 0,
            outputs: Vec::new(),
            confirmed_reads: Vec::new(),
            pending: VecDeque::new(),
            last_write: 0,
            last_promises,
            durable_term: if file_bytes > 0 { term } else { 0 },
            compaction: Compaction {
                least_bytes: compact_after_bytes,
                checkpoint: checkpoint.filter(|_| file_bytes > 0),
                appended_bytes: file_bytes,
            },
        })
    }

    /// Takes another state, which replaces the file.
    pub fn start_over(&mut self, state: Record, integrity: Integrity) {
        let fresh = Self::new(state, 0, self.compaction.least_bytes).expect("the state was just built");
        let (outputs, last_write, last_checksum) =
            (std::mem::take(&mut self.outputs), self.last_write, self.last_checksum);
        let has_earlier_log = fresh.lineage != self.lineage && self.last().index > 0;
        *self = Self { outputs, last_write, last_checksum, integrity, has_earlier_log, ..fresh };
        self.write(Vec::new());
    }

    pub fn id(&self) -> NodeId {
        self.raft.id()
    }

    pub fn term(&self) -> u64 {
        self.raft.term()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.raft.leader()
    }

    pub fn leads(&self) -> bool {
        self.raft.role() == StateRole::Leader
    }

    pub fn store(&self) -> &Store<M> {
        self.raft.store()
    }

    pub fn machine(&self) -> &M {
        &self.store().machine
    }

    pub fn membership(&self) -> &Membership {
        &self.store().membership
    }

    pub fn last(&self) -> LogPosition {
        self.raft.last()
    }

    pub fn promises(&self) -> Promises {
        Promises {
            node: self.id(),
            lineage: self.lineage,
            term: self.term(),
            vote: self.raft.vote().unwrap_or(raft::INVALID_ID),
            last: self.store().last(),
        }
    }

    /// Everything is durable, and everything known to be committed is applied.
    pub fn is_at_rest(&self) -> bool {
        self.pending.is_empty() && !self.raft.has_ready()
    }

    pub fn last_write(&self) -> WriteId {
        self.last_write
    }

    pub fn is_durable(&self, write: WriteId) -> bool {
        self.pending.front().is_none_or(|pending| pending.id > write)
    }

    pub fn raise_term(&mut self, term: u64) {
        if term > self.term() {
            self.raft.become_follower(term);
        }
    }

    /// Stops leading, following or campaigning, within the same term.
    pub fn step_down(&mut self) {
        self.raft.become_follower(self.term());
    }

    pub fn tell(&mut self, to: MemberId, body: Body) {
        self.outputs.push(Output::Send { to, message: PeerMessage { lineage: self.lineage, body } });
    }

    pub fn written(&mut self, through: WriteId) {
        assert!(through <= self.last_write, "only a write that was asked for can finish");
        while let Some(write) = self.pending.pop_front_if(|write| write.id <= through) {
            self.durable_term = write.term;
            self.raft.persisted(write.ready);
            write.messages.into_iter().for_each(|message| self.transmit(&message));
        }
    }

    /// Carries out all that the library has ready.
    pub fn advance(&mut self, mut observe: impl FnMut(&M, M::Outcome)) {
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            if !ready.snapshot().is_empty() {
                self.raft.store_mut().restore(ready.snapshot());
                self.compaction.checkpoint = None;
            }
            if ready.must_sync() {
                let entries: Vec<_> = ready.take_entries().into_iter().map(StoredEntry::from).collect();
                self.raft.store_mut().append(&entries);
                self.write(entries);
            }
            let (number, committed) = (ready.number(), ready.take_committed_entries());
            let (prompt, after_sync) = (ready.take_messages(), ready.take_persisted_messages());
            self.confirmed_reads.append(&mut ready.take_read_states());
            self.raft.appended(ready);
            match self.pending.back_mut() {
                Some(write) => write.ready = number,
                None => self.raft.persisted(number),
            }
            prompt.into_iter().for_each(|message| self.send(message, false));
            after_sync.into_iter().for_each(|message| self.send(message, true));
            self.apply(committed.into_iter().map(StoredEntry::from), &mut observe);
        }
        self.raft.note_applied();
    }

    fn apply(&mut self, entries: impl Iterator<Item = StoredEntry>, mut observe: impl FnMut(&M, M::Outcome)) {
        let mut membership_changed = false;
        for entry in entries {
            assert_eq!(
                entry.at.index,
                self.store().applied.index + 1,
                "each entry is applied once, in order"
            );
            if entry.changes_membership {
                let change = ConfChangeV2::decode(&entry.data[..]).expect("the library encoded it");
                let state = self.raft.apply_change(&change);
                self.raft.store_mut().set_membership((&state).into());
                membership_changed = true;
            } else {
                apply_commands(&mut self.raft.store_mut().machine, &entry.data, &mut observe);
            }
            self.raft.store_mut().applied = entry.at;
        }
        // Otherwise the commit index rides on the next entry, which saves a sync for each commit.
        if membership_changed {
            self.write(Vec::new());
        }
    }

    /// Records the present vote and commit index, with the entries just added to the store.
    pub fn write(&mut self, entries: Vec<StoredEntry>) {
        let (promises, commit) = (self.promises(), self.raft.indexes().committed);
        self.check_against_last_write(promises);
        let (follows, has_lost_writes) = (self.last_checksum, self.integrity == Integrity::Lost);
        let mut record = Record { follows, promises, commit, checkpoint: None, entries, has_lost_writes };
        let replaces_log = self.compaction.is_due();
        if replaces_log {
            self.compact_into(&mut record);
        }
        let bytes = encode_block(&record);
        self.compaction.appended_bytes += bytes.len();
        self.last_write += 1;
        let id = self.last_write;
        self.pending.push_back(PendingWrite { id, ready: 0, term: promises.term, messages: Vec::new() });
        self.last_checksum = checksum_of(&bytes);
        let high_water =
            HighWaterMark { checksum: self.last_checksum, is_in_doubt: self.integrity != Integrity::Whole }
                .encode();
        let begins = std::mem::take(&mut self.has_earlier_log).then_some(self.lineage);
        self.outputs.push(Output::Write(Write { id, replaces_log, begins, bytes, high_water }));
    }

    fn check_against_last_write(&mut self, now: Promises) {
        let before = std::mem::replace(&mut self.last_promises, now);
        assert!(now.term >= before.term, "a term never goes back");
        let may_vote = now.term > before.term || before.vote == raft::INVALID_ID;
        assert!(may_vote || now.vote == before.vote, "a node votes once in a term");
        assert!(self.store().applied.index <= now.last.index, "an applied entry stays in the log");
    }

    fn compact_into(&mut self, record: &mut Record) {
        let checkpoint = self.store().checkpoint();
        // Entries since the checkpoint before stay in memory, for followers that are a little behind.
        if let Some((before, _)) = self.compaction.checkpoint.replace((checkpoint.at, checkpoint.state.len()))
        {
            self.raft.store_mut().forget_through(before);
        }
        self.compaction.appended_bytes = 0;
        record.entries = self.store().unapplied().to_vec();
        record.checkpoint = Some(checkpoint);
    }

    fn send(&mut self, message: Message, is_after_sync: bool) {
        if message.msg_type() == MessageType::MsgSnapshot {
            self.raft.snapshot_sent(message.to);
        }
        let is_term_durable = self.durable_term == self.term();
        let must_wait = match message.msg_type() {
            // Voters sync alongside the candidate, which sends nothing as leader until its term is durable.
            MessageType::MsgRequestVote => false,
            // It promises no entry, and a slow disk shouldn't look like a lost follower.
            MessageType::MsgHeartbeatResponse => !is_term_durable,
            _ => is_after_sync || !is_term_durable,
        };
        match self.pending.back_mut() {
            Some(write) if must_wait => write.messages.push(message),
            _ => self.transmit(&message),
        }
    }

    fn transmit(&mut self, message: &Message) {
        let promises_something = matches!(
            message.msg_type(),
            MessageType::MsgRequestVoteResponse | MessageType::MsgAppendResponse
        );
        assert!(
            !promises_something || message.term <= self.durable_term,
            "a promise waits for its term to be durable"
        );
        let bytes = message.encode_to_vec();
        let body = if self.is_idle && self.leads() { Body::IdleRaft } else { Body::Raft };
        self.tell(member_of(message.to), body(bytes.into()));
    }
}
