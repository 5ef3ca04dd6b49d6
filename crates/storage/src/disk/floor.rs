//! Keeps free the room that a disk needs to free itself.
//!
//! Whatever is logged is later flushed, and its space comes back only through a compaction. So a store takes a value only if
//! all of that would still leave the *floor* free: a reserve for the log, and room to compact the value's shard. Otherwise the
//! value waits, and the store frees what it can. Deletions and new epochs never wait, and nothing bulky gets in front of the
//! manifests that give space back.
//!
//! A shard that takes new data has the floor at which the coordinators would refuse it. So logs and garbage slow writes down,
//! and only data makes a disk full. A full shard has a lower floor, and the gap is for the writes that add nothing.
//! Light writes need only the lower floor too, since a wait would last for a whole compaction.
//!
//! Once nothing is left to free, waiting gains nothing, and a few values at a time pass the floor.
//!
//! Members that share a nearly full disk count each other's [claims](crate::claims) beside what they owe themselves.

use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::store::{SMALL_WRITE_BYTES, Taker};

use super::DiskStore;
use super::jobs::Lane;
use super::volume::Kind;
use crate::claims::{Claim, Claims};

/// A value is written to the log, to its mirror and to a table.
const TIMES_WRITTEN: u64 = 3;
/// A shortage lasts this long after its last sign, since each change of it has every tree looked at again.
const SHORTAGE_LASTS: Duration = Duration::from_secs(1);
/// Files are removed without a report.
const LOOK_GAP: Duration = Duration::from_millis(10);
/// Writes are light while the store logs no more than this in a second, in 128ths of the reserve.
const LIGHT_RATE: u64 = 4;
/// Light writes may get this far ahead of their rate.
const LIGHT_BURST: u64 = 8;
/// Claims are exchanged only on a disk with fewer reserves free than this.
const NEARLY_FULL_RESERVES: u64 = 64;
/// Smaller values are claimed with the next measurement, which comes after a few of them.
const CLAIMED_AT_ONCE_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    #[default]
    None,
    /// A shard that takes new data has met its floor.
    Mild,
    /// A full shard has, so any garbage is worth a compaction.
    Severe,
}

/// One measurement of the disk.
#[derive(Clone, Copy, Default)]
struct Room {
    /// With the store's tables that are still being written.
    free: u64,
    others: Claim,
}

/// The disk as of the last measurement.
#[derive(Default)]
pub struct Floor {
    room: Room,
    /// What the log has yet to write.
    unwritten: u64,
    /// Logged, and yet to be flushed.
    unflushed: u64,
    clock: u64,
    time: Option<Instant>,
    /// How far the log is ahead of [`LIGHT_RATE`], up to two bursts.
    burst: u64,
    is_freeing: bool,
    /// Only on a shared disk.
    claims: Option<Claims>,
    pub shortage: Shortage,
    /// In this shortage.
    has_warned: Cell<bool>,
    /// When a write was last turned away, or the disk was found that short, for each shortage.
    signs: [Cell<Option<Instant>>; 2],
    /// For each shortage too, the most room that a primary's write has lacked, and when.
    most_needed: [Cell<Option<(u64, Instant)>>; 2],
    /// The first input of each running compaction, and the room for its output.
    pub compactions: Vec<(u64, u64)>,
}

impl Floor {
    fn note(&self, shortage: Shortage) {
        self.signs[usize::from(shortage == Shortage::Severe)].set(Some(Instant::now()));
    }

    /// A write waits for as much room as any other does, or small ones would take it all as it comes.
    fn needed_in_turn(&self, shortage: Shortage, own: u64, left: u64) -> u64 {
        let most_needed = &self.most_needed[usize::from(shortage == Shortage::Severe)];
        let others = most_needed.get().map_or(0, |(bytes, _)| bytes);
        if left < own && others <= own {
            most_needed.set(Some((own, Instant::now())));
        }
        own.max(others)
    }

    fn shortage_by_signs(&self) -> Shortage {
        match self.signs.each_ref().map(|sign| sign.get().is_some()) {
            [_, true] => Shortage::Severe,
            [true, false] => Shortage::Mild,
            [false, false] => Shortage::None,
        }
    }

    /// Whether a write has been turned away for a reason that housekeeping has yet to act on.
    pub fn has_news(&self) -> bool {
        self.shortage_by_signs() > self.shortage
    }

    fn compaction_bytes(&self) -> u64 {
        self.compactions.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl DiskStore {
    /// So many 128ths of the reserve, which is 128 MiB outside tests.
    fn reserve(&self, parts: u64) -> u64 {
        self.limits.reserve_bytes * parts / 128
    }

    /// Due whenever the disk has been measured.
    pub fn set_claims(&mut self, claims: Option<Claims>) {
        self.floor.claims = claims;
    }

    /// The room that jobs have taken only until they have ended, and their inputs are gone.
    pub fn borrowed_bytes(&self) -> u64 {
        let volume = &self.table_cache.volume;
        let replaced: u64 = self.replaced_tables.iter().map(|(_, table)| table.meta.bytes).sum();
        volume.unfinished_bytes.load(Ordering::Relaxed) + replaced + volume.trash.bytes()
    }

    /// `None` unless the disk is shared and nearly full.
    fn claims(&self) -> Option<&Claims> {
        let is_nearly_full = self.floor.room.free < NEARLY_FULL_RESERVES * self.limits.reserve_bytes;
        self.floor.claims.as_ref().filter(|_| is_nearly_full)
    }

    /// What the store would owe the disk with one more value and one more job.
    fn claim_with(&self, value_bytes: u64, job_bytes: u64) -> Claim {
        let (floor, logged) = (&self.floor, self.clock - self.floor.clock + value_bytes);
        let written = self.table_cache.volume.unfinished_bytes.load(Ordering::Relaxed);
        Claim {
            log: 2 * (floor.unwritten + logged),
            // A store that rests would never give this up.
            unflushed: (floor.unflushed + logged).saturating_sub(self.resting_bytes()),
            jobs: (floor.compaction_bytes() + self.summaries.flushing).saturating_sub(written) + job_bytes,
        }
    }

    /// The disk is measured last, since a claim shrinks only once its bytes are there.
    fn room_after_claiming(&self, claim: Claim) -> Room {
        let others = self.claims().map(|claims| claims.exchange(claim)).unwrap_or_default();
        Room { free: self.table_cache.volume.free_with_unfinished(), others }
    }

    /// Claims room that the last measurement showed, unless another member has been quicker.
    fn confirm(&self, value_bytes: u64, job_bytes: u64, fits: impl Fn(Room) -> bool) -> bool {
        let Some(claims) = self.claims() else { return true };
        let is_confirmed = fits(self.room_after_claiming(self.claim_with(value_bytes, job_bytes)));
        if !is_confirmed {
            claims.exchange(self.claim_with(0, 0));
        }
        is_confirmed
    }

    /// Due just before a flush or compaction that fits in [`Self::room_for_a_job`] starts.
    pub(super) fn claim_for_a_job(&self, bytes: u64) -> bool {
        self.confirm(0, bytes, |room| bytes <= self.part_for_a_job(room))
    }

    /// So little may be unflushed while the store counts as having nothing to free.
    pub(super) fn resting_bytes(&self) -> u64 {
        self.reserve(2)
    }

    /// See [`ebb_protocol::store::Store::has_room`].
    pub(super) fn keeps_its_floor(&self, shard: ShardId, bytes: u64, taker: Taker) -> bool {
        let fits = |room| self.fits_in(room, shard, bytes, taker);
        fits(self.floor.room) && (bytes < CLAIMED_AT_ONCE_BYTES || self.confirm(bytes, 0, fits))
    }

    fn fits_in(&self, Room { free, others }: Room, shard: ShardId, bytes: u64, taker: Taker) -> bool {
        let floor = &self.floor;
        let logged = self.clock - floor.clock;
        let owed = 2 * floor.unwritten + floor.unflushed + TIMES_WRITTEN * logged;
        let (left, cost) = (free.saturating_sub(owed + others.log + others.unflushed), TIMES_WRITTEN * bytes);
        let running = floor.compaction_bytes() + others.jobs;
        if left >= cost + self.reserve(272) + self.summaries.largest_tree().max(running) {
            return true;
        }
        // Room that others have taken from a large shard is not for writes to win back.
        let own = Some(self.summaries.live_bytes(shard)).filter(|own| *own <= free + self.reserve(128));
        let to_compact = own.unwrap_or(0).max(running);
        let (kept, shortage) = match self.housekeeping.full.contains(&shard) {
            true => (self.reserve(48), Shortage::Severe),
            // The coordinators see the disk while a compaction runs, too.
            false => (self.reserve(144) + to_compact.min(self.reserve(128)), Shortage::Mild),
        };
        let needed = match taker {
            Taker::Primary => floor.needed_in_turn(shortage, cost + kept + to_compact, left),
            // Several primaries fill a disk at once, and what they have logged had better not wait.
            Taker::Follower | Taker::OverdueFollower => cost + kept - self.reserve(32) + to_compact,
        };
        // A follower allows more, so that it takes what its primaries found light.
        let most_burst = if taker == Taker::Primary { LIGHT_BURST } else { LIGHT_BURST * 3 / 2 };
        let is_light = floor.burst + logged <= self.reserve(most_burst);
        let waived = if is_light { kept - self.reserve(48) } else { 0 };
        if left + waived >= needed {
            return true;
        }
        floor.note(shortage);
        let is_small = bytes <= SMALL_WRITE_BYTES as u64;
        let is_resting = !floor.is_freeing
            && (is_small || floor.unwritten + floor.unflushed + logged <= 2 * self.resting_bytes());
        let taken = floor.unwritten + logged + others.log + running + self.summaries.flushing;
        let fits_beside = |kept| free >= taken + bytes + kept;
        if !is_small && !fits_beside(self.reserve(3)) && !floor.has_warned.replace(true) {
            tracing::error!("the disk is full, and writes wait until space is freed");
        }
        // Each member of a shared disk may be resting, and so may those of the other replicas' disks, which send as much.
        let is_shared = floor.claims.is_some();
        let for_primaries = if is_shared { others.unflushed + (2 * cost).min(self.reserve(48)) } else { 0 };
        let for_followers = self.reserve(3) + if is_shared { bytes } else { 0 };
        match taker {
            Taker::Primary if is_small => is_resting && fits_beside(self.reserve(4)),
            Taker::Primary => is_resting && fits_beside(self.reserve(32) + for_primaries),
            Taker::Follower => is_resting && (is_small || fits_beside(for_followers)),
            Taker::OverdueFollower => is_small || fits_beside(for_followers),
        }
    }

    /// Due whenever more than a little has been logged, and now and then for what others do to the disk.
    pub(super) fn measure_room(&mut self) {
        let unwritten = self.log.unwritten_bytes();
        let (now, rate, burst) = (Instant::now(), self.reserve(LIGHT_RATE), self.reserve(LIGHT_BURST));
        let floor = &mut self.floor;
        let seconds = floor.time.replace(now).map_or(f64::INFINITY, |last| (now - last).as_secs_f64());
        let ahead = (floor.burst + self.clock - floor.clock).saturating_sub((seconds * rate as f64) as u64);
        floor.burst = ahead.min(2 * burst);
        (floor.unwritten, floor.unflushed, floor.clock) = (unwritten, self.summaries.memory, self.clock);
        self.floor.room = self.room_after_claiming(self.claim_with(0, 0));
        let Room { free, others } = self.floor.room;
        if free < unwritten + self.summaries.memory + others.unflushed + self.reserve(48) {
            self.floor.note(Shortage::Severe);
        }
        for sign in &mut self.floor.signs {
            sign.get_mut().take_if(|time| time.elapsed() >= SHORTAGE_LASTS);
        }
        for needed in &mut self.floor.most_needed {
            needed.get_mut().take_if(|(_, time)| time.elapsed() >= SHORTAGE_LASTS);
        }
        self.floor.shortage = self.floor.shortage_by_signs();
        *self.floor.has_warned.get_mut() &= self.floor.shortage != Shortage::None;
    }

    pub(super) fn is_short_of_room(&self) -> bool {
        self.floor.shortage != Shortage::None
    }

    /// Others have taken all that the floor should have kept, or an earlier release has.
    pub(super) fn is_out_of_room(&self) -> bool {
        self.floor.room.free < self.reserve(32)
    }

    fn is_writing_tables(&self) -> bool {
        self.jobs.is_running(Lane::Flush) || !self.floor.compactions.is_empty()
    }

    /// What one more flush or compaction may write. On a disk that is short, a lone one gets all but the log's next frames.
    pub(super) fn room_for_a_job(&self) -> u64 {
        self.part_for_a_job(self.floor.room)
    }

    fn part_for_a_job(&self, Room { free, others }: Room) -> u64 {
        let is_alone = self.is_short_of_room() && !self.is_writing_tables() && others.jobs == 0;
        let kept = if is_alone { self.reserve(1).min(free / 4) } else { self.reserve(32) };
        let taken = self.floor.unwritten + self.floor.compaction_bytes() + self.summaries.flushing;
        free.saturating_sub(kept + taken + others.log + others.jobs)
    }

    /// Due once the jobs that fit have started.
    pub(super) fn free_the_rest(&mut self) {
        let has_unfinished_work = self.summaries.memory > self.resting_bytes()
            || self.summaries.space.garbage > self.resting_bytes();
        let is_any_writing = self.is_writing_tables() || self.floor.room.others.jobs > 0;
        let is_stuck = self.is_out_of_room() && has_unfinished_work && !is_any_writing;
        if is_stuck {
            self.give_up_mirrors();
        }
        // The two newest segments always stay, and a batch of large values makes one far longer than it should be.
        let has_long_tail = self.newest_segments_bytes.iter().sum::<u64>() > 3 * self.segment_bytes();
        if has_long_tail && (self.is_short_of_room() || self.is_short_of_log_room()) {
            self.housekeeping.early_rolls = self.housekeeping.early_rolls.max(1);
        }
        self.floor.is_freeing = self.is_writing_tables()
            || !self.replaced_tables.is_empty()
            || self.table_cache.volume.trash.is_busy();
        // Nor do the others on the disk report what they free.
        let may_change = self.floor.is_freeing || self.floor.unwritten > 0 || self.floor.claims.is_some();
        if self.is_short_of_room() && may_change {
            self.log.set_alarm(LOOK_GAP);
        }
    }

    /// The log needs no mirror to go on, and a disk that can't flush has nothing else to give.
    fn give_up_mirrors(&self) {
        let volume = &self.table_cache.volume;
        for number in volume.list(Kind::Mirror).unwrap_or_default() {
            volume.remove(volume.path(Kind::Mirror, number));
        }
    }
}
