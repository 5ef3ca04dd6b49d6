//! Reads a replica's files back from the device, after a leaver's exclusion and before the replica vouches for it.
//!
//! A new table is read as it is written, and a comparison reads all of a replica's. Tables never change, so the others are
//! read beside the drain, at a speed that ends with it. So are the log's full segments, in its last seconds, and the rest
//! once a proof asks. The log never stops growing, so it is read as far as it reached at each replica's first request in its
//! present epoch. No leaver is in that epoch, so none has what the shard logs later. Requests come one after another, so
//! each reading of the last segment goes on from where the one before ended.

mod saved;
mod seats;
mod speed;
mod throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ebb_protocol::control::HEARTBEAT_INTERVAL;
use ebb_protocol::read_back::{Exclusion, ReadBackOrder, ReadBackReport};
use ebb_protocol::{EpochNumber, ShardId, Time};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use self::saved::SavedPasses;
use self::seats::Seats;
pub use self::speed::ReadSpeed;
pub use self::throttle::{Governed, Pacer, Throttle};
use super::jobs::Lane;
use super::log::scrub::{Checked, Extent};
use super::replica::Replica;
use super::table::{BadTable, Table};
use super::volume::is_io_error;
use super::{DiskStore, Options};
use crate::high_water::HighWaterMark;
use crate::passes::{Pass, Passes};
use crate::rules::take_bytes;

/// In a longer drain the reading waits, or its passes would lapse before the proof.
const HORIZON: Duration = Duration::from_mins(20);
/// A pass is made again if it would lapse less than this long after the drain.
const TIME_FOR_A_PROOF: Duration = Duration::from_mins(2);
/// Segments that were read sooner would be retired before the proof.
const LOG_HORIZON: Duration = Duration::from_secs(4);
/// A restart loses the job that was running.
const BYTES_IN_A_JOB: usize = 8 << 20;
/// Saving the passes goes through every replica. So it waits for the next survey, or for one new pass for each so many.
const REPLICAS_PER_UNSAVED_PASS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum File {
    Table(u64),
    /// One that was no longer written when it was read.
    Segment(u64),
}

pub enum Findings {
    Tables(Vec<(u64, Result<Pass, BadTable>)>),
    Segment { number: u64, was_last_at: Option<Time>, pass: Pass, checked: io::Result<Checked> },
}

/// What has been read of a segment that was still being written, and won't change.
pub struct SegmentStart {
    segment: u64,
    /// When its first bytes were read, which dates any pass that builds on it.
    pub began: Time,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    shard: ShardId,
    exclusion: Exclusion,
    /// A replica that starts over may log old entries again.
    incarnation: u64,
    /// A leaver may have stood in between two epochs, and then has entries from after the first request.
    epoch: EpochNumber,
}

#[derive(Clone, Copy)]
struct FirstRequest {
    at: Time,
    last_segment: u64,
}

pub struct ReadBack {
    passes: Passes<File>,
    saved: SavedPasses,
    unsaved: usize,
    /// No pass counts that began before this.
    last_io_error: Time,
    order: ReadBackOrder,
    drain_left: Option<Duration>,
    pace: f64,
    throttle: Arc<Throttle>,
    /// For comparisons, which have no time to spread their reading over.
    unscheduled: Arc<Throttle>,
    /// Shards whose tables a proof waits for.
    awaited: BTreeSet<(ShardId, Exclusion)>,
    awaited_segments: BTreeSet<u64>,
    first_asked: BTreeMap<Request, FirstRequest>,
    /// When the latest pass over the log's last segment began.
    log_end_read: Time,
    /// The latest first request that waits for such a pass. The one under way may serve it.
    awaits_log_end: Option<Time>,
    segment_start: Option<SegmentStart>,
}

/// All of a host's processes share this clock, and it runs through a suspend.
pub fn now() -> Time {
    clock_gettime(ClockId::Boottime).try_into().expect("no time is before the boot")
}

impl ReadBack {
    pub fn open(Options { dir, high_water_dir, boot, .. }: &Options, high_water: &HighWaterMark) -> Self {
        let (saved, passes) = SavedPasses::open(high_water_dir, high_water, *boot);
        Self {
            passes,
            saved,
            unsaved: 0,
            last_io_error: Time::ZERO,
            order: ReadBackOrder::default(),
            drain_left: None,
            pace: 1.0,
            throttle: Arc::new(Throttle::new(Seats::of(dir, high_water_dir))),
            unscheduled: Arc::new(Throttle::new(Seats::of(dir, high_water_dir))),
            awaited: BTreeSet::new(),
            awaited_segments: BTreeSet::new(),
            first_asked: BTreeMap::new(),
            log_end_read: Time::ZERO,
            awaits_log_end: None,
            segment_start: None,
        }
    }

    /// A device that has failed one read may have lost more.
    pub fn note_io_error(&mut self) {
        (self.last_io_error, self.log_end_read) = (now(), Time::ZERO);
        self.retain(|_| false);
    }

    pub fn note_damage(&mut self, bad: &BadTable) {
        match bad.is_io_error {
            true => self.note_io_error(),
            false => self.retain(|file| *file != File::Table(bad.number)),
        }
    }

    pub fn note_log_damage(&mut self, segment: u64, error: &io::Error) {
        self.segment_start = None;
        match is_io_error(error) {
            true => self.note_io_error(),
            false => self.retain(|file| *file != File::Segment(segment)),
        }
    }

    fn retain(&mut self, keeps: impl Fn(&File) -> bool) {
        self.passes.retain(keeps);
        self.saved.write(&self.passes);
        self.unsaved = 0;
    }
}

impl DiskStore {
    pub fn order_read_back(&mut self, order: ReadBackOrder) {
        order.exclusions.iter().for_each(|exclusion| self.read_back.passes.hear_of(*exclusion, now()));
        self.read_back.order = order;
        // Their compactions may no longer have to wait.
        self.replicas.mark_all_changed();
        self.read_tables_back();
    }

    /// Due a few times a second. `pace` is the share of its copies that the member may run.
    pub fn pace_read_back(&mut self, drain_left: Option<Duration>, pace: f64) {
        let ReadBack { first_asked, passes, segment_start, .. } = &mut self.read_back;
        let now = now();
        segment_start.take_if(|start| now > start.began + LOG_HORIZON);
        first_asked.retain(|_, asked| passes.is_recent(asked.at, now));
        (self.read_back.drain_left, self.read_back.pace) = (drain_left, pace);
        self.read_back.unscheduled.set(pace, 0, Duration::ZERO);
        self.read_tables_back();
        self.read_full_segments_back();
        if self.read_back.unsaved > 0 {
            self.save_passes();
        }
    }

    /// Counts the readings that a replica's tables have had as they were written or compared.
    pub(super) fn take_passes(&mut self, shard: ShardId) {
        self.note_failed_readings();
        let ReadBack { order, passes, last_io_error, .. } = &mut self.read_back;
        let tables = self.replicas.get(&shard).into_iter().flat_map(Replica::tables);
        let taken = tables.filter_map(|table| Some((table, table.take_pass()?)));
        let counts = |(table, pass): &(&Arc<Table>, Pass)| {
            !order.exclusions.is_empty() && pass.began > *last_io_error && !self.suspects.contains(table)
        };
        let add = |(table, pass): (&Arc<Table>, Pass)| passes.add(File::Table(table.meta.number), pass);
        if taken.filter(counts).map(add).count() > 0 {
            self.note_new_passes();
        }
    }

    fn note_failed_readings(&mut self) {
        if self.table_cache.volume.has_failed_a_reading.swap(false, Relaxed) {
            self.read_back.note_io_error();
        }
    }

    /// The pace of a comparison, if a removal may be waiting for it.
    pub(super) fn throttle_for_digests(&self) -> Option<Arc<Throttle>> {
        (!self.read_back.order.exclusions.is_empty()).then(|| self.read_back.unscheduled.clone())
    }

    /// They change no more than tables do, so the proof need wait only for the last.
    fn read_full_segments_back(&mut self) {
        let ReadBack { order, passes, awaited_segments, drain_left, .. } = &mut self.read_back;
        if drain_left.is_none_or(|left| left.is_zero() || left > LOG_HORIZON) {
            return;
        }
        let exclusions = BTreeSet::from_iter(order.shards.values().copied());
        let is_unread =
            |segment: &u64| exclusions.iter().any(|it| !passes.follows(&File::Segment(*segment), *it));
        awaited_segments.extend((self.oldest_pinned_segment..self.synced_segment).filter(is_unread));
        self.read_log_back();
    }

    /// Of the tables that are here, how much the order still wants read.
    pub fn bytes_to_read_back(&self) -> u64 {
        self.ordered_tables().map(|table| table.meta.bytes).sum()
    }

    pub fn read_back_report(&self) -> ReadBackReport {
        let segments = match self.owes_a_proof() {
            true => self.read_back.awaited_segments.len() as u64,
            false => self.synced_segment.saturating_sub(self.oldest_pinned_segment),
        };
        ReadBackReport {
            table_bytes: self.bytes_to_read_back(),
            log_bytes: segments * self.segment_bytes(),
            bytes_per_second: self.jobs.read_speed.bytes_per_second(),
        }
    }

    /// A scrub may wait this little, and would take the disk from copies, mostly for files that are being read back.
    pub(super) fn is_near_the_end_of_a_drain(&self) -> bool {
        let ReadBack { order, drain_left, .. } = &self.read_back;
        !order.exclusions.is_empty() && drain_left.is_some_and(|left| !left.is_zero() && left <= HORIZON)
    }

    /// Whether one has asked, for a removal that still goes on.
    fn owes_a_proof(&self) -> bool {
        let ReadBack { first_asked, order, .. } = &self.read_back;
        first_asked.keys().any(|asked| order.exclusions.contains(&asked.exclusion))
    }

    /// Whether all of the replica's files have a pass that counts. The reading of the others begins.
    pub(super) fn has_read_back(&mut self, shard: ShardId, exclusion: Exclusion) -> bool {
        self.note_failed_readings();
        let (read_back, now) = (&mut self.read_back, now());
        let (incarnation, epoch) =
            self.replicas.get(&shard).map_or((0, 0), |it| (it.incarnation, it.state.log.last().epoch));
        let exclusion = read_back.passes.hear_request(shard, epoch, exclusion, now);
        let request = FirstRequest { at: now, last_segment: self.synced_segment };
        let asked =
            read_back.first_asked.entry(Request { shard, exclusion, incarnation, epoch }).or_insert(request);
        if !read_back.passes.is_recent(asked.at, now) {
            *asked = request;
        }
        let lacks_log_end = read_back.log_end_read <= asked.at;
        let oldest = self.replicas.get(&shard).and_then(|replica| replica.oldest);
        let segments =
            oldest.map_or(u64::MAX, |oldest| oldest.segment)..self.synced_segment.min(asked.last_segment + 1);
        let segments = Vec::from_iter(
            segments.filter(|it| !read_back.passes.counts(&File::Segment(*it), exclusion, now)),
        );
        let has_log = segments.is_empty() && !lacks_log_end;
        read_back.awaits_log_end = read_back.awaits_log_end.max(lacks_log_end.then_some(asked.at));
        read_back.awaited_segments.extend(segments);
        self.read_log_back();

        let has_tables = self.awaited_tables(shard, exclusion, now).next().is_none();
        if !has_tables {
            let was_hurried = !self.read_back.awaited.is_empty();
            self.read_back.awaited.insert((shard, exclusion));
            if !was_hurried {
                self.read_tables_back();
            }
        }
        has_log && has_tables
    }

    /// Suspects have checks of their own, and are read here once they have passed those.
    fn readable_tables(&self, shard: ShardId) -> impl Iterator<Item = &Arc<Table>> {
        let replica = self.replicas.get(&shard).filter(|replica| !replica.treeless);
        replica.into_iter().flat_map(Replica::needed_tables).filter(|table| !self.suspects.contains(table))
    }

    fn awaited_tables(
        &self,
        shard: ShardId,
        exclusion: Exclusion,
        now: Time,
    ) -> impl Iterator<Item = &Arc<Table>> {
        self.readable_tables(shard)
            .filter(move |it| !self.read_back.passes.counts(&File::Table(it.meta.number), exclusion, now))
    }

    /// A pass that lapses is made again only for a proof or for a drain that nears its end, so a removal that is held up
    /// doesn't read for ever.
    fn ordered_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        let ReadBack { order, passes, drain_left, .. } = &self.read_back;
        let end = drain_left.filter(|_| self.is_near_the_end_of_a_drain()).map(|left| now() + left);
        let proof = end.map_or(Time::ZERO, |end| end + TIME_FOR_A_PROOF);
        order.shards.iter().flat_map(move |(shard, exclusion)| {
            self.readable_tables(*shard)
                .filter(move |it| !passes.counts(&File::Table(it.meta.number), *exclusion, proof))
        })
    }

    fn read_tables_back(&mut self) {
        let (now, mut awaited) = (now(), std::mem::take(&mut self.read_back.awaited));
        awaited.retain(|&(shard, exclusion)| self.awaited_tables(shard, exclusion, now).next().is_some());
        let ReadBack { drain_left, pace, ref throttle, .. } = self.read_back;
        let time_left = drain_left.filter(|left| *left <= HORIZON);
        // In half the time, since more tables are on their way, and the time was told a moment ago.
        let time = if awaited.is_empty() { time_left.unwrap_or(HORIZON) / 2 } else { Duration::ZERO };
        let time = time.saturating_sub(2 * HEARTBEAT_INTERVAL);
        throttle.set(pace, self.bytes_to_read_back(), time);
        if self.jobs.has_room(Lane::ReadBack) {
            let first =
                awaited.iter().flat_map(|&(shard, exclusion)| self.awaited_tables(shard, exclusion, now));
            let later = self.ordered_tables().take_while(|_| time_left.is_some() && awaited.is_empty());
            let tables =
                take_bytes(first.chain(later).cloned(), BYTES_IN_A_JOB, |table| table.meta.bytes as usize);
            if !tables.is_empty() {
                self.jobs.read_tables_back(tables, throttle.clone());
            }
        }
        self.read_back.awaited = awaited;
    }

    fn read_log_back(&mut self) {
        if !self.jobs.has_room(Lane::LogReadBack) {
            return;
        }
        let read_back = &mut self.read_back;
        read_back.awaited_segments.retain(|segment| *segment >= self.oldest_pinned_segment);
        // The oldest may be retired before their turn. The last goes last, to serve all the shards that have asked by then.
        let (segment, extent) = match read_back.awaited_segments.last() {
            Some(full) => (*full, Extent::Proof),
            None if read_back.awaits_log_end.take().is_some_and(|asked| read_back.log_end_read <= asked) => {
                (self.synced_segment, Extent::ProofOfLast(self.syncs.clone()))
            }
            None => return,
        };
        let known = read_back.segment_start.take_if(|start| start.segment == segment).filter(|start| {
            start.began > read_back.last_io_error
                && now() <= start.began + LOG_HORIZON
                && read_back.passes.follows_every_exclusion(start.began)
        });
        self.jobs.read_segment_back(segment, extent, known, read_back.throttle.clone());
    }

    pub(super) fn finish_reading_back(&mut self, findings: Findings) {
        let read_back = &mut self.read_back;
        match findings {
            Findings::Tables(tables) => {
                for (number, checked) in tables {
                    match checked {
                        Ok(pass) if pass.began <= self.read_back.last_io_error => {}
                        Ok(pass) => self.read_back.passes.add(File::Table(number), pass),
                        Err(bad) => self.suspect(&bad),
                    }
                }
                self.read_tables_back();
            }
            Findings::Segment { number, was_last_at, pass, checked } => {
                let checked = checked.inspect_err(|error| read_back.note_log_damage(number, error));
                let checked = checked.map(|Checked { file_bytes, settled }| {
                    match was_last_at {
                        _ if pass.began <= read_back.last_io_error => {}
                        Some(time) => {
                            read_back.log_end_read = time;
                            read_back.segment_start =
                                Some(SegmentStart { segment: number, began: pass.began, bytes: settled });
                        }
                        None => read_back.passes.add(File::Segment(number), pass),
                    }
                    file_bytes
                });
                read_back.awaited_segments.retain(|segment| *segment != number || was_last_at.is_some());
                self.finish_log_scrub(number, checked);
                self.read_log_back();
            }
        }
        self.note_new_passes();
    }

    /// A pass that isn't saved is only made again after a restart. One that is voided is saved as such at once.
    fn note_new_passes(&mut self) {
        self.read_back.unsaved += 1;
        if self.read_back.unsaved * REPLICAS_PER_UNSAVED_PASS >= self.replicas.len() {
            self.save_passes();
        }
    }

    /// Forgets those of files that are gone.
    fn save_passes(&mut self) {
        let in_use =
            BTreeSet::from_iter(self.replicas.values().flat_map(Replica::tables).map(|it| it.meta.number));
        self.read_back.retain(|file| match file {
            File::Table(number) => in_use.contains(number),
            File::Segment(number) => *number >= self.oldest_pinned_segment,
        });
    }
}
