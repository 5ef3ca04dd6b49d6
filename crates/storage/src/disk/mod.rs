//! A member's replicas on its volume: one log for the process, and a tree of tables for each shard.
//!
//! The log is the only thing that changes in place. It holds the shards' entries, and also the manifests that
//! say which tables make up each tree. So one sync orders everything: a table counts only once the entries in
//! it are durable, and installing or discarding a shard is one record. No peer has those records, so they are
//! also saved in [files of their own](log::manifest_file).

mod aside;
mod backlog;
mod backup;
mod bad_sectors;
mod block;
mod bounds;
mod compactions;
mod copy;
mod copy_socket;
mod copy_times;
mod digests;
mod direct;
mod entry;
mod expiry;
mod floor;
mod flushes;
mod fragments;
mod garbage;
mod governor;
mod holes;
mod housekeeping;
mod identity;
mod import;
mod jobs;
mod large_rows;
mod layers;
mod log;
mod mend;
mod offline;
mod open_tables;
mod options;
mod parts;
mod rate_limiter;
mod read_back;
mod readers;
mod reads;
mod rebuild;
mod reclaim;
pub mod recount;
mod recovery;
mod replay;
mod replica;
mod replicas;
mod residency;
mod shadow;
mod spill_damage;
mod split;
mod store;
mod summary;
mod suspects;
mod table;
mod trash;
mod tree;
mod upgrade;
mod validate;
mod volume;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ebb_files::stamp::{Origin, Progress};
use ebb_protocol::fragments::Fragments;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{ReadError, Store, SyncId};
use ebb_protocol::{DiskId, ShardId};

use self::compactions::Activity;
pub use self::copy::Export;
pub use self::copy_socket::CopySocket;
pub use self::copy_times::CopyTimes;
use self::floor::Floor;
use self::flushes::Flushes;
use self::housekeeping::{CATCH_UP_SLICE_BYTES, Housekeeping};
pub use self::import::{Admission, DiskCopy, Import, Unlimited};
use self::jobs::Jobs;
use self::log::record::Record;
pub use self::log::segments::Stamper;
use self::log::segments::{HighWaterFile, Segments, Syncs};
use self::log::{Log, Orders, Records, Start};
use self::mend::Mends;
pub use self::offline::read_folder;
pub use self::options::{Limits, Options};
use self::parts::PartialCopies;
pub use self::rate_limiter::{set_disk_rates, take_disk_use};
use self::read_back::ReadBack;
use self::reads::Reads;
use self::recovery::Recovered;
use self::replica::{Replica, Stamp};
use self::replicas::Replicas;
use self::summary::Summaries;
use self::suspects::Suspects;
use self::table::{Table, TableCache};
pub use self::volume::{DISK_FAILURE_EXIT_CODE, check_format, origin_of, unshare};
use self::volume::{Kind, Volume, in_context};
use crate::high_water::{Found, HighWaterMark, Reach};
use crate::rules;

pub struct DiskStore {
    /// The least time between the starts of two syncs.
    pub sync_cycle: std::time::Duration,
    log: Log,
    /// Dropped before `jobs`, which waits for their threads.
    mends: Mends,
    jobs: Jobs,
    table_cache: Arc<TableCache>,
    limits: Limits,
    sharding: Sharding,
    replicas: Replicas,
    /// As of the last look at the replicas.
    summaries: Summaries,
    flushes: Flushes,
    floor: Floor,
    partial_copies: PartialCopies,
    high_water: HighWaterMark,
    syncs: Arc<Syncs>,
    fragments: Fragments,
    reads: Reads,

    synced: SyncId,
    /// The cost of every entry and manifest logged so far.
    clock: u64,
    /// Rises with the length of the log's files, and pushes the clock on if frames leave much of their blocks unused.
    least_clock: u64,
    oldest_pinned_segment: u64,
    /// The entries in the segment before the one being filled and in that, and those that are yet to be submitted.
    newest_segments_bytes: [u64; 2],
    unsubmitted_entry_bytes: u64,
    /// The newest segment that is known to have been made, and the sync that makes the one being filled.
    synced_segment: u64,
    last_roll: SyncId,
    /// Commit points ride on the next sync, and never cause one.
    unlogged_commits: BTreeSet<ShardId>,
    /// Tables that can go once the manifest file has a sync's records.
    replaced_tables: VecDeque<(SyncId, Arc<Table>)>,
    suspects: Suspects,
    digests: digests::Digests,
    read_back: ReadBack,
    /// For `maintain` to return.
    damage_news: Vec<ShardId>,
    housekeeping: Housekeeping,
}

impl DiskStore {
    /// Recovers what the folder holds, or claims it if it is empty. The caller has locked the volume.
    pub fn open(options: Options) -> io::Result<Self> {
        Self::open_with(options, Limits::default())
    }

    pub fn open_with(options: Options, limits: Limits) -> io::Result<Self> {
        let start = std::time::Instant::now();
        let (mut store, is_durable) = Self::recover(&options, limits).map_err(in_context(&options.dir))?;
        store.check_tables(is_durable).map_err(in_context(&options.dir))?;
        store.find_ends_of_runs();
        store.summarize();
        let mut budget = 2 * limits.window_bytes;
        for shard in store.shards() {
            store.catch_up(shard, budget as usize);
            budget = budget.saturating_sub(store.replicas[&shard].unflushed_cost);
        }
        tracing::info!("opened {} shards in {:.0?}", store.replicas.len(), start.elapsed());
        store.measure_room();
        store.look_again_soon();
        Ok(store)
    }

    /// For an event loop: from now on, no read waits for the disk.
    pub fn read_in_background(&mut self) {
        self.set_blocking(false);
        self.preload_tables();
    }

    /// Also returns whether all that was read is known to be durable.
    fn recover(options: &Options, limits: Limits) -> io::Result<(Self, bool)> {
        let volume = Arc::new(Volume::open(options)?);
        let table_cache = Arc::new(TableCache::new(
            volume.clone(),
            options.cache_bytes,
            limits.table_bytes,
            options.features.clone(),
        ));
        let mut found = recovery::recover(&table_cache)?;
        spill_damage::cut_logs(&volume, &mut found)?;
        let old_high_water = HighWaterFile::read(&options.high_water_dir)?;
        let Recovered { disk, reach, damaged, .. } = found;
        let is_copy = options.origin.is_copy_at(Progress { history: disk.0, count: reach.syncs });
        let seen = Found { disk, reach, damaged, is_copy };
        found.is_unproved &= HighWaterMark::must_rewrite(old_high_water.as_ref(), seen);
        let high_water = HighWaterMark::begin(old_high_water, seen, options.boot);
        if high_water.disk != disk {
            let why = match options.origin {
                Origin::Copy => "this disk's files are a copy",
                _ => "synced writes are missing from this disk",
            };
            tracing::error!("{why}, so it takes a new id: {}", high_water.disk);
            aside::keep_what_the_log_has_lost(&volume, &found)?;
        } else if found.has_broken_end && !high_water.continues_an_earlier_boot() {
            tracing::warn!("the log's last frame is broken, and is taken for a torn write");
            std::fs::create_dir_all(&options.high_water_dir)?;
            std::fs::write(options.high_water_dir.join(ebb_protocol::launch::BROKEN_END), "")?;
        }
        let fragments = fragments::add_to_stored(&volume, &found.fragments);
        let high_water_file = HighWaterFile::create(&options.high_water_dir, high_water.clone())?;
        let syncs = high_water_file.syncs.clone();
        // On a full disk the store opens with no sync of its own.
        syncs.count.store(reach.syncs, Ordering::Relaxed);
        let last_local = found.abridged.last().map_or(0, |frame| frame.number);
        let segments = Segments::new(
            volume.clone(),
            Reach { boot: options.boot, ..reach },
            last_local,
            high_water_file,
        )?;
        let log = start_log(&volume, segments, &mut found, high_water.disk, options, limits)?;
        let length = |number| volume.path(Kind::Segment, number).metadata().map_or(0, |file| file.len());
        let newest_segments_bytes = [log.segment - 1, log.segment].map(length);
        let mut housekeeping = Housekeeping::default();
        housekeeping.log_scrub.note_unfit(found.newest_unfit.min(log.segment - 1));
        housekeeping.last_scrubbed = rand::random();
        let store = Self {
            sync_cycle: Default::default(),
            last_roll: log.pending(),
            log,
            mends: Mends::new(),
            jobs: Jobs::new(table_cache.clone(), options.wake.clone()),
            partial_copies: PartialCopies::find(table_cache.volume.clone())?,
            table_cache,
            limits,
            sharding: found.sharding,
            replicas: Replicas::new(found.replicas),
            summaries: Summaries::default(),
            flushes: Flushes::default(),
            floor: Floor::default(),
            read_back: ReadBack::open(options, &high_water),
            high_water,
            syncs,
            fragments,
            reads: Reads::new(options.wake.clone()),

            synced: 0,
            clock: found.clock,
            least_clock: 0,
            oldest_pinned_segment: 0,
            newest_segments_bytes,
            unsubmitted_entry_bytes: 0,
            synced_segment: found.highest_segment,
            unlogged_commits: BTreeSet::new(),
            replaced_tables: VecDeque::new(),
            suspects: Suspects::default(),
            digests: digests::Digests::new(),
            damage_news: Vec::new(),
            housekeeping,
        };
        let is_durable = !found.is_unproved || store.log.pending() == 0;
        Ok((store, is_durable))
    }

    /// Suspects tables that are missing, and removes those that a crash left unfinished or replaced. On a full disk the
    /// frame that replaced one may not be durable yet, and they are then left for the next start.
    fn check_tables(&mut self, is_durable: bool) -> io::Result<()> {
        let volume = self.table_cache.volume.clone();
        let present = volume.list(Kind::Table)?;
        let mut unclaimed = present.clone();
        let claimed = self.replicas.values().flat_map(Replica::tables);
        claimed.for_each(|table| _ = unclaimed.remove(&table.meta.number));
        self.find_suspects(&present)?;
        unclaimed
            .into_iter()
            .filter(|_| is_durable)
            .for_each(|number| volume.remove(volume.path(Kind::Table, number)));
        Ok(())
    }

    /// Tells any thread how far the log has been synced, for the folder's stamp.
    pub fn progress(&self) -> impl Fn() -> Progress + Send + use<> {
        let (history, syncs) = (self.high_water.disk.0, self.syncs.clone());
        move || Progress { history, count: syncs.count.load(Ordering::Relaxed) }
    }

    /// Only the first call counts.
    pub fn set_stamper(&self, stamper: impl Stamper + 'static) {
        self.syncs.stamper.get_or_init(|| Box::new(stamper));
    }

    /// Free space on the file system that holds the volume.
    pub fn free_bytes(&self) -> u64 {
        self.table_cache.volume.free_bytes()
    }

    /// No sync starts before this.
    pub fn next_sync(&self) -> Option<std::time::Instant> {
        self.log.next_sync()
    }

    /// Added to each sync, to act a slow disk.
    pub fn set_sync_drag(&self, drag: std::time::Duration) {
        self.log.set_drag(drag);
    }

    /// Counts the store's own files against a disk of this size, to act a small one.
    pub fn set_disk_size(&mut self, bytes: u64) {
        self.table_cache.volume.size.store(bytes, Ordering::Relaxed);
        self.measure_room();
    }

    /// Takes a full replica as it is at its commit point, which must have reached `min_index`.
    pub fn export(&mut self, shard: ShardId, min_index: u64) -> io::Result<Export> {
        let position = rules::export_position(self.state(shard), min_index)?;
        let replica = self.replicas.change(shard);
        replica.hold_offered_runs();
        let tree = &replica.tree;
        let (bytes, memtables, runs) = (tree.bytes(), tree.memtables.clone(), tree.runs.clone());
        let suspects = tree.tables().filter(|table| self.suspects.contains(table)).cloned().collect();
        Ok(Export {
            shard,
            position,
            checksum: tree.applied_checksum,
            clock: tree.clock.clone(),
            bytes,
            memtables,
            runs,
            suspects,
            reporter: self.jobs.reporter.clone(),
        })
    }

    /// A count that rises, if the shard still shares tables after a split, and trims are running, its own or others'.
    pub fn trim_progress(&self, shard: ShardId) -> Option<u64> {
        self.replicas.get(&shard).filter(|it| it.tree.is_clipped()).and(self.jobs.trimmed_bytes())
    }

    pub fn import(&mut self, shard: ShardId) -> Import {
        Import {
            shard,
            sharding: self.sharding,
            table_cache: self.table_cache.clone(),
            partial: self.partial_copies.want(shard),
        }
    }

    fn replica(&mut self, shard: ShardId) -> &mut Replica {
        self.replicas.change(shard)
    }

    fn now(&self) -> Stamp {
        Stamp { segment: self.log.segment, clock: self.clock }
    }

    /// Logs a replica's state and tables as they are now.
    fn log_manifest(&mut self, shard: ShardId) {
        let replica = self.replicas.change(shard);
        self.clock += push_local(&mut self.log, self.sharding, &Record::Manifest(shard, replica.manifest()));
        replica.manifest_sync = self.log.pending();
        let tables: Vec<_> = replica.tables().cloned().collect();
        let numbers = |tables: &[Arc<Table>]| BTreeSet::from_iter(tables.iter().map(|it| it.meta.number));
        let (old_numbers, numbers) = (numbers(&replica.logged_tables), numbers(&tables));
        tables.iter().filter(|table| !old_numbers.contains(&table.meta.number)).for_each(|it| it.add_name());
        let previous = std::mem::replace(&mut replica.logged_tables, tables);
        let replaced = previous.into_iter().filter(|table| !numbers.contains(&table.meta.number));
        self.replaced_tables.extend(replaced.map(|table| (self.log.pending(), table)));
        self.take_passes(shard);
    }

    /// A sound log stays in its segment on a full disk, since the room that is set aside there is all that it has.
    fn may_roll_early(&self) -> bool {
        let is_unfit = self.housekeeping.log_scrub.newest_unfit >= (self.log.segment - 1).max(1);
        // A new segment frees nothing while older ones have unflushed entries, and the flushes may need its room.
        let is_in_vain = self.oldest_pinned_segment + 1 < self.log.segment && self.is_out_of_room();
        is_unfit || !is_in_vain && self.free_bytes() >= self.limits.roll_room_bytes
    }

    fn submit(&mut self) {
        for shard in std::mem::take(&mut self.unlogged_commits) {
            self.log.push(&Record::Commit(shard, self.state(shard).committed));
        }
        let length = self.log.segment_bytes();
        let is_wanted = length >= self.segment_bytes() || self.housekeeping.early_rolls > 0;
        if length >= self.limits.segment_bytes || (is_wanted && self.may_roll_early()) {
            self.housekeeping.early_rolls = self.housekeeping.early_rolls.saturating_sub(1);
            self.log.push(&checkpoint(self.high_water.disk, self.sharding, &self.replicas));
            self.log.roll();
            self.newest_segments_bytes = [self.newest_segments_bytes[1], 0];
            self.last_roll = self.log.pending();
            self.housekeeping.due = true;
        }
        self.newest_segments_bytes[1] += std::mem::take(&mut self.unsubmitted_entry_bytes);
        // The segment before this one stands in if this one's checkpoint is damaged.
        let oldest_segment = self.oldest_pinned_segment.min(self.log.segment - 1);
        let delay = self.housekeeping.delay;
        let is_idle = self.housekeeping.was_idle && self.housekeeping.activity != Activity::Writing;
        let frees_spares = is_idle
            || self.is_short_of_log_room()
            || self.is_short_of_room()
            || !self.housekeeping.kept_compact.is_empty();
        let newest_unfit = self.housekeeping.log_scrub.newest_unfit;
        let (bytes, padding) = self.log.submit(Orders {
            oldest_segment,
            newest_unfit,
            frees_spares,
            delay,
            cycle: self.sync_cycle,
            room: Some(self.segment_bytes().saturating_sub(self.log.segment_bytes())),
            replicas: Some(self.replicas.len()),
        });
        let due = self.least_clock + bytes + padding;
        self.clock = due.clamp(self.clock, self.clock + padding);
        self.least_clock = due.clamp(self.clock.saturating_sub(self.limits.segment_bytes), self.clock);
    }

    /// The replica, for its tree to take entries.
    fn confined_replica(&mut self, shard: ShardId) -> &mut Replica {
        let own = self.sharding.ranks(shard);
        let replica = self.replica(shard);
        replica.tree.confine(own);
        replica
    }

    /// Applies about `max_bytes` more of the backlog. Returns false if that waits for the disk.
    fn catch_up(&mut self, shard: ShardId, max_bytes: usize) -> bool {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let replica @ Replica { treeless: false, .. } = self.confined_replica(shard) {
            replica.catch_up(&entries);
            bytes += entries.iter().map(|entry| entry.len()).sum::<usize>();
            if !replica.is_catching_up() || bytes >= max_bytes {
                break;
            }
            let next = replica.tree.applied + 1;
            entries = match self.read_entries(shard, next, CATCH_UP_SLICE_BYTES.min(max_bytes)) {
                Ok(entries) => entries,
                Err(error) => return error != ReadError::Pending,
            };
            assert!(!entries.is_empty(), "a log holds its committed entries");
        }
        true
    }
}

/// A frame's local records begin with the sharding, which tells a start that has lost an earlier frame that no split was in it.
fn push_local(log: &mut Log, sharding: Sharding, record: &Record) -> u64 {
    if !log.has_local_records() {
        log.push(&Record::Split(sharding));
    }
    log.push(record)
}

fn checkpoint(disk: DiskId, sharding: Sharding, replicas: &BTreeMap<ShardId, Replica>) -> Record<'static> {
    let known = replicas.iter().filter(|(_, replica)| replica.state != rules::UNKNOWN);
    Record::Checkpoint(disk, sharding, known.map(|(&shard, replica)| (shard, replica.manifest())).collect())
}

/// Syncs a first frame, which names this boot. It goes at the log's end, unless the disk has a new id, the segment is unfit
/// or a crash cut the start of the next.
fn start_log(
    volume: &Volume,
    mut segments: Segments,
    found: &mut Recovered,
    disk: DiskId,
    options: &Options,
    limits: Limits,
) -> io::Result<Log> {
    let (mut records, highest) = (Records::default(), found.highest_segment);
    found.to_repeat.drain(..).for_each(|(shard, it)| _ = records.push(&Record::Repeat(shard, it.encoded())));
    let is_whole = disk == found.disk;
    let may_wait = is_whole && found.end.is_some();
    let mut resume = |segment, end| {
        let bytes = segments.resume(segment, end)?;
        found.is_unproved |= bytes.is_none();
        io::Result::Ok(bytes.unwrap_or(0))
    };
    let (segment, segment_bytes) = match found.end.take().unwrap_or_default() {
        (segment, Some(end)) if is_whole && segment == highest => (segment, resume(segment, end)?),
        (segment, end) => {
            end.map(|end| resume(segment, end)).transpose()?;
            records.push(&checkpoint(disk, found.sharding, &found.replicas));
            found.abridged.clear();
            let is_unused = segment < highest && !found.damaged;
            if is_unused {
                // The name of a segment with no frame may not be durable either, so the segment is made again.
                std::fs::remove_file(volume.path(Kind::Segment, highest))?;
            }
            (highest + u64::from(!is_unused), 0)
        }
    };
    if is_whole && volume.free_bytes() < limits.reserve_bytes / 4 {
        segments.give_back_unused(segment);
    }
    let abridged = std::mem::take(&mut found.abridged);
    let start = Start { segment, segment_bytes, abridged, first_frame: records, may_wait };
    Log::start(segments, start, options.wake.clone())
}

#[cfg(test)]
ebb_pins::pin! { postcard: copy::Opening, copy::RowChunk, crate::HighWaterMark, table::label::Label; }
