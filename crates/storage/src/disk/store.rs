//! What replication calls.

use std::collections::BTreeMap;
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
    KeyPage, Layer, PendingRead, Place, ReadError, ReplicaState, ReplicaUsage, RowPage, SalvageProgress,
    Store, SyncId, Taker,
};
use ebb_protocol::value::{Metadata, Part, Span, Value};
use ebb_protocol::{BootId, DiskId, ShardId};

use super::compactions::Activity;
use super::entry::StoredEntry;
use super::housekeeping::CATCH_UP_SLICE_BYTES;
use super::log::record::Record;
use super::replica::Replica;
use super::tree::Tree;
use super::volume::{Kind, spawn};
use super::{DiskCopy, DiskStore, fragments, push_local};
use crate::rules;

impl DiskStore {
    /// Whether the segments with a shard's recent entries are all there. If not, the entries are still in
    /// memory, and a flush puts them back on the disk.
    fn check_segments(&mut self, shard: ShardId) -> bool {
        let Replica { oldest, repair, manifest_sync, .. } = *self.replica(shard);
        let first = oldest.map_or(u64::MAX, |oldest| oldest.segment);
        let is_there = |segment| self.table_cache.volume.path(Kind::Segment, segment).exists();
        let all_there = (first..=self.synced_segment).all(is_there);
        if !all_there {
            self.replica(shard).must_flush = true;
            self.look_again_soon();
        }
        all_there && self.synced >= repair.max(manifest_sync)
    }

    /// The same for its spill files, whose entries a full replica has in memory too.
    fn check_spills(&mut self, shard: ShardId) -> bool {
        let spills = Vec::from_iter(self.replica(shard).unflushed_spills().cloned());
        spills.iter().filter_map(|spill| spill.check_presence().err()).for_each(|bad| self.suspect(&bad));
        !spills.iter().any(|spill| self.suspects.contains(spill))
    }
}

impl Store for DiskStore {
    type Copy = DiskCopy;

    fn shards(&self) -> Vec<ShardId> {
        self.replicas
            .iter()
            .filter(|(_, replica)| replica.state != rules::UNKNOWN)
            .map(|(&shard, _)| shard)
            .collect()
    }

    fn state(&self, shard: ShardId) -> &ReplicaState {
        self.replicas.get(&shard).map_or(&rules::UNKNOWN, |replica| &replica.state)
    }

    fn usage(&self, shard: ShardId) -> ReplicaUsage {
        let Some(replica) = self.replicas.get(&shard) else { return ReplicaUsage::default() };
        let tree = (!replica.treeless).then_some(&replica.tree);
        ReplicaUsage {
            bytes: tree.map_or(0, Tree::bytes),
            backlog_bytes: replica.backlog.bytes(),
            keys: tree.map_or(0, |tree| tree.estimated_keys().saturating_sub(tree.expired_keys())),
            expiring_keys: tree.map_or(0, Tree::expiring_keys),
        }
    }

    fn sharding(&self) -> Sharding {
        self.sharding
    }

    fn split(&mut self, sharding: Sharding) {
        self.split_replicas(sharding);
    }

    fn has_room(&self, shard: ShardId, bytes: usize, taker: Taker) -> bool {
        self.keeps_its_floor(shard, bytes as u64, taker)
    }

    fn append(&mut self, shard: ShardId, entries: &[Entry]) {
        let now = self.now();
        self.housekeeping.activity = Activity::Writing;
        let replica = self.replicas.change(shard);
        for entry in entries {
            let (last, position) = (replica.state.log.last(), entry.position);
            rules::append(&mut replica.state, position);
            if position.epoch != last.epoch || position.index <= last.index {
                let previous = replica.state.log.position_at(position.index - 1).expect("a log has no gaps");
                push_local(&mut self.log, self.sharding, &Record::Follows { shard, previous, position });
            }
            let stored = replica.backlog.arena.keep(entry);
            self.log.push_entry(Record::Append, shard, &stored);
            self.unsubmitted_entry_bytes += stored.len() as u64;
            self.clock += replica.backlog.push(stored);
            replica.oldest.get_or_insert(now);
        }
        entries.iter().for_each(|entry| self.note_entry(entry.size() as u64));
    }

    fn entries(&mut self, shard: ShardId, from: u64, max_bytes: usize) -> Result<Vec<Entry>, ReadError> {
        assert!(from > self.state(shard).log.base.index, "entries are read above the log's base");
        let stored = self.read_entries(shard, from, max_bytes)?;
        Ok(stored.iter().map(StoredEntry::entry).collect())
    }

    fn kept_checksum(&self, shard: ShardId, index: u64) -> Checksum {
        match self.replicas.get(&shard).map(|replica| &replica.tree) {
            Some(tree) if tree.applied == index => tree.applied_checksum,
            Some(tree) if tree.flushed == index => tree.flushed_checksum,
            _ => Checksum::default(),
        }
    }

    fn digest(&mut self, shard: ShardId, marker: Marker) -> Digest {
        self.digest_at(shard, marker)
    }

    fn commit(&mut self, shard: ShardId, index: u64) {
        self.stop_at_marker(shard, index);
        let replica = self.confined_replica(shard);
        if index > replica.state.committed {
            replica.commit(index);
            self.unlogged_commits.insert(shard);
        }
    }

    fn start_log(&mut self, shard: ShardId, base: Position) {
        let replica = self.replica(shard);
        rules::start_log(&mut replica.state, base);
        replica.lose_tree();
        self.log_manifest(shard);
    }

    fn hold_log(&mut self, shard: ShardId, hold: bool) {
        let was_released = std::mem::replace(&mut self.replica(shard).released, !hold);
        self.housekeeping.due |= !hold && !was_released;
    }

    fn cap_log(&mut self, shard: ShardId, cap: bool) {
        let was_capped = std::mem::replace(&mut self.replica(shard).is_capped, cap);
        self.housekeeping.due |= cap && !was_capped;
    }

    fn keep_for_backup(&mut self, backed_up: Option<BTreeMap<ShardId, u64>>) {
        self.flushes.backed_up = backed_up;
        let spilled = self.replicas.iter().filter(|(_, it)| it.state.log.base.index < it.tree.flushed);
        for shard in Vec::from_iter(spilled.map(|(shard, _)| *shard)) {
            self.replica(shard);
            self.housekeeping.due = true;
        }
    }

    fn backed_up(&self, shard: ShardId) -> u64 {
        self.flushes.backed_up.as_ref().map_or(u64::MAX, |ends| ends.get(&shard).copied().unwrap_or(0))
    }

    fn let_cool(&mut self, shard: ShardId) {
        let tables: Vec<_> = self.replica(shard).tables().cloned().collect();
        if !tables.is_empty() {
            spawn("ebb-cool", move || tables.iter().for_each(|table| table.uncache()));
        }
    }

    fn clock(&self, shard: ShardId) -> Option<&ClockRecord> {
        self.replicas.get(&shard)?.tree.clock.as_ref()
    }

    fn next_deadline(&self, shard: ShardId) -> Option<u64> {
        self.replicas.get(&shard)?.tree.next_deadline()
    }

    fn take_pending_reads(&mut self) -> Vec<PendingRead> {
        std::mem::take(&mut self.reads.pending)
    }

    fn set_blocking(&mut self, blocks: bool) -> bool {
        std::mem::replace(&mut self.reads.blocks, blocks)
    }

    fn set_offloading(&mut self, offloads: bool) {
        self.reads.offloads = offloads;
    }

    fn value(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Value>, ReadError> {
        self.note_read(shard, key);
        self.look_up(shard, rank_of(key), key)
    }

    fn metadata(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        self.look_up_metadata(shard, rank_of(key), key)
    }

    fn part(&mut self, shard: ShardId, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        self.look_up_span(shard, key, span)
    }

    fn dedup_record(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let Some(rank) = dedup_rank(key) else { return Ok(None) };
        Ok(self.look_up(shard, rank, key)?.map(|value| value.bytes))
    }

    fn scan(&mut self, shard: ShardId, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError> {
        self.read_keys(shard, from_rank, limit)
    }

    fn has_holes(&self, shard: ShardId) -> bool {
        let full = self.replicas.get(&shard).filter(|replica| !replica.state.log_only);
        full.is_some_and(|replica| replica.tree.runs.iter().any(|run| self.suspects.are_in(run)))
    }

    fn is_unreadable(&self, shard: ShardId) -> bool {
        let full = self.replicas.get(&shard).filter(|replica| !replica.state.log_only);
        full.is_some_and(|replica| replica.tree.runs.iter().any(|run| self.suspects.are_unreadable_in(run)))
    }

    fn has_undated_runs(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|it| it.tree.runs.iter().any(|run| run.last_entry.is_none()))
    }

    fn last_unreadable_entry(&self, shard: ShardId) -> u64 {
        self.replicas.get(&shard).map_or(0, |replica| self.suspects.last_entry(replica))
    }

    fn rows(&mut self, shard: ShardId, from: &Place, max_bytes: usize) -> Result<RowPage, ReadError> {
        self.read_rows(shard, from, u64::MAX, max_bytes)
    }

    fn rows_before(
        &mut self,
        shard: ShardId,
        from: &Place,
        end: u64,
        max_bytes: usize,
    ) -> Result<RowPage, ReadError> {
        self.read_rows(shard, from, end, max_bytes)
    }

    fn mend(&mut self, shard: ShardId) -> Option<Place> {
        self.go_on_mending(shard)
    }

    fn fill_hole(&mut self, shard: ShardId, page: RowPage) {
        self.give_to_mend(shard, page);
    }

    fn layers(&mut self, shard: ShardId, from: &Place, max_bytes: usize) -> Result<Vec<Layer>, ReadError> {
        self.read_layers(shard, from, max_bytes)
    }

    fn add_layer(&mut self, shard: ShardId, layer: Layer) {
        self.give_layer_to_mend(shard, layer);
    }

    fn holes(&self, shard: ShardId) -> Vec<Range<u64>> {
        let full = self.replicas.get(&shard).filter(|replica| !replica.state.log_only);
        full.iter()
            .flat_map(|replica| &replica.tree.runs)
            .flat_map(|run| self.suspects.holes_in(run))
            .collect()
    }

    fn rows_in_hole(
        &mut self,
        shard: ShardId,
        from: &Place,
        max_bytes: usize,
    ) -> Result<Option<RowPage>, ReadError> {
        self.read_in_hole(shard, from, max_bytes)
    }

    fn salvage(&mut self, shard: ShardId, position: Position) -> SalvageProgress<DiskCopy> {
        self.go_on_salvaging(shard, position)
    }

    fn hold_files(&mut self, shard: ShardId, hold: bool) {
        let replica = self.replica(shard);
        if std::mem::replace(&mut replica.holds_files, hold) != hold {
            replica.hold_offered_runs();
            self.housekeeping.due = true;
        }
    }

    fn flush_for_copy(&mut self, wanted: FilesWanted) -> bool {
        let replica = self.replica(wanted.shard);
        let row_bytes: u64 = replica.tree.memtables.iter().map(|memtable| memtable.bytes).sum();
        // Under heavy writes, memory has filled again by the time that a flush ends.
        if row_bytes <= wanted.most_row_bytes || replica.tree.flushed >= wanted.min_index {
            return !replica.tree.is_clipped();
        }
        replica.must_flush |= !replica.flushing;
        self.housekeeping.due = true;
        false
    }

    fn is_flushing(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.flushing)
    }

    fn partial_copies(&self) -> Vec<ShardId> {
        self.partial_copies.shards()
    }

    fn copy_progress(&self, shard: ShardId) -> CopyProgress {
        self.partial_copies.progress(shard)
    }

    fn drop_partial_copy(&mut self, shard: ShardId) {
        self.partial_copies.remove(shard);
    }

    fn copied_bytes(&self) -> u64 {
        self.partial_copies.received_bytes()
    }

    fn copy_position(copy: &DiskCopy) -> Position {
        copy.position
    }

    fn copy_checksum(copy: &DiskCopy) -> Checksum {
        copy.checksum
    }

    fn copy_has_holes(copy: &DiskCopy) -> bool {
        !copy.bad_tables.is_empty()
    }

    fn install(&mut self, shard: ShardId, copy: DiskCopy) {
        assert_eq!(shard, copy.shard, "a copy is installed as the shard that it was made of");
        self.replica(shard).install(copy.runs, copy.position, copy.checksum);
        self.replica(shard).tree.clock = copy.clock;
        self.log_manifest(shard);
        copy.bad_tables.iter().for_each(|bad| self.suspect(bad));
        if self.last_unreadable_entry(shard) > copy.position.index {
            self.damage_news.push(shard);
        }
        self.catch_up(shard, CATCH_UP_SLICE_BYTES);
        self.housekeeping.due = true;
    }

    fn set_aside(&mut self, shard: ShardId) -> bool {
        let kept = self.copy_aside(shard);
        kept.inspect_err(|error| tracing::error!(%shard, "a copy can't be set aside, so it stays: {error}"))
            .is_ok()
    }

    fn discard(&mut self, shard: ShardId) {
        let replica = self.replica(shard);
        let logged_tables = std::mem::take(&mut replica.logged_tables);
        self.replicas
            .replace(shard, Replica { logged_tables, incarnation: rand::random(), ..Replica::default() });
        self.log_manifest(shard);
        self.housekeeping.due = true;
    }

    fn is_on_disk(&mut self, shard: ShardId, since: Exclusion) -> bool {
        if self.cache_names(shard).is_err() {
            return false;
        }
        let presence =
            self.read(shard, |tree, _| Ok(tree.tables().try_for_each(|table| table.check_presence())));
        let is_there = presence.is_ok()
            && self.log.is_on_disk()
            && self.check_segments(shard)
            && self.check_spills(shard);
        is_there && !self.has_holes(shard) && self.has_read_back(shard, since)
    }

    fn is_unbroken_since(&self, boot: BootId) -> bool {
        self.high_water.is_unbroken_since(boot)
    }

    fn disk_id(&self) -> DiskId {
        self.high_water.disk
    }

    fn fragments(&self) -> &Fragments {
        &self.fragments
    }

    fn forget_fragments(&mut self, shard: ShardId) {
        fragments::forget(&self.table_cache.volume, &mut self.fragments, shard);
    }

    fn pending_sync(&self) -> SyncId {
        self.log.pending()
    }

    fn synced(&self) -> SyncId {
        self.synced
    }

    fn maintain(&mut self) -> Vec<ShardId> {
        self.synced = self.log.synced();
        if self.synced >= self.last_roll {
            self.synced_segment = self.log.segment;
        }
        while let Some((_, table)) = self.replaced_tables.pop_front_if(|(sync, _)| *sync <= self.log.saved())
        {
            table.remove_name();
        }
        self.keep_up();
        let is_due = self.log.has_records() || (self.housekeeping.early_rolls > 0 && self.may_roll_early());
        if is_due && !self.must_wait_for_flush() {
            self.submit();
        }
        self.log.hash_waiting_records();
        std::mem::take(&mut self.damage_news)
    }
}
