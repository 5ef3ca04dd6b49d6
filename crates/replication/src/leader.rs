//! A shard's primary: it brings the replicas to its log, and runs requests.
//!
//! An epoch serves once it is active, or sooner if it is *escorted*: every replica of the old epoch
//! also takes part in each commit and each confirming round. Then whichever of the two epochs a later
//! primary seals, it stops this one and finds all its writes. So a planned move needn't stall clients.
//!
//! An epoch commits nothing, not even an earlier epoch's entries, until its own first entry is synced by all who take part.
//! Until then a superseded proposal may have left a log that lacks those entries and outranks the logs that have them.
//!
//! *Committed* also means that 3 zones have the entry. A stand-in's log starts there, and so meets another log or a copy
//! whichever two zones are lost. An epoch with fewer replicas therefore commits nothing of its own. What it inherits stays
//! in the overlay, where reads see it, until an epoch of 3 commits it.

mod restore;
mod snapshots;

use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::control::{Obstacle, ShardNews};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{Effect, Entry, EntryId, Position};
use ebb_protocol::map::{Activation, CopyOrder, Epoch, Forced, Proposal, Replica};
use ebb_protocol::operation::{Operation, Outcome};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::{PendingRead, ReadError, Store};
use ebb_protocol::{BootId, COPIES, MemberId, Time};

use crate::candidate::Candidate;
use crate::checksum::Checksums;
use crate::comparison::Comparison;
use crate::dedup::Budget;
use crate::expiry;
use crate::local::{Durable, Local, Term};
use crate::message::{Answer, Ask, Testimony};
use crate::old_dedup::Swept;
use crate::overlay::{Overlay, View};
use crate::progress::{Part, Progress};
use crate::proof::Proof;
use crate::requests::{Deferred, Request, Waiter, Waiters};
use crate::timing;
use crate::tokens::Tokens;

const DAMAGED: &str = "this copy of the shard is damaged, and is being replaced or mended";
const BUSY: &str = "the shard's primary has too much that waits for its other replicas";
/// How much the requests that waited for a primary may read in one go. Nothing counted their replies when they started.
const BURST_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Proposed,
    Escorted { old_primary: MemberId },
    Active,
}

pub(crate) struct Leader {
    pub term: Term,
    pub epoch: Epoch,
    pub serving_since: Option<Time>,
    stage: Stage,
    activation: Activation,
    /// The last entry that this member or another is known to have committed.
    known_committed: u64,
    others: Vec<Progress>,
    overlay: Overlay,
    checksums: Checksums,
    comparison: Option<Comparison>,
    /// A follower has entries from another copy of this process.
    is_contradicted: bool,
    proofs: Vec<Proof>,
    snapshots: Vec<snapshots::OpenSnapshot>,
    /// How far this member's own log is synced, and how far a sync has been asked for.
    durable: u64,
    syncing: u64,
    unsynced_since: Option<Time>,
    /// The latest confirming round, and whether a read is waiting for a new one.
    round: u64,
    wants_round: bool,
    wants_commit_shared: bool,
    committed_at: Time,
}

impl Leader {
    /// Opens the epoch with an entry that writes no key, so that its log outranks every older one.
    pub fn open<S: Store, R>(local: &mut Local<S, R>, candidate: &Candidate) -> Self {
        let (term, epoch) = (candidate.term, candidate.proposal.epoch.clone());
        let log = local.log(term.shard);
        let is_salvaged = log.base.epoch == term.epoch && log.last().index == log.base.index + 1;
        assert!(
            is_salvaged || log.ends.last().is_none_or(|last| last.epoch < term.epoch),
            "an epoch is opened once, after every epoch in the log"
        );
        assert!(local.is_full(term.shard), "only a full replica leads");
        let inherited = candidate.old.as_ref().and_then(|old| {
            Some(Position { epoch: old.epoch.number, index: log.last_index_up_to(old.epoch.number)? })
        });
        let start = Position { epoch: term.epoch, index: log.last().index + 1 };
        let inherited = inherited.map(|position| local.entry_id(term.shard, position));
        let mut leader = Self {
            term,
            epoch,
            serving_since: None,
            stage: Stage::Proposed,
            activation: Activation { start, inherited },
            known_committed: local.committed(term.shard),
            others: Vec::with_capacity(ebb_protocol::COPIES - 1),
            overlay: Overlay::default(),
            comparison: None,
            checksums: Checksums::new(
                term.epoch,
                start.index - 1,
                local.checksum(term.shard, start.index - 1),
            ),
            is_contradicted: false,
            proofs: Vec::new(),
            snapshots: Vec::new(),
            durable: 0,
            syncing: 0,
            unsynced_since: None,
            round: 0,
            wants_round: false,
            wants_commit_shared: false,
            committed_at: local.now,
        };
        leader.append(local, Vec::new(), None, &[]);
        candidate.testimonies.values().for_each(|theirs| leader.note_committed(local, theirs));
        expiry::prepare(local, term.shard, &leader.epoch);
        let mut parts: Vec<_> =
            leader.epoch.replicas.iter().map(|replica| (*replica, Part::Replica)).collect();
        if let Some(old) =
            candidate.old.as_ref().filter(|old| can_escort(local, &old.epoch, &candidate.proposal))
        {
            leader.stage = Stage::Escorted { old_primary: old.epoch.primary };
            let leavers = old.epoch.replicas.iter().filter(|old| leader.epoch.replica(old.member).is_none());
            parts.extend(leavers.map(|replica| (*replica, Part::Escort)));
        }
        parts.retain(|(replica, _)| replica.member != local.me);
        for (replica, part) in parts {
            let mut progress = Progress::new(term, replica.member, replica.boot, part, local.now);
            if let Some(testimony) = candidate.testimonies.get(&replica.member) {
                progress.connect(local, testimony);
            }
            leader.others.push(progress);
        }
        leader
    }

    /// Goes straight on into a proposed epoch that only swaps learners in, if it is one. The active
    /// primary has the best log already, and its appends seal the others.
    pub fn succeed_itself<S: Store, R>(&mut self, local: &mut Local<S, R>, proposal: &Proposal) -> bool {
        let is_streamed_to = |replica: &Replica| {
            let is_it = |other: &Progress| (other.member, other.boot) == (replica.member, replica.boot);
            replica.member == local.me || self.others.iter().any(|other| is_it(other) && other.is_flowing())
        };
        let is_swap = proposal.epoch.replicas.iter().all(is_streamed_to);
        if self.stage != Stage::Active
            || !is_swap
            || self.is_contradicted
            || !can_escort(local, &self.epoch, proposal)
        {
            return false;
        }
        let last = EntryId { position: local.log(self.term.shard).last(), checksum: self.checksums.last() };
        self.term.epoch = proposal.epoch.number;
        self.epoch = proposal.epoch.clone();
        expiry::prepare(local, self.term.shard, &self.epoch);
        self.stage = Stage::Escorted { old_primary: local.me };
        self.proofs.clear();
        self.comparison = None;
        let start = Position { epoch: self.term.epoch, index: last.position.index + 1 };
        self.log(local, Entry::succession(last.checksum, start));
        self.activation = Activation { start, inherited: Some(last) };
        for other in &mut self.others {
            let part = match self.epoch.replica(other.member) {
                Some(_) => Part::Replica,
                None if other.is_learner() => Part::Learner,
                None => Part::Escort,
            };
            other.carry_over(self.term, part, local.committed(self.term.shard));
        }
        true
    }

    pub fn activate<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        self.stage = Stage::Active;
        self.others.retain(|other| other.part != Part::Escort);
        self.serve(local);
    }

    /// Starts serving ahead of the activation, once old and new replicas all hold the epoch's first entry.
    pub fn serve_if_escorted<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if let Stage::Escorted { old_primary } = self.stage
            && self.serving_since.is_none()
            && self.is_established()
        {
            self.serve(local);
            if old_primary != local.me {
                local.ask(old_primary, self.term, Ask::HandOver(self.activation));
            }
        }
    }

    fn serve<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        if self.serving_since.is_some() {
            return;
        }
        local.store.commit(self.term.shard, self.committable(self.activation.start.index));
        let tokens = Tokens::new(self.term.shard, local.routing.sharding(), local.now);
        // The store reports any damage, which ends this member's role.
        if let Ok(overlay) = Overlay::of_uncommitted(&mut local.store, self.term.shard, tokens) {
            (self.overlay, self.serving_since) = (overlay, Some(local.now));
            local.routing.redirect(self.term.shard, local.me);
        }
    }

    /// Whether a request may run now. One that has run may be answered later, since it takes effect here.
    pub fn may_answer<S, R>(&self, local: &Local<S, R>) -> bool {
        // An escorted epoch serves in the name of the one before.
        let before = self.activation.inherited.filter(|_| matches!(self.stage, Stage::Escorted { .. }));
        let is_revoked = local
            .lease
            .revoked
            .contains(self.term.shard, before.map_or(self.term.epoch, |it| it.position.epoch));
        (local.lease.holds(local.now) || !Guard::ServingNeedsALease.holds())
            && !is_revoked
            && !local.commits.is_odd(self.term.shard, local.me)
            && !local.commits.unnoted.contains(&self.term.shard)
    }

    /// How far to commit, when all who take part have synced up to `durable`.
    fn committable(&self, durable: u64) -> u64 {
        let has_all_copies = self.epoch.takes_writes() || !Guard::ShortEpochsCommitNothing.holds();
        if has_all_copies { durable } else { self.known_committed }
    }

    /// This member's own commit index may be far behind. That would keep a long log in the overlay, and let a copy replace
    /// a log with older files.
    fn note_committed<S: Store, R>(&mut self, local: &Local<S, R>, theirs: &Testimony) {
        if theirs.log.position_at(theirs.committed).is_some_and(|it| local.log(self.term.shard).contains(it))
        {
            self.known_committed = self.known_committed.max(theirs.committed);
        }
    }

    /// Makes the learners, and the stand-ins being filled, those that the map orders.
    pub fn follow_copy_orders<S: Store, R>(&mut self, local: &mut Local<S, R>, orders: &[CopyOrder]) {
        let source_for = |member| orders.iter().find(|order| order.to == member).map(|order| order.from);
        let live_boot = |local: &Local<S, R>, member| local.routing.peer(member).filter(|peer| peer.up)?.boot;
        self.others.retain(|other| {
            !other.is_learner()
                || (source_for(other.member).is_some() && live_boot(local, other.member) == Some(other.boot))
        });
        for order in orders {
            let is_known = order.to == local.me || self.others.iter().any(|other| other.member == order.to);
            if let Some(boot) = live_boot(local, order.to).filter(|_| !is_known) {
                let mut learner = Progress::new(self.term, order.to, boot, Part::Learner, local.now);
                learner.probe(local);
                self.others.push(learner);
            }
        }
        // Until the activation, an order for a new replica is the one that filled it, and no news of lost files.
        let ordered = self.others.iter_mut().filter(|it| self.stage == Stage::Active || it.is_learner());
        ordered.for_each(|other| other.set_copy_source(source_for(other.member)));
    }

    /// Gives the request back if it must wait for the other replicas' clocks.
    pub fn run<S: Store, O: Operation>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        waiters: &mut Waiters<O>,
        deferred: &mut Vec<Deferred<O>>,
        request: Request<O>,
        have_holes_lasted: bool,
    ) -> Option<Request<O>> {
        assert!(self.serving_since.is_some(), "no request runs before the epoch serves");
        local.await_reads(self.term.shard);
        if deferred.iter().any(|earlier| earlier.operation.slot() == request.operation.slot()) {
            deferred.push(self.defer(local, request));
            return None;
        }
        if local.value_bytes_read > BURST_BYTES
            || (request.operation.may_write() && self.overlay.is_stalled(local.now))
        {
            local.reply(request.cookie, Outcome::TryAgain(BUSY));
            return None;
        }
        self.overlay.tokens.window = local.once_window;
        let waited = local.since(request.arrived);
        let mut view = View::new(self.term.shard, &self.epoch, local, &mut self.overlay);
        view.age_if_patient = (waited < timing::RESEND).then_some(waited);
        let mut reply = match request.operation.run_once(&mut view) {
            Err(ReadError::Pending) if view.awaits_clocks => {
                view.postpone();
                return Some(request);
            }
            Err(ReadError::Pending) => {
                view.postpone();
                deferred.push(self.defer(local, request));
                return None;
            }
            reply => reply.ok(),
        };
        if let Some(reason) = view.lacks_the_time {
            // Otherwise a replica that is out of reach would owe nothing, and never be reported.
            self.wants_round = true;
            local.reply(request.cookie, Outcome::ClusterDown(reason));
            return None;
        }
        if reply.is_none() && have_holes_lasted {
            // Nothing that it wrote before it failed may take effect.
            view = View::new(self.term.shard, &self.epoch, local, &mut self.overlay);
            reply = request.operation.give_up(&mut view);
        }
        let Some(reply) = reply else {
            local.reply(request.cookie, Outcome::TryAgain(DAMAGED));
            return None;
        };
        if O::is_refusal(&reply) {
            local.reply(request.cookie, Outcome::Done(reply));
            return None;
        }
        let has_scanned = view.has_scanned;
        let (effects, mut dedup_records, observed, record) = view.finish();
        assert!(effects.is_empty() || self.epoch.takes_writes(), "no write runs on too few replicas");
        let (index, round) = if effects.is_empty() && dedup_records.is_empty() {
            let observed = record.map_or(observed, |record| self.append(local, Vec::new(), None, &[record]));
            self.wants_round = true;
            (if Guard::CommittedReplies.holds() { observed } else { 0 }, self.round + 1)
        } else {
            dedup_records.extend(record);
            (self.append(local, effects, None, &dedup_records), 0)
        };
        waiters.push(
            self.term.epoch,
            Waiter { request, reply, index, checksum: self.checksums.last(), round, has_scanned },
        );
        None
    }

    fn defer<S: Store, O: Operation>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        request: Request<O>,
    ) -> Deferred<O> {
        let Request { cookie, operation, .. } = request;
        Deferred { cookie, reads: self.read_ahead(local, &operation), operation }
    }

    /// All that an operation is likely to need from the disk, so that it can be read at once.
    pub fn read_ahead<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        operation: &impl Operation,
    ) -> Vec<PendingRead> {
        let mut view = View::new(self.term.shard, &self.epoch, local, &mut self.overlay);
        view.is_rehearsal = true;
        let _ = operation.run(&mut view);
        local.store.take_pending_reads()
    }

    /// Returns whether it added an entry.
    pub fn sweep_dedup_records<S: Store, R>(&mut self, local: &mut Local<S, R>, budget: &mut Budget) -> bool {
        if self.serving_since.is_none() || self.stage != Stage::Active {
            return false;
        }
        if !self.epoch.takes_writes() {
            self.overlay.clock.tick(local, &self.epoch.replicas);
            return false;
        }
        let entry = (self.term.shard, local.log(self.term.shard).last().index + 1);
        let slots = local.routing.sharding().slots(self.term.shard);
        let mut rows = self.overlay.dedup_records.sweep(&mut local.store, entry, slots, local.now, budget);
        self.overlay.tokens.window = local.once_window;
        rows.extend(self.overlay.tokens.sweep(&mut local.store, local.now, budget));
        rows.extend(self.overlay.clock.sweep(local, (self.term.shard, &self.epoch.replicas)));
        if !rows.is_empty() {
            self.append(local, Vec::new(), None, &rows);
        }
        self.sweep_old_dedup_records(local, budget) || !rows.is_empty()
    }

    /// Returns whether it added an entry.
    fn sweep_old_dedup_records<S: Store, R>(&mut self, local: &mut Local<S, R>, budget: &mut Budget) -> bool {
        let Swept { deletions, note } = self.overlay.old_dedup.sweep(local, self.term.shard, budget);
        let has_rows = !deletions.is_empty() || note.is_some();
        if has_rows {
            self.append(local, deletions, None, note.as_slice());
        }
        has_rows
    }

    pub fn resume_sweep<S: Store, R>(&mut self, local: &mut Local<S, R>, budget: &mut Budget) {
        if self.serving_since.is_some() && self.stage == Stage::Active && self.epoch.takes_writes() {
            let rows = self.overlay.tokens.resume_sweep(&mut local.store, local.now, budget);
            if !rows.is_empty() {
                self.append(local, Vec::new(), None, &rows);
            }
            self.sweep_old_dedup_records(local, budget);
        }
    }

    pub fn clock_jump(&self) -> Option<i64> {
        self.overlay.clock.jump
    }

    pub fn compare<S: Store, R>(&mut self, local: &mut Local<S, R>, round: i64, pair: Option<[MemberId; 2]>) {
        let can_log =
            self.serving_since.is_some() && self.stage == Stage::Active && self.epoch.takes_writes();
        if can_log && self.comparison.as_ref().is_none_or(|it| !it.serves(round, pair)) {
            let marker = Marker {
                index: self.append(local, Vec::new(), None, &[]),
                millis: self.overlay.clock.logged_millis(),
                end_rank: local.store.sharding().ranks(self.term.shard).end,
            };
            self.comparison =
                Some(Comparison::begin(local, (self.term, &self.epoch.replicas), (round, pair), marker));
        }
    }

    pub fn prove<S: Store, R>(&mut self, local: &mut Local<S, R>, nonce: u64, exclusion: Exclusion) {
        let can_prove = self.stage == Stage::Active && self.epoch.takes_writes();
        if can_prove && self.proofs.iter().all(|proof| proof.nonce != nonce) {
            let index = self.append(local, Vec::new(), Some(nonce), &[]);
            let replicas = self.epoch.replicas.iter().map(|replica| replica.member).collect();
            self.proofs.push(Proof::new(nonce, index, exclusion, replicas, local.now));
        }
    }

    fn append<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        effects: Vec<Effect>,
        proof_nonce: Option<u64>,
        dedup_records: &[Effect],
    ) -> u64 {
        let index = local.log(self.term.shard).last().index + 1;
        let position = Position { epoch: self.term.epoch, index };
        let entry = Entry::after(self.checksums.last(), position, &effects, proof_nonce, dedup_records);
        self.overlay.add(index, effects);
        self.overlay.tokens.add(index, dedup_records);
        self.log(local, entry);
        index
    }

    fn log<S: Store, R>(&mut self, local: &mut Local<S, R>, entry: Entry) {
        self.checksums.push(entry.id());
        local.store.append(self.term.shard, &[entry]);
    }

    pub fn receive<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        from: MemberId,
        boot: BootId,
        answer: Answer,
    ) {
        if let Answer::Sealed(theirs) = &answer {
            self.note_committed(local, theirs);
        }
        let is_sender =
            |other: &&mut Progress| other.member == from && (other.boot == boot || !Guard::BootIds.holds());
        let Some(other) = self.others.iter_mut().find(is_sender) else { return };
        if matches!(answer, Answer::Ack(ack) if self.checksums.contradict(ack.taken)) {
            self.is_contradicted = true;
            return;
        }
        if let (Answer::Digest(theirs), Some(comparison)) = (&answer, &mut self.comparison) {
            comparison.hear(from, theirs.0, theirs.1);
            if theirs.1 == Digest::Pending {
                other.repeat_commit();
            }
        }
        if let Answer::Vouched { nonce } = answer {
            self.proofs.iter_mut().filter(|proof| proof.nonce == nonce).for_each(|proof| proof.vouched(from));
        }
        other.receive(local, answer);
    }

    pub fn synced(&mut self, durable: Durable) {
        assert!(
            (self.durable..=self.syncing).contains(&durable.index),
            "syncs finish in the order asked for"
        );
        self.durable = durable.index;
        self.unsynced_since = None;
    }

    /// Commits, answers and sends whatever has become possible.
    pub fn flush<S: Store, O: Operation>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        waiters: &mut Waiters<O>,
    ) {
        self.round += u64::from(std::mem::take(&mut self.wants_round));
        if self.serving_since.is_some() {
            self.commit(local, waiters);
            self.proofs.retain_mut(|proof| proof.advance(local, self.term));
            self.call_for_copies(local);
        }
        self.checksums.forget_before(local.committed(self.term.shard));
        let share_commit = std::mem::take(&mut self.wants_commit_shared);
        self.others
            .iter_mut()
            .for_each(|other| other.flush(local, &self.checksums, self.round, share_commit));
        let last = local.log(self.term.shard).last().index;
        if std::mem::replace(&mut self.syncing, last) != last {
            local.await_sync(self.term, last);
        }
        self.unsynced_since = (self.durable < last).then(|| self.unsynced_since.unwrap_or(local.now));
    }

    fn call_for_copies<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let call = |other: &mut Progress| other.copy_source.filter(|_| other.call_for_copy(local));
        for source in Vec::from_iter(self.others.iter_mut().filter_map(call)) {
            // The source of the files must know that what they are to cover is committed.
            self.others.iter_mut().filter(|other| other.member == source).for_each(Progress::repeat_commit);
            self.wants_commit_shared = true;
        }
    }

    fn commit<S: Store, O: Operation>(&mut self, local: &mut Local<S, O::Reply>, waiters: &mut Waiters<O>) {
        assert_eq!(
            self.replicas().count() + 1,
            self.epoch.replicas.len(),
            "a commit waits for every replica"
        );
        let limit = self.others.iter().filter_map(|other| other.commit_limit(local.now)).min();
        let durable = self.durable_at(self.voices()).min(limit.unwrap_or(u64::MAX));
        let committable = self.committable(durable).min(self.held_at());
        let may_commit = self.is_established() || !Guard::FirstEntryFirst.holds();
        if committable > local.committed(self.term.shard) && may_commit {
            local.store.commit(self.term.shard, committable);
            self.overlay.release(committable);
            // No append is likely to carry it soon, and only a follower that has heard of it can expose an old disk.
            self.wants_commit_shared |=
                local.since(std::mem::replace(&mut self.committed_at, local.now)) >= timing::TICK;
        }
        // An earlier epoch's requests are settled once this one is noted.
        if waiters.predate(self.term.epoch) {
            return;
        }
        // No later epoch can lack what an active one inherited.
        let inherited = if self.epoch.takes_writes() { 0 } else { self.activation.start.index };
        let confirmed =
            self.voices().filter(|_| Guard::ConfirmingRound.holds()).map(|other| other.ack.round).min();
        waiters.release(
            local,
            local.committed(self.term.shard).max(inherited),
            confirmed.unwrap_or(self.round),
        );
    }

    /// How far the log is synced here and at all of `others`.
    fn durable_at<'a>(&self, others: impl Iterator<Item = &'a Progress>) -> u64 {
        let theirs = others.map(|other| other.ack.durable);
        let theirs = if Guard::AllThreeCopies.holds() { theirs.min() } else { theirs.max() };
        theirs.map_or(self.durable, |theirs| theirs.min(self.durable))
    }

    /// Whether every log that can win a later epoch has this one's first entry.
    fn is_established(&self) -> bool {
        self.durable_at(self.voices()) >= self.activation.start.index
    }

    pub fn is_prepared(&self) -> bool {
        self.durable_at(self.replicas()) >= self.activation.start.index
    }

    /// A primary that succeeds itself has compared its log with nobody's. If both its followers leave, one must take it.
    fn has_old_followers_word(&self, now: Time) -> bool {
        let mut escorts = self.others.iter().filter(|other| other.part == Part::Escort);
        let needs_escort =
            self.checksums.leads_since < self.term.epoch && escorts.clone().count() == COPIES - 1;
        let has_spoken = |it: &Progress| it.ack.durable >= self.activation.start.index || it.is_stalled(now);
        !self.is_contradicted && (!needs_escort || escorts.any(has_spoken))
    }

    pub fn streams_to(&self, member: MemberId) -> bool {
        self.others.iter().any(|other| other.member == member)
    }

    fn replicas(&self) -> impl Iterator<Item = &Progress> {
        self.others.iter().filter(|other| other.part == Part::Replica)
    }

    /// The members that a commit or a confirming round waits for.
    fn voices(&self) -> impl Iterator<Item = &Progress> {
        self.others.iter().filter(|other| {
            !other.is_learner() && (Guard::EscortsTakePart.holds() || other.part != Part::Escort)
        })
    }

    pub fn tick<S: Store, R>(&mut self, local: &mut Local<S, R>, lost: Time) {
        self.snapshots.retain(|snapshot| local.now < snapshot.void_at);
        // Under load, the next append carries the commit index anyway.
        self.wants_commit_shared |= self.durable == self.syncing;
        self.unsynced_since = self.unsynced_since.map(|since| local.now.min(since + lost));
        self.others.iter_mut().for_each(|other| other.forgive(local.now, lost));
        self.others.iter_mut().for_each(|other| other.tick(local));
        let ended = self.comparison.take_if(|comparison| comparison.tick(local, self.term));
        if let Some((round, pair)) = ended.and_then(|it| it.differing_pair()) {
            if self.replicas().all(|other| other.ack.full) {
                self.compare(local, round, None);
            } else {
                local.report(self.term, ShardNews::Compared { round, odd: pair.into() });
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        let others_are_idle = self.others.iter().all(|other| other.is_idle(self.committable(self.syncing)));
        self.stage == Stage::Active
            && self.proofs.is_empty()
            && self.snapshots.is_empty()
            && self.unsynced_since.is_none()
            && self.comparison.is_none()
            && others_are_idle
    }

    /// Whether a wait has gone on for so long that it may be reported even if its cause has just ended.
    pub fn is_about_to_stall(&self, now: Time) -> bool {
        let soon = now + timing::SILENCE / 2;
        self.has_hung(soon) || self.voices().any(|other| other.is_stalled(soon))
    }

    fn has_hung(&self, now: Time) -> bool {
        self.unsynced_since.is_some_and(|since| now.saturating_sub(since) > timing::HUNG_DISK)
    }

    /// What the coordinators need to hear, as long as it is true.
    pub fn news<S: Store, R>(&self, local: &Local<S, R>, news: &mut Vec<ShardNews>) {
        if self.stage != Stage::Active && self.is_prepared() && self.has_old_followers_word(local.now) {
            let full = self.replicas().filter(|other| other.ack.full).map(|other| other.member);
            news.push(ShardNews::Prepared {
                activation: self.activation,
                full: full.chain([local.me]).collect(),
            });
        }
        // The recovery that revoked it may have been dropped, because this member came back.
        let is_revoked = local.lease.revoked.shards.get(&self.term.shard) >= Some(&self.term.epoch);
        if self.has_hung(local.now) || is_revoked || self.is_contradicted {
            news.push(ShardNews::Stalled(local.me));
        }
        for other in &self.others {
            if other.copy_source.is_some() && other.is_filled() {
                news.push(ShardNews::Filled { member: other.member, boot: other.boot });
            }
            if other.part == Part::Replica && other.is_unconnected() && self.stage != Stage::Active {
                news.push(ShardNews::Stuck(Obstacle::Unconnected(other.member)));
            } else if other.part == Part::Replica && other.is_stalled(local.now) {
                news.push(ShardNews::Stalled(other.member));
            }
        }
    }
}

/// Whether the old epoch's replicas are all still the processes that it names, in the new one too.
fn can_escort<S: Store, R>(local: &Local<S, R>, old: &Epoch, proposal: &Proposal) -> bool {
    let has_stayed = |replica: &Replica| {
        let is_up =
            local.routing.peer(replica.member).is_some_and(|peer| peer.up && peer.boot == Some(replica.boot));
        is_up && proposal.epoch.replica(replica.member).is_none_or(|new| new.boot == replica.boot)
    };
    proposal.forced == Forced::No
        && old.takes_writes()
        && proposal.epoch.takes_writes()
        && old.replicas.iter().all(has_stayed)
}
