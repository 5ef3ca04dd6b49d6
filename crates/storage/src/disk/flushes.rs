//! Chooses which replicas to flush, and takes in the results.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::log::EntryId;
use ebb_protocol::store::Store;

use super::DiskStore;
use super::compactions::Activity;
use super::jobs::{FlushInput, FlushPlan, Flushed, Lane, Subject};
use super::log::record::Record;
use super::replica::Stamp;
use super::split::Clip;
use super::table::Fault;
use super::tree::Run;

/// How much of the window the log fills before a sweep of flushes, and during one. The first may come much
/// sooner, so that members which start together don't go on sweeping together.
const SWEEP_PERCENT: (u64, u64) = (50, 75);
const FIRST_SWEEP_PERCENT: (u64, u64) = (12, 75);
const SWEEP_LENGTH_PERCENT: u64 = 20;
/// A member keeps about 6 KiB for each replica, so this many take what a window may at its fullest.
const REPLICAS_IN_A_WINDOW: u64 = 20_000;
/// A shard that is short of room is flushed this often, since only a flush finds garbage.
const COMPACT_FLUSH_GAP: Duration = Duration::from_secs(2);
/// While larger entries come, a member holds several more copies of them outside its store, as they cross the network.
const HUGE_ENTRY_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct Flushes {
    /// By the clock. Until then the window leaves room for those copies.
    huge_until: u64,
    /// By the clock. Replicas with older entries are yet to be flushed in this sweep.
    sweep_began: u64,
    /// The sweep's next flush is due at this clock, and each later one a step further.
    next_in_sweep: u64,
    sweep_step: u64,
    /// Shards that are to be flushed only to find their garbage.
    pub for_garbage: BTreeSet<ShardId>,
    next_for_compact_shards: Option<Instant>,
    /// Only if it is less than the window.
    log_room: Option<u64>,
    /// See [`Store::keep_for_backup`].
    pub backed_up: Option<BTreeMap<ShardId, u64>>,
}

impl DiskStore {
    pub(super) fn schedule_compact_flushes(&mut self) {
        let (flushes, compact, now) = (&mut self.flushes, &self.housekeeping.kept_compact, Instant::now());
        if compact.is_empty() {
            return;
        }
        if flushes.next_for_compact_shards.take_if(|time| *time <= now).is_some() {
            flushes.for_garbage.extend(compact);
        }
        self.log.set_alarm(*flushes.next_for_compact_shards.get_or_insert(now + COMPACT_FLUSH_GAP) - now);
    }

    /// Due once an entry has been counted on the clock.
    pub(super) fn note_entry(&mut self, bytes: u64) {
        if bytes >= HUGE_ENTRY_BYTES {
            self.flushes.huge_until = self.clock + self.limits.window_bytes;
            self.housekeeping.log_scrub.has_had_a_huge_entry = true;
        }
    }

    /// Whether the last window's worth of entries had one of many megabytes.
    pub fn has_huge_entries(&self) -> bool {
        self.clock < self.flushes.huge_until
    }

    /// What the replicas' own state, and the copies of huge entries, leave of the window.
    pub(super) fn window_bytes(&self) -> u64 {
        let whole = self.limits.window_bytes / if self.has_huge_entries() { 2 } else { 1 };
        whole - whole * (self.replicas.len() as u64).min(REPLICAS_IN_A_WINDOW * 3 / 4) / REPLICAS_IN_A_WINDOW
    }

    /// Keeps the log to about this length, at the cost of more flushes, where the window would let it be longer. Due
    /// whenever the disk has been measured.
    pub fn set_log_room(&mut self, bytes: u64) {
        self.flushes.log_room = Some(bytes).filter(|bytes| *bytes < self.limits.window_bytes);
        // Others may have filled the disk, or freed it.
        if self.is_short_of_log_room() || self.is_short_of_room() {
            self.look_again_soon();
        } else {
            self.measure_room();
        }
    }

    /// The garbage that is not worth a compaction. Like the log it shrinks with the room left, however many share the disk.
    pub(super) fn negligible_garbage(&self) -> u64 {
        self.flushes.log_room.unwrap_or(self.limits.window_bytes) * 3 / 4
    }

    pub(super) fn is_short_of_log_room(&self) -> bool {
        self.flushes.log_room.is_some()
    }

    /// The two newest always stay, with their mirrors, so they are smaller where room is short.
    pub(super) fn segment_bytes(&self) -> u64 {
        let whole = self.limits.segment_bytes;
        self.flushes.log_room.map_or(whole, |room| (room / 4).clamp(whole / 4, whole))
    }

    /// Below one whole segment, more flushes would gain little.
    fn log_bytes(&self) -> u64 {
        self.window_bytes()
            .min(self.flushes.log_room.map_or(u64::MAX, |room| room.max(self.limits.segment_bytes)))
    }

    /// Syncs slow down from the window on, and stop here.
    pub(super) fn most_unflushed_bytes(&self) -> u64 {
        self.window_bytes() * 3 / 2
    }

    /// Whether memory is full, so that no sync may start. Other members send more with each, however slow it is.
    pub(super) fn must_wait_for_flush(&self) -> bool {
        self.summaries.memory >= self.most_unflushed_bytes() && self.jobs.is_running(Lane::Flush)
    }

    pub(super) fn start_flushes(&mut self) {
        self.start_sweep_if_due();
        while self.jobs.has_room(Lane::Flush) {
            let Some(shard) =
                self.next_asked_for().or_else(|| self.next_for_room()).or_else(|| self.next_due())
            else {
                return;
            };
            if self.is_short_of_room() && !self.claim_for_a_job(self.flush_bytes(shard)) {
                return;
            }
            self.start_flush(shard);
            self.summarize();
        }
    }

    /// A copy may be taking the shard off a disk that is short, so its flush need only fit.
    fn next_asked_for(&self) -> Option<ShardId> {
        let is_for_copy = |shard: &ShardId| {
            self.replicas[shard].holds_files && self.flush_bytes(*shard) <= self.room_for_a_job()
        };
        let mut asked = self.summaries.must_flush.iter().map(|&(_, shard)| shard);
        asked.find(|shard| self.may_flush(*shard) || is_for_copy(shard))
    }

    fn next_due(&mut self) -> Option<ShardId> {
        let due = self.next_for_memory().or_else(|| self.next_in_sweep()).or_else(|| self.next_for_garbage());
        due.filter(|shard| self.may_flush(*shard))
    }

    /// The most that its flush would write, with the entries that it spills or logs again.
    fn flush_bytes(&self, shard: ShardId) -> u64 {
        let replica = &self.replicas[&shard];
        let kept_after = replica.keeps_entries_after(self.backed_up(shard)).min(replica.state.committed);
        replica.tree.memtables.iter().map(|memtable| memtable.bytes).sum::<u64>()
            + replica.backlog.memory_after(kept_after)
    }

    /// On a disk that is short, a flush leaves room to compact its shard. One with deletions may make that room enough.
    fn may_flush(&self, shard: ShardId) -> bool {
        if !self.is_short_of_room() {
            return true;
        }
        let has_deletions =
            self.replicas[&shard].tree.memtables.iter().any(|memtable| memtable.deletions > 0);
        let to_compact = if has_deletions { 0 } else { self.summaries.live_bytes(shard) };
        self.flush_bytes(shard) + to_compact <= self.room_for_a_job()
    }

    /// Whether the shards with the oldest entries can be flushed for less than the log would then give back.
    fn do_oldest_pay_for_their_flushes(&self) -> bool {
        let (Some(first), room) = (self.summaries.oldest(), self.room_for_a_job()) else { return false };
        let (mut cost, mut segment) = (0, first.segment);
        for &(oldest, shard) in &self.summaries.by_oldest {
            if std::mem::replace(&mut segment, oldest.segment) < oldest.segment
                && cost <= oldest.clock.saturating_sub(first.clock)
            {
                return true;
            }
            cost += if self.replicas[&shard].flushing { 0 } else { self.flush_bytes(shard) };
            if cost > room {
                return false;
            }
        }
        true
    }

    /// The oldest entries go first, since they keep the log from giving back its segments.
    fn next_for_room(&self) -> Option<ShardId> {
        let unflushed = self.summaries.memory - self.summaries.flushing;
        if !self.is_short_of_room()
            || unflushed <= self.resting_bytes() && self.summaries.must_flush.is_empty()
        {
            return None;
        }
        let by_oldest = self.summaries.by_oldest.iter().map(|&(_, shard)| shard);
        let mut due = by_oldest.filter(|shard| self.replicas[shard].is_worth_a_flush());
        let oldest = due.clone().next().filter(|it| {
            self.may_flush(*it)
                || self.flush_bytes(*it) <= self.room_for_a_job() && self.do_oldest_pay_for_their_flushes()
        });
        oldest.or_else(|| due.find(|shard| self.may_flush(*shard)))
    }

    fn next_for_memory(&self) -> Option<ShardId> {
        let (&(memory, shard), window) = (self.summaries.flushable.last()?, self.window_bytes());
        let is_quiet = self.housekeeping.activity == Activity::Quiet;
        (is_quiet || self.summaries.memory >= window || memory >= window / 3).then_some(shard)
    }

    /// Flushes all shards, one soon after another, once the log is long. If each had a period of its own, the
    /// log would always be that long, and a restart would read twice as much.
    fn start_sweep_if_due(&mut self) {
        let (began, window) = (self.flushes.sweep_began, self.log_bytes());
        let Some(oldest) = self.summaries.oldest().filter(|oldest| oldest.clock >= began) else { return };
        let (least, most) = if began == 0 { FIRST_SWEEP_PERCENT } else { SWEEP_PERCENT };
        let hundredths = least * 100 + (most - least) * self.jitter(ShardId(0), began);
        if self.clock - oldest.clock >= window * hundredths / 10_000 {
            (self.flushes.sweep_began, self.flushes.next_in_sweep) = (self.clock, self.clock);
            self.flushes.sweep_step =
                window * SWEEP_LENGTH_PERCENT / 100 / self.summaries.by_oldest.len() as u64;
        }
    }

    fn next_in_sweep(&mut self) -> Option<ShardId> {
        let flushes = &mut self.flushes;
        let mut left =
            self.summaries.by_oldest.iter().take_while(|(oldest, _)| oldest.clock < flushes.sweep_began);
        // Uncommitted entries are logged again only to leave a segment that can then go.
        let is_due = |(oldest, shard): &&(Stamp, ShardId)| {
            let replica = &self.replicas[shard];
            !replica.flushing && oldest.segment + 1 < self.log.segment || replica.is_worth_a_flush()
        };
        let next = left.find(is_due).map(|&(_, shard)| shard);
        next.filter(|_| self.clock >= flushes.next_in_sweep)
            .inspect(|_| flushes.next_in_sweep += flushes.sweep_step)
    }

    fn next_for_garbage(&mut self) -> Option<ShardId> {
        let mut asked = self
            .flushes
            .for_garbage
            .extract_if(.., |shard| self.replicas.get(shard).is_none_or(|replica| !replica.flushing));
        asked.find(|shard| self.replicas.get(shard).is_some_and(|replica| replica.unflushed_cost > 0))
    }

    fn start_flush(&mut self, shard: ShardId) {
        let (subject, plan, input) = self.plan_flush(shard);
        self.jobs.flush(subject, plan, input);
    }

    /// Waits for the disk. The replica must then start over, so that any flush which was running is ignored.
    pub(super) fn flush_now(&mut self, shard: ShardId) {
        let (subject, plan, input) = self.plan_flush(shard);
        let flushed = self.jobs.flush_now(&subject, input);
        self.finish_flush(subject, plan, flushed);
    }

    fn plan_flush(&mut self, shard: ShardId) -> (Subject, FlushPlan, FlushInput) {
        let (started, backed_up) = (self.now(), self.backed_up(shard));
        self.flushes.for_garbage.remove(&shard);
        let replica = self.replicas.change(shard);
        let committed = replica.state.committed;
        for entry in replica.backlog.recent(committed, u64::MAX) {
            self.log.push_entry(Record::Repeat, shard, entry);
        }
        let spilled_after = replica.keeps_entries_after(backed_up).min(committed);
        let spilled = replica.backlog.recent(spilled_after, committed).cloned().collect();
        let memtables = replica.tree.memtables.clone();
        replica.tree.memtables.insert(0, Arc::default());
        replica.flushing = true;

        let (applied, checksum, cost) =
            (replica.tree.applied, replica.tree.applied_checksum, replica.unflushed_cost);
        let plan = FlushPlan {
            memtables: memtables.len(),
            cost,
            applied,
            checksum,
            committed,
            started,
            spilled_after,
        };
        let subject = Subject::of(shard, replica, self.sharding);
        let mut log = replica.state.log.clone();
        let entries = replica
            .flushed_entry()
            .zip(log.position_at(applied).map(|position| EntryId { position, checksum }));
        log.trim_up_to(replica.last_not_recent());
        let older_runs = if replica.treeless { Vec::new() } else { replica.tree.runs.clone() };
        (subject, plan, FlushInput { memtables, entries, older_runs, log, spilled })
    }

    pub(super) fn finish_flush(
        &mut self,
        subject: Subject,
        plan: FlushPlan,
        flushed: Result<Flushed, Fault>,
    ) {
        let (held_log_bytes, backed_up) = (self.limits.held_log_bytes, self.backed_up(subject.shard));
        let Some(replica) = self.unchanged(&subject) else { return };
        replica.flushing = false;
        let clip =
            std::mem::take(&mut replica.flush_has_lost_its_base).then(|| Clip::of_whole(&subject.ranks));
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
        tree.runs.splice(..0, run.map(|run| Run { clip, ..run }));
        (tree.flushed, tree.flushed_checksum) = (plan.applied, plan.checksum);
        replica.unflushed_cost -= plan.cost;
        if replica.keeps_entries_after(backed_up) >= plan.spilled_after {
            replica.backlog.add_spills(spills);
        }
        replica.trim(held_log_bytes, backed_up);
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
}
