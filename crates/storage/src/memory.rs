//! A deterministic [`Store`] in memory. Its owner decides when syncs finish, when logs are trimmed, and
//! what a crash keeps.

mod copies;
mod holes;
mod misses;
mod read_back;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::copy::{CopyProgress, FilesWanted};
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::fragments::Fragments;
use ebb_protocol::log::{Checksum, Entry, Position, dedup_rank};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{
    KeyPage, PendingRead, Place, ReadError, ReplicaState, ReplicaUsage, RowPage, SalvageProgress, Store,
    SyncId, Taker,
};
use ebb_protocol::value::Value;
use ebb_protocol::{BootId, DiskId, ShardId};

use self::copies::FilesName;
pub use self::copies::MemoryCopy;
use self::holes::Holes;
use self::misses::Misses;
use self::read_back::ReadBack;
use crate::high_water::{Found, HighWaterMark, Reach};
use crate::memtable::{self, Memtable};
use crate::row;
use crate::rules;

#[derive(Clone, Debug)]
enum Change {
    Append(Vec<Entry>),
    Commit(u64),
    StartLog(Position),
    Trim(u64),
    Install(MemoryCopy),
    Pad(u64),
    Compaction,
    Suspect(bool),
    Fill(RowPage),
    Discard,
    /// Of every shard.
    Split(Sharding),
}

#[derive(Clone, Debug, Default)]
struct Replica {
    state: ReplicaState,
    /// Those after the log's base.
    entries: VecDeque<Entry>,
    base_checksum: Checksum,
    tree: Memtable,
    clock: Option<ClockRecord>,
    holes: Holes,
    /// A read has failed, and no check has passed since.
    is_suspect: bool,
    padding_bytes: u64,
    compactions: u64,
}

impl Replica {
    fn change(&mut self, change: &Change) {
        match change {
            Change::Append(entries) => {
                for entry in entries {
                    rules::append(&mut self.state, entry.position);
                    self.entries.truncate(self.offset(entry.position.index - 1));
                    self.entries.push_back(entry.clone());
                }
            }
            Change::Commit(index) => {
                let applied = self.state.committed;
                rules::commit(&mut self.state, *index);
                self.apply_after(applied);
            }
            Change::StartLog(base) => rules::start_log(&mut self.state, *base),
            Change::Trim(index) => {
                self.base_checksum = self.checksum(*index);
                self.entries.drain(..self.offset(*index));
                self.state.log.trim_up_to(*index);
            }
            Change::Install(copy) => {
                if !rules::install(&mut self.state, copy.position) {
                    self.entries.clear();
                    self.base_checksum = copy.checksum;
                }
                (self.tree, self.padding_bytes) = (copy.tree.clone(), copy.padding_bytes);
                self.clock.clone_from(&copy.clock);
                (self.holes, self.is_suspect) = (copy.holes.clone(), !copy.holes.is_empty());
                self.apply_after(copy.position.index);
            }
            Change::Pad(bytes) => self.padding_bytes = *bytes,
            Change::Compaction => {
                let (millis, rows) = (self.millis(), std::mem::take(&mut self.tree));
                self.tree.insert(rows.rows().iter().map(|row| row.clone().at(millis)));
                self.compactions += 1;
            }
            Change::Suspect(is_suspect) => self.is_suspect = *is_suspect,
            Change::Fill(page) => self.fill(page),
            Change::Discard => *self = Self::default(),
            Change::Split(_) => unreachable!("a split changes the whole disk"),
        }
    }

    fn apply_after(&mut self, index: u64) {
        if !self.state.log_only {
            let committed = self.offset(index)..self.offset(self.state.committed);
            self.entries
                .range(committed)
                .for_each(|entry| self.tree.insert(row::rows_of(entry, &mut self.clock)));
        }
    }

    fn checksum(&self, index: u64) -> Checksum {
        self.offset(index).checked_sub(1).map_or(self.base_checksum, |place| self.entries[place].checksum())
    }

    fn millis(&self) -> u64 {
        self.clock.as_ref().map_or(0, ClockRecord::millis)
    }

    /// Where the entry after `index` is.
    fn offset(&self, index: u64) -> usize {
        (index - self.state.log.base.index) as usize
    }
}

/// What outlives a process. A clone is a snapshot of the disk's blocks.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    id: DiskId,
    reach: Reach,
    sharding: Sharding,
    replicas: BTreeMap<ShardId, Replica>,
    partial_copies: BTreeMap<ShardId, (FilesName, CopyProgress)>,
    log_damaged: bool,
    is_copy: bool,
    fragments: Fragments,
    /// After a failed sync, what the device holds. The rest is only in the kernel's cache.
    on_device: Option<Box<MemoryDisk>>,
}

impl MemoryDisk {
    pub fn empty(id: DiskId) -> Self {
        Self {
            id,
            reach: Reach::default(),
            sharding: Sharding::default(),
            replicas: BTreeMap::new(),
            partial_copies: BTreeMap::new(),
            log_damaged: false,
            is_copy: false,
            fragments: Fragments::default(),
            on_device: None,
        }
    }

    pub fn id(&self) -> DiskId {
        self.id
    }

    pub fn state(&self, shard: ShardId) -> &ReplicaState {
        self.replicas.get(&shard).map_or(&rules::UNKNOWN, |replica| &replica.state)
    }

    pub fn sharding(&self) -> Sharding {
        self.sharding
    }

    /// A copy of its files, which its stamp gives away.
    pub fn copy_files(&self) -> Self {
        Self { is_copy: true, on_device: None, ..self.clone() }
    }

    /// The next start finds the log damaged. Done to an old copy, this is a log cut in its middle.
    pub fn damage_log(&mut self) {
        self.log_damaged = true;
    }

    /// Keeps the entries of a `later` copy of this disk as fragments, but for the first that each shard lacks.
    pub fn keep_fragments_of(&mut self, later: &Self) {
        for (&shard, Replica { state, entries, .. }) in &later.replicas {
            let own = self.state(shard).log.clone();
            for entry in entries.iter().filter(|it| it.position > own.last()).skip(1) {
                let previous = state.log.position_at(entry.position.index - 1).expect("a log has no gaps");
                self.fragments.add(shard, previous, entry.clone());
            }
        }
    }

    /// The host loses power. The log ends where a sync failed, unless that part was written again.
    pub fn lose_cache(&mut self) {
        if let Some(on_device) = self.on_device.take() {
            let has_gap = self.reach.syncs > on_device.reach.syncs + 1;
            *self = Self { log_damaged: self.log_damaged || has_gap, ..*on_device };
        }
    }

    fn split(&mut self, sharding: Sharding) {
        let before = sharding.with_count(std::mem::replace(&mut self.sharding, sharding).count());
        let known =
            std::mem::take(&mut self.replicas).into_iter().filter(|(_, it)| it.state != rules::UNKNOWN);
        for (parent, whole) in known {
            for shard in sharding.descendants(parent, before.count()).chain([parent]) {
                let tree = whole.tree.within(&sharding.ranks(shard));
                let (own, all) = (sharding.slots(shard).len() as u64, before.slots(parent).len() as u64);
                let (padding_bytes, compactions) =
                    (whole.padding_bytes * own / all, whole.compactions + u64::from(own < all));
                let holes = whole.holes.within(&sharding.ranks(shard));
                self.replicas
                    .insert(shard, Replica { tree, holes, padding_bytes, compactions, ..whole.clone() });
            }
        }
    }

    fn change(&mut self, shard: ShardId, change: &Change) {
        if let Change::Split(sharding) = change {
            return self.split(*sharding);
        }
        self.replicas.entry(shard).or_default().change(change);
    }
}

#[derive(Clone, Debug)]
pub struct MemoryStore {
    /// Each replica that this process has set aside, by the end of its log.
    pub set_aside: Vec<(ShardId, Position)>,
    /// These are told that the disk has no room.
    pub lacks_room_for: Vec<Taker>,
    durable: MemoryDisk,
    visible: MemoryDisk,
    unsynced: VecDeque<(SyncId, ShardId, Change)>,
    high_water: HighWaterMark,

    released: BTreeSet<ShardId>,
    capped: BTreeSet<ShardId>,
    held_files: BTreeSet<ShardId>,
    /// The trees that salvages are filling.
    salvages: BTreeMap<ShardId, Replica>,
    digests: BTreeMap<ShardId, (Marker, Digest)>,
    copied_bytes: u64,
    fails_reads: bool,
    misses: Misses,
    read_back: ReadBack,
    damage_news: Vec<ShardId>,
    synced: SyncId,
    started: SyncId,
    pending: SyncId,
}

impl MemoryStore {
    /// Starts a process on `disk`. A reboot of the host loses the high-water mark.
    pub fn open(mut disk: MemoryDisk, high_water: Option<HighWaterMark>, boot: BootId) -> Self {
        let damaged = std::mem::take(&mut disk.log_damaged);
        let found =
            Found { disk: disk.id, reach: disk.reach, damaged, is_copy: std::mem::take(&mut disk.is_copy) };
        if HighWaterMark::must_rewrite(high_water.as_ref(), found) {
            disk.on_device = None;
        }
        let mut high_water = HighWaterMark::begin(high_water, found, boot);
        disk.id = high_water.disk;
        disk.reach = Reach { boot, syncs: disk.reach.syncs + 1 };
        high_water.synced = disk.reach;
        Self {
            durable: disk.clone(),
            visible: disk,
            unsynced: VecDeque::new(),
            high_water,
            set_aside: Vec::new(),
            lacks_room_for: Vec::new(),
            released: BTreeSet::new(),
            capped: BTreeSet::new(),
            held_files: BTreeSet::new(),
            salvages: BTreeMap::new(),
            digests: BTreeMap::new(),
            copied_bytes: 0,
            fails_reads: false,
            misses: Misses::default(),
            read_back: ReadBack::default(),
            damage_news: Vec::new(),
            synced: 0,
            started: 0,
            pending: 0,
        }
    }

    /// What a crash now is sure to keep.
    pub fn disk(&self) -> &MemoryDisk {
        &self.durable
    }

    /// What reads see. Damage that comes while a mend isn't synced yet lasts only here.
    pub fn visible(&self) -> &MemoryDisk {
        &self.visible
    }

    /// Whether `maintain` has started a sync that hasn't finished.
    pub fn is_syncing(&self) -> bool {
        self.started > self.synced
    }

    /// Finishes the oldest running sync, if there is one.
    pub fn finish_sync(&mut self) -> bool {
        if !self.is_syncing() {
            return false;
        }
        self.synced += 1;
        self.keep(self.unsynced.partition_point(|(sync, ..)| *sync <= self.synced));
        self.durable.reach.syncs += 1;
        self.high_water.synced = self.durable.reach;
        true
    }

    /// Makes every change so far durable, except for commits that no other change has followed.
    pub fn sync_all(&mut self) {
        self.started = self.pending;
        while self.finish_sync() {}
    }

    /// Fails a sync of every change so far, after which the process must stop. The next one reads those changes,
    /// though the device lacks them.
    pub fn fail_sync(&mut self) {
        let on_device = self.durable.on_device.take().unwrap_or_else(|| Box::new(self.durable.clone()));
        self.keep(self.unsynced.len());
        self.durable.reach.syncs += 1;
        self.durable.on_device = Some(on_device);
    }

    pub fn unsynced_changes(&self) -> usize {
        self.unsynced.len()
    }

    /// What a crash leaves if the first `kept` unsynced changes reached the disk.
    pub fn crash(mut self, kept: usize) -> (MemoryDisk, HighWaterMark) {
        self.keep(kept.min(self.unsynced.len()));
        (self.durable, self.high_water)
    }

    /// Trims a full replica's log to its commit point, unless it is held. A real store does this inside
    /// `maintain`, so call it just before that.
    pub fn flush(&mut self, shard: ShardId) {
        if self.released.contains(&shard) {
            self.overflow_log(shard);
        }
    }

    /// As [`Self::flush`], for a long log, which is trimmed even if it is held, unless it has no cap.
    pub fn overflow_log(&mut self, shard: ShardId) {
        if !self.released.contains(&shard) && !self.capped.contains(&shard) {
            return;
        }
        let state = self.state(shard);
        if !state.log_only && state.committed > state.log.base.index {
            self.change(shard, Change::Trim(state.committed));
        }
    }

    fn keep(&mut self, changes: usize) {
        for (_, shard, change) in self.unsynced.drain(..changes) {
            self.durable.change(shard, &change);
        }
    }

    fn change(&mut self, shard: ShardId, change: Change) {
        self.visible.change(shard, &change);
        if matches!(change, Change::Install(_) | Change::Compaction | Change::Suspect(_) | Change::Discard) {
            self.read_back.passes.retain(|other| *other != shard);
        }
        self.salvages.retain(|id, _| *id != shard && !matches!(change, Change::Split(_)));
        if !matches!(change, Change::Commit(_)) {
            self.pending = self.started + 1;
        }
        self.unsynced.push_back((self.started + 1, shard, change));
    }
}

impl Store for MemoryStore {
    type Copy = MemoryCopy;

    fn shards(&self) -> Vec<ShardId> {
        self.visible.replicas.keys().copied().filter(|&shard| *self.state(shard) != rules::UNKNOWN).collect()
    }

    fn state(&self, shard: ShardId) -> &ReplicaState {
        self.visible.state(shard)
    }

    fn usage(&self, shard: ShardId) -> ReplicaUsage {
        self.visible.replicas.get(&shard).map_or_else(ReplicaUsage::default, |replica| ReplicaUsage {
            bytes: replica.tree.bytes + replica.padding_bytes,
            backlog_bytes: replica.entries.iter().map(|entry| entry.size() as u64).sum(),
            keys: replica.tree.live_keys(),
            expiring_keys: replica.tree.deadlines.count_before(u64::MAX),
        })
    }

    fn sharding(&self) -> Sharding {
        self.visible.sharding
    }

    fn split(&mut self, sharding: Sharding) {
        self.change(ShardId::default(), Change::Split(sharding));
    }

    fn has_room(&self, _: ShardId, _: usize, taker: Taker) -> bool {
        !self.lacks_room_for.contains(&taker)
    }

    fn append(&mut self, shard: ShardId, entries: &[Entry]) {
        if !entries.is_empty() {
            self.change(shard, Change::Append(entries.to_vec()));
        }
    }

    fn entries(&mut self, shard: ShardId, from: u64, max_bytes: usize) -> Result<Vec<Entry>, ReadError> {
        assert!(from > self.state(shard).log.base.index, "entries are read above the log's base");
        if from <= self.state(shard).committed {
            self.misses.check_spill((from, max_bytes))?;
        }
        let replica = self.visible.replicas.entry(shard).or_default();
        let entries = replica.entries.iter().skip(replica.offset(from - 1));
        Ok(rules::take_bytes(entries.cloned(), max_bytes, Entry::size))
    }

    fn kept_checksum(&self, shard: ShardId, index: u64) -> Checksum {
        let is_kept = |it: &&Replica| {
            index == it.state.log.base.index || index == it.state.committed && !it.state.log_only
        };
        self.visible
            .replicas
            .get(&shard)
            .filter(is_kept)
            .map(|replica| replica.checksum(index))
            .unwrap_or_default()
    }

    fn digest(&mut self, shard: ShardId, marker: Marker) -> Digest {
        if self.state(shard).committed < marker.index {
            self.digests.insert(shard, (marker, Digest::Missed));
            return Digest::Pending;
        }
        self.digests.get(&shard).filter(|it| it.0 == marker).map_or(Digest::Missed, |it| it.1)
    }

    fn commit(&mut self, shard: ShardId, index: u64) {
        if let Some(&(marker, _)) = self.digests.get(&shard)
            && (self.state(shard).committed + 1..=index).contains(&marker.index)
        {
            self.change(shard, Change::Commit(marker.index));
            let (replica, ranks) = (&self.visible.replicas[&shard], self.sharding().ranks(shard));
            let is_whole =
                !replica.state.log_only && replica.holes.is_empty() && ranks.end == marker.end_rank;
            if is_whole && replica.state.committed == marker.index {
                replica.tree.check();
                let add = |sum, row| crate::digest::add(sum, row, ranks.start, marker);
                self.digests.insert(shard, (marker, Digest::Done(replica.tree.rows().iter().fold(0, add))));
            }
        }
        if index > self.state(shard).committed {
            self.change(shard, Change::Commit(index));
        }
    }

    fn start_log(&mut self, shard: ShardId, base: Position) {
        self.change(shard, Change::StartLog(base));
    }

    fn hold_log(&mut self, shard: ShardId, hold: bool) {
        if hold {
            self.released.remove(&shard);
        } else {
            self.released.insert(shard);
        }
    }

    fn cap_log(&mut self, shard: ShardId, cap: bool) {
        if cap {
            self.capped.insert(shard);
        } else {
            self.capped.remove(&shard);
        }
    }

    fn clock(&self, shard: ShardId) -> Option<&ClockRecord> {
        self.visible.replicas.get(&shard)?.clock.as_ref()
    }

    fn next_deadline(&self, shard: ShardId) -> Option<u64> {
        let replica = self.visible.replicas.get(&shard)?;
        replica.tree.deadlines.next_from(replica.millis())
    }

    fn set_blocking(&mut self, blocks: bool) -> bool {
        std::mem::replace(&mut self.misses.blocks, blocks)
    }

    fn take_pending_reads(&mut self) -> Vec<PendingRead> {
        self.misses.take()
    }

    fn value(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Value>, ReadError> {
        self.misses.check()?;
        self.value_at(shard, rank_of(key), key)
    }

    fn dedup_record(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.misses.check()?;
        let Some(rank) = dedup_rank(key) else { return Ok(None) };
        Ok(self.value_at(shard, rank, key)?.map(|value| value.bytes))
    }

    fn scan(&mut self, shard: ShardId, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError> {
        self.misses.check()?;
        let end = self.sharding().ranks(shard).end;
        self.read(shard, |replica| {
            memtable::page(replica.rows_from(&(from_rank, Bytes::new())), end, limit).ok()
        })
    }

    fn has_holes(&self, shard: ShardId) -> bool {
        self.visible.replicas.get(&shard).is_some_and(|replica| replica.is_suspect)
    }

    fn is_unreadable(&self, shard: ShardId) -> bool {
        self.fails_reads && self.has_holes(shard)
    }

    fn last_unreadable_entry(&self, _: ShardId) -> u64 {
        0
    }

    fn rows(&mut self, shard: ShardId, from: &Place, max_bytes: usize) -> Result<RowPage, ReadError> {
        self.misses.check()?;
        let end = self.sharding().ranks(shard).end;
        self.read(shard, |replica| replica.page(from, end, max_bytes))
    }

    fn mend(&mut self, shard: ShardId) -> Option<Place> {
        self.salvages.remove(&shard);
        self.visible.replicas.get(&shard)?.holes.first()
    }

    fn fill_hole(&mut self, shard: ShardId, page: RowPage) {
        let state = self.state(shard);
        let is_in_log = (state.log.base.index..=state.committed).contains(&page.index);
        let replica = self.salvages.get(&shard).or(self.visible.replicas.get(&shard));
        if is_in_log && replica.and_then(|it| it.holes.first()).is_some_and(|wanted| wanted == page.from) {
            match self.salvages.get_mut(&shard) {
                Some(salvage) => salvage.fill(&page),
                None => self.change(shard, Change::Fill(page)),
            }
        }
    }

    fn holes(&self, shard: ShardId) -> Vec<Range<u64>> {
        let suspect = self.visible.replicas.get(&shard).filter(|replica| replica.is_suspect);
        suspect.map_or(Vec::new(), |replica| replica.holes.ranks())
    }

    fn rows_in_hole(&mut self, shard: ShardId, from: &Place, _: usize) -> Result<Option<RowPage>, ReadError> {
        let end = self.visible.replicas.get(&shard).and_then(|replica| replica.holes.end_of(from));
        Ok(end.map(|end| {
            let next = Some(end).filter(|end| end.0 < self.sharding().ranks(shard).end);
            RowPage { index: self.state(shard).committed, from: from.clone(), rows: Vec::new(), next }
        }))
    }

    fn salvage(&mut self, shard: ShardId, position: Position) -> SalvageProgress<MemoryCopy> {
        let salvage = self.salvages.entry(shard).or_insert_with(|| self.visible.replicas[&shard].clone());
        match salvage.holes.first() {
            Some(place) => SalvageProgress::Needs(place),
            None => SalvageProgress::Ready(salvage.copy(position, self.durable.id)),
        }
    }

    fn hold_files(&mut self, shard: ShardId, hold: bool) {
        self.held_files.remove(&shard);
        self.held_files.extend(hold.then_some(shard));
    }

    fn flush_for_copy(&mut self, _: FilesWanted) -> bool {
        true
    }

    fn partial_copies(&self) -> Vec<ShardId> {
        self.durable.partial_copies.keys().copied().collect()
    }

    fn copy_progress(&self, shard: ShardId) -> CopyProgress {
        self.durable.partial_copies.get(&shard).map(|(_, progress)| *progress).unwrap_or_default()
    }

    fn drop_partial_copy(&mut self, shard: ShardId) {
        self.durable.partial_copies.remove(&shard);
    }

    fn copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    fn copy_position(copy: &MemoryCopy) -> Position {
        copy.position
    }

    fn copy_checksum(copy: &MemoryCopy) -> Checksum {
        copy.checksum
    }

    fn copy_has_holes(copy: &MemoryCopy) -> bool {
        !copy.holes.is_empty()
    }

    fn install(&mut self, shard: ShardId, copy: MemoryCopy) {
        self.change(shard, Change::Install(copy));
    }

    fn set_aside(&mut self, shard: ShardId) -> bool {
        self.set_aside.push((shard, self.state(shard).log.last()));
        true
    }

    fn discard(&mut self, shard: ShardId) {
        self.released.remove(&shard);
        self.capped.remove(&shard);
        self.change(shard, Change::Discard);
    }

    fn is_on_disk(&mut self, shard: ShardId, since: Exclusion) -> bool {
        !self.has_holes(shard) && self.has_read_back(shard, since)
    }

    fn is_unbroken_since(&self, boot: BootId) -> bool {
        self.high_water.is_unbroken_since(boot)
    }

    fn disk_id(&self) -> DiskId {
        self.durable.id
    }

    fn fragments(&self) -> &Fragments {
        &self.visible.fragments
    }

    fn forget_fragments(&mut self, shard: ShardId) {
        self.visible.fragments.remove(shard);
    }

    fn pending_sync(&self) -> SyncId {
        self.pending
    }

    fn synced(&self) -> SyncId {
        self.synced
    }

    fn maintain(&mut self) -> Vec<ShardId> {
        self.recheck_suspects();
        self.started = self.pending;
        std::mem::take(&mut self.damage_news)
    }
}
