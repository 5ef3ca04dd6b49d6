//! The bytes of a coordinator's log and mark.
//!
//! Both are made of [sealed blocks](ebb_files::seal), whose values begin with a version
//! byte. A log is a run of [`Record`]s. A mark is the checksum of the last
//! record synced, and so stands for a vote and a log position.

use bytes::Bytes;
use ebb_files::Seal;
use ebb_files::seal::HEADER_BYTES;
pub(super) use ebb_files::seal::checksum_of;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::membership::{Membership, NodeId};

const SEAL: Seal = Seal { tag: *b"EbbQ", seed: 0 };
const VERSION: u8 = 1;

/// Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// Everything that others may be counting on this node to remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Promises {
    pub node: NodeId,
    pub lineage: u64,
    pub term: u64,
    pub vote: NodeId,
    pub last: LogPosition,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub at: LogPosition,
    pub membership: Membership,
    /// The encoded cluster map. Empty before the first snapshot arrives.
    pub map: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredEntry {
    pub at: LogPosition,
    pub changes_membership: bool,
    pub data: Bytes,
}

/// One atomic step. Its entries replace any that the log has at or after their first index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The checksum of the record before, which a checkpoint leaves in the file that it replaced.
    pub follows: u64,
    pub promises: Promises,
    pub commit: u64,
    /// In a file's first record, and only there.
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<StoredEntry>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    #[error(
        "the coordinator's log has format {0}, and this build reads {VERSION}; run the build that wrote it"
    )]
    Version(u8),
    #[error("the coordinator's log passes its checksums but makes no sense; run the build that wrote it")]
    Senseless,
    #[error("the coordinator's log belongs to member {0}; give this member its own volume")]
    Foreign(ebb_protocol::MemberId),
}

pub(super) fn seal(value: &impl Serialize) -> Vec<u8> {
    SEAL.encode(&(VERSION, value))
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, LogError> {
    match body {
        [VERSION, value @ ..] => postcard::from_bytes(value).map_err(|_| LogError::Senseless),
        [other, ..] => Err(LogError::Version(*other)),
        [] => Err(LogError::Senseless),
    }
}

/// How far a coordinator can rely on what it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Memory {
    /// The log matches the mark, or there is no log and so a new node.
    Whole,
    /// There is no mark to compare with.
    Unconfirmed,
    /// The log falls short of the mark, or is damaged before its end.
    Lost,
}

/// What a coordinator starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The whole log, folded into one record.
    pub(super) state: Option<Record>,
    pub(super) last_checksum: u64,
    pub memory: Memory,
    /// The host cuts the log to this length before the first write.
    pub intact_bytes: usize,
    /// Otherwise the host syncs the log before the coordinator starts.
    pub is_synced: bool,
}

impl Recovered {
    /// Pass an empty slice for a file that is missing.
    pub fn read(log: &[u8], mark: &[u8]) -> Result<Self, LogError> {
        let mark: Option<u64> = SEAL.body(mark).and_then(|body| decode(body).ok());
        let (mut state, mut intact_bytes, mut last_checksum, mut meets_mark) = (None, 0, 0, false);
        while let Some(body) = SEAL.body(&log[intact_bytes..]) {
            let record: Record = decode(body)?;
            last_checksum = checksum_of(&log[intact_bytes..]);
            // The log may be ahead of the mark: nothing is answered between a sync and its mark.
            meets_mark |= mark == Some(last_checksum) || mark == Some(record.follows);
            state = Some(fold(state, record).ok_or(LogError::Senseless)?);
            intact_bytes += HEADER_BYTES + body.len();
        }
        let resumes_later = || (intact_bytes..log.len()).any(|at| SEAL.body(&log[at..]).is_some());
        let memory = if state.is_none() || meets_mark {
            Memory::Whole
        } else if mark.is_some() || resumes_later() {
            Memory::Lost
        } else {
            Memory::Unconfirmed
        };
        Ok(Self { state, last_checksum, memory, intact_bytes, is_synced: mark == Some(last_checksum) })
    }
}

fn fold(state: Option<Record>, record: Record) -> Option<Record> {
    let (checkpoint, mut entries) = match record.checkpoint {
        Some(checkpoint) => (checkpoint, Vec::new()),
        None => state.and_then(|state| Some((state.checkpoint?, state.entries)))?,
    };
    for entry in record.entries {
        let offset = entry.at.index.checked_sub(checkpoint.at.index)?.checked_sub(1)?;
        entries.truncate(usize::try_from(offset).ok().filter(|offset| *offset <= entries.len())?);
        entries.push(entry);
    }
    let last = entries.last().map_or(checkpoint.at, |entry| entry.at);
    let is_sound = last == record.promises.last
        && (checkpoint.at.index..=last.index).contains(&record.commit)
        && checkpoint.membership.is_possible();
    is_sound.then_some(Record { checkpoint: Some(checkpoint), entries, ..record })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_membership_that_raft_would_panic_on_is_refused() {
        let read = |learner| {
            let membership = Membership { learners: [learner].into(), ..Membership::sole(1) };
            let checkpoint = Some(Checkpoint { membership, ..Checkpoint::default() });
            Recovered::read(&seal(&Record { checkpoint, ..Record::default() }), &[]).map(drop)
        };
        assert_eq!([2, 1, 0].map(read), [Ok(()), Err(LogError::Senseless), Err(LogError::Senseless)]);
    }
}
