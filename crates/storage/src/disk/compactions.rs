//! Chooses which runs to compact or trim, and in which order, and takes in the results.

use std::ops::Range;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::metrics::vitals::StoreVitals;
use ebb_protocol::sharding::Sharding;

use super::DiskStore;
use super::floor::Shortage;
use super::garbage::DELETED_RATIO;
use super::jobs::{CompactionPlan, Lane, Subject, TrimPlan};
use super::split::Clip;
use super::table::Fault;
use super::tree::Run;

pub const LANES: [Lane; 3] = [Lane::SmallCompaction, Lane::LargeCompaction, Lane::TrimForCopy];
/// A tree with this many runs is well on its way to holding writes back.
const URGENT_RUNS: usize = 28;
/// Each run slows reads a little. Where the disk is what is short, a tree may have this many before any is compacted.
const RUNS_ON_A_CROWDED_DISK: usize = 16;
const RUNS_IN_A_REMOVAL: usize = 24;
/// Only dozens of logs that wait for one disk call for so long a cycle.
const CROWDED_SYNC_CYCLE: Duration = Duration::from_millis(5);
/// A shard that is short of room is compacted at this little garbage.
const COMPACT_GARBAGE_RATIO: f64 = 0.05;
/// A run of this part of a full table, or more, gets a table on each side of its shard's next split.
const LEAST_DIVIDED_PART: u64 = 32;

/// The last goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Trim,
    /// In thousandths of the live data, while writes pay or wait for it.
    Garbage(u64),
    Runs(usize),
    /// A copy waits for it.
    TrimForCopy,
}

/// What the state of the whole store means for each tree.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct CompactionPolicy {
    /// A small member under overwrites would otherwise write all its data again after every other flush, to free
    /// less than its log takes.
    lets_garbage_gather: bool,
    /// Garbage is freed only while writes pay for it.
    is_deferring: bool,
    /// A tree with fewer is compacted only for its garbage.
    tolerated_runs: usize,
    /// Nothing has been written for a while.
    is_idle: bool,
    /// The member's garbage, while writes pay for it. No tree waits for more, so they never pay with nothing to compact.
    priced_percent: Option<u64>,
    shortage: Shortage,
}

struct Choice {
    need: Need,
    runs: Range<usize>,
    input_bytes: u64,
    output_bytes: u64,
}

impl Choice {
    /// The output is only estimated, and a compaction that runs out of room would be chosen again.
    fn room_bytes(&self) -> u64 {
        self.input_bytes.min(self.output_bytes + self.output_bytes / 8)
    }
}

impl DiskStore {
    /// Tells where shards would split next. A store records the sharding only from the first split on.
    pub fn expect_splits_of(&mut self, sharding: Sharding) {
        self.housekeeping.map_sharding = sharding;
    }

    /// Puts off the compactions that can wait. In a removal they would take the disk from copies, and rewrite what is
    /// about to be destroyed or has just been read back.
    pub fn defer_compactions(&mut self, defers: bool) {
        if std::mem::replace(&mut self.housekeeping.defers_compactions, defers) != defers {
            if defers {
                self.jobs.call_off_compactions();
            }
            self.look_again_soon();
        }
    }

    pub fn vitals(&self) -> StoreVitals {
        StoreVitals {
            cache_hits: self.reads.cache_hits,
            cache_misses: self.reads.cache_misses,
            compactions_owed: self.summaries.compactions.iter().map(|queue| queue.len() as u64).sum(),
            garbage_bytes: self.summaries.space.garbage,
            throttle_micros: self.throttle().as_micros() as u64,
        }
    }

    pub(super) fn compaction_policy(&self) -> CompactionPolicy {
        let (space, window) = (self.summaries.space, self.limits.window_bytes);
        let is_deferring = self.housekeeping.defers_compactions
            && !self.is_short_of_room()
            && self.housekeeping.kept_compact.is_empty();
        let is_crowded = self.sync_cycle >= CROWDED_SYNC_CYCLE;
        CompactionPolicy {
            is_deferring,
            shortage: self.floor.shortage,
            tolerated_runs: match (is_deferring, is_crowded) {
                (true, _) => RUNS_IN_A_REMOVAL,
                (false, true) => RUNS_ON_A_CROWDED_DISK,
                (false, false) => 0,
            },
            lets_garbage_gather: self.housekeeping.activity == Activity::Writing
                && space.garbage < self.negligible_garbage(),
            is_idle: self.housekeeping.was_idle && self.housekeeping.activity != Activity::Writing,
            priced_percent: (space.price(window) > 0.0).then(|| (space.garbage_ratio() * 100.0) as u64),
        }
    }

    pub(super) fn compaction_needs(&self, shard: ShardId) -> [Option<Need>; LANES.len()] {
        let choices = self.choices(shard);
        LANES.map(|lane| choices.iter().find(|choice| self.lane_for(choice) == lane).map(|it| it.need))
    }

    pub(super) fn start_compactions(&mut self) {
        for (index, lane) in LANES.into_iter().enumerate() {
            if !self.jobs.has_room(lane) || self.summaries.compactions[index].is_empty() {
                continue;
            }
            let room = self.room_for_a_job();
            let fits = |choice: &Choice| self.lane_for(choice) == lane && choice.room_bytes() <= room;
            let mut queue = self.summaries.compactions[index].iter().rev();
            let chosen = queue.find_map(|&(_, it)| Some((it, self.choices(it).into_iter().find(fits)?)));
            if let Some((shard, choice)) = chosen.filter(|(_, it)| self.claim_for_a_job(it.room_bytes())) {
                self.start_compaction(shard, lane, choice);
                self.summarize();
            }
        }
    }

    fn lane_for(&self, choice: &Choice) -> Lane {
        match choice.need {
            Need::TrimForCopy => Lane::TrimForCopy,
            _ if choice.input_bytes > self.limits.table_bytes / 2 => Lane::LargeCompaction,
            _ => Lane::SmallCompaction,
        }
    }

    /// All that is worth doing to a tree, the most needed first.
    fn choices(&self, shard: ShardId) -> Vec<Choice> {
        let replica = &self.replicas[&shard];
        let (tree, mut choices) = (&replica.tree, Vec::new());
        if replica.treeless {
            return choices;
        }
        for (place, run) in tree.runs.iter().enumerate().rev() {
            if run.clip.is_some() && !run.compacting && !self.suspects.are_in(run) {
                let shared = run.tables_to_trim().into_iter().filter(|(_, is_shared)| *is_shared);
                let input_bytes = shared.map(|(table, _)| table.meta.bytes).sum();
                let need = if replica.holds_files { Need::TrimForCopy } else { Need::Trim };
                let output_bytes = run.bytes.min(input_bytes);
                choices.push(Choice { need, runs: place..place + 1, input_bytes, output_bytes });
            }
        }
        let shortage = self.housekeeping.compaction_policy.shortage;
        let is_compact = self.housekeeping.kept_compact.contains(&shard) || shortage != Shortage::None;
        let has_expired = tree.has_expired_by(if is_compact { COMPACT_GARBAGE_RATIO } else { DELETED_RATIO });
        if tree.runs.len() > 1 || has_expired {
            let (policy, space) = (self.housekeeping.compaction_policy, tree.space());
            let jitter = self.jitter(shard, tree.runs.last().map_or(0, |run| run.id));
            let priced_ratio = policy.priced_percent.map(|percent| percent as f64 / 100.0);
            let garbage_ratio = match is_compact {
                _ if has_expired => 0.0,
                // Its writes may be refused, and an estimate that is too low would keep them so for good.
                true if policy.is_idle && tree.tables().any(|table| table.meta.deletions > 0) => 0.0,
                true if shortage == Shortage::Severe && space.garbage >= self.resting_bytes() / 16 => 0.0,
                true => COMPACT_GARBAGE_RATIO,
                false if tree.has_shrunk() => 0.0,
                false if policy.lets_garbage_gather => f64::INFINITY,
                false if policy.is_deferring => priced_ratio.unwrap_or(f64::INFINITY),
                false => (0.4 + jitter as f64 * 0.003).min(priced_ratio.unwrap_or(f64::MAX)),
            };
            let do_writes_wait = priced_ratio.is_some() || shortage != Shortage::None;
            let need = match do_writes_wait && tree.runs.len() < URGENT_RUNS {
                true => Need::Garbage((space.garbage_ratio() * 1e3) as u64),
                false => Need::Runs(tree.runs.len()),
            };
            let (fan_in, has_holes) = (6 + jitter as usize % 3, |run: &Run| self.suspects.are_in(run));
            let fan_in = if tree.runs.len() < policy.tolerated_runs { usize::MAX } else { fan_in };
            for runs in tree.runs_to_compact(garbage_ratio, fan_in, has_holes).into_iter().flatten() {
                let input_bytes = tree.runs[runs.clone()].iter().map(|run| run.bytes).sum();
                // A compaction of all runs writes only what is live, so deleting keys gets a full disk going again.
                let output_bytes = if runs.len() == tree.runs.len() {
                    space.live.saturating_sub(tree.expired_bytes())
                } else {
                    input_bytes
                };
                choices.push(Choice { need, runs, input_bytes, output_bytes });
            }
        }
        choices.sort_by_key(|choice| std::cmp::Reverse(choice.need));
        choices
    }

    fn start_compaction(&mut self, shard: ShardId, lane: Lane, choice: Choice) {
        let room = self.table_cache.volume.room();
        let replica = self.replicas.change(shard);
        let subject = Subject::of(shard, replica, self.sharding);
        let (all_runs, base) = (replica.tree.runs.len(), replica.tree.runs.get(choice.runs.end).cloned());
        let runs = &mut replica.tree.runs[choice.runs.clone()];
        runs.iter_mut().for_each(|run| run.compacting = true);
        self.floor.compactions.push((runs[0].id, choice.room_bytes()));
        if matches!(choice.need, Need::Trim | Need::TrimForCopy) {
            // Labels serve only a recovery, so they never take room that a full disk needs.
            let may_relabel = runs[0].bytes <= room / 2;
            let plan = TrimPlan { base, is_urgent: choice.need == Need::TrimForCopy, may_relabel };
            return self.jobs.trim(lane, subject, runs[0].clone(), plan);
        }
        let is_large = choice.output_bytes >= self.limits.table_bytes / LEAST_DIVIDED_PART;
        let plan = CompactionPlan {
            base,
            is_urgent: all_runs >= URGENT_RUNS
                || self.floor.shortage != Shortage::None
                || self.housekeeping.debt.bytes >= self.limits.window_bytes / 2,
            is_paid_for: self.housekeeping.compaction_policy.priced_percent.is_some(),
            boundary: self.housekeeping.map_sharding.next_boundary(shard).filter(|_| is_large),
        };
        self.jobs.compact(lane, subject, runs.to_vec(), plan);
    }

    pub(super) fn finish_compaction(
        &mut self,
        subject: Subject,
        inputs: &[u64],
        compacted: Result<Option<Run>, Fault>,
    ) {
        let place = self.floor.compactions.iter().position(|(first, _)| *first == inputs[0]);
        self.floor.compactions.swap_remove(place.expect("its room was set aside"));
        let Some(replica) = self.unchanged(&subject) else { return };
        let runs = &mut replica.tree.runs;
        let first = runs.iter().position(|run| run.id == inputs[0]).expect("runs stay while they are merged");
        let inputs = first..first + inputs.len();
        let is_trim = inputs.len() == 1 && runs[first].clip.is_some();
        let held = runs[inputs.clone()].iter().any(|run| run.held);
        let clip = || Clip::of_whole(&subject.ranks);
        let has_lost_its_base = std::mem::take(&mut runs[inputs.end - 1].has_lost_its_base);
        match compacted {
            // It began before a copy did, which must find the same files if it is resumed. A trim is what a copy waits for.
            Ok(_) if held && !is_trim => {
                runs[inputs].iter_mut().for_each(|run| run.compacting = false);
            }
            Ok(Some(run)) => {
                runs.splice(inputs, [Run { clip: has_lost_its_base.then(clip), ..run.with_hold(held) }]);
                self.log_manifest(subject.shard);
            }
            // The labels of the next newer run must now reach back over these.
            Ok(None) => {
                runs.drain(inputs);
                match runs[..first].last_mut() {
                    Some(newer) => {
                        newer.clip.get_or_insert_with(clip);
                        newer.has_lost_its_base = newer.compacting;
                    }
                    None => replica.flush_has_lost_its_base = replica.flushing,
                }
                self.log_manifest(subject.shard);
            }
            Err(fault) => {
                runs[inputs].iter_mut().for_each(|run| run.compacting = false);
                self.take_fault(fault);
            }
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Activity {
    #[default]
    Writing,
    NoneSinceTick,
    /// Nothing was written between two ticks, so memory is being given back.
    Quiet,
}
