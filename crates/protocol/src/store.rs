//! What replication needs from a disk.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::comparison::{Digest, Marker};
use crate::copy::{CopyProgress, FilesWanted};
use crate::expiry::ClockRecord;
use crate::fragments::Fragments;
use crate::log::{Checksum, Entry, LogShape, Position};
use crate::read_back::Exclusion;
use crate::sharding::Sharding;
use crate::value::{Header, Metadata, Part, Span, Value};
use crate::{BootId, DiskId, ShardId, Time};

pub const HELD_LOG_BYTES: u64 = 64 << 20;

/// How much log a full replica keeps for others to catch up from, where `least` is usually [`HELD_LOG_BYTES`].
pub fn held_log_room(least: u64, tree_bytes: u64) -> u64 {
    least.max(tree_bytes / 2)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Stored bytes failed a checksum or couldn't be read.
    #[error("shard {shard} is damaged on this disk: {cause}")]
    Damaged { shard: ShardId, cause: String },
    /// Call again once the [`Store::take_pending_reads`] are done.
    #[error("the read would wait for the disk")]
    Pending,
}

/// A read that another thread makes. The store finds its result for as long as it is held, and dropping it calls it off.
pub type PendingRead = Arc<dyn BackgroundRead>;

/// The memory that one request's reads may take together. A clone is the same quota.
#[derive(Clone, Default)]
pub struct ReadQuota(Arc<AtomicUsize>);

impl ReadQuota {
    /// More than any reply's values.
    pub const BYTES: usize = 80 << 20;
    /// About what a read takes beside its result.
    const OVERHEAD_BYTES: usize = 256;

    /// Returns whether a result of this size may be kept.
    pub fn take(&self, bytes: usize) -> bool {
        self.0.fetch_add(bytes + Self::OVERHEAD_BYTES, Ordering::Relaxed);
        !self.is_spent()
    }

    pub fn is_spent(&self) -> bool {
        self.0.load(Ordering::Relaxed) > Self::BYTES
    }
}

pub trait BackgroundRead: Send + Sync {
    /// Starts the read. The reads whose callers have waited longest go first.
    fn start(self: Arc<Self>, waiting_since: Time);
    /// The same, but once the quota is spent the read may never be made, or end without a result.
    fn start_within(self: Arc<Self>, waiting_since: Time, _quota: &ReadQuota) {
        self.start(waiting_since);
    }
    /// Its caller holds other results, which it can't use without this one.
    fn hurry(&self) {}
    /// The bytes of the values in its result.
    fn held_bytes(&self) -> usize {
        0
    }
    fn is_queued(&self) -> bool;
    fn is_done(&self) -> bool;
}

/// A member's copy of one shard. The default, an empty tree and an empty log that meet at position 0,
/// is what a member has of every shard that it knows nothing about.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaState {
    pub log: LogShape,
    /// The highest index known to be committed, never below the log's base. After a restart it may be
    /// lower than it was, but never below what the tree holds. A full replica's tree holds exactly this.
    pub committed: u64,
    /// There is no tree that meets the log: the replica is a stand-in, or is still applying its log to a copy.
    pub log_only: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaUsage {
    /// The tree, in files and memory: about what a copy of it would send.
    pub bytes: u64,
    pub backlog_bytes: u64,
    /// The number of keys is an estimate, as is the number of them that have deadlines.
    pub keys: u64,
    pub expiring_keys: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyPage {
    pub keys: Vec<Bytes>,
    /// The headers that aren't the default one, each with its key's place in `keys`. Their deadlines may have passed.
    pub headers: Vec<(usize, Header)>,
    /// The rank to go on from, or `None` at the end of the shard.
    pub next_rank: Option<u64>,
}

impl KeyPage {
    pub fn of(rows: impl IntoIterator<Item = (Bytes, Header)>, next_rank: Option<u64>) -> Self {
        let mut page = Self { next_rank, ..Self::default() };
        rows.into_iter().for_each(|(key, header)| page.push(key, header));
        page
    }

    pub fn push(&mut self, key: Bytes, header: Header) {
        self.headers.extend((header != Header::default()).then_some((self.keys.len(), header)));
        self.keys.push(key);
    }

    pub fn into_rows(self) -> impl Iterator<Item = (Bytes, Header)> {
        let mut headers = self.headers.into_iter().peekable();
        self.keys
            .into_iter()
            .enumerate()
            .map(move |(place, key)| (key, headers.next_if(|(of, _)| *of == place).unwrap_or_default().1))
    }
}

/// A rank and a key, which give a row its place in a tree.
pub type Place = (u64, Bytes);

/// The first rank that has nothing before this place.
pub fn end_rank((rank, key): &Place) -> u64 {
    rank + u64::from(!key.is_empty())
}

/// Ranges in order, which neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranks(Vec<Range<u64>>);

impl FromIterator<Range<u64>> for Ranks {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        Self(ranges)
    }
}

impl Ranks {
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn cover(&self, ranks: &Range<u64>) -> bool {
        self.0.iter().any(|own| own.start <= ranks.start && ranks.end <= own.end)
    }

    pub fn shared_with(&self, other: &Self) -> Self {
        let overlaps = |own: &Range<u64>| {
            let (start, end) = (own.start, own.end);
            other.0.iter().map(move |theirs| start.max(theirs.start)..end.min(theirs.end))
        };
        self.0.iter().flat_map(overlaps).collect()
    }
}

/// Every live row of a tree, deduplication records too, from one place up to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowPage {
    /// The last entry in the tree.
    pub index: u64,
    pub from: Place,
    pub rows: Vec<(Place, Value)>,
    /// `None` at the end of the shard.
    pub next: Option<Place>,
}

/// The last write of each key that the entries `after + 1..=through` wrote, from one place up to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layer {
    pub after: u64,
    pub through: u64,
    pub page: RowPage,
    /// Some may be missing if `after` is 0, and some may lie outside the page.
    pub deleted: Vec<Place>,
}

/// How far [`Store::salvage`] has got.
pub enum SalvageProgress<Copy> {
    Writing,
    /// The salvage waits for [`Store::fill_hole`].
    Needs(Place),
    Ready(Copy),
    /// The disk has no room for it, or fails.
    Impossible,
}

/// Who asks [`Store::has_room`]. Each is given more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taker {
    Primary,
    Follower,
    /// It has waited long enough, and takes what fits at all.
    OverdueFollower,
}

/// A write of this size needs no more room than the log keeps for deletions.
pub const SMALL_WRITE_BYTES: usize = 4 << 10;

/// Counts a process's syncs, from 1.
pub type SyncId = u64;

/// All of a member's replicas. No call waits for the disk: a read that would fails with [`ReadError::Pending`].
/// Every change is visible at once,
/// and durable when [`Store::synced`] reaches the [`Store::pending_sync`] read after it. A crash keeps
/// some prefix of the changes that weren't durable yet. What a store recovers is durable before it is used.
pub trait Store {
    /// A shard's files, received whole, checked and synced, but not in use yet.
    type Copy;

    /// Shards whose state is not the default.
    fn shards(&self) -> Vec<ShardId>;
    fn state(&self, shard: ShardId) -> &ReplicaState;
    fn usage(&self, shard: ShardId) -> ReplicaUsage;

    /// How far the replicas have been split. The default until the first [`Self::split`].
    fn sharding(&self) -> Sharding;
    /// Goes on to a sharding with more shards, atomically. Each new shard starts with the state, the log and the rows
    /// of the one that had its slots, and with its log held. From then on each has only the rows of its own slots.
    /// Unlike other calls, one that makes up for many missed splits may wait for the disk.
    fn split(&mut self, sharding: Sharding);

    /// Whether values of this size would leave the disk the room that it needs to free itself. If not, the store frees what
    /// it can, and asks for [`Self::maintain`] meanwhile. Deletions need not ask.
    fn has_room(&self, shard: ShardId, bytes: usize, taker: Taker) -> bool;
    /// Adds consecutive entries, in place of any at or after the first one's index, which is above
    /// `committed` and at most one past the log's end.
    fn append(&mut self, shard: ShardId, entries: &[Entry]);
    /// Entries from `from`, which is above the log's base: at least one, if there is one, and more up
    /// to about `max_bytes`. Recent entries come from memory.
    fn entries(&mut self, shard: ShardId, from: u64, max_bytes: usize) -> Result<Vec<Entry>, ReadError>;
    /// The log's checksum at an index that it has, if that is known without an entry. It is at a full replica's commit
    /// point, and at the base of a log that has no entries.
    fn kept_checksum(&self, shard: ShardId, index: u64) -> Checksum;
    /// Raises `committed`, to the log's end at most, and applies the entries to a full replica's tree.
    /// They may not be durable here yet, so a tree's files must never get ahead of the synced log.
    fn commit(&mut self, shard: ShardId, index: u64);
    /// Makes a shard in the default state a stand-in, whose log begins after `base`.
    fn start_log(&mut self, shard: ShardId, base: Position);
    /// While held, a full replica keeps entries that its files already cover, for a replica that is
    /// absent or being copied. Every shard starts out held. A log-only replica keeps its
    /// whole log regardless. A log's base moves only inside `commit`, `install`, `discard` and `maintain`.
    fn hold_log(&mut self, shard: ShardId, hold: bool);
    /// While capped, a held log keeps no more than [`held_log_room`]. Every shard starts out with no cap.
    fn cap_log(&mut self, shard: ShardId, cap: bool);
    /// With `Some`, each log keeps its entries after that index as if it were held, and one that isn't listed keeps all.
    fn keep_for_backup(&mut self, _backed_up: Option<BTreeMap<ShardId, u64>>) {}
    /// The last entry that no backup needs.
    fn backed_up(&self, _shard: ShardId) -> u64 {
        u64::MAX
    }

    /// Says that the replica is kept only in case it is needed again, so its files needn't be cached.
    fn let_cool(&mut self, _shard: ShardId) {}

    /// The last committed record of a full replica's clock, or a later one. A copy and both halves of a split have it too.
    fn clock(&self, shard: ShardId) -> Option<&ClockRecord>;
    /// About when the next keys expire after that record. Those that have expired by it may be dropped at any time.
    fn next_deadline(&self, shard: ShardId) -> Option<u64>;
    /// What the calls since the last one of this need from the disk. The store asks to be woken as each is done.
    fn take_pending_reads(&mut self) -> Vec<PendingRead>;
    /// Whether reads wait for the disk themselves, as they do at first. Returns the setting before.
    fn set_blocking(&mut self, _blocks: bool) -> bool {
        true
    }

    /// While set, every lookup of a key in a file is left to other threads, even if the caches have it.
    fn set_offloading(&mut self, _offloads: bool) {}

    /// Committed values of a full replica.
    fn value(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Value>, ReadError>;
    /// Like [`Self::value`], without the header.
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.value(shard, key)?.map(|value| value.bytes))
    }
    /// Like [`Self::value`], without the bytes, which a pending read so needn't hold.
    fn metadata(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        Ok(self.value(shard, key)?.as_ref().map(Value::metadata))
    }
    /// Like [`Self::value`], with only some of the bytes.
    fn part(&mut self, shard: ShardId, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        Ok(self.value(shard, key)?.map(|value| value.part(span)))
    }
    /// Reads a row of dedup records, which no key can name, and which scans and counts of keys leave out.
    fn dedup_record(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError>;
    /// About `limit` live keys at or after a [`crate::slots::rank_of`], never splitting one rank.
    fn scan(&mut self, shard: ShardId, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError>;

    /// A hash of a full replica's rows as they are when the marker is committed. The first call must come before that.
    fn digest(&mut self, shard: ShardId, marker: Marker) -> Digest;

    /// Whether some of a full replica's tree failed a read or a checksum, and hasn't passed since. No call hides a
    /// hole: one that needs what was there fails, and all others work as ever. A restart, a split and a copy keep it.
    fn has_holes(&self, shard: ShardId) -> bool;
    /// Whether, at the last check, the disk gave nothing at all of a file with a hole. That shows no damage: the bytes may
    /// all be there.
    fn is_unreadable(&self, shard: ShardId) -> bool;
    /// The last entry in a part of the log that failed in the same way, or 0.
    fn last_unreadable_entry(&self, shard: ShardId) -> u64;
    /// A full replica's rows up to about `max_bytes`, or up to its next hole. It fails if `from` is in one.
    fn rows(&mut self, shard: ShardId, from: &Place, max_bytes: usize) -> Result<RowPage, ReadError>;
    /// The same for a caller that needs no row from the rank `end` on. The page may end there as if the shard did.
    fn rows_before(
        &mut self,
        shard: ShardId,
        from: &Place,
        _end: u64,
        max_bytes: usize,
    ) -> Result<RowPage, ReadError> {
        self.rows(shard, from, max_bytes)
    }
    /// Starts or goes on mending a tree that has holes. Returns from where it needs another replica's rows, if it does.
    fn mend(&mut self, shard: ShardId) -> Option<Place>;
    /// Takes such rows, unless they are newer than the commit point. Rows that are older than the tree's files count
    /// as a layer.
    fn fill_hole(&mut self, shard: ShardId, page: RowPage);
    /// What a tree that has no [`Self::rows`] at `from` can still read there, above and below its bad files.
    fn layers(&mut self, _shard: ShardId, _from: &Place, _max_bytes: usize) -> Result<Vec<Layer>, ReadError> {
        Ok(Vec::new())
    }
    /// Whether an earlier release wrote some of its files, whose layers can't say which entries they have.
    fn has_undated_runs(&self, _shard: ShardId) -> bool {
        false
    }
    /// Keeps another replica's layer, and fills the hole once the layers leave out no entry.
    fn add_layer(&mut self, _shard: ShardId, _layer: Layer) {}
    /// The ranks at which [`Self::rows`] fails, as far as that has lasted for a few seconds. They may overlap.
    fn holes(&self, shard: ShardId) -> Vec<Range<u64>>;
    /// The rows that [`Self::get`] can read, from a place in a hole up to that hole's end at most.
    fn rows_in_hole(
        &mut self,
        shard: ShardId,
        from: &Place,
        max_bytes: usize,
    ) -> Result<Option<RowPage>, ReadError>;
    /// Starts or goes on with a mend of the whole committed tree that leaves the replica as it is. The result is a copy
    /// at `position`. A commit starts it again, and [`Self::mend`] calls it off.
    fn salvage(&mut self, shard: ShardId, position: Position) -> SalvageProgress<Self::Copy>;

    /// While held, the files that a replica has now, or later offers in a copy, aren't compacted away.
    fn hold_files(&mut self, shard: ShardId, hold: bool);
    /// Whether a copy made now would have few enough rows from memory. If not, a flush is on its way.
    fn flush_for_copy(&mut self, wanted: FilesWanted) -> bool;
    /// Whether a flush of the shard is running, rather than waiting for room or for another try.
    fn is_flushing(&self, _shard: ShardId) -> bool {
        false
    }

    /// Shards for which files of an unfinished copy are kept. They outlive the process, and an install too.
    fn partial_copies(&self) -> Vec<ShardId>;
    fn copy_progress(&self, shard: ShardId) -> CopyProgress;
    fn drop_partial_copy(&mut self, shard: ShardId);
    /// Received in copies since this start.
    fn copied_bytes(&self) -> u64;
    /// The last entry that a copy's files cover.
    fn copy_position(copy: &Self::Copy) -> Position;
    fn copy_checksum(copy: &Self::Copy) -> Checksum;
    fn copy_has_holes(copy: &Self::Copy) -> bool;
    /// Replaces the tree, atomically, and makes the replica full. If the log contains the copy's
    /// position, the entries after it stay, and the committed ones among them are applied (a long
    /// backlog in slices, by `maintain`, with the replica log-only until it is done). Otherwise the log
    /// starts again after that position.
    fn install(&mut self, shard: ShardId, copy: Self::Copy);
    /// Durably keeps the replica as it is now, out of use, for a person. This waits for the disk, and says if it worked.
    fn set_aside(&mut self, shard: ShardId) -> bool;
    /// Returns the shard to the default state and frees its space.
    fn discard(&mut self, shard: ShardId);
    /// Whether a full replica's files and the log are really in the volume, and not merely open, and have been read
    /// back from it since the exclusion. Reading goes on in the background, so a first call may fail where a later one passes.
    fn is_on_disk(&mut self, shard: ShardId, since: Exclusion) -> bool;
    /// Whether the disk is known to hold all that `boot` ever synced: it is this boot, or each start since
    /// then found the disk matching its high-water mark.
    fn is_unbroken_since(&self, boot: BootId) -> bool;
    /// A start that finds synced changes missing, because the log is damaged before its end or is behind its
    /// high-water mark, keeps what is sound and durably takes a new id.
    fn disk_id(&self) -> DiskId;
    /// The entries that such a start found past the damage. They outlive the process, and follow no split.
    fn fragments(&self) -> &Fragments;
    /// Drops the shard's fragments. A restart may bring them back.
    fn forget_fragments(&mut self, shard: ShardId);

    /// The sync that covers every change so far. It equals `synced` if there is nothing to wait for.
    fn pending_sync(&self) -> SyncId;
    fn synced(&self) -> SyncId;
    /// Called at the end of each batch of work, and whenever the store asks to be woken: takes in finished
    /// background work and starts the next sync. Returns the shards in which any call or a scrub has found damage,
    /// or whose damage has gone, or whose mend needs rows. A store short of memory or space delays its syncs.
    fn maintain(&mut self) -> Vec<ShardId>;
}
