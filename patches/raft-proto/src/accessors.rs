//! The methods that `protobuf` would have generated, as far as `raft` calls them.

use std::mem::take;
use std::sync::LazyLock;

use prost::bytes::Bytes;

use crate::eraftpb::*;

impl Entry {
    pub fn get_entry_type(&self) -> EntryType {
        self.entry_type()
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn get_index(&self) -> u64 {
        self.index
    }

    pub fn get_data(&self) -> &[u8] {
        &self.data
    }

    pub fn take_data(&mut self) -> Bytes {
        take(&mut self.data)
    }
}

impl SnapshotMetadata {
    pub fn get_conf_state(&self) -> &ConfState {
        static EMPTY: LazyLock<ConfState> = LazyLock::new(ConfState::default);
        self.conf_state.as_ref().unwrap_or(&EMPTY)
    }

    pub fn take_conf_state(&mut self) -> ConfState {
        self.conf_state.take().unwrap_or_default()
    }

    pub fn set_conf_state(&mut self, conf_state: ConfState) {
        self.conf_state = Some(conf_state);
    }
}

impl Snapshot {
    pub fn get_metadata(&self) -> &SnapshotMetadata {
        static EMPTY: LazyLock<SnapshotMetadata> = LazyLock::new(SnapshotMetadata::default);
        self.metadata.as_ref().unwrap_or(&EMPTY)
    }

    pub fn take_metadata(&mut self) -> SnapshotMetadata {
        self.metadata.take().unwrap_or_default()
    }

    pub fn mut_metadata(&mut self) -> &mut SnapshotMetadata {
        self.metadata.get_or_insert_default()
    }
}

impl Message {
    pub fn get_index(&self) -> u64 {
        self.index
    }

    pub fn set_index(&mut self, index: u64) {
        self.index = index;
    }

    pub fn set_commit(&mut self, commit: u64) {
        self.commit = commit;
    }

    pub fn get_msg_type(&self) -> MessageType {
        self.msg_type()
    }

    pub fn get_snapshot(&self) -> &Snapshot {
        static EMPTY: LazyLock<Snapshot> = LazyLock::new(Snapshot::default);
        self.snapshot.as_ref().unwrap_or(&EMPTY)
    }

    pub fn take_snapshot(&mut self) -> Snapshot {
        self.snapshot.take().unwrap_or_default()
    }

    pub fn set_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(snapshot);
    }

    pub fn mut_entries(&mut self) -> &mut Vec<Entry> {
        &mut self.entries
    }

    pub fn set_entries(&mut self, entries: Vec<Entry>) {
        self.entries = entries;
    }

    pub fn take_entries(&mut self) -> Vec<Entry> {
        take(&mut self.entries)
    }

    pub fn take_context(&mut self) -> Bytes {
        take(&mut self.context)
    }
}

impl ConfState {
    pub fn set_voters(&mut self, voters: Vec<u64>) {
        self.voters = voters;
    }

    pub fn set_learners(&mut self, learners: Vec<u64>) {
        self.learners = learners;
    }

    pub fn set_voters_outgoing(&mut self, voters_outgoing: Vec<u64>) {
        self.voters_outgoing = voters_outgoing;
    }

    pub fn set_learners_next(&mut self, learners_next: Vec<u64>) {
        self.learners_next = learners_next;
    }

    pub fn get_voters(&self) -> &[u64] {
        &self.voters
    }

    pub fn get_learners(&self) -> &[u64] {
        &self.learners
    }

    pub fn get_voters_outgoing(&self) -> &[u64] {
        &self.voters_outgoing
    }

    pub fn get_learners_next(&self) -> &[u64] {
        &self.learners_next
    }
}

impl ConfChangeSingle {
    pub fn get_change_type(&self) -> ConfChangeType {
        self.change_type()
    }
}
