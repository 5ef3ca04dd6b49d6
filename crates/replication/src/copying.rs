//! The receiving end of a shard copy. It decides when to ask for files, to try again and to install.
//!
//! A copy exists for as long as the map orders it, and its files are kept on the disk for that long. An *attempt*
//! is one connection to the source, which sends only what the disk lacks. So a failure, a restart or a new epoch
//! costs a new attempt and no bytes, and nothing here needs to tell a pause from a death.
//!
//! The primary says when files are needed, by a [`CopyCall`]. If its log has moved on by the time that they are in,
//! it calls again, and that *pass* ships only the files that are new. Later passes stand in for the log, so like the
//! log they aren't held to the copy's pace. Nor is a first pass that the writes are outrunning.
//!
//! While `ebb pause` holds a copy, it makes no attempt and keeps its files. It then goes on as after a restart.
//!
//! A receiver never gives up. It reports how long it has been idle and why, and the leader chooses another source or
//! receiver.

use std::time::Duration;

use ebb_protocol::capacity::Purpose;
use ebb_protocol::copy::{CopyFailure, CopyProgress, CopyReport, CopyStage, FilesWanted};
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::sharding::Depth;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, COPIES, EpochNumber, MemberId, ShardId, Time};

use crate::local::{CopyStream, Local, Output, Term};
use crate::message::CopyCall;
use crate::timing::TICK;

/// An attempt that does nothing for this long is replaced. It doubles each time, so that a very slow disk finishes.
const SILENCE: Duration = Duration::from_secs(5);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// After this many failures in a row, being busy no longer counts as getting further.
const FRUITLESS_ATTEMPTS: u32 = 3;
/// A stand-in with more log than this to apply takes newer files instead, up to `MOST_PASSES` times.
const LONG_REPLAY_BYTES: u64 = 32 << 20;
const MOST_PASSES: u32 = 4;

/// One attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyRequest {
    pub id: u64,
    pub shard: ShardId,
    depth: Depth,
    pub from: MemberId,
    pub min_index: u64,
    pub purpose: Purpose,
    pub is_paced: bool,
    /// The replicas of the active epoch.
    pub replicas: [Option<MemberId>; COPIES],
}

impl CopyRequest {
    /// What to ask of the source.
    pub fn wanted(self, most_row_bytes: u64) -> FilesWanted {
        FilesWanted {
            shard: self.shard,
            depth: self.depth,
            min_index: self.min_index,
            most_row_bytes,
            is_paced: self.is_paced,
        }
    }
}

enum Step {
    Waiting {
        until: Time,
    },
    Shipping {
        request: CopyRequest,
        call: CopyCall,
        source_boot: Option<BootId>,
    },
    /// The files are in place, and the store is applying the log that follows them.
    Applying,
}

/// How the copy has fared with its present source.
#[derive(Default)]
struct History {
    passes: u32,
    is_outrun: bool,
    most_held_bytes: u64,
    /// The store's work and the log's end, when either last changed.
    activity: (u64, Position),
    active_at: Time,
    advanced_at: Time,
    failure: Option<(CopyFailure, u32)>,
    silences: u32,
}

impl History {
    fn starting(now: Time) -> Self {
        Self { active_at: now, advanced_at: now, ..Self::default() }
    }

    fn failures(&self) -> u32 {
        self.failure.as_ref().map_or(0, |(_, count)| *count)
    }

    fn note(&mut self, now: Time, progress: CopyProgress, log_end: Position) {
        if progress.held_bytes > self.most_held_bytes {
            (self.most_held_bytes, self.failure, self.advanced_at) = (progress.held_bytes, None, now);
        }
        if std::mem::replace(&mut self.activity, (progress.work, log_end)) != self.activity {
            self.active_at = now;
            if self.failures() < FRUITLESS_ATTEMPTS {
                self.advanced_at = now;
            }
        }
    }
}

pub(crate) struct Copying {
    shard: ShardId,
    /// The source that the map's order names. `None` if there is no order.
    source: Option<MemberId>,
    is_paused: bool,
    call: Option<CopyCall>,
    step: Step,
    history: History,
}

impl Copying {
    pub fn new(shard: ShardId) -> Self {
        let step = Step::Waiting { until: Time::ZERO };
        Self { shard, source: None, is_paused: false, call: None, step, history: History::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.source.is_none() && !matches!(self.step, Step::Applying)
    }

    pub fn is_ordered(&self) -> bool {
        self.source.is_some()
    }

    /// Takes in the map's order for this member, or the lack of one.
    pub fn follow_order<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        source: Option<MemberId>,
        is_paused: bool,
    ) {
        if (self.source, self.is_paused) != (source, is_paused) {
            self.call.take_if(|_| self.is_paused || is_paused);
            (self.source, self.is_paused) = (source, is_paused);
            self.stop_attempt(local);
            self.history = History::starting(local.now);
        }
        if source.is_none() {
            self.call = None;
            local.store.drop_partial_copy(self.shard);
        }
    }

    /// A source that lost its power closes no connection.
    pub fn routing_changed<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if let Step::Shipping { request, source_boot, .. } = self.step
            && source_boot != boot_of(local, request.from)
        {
            self.stop_attempt(local);
        }
    }

    /// The primary repeats its call until it sees the result.
    pub fn call<S: Store, R>(&mut self, local: &mut Local<S, R>, call: CopyCall) {
        self.history.is_outrun |= call.is_outrun;
        if call.is_outrun && matches!(self.step, Step::Shipping { request, .. } if request.is_paced) {
            self.stop_attempt(local);
        }
        self.call = Some(call);
    }

    /// The latest call, if it is about the replica as it is now.
    fn open_call<S: Store, R>(&self, local: &Local<S, R>) -> Option<CopyCall> {
        let state = local.store.state(self.shard);
        self.call.filter(|call| {
            call.replacing.map_or(!local.is_sound(self.shard), |last| last == state.log.last())
        })
    }

    fn stop_attempt<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if let Step::Shipping { request, .. } = self.step {
            local.outputs.push(Output::CancelCopy(CopyStream::Incoming(request.id)));
        }
        if !matches!(self.step, Step::Applying) {
            self.step = Step::Waiting { until: local.now };
        }
    }

    /// Starts an attempt if one is due. Returns true when a copy has made the replica full.
    pub fn flush<S: Store, R>(&mut self, local: &mut Local<S, R>, record: &ShardRecord) -> bool {
        match (&self.step, self.source) {
            (Step::Applying, _) if !local.store.state(self.shard).log_only => {
                self.step = Step::Waiting { until: local.now };
                return true;
            }
            (&Step::Waiting { until }, Some(from)) if local.now >= until && !self.is_paused => {
                let Some(call) = self.open_call(local) else { return false };
                local.copies_started += 1;
                let (id, is_paced) =
                    (local.copies_started, self.history.passes == 0 && !self.history.is_outrun);
                let (min_index, purpose) = (call.min_index, Purpose::of(record));
                let (shard, depth) = (self.shard, local.depth(self.shard));
                let mut replicas = record.active.iter().flat_map(|active| &active.epoch.replicas);
                let replicas = std::array::from_fn(|_| replicas.next().map(|replica| replica.member));
                let request = CopyRequest { id, shard, depth, from, min_index, purpose, is_paced, replicas };
                local.outputs.push(Output::StartCopy(request));
                self.step = Step::Shipping { request, call, source_boot: boot_of(local, from) };
                self.history.active_at = local.now;
            }
            _ => {}
        }
        false
    }

    pub fn tick<S: Store, R>(&mut self, local: &mut Local<S, R>, lost: Time) {
        if self.source.is_none() {
            return;
        }
        // A stand-in's log grows whether or not its files come.
        let log_end = if self.stage(local) == CopyStage::CatchingUp {
            local.log(self.shard).last()
        } else {
            self.history.activity.1
        };
        self.history.note(local.now, local.store.copy_progress(self.shard), log_end);
        self.history.active_at = local.now.min(self.history.active_at + lost);
        let patience = SILENCE * (1 << self.history.silences.min(8));
        match self.step {
            Step::Applying => self.history.advanced_at = local.now,
            Step::Shipping { .. } if local.since(self.history.active_at) > patience => {
                self.stop_attempt(local);
                self.history.silences += 1;
                self.fail(local.now, CopyFailure::at_source(format!("nothing arrived for {patience:?}")));
            }
            _ => {}
        }
    }

    fn fail(&mut self, now: Time, failure: CopyFailure) {
        let earlier = self.history.failures();
        self.history.failure = Some((failure, earlier + 1));
        self.step = Step::Waiting { until: now + (TICK * (1 << earlier.min(8))).min(LONGEST_BACKOFF) };
    }

    /// Files that can't be installed stay on the disk, for the next pass.
    pub fn finish<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        finished: CopyRequest,
        result: Result<S::Copy, CopyFailure>,
        installs_in: Option<EpochNumber>,
    ) {
        let Step::Shipping { request, call, .. } = self.step else { return };
        if request != finished {
            return;
        }
        let copy = match result {
            Ok(copy) => copy,
            Err(failure) => return self.fail(local.now, failure),
        };
        let passes = self.history.passes + 1;
        self.history = History { passes, ..History::starting(local.now) };
        let position = S::copy_position(&copy);
        let differs = local.differs(self.shard, EntryId { position, checksum: S::copy_checksum(&copy) });
        let state = local.store.state(self.shard);
        // A log that grew meanwhile may hold acknowledged writes. Then only files that meet it will do.
        let supersedes_log = call.replacing == Some(state.log.last());
        let meets_log = !local.is_sound(self.shard) && position.index >= state.log.base.index && !differs;
        let is_worth_a_pass = passes < MOST_PASSES && self.replay_bytes(local, position) > LONG_REPLAY_BYTES;
        // Its own files may have the last sound copy of what is in those holes. Only `ebb recover` gives that up.
        let has_files = !state.log_only && state.log.last() != Position::default();
        let keeps_log = state.log.contains(position);
        // A shard that was recovered in two zones commits nothing, so no copy of it ever gets past the entries that
        // were passed over. They have to go first, like those of a primary's other copy.
        if let Some(epoch) = installs_in
            && supersedes_log
            && keeps_log
            && (differs || state.committed > position.index && local.predates_recovery(self.shard, epoch))
            && !S::copy_has_holes(&copy)
        {
            if local.may_destroy(Term { shard: self.shard, epoch }) {
                local.store.discard(self.shard);
            }
            (self.step, self.call) = (Step::Waiting { until: local.now }, None);
            return;
        }
        // Fragments may yet lead this tree to the recovered log, and then it mends the holes.
        let is_given_up = supersedes_log
            && !keeps_log
            && local.predates_recovery(self.shard, position.epoch)
            && local.store.fragments().logs(self.shard).is_empty();
        if has_files && S::copy_has_holes(&copy) && !is_given_up {
            return self.fail(local.now, CopyFailure::at_source("the source's files are damaged"));
        }
        if let Some(epoch) = installs_in
            && (supersedes_log || (meets_log && !is_worth_a_pass))
            && (keeps_log || local.may_destroy(Term { shard: self.shard, epoch }))
        {
            local.store.install(self.shard, copy);
            self.step = Step::Applying;
        } else {
            self.step = Step::Waiting { until: local.now };
        }
        // The next pass must cover what the primary has by then.
        self.call = None;
    }

    /// About how much of the log comes after `position`.
    fn replay_bytes<S: Store, R>(&self, local: &Local<S, R>, position: Position) -> u64 {
        let log = local.log(self.shard);
        let entry_bytes =
            local.store.usage(self.shard).backlog_bytes / (log.last().index - log.base.index).max(1);
        log.last().index.saturating_sub(position.index).saturating_mul(entry_bytes)
    }

    /// The replica's files or log are damaged, so the next pass is a whole copy again.
    pub fn damaged(&mut self) {
        if matches!(self.step, Step::Applying) {
            self.step = Step::Waiting { until: Time::ZERO };
        }
        self.history.passes = 0;
    }

    /// How far the copy has come. Only the primary can tell that it is ready.
    fn stage<S: Store, R>(&self, local: &Local<S, R>) -> CopyStage {
        let state = local.store.state(self.shard);
        let has_files = !state.log_only && state.log.last() != Position::default();
        match self.step {
            Step::Shipping { .. } => CopyStage::Shipping,
            Step::Applying => CopyStage::CatchingUp,
            Step::Waiting { .. } if has_files && self.open_call(local).is_none() => CopyStage::CatchingUp,
            Step::Waiting { .. } => CopyStage::Waiting,
        }
    }

    pub fn report<S: Store, R>(&self, local: &Local<S, R>) -> Option<CopyReport> {
        let from = self.source?;
        let CopyProgress { held_bytes, total_bytes, .. } = local.store.copy_progress(self.shard);
        Some(CopyReport {
            shard: self.shard,
            from,
            stage: self.stage(local),
            held_bytes,
            total_bytes,
            idle: local.since(self.history.advanced_at),
            failure: self.history.failure.clone(),
        })
    }
}

fn boot_of<S, R>(local: &Local<S, R>, member: MemberId) -> Option<BootId> {
    local.routing.peer(member)?.boot
}
