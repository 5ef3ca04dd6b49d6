//! What frames hold.

use std::borrow::Cow;

use ebb_protocol::log::{Entry, Position};
use ebb_protocol::store::ReplicaState;
use ebb_protocol::{DiskId, ShardId};
use serde::{Deserialize, Serialize};

use crate::disk::table::TableMeta;

/// All that is known about a replica, apart from the contents of its recent entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Here `log_only` means that the tree is missing or damaged, never that it is catching up.
    #[serde(with = "StoredState")]
    pub state: ReplicaState,
    /// The last entry that `runs` cover.
    pub flushed: u64,
    /// Newest first.
    pub runs: Vec<Vec<TableMeta>>,
    /// Committed entries that have left the log, oldest first.
    pub spills: Vec<TableMeta>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReplicaState")]
struct StoredState {
    log: ebb_protocol::log::LogShape,
    committed: u64,
    log_only: bool,
}

/// Entries are written as [`Entry`] and read as [`EntryView`], which has the same encoding.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record<'a, E> {
    Append(ShardId, E),
    /// The contents of an entry again, so that an older segment can go.
    Repeat(ShardId, E),
    Commit(ShardId, u64),
    Manifest(ShardId, Cow<'a, Manifest>),
    /// Ends the first frame of every segment, and stands for all the records before it.
    Checkpoint(DiskId, Vec<(ShardId, Manifest)>),
}

/// An entry that borrows its keys and values.
#[derive(Debug, Deserialize)]
pub struct EntryView<'a> {
    pub position: Position,
    #[serde(borrow)]
    pub effects: Vec<(&'a [u8], Option<&'a [u8]>)>,
    pub proof_nonce: Option<u64>,
}

impl Record<'_, &Entry> {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("memory takes any record");
    }
}

/// Ends after the first error.
pub fn decode(mut bytes: &[u8]) -> impl Iterator<Item = postcard::Result<Record<'static, EntryView<'_>>>> {
    std::iter::from_fn(move || {
        let unread = std::mem::take(&mut bytes);
        (!unread.is_empty()).then(|| {
            let (record, rest) = postcard::take_from_bytes(unread)?;
            bytes = rest;
            Ok(record)
        })
    })
}
