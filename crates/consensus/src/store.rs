//! The log's recent entries and the state that they led to, in memory, as Raft reads them.

use prost::Message as _;
use raft::eraftpb::{ConfChangeV2, Entry, EntryType, HardState, Snapshot};
use raft::storage::MemStorage;
use raft::{GetEntriesContext, Raft, RaftState, StorageError};

use crate::Machine;
use crate::log::{Checkpoint, LogError, LogPosition, Record, StoredEntry};
use crate::membership::{Membership, NodeId, members_of};

pub(crate) struct Store<M> {
    initial: HardState,
    /// The entry before the first one kept.
    base: LogPosition,
    entries: Vec<StoredEntry>,
    /// The last entry that `machine` and `membership` reflect.
    pub applied: LogPosition,
    pub machine: M,
    pub membership: Membership,
}

impl<M: Machine> Store<M> {
    pub fn new(record: Record) -> Result<Self, LogError> {
        if !record.entries.iter().all(is_readable::<M>) {
            return Err(LogError::Senseless);
        }
        let Checkpoint { at, membership, state } = record.checkpoint.unwrap_or_default();
        rehearse_changes(&membership, &record.entries).ok_or(LogError::Senseless)?;
        let machine = if state.is_empty() { Some(M::default()) } else { M::decode(&state) };
        let (term, vote) = (record.promises.term, record.promises.vote);
        Ok(Self {
            initial: HardState { term, vote, commit: record.commit },
            base: at,
            entries: record.entries,
            applied: at,
            machine: machine.ok_or(LogError::Senseless)?,
            membership,
        })
    }

    pub fn restore(&mut self, snapshot: &Snapshot) {
        let metadata = snapshot.get_metadata();
        self.base = LogPosition { term: metadata.term, index: metadata.index };
        self.applied = self.base;
        self.entries.clear();
        self.machine = M::decode(&snapshot.data).expect("the leader runs a build with the same formats");
        self.membership = metadata.get_conf_state().into();
    }

    pub fn append(&mut self, entries: &[StoredEntry]) {
        if let Some(first) = entries.first() {
            self.entries.truncate(self.offset(first.at.index));
            self.entries.extend_from_slice(entries);
        }
    }

    pub fn set_membership(&mut self, membership: Membership) {
        self.machine.set_quorum(members_of(membership.all_voters()), members_of(&membership.learners));
        self.membership = membership;
    }

    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            at: self.applied,
            membership: self.membership.clone(),
            state: self.machine.encode().into(),
        }
    }

    pub fn unapplied(&self) -> &[StoredEntry] {
        &self.entries[self.offset(self.applied.index + 1)..]
    }

    pub fn last(&self) -> LogPosition {
        self.entries.last().map_or(self.base, |entry| entry.at)
    }

    pub fn forget_through(&mut self, applied: LogPosition) {
        if applied.index > self.base.index {
            self.entries.drain(..self.offset(applied.index + 1));
            self.base = applied;
        }
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("commands always encode")
}

/// An entry holds a batch of commands. An empty one only proves that a leader could commit it.
pub(crate) fn apply_commands<M: Machine>(
    machine: &mut M,
    data: &[u8],
    mut observe: impl FnMut(&M, M::Outcome),
) {
    if data.is_empty() {
        return;
    }
    let commands: Vec<M::Command> =
        postcard::from_bytes(data).expect("a build with the same formats wrote it");
    for command in commands {
        let outcome = machine.apply(command);
        observe(machine, outcome);
    }
}

fn is_readable<M: Machine>(entry: &StoredEntry) -> bool {
    entry.changes_membership
        || entry.data.is_empty()
        || postcard::from_bytes::<Vec<M::Command>>(&entry.data).is_ok()
}

/// Has a spare node make the log's changes of membership, so that none can fail when it is applied.
fn rehearse_changes(first: &Membership, entries: &[StoredEntry]) -> Option<()> {
    let storage = MemStorage::new_with_conf_state(first);
    let quiet = slog::Logger::root(slog::Discard, slog::o!());
    let mut spare = Raft::new(&raft::Config::new(NodeId::MAX), storage, &quiet).ok()?;
    for entry in entries.iter().filter(|entry| entry.changes_membership) {
        spare.apply_conf_change(&ConfChangeV2::decode(&entry.data[..]).ok()?).ok()?;
    }
    Some(())
}

impl From<Entry> for StoredEntry {
    fn from(entry: Entry) -> Self {
        Self {
            at: LogPosition { term: entry.term, index: entry.index },
            changes_membership: entry.entry_type() == EntryType::EntryConfChangeV2,
            data: entry.data,
        }
    }
}

impl From<&StoredEntry> for Entry {
    fn from(stored: &StoredEntry) -> Self {
        let entry_type =
            if stored.changes_membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        let LogPosition { term, index } = stored.at;
        Self { entry_type: entry_type.into(), term, index, data: stored.data.clone(), ..Self::default() }
    }
}

impl<M: Machine> raft::Storage for Store<M> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.initial.clone(), (&self.membership).into()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.entries[self.offset(low)..self.offset(high)].iter().map(Entry::from).collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.term),
            Some(_) => Ok(self.entries.get(self.offset(index)).ok_or(StorageError::Unavailable)?.at.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Made on demand, because a new learner accepts only a snapshot that names it.
    fn snapshot(&self, _least_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let Checkpoint { at, membership, state } = self.checkpoint();
        let mut snapshot = Snapshot { data: state, ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (at.term, at.index);
        metadata.set_conf_state((&membership).into());
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::{ConfChangeSingle, ConfChangeType};

    use super::*;
    use crate::tests::Sum;

    #[test]
    fn a_history_of_members_that_no_leader_could_have_made_is_refused() {
        let open = |removed: &[NodeId]| {
            let entries = removed.iter().map(|&node_id| {
                let removal = ConfChangeSingle { change_type: ConfChangeType::RemoveNode.into(), node_id };
                let change = ConfChangeV2 { changes: vec![removal], ..Default::default() };
                StoredEntry {
                    at: LogPosition::default(),
                    changes_membership: true,
                    data: change.encode_to_vec().into(),
                }
            });
            let membership = Membership { voters: [1, 2].into(), ..Membership::default() };
            let checkpoint = Some(Checkpoint { membership, ..Checkpoint::default() });
            Store::<Sum>::new(Record { checkpoint, entries: entries.collect(), ..Record::default() }).err()
        };
        assert_eq!([open(&[1]), open(&[1, 2])], [None, Some(LogError::Senseless)]);
    }

    #[test]
    fn an_entry_that_cannot_be_read_is_refused_before_any_is_applied() {
        for changes_membership in [false, true] {
            let entry = StoredEntry { at: LogPosition::default(), changes_membership, data: vec![1].into() };
            let refusal = Store::<Sum>::new(Record { entries: vec![entry], ..Record::default() }).err();
            assert_eq!(refusal, Some(LogError::Senseless));
        }
    }
}
