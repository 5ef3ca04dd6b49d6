//! Looks at the replicas that have changed, starts the jobs that are due, and decides when to hold writes back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{PendingRead, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::DiskStore;
use super::compactions::{Activity, CompactionPolicy};
use super::floor::Shortage;
use super::garbage::Debt;
use super::governor::GOVERNOR;
use super::jobs::{Lane, Report, Subject};
use super::log::scrub::LogScrub;
use super::replica::Replica;
use super::summary::Summary;
use super::table::{Fault, Table};
use super::volume::{is_full, stop};

/// How much of a backlog one call applies.
pub const CATCH_UP_SLICE_BYTES: usize = 512 << 10;
const WARNING_GAP: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// On average a tick scrubs at least this much, and enough to get through everything in `SCRUB_TICKS`: a week.
const MIN_SCRUB_BYTES: u64 = 4 << 20;
const SCRUB_TICKS: u64 = 40_000;
/// It is read in lots of this much, since less would overrate a disk that allows bursts.
const SCRUB_LOT_BYTES: u64 = 16 << 20;
/// Syncs slow down from the first number of runs in one tree, and all but stop at the second.
const CROWDED_RUNS: (u64, u64) = (40, 56);
/// The same for the compaction that writes owe, in windows.
const DEBT_WINDOWS: (u64, u64) = (1, 4);
/// Compactions pay that debt without a report.
const DEBT_LOOK_GAP: Duration = Duration::from_millis(50);
const LIVE_BYTES_PER_TRASH_BYTE: u64 = 12;

#[derive(Default)]
pub struct Housekeeping {
    /// Something other than an append has happened since the last look at the replicas.
    pub due: bool,
    clock_at_last_look: u64,
    /// The read that a replica which is catching up waits for.
    awaited_entries: Option<PendingRead>,
    /// The one under which the summaries were made.
    pub compaction_policy: CompactionPolicy,
    pub defers_compactions: bool,
    pub map_sharding: Sharding,
    next_tick: Option<Instant>,
    clock_at_last_tick: u64,
    pub activity: Activity,
    /// Nothing was written between the last two ticks.
    pub was_idle: bool,
    /// After a failed job, no other starts before this.
    pub retry_at: Option<Instant>,
    pressure: f64,
    pub delay: Duration,
    pub debt: Debt,
    pub kept_compact: BTreeSet<ShardId>,
    /// Those that refuse writes for lack of room.
    pub full: BTreeSet<ShardId>,
    /// How many segments are to be started without waiting for the one before to fill.
    pub early_rolls: u8,
    last_warning: Option<Instant>,
    /// Tables are scrubbed in the order of their numbers.
    pub last_scrubbed: u64,
    scrub_debt: u64,
    pub log_scrub: LogScrub,
}

impl DiskStore {
    /// These shards, and no others, refuse writes, so their deletions are compacted even if a copy holds their files.
    pub fn note_full(&mut self, shards: BTreeSet<ShardId>) {
        self.housekeeping.full = shards;
    }

    /// Has these shards, and no others, give back garbage promptly, at the cost of more compaction.
    ///
    /// They are flushed for that, which writes their recent entries a second time, so the log gives back its space too.
    pub fn keep_compact(&mut self, shards: BTreeSet<ShardId>) {
        if !shards.is_subset(&self.housekeeping.kept_compact) {
            // The two newest segments always stay, so they had better be empty.
            self.housekeeping.early_rolls = 2;
        }
        self.housekeeping.kept_compact = shards;
        self.replicas.mark_all_changed();
        self.look_again_soon();
    }

    /// How far flushes and compactions are behind: 0 if they aren't, and 1 if they are as far as they may get.
    pub fn back_pressure(&self) -> f64 {
        self.housekeeping.pressure
    }

    /// How long each sync is held back for that.
    pub fn throttle(&self) -> Duration {
        self.housekeeping.delay
    }

    pub(super) fn keep_up(&mut self) {
        while let Some(report) = self.jobs.next_report() {
            self.take_report(report);
            self.housekeeping.due = true;
        }
        if self.log.alarm_rang() {
            self.housekeeping.retry_at.take_if(|time| *time <= Instant::now());
            self.housekeeping.due = true;
            self.tick();
        }
        let entries = self.housekeeping.awaited_entries.take_if(|read| read.is_done());
        self.housekeeping.due |= entries.is_some() || self.floor.has_news();
        let logged = self.clock - self.housekeeping.clock_at_last_look;
        if std::mem::take(&mut self.housekeeping.due) || logged >= self.limits.window_bytes / 512 {
            self.housekeeping.clock_at_last_look = self.clock;
            self.look_at_replicas();
            // So that a replica gains on its log, however quickly that grows.
            self.continue_catching_up(CATCH_UP_SLICE_BYTES + 2 * logged as usize);
        }
    }

    fn look_at_replicas(&mut self) {
        self.recheck_suspects();
        self.call_off_needless_mends();
        self.flush_from_damaged_log();
        for shard in self.replicas.changed().to_vec() {
            self.drop_suspect_entries(shard);
            self.let_deletions_compact(shard);
            self.clip_to_bounds(shard);
            let backed_up = self.backed_up(shard);
            if self.replicas.change(shard).trim(self.limits.held_log_bytes, backed_up) {
                self.log_manifest(shard);
            }
        }
        self.summarize();
        self.measure_room();
        let policy = self.compaction_policy();
        if std::mem::replace(&mut self.housekeeping.compaction_policy, policy) != policy {
            self.replicas.mark_all_changed();
            self.summarize();
        }
        self.schedule_compact_flushes();
        match self.housekeeping.retry_at {
            Some(time) => self.log.set_alarm(time.saturating_duration_since(Instant::now())),
            // Compactions go first, since a flush might take the last room that one fits in.
            None => {
                self.start_compactions();
                self.start_flushes();
            }
        }
        self.free_the_rest();
        self.bound_space();
        self.housekeeping.pressure = self.measure_pressure();
        self.set_delay(self.limits.longest_delay.mul_f64(self.housekeeping.pressure.powi(2)));
        self.oldest_pinned_segment = self.summaries.oldest().map_or(self.log.segment, |stamp| stamp.segment);
        self.schedule_tick();
    }

    /// A copy may be paused for days. If it keeps a shard from taking writes, it had better take the compacted files later.
    fn let_deletions_compact(&mut self, shard: ShardId) {
        let has_deletions = || self.replicas[&shard].tree.tables().any(|table| table.meta.deletions > 0);
        let holds_writes_up =
            || self.floor.shortage == Shortage::Severe && self.replicas[&shard].tree.space().garbage > 0;
        if self.housekeeping.full.contains(&shard) && (has_deletions() || holds_writes_up()) {
            self.replicas.change(shard).tree.runs.iter_mut().for_each(|run| run.held = false);
        }
    }

    /// A receiver that has no room for these files may have room for them without their garbage. The next offer holds them
    /// again. Where room is no concern they stay held, since a cut link looks the same, and its copy is to be resumed.
    fn let_declined_files_compact(&mut self, shard: ShardId) {
        if self.housekeeping.kept_compact.contains(&shard) && self.replicas.contains_key(&shard) {
            self.replicas.change(shard).tree.runs.iter_mut().for_each(|run| run.held = false);
        }
    }

    pub(super) fn summarize(&mut self) {
        while let Some(shard) = self.replicas.next_changed() {
            self.summaries.update(shard, Summary::of(&self.replicas[&shard], self.compaction_needs(shard)));
        }
    }

    fn continue_catching_up(&mut self, slice_bytes: usize) {
        // One that has filled its memtable waits for the flush, whose report brings us back here.
        let limit = self.window_bytes() / 3;
        let has_room = self.summaries.memory < self.window_bytes();
        let may_go_on = |replica: &Replica| {
            replica.unflushed_cost < limit
                && (has_room || replica.unflushed_cost == 0)
                && self.suspects.last_entry(replica) <= replica.tree.applied
        };
        let behind = self.summaries.catching_up.iter().find(|(_, shard)| may_go_on(&self.replicas[shard]));
        if let Some(&(_, shard)) = behind.filter(|_| !self.must_wait_for_flush()) {
            if !self.catch_up(shard, slice_bytes) {
                self.housekeeping.awaited_entries = self.reads.pending.last().cloned();
                return;
            }
            // After a restart or a split, no copy is waiting to see this.
            self.damage_news.extend((!self.replicas[&shard].state.log_only).then_some(shard));
            self.look_again_soon();
        }
    }

    pub(super) fn look_again_soon(&mut self) {
        self.housekeeping.due = true;
        self.jobs.reporter.wake();
    }

    /// A number from 0 to 99 that differs between shards and members, and from one time to the next. Under
    /// an even load they would otherwise all flush, and all compact, at the same moment.
    pub(super) fn jitter(&self, shard: ShardId, occasion: u64) -> u64 {
        xxh3_64_with_seed(&occasion.to_le_bytes(), self.high_water.disk.0 ^ u64::from(shard.0)) % 100
    }

    fn take_report(&mut self, report: Report) {
        if let Report::Flushed(subject, _, Err(fault)) | Report::Compacted(subject, _, Err(fault)) = &report
            && let Some(cause) = fault.damaged_output()
        {
            tracing::error!(shard = %subject.shard, "found damage in a new table, and will write it again: {cause}");
        }
        match report {
            Report::Flushed(subject, plan, flushed) => self.finish_flush(subject, plan, flushed),
            Report::Compacted(subject, inputs, compacted) => {
                self.finish_compaction(subject, &inputs, compacted)
            }
            Report::Scrubbed(bad_tables) => {
                bad_tables.iter().for_each(|bad| self.suspect(bad));
                self.scrub_log();
            }
            Report::LogScrubbed(segment, checked) => {
                let checked = checked.inspect_err(|error| self.read_back.note_log_damage(segment, error));
                self.finish_log_scrub(segment, checked);
            }
            Report::ReadBack(findings) => self.finish_reading_back(findings),
            Report::Upgraded(upgraded) => self.finish_upgrade(upgraded),
            Report::Opened => self.replicas.mark_all_changed(),
            Report::Digested(shard) => self.take_passes(shard),
            Report::Damaged(bad) => self.suspect(&bad),
            Report::Declined(shard) => self.let_declined_files_compact(shard),
            Report::Rechecked(tables) => {
                tables.into_iter().for_each(|(number, checked)| self.finish_recheck(number, checked))
            }
            Report::ReachedHole(subject, from) => self.reached_hole(subject, from),
            Report::Mended(subject, runs, mended) => self.finish_mend(subject, runs, mended),
        }
    }

    pub(super) fn unchanged(&mut self, subject: &Subject) -> Option<&mut Replica> {
        Some(self.replicas.change(subject.shard)).filter(|replica| replica.incarnation == subject.incarnation)
    }

    pub(super) fn take_fault(&mut self, fault: Fault) {
        match fault {
            Fault::CalledOff => {}
            Fault::Input(bad) => {
                self.suspect(&bad);
                self.retry_later();
            }
            Fault::Output(error) if is_full(&error) => {
                tracing::error!("the disk is full, and flushes wait until space is freed");
                self.retry_later();
            }
            Fault::Output(_) if fault.damaged_output().is_some() => self.retry_later(),
            Fault::Output(error) => stop("a table can't be written", error),
        }
    }

    fn retry_later(&mut self) {
        self.housekeeping.retry_at = Some(Instant::now() + RETRY_GAP);
        self.log.set_alarm(RETRY_GAP);
    }

    fn set_delay(&mut self, delay: Duration) {
        let worth_a_warning = self.limits.longest_delay / 20;
        if delay >= worth_a_warning
            && self.housekeeping.last_warning.is_none_or(|time| time.elapsed() > WARNING_GAP)
        {
            self.housekeeping.last_warning = Some(Instant::now());
            let (unflushed_mib, runs) = (self.summaries.memory >> 20, self.summaries.most_runs());
            let garbage_percent = (self.summaries.space.garbage_ratio() * 100.0) as u64;
            tracing::warn!(
                unflushed_mib,
                runs,
                garbage_percent,
                "flushes or merges are behind, so each sync waits {delay:.0?}"
            );
        }
        self.housekeeping.delay = delay;
    }

    fn bound_space(&mut self) {
        let (space, window) = (self.summaries.space, self.limits.window_bytes);
        self.table_cache.volume.trash.tolerate(window.max(space.live / LIVE_BYTES_PER_TRASH_BYTE));
        let price = if self.jobs.is_compacting() { space.price(window) } else { 0.0 };
        self.housekeeping.debt.update(price, self.clock, self.jobs.compacted_bytes());
        if self.housekeeping.debt.bytes > window * DEBT_WINDOWS.0 {
            self.log.set_alarm(DEBT_LOOK_GAP);
        }
    }

    /// Every write waits for a sync, so slower syncs hold writers to the pace of flushes and compactions.
    fn measure_pressure(&self) -> f64 {
        let excess =
            |value: u64, (low, high): (u64, u64)| value.saturating_sub(low) as f64 / (high - low) as f64;
        let window = self.limits.window_bytes;
        let runs = if self.jobs.is_compacting() { self.summaries.most_runs() } else { 0 };
        // Uncommitted entries can't be flushed, and only a sync gets them committed.
        let is_flushing = self.jobs.is_running(Lane::Flush) || self.housekeeping.retry_at.is_some();
        let memory = if is_flushing { self.summaries.memory } else { 0 };
        let pressure = excess(memory, (self.window_bytes(), self.most_unflushed_bytes()))
            .max(excess(runs, CROWDED_RUNS))
            .max(excess(self.housekeeping.debt.bytes, (window * DEBT_WINDOWS.0, window * DEBT_WINDOWS.1)));
        GOVERNOR.note_behind(pressure > 0.0 || self.is_short_of_room());
        GOVERNOR.note_nearly_full(!self.housekeeping.kept_compact.is_empty());
        pressure.min(1.0)
    }

    /// An empty store sets no timer.
    fn schedule_tick(&mut self) {
        let has_data = self.summaries.replicas_with_tables > 0 || self.summaries.oldest().is_some();
        if self.housekeeping.next_tick.is_none() && has_data {
            // Members that started together would otherwise all scrub at the same moment.
            let wait = self.limits.tick.mul_f64(rand::random_range(0.5..1.5));
            self.housekeeping.next_tick = Some(Instant::now() + wait);
            self.log.set_alarm(wait);
        }
    }

    fn has_memory_to_give_back(&self) -> bool {
        self.summaries.memory >= self.limits.window_bytes / 32
    }

    fn tick(&mut self) {
        let Some(time) = self.housekeeping.next_tick else { return };
        if let Some(wait) = time.checked_duration_since(Instant::now()) {
            return self.log.set_alarm(wait);
        }
        self.housekeeping.next_tick = None;
        self.housekeeping.was_idle = self.housekeeping.activity != Activity::Writing;
        let is_quiet = self.housekeeping.was_idle && self.has_memory_to_give_back();
        self.housekeeping.activity = if is_quiet { Activity::Quiet } else { Activity::NoneSinceTick };
        let last_tick = std::mem::replace(&mut self.housekeeping.clock_at_last_tick, self.clock);
        // No sweep has flushed these for a whole tick.
        let overdue = self.replicas.iter().filter(|(_, replica)| {
            replica.oldest.is_some_and(|oldest| oldest.clock < last_tick) && replica.tree.may_have_shrunk()
        });
        self.flushes.for_garbage.extend(overdue.map(|(shard, _)| *shard));
        self.upgrade_some();
        if self.is_near_the_end_of_a_drain() {
            return;
        }
        self.scrub_some();
        // One after the other, since the tables' scrub measures the disk.
        if !self.jobs.is_running(Lane::Scrub) {
            self.scrub_log();
        }
    }

    fn scrub_some(&mut self) {
        let mut tables: Vec<&Arc<Table>> = self.replicas.values().flat_map(Replica::tables_in_use).collect();
        let share =
            MIN_SCRUB_BYTES.max(tables.iter().map(|table| table.meta.bytes).sum::<u64>() / SCRUB_TICKS);
        let housekeeping = &mut self.housekeeping;
        housekeeping.scrub_debt = housekeeping.scrub_debt.saturating_sub(share);
        if !self.jobs.has_room(Lane::Scrub) {
            return;
        }
        tables
            .sort_by_key(|table| table.meta.number.wrapping_sub(housekeeping.last_scrubbed).wrapping_sub(1));
        let mut chosen = Vec::new();
        let lot = if housekeeping.scrub_debt < share { share.max(SCRUB_LOT_BYTES) } else { 0 };
        for table in tables {
            if housekeeping.scrub_debt >= lot {
                break;
            }
            housekeeping.scrub_debt += table.meta.bytes;
            housekeeping.last_scrubbed = table.meta.number;
            chosen.push(table.clone());
        }
        if !chosen.is_empty() {
            self.jobs.scrub(chosen);
        }
    }
}
