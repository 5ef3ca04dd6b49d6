//! The bytes of a node's log and high-water mark.
//!
//! Both are made of [checksummed blocks](ebb_files::block), whose values begin with a version
//! byte. A log is a run of [`Record`]s. A [`HighWaterMark`] names the last record synced, and so stands for a vote and
//! a log position.
//!
//! Several records may share a sync, and a loss of power may keep any of their sectors. So after each sync comes a
//! *trailer*, a block with only the version, which shows that all before it was once whole. A gap is damage if a trailer
//! follows it, and otherwise a torn write. A trailer gets no sync of its own. [A file](crate::log_file) wraps these bytes
//! in frames, and so loses only whole syncs.

use std::ops::Range;

use bytes::Bytes;
use ebb_files::BlockFormat;
use ebb_files::block::HEADER_BYTES;
pub(crate) use ebb_files::block::checksum_of;
use ebb_protocol::guard::Guard;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::membership::{Membership, NodeId};

pub(crate) const BLOCK: BlockFormat = BlockFormat { tag: *b"EbbQ", seed: 0 };
/// Version 2 added [`Record::has_lost_writes`], and version 3 trailers and [`HighWaterMark::is_in_doubt`].
const VERSION: u8 = 3;
const TRAILER_BODY: &[u8] = &[VERSION];

/// Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// Everything that others may be counting on this node to remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Promises {
    pub node: NodeId,
    pub lineage: u64,
    pub term: u64,
    pub vote: NodeId,
    pub last: LogPosition,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub at: LogPosition,
    pub membership: Membership,
    /// The encoded machine. Empty before the first snapshot arrives.
    pub state: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredEntry {
    pub at: LogPosition,
    pub changes_membership: bool,
    pub data: Bytes,
}

/// One atomic step. Its entries replace any that the log has at or after their first index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The checksum of the record before, which a checkpoint leaves in the file that it replaced.
    pub follows: u64,
    pub promises: Promises,
    pub commit: u64,
    /// In a file's first record, and only there.
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<StoredEntry>,
    /// The node found writes missing, and hasn't caught up since. It must still know that after a restart.
    pub has_lost_writes: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct HighWaterMark {
    /// Of the last record synced.
    pub checksum: u64,
    /// The node's log wasn't confirmed then. Such a high-water mark exposes an older log, but vouches for none.
    pub is_in_doubt: bool,
}

impl HighWaterMark {
    /// The flag is there only if it is set.
    pub fn encode(self) -> Vec<u8> {
        if self.is_in_doubt { encode_block(&(self.checksum, true)) } else { encode_block(&self.checksum) }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, is_in_doubt) = decode(&[BLOCK.body(bytes)?, &[0]].concat()).ok()?;
        Some(Self { checksum, is_in_doubt })
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    #[error("the Raft log has format {0}, and this build reads {VERSION}; run the build that wrote it")]
    Version(u8),
    #[error("the Raft log passes its checksums but makes no sense; run the build that wrote it")]
    Senseless,
    #[error("the Raft log belongs to member {0}; give this member its own volume")]
    Foreign(ebb_protocol::MemberId),
}

pub(crate) fn encode_block(value: &impl Serialize) -> Vec<u8> {
    BLOCK.encode(&(VERSION, value))
}

pub(crate) fn trailer() -> Vec<u8> {
    encode_block(&())
}

/// Whether a block shows that all before it was synced. Logs of earlier versions have no trailers, so any record must do.
fn follows_a_sync(body: &[u8]) -> bool {
    body == TRAILER_BODY || body.first() != Some(&VERSION)
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, LogError> {
    match body {
        [2 | VERSION, value @ ..] => postcard::from_bytes(value).map_err(|_| LogError::Senseless),
        // A zero byte reads as the flag that a record lacked then.
        [1, value @ ..] => postcard::from_bytes(&[value, &[0]].concat()).map_err(|_| LogError::Senseless),
        [other, ..] => Err(LogError::Version(*other)),
        [] => Err(LogError::Senseless),
    }
}

/// How far a node can rely on what it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Integrity {
    /// The log matches the high-water mark, or there is no log and so a new node.
    Whole,
    /// No high-water mark vouches for the log.
    Unconfirmed,
    /// The log falls short of the high-water mark or is damaged, or was found so at an earlier start.
    Lost,
}

/// What a node starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The whole log, folded into one record.
    pub(crate) state: Option<Record>,
    /// What the next record follows. It is the high-water mark, which stays until the next sync, unless the log falls
    /// short of that.
    pub(crate) last_checksum: u64,
    pub integrity: Integrity,
    /// The file itself shows the loss, so it is worth keeping for a person to look at.
    pub is_damaged: bool,
    pub intact_bytes: usize,
    /// The records after the one that the high-water mark names. Their sync may have failed, so the host writes them again
    /// and syncs them before the coordinator starts. If this is `None`, the host leaves the file alone, and
    /// the node's first write replaces it.
    pub unproved: Option<Range<usize>>,
    /// Set by the host if the log is a copy or came from another machine, so that its node may still be voting.
    /// The log then serves a new node, which has no vote until a leader swaps it in. The first write records that.
    pub is_copy: bool,
}

impl Recovered {
    /// Pass an empty slice for a file that is missing.
    pub fn read(log: &[u8], high_water: &[u8]) -> Result<Self, LogError> {
        let high_water = HighWaterMark::decode(high_water);
        let (high_water, is_in_doubt) =
            (high_water.map(|it| it.checksum), high_water.is_some_and(|it| it.is_in_doubt));
        let (mut state, mut intact_bytes, mut last_checksum, mut meets_high_water) = (None, 0, 0, false);
        let mut proved_bytes = None;
        while let Some(body) = BLOCK.body(&log[intact_bytes..]) {
            if body == TRAILER_BODY {
                intact_bytes += HEADER_BYTES + body.len();
                continue;
            }
            let record: Record = decode(body)?;
            last_checksum = checksum_of(&log[intact_bytes..]);
            // The log may be ahead of the high-water mark: nothing is answered between a sync and its mark.
            meets_high_water |= high_water == Some(last_checksum) || high_water == Some(record.follows);
            state = Some(fold(state, record).ok_or(LogError::Senseless)?);
            intact_bytes += HEADER_BYTES + body.len();
            if high_water == Some(last_checksum) || !Guard::RewriteCoordinatorLog.holds() {
                proved_bytes = Some(intact_bytes);
            }
        }
        let is_torn = log[intact_bytes..].iter().any(|byte| *byte != 0);
        let was_synced = || {
            is_torn && (intact_bytes..log.len()).any(|at| BLOCK.body(&log[at..]).is_some_and(follows_a_sync))
        };
        let is_damaged = match state {
            Some(_) => !meets_high_water && (high_water.is_some() || was_synced()),
            None => !log.is_empty(),
        };
        let integrity = match &state {
            None => Integrity::Whole,
            Some(state) if is_damaged || state.has_lost_writes => Integrity::Lost,
            Some(_) if meets_high_water && !is_in_doubt => Integrity::Whole,
            Some(_) => Integrity::Unconfirmed,
        };
        let unproved = proved_bytes.filter(|_| !is_torn && !is_damaged).map(|proved| proved..intact_bytes);
        let last_checksum =
            high_water.filter(|_| meets_high_water || state.is_none()).unwrap_or(last_checksum);
        Ok(Self { state, last_checksum, integrity, is_damaged, intact_bytes, unproved, is_copy: false })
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
ebb_pins::pin! {
    postcard: Record, crate::message::PeerMessage;
    "a mark": HighWaterMark { checksum: 1, is_in_doubt: true }.encode();
    "a trailer": trailer();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_and_a_high_water_mark_of_version_1_are_read() {
        let checkpoint = Some(Checkpoint { membership: Membership::sole(1), ..Checkpoint::default() });
        let log =
            BLOCK.encode(&(1u8, 0u64, Promises::default(), 0u64, &checkpoint, Vec::<StoredEntry>::new()));
        let found = Recovered::read(&log, &BLOCK.encode(&(1u8, checksum_of(&log)))).unwrap();
        assert_eq!(
            (found.state, found.integrity),
            (Some(Record { checkpoint, ..Record::default() }), Integrity::Whole)
        );
    }

    #[test]
    fn a_membership_that_raft_would_panic_on_is_refused() {
        let read = |learner| {
            let membership = Membership { learners: [learner].into(), ..Membership::sole(1) };
            let checkpoint = Some(Checkpoint { membership, ..Checkpoint::default() });
            Recovered::read(&encode_block(&Record { checkpoint, ..Record::default() }), &[]).map(drop)
        };
        assert_eq!([2, 1, 0].map(read), [Ok(()), Err(LogError::Senseless), Err(LogError::Senseless)]);
    }
}
