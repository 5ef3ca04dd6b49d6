//! What frames hold.

use std::io;

use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{Checksum, Position};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::ReplicaState;
use ebb_protocol::{DiskId, EpochNumber, ShardId};
use serde::{Deserialize, Serialize};

use crate::disk::block::invalid;
use crate::disk::shadow::Shadow;
use crate::disk::split::Clip;
use crate::disk::table::TableMeta;
use crate::disk::tree::RunMeta;

/// All that is known about a replica, apart from the contents of its recent entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest<Run = RunMeta, Sum = Checksum, Clock = Option<ClockRecord>> {
    /// Here `log_only` means that the tree is missing or damaged, never that it is catching up.
    #[serde(with = "StoredState")]
    pub state: ReplicaState,
    /// The last entry that `runs` cover.
    pub flushed: u64,
    /// The log's, at that entry.
    pub checksum: Sum,
    pub clock: Clock,
    /// Newest first.
    pub runs: Vec<Run>,
    /// Committed entries that have left the log, oldest first.
    pub spills: Vec<TableMeta>,
}

impl Default for Manifest {
    fn default() -> Self {
        Self {
            state: ReplicaState::default(),
            flushed: 0,
            checksum: Checksum::default(),
            clock: None,
            runs: Vec::new(),
            spills: Vec::new(),
        }
    }
}

/// As the first release wrote it, whose shards never split.
type ManifestV1 = Manifest<(Vec<TableMeta>, Shadow), (), ()>;
/// From before a run recorded its last entry.
type ManifestV2 = Manifest<(Vec<TableMeta>, Shadow, Option<Clip>), (), ()>;
/// From before logs had checksums, and keys deadlines.
type ManifestV3 = Manifest<(Vec<TableMeta>, Shadow, Option<Clip>, Option<u64>), (), ()>;

fn upgrade_v1(Manifest { state, flushed, checksum, clock, runs, spills }: ManifestV1) -> Manifest {
    let runs = runs.into_iter().map(|(tables, shadow)| (tables, shadow, None)).collect();
    upgrade_v2(Manifest { state, flushed, checksum, clock, runs, spills })
}

fn upgrade_v2(Manifest { state, flushed, checksum, clock, runs, spills }: ManifestV2) -> Manifest {
    let mut newest = Some(flushed);
    let run = |(tables, shadow, clip)| (tables, shadow, clip, newest.take());
    upgrade_v3(Manifest {
        state,
        flushed,
        checksum,
        clock,
        runs: runs.into_iter().map(run).collect(),
        spills,
    })
}

fn upgrade_v3(Manifest { state, flushed, runs, spills, .. }: ManifestV3) -> Manifest {
    let run = |(tables, shadow, clip, last_entry)| RunMeta { tables, shadow, clip, last_entry };
    Manifest { state, flushed, runs: runs.into_iter().map(run).collect(), spills, ..Manifest::default() }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReplicaState")]
struct StoredState {
    log: ebb_protocol::log::LogShape,
    committed: u64,
    log_only: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    /// With an encoded entry.
    Append(ShardId, #[serde(serialize_with = "in_one_piece")] &'a [u8]),
    /// The contents of an entry again, so that an older segment can go.
    Repeat(ShardId, #[serde(serialize_with = "in_one_piece")] &'a [u8]),
    Commit(ShardId, u64),
    /// [`decode`] gives the numbered ones in their present forms.
    ManifestV1(ShardId, ManifestV1),
    CheckpointV1(DiskId, Vec<(ShardId, ManifestV1)>),
    ManifestV2(ShardId, ManifestV2),
    CheckpointV2(DiskId, Sharding, Vec<(ShardId, ManifestV2)>),
    /// The manifests of the shards that it changes follow in the same frame. It is repeated before each later frame's local records.
    Split(Sharding),
    ManifestV3(ShardId, ManifestV3),
    CheckpointV3(DiskId, Sharding, Vec<(ShardId, ManifestV3)>),
    /// Comes before an `Append` that changes its log's epoch, or replaces entries.
    Follows {
        shard: ShardId,
        previous: Position,
        position: Position,
    },
    /// The new half's entries up to this epoch are parts of its parent's. Their later epochs may have the same numbers.
    Fork {
        half: ShardId,
        parent: ShardId,
        last_shared: EpochNumber,
    },
    Manifest(ShardId, Manifest),
    /// Ends the first frame of every segment, and stands for all the records before it.
    Checkpoint(DiskId, Sharding, Vec<(ShardId, Manifest)>),
}

pub fn unreadable(error: postcard::Error) -> io::Error {
    invalid(format!(
        "the log has a sound record that this build can't read ({error}). Was it written by a later one?"
    ))
}

fn in_one_piece<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Record<'a> {
    /// Whether no peer could supply it.
    pub fn is_local(&self) -> bool {
        !matches!(self, Self::Append(..) | Self::Repeat(..) | Self::Commit(..))
    }

    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("memory takes any record");
    }

    /// Encodes all but the entry that ends an `Append` or a `Repeat`.
    pub fn encode_head(
        of: fn(ShardId, &'a [u8]) -> Self,
        shard: ShardId,
        entry_bytes: usize,
        buffer: &mut Vec<u8>,
    ) {
        of(shard, &[]).encode(buffer);
        buffer.pop();
        postcard::to_io(&entry_bytes, buffer).expect("memory takes any length");
    }
}

/// Ends after the first error.
pub fn decode(mut bytes: &[u8]) -> impl Iterator<Item = postcard::Result<Record<'_>>> {
    std::iter::from_fn(move || {
        let unread = std::mem::take(&mut bytes);
        (!unread.is_empty()).then(|| {
            let (record, rest) = postcard::take_from_bytes(unread)?;
            bytes = rest;
            Ok(match record {
                Record::ManifestV1(shard, manifest) => Record::Manifest(shard, upgrade_v1(manifest)),
                Record::CheckpointV1(disk, all) => {
                    let all = all.into_iter().map(|(shard, manifest)| (shard, upgrade_v1(manifest)));
                    Record::Checkpoint(disk, Sharding::default(), all.collect())
                }
                Record::ManifestV2(shard, manifest) => Record::Manifest(shard, upgrade_v2(manifest)),
                Record::CheckpointV2(disk, sharding, all) => {
                    let all = all.into_iter().map(|(shard, manifest)| (shard, upgrade_v2(manifest)));
                    Record::Checkpoint(disk, sharding, all.collect())
                }
                Record::ManifestV3(shard, manifest) => Record::Manifest(shard, upgrade_v3(manifest)),
                Record::CheckpointV3(disk, sharding, all) => {
                    let all = all.into_iter().map(|(shard, manifest)| (shard, upgrade_v3(manifest)));
                    Record::Checkpoint(disk, sharding, all.collect())
                }
                record => record,
            })
        })
    })
}

#[cfg(test)]
ebb_pins::pin! { postcard: Record; }

#[cfg(test)]
mod tests {
    use ebb_files::log::{Scan, file_of};
    use ebb_protocol::log::{Effect, Entry};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::disk::entry::Arena;
    use crate::disk::log::frame::salt;

    fn entries() -> impl Strategy<Value = Vec<Entry>> {
        let bytes = || vec(any::<u8>(), 0..40).prop_map(bytes::Bytes::from);
        let effect = (bytes(), proptest::option::of(bytes()))
            .prop_map(|(key, value)| Effect { key, value: value.map(Into::into) });
        let entry = (any::<(u64, u64, Option<u64>)>(), vec(effect, 0..4));
        let entry = entry.prop_map(|((epoch, index, proof_nonce), effects)| {
            Entry::new(Position { epoch, index }, &effects, proof_nonce)
        });
        vec(entry, 0..4)
    }

    fn encode(entries: &[Entry]) -> Vec<u8> {
        let mut bytes = Vec::new();
        entries.iter().for_each(|entry| Record::Append(ShardId(1), entry.encoded()).encode(&mut bytes));
        bytes
    }

    proptest! {
        #[test]
        fn entries_are_read_as_they_were_written(entries in entries()) {
            let bytes = encode(&entries);
            let read = decode(&bytes).map(|record| match record {
                Ok(Record::Append(ShardId(1), encoded)) => Arena::default().copy(encoded).entry(),
                other => panic!("{other:?}"),
            });
            prop_assert_eq!(read.collect::<Vec<_>>(), entries);
        }

        #[test]
        fn altered_records_end_in_an_error_and_never_in_a_panic(
            entries in entries(),
            junk in vec(any::<u8>(), 1..60),
            changes in vec(any::<(usize, u8)>(), 0..4),
        ) {
            let mut bytes = [encode(&entries), junk].concat();
            let length = bytes.len();
            changes.into_iter().for_each(|(offset, byte)| bytes[offset % length] = byte);
            let records: Vec<_> = decode(&bytes).collect();
            prop_assert!(records.iter().rev().skip(1).all(Result::is_ok) && records.len() <= length);
        }

        #[test]
        fn a_frame_counts_only_in_its_own_segment_of_its_own_disk(entries in entries()) {
            let bytes = file_of(salt(DiskId(1), 1), 1, &[b"preface", &encode(&entries)]);
            let count = |(disk, segment)| Scan::of(salt(DiskId(disk), segment), &bytes).frames.len();
            prop_assert_eq!([(1, 1), (1, 2), (2, 1)].map(count), [1, 0, 0]);
        }
    }
}
