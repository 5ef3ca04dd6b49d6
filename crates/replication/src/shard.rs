//! One member's part in one shard: its role, how the map and peers change it, and where requests go.

mod spare;

use std::collections::VecDeque;

use ebb_protocol::control::ShardNews;
use ebb_protocol::copy::{CopyFailure, CopyReport, FilesWanted};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::map::{Activation, CopyOrder, Epoch, Proposal, ShardRecord};
use ebb_protocol::operation::{Operation, Outcome, TOO_FEW_ZONES};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::store::{PendingRead, Store};
use ebb_protocol::{BootId, EpochNumber, MemberId, ShardId, Time};

use self::spare::RollCall;
use crate::candidate::Candidate;
use crate::copying::{CopyRequest, Copying};
use crate::dedup::Budget;
use crate::follower::{Follower, Taken};
use crate::leader::Leader;
use crate::local::{Durable, Local, Term};
use crate::mending::{self, Helping, Mending};
use crate::message::{Answer, Ask};
use crate::requests::{Deferred, Request, Waiters, take_from};
use crate::salvage::Salvage;
use crate::sending::{self, Verdict};
use crate::shared_windows::Intake;
use crate::timing;

const NO_PRIMARY: &str = "the shard has no primary that can serve; `ebb status` says what it waits for";
const NO_LEASE: &str = "the shard's primary can't reach most of the cluster; see `ebb status`";
const ODD_PRIMARY: &str = "the shard's replicas differ, and none that is up can be trusted; see `ebb status`";
/// Any others are asked again.
const MOST_UNANSWERED: usize = 8;

enum Role {
    Bystander,
    Candidate(Box<Candidate>),
    Leader(Box<Leader>),
    Follower(Follower),
}

pub(crate) struct Shard<O: Operation> {
    id: ShardId,
    record: ShardRecord,
    /// Older epochs are refused.
    promised: EpochNumber,
    role: Role,
    taken: Taken,
    /// The last epoch in which it was a follower.
    followed: EpochNumber,
    copying: Copying,
    /// The primary that last called for a copy, which wants to hear when it is in.
    copy_caller: Option<(MemberId, Term)>,
    mending: Mending,
    helping: Helping,
    salvage: Option<Box<Salvage>>,
    /// The coordinators may know of damage, from a report or a registration, and not that it has gone.
    was_damaged: bool,
    awaits_backup_since: Option<Time>,
    roll_call: Option<Box<RollCall>>,
    /// The last member for which this process was ordered to be the source of a copy.
    copied_to: Option<spare::CopiedTo>,
    /// Requests that haven't run, in arrival order.
    held: VecDeque<Request<O>>,
    /// True of the first held request. It may be a long scan, so it runs again at a flush, and not at each arrival.
    awaits_clocks: bool,
    waiters: Waiters<O>,
    /// The requests that the node is to hand back.
    pub deferred: Vec<Deferred<O>>,
    /// Questions whose answers wait for the disk.
    unanswered: Vec<(MemberId, Term, Ask)>,
    reported: Vec<(Term, ShardNews)>,
    reported_at: Time,
    /// Whether the node has this shard on its list to flush.
    pub is_touched: bool,
}

impl<O: Operation> Shard<O> {
    pub fn new(id: ShardId) -> Self {
        Self {
            id,
            record: ShardRecord { id, ..ShardRecord::default() },
            promised: 0,
            role: Role::Bystander,
            taken: Taken::default(),
            followed: 0,
            copying: Copying::new(id),
            copy_caller: None,
            mending: Mending::default(),
            helping: Helping::default(),
            salvage: None,
            was_damaged: false,
            awaits_backup_since: None,
            roll_call: None,
            copied_to: None,
            held: VecDeque::new(),
            awaits_clocks: false,
            waiters: Waiters::new(),
            deferred: Vec::new(),
            unanswered: Vec::new(),
            reported: Vec::new(),
            reported_at: Time::ZERO,
            is_touched: false,
        }
    }

    /// Ends all that was being done for the shard as a whole, now that the store has split it. See [`crate::split`].
    pub fn fork<S: Store>(&mut self, local: &mut Local<S, O::Reply>, children: &[ShardId]) -> Vec<Self> {
        let record = ShardRecord { copies: Vec::new(), ..self.record.clone() };
        sending::follow_orders(local, &self.record, &record);
        self.copying.follow_order(local, None, false);
        (self.record, self.role, self.copy_caller) = (record, Role::Bystander, None);
        self.waiters.give_up_scans(local);
        self.unanswered.clear();
        self.roll_call = None;
        let fork = |&id| {
            let slots = local.store.sharding().slots(id);
            Self {
                record: ShardRecord { id, ..self.record.clone() },
                promised: self.promised,
                was_damaged: self.was_damaged,
                held: take_from(&mut self.held, |request| slots.contains(&request.operation.slot())),
                waiters: self.waiters.split_off(&slots),
                ..Self::new(id)
            }
        };
        children.iter().map(fork).collect()
    }

    pub fn is_serving(&self) -> bool {
        self.serving_leader().is_some()
    }

    pub fn serving_leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) if leader.serving_since.is_some() => Some(leader),
            _ => None,
        }
    }

    /// The shard's primary, if it is this member and serves.
    pub fn leader(&mut self) -> Option<&mut Leader> {
        match &mut self.role {
            Role::Leader(leader) if leader.serving_since.is_some() => Some(leader),
            _ => None,
        }
    }

    pub fn awaits_backup(&self) -> bool {
        self.awaits_backup_since.is_some()
    }

    pub fn will_lead(&self, me: MemberId) -> bool {
        self.record.proposed.as_ref().is_some_and(|proposal| proposal.epoch.primary == me)
    }

    pub fn is_idle(&self) -> bool {
        let role_is_idle = match &self.role {
            Role::Bystander | Role::Follower(_) => true,
            Role::Candidate(_) => false,
            Role::Leader(leader) => leader.is_idle(),
        };
        role_is_idle
            && self.copying.is_idle()
            && self.roll_call.is_none()
            && self.held.is_empty()
            && self.waiters.is_empty()
            && self.reported.is_empty()
    }

    /// Whether a change of peers or routes can matter to it.
    pub fn watches_routing(&self) -> bool {
        !self.held.is_empty() || !self.record.copies.is_empty()
    }

    /// Accepts `epoch` unless a later one is known, and gives up any role in earlier ones.
    fn promise<S: Store>(&mut self, local: &Local<S, O::Reply>, epoch: EpochNumber) -> bool {
        if epoch < self.promised.max(local.log(self.id).last().epoch) {
            return false;
        }
        if epoch > self.promised {
            (self.promised, self.role) = (epoch, Role::Bystander);
        }
        true
    }

    pub fn learn<S: Store>(&mut self, local: &mut Local<S, O::Reply>, record: ShardRecord) {
        Self::follow_copy_orders(&mut self.copying, local, &record);
        sending::follow_orders(local, &self.record, &record);
        if let Some(epoch) = local.commits.ended_below.remove(&self.id) {
            self.promise(local, epoch);
        }
        if let Some(active) = &record.active {
            self.promise(local, active.epoch.number);
            if !local.commits.unnoted.contains(&self.id) {
                self.settle(local, active.activation, active.epoch.takes_writes());
            }
            if let Role::Leader(leader) = &mut self.role
                && leader.term.epoch == active.epoch.number
            {
                leader.activate(local);
            }
        }
        if let Some(proposal) = record.proposed.as_ref().filter(|it| it.epoch.number > self.promised) {
            self.meet_proposal(local, &record, proposal);
        }
        if record.proposed.is_none() {
            self.helping.logged = Default::default();
        }
        let order = record.copies.iter().find(|it| it.from == local.me);
        self.copied_to = order.map(|it| spare::CopiedTo::new(it.to)).or(self.copied_to);
        // The copy says nothing of this one if it replaced another, or may have been ended while this member was away.
        let has_stayed = record.is_settled() && record.copies.is_empty() && record.names(local.me);
        let active = |record: &ShardRecord| record.active.as_ref().map(|it| it.epoch.number);
        let foreseen = [active(&self.record), self.record.proposed.as_ref().map(|it| it.epoch.number)];
        self.copied_to.take_if(|_| has_stayed || !foreseen.contains(&active(&record)));
        self.record = record;
        self.drop_if_unneeded(local);
        self.routing_changed(local);
    }

    fn follow_copy_orders<S: Store>(
        copying: &mut Copying,
        local: &mut Local<S, O::Reply>,
        record: &ShardRecord,
    ) {
        let at_work = copies_at_work(local, record);
        local.store.hold_log(record.id, !record.is_settled() || !at_work.is_empty());
        // The last copy may have a bad block, found or not. Then a former holder has the only sound one, and needs the log.
        let has_spare_copy = record.active.as_ref().is_some_and(|active| active.epoch.full_copies() > 1);
        local.store.cap_log(record.id, has_spare_copy || record.former.is_empty());
        let source = record.copies.iter().find(|order| order.to == local.me).map(|order| order.from);
        copying.follow_order(local, source, source.is_some() && at_work.is_empty());
    }

    /// `ebb pause` has begun or ended.
    pub fn pause_changed<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        Self::follow_copy_orders(&mut self.copying, local, &self.record);
        self.routing_changed(local);
    }

    /// Whether it was last told that it is to lead.
    pub fn expects_to_lead(&self, me: MemberId) -> bool {
        self.will_lead(me) || matches!(self.role, Role::Candidate(_))
    }

    /// The map has moved on without it, and it has nothing of the shard that would keep it informed.
    pub fn forget_record<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        self.role = Role::Bystander;
        self.learn(local, ShardRecord { id: self.id, ..ShardRecord::default() });
    }

    fn meet_proposal<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        record: &ShardRecord,
        proposal: &Proposal,
    ) {
        let number = proposal.epoch.number;
        let Some(&me) = local.my_part(&proposal.epoch).filter(|me| me.member == proposal.epoch.primary)
        else {
            // A serving primary carries on until it is sealed. A superseded proposal has nothing to do.
            if matches!(self.role, Role::Candidate(_) | Role::Leader(_)) && !self.is_serving() {
                self.promise(local, number);
            }
            return;
        };
        if let Role::Leader(leader) = &mut self.role
            && leader.succeed_itself(local, proposal)
        {
            self.promised = number;
            self.waiters.carry_over(number);
        } else if self.promise(local, number) {
            if proposal.decision().is_some_and(|it| it.source.is_none())
                && !me.full
                && !local.is_full(self.id)
            {
                local.start_again(Term { shard: self.id, epoch: number });
            }
            self.role = Role::Candidate(Box::new(Candidate::start(local, record, proposal)));
        }
    }

    /// Answers the requests of earlier epochs that survived into a new one, and holds the others again.
    fn settle<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        activation: Activation,
        has_all_copies: bool,
    ) {
        if self.waiters.predate(activation.start.epoch) {
            let discarded = self.waiters.settle(local, self.id, activation, has_all_copies);
            discarded.into_iter().rev().for_each(|request| self.held.push_front(request));
        }
    }

    pub fn routing_changed<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        self.copying.routing_changed(local);
        if let Role::Leader(leader) = &mut self.role
            && leader.serving_since.is_some()
        {
            leader.follow_copy_orders(local, copies_at_work(local, &self.record));
        }
    }

    pub fn asked<S: Store>(&mut self, local: &mut Local<S, O::Reply>, from: MemberId, term: Term, ask: Ask) {
        let is_for_another_boot = matches!(&ask, Ask::Append(append) if append.boot != local.boot);
        if (is_for_another_boot && Guard::BootIds.holds()) || !self.promise(local, term.epoch) {
            return;
        }
        // With no answer to its probes, the primary sends nothing more. It goes on from the first that is answered.
        if matches!(ask, Ask::Append(_) | Ask::Seal { .. })
            && self.is_learner_in(local, term)
            && !local.intake.has_room(local.store.synced(), local.window)
        {
            return;
        }
        let needs_disk = matches!(
            ask,
            Ask::Fetch { .. } | Ask::Rows(_) | Ask::Committed { .. } | Ask::Vouch { .. } | Ask::ReadBack
        );
        let again = needs_disk.then(|| ask.clone());
        self.answer(local, from, term, ask);
        if local.await_reads(self.id)
            && let Some(ask) = again
        {
            self.unanswered.truncate(MOST_UNANSWERED - 1);
            self.unanswered.push((from, term, ask));
        }
    }

    fn is_learner_in<S>(&self, local: &Local<S, O::Reply>, term: Term) -> bool {
        let epoch = self.record.active.as_ref().map(|active| &active.epoch);
        epoch.is_some_and(|it| it.number == term.epoch && it.replica(local.me).is_none())
    }

    /// The disk has given something that it waited for.
    pub fn read_done<S: Store>(&mut self, local: &mut Local<S, O::Reply>, budget: &mut Budget) {
        if let Role::Leader(leader) = &mut self.role {
            leader.resume_sweep(local, budget);
            local.await_reads(self.id);
        }
        for (from, term, ask) in std::mem::take(&mut self.unanswered) {
            self.asked(local, from, term, ask);
        }
    }

    pub fn read_ahead<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        operation: &impl Operation,
    ) -> Vec<PendingRead> {
        match &mut self.role {
            Role::Leader(leader) if leader.serving_since.is_some() => leader.read_ahead(local, operation),
            _ => Vec::new(),
        }
    }

    fn answer<S: Store>(&mut self, local: &mut Local<S, O::Reply>, from: MemberId, term: Term, ask: Ask) {
        match ask {
            Ask::Seal { old_boot, log } => {
                let testimony = local.testimony(self.id, old_boot, &log);
                local.answer(from, term, Answer::Sealed(testimony))
            }
            Ask::ReadBack => {
                if local.is_full(self.id) && local.store.is_on_disk(self.id, Default::default()) {
                    self.answer(local, from, term, Ask::Seal { old_boot: None, log: Default::default() })
                }
            }
            Ask::SealOther { member, old_boot, log } => local.ask(member, term, Ask::Seal { old_boot, log }),
            Ask::FetchOther { member, .. } if member != local.me => local.ask(member, term, ask),
            Ask::FetchOther { member, after } => {
                if let Some(Answer::Fetched { previous, entries }) = local.fetched(self.id, after, None) {
                    local.answer(from, term, Answer::OtherFetched { member, previous, entries });
                }
            }
            Ask::Fetch { after, fragment } => {
                if let Some(answer) = local.fetched(self.id, after, fragment) {
                    local.answer(from, term, answer);
                }
            }
            Ask::Append(append) => {
                if matches!(self.role, Role::Bystander) {
                    // It may have dropped the copy that those syncs were for.
                    if std::mem::replace(&mut self.followed, term.epoch) == term.epoch {
                        local.forget_syncs(term);
                    }
                    self.role = Role::Follower(Follower::new(term, from));
                }
                let cost = if self.is_learner_in(local, term) { Intake::cost(&append.entries) } else { 0 };
                let last = local.log(self.id).last();
                if let Role::Follower(follower) = &mut self.role {
                    follower.append(local, &mut self.taken, append);
                }
                if cost > 0 && local.log(self.id).last() != last {
                    local.intake.add(local.store.pending_sync(), cost);
                }
            }
            Ask::Copy(call) => {
                self.copy_caller = Some((from, term));
                self.copying.call(local, call);
            }
            Ask::HandOver(activation) => {
                self.settle(local, activation, true);
                local.routing.redirect(self.id, from);
            }
            // A salvage would delete the keys instead.
            Ask::Rows(hole)
                if !hole.is_salvage
                    && local.commits.is_odd(self.id, local.me)
                    && !local.commits.is_odd(self.id, from) => {}
            Ask::Rows(hole) => self.helping.give_rows(local, &self.record, (from, term), &hole),
            Ask::Committed { log, committed, era } => {
                mending::give_entries(local, (from, term), (&log, committed), era)
            }
            Ask::Digest(marker) => {
                let digest = local.store.digest(self.id, marker);
                local.answer(from, term, Answer::Digest(Box::new((marker, digest))));
            }
            Ask::Vouch { nonce, index, exclusion } => {
                if let Role::Follower(follower) = &self.role {
                    follower.vouch(local, nonce, index, exclusion);
                }
            }
        }
    }

    pub fn answered<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        (from, boot): (MemberId, BootId),
        term: Term,
        answer: Answer,
    ) {
        if let (Answer::Sealed(theirs), Some(roll_call)) = (&answer, &mut self.roll_call)
            && roll_call.term == term
        {
            roll_call.hear((from, boot), theirs, local.now);
        }
        match (&mut self.role, answer) {
            _ if term.epoch != self.promised => {}
            (Role::Bystander | Role::Follower(_), Answer::Committed { previous, era, entries }) => {
                self.helping.take_entries(local, (from, term), (previous, era), &entries)
            }
            (Role::Bystander | Role::Follower(_), Answer::Fetched { previous, entries }) => {
                self.helping.take_fetched(local, term, previous, entries)
            }
            (Role::Bystander | Role::Follower(_), Answer::Sealed(theirs)) => {
                self.helping.hear(from, &theirs);
                self.relay(local, term, Answer::OtherSealed(from, Box::new(theirs)));
            }
            (Role::Bystander | Role::Follower(_), answer @ Answer::OtherFetched { .. }) => {
                self.relay(local, term, answer);
            }
            (Role::Bystander | Role::Follower(_), _) => {}
            (_, Answer::Rows(page)) => {
                self.mending.asking.givers.insert(from);
                local.store.fill_hole(self.id, page)
            }
            (_, Answer::Layer(layer)) => {
                self.mending.asking.givers.insert(from);
                self.salvage.iter_mut().for_each(|salvage| salvage.take_layer(from, &layer));
                local.store.add_layer(self.id, *layer)
            }
            (_, Answer::Rest { from: place, page }) => {
                self.salvage.iter_mut().for_each(|salvage| salvage.take_rest(from, &place, page.clone()))
            }
            (Role::Candidate(candidate), answer) => candidate.receive(local, from, boot, answer),
            (Role::Leader(leader), answer) => leader.receive(local, from, boot, answer),
        }
    }

    /// Passes an answer on to the proposed primary, which may be unable to reach its sender.
    fn relay<S: Store>(&self, local: &mut Local<S, O::Reply>, term: Term, answer: Answer) {
        if let Some(Proposal { epoch, .. }) = &self.record.proposed
            && epoch.number == term.epoch
            && epoch.primary != local.me
        {
            local.answer(epoch.primary, term, answer);
        }
    }

    pub fn permit(&mut self, salvage: Salvage) {
        self.salvage = Some(Box::new(salvage));
    }

    pub fn synced(&mut self, durable: Durable) {
        match &mut self.role {
            Role::Leader(leader) if leader.term == durable.term => leader.synced(durable),
            Role::Follower(follower) if follower.term == durable.term => follower.synced(durable),
            _ => {}
        }
    }

    pub fn compare<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        epoch: EpochNumber,
        round: i64,
        pair: Option<[MemberId; 2]>,
    ) {
        if let Role::Leader(leader) = &mut self.role
            && leader.term.epoch == epoch
        {
            leader.compare(local, round, pair);
        }
    }

    pub fn prove<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        epoch: EpochNumber,
        nonce: u64,
        exclusion: Exclusion,
    ) {
        if let Role::Leader(leader) = &mut self.role
            && leader.term.epoch == epoch
        {
            leader.prove(local, nonce, exclusion);
        }
    }

    /// Returns whether it added an entry.
    pub fn sweep_dedup_records<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        budget: &mut Budget,
    ) -> bool {
        let Role::Leader(leader) = &mut self.role else { return false };
        leader.sweep_dedup_records(local, budget)
    }

    pub fn copy_finished<S: Store>(
        &mut self,
        local: &mut Local<S, O::Reply>,
        request: CopyRequest,
        result: Result<S::Copy, CopyFailure>,
    ) {
        // A copy that replaces the log would pull it from under an epoch that this member is opening.
        let is_leading = matches!(self.role, Role::Candidate(_) | Role::Leader(_));
        self.copying.finish(local, request, result, (!is_leading).then_some(self.promised));
    }

    pub fn is_receiving(&self) -> bool {
        self.copying.is_ordered()
    }

    pub fn copy_report<S: Store>(&self, local: &Local<S, O::Reply>) -> Option<CopyReport> {
        self.copying.report(local)
    }

    pub fn consider_sending<S: Store>(
        &self,
        local: &mut Local<S, O::Reply>,
        to: MemberId,
        wanted: FilesWanted,
        waited: Time,
    ) -> Verdict {
        sending::consider(local, &self.record, to, wanted, waited)
    }

    /// A primary with holes serves what it can, until a sound replica takes over.
    pub fn damage_changed<S: Store>(&mut self, local: &Local<S, O::Reply>) {
        self.was_damaged = true;
        if local.is_sound(self.id) {
            self.mending = Mending::default();
        } else {
            self.copying.damaged();
        }
    }

    pub fn request<S: Store>(&mut self, local: &mut Local<S, O::Reply>, request: Request<O>) {
        self.held.push_back(request);
        if !self.awaits_clocks {
            self.dispatch(local);
        }
    }

    /// Runs, redirects or refuses the held requests, in order, as far as that is possible.
    fn dispatch<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        self.awaits_clocks = false;
        if let Role::Leader(leader) = &mut self.role
            && let Some(since) = leader.serving_since
        {
            if !leader.may_answer(local) {
                return;
            }
            let takes_writes = leader.epoch.takes_writes();
            let is_refused = |request: &Request<O>| !takes_writes && request.operation.may_write();
            // While members return, an epoch short of replicas is soon replaced.
            let may_pass = local.since(since) < timing::SILENCE;
            let runnable = self.held.iter().position(|request| may_pass && is_refused(request));
            for _ in 0..runnable.unwrap_or(self.held.len()) {
                let request = self.held.pop_front().expect("they were counted");
                if is_refused(&request) {
                    local.reply(request.cookie, Outcome::ClusterDown(TOO_FEW_ZONES));
                } else if let Some(waiting) = leader.run(
                    local,
                    &mut self.waiters,
                    &mut self.deferred,
                    request,
                    self.mending.have_holes_lasted(local),
                ) {
                    self.awaits_clocks = true;
                    return self.held.push_front(waiting);
                }
            }
            return;
        }
        let will_lead = self.will_lead(local.me);
        let primary = local.routing.primary(self.id).filter(|primary| primary.up && primary.id != local.me);
        if let Some(to) =
            primary.and_then(|primary| primary.address).filter(|_| !will_lead && self.waiters.is_empty())
        {
            for request in self.held.drain(..) {
                local.reply(request.cookie, Outcome::Moved { slot: request.operation.slot(), to });
            }
        }
    }

    pub fn flush<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        if self.roll_call.is_some() {
            self.drop_if_unneeded(local);
        }
        let is_installed = self.copying.flush(local, &self.record);
        if (is_installed || self.was_damaged) && local.is_sound(self.id) {
            self.was_damaged = false;
            let last = local.log(self.id).last();
            // A replica that was discarded is as sound as any empty one.
            if is_installed || last != Position::default() {
                local.report(Term { shard: self.id, epoch: self.promised }, ShardNews::Installed { last });
            }
            if let Some((primary, term)) = self.copy_caller.filter(|(_, term)| term.epoch == self.promised) {
                let testimony = local.testimony(self.id, None, &LogShape::default());
                local.answer(primary, term, Answer::Sealed(testimony));
            }
        }
        self.salvage.iter_mut().for_each(|salvage| salvage.note_who_is_up(local));
        if let Role::Candidate(candidate) = &mut self.role
            && candidate.advance(local)
            && self.salvage.as_mut().is_none_or(|salvage| salvage.advance(local, candidate, &self.record))
        {
            // An epoch of an older map may open between the permission and its decision.
            self.salvage.take_if(|_| candidate.proposal.decision().is_some());
            self.role = Role::Leader(Box::new(Leader::open(local, candidate)));
        }
        if let Role::Leader(leader) = &mut self.role
            && !self.waiters.predate(leader.term.epoch)
        {
            leader.serve_if_escorted(local);
            if !Guard::ActivationBeforeServing.holds() && leader.is_prepared() {
                leader.activate(local);
            }
        }
        if !self.held.is_empty() {
            self.dispatch(local);
        }
        match &mut self.role {
            Role::Leader(leader) => {
                leader.flush(local, &mut self.waiters);
                self.mending.advance(local, leader, &self.record);
            }
            Role::Follower(follower) => follower.flush(local),
            Role::Bystander | Role::Candidate(_) => {}
        }
        local
            .shared_windows
            .retain(self.id, |to| matches!(&self.role, Role::Leader(it) if it.streams_to(to)));
        self.helping.flush(local);
        self.report(local);
    }

    pub fn tick<S: Store>(&mut self, local: &mut Local<S, O::Reply>, lost: Time) {
        match &mut self.role {
            Role::Candidate(candidate) => candidate.tick(local),
            Role::Leader(leader) => leader.tick(local, lost),
            Role::Bystander | Role::Follower(_) => {}
        }
        self.copying.tick(local, lost);
        self.waiters.expire(local);
        // All go together: a later request on a key must not overtake an earlier one that was refused.
        if self.held.front().is_some_and(|request| local.since(request.arrived) > timing::HOLD) {
            let why = match self.is_serving() {
                true if !local.lease.holds(local.now) => NO_LEASE,
                true if local.commits.is_odd(self.id, local.me) => ODD_PRIMARY,
                _ => NO_PRIMARY,
            };
            for request in self.held.drain(..) {
                local.reply(request.cookie, Outcome::ClusterDown(why));
            }
        }
        if local.since(self.reported_at) > timing::RESEND {
            self.forget_reports();
        }
    }

    /// Has everything that is still news reported again.
    pub fn forget_reports(&mut self) {
        self.reported.clear();
    }

    fn report<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        let news = self.news(local);
        for (term, news) in news.iter().filter(|news| !self.reported.contains(news)) {
            local.report(*term, news.clone());
            self.reported_at = local.now;
        }
        self.was_damaged |= news
            .iter()
            .any(|(_, it)| matches!(it, ShardNews::Damaged | ShardNews::HasHoles | ShardNews::Unreadable));
        self.reported = news;
    }

    fn news<S: Store>(&self, local: &Local<S, O::Reply>) -> Vec<(Term, ShardNews)> {
        let mut of_role = Vec::new();
        match &self.role {
            Role::Candidate(it)
                if self.salvage.as_ref().is_some_and(|salvage| salvage.term == Some(it.term)) =>
            {
                of_role.push(ShardNews::Rebuilding)
            }
            Role::Candidate(candidate) => of_role.extend(candidate.trouble(local)),
            Role::Leader(leader) => leader.news(local, &mut of_role),
            Role::Follower(follower) if follower.is_out_of_room && self.record.proposed.is_some() => {
                of_role.push(ShardNews::Stalled(local.me))
            }
            Role::Bystander | Role::Follower(_) => {}
        }
        let term = |epoch| Term { shard: self.id, epoch };
        let mut news: Vec<_> = of_role.into_iter().map(|news| (term(self.promised), news)).collect();
        let proposed = self.record.proposed.as_ref().map(|proposal| &proposal.epoch);
        let active = self.record.active.as_ref().map(|active| &active.epoch);
        let counts_me_full = |epoch: &&Epoch| local.my_part(epoch).is_some_and(|me| me.full);
        if !local.is_full(self.id)
            && let Some(epoch) = active.into_iter().chain(proposed).find(counts_me_full)
        {
            news.push((term(epoch.number), ShardNews::Damaged));
        }
        if local.store.has_holes(self.id)
            && (self.record.names(local.me) || self.record.former.contains(&local.me))
        {
            let holes =
                if local.store.is_unreadable(self.id) { ShardNews::Unreadable } else { ShardNews::HasHoles };
            news.push((term(self.promised), holes));
        }
        if let Some(latest) = proposed.or(active)
            && matches!(self.role, Role::Bystander)
            && (latest.primary, latest.number) == (local.me, self.promised)
            && local.my_part(latest).is_some()
        {
            news.push((term(latest.number), ShardNews::Stalled(local.me)));
        }
        news
    }
}

/// A pause holds the copies of a shard that has three full replicas. No log is kept for them, since a pause may be long.
fn copies_at_work<'a, S, R>(local: &Local<S, R>, record: &'a ShardRecord) -> &'a [CopyOrder] {
    if local.is_paused && record.is_settled() { &[] } else { &record.copies }
}
