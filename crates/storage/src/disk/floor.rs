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
//! Members that share a disk can't see what the others owe. So on a full shard each counts its writes once for every member,
//! and they pass the floor in turns.

use std::cell::Cell;
use std::time::{Duration, Instant, UNIX_EPOCH};

use ebb_protocol::ShardId;
use ebb_protocol::store::{SMALL_WRITE_BYTES, Taker};

use super::DiskStore;
use super::jobs::Lane;
use super::volume::Kind;
use crate::Neighbors;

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
/// Within this, what one member has logged shows in the free space that the next one measures.
const TURN_MILLIS: u64 = 250;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    #[default]
    None,
    /// A shard that takes new data has met its floor.
    Mild,
    /// A full shard has, so any garbage is worth a compaction.
    Severe,
}

/// The disk as of the last measurement.
#[derive(Default)]
pub struct Floor {
    /// With the tables that are still being written.
    free: u64,
    /// What the log has yet to write.
    unwritten: u64,
    /// Logged, and yet to be flushed.
    unflushed: u64,
    clock: u64,
    time: Option<Instant>,
    /// How far the log is ahead of [`LIGHT_RATE`], up to two bursts.
    burst: u64,
    is_freeing: bool,
    neighbors: Neighbors,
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

    /// A disk's members share a clock.
    fn has_turn(&self) -> bool {
        let turn = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64 / TURN_MILLIS;
        turn % (self.neighbors.count + 1) == self.neighbors.ahead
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
    pub fn set_neighbors(&mut self, neighbors: Neighbors) {
        self.floor.neighbors = neighbors;
    }

    /// So little may be unflushed while the store counts as having nothing to free.
    pub(super) fn resting_bytes(&self) -> u64 {
        self.reserve(2)
    }

    /// See [`ebb_protocol::store::Store::has_room`].
    pub(super) fn keeps_its_floor(&self, shard: ShardId, bytes: u64, taker: Taker) -> bool {
        let floor = &self.floor;
        let logged = self.clock - floor.clock;
        let owed = 2 * floor.unwritten + floor.unflushed + TIMES_WRITTEN * logged;
        let is_shared =
            floor.neighbors.count > 0 && taker == Taker::Primary && self.housekeeping.full.contains(&shard);
        let by_neighbors = if is_shared { floor.neighbors.count * (owed + TIMES_WRITTEN * bytes) } else { 0 };
        let (left, cost) = (floor.free.saturating_sub(owed + by_neighbors), TIMES_WRITTEN * bytes);
        let running = floor.compaction_bytes();
        if left >= cost + self.reserve(272) + self.summaries.largest_tree().max(running) {
            return true;
        }
        // Room that others have taken from a large shard is not for writes to win back.
        let own = Some(self.summaries.live_bytes(shard)).filter(|own| *own <= floor.free + self.reserve(128));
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
        let fits_beside =
            |parts| floor.free >= floor.unwritten + logged + running + bytes + self.reserve(parts);
        if !is_small && !fits_beside(3) && !floor.has_warned.replace(true) {
            tracing::error!("the disk is full, and writes wait until space is freed");
        }
        match taker {
            // The other replicas' disks have their turns at the same time, and send as much.
            Taker::Primary if is_shared && !is_small => {
                is_resting && floor.has_turn() && fits_beside(48 + (2 * cost / self.reserve(1)).min(32))
            }
            Taker::Primary => is_resting && fits_beside(if is_small { 4 } else { 32 }),
            Taker::Follower => is_resting && (is_small || fits_beside(3)),
            Taker::OverdueFollower => is_small || fits_beside(3),
        }
    }

    /// Due whenever more than a little has been logged, and now and then for what others do to the disk.
    pub(super) fn measure_room(&mut self) {
        let (free, unwritten) = (self.table_cache.volume.free_with_unfinished(), self.log.unwritten_bytes());
        let (now, rate, burst) = (Instant::now(), self.reserve(LIGHT_RATE), self.reserve(LIGHT_BURST));
        let floor = &mut self.floor;
        let seconds = floor.time.replace(now).map_or(f64::INFINITY, |last| (now - last).as_secs_f64());
        let ahead = (floor.burst + self.clock - floor.clock).saturating_sub((seconds * rate as f64) as u64);
        floor.burst = ahead.min(2 * burst);
        (floor.free, floor.unwritten, floor.unflushed, floor.clock) =
            (free, unwritten, self.summaries.memory, self.clock);
        if free < unwritten + self.summaries.memory + self.reserve(48) {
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
        self.floor.free < self.reserve(32)
    }

    fn is_writing_tables(&self) -> bool {
        self.jobs.is_running(Lane::Flush) || !self.floor.compactions.is_empty()
    }

    /// What one more flush or compaction may write. On a disk that is short, a lone one gets all but the log's next frames.
    pub(super) fn room_for_a_job(&self) -> u64 {
        let is_alone = self.is_short_of_room() && !self.is_writing_tables();
        let kept = if is_alone { self.reserve(1).min(self.floor.free / 4) } else { self.reserve(32) };
        let taken = self.floor.unwritten + self.floor.compaction_bytes() + self.summaries.flushing;
        self.floor.free.saturating_sub(kept + taken)
    }

    /// Due once the jobs that fit have started.
    pub(super) fn free_the_rest(&mut self) {
        let has_unfinished_work = self.summaries.memory > self.resting_bytes()
            || self.summaries.space.garbage > self.resting_bytes();
        let is_stuck = self.is_out_of_room() && has_unfinished_work && !self.is_writing_tables();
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
        let awaits_turn = self.floor.shortage == Shortage::Severe && self.floor.neighbors.count > 0;
        if awaits_turn || self.is_short_of_room() && (self.floor.is_freeing || self.floor.unwritten > 0) {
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
