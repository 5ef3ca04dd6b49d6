//! Writes one cluster's backup to one archive, a step at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::backup::{ShardSnapshot, overlap};
use ebb_protocol::comparison::Mismatches;
use ebb_protocol::log::EntryId;
use ebb_protocol::recovery::predates_recovery;
use ebb_protocol::slots::SLOTS;
use ebb_protocol::{Lineage, MemberId, ShardId};
use jiff::Timestamp;
use object_store::PutMode;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::bases::{Sources, Uploads};
use crate::error::{Error, Result};
use crate::format::{
    self, Base, HEAD, Head, Kind, Lapse, Moment, Notes, Piece, STEPS, Series, Step, Unfinished,
};
use crate::members::{Logs, Snapshot};
use crate::shipping::{self, CutOff, Shortfall};
use crate::wire::Keep;
use crate::{Archive, Catalog, Claim, Members, Packer, Replicas, retention, scrub};

/// How long to wait for a silent member, which may have entries that the others lack.
const STRANDED_FOR: Duration = Duration::from_secs(30);

/// A longer time between two stored consistent snapshots was an outage, and doesn't count towards `keep`.
const LONGEST_STEP: Duration = Duration::from_secs(5);
const SHORTEST_LAPSE: Duration = Duration::from_secs(10);
const PRUNE_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What people have asked for.
pub struct Wish {
    pub spec: String,
    pub schedule: Option<Schedule>,
    /// The number of an open `ebb backup create`.
    pub request: Option<u64>,
}

/// What the coordinators last said of the cluster.
#[derive(Clone, Default)]
pub struct Observed {
    pub data_bytes: Option<u64>,
    pub odd: Mismatches,
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub every: Duration,
    pub keep: Duration,
}

#[derive(Default)]
pub struct Stepped {
    /// The archive has all that any member had committed when the step began.
    pub is_level: bool,
    /// Why some member's part of the step failed, if one did.
    pub failure: Option<Error>,
}

pub struct Writer<M = Members> {
    archive: Archive,
    members: M,
    head: Head,
    pub lineage: Lineage,
    pub observed: Observed,
    /// Replicas that were found to differ, for whoever tells people.
    pub findings: Vec<String>,
    cut_off: CutOff,
    last: watch::Sender<Step>,
    /// The archive's age at the last snapshot that was stored, or when this writer began.
    aged: (Duration, Instant),
    /// Of the newest base.
    pieces: Vec<Piece>,
    /// Oldest first. Empty until they have been read.
    series: Vec<Series>,
    uploads: Option<Uploads>,
    sweeps: JoinSet<Result<()>>,
    is_swept: bool,
    /// Why old backups were last left, until they are gone.
    unpruned: Option<(Error, Instant)>,
    /// Of the newest series.
    scrub: JoinSet<(u64, Error)>,
    unnoted_hole: Option<u64>,
    logs: Logs,
    stranded: BTreeMap<ShardId, (EntryId, Instant)>,
}

impl<M: Replicas> Writer<M> {
    /// Claims the place, or goes on from what it holds.
    pub async fn open(archive: Archive, members: M, claim: &Claim, wish: &Wish) -> Result<Self> {
        let (head, mut last) = claim.assert(&archive, wish.request.is_some()).await?;
        archive.sync().await?;
        let mut pieces = Vec::new();
        if let Some(newest) = &last.newest {
            match archive.value::<Base>(&newest.base).await {
                Err(Error::Missing(_) | Error::Damaged(_)) => last.is_unbroken = false,
                base => pieces = base?.pieces,
            }
        }
        Ok(Self {
            archive,
            members,
            head,
            lineage: claim.lineage,
            observed: Observed::default(),
            findings: Vec::new(),
            cut_off: CutOff::default(),
            aged: (last.moment.age, Instant::now()),
            pieces,
            series: Vec::new(),
            uploads: last.unfinished.clone().map(Uploads::new),
            last: watch::Sender::new(last),
            sweeps: JoinSet::new(),
            is_swept: false,
            unpruned: None,
            scrub: JoinSet::new(),
            unnoted_hole: None,
            logs: Logs::default(),
            stranded: BTreeMap::new(),
        })
    }

    /// The last instant that can be restored.
    pub fn latest(&self) -> Option<Timestamp> {
        self.last.borrow().newest.as_ref().map(|series| self.head.extend(series.last).at)
    }

    /// Whether it has had a first snapshot.
    pub fn has_begun(&self) -> bool {
        self.uploads.is_some() || self.last.borrow().is_unbroken
    }

    /// Of the slots, while a base is being uploaded.
    pub fn uploaded_percent(&self) -> Option<u8> {
        let pieces = &self.uploads.as_ref()?.unfinished.pieces;
        Some((100 * pieces.iter().map(|piece| piece.slots.len()).sum::<usize>() / SLOTS) as u8)
    }

    pub fn has_met(&self, request: u64) -> bool {
        self.last.borrow().request == request
    }

    /// Whether a gap is open: there has been a base, but no log leads on from it.
    pub fn is_broken(&self) -> bool {
        let last = self.last.borrow();
        last.newest.is_some() && !last.is_unbroken
    }

    /// What fails, though snapshots may go on.
    pub fn neglect(&self) -> Option<String> {
        let upload = self.uploads.iter().flat_map(|it| it.failed.values()).next();
        let upload = upload.map(|error| format!("can't upload new tables: {error}"));
        let member = self.cut_off.cause().map(|error| format!("can't be written by every member: {error}"));
        upload.or(member).or_else(|| Some(format!("can't remove old backups: {}", self.unpruned.as_ref()?.0)))
    }

    /// That of the last step.
    pub fn found_lineage(&self) -> Option<Lineage> {
        let last = self.last.borrow();
        (last.moment.step > 0).then_some(last.lineage)
    }

    /// Returns when a step would finish a base.
    pub async fn uploaded(&mut self) {
        match &mut self.uploads {
            Some(uploads) => uploads.last_piece().await,
            None => std::future::pending().await,
        }
    }

    /// After any error but [`Error::Store`], the archive is not as this writer left it, and must be opened again.
    /// Nothing is given up unless `may_prune`, which is awaited only then, confirms the wish.
    pub async fn step(&mut self, wish: &Wish, may_prune: impl Future<Output = bool>) -> Result<Stepped> {
        self.check_head().await?;
        let hole = self.scrub.try_join_next().and_then(Result::ok);
        if let Some((step, _)) = hole {
            self.last.send_modify(|last| last.is_unbroken = false);
            (self.uploads, self.unnoted_hole) = (None, Some(step));
        }
        if let Some(step) = self.unnoted_hole
            && self.archive.note_hole(step).await.is_ok()
        {
            self.unnoted_hole = None;
        }
        let last = self.last.borrow().clone();
        let (logs, snapshot) = self.members.snapshot_for_backup(|member| self.keep(&last, member)).await;
        let at = snapshot.as_ref().map_or_else(Timestamp::now, |snapshot| snapshot.at);
        let (now, no_snapshot) = (Instant::now(), snapshot.is_none().then(|| logs.why_no_snapshot()));
        let moment = Moment { step: last.moment.step + 1, at, age: self.aged.0.max(last.moment.age) };
        let mut step = Step {
            lineage: self.lineage,
            moment,
            spec: wish.spec.clone(),
            log: Vec::new(),
            clocks: Vec::new(),
            ..last.clone()
        };
        if !step.is_unbroken && self.uploads.is_none() {
            step.ends = Default::default();
        }
        let shortfall = shipping::ship(
            &self.archive,
            &self.members,
            &mut step,
            &logs,
            snapshot.as_ref(),
            &mut self.cut_off,
        )
        .await;
        self.logs = logs;
        self.findings.extend(self.uploads.iter_mut().flat_map(Uploads::collect));
        snapshot.iter().for_each(|snapshot| self.skip_gaps(&mut step, snapshot, &shortfall));
        let snapshot =
            snapshot.filter(|snapshot| snapshot.shards.iter().all(|shard| has_reached(&step, shard)));
        if let Some(newest) = &mut step.newest {
            newest.own_bytes += step.log.iter().map(|chunk| chunk.bytes).sum::<u64>();
        }
        if snapshot.is_some() && step.is_unbroken {
            step.moment.age = self.aged.0 + (now - self.aged.1).min(LONGEST_STEP);
        }
        let finished = match &snapshot {
            Some(snapshot) => self.note_snapshot(&mut step, snapshot, wish).await?,
            None => None,
        };
        let uploads = self.uploads.as_ref().filter(|_| finished.is_none());
        step.unfinished = uploads
            .map(|it| it.unfinished.clone())
            .or_else(|| due_base(&step, wish, finished.is_none() && self.has_odd_piece()));
        step.notes = Some(self.notes(&step));
        let (age, is_restorable) = (step.moment.age, !step.clocks.is_empty());
        let prunes = is_restorable && self.unpruned.iter().all(|(_, at)| at.elapsed() >= PRUNE_AGAIN_AFTER);
        let expired = if prunes { Some(self.expire(&mut step, wish, may_prune).await) } else { None };

        let is_level = snapshot.is_some() || self.has_all_commits(&step);
        let is_same = (&step.ends, step.first_series, step.lineage, &step.spec)
            == (&last.ends, last.first_series, last.lineage, &last.spec)
            && step.unfinished.is_none()
            && finished.is_none();
        self.check_head().await?;
        // A writer that gets nothing from the members may be deposed, or a copy, so it leaves no trace.
        let has_news = snapshot.is_some() || (step.ends != last.ends && step.ends != Default::default());
        if has_news && (!is_same || last.clocks.is_empty()) {
            self.commit(step, finished).await?;
        } else if snapshot.is_some() {
            self.write_head(Some(at)).await?;
        }
        if is_restorable {
            self.aged = (age, now);
            self.keep_scrubbing();
        }
        expired.into_iter().for_each(|expired| self.sweep(expired));
        let mut failure = hole.map(|(_, error)| error).or(shortfall.failure);
        if let Some(uploads) = &mut self.uploads {
            failure = failure.or(uploads.failure.take());
            let sources = Sources {
                logs: &self.logs,
                odd: &self.observed.odd,
                cut_off: &self.cut_off,
                earlier: &self.pieces,
            };
            uploads.order(&self.archive, &self.members, sources, &self.last);
        }
        Ok(Stepped { is_level, failure: failure.or(no_snapshot) })
    }

    fn notes(&self, step: &Step) -> Notes {
        let (before, until) = (step.notes.unwrap_or_default(), step.moment.at);
        let after = self.latest().filter(|after| !step.clocks.is_empty() && until > *after + SHORTEST_LAPSE);
        Notes {
            data_bytes: self.observed.data_bytes.unwrap_or(before.data_bytes),
            lapse: after.map(|after| (step.moment.step, Lapse { after, until })).or(before.lapse),
        }
    }

    /// Whether the newest base has tables of a replica that a comparison has named.
    fn has_odd_piece(&self) -> bool {
        let mut named =
            self.logs.all().filter_map(|(_, log)| Some((log, self.observed.odd.get(&log.shard)?)));
        named.any(|(log, odd)| {
            self.pieces.iter().any(|piece| odd.contains(&piece.member) && overlap(&piece.slots, &log.slots))
        })
    }

    fn keep_scrubbing(&mut self) {
        if let Some(series) = self.last.borrow().newest.clone().filter(|_| self.scrub.is_empty()) {
            self.scrub.spawn(scrub::first_hole(self.archive.clone(), series, self.last.subscribe()));
        }
    }

    /// Another writer changes it, and so does a store that goes back to an older state.
    async fn check_head(&self) -> Result<()> {
        let is_own = self.archive.head().await? == self.head;
        if is_own { Ok(()) } else { Err(Error::Taken(self.archive.url().into())) }
    }

    fn keep(&self, last: &Step, member: MemberId) -> Keep {
        let held = self.logs.by_member.get(&member).into_iter().flatten();
        let backed_up = held.filter_map(|log| Some((log.shard, last.ends.of(&log.slots)?.position.index)));
        Keep { to: self.archive.url().into(), backed_up: backed_up.collect() }
    }

    fn has_all_commits(&self, step: &Step) -> bool {
        let mut logs = self.logs.all();
        self.logs.silent.is_empty()
            && self.logs.by_member.values().all(|logs| !logs.is_empty())
            && logs.all(|(_, log)| {
                step.ends.of(&log.slots).is_some_and(|end| end.position.index >= log.committed)
            })
    }

    /// Starts again from the snapshot wherever no log leads to it.
    fn skip_gaps(&mut self, step: &mut Step, snapshot: &Snapshot, shortfall: &Shortfall) {
        let earlier = std::mem::take(&mut self.stranded);
        for shard in &snapshot.shards {
            let is_gap = match step.ends.of(&shard.slots) {
                Some(end) if shortfall.stranded.contains(&shard.shard) => {
                    // The look at the logs came before the snapshot, so only a second one shows that nobody has the
                    // entries.
                    let since =
                        earlier.get(&shard.shard).filter(|(then, _)| *then == end).map(|(_, since)| *since);
                    self.stranded.insert(shard.shard, (end, since.unwrap_or_else(Instant::now)));
                    // A recovery has heard every member, or given it up.
                    let awaits_nobody = self.logs.silent.is_empty()
                        || predates_recovery(end.position, shard.entry.position.epoch);
                    since.is_some_and(|since| awaits_nobody || since.elapsed() > STRANDED_FOR)
                }
                Some(end) => end.position.index >= shard.entry.position.index && !has_reached(step, shard),
                None => true,
            };
            if is_gap {
                step.ends.set(shard.slots.clone(), shard.entry);
                step.is_unbroken = false;
                self.uploads.iter_mut().for_each(|uploads| uploads.forget(&shard.slots));
            }
        }
    }

    /// For a step that has reached its snapshot. Returns the pieces of the base that this finishes.
    async fn note_snapshot(
        &mut self,
        step: &mut Step,
        snapshot: &Snapshot,
        wish: &Wish,
    ) -> Result<Option<Vec<Piece>>> {
        let mut finished = None;
        if let Some(uploads) = &mut self.uploads
            && uploads.lead_to(&snapshot.shards)
        {
            let Unfinished { request, pieces } = uploads.unfinished.clone();
            let previous = step.newest.take().map(|it| Series { last: self.head.extend(it.last), ..it });
            let base = Base { pieces, previous };
            let mut packer = Packer::new(&self.archive, Kind::Tables, step.moment.step);
            step.newest = Some(Series {
                base: packer.add_value(&base).await?,
                first: step.moment,
                last: step.moment,
                follows_on: std::mem::replace(&mut step.is_unbroken, true),
                shared_bytes: base.pieces.iter().map(|piece| piece.shared_bytes).sum(),
                own_bytes: base.pieces.iter().map(|piece| piece.own_bytes).sum(),
            });
            packer.finish().await?;
            (step.request, finished) = (request.unwrap_or(step.request), Some(base.pieces));
        }
        if let Some(newest) = step.newest.as_mut().filter(|_| step.is_unbroken) {
            newest.last = step.moment;
            step.clocks = snapshot.shards.iter().map(|it| (it.slots.clone(), it.time)).collect();
            // No snapshot will be taken between this backup and the next.
            step.is_unbroken = wish.schedule.is_some() || finished.is_none();
        }
        Ok(finished)
    }

    async fn commit(&mut self, mut step: Step, finished: Option<Vec<Piece>>) -> Result<()> {
        step.newest.iter_mut().for_each(|newest| newest.last = self.head.extend(newest.last));
        let stored = (&step, step.notes.unwrap_or_default());
        self.archive.put_sealed(&format::path(STEPS, step.moment.step), &stored, PutMode::Create).await?;
        if let Some(pieces) = finished {
            (self.pieces, self.uploads, self.scrub) = (pieces, None, JoinSet::new());
            self.series.extend(step.newest.clone().filter(|_| !self.series.is_empty()));
        }
        self.uploads = self.uploads.take().or_else(|| step.unfinished.clone().map(Uploads::new));
        self.series.retain(|series| series.first.step >= step.first_series);
        self.is_swept &= step.first_series == self.last.borrow().first_series;
        let at = step.moment.at;
        self.last.send_replace(step);
        // The time tells this head from that of another history with as many steps.
        self.write_head(Some(at)).await
    }

    async fn write_head(&mut self, unchanged_at: Option<Timestamp>) -> Result<()> {
        let head = Head { step: self.last.borrow().moment.step, unchanged_at, ..self.head.clone() };
        self.archive.put_sealed(HEAD, &head, PutMode::Overwrite).await?;
        self.head = head;
        Ok(())
    }

    async fn expire(
        &mut self,
        step: &mut Step,
        wish: &Wish,
        may_prune: impl Future<Output = bool>,
    ) -> Result<()> {
        let Some(Schedule { keep, .. }) = wish.schedule.filter(|it| step.moment.age >= it.keep) else {
            return Ok(());
        };
        if self.series.is_empty() {
            self.series = Catalog::read(&self.archive).await?.series;
        }
        if let going @ 1.. = retention::outlived(&self.series, step.moment, keep) {
            let oldest = &self.series[going];
            let pieces = self.archive.value::<Base>(&oldest.base).await?.pieces;
            self.archive.check_none_held_before(oldest.first.step).await?;
            if !may_prune.await {
                return Err(Error::Cluster("the orchestrator hasn't confirmed `keep`".into()));
            }
            step.first_step = pieces.iter().map(|piece| piece.step + 1).min().unwrap_or(step.first_step);
            step.first_series = oldest.first.step;
        }
        Ok(())
    }

    fn sweep(&mut self, expired: Result<()>) {
        let swept = self.sweeps.try_join_next().and_then(Result::ok).unwrap_or(Ok(()));
        self.is_swept &= swept.is_ok();
        let last = self.last.borrow();
        if let Some(oldest) = self.series.first().filter(|it| it.first.step == last.first_series)
            && self.sweeps.is_empty()
            && !std::mem::replace(&mut self.is_swept, true)
        {
            self.sweeps.spawn(retention::sweep(self.archive.clone(), oldest.clone(), last.first_step));
        }
        match expired.and(swept) {
            Err(error) => self.unpruned = Some((error, Instant::now())),
            Ok(()) => _ = self.unpruned.take_if(|_| self.sweeps.is_empty()),
        }
    }
}

fn has_reached(step: &Step, snapshot: &ShardSnapshot) -> bool {
    let end = step.ends.of(&snapshot.slots);
    end.is_some_and(|end| {
        end.position == snapshot.entry.position && !end.checksum.contradicts(snapshot.entry.checksum)
    })
}

fn due_base(step: &Step, wish: &Wish, is_suspect: bool) -> Option<Unfinished> {
    let request = wish.request.filter(|request| *request != step.request);
    let is_old = |Series { first, .. }: &Series, every| {
        step.moment.age.saturating_sub(first.age).max(step.moment.at.duration_since(first.at).unsigned_abs())
            >= every
    };
    let is_due = |it: Schedule| {
        is_suspect || !step.is_unbroken || step.newest.as_ref().is_none_or(|newest| is_old(newest, it.every))
    };
    let has_begun = step.ends != Default::default();
    (has_begun && (request.is_some() || wish.schedule.is_some_and(is_due)))
        .then(|| Unfinished { request, pieces: Vec::new() })
}
