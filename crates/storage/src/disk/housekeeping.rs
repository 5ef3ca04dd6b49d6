//! Decides what to flush and scrub and when to hold writes back, and takes in the results of jobs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::DiskStore;
use super::garbage::Debt;
use super::governor::GOVERNOR;
use super::jobs::{FlushInput, FlushPlan, Flushed, Lane, Report, Subject};
use super::log::record::Record;
use super::replica::Replica;
use super::table::{Fault, Table};
use super::tree::Run;
use super::volume::{is_full, stop};

/// How much of a backlog one call applies.
pub const CATCH_UP_SLICE_BYTES: usize = 512 << 10;
const WARNING_GAP: Duration = Duration::from_secs(2);
const FULL_DISK_RETRY: Duration = Duration::from_secs(1);
/// Each tick scrubs at least this much, and enough to get through everything in `SCRUB_TICKS`: a week.
const MIN_SCRUB_BYTES: u64 = 4 << 20;
const SCRUB_TICKS: u64 = 40_000;
/// How much of the window the log fills before a sweep of flushes, and during one. The first may come much
/// sooner, so that members which start together don't go on sweeping together.
const SWEEP_PERCENT: (u64, u64) = (50, 75);
const FIRST_SWEEP_PERCENT: (u64, u64) = (12, 75);
const SWEEP_LENGTH_PERCENT: (u64, u64) = (0, 20);
/// Syncs slow down from the first number of runs in one tree, and all but stop at the second.
const CROWDED_RUNS: (u64, u64) = (40, 56);
/// The same for the merging that writes owe, in windows.
const DEBT_WINDOWS: (u64, u64) = (1, 4);
/// Merges pay that debt without a report.
const DEBT_LOOK_GAP: Duration = Duration::from_millis(50);
const LIVE_BYTES_PER_TRASH_BYTE: u64 = 12;
/// A shard that is short of room is flushed this often, since only a flush finds garbage.
const COMPACT_FLUSH_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Activity {
    #[default]
    Writing,
    NoneSinceTick,
    /// Nothing was written between two ticks, so memory is being given back.
    Quiet,
}

#[derive(Default)]
pub struct Housekeeping {
    /// Something other than an append has happened since the last look at the replicas.
    pub due: bool,
    clock_at_last_look: u64,
    /// By the clock. Replicas with older entries are yet to be flushed in this sweep.
    sweep_began: u64,

    next_tick: Option<Instant>,
    clock_at_last_tick: u64,
    /// Shards that may hide deleted data, and that no sweep has flushed for a whole tick.
    overdue_flushes: BTreeSet<ShardId>,
    pub activity: Activity,
    waits_for_space: bool,
    pressure: f64,
    pub delay: Duration,
    pub debt: Debt,
    pub kept_compact: BTreeSet<ShardId>,
    /// Those of them whose flush is due, and when the next ones will be.
    compact_flushes: BTreeSet<ShardId>,
    next_compact_flushes: Option<Instant>,
    last_warning: Option<Instant>,
    /// Tables are scrubbed in the order of their numbers.
    pub last_scrubbed: u64,
    scrub_debt: u64,
}

impl DiskStore {
    /// Has these shards, and no others, give back garbage promptly, at the cost of more merging.
    pub fn keep_compact(&mut self, shards: BTreeSet<ShardId>) {
        self.housekeeping.kept_compact = shards;
        self.look_again_soon();
    }

    /// How far flushes and merges are behind: 0 if they aren't, and 1 if they are as far as they may get.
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
            self.housekeeping.waits_for_space = false;
            self.housekeeping.due = true;
            self.tick();
        }
        let logged = self.clock - self.housekeeping.clock_at_last_look;
        if std::mem::take(&mut self.housekeeping.due) || logged >= self.limits.window_bytes / 512 {
            self.housekeeping.clock_at_last_look = self.clock;
            // So that a replica gains on its log, however quickly that grows.
            self.continue_catching_up(CATCH_UP_SLICE_BYTES + 2 * logged as usize);
            self.look_at_replicas();
        }
    }

    fn look_at_replicas(&mut self) {
        for bad in std::mem::take(&mut self.bad_tables) {
            self.give_up_table(&bad);
        }
        let held_log_bytes = self.limits.held_log_bytes;
        let trimmed =
            self.replicas.iter_mut().filter_map(|(&shard, it)| it.trim(held_log_bytes).then_some(shard));
        trimmed.collect::<Vec<_>>().into_iter().for_each(|shard| self.log_manifest(shard));
        self.schedule_compact_flushes();
        if !self.housekeeping.waits_for_space {
            self.start_flushes();
            self.start_merges();
        }
        self.bound_space();
        self.housekeeping.pressure = self.measure_pressure();
        self.set_delay(self.limits.longest_delay.mul_f64(self.housekeeping.pressure.powi(2)));
        let pins = self.replicas.values().filter_map(|replica| replica.oldest);
        self.oldest_pinned_segment = pins.map(|stamp| stamp.segment).min().unwrap_or(self.log.segment);
        self.schedule_tick();
    }

    fn memory(&self) -> u64 {
        self.replicas.values().map(Replica::memory).sum()
    }

    fn continue_catching_up(&mut self, slice_bytes: usize) {
        // One that has filled its memtable waits for the flush, whose report brings us back here.
        let limit = self.limits.window_bytes / 3;
        let has_room = self.memory() < self.limits.window_bytes;
        let may_go_on =
            |replica: &Replica| replica.unflushed_cost < limit && (has_room || replica.unflushed_cost == 0);
        let behind = self.replicas.iter().find(|(_, replica)| replica.is_catching_up() && may_go_on(replica));
        if let Some((&shard, _)) = behind {
            self.catch_up(shard, slice_bytes);
            self.look_again_soon();
        }
    }

    pub(super) fn look_again_soon(&mut self) {
        self.housekeeping.due = true;
        self.jobs.reporter.wake();
    }

    /// A number from 0 to 99 that differs between shards and members, and from one time to the next. Under
    /// an even load they would otherwise all flush, and all merge, at the same moment.
    pub(super) fn jitter(&self, shard: ShardId, occasion: u64) -> u64 {
        xxh3_64_with_seed(&occasion.to_le_bytes(), self.mark.disk.0 ^ u64::from(shard.0)) % 100
    }

    fn schedule_compact_flushes(&mut self) {
        let (housekeeping, now) = (&mut self.housekeeping, Instant::now());
        if housekeeping.kept_compact.is_empty() {
            return housekeeping.compact_flushes.clear();
        }
        if housekeeping.next_compact_flushes.take_if(|time| *time <= now).is_some() {
            housekeeping.compact_flushes.clone_from(&housekeeping.kept_compact);
        }
        self.log.set_alarm(*housekeeping.next_compact_flushes.get_or_insert(now + COMPACT_FLUSH_GAP) - now);
    }

    fn start_flushes(&mut self) {
        self.start_sweep_if_due();
        while self.jobs.has_room(Lane::Flush) {
            let is_short = self.memory() >= self.limits.window_bytes;
            let is_quiet = self.housekeeping.activity == Activity::Quiet;
            let due = self.replicas.iter().filter(|(shard, replica)| {
                let can_free_memory = replica.unflushed_cost > 0
                    || replica.backlog.first_recent().is_some_and(|first| first <= replica.state.committed);
                let is_due = replica.must_flush
                    || replica.unflushed_cost > 0 && self.housekeeping.compact_flushes.contains(shard)
                    || replica.unflushed_cost > 0 && self.housekeeping.overdue_flushes.contains(shard)
                    || self.is_swept_now(**shard, replica)
                    || can_free_memory
                        && (is_short || is_quiet || replica.memory() >= self.limits.window_bytes / 3);
                is_due && !replica.flushing
            });
            let Some((&shard, _)) = due.max_by_key(|(_, replica)| replica.memory()) else { return };
            self.start_flush(shard);
        }
    }

    /// Flushes all shards, one soon after another, once the log is long. If each had a period of its own, the
    /// log would always be that long, and a restart would read twice as much.
    fn start_sweep_if_due(&mut self) {
        let oldest = self.replicas.values().filter_map(|replica| replica.oldest).map(|it| it.clock).min();
        let Some(oldest) = oldest.filter(|&oldest| oldest >= self.housekeeping.sweep_began) else { return };
        let percents = if self.housekeeping.sweep_began == 0 { FIRST_SWEEP_PERCENT } else { SWEEP_PERCENT };
        if self.clock - oldest >= self.part_of_window(percents, ShardId(0)) {
            self.housekeeping.sweep_began = self.clock;
        }
    }

    fn is_swept_now(&self, shard: ShardId, replica: &Replica) -> bool {
        let began = self.housekeeping.sweep_began;
        replica.oldest.is_some_and(|oldest| oldest.clock < began)
            && self.clock >= began + self.part_of_window(SWEEP_LENGTH_PERCENT, shard)
    }

    fn part_of_window(&self, (least, most): (u64, u64), shard: ShardId) -> u64 {
        let hundredths = least * 100 + (most - least) * self.jitter(shard, self.housekeeping.sweep_began);
        self.limits.window_bytes * hundredths / 10_000
    }

    fn start_flush(&mut self, shard: ShardId) {
        let started = self.now();
        self.housekeeping.compact_flushes.remove(&shard);
        self.housekeeping.overdue_flushes.remove(&shard);
        let replica = self.replicas.get_mut(&shard).expect("the shard was just found");
        let committed = replica.state.committed;
        for entry in replica.backlog.recent(committed, u64::MAX) {
            self.log.push(&Record::Repeat(shard, &entry.0));
        }
        let spilled_up_to = if replica.keeps_flushed_entries() { committed } else { 0 };
        let spilled = replica.backlog.recent(0, spilled_up_to).cloned().collect();
        let memtables = replica.tree.memtables.clone();
        replica.tree.memtables.insert(0, Arc::default());
        replica.flushing = true;

        let (applied, cost) = (replica.tree.applied, replica.unflushed_cost);
        let plan = FlushPlan { memtables: memtables.len(), cost, applied, committed, started };
        let subject = Subject { shard, ranks: self.sharding.ranks(shard), incarnation: replica.incarnation };
        let older_runs = if replica.treeless { Vec::new() } else { replica.tree.runs.clone() };
        self.jobs.flush(subject, plan, FlushInput { memtables, older_runs, spilled });
    }

    fn take_report(&mut self, report: Report) {
        match report {
            Report::Flushed(subject, plan, flushed) => self.finish_flush(subject, plan, flushed),
            Report::Merged(subject, inputs, merged) => self.finish_merge(subject, &inputs, merged),
            Report::Scrubbed(bad_tables) => self.bad_tables.extend(bad_tables),
            Report::Damaged(bad) => self.bad_tables.push(bad),
        }
    }

    fn unchanged(&mut self, subject: &Subject) -> Option<&mut Replica> {
        self.replicas.get_mut(&subject.shard).filter(|replica| replica.incarnation == subject.incarnation)
    }

    fn finish_flush(&mut self, subject: Subject, plan: FlushPlan, flushed: Result<Flushed, Fault>) {
        let held_log_bytes = self.limits.held_log_bytes;
        let Some(replica) = self.unchanged(&subject) else { return };
        replica.flushing = false;
        let Flushed { run, spills } = match flushed {
            Ok(flushed) => flushed,
            Err(fault) => {
                // Or each attempt on a full disk would leave one more.
                replica.tree.memtables.retain(|memtable| !memtable.rows().is_empty());
                return self.take_fault(fault);
            }
        };
        let tree = &mut replica.tree;
        tree.memtables.truncate(tree.memtables.len() - plan.memtables);
        tree.runs.splice(..0, run);
        tree.flushed = plan.applied;
        replica.unflushed_cost -= plan.cost;
        replica.backlog.add_spills(spills);
        replica.trim(held_log_bytes);
        // If the log came to be held during the flush, its entries are still here, and the next one spills them.
        match replica.backlog.first_recent() {
            None => replica.oldest = None,
            Some(first) if first > plan.committed => replica.oldest = replica.oldest.max(Some(plan.started)),
            Some(_) => {}
        }
        let is_repair = std::mem::take(&mut replica.must_flush);
        self.log_manifest(subject.shard);
        if is_repair {
            self.replica(subject.shard).repair = self.log.pending();
        }
    }

    fn finish_merge(&mut self, subject: Subject, inputs: &[u64], merged: Result<Option<Run>, Fault>) {
        let Some(replica) = self.unchanged(&subject) else { return };
        let runs = &mut replica.tree.runs;
        let first =
            runs.iter().position(|run| run.id() == inputs[0]).expect("runs stay while they are merged");
        let inputs = first..first + inputs.len();
        let is_trim = inputs.len() == 1 && runs[first].clip.is_some();
        match merged {
            // It replaces two tables at most, and spares a copy the rows of other shards.
            Ok(run) if is_trim => {
                let held = runs[first].held;
                runs.splice(inputs, run.map(|run| run.with_hold(held)));
                self.log_manifest(subject.shard);
            }
            // It began before a copy did, which must find the same files if it is resumed.
            Ok(_) if runs[inputs.clone()].iter().any(|run| run.held) => {
                runs[inputs].iter_mut().for_each(|run| run.merging = false);
            }
            Ok(run) => {
                runs.splice(inputs, run);
                self.log_manifest(subject.shard);
            }
            Err(fault) => {
                runs[inputs].iter_mut().for_each(|run| run.merging = false);
                self.take_fault(fault);
            }
        }
    }

    fn take_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Input(bad) => self.bad_tables.push(bad),
            Fault::Output(error) if is_full(&error) => {
                tracing::error!("the disk is full, and flushes wait until space is freed");
                self.housekeeping.waits_for_space = true;
                self.log.set_alarm(FULL_DISK_RETRY);
            }
            Fault::Output(error) => stop("a table can't be written", error),
        }
    }

    fn set_delay(&mut self, delay: Duration) {
        let worth_a_warning = self.limits.longest_delay / 20;
        if delay >= worth_a_warning
            && self.housekeeping.last_warning.is_none_or(|time| time.elapsed() > WARNING_GAP)
        {
            self.housekeeping.last_warning = Some(Instant::now());
            let (unflushed_mib, runs) = (self.memory() >> 20, self.most_runs());
            let garbage_percent = (self.space().garbage_ratio() * 100.0) as u64;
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
        let (space, window) = (self.space(), self.limits.window_bytes);
        self.table_cache.volume.trash.tolerate(window.max(space.live / LIVE_BYTES_PER_TRASH_BYTE));
        let price = if self.jobs.is_merging() { space.price(window) } else { 0.0 };
        self.housekeeping.debt.update(price, self.clock, self.jobs.merged_bytes());
        if self.housekeeping.debt.bytes > window * DEBT_WINDOWS.0 {
            self.log.set_alarm(DEBT_LOOK_GAP);
        }
    }

    /// Every write waits for a sync, so slower syncs hold writers to the pace of flushes and merges.
    fn measure_pressure(&self) -> f64 {
        let excess =
            |value: u64, (low, high): (u64, u64)| value.saturating_sub(low) as f64 / (high - low) as f64;
        let window = self.limits.window_bytes;
        let runs = if self.jobs.is_merging() { self.most_runs() } else { 0 };
        // Uncommitted entries can't be flushed, and only a sync gets them committed.
        let is_flushing = self.jobs.is_running(Lane::Flush) || self.housekeeping.waits_for_space;
        let memory = if is_flushing { self.memory() } else { 0 };
        let pressure = excess(memory, (window, window * 7 / 4))
            .max(excess(runs, CROWDED_RUNS))
            .max(excess(self.housekeeping.debt.bytes, (window * DEBT_WINDOWS.0, window * DEBT_WINDOWS.1)));
        GOVERNOR.note_behind(pressure > 0.0);
        pressure.min(1.0)
    }

    /// An empty store sets no timer.
    fn schedule_tick(&mut self) {
        let has_tables = || self.replicas.values().any(|replica| !replica.logged_tables.is_empty());
        if self.housekeeping.next_tick.is_none() && (has_tables() || self.has_memory_to_give_back()) {
            // Members that started together would otherwise all scrub at the same moment.
            let wait = self.limits.tick.mul_f64(rand::random_range(0.5..1.5));
            self.housekeeping.next_tick = Some(Instant::now() + wait);
            self.log.set_alarm(wait);
        }
    }

    fn has_memory_to_give_back(&self) -> bool {
        self.memory() >= self.limits.window_bytes / 32
    }

    fn tick(&mut self) {
        let Some(time) = self.housekeeping.next_tick else { return };
        if let Some(wait) = time.checked_duration_since(Instant::now()) {
            return self.log.set_alarm(wait);
        }
        self.housekeeping.next_tick = None;
        let is_quiet = self.housekeeping.activity != Activity::Writing && self.has_memory_to_give_back();
        self.housekeeping.activity = if is_quiet { Activity::Quiet } else { Activity::NoneSinceTick };
        let last_tick = std::mem::replace(&mut self.housekeeping.clock_at_last_tick, self.clock);
        let overdue = self.replicas.iter().filter(|(_, replica)| {
            replica.oldest.is_some_and(|oldest| oldest.clock < last_tick) && replica.tree.may_have_shrunk()
        });
        self.housekeeping.overdue_flushes = overdue.map(|(shard, _)| *shard).collect();
        self.scrub_some();
    }

    fn scrub_some(&mut self) {
        let sound = self.replicas.values().flat_map(|replica| {
            replica.tree.tables().filter(|_| !replica.treeless).chain(&replica.backlog.spills)
        });
        let mut tables: Vec<&Arc<Table>> = sound.collect();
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
        for table in tables {
            if housekeeping.scrub_debt >= share {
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
