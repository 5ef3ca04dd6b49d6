//! The leader's loop: take events in, mark the shards that they touch, and steer only those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, AdminRequest, Change, ShardView, Standing};
use ebb_protocol::control::Order;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::command::{Outcome, ShardStep, Step};
use crate::copies::CopyQueue;
use crate::health::{self, Health};
use crate::knowledge::{Attempt, FINDING_LASTS, Fault, Knowledge};
use crate::laggards::Laggards;
use crate::muster::Musters;
use crate::pace::Pace;
use crate::planning::Planning;
use crate::proof::Proofs;
use crate::proposer::{Proposer, Sequel};
use crate::publisher::{Publisher, mentioned};
use crate::reports::Contender;
use crate::restart::Restart;
use crate::room::Rooms;
use crate::roster::{Liveness, Roster};
use crate::situation::Situation;
use crate::sparing::Sparing;
use crate::transfers::Transfers;
use crate::{Action, ClusterMap, Event, RequestId, SessionId, Settings};

/// How often timeouts are checked. Nothing that an event can start waits for this.
const SWEEP_INTERVAL: Duration = Duration::from_millis(125);
/// Most shards of a drain only wait their turn to be copied, and are swept once in this many times.
const SWEEPS_WHILE_QUEUED: u16 = 16;
/// A leader that goes this long without running was paused or starved.
const OWN_PAUSE: Duration = Duration::from_millis(300);

pub struct Director {
    pub(crate) settings: Settings,
    pub(crate) leader: MemberId,
    pub(crate) now: Time,
    next_sweep: Time,
    sweeps: u16,
    pub(crate) quorum_changing: bool,
    pub(crate) roster: Roster,
    pub(crate) sessions: BTreeMap<SessionId, MemberId>,
    pub(crate) contenders: BTreeMap<MemberId, Contender>,
    pub(crate) shards: Vec<Knowledge>,
    /// To be steered at the next poll.
    pub(crate) dirty: BTreeSet<ShardId>,
    /// Not at rest, so steered again at every sweep.
    pub(crate) unfinished: BTreeSet<ShardId>,
    pub(crate) planning: Planning,
    pub(crate) copies: CopyQueue,
    pub(crate) health: Health,
    pub(crate) transfers: Transfers,
    pub(crate) laggards: Laggards,
    pub(crate) musters: Musters,
    pub(crate) pace: Pace,
    pub(crate) restart: Restart,
    pub(crate) rooms: Rooms,
    pub(crate) proofs: Proofs,
    pub(crate) proposer: Proposer,
    pub(crate) publisher: Publisher,
    pub(crate) actions: Vec<Action>,
}

impl Director {
    /// `seed` is random for each term: proofs take their nonces from it.
    pub fn new(now: Time, map: &ClusterMap, leader: MemberId, seed: u64, settings: Settings) -> Self {
        let mut director = Self {
            settings,
            leader,
            now,
            next_sweep: now,
            sweeps: 0,
            quorum_changing: false,
            roster: Roster::new(now, map),
            sessions: BTreeMap::new(),
            contenders: BTreeMap::new(),
            shards: Vec::new(),
            dirty: BTreeSet::new(),
            unfinished: BTreeSet::new(),
            planning: Planning::default(),
            copies: CopyQueue::default(),
            health: Health::default(),
            transfers: Transfers::default(),
            laggards: Laggards::default(),
            musters: Musters::default(),
            restart: Restart::new(now),
            rooms: Rooms::default(),
            pace: Pace::new(now, map.calm_micros),
            proofs: Proofs::new(seed),
            proposer: Proposer::new(seed),
            publisher: Publisher::default(),
            actions: Vec::new(),
        };
        director.planning.in_doubt = true;
        director.shards.resize_with(map.shards.len(), Knowledge::default);
        map.records().for_each(|record| director.absorb_record(map, record.id));
        director.publisher = Publisher::default();
        director
    }

    pub fn handle(&mut self, now: Time, map: &ClusterMap, event: Event) {
        self.advance(now);
        match event {
            Event::Report { session, member, report } => self.on_report(map, session, member, report),
            Event::SessionClosed(session) => self.on_session_closed(session),
            Event::Admin { id, request } => self.on_request(map, id, request),
            Event::Applied(outcome) => self.on_applied(map, outcome),
            Event::QuorumChanging(changing) => self.quorum_changing = changing,
        }
    }

    pub fn poll(&mut self, now: Time, map: &ClusterMap) -> Vec<Action> {
        self.advance(now);
        self.settle_contests(map);
        for member in self.roster.end_roll_call(self.now) {
            // One that has registered is up as soon as its boot is committed.
            if self.roster.is(member, |member| member.session.is_none()) {
                self.set_liveness(member, Liveness::Down);
            }
        }
        for (stall, lasted) in self.health.overdue_stalls(self.now, &self.roster) {
            self.on_overdue_stall(map, stall, lasted);
        }
        let sweeping = self.now >= self.next_sweep;
        if sweeping {
            self.sweep(map);
        }
        self.publish(map);
        // Deciding later, from fresher facts, is better than queueing decisions.
        if self.proposer.has_room() {
            self.review_plan(map);
            for shard in std::mem::take(&mut self.dirty) {
                self.steer(map, shard);
            }
            self.start_copies(map);
        }
        self.advance_proofs(map);
        self.advance_musters(map);
        self.actions.extend(self.proposer.next_command(sweeping).map(Action::Propose));
        std::mem::take(&mut self.actions)
    }

    /// When to poll again if nothing happens before.
    pub fn deadline(&self) -> Time {
        let timers = [
            self.roster.roll_call_until(),
            self.musters.deadline(),
            self.publisher.deadline(self.roster.members.len()),
        ];
        timers.into_iter().flatten().fold(self.next_sweep, Time::min)
    }

    fn advance(&mut self, now: Time) {
        let gap = now.saturating_sub(self.now);
        if gap >= OWN_PAUSE {
            self.roster.excuse(gap);
            for shard in &self.unfinished {
                self.shards[usize::from(shard.0)].attempt.since += gap;
            }
        }
        self.now += gap;
    }

    fn sweep(&mut self, map: &ClusterMap) {
        self.next_sweep = self.now + SWEEP_INTERVAL;
        self.review_health(map);
        let silence = self.health.tolerated_silence(self.settings.silence);
        for member in self.roster.silent(self.now, silence) {
            self.end_session(member, "it has been silent for too long");
        }
        if self.proposer.has_room() {
            self.give_up_on_absent_members(map);
        }
        let receivers = self.copies.receivers();
        self.review_copies(map);
        self.laggards.review(self.now, &receivers);
        self.pace.adjust(self.now, !receivers.is_empty());
        self.send_pace(map);
        self.review_room(map);
        self.review_restart(map);
        self.copies.changed = true;
        self.sweeps = self.sweeps.wrapping_add(1);
        let is_due = |shard: &&ShardId| {
            shard.0.wrapping_add(self.sweeps).is_multiple_of(SWEEPS_WHILE_QUEUED)
                || !self.copies.is_queued(**shard)
        };
        self.dirty.extend(self.unfinished.iter().filter(is_due));
    }

    fn review_health(&mut self, map: &ClusterMap) {
        for member in self.health.review(self.now, &self.roster) {
            self.dirty.extend(self.roster.get(member).iter().flat_map(|member| &member.shards));
        }
        // Until the members have registered, nobody knows who could be spared.
        if self.roster.roll_call_until().is_some() {
            return;
        }
        for change in self.health.remedies(self.now, &self.roster, &Sparing { director: self, map }) {
            let member = change.member;
            if self.health.apply(self.now, change) {
                self.dirty.extend(&self.roster.members[&member].shards);
                self.planning.in_doubt = true;
                self.send_verdict(member);
            }
        }
    }

    pub(crate) fn send_verdict(&mut self, member: MemberId) {
        let order = Order::Sidelined(self.health.record(member));
        let session = self.roster.get(member).and_then(|member| member.session.as_ref());
        self.actions.extend(session.map(|session| Action::Send { session: session.id, order }));
    }

    /// How long anything may take in the cluster as loaded as it is now. It is next to nothing in a sound one.
    pub fn patience(&self) -> Duration {
        self.health.patience()
    }

    fn give_up_on_absent_members(&mut self, map: &ClusterMap) {
        for (&id, presence) in self.roster.members.iter().filter(|(_, it)| it.liveness == Liveness::Down) {
            let (member, away) = (&map.members[&id], self.now.saturating_sub(presence.since));
            let settled = member.lost || member.standing == Standing::Retired || presence.session.is_some();
            if settled || away < self.settings.repair_grace {
                continue;
            }
            let bytes: u64 = presence.shards.iter().map(|shard| self.known(*shard).bytes).sum();
            if away >= health::grace(self.settings.repair_grace, bytes) {
                tracing::warn!(member = %id, "a member has been away for too long");
                self.proposer.push(Step::Lost(id));
            }
        }
    }

    pub(crate) fn set_liveness(&mut self, member: MemberId, liveness: Liveness) {
        let live_zones = self.roster.live_zones();
        self.roster.set_liveness(self.now, member, liveness);
        self.touch(member);
        if self.roster.live_zones() > live_zones {
            self.dirty.extend(&self.unfinished);
        }
        if liveness != Liveness::Up {
            for shard in self.roster.get(member).iter().flat_map(|member| &member.shards) {
                self.shards[usize::from(shard.0)].filled.remove(&member);
            }
        }
    }

    fn touch(&mut self, member: MemberId) {
        self.publisher.note_change(member);
        self.dirty.extend(self.roster.get(member).iter().flat_map(|member| &member.shards));
    }

    fn on_request(&mut self, map: &ClusterMap, id: RequestId, request: AdminRequest) {
        let reply = match request {
            AdminRequest::Observe => AdminReply::Observation(Box::new(self.observe(map, &BTreeSet::new()))),
            AdminRequest::Muster => return self.begin_muster(id),
            AdminRequest::Shards => {
                let views = map.records().zip(&self.shards);
                let view = |(record, known): (&_, &Knowledge)| ShardView {
                    record: Clone::clone(record),
                    bytes: known.bytes,
                };
                AdminReply::Shards(views.map(view).collect())
            }
            AdminRequest::Preview { exclude, add } => AdminReply::Preview(self.preview(map, &exclude, &add)),
            AdminRequest::Recover { dry_run } => return self.recover(map, id, dry_run),
            AdminRequest::Change { fence, change: Change::ProveAndRetire(leavers) } => {
                return self.begin_proof(map, id, fence, leavers);
            }
            AdminRequest::Change { fence, change } => {
                return self.proposer.push_for(id, Step::Change { fence, change }, AdminReply::Done);
            }
        };
        self.actions.push(Action::Reply { id, reply });
    }

    fn on_applied(&mut self, map: &ClusterMap, outcome: Outcome) {
        self.shards.resize_with(map.shards.len(), Knowledge::default);
        self.planning.in_doubt |=
            outcome.policy_changed || !outcome.members.is_empty() || !outcome.homes.is_empty();
        for &member in &outcome.members {
            self.absorb_member(map, member);
        }
        for &shard in &outcome.records {
            self.absorb_record(map, shard);
        }
        self.dirty.extend(outcome.homes);
        let mut refusals: BTreeMap<_, _> = outcome.refusals.into_iter().collect();
        for (index, sequel) in self.proposer.applied(outcome.command).into_iter().enumerate() {
            match sequel {
                Sequel::Nothing => {}
                Sequel::Steer(shard) => {
                    self.known_mut(shard).in_flight = false;
                    self.unfinished.insert(shard);
                }
                Sequel::Planned => {
                    self.planning.in_flight = false;
                    self.copies.changed = true;
                }
                Sequel::Reply(id, reply) => {
                    let reply = refusals.remove(&index).map_or(reply, AdminReply::Refused);
                    self.actions.push(Action::Reply { id, reply });
                }
            }
        }
        refusals.values().for_each(|refusal| tracing::debug!(%refusal, "a step was overtaken"));
    }

    fn absorb_member(&mut self, map: &ClusterMap, member: MemberId) {
        self.touch(member);
        if map.members.contains_key(&member) {
            self.roster.refresh(self.now, map, member);
            return self.match_session(map, member);
        }
        self.end_session(member, "it was removed for good");
        if self.roster.members.remove(&member).is_some() {
            for known in &mut self.shards {
                known.watchers.remove(&member);
                known.holders.remove(&member);
            }
        }
    }

    /// Drops what was known about epochs that the record has moved on from.
    fn absorb_record(&mut self, map: &ClusterMap, shard: ShardId) {
        let record = &map.shard(shard).record;
        mentioned(record).for_each(|member| self.watch(member, shard));
        let known = &mut self.shards[usize::from(shard.0)];
        let (active, proposed) = (record.active.as_ref(), record.proposed.as_ref());
        let epochs = (active.map(|it| it.epoch.number), proposed.map(|it| it.epoch.number));
        let before = std::mem::replace(&mut known.epochs, epochs);
        if epochs.1 != before.1 {
            known.attempt = Attempt { since: self.now, ..Attempt::default() };
        }
        if let Some(active) = active.filter(|_| epochs.0 != before.0) {
            (known.timeouts, known.forced) = (0, false);
            known.filled.clear();
            known.unmark(|_, fault| fault == Fault::Unfit);
            for replica in active.epoch.replicas.iter().filter(|replica| self.roster.has_stayed(replica)) {
                let holder = known.holders.entry(replica.member).or_default();
                (holder.full, holder.last) = (replica.full, active.activation.start);
            }
            let replaced = known.routed_to.replace(active.epoch.primary);
            if replaced != Some(active.epoch.primary) {
                self.publisher.routes.insert(shard);
                // One that rests is about to be stopped, and must have lost its clients by then.
                let redirects = |member| self.roster.is(member, |it| it.is_up() && !it.resting);
                self.publisher.is_urgent |= !replaced.is_some_and(redirects);
            }
            self.proofs.on_new_epoch(shard);
        }
        known.forced |= proposed.is_some_and(|proposal| proposal.forced);
        known.filled.retain(|member| record.copies.iter().any(|copy| copy.to == *member));
        if let Some(epoch) = proposed.map(|it| &it.epoch).or(active.map(|it| &it.epoch)) {
            self.count_leader(shard, epoch.primary);
        }
        self.publisher.records.insert(shard);
        self.dirty.insert(shard);
    }

    fn count_leader(&mut self, shard: ShardId, primary: MemberId) {
        if let Some(before) = self.known_mut(shard).leader.replace(primary) {
            self.roster.members.entry(before).and_modify(|member| member.leads -= 1);
        }
        self.roster.members.entry(primary).and_modify(|member| member.leads += 1);
    }

    fn steer(&mut self, map: &ClusterMap, shard: ShardId) {
        if self.known(shard).in_flight {
            return;
        }
        let situation = self.situation(map, shard);
        let (step, at_rest, overdue) =
            (situation.epoch_step(), situation.is_at_rest(), situation.is_overdue());
        let step = match (step, &situation.record.proposed) {
            (Some(ShardStep::Propose(_)), Some(stuck)) if overdue => {
                self.try_another_primary(map, shard, stuck.epoch.primary)
            }
            (step, _) => step,
        };
        if let Some(step) = step.or_else(|| self.copy_step(map, shard)) {
            self.propose_for_shard(shard, step);
        } else if at_rest {
            self.unfinished.remove(&shard);
            self.known_mut(shard).unmark(|_, _| true);
        } else {
            self.unfinished.insert(shard);
        }
    }

    fn try_another_primary(
        &mut self,
        map: &ClusterMap,
        shard: ShardId,
        failed: MemberId,
    ) -> Option<ShardStep> {
        tracing::warn!(%shard, primary = %failed, "a proposed epoch makes no progress");
        let until = self.now + FINDING_LASTS;
        self.known_mut(shard).mark(failed, Fault::Unfit, until);
        let step = self.situation(map, shard).epoch_step();
        self.known_mut(shard).timeouts += 1;
        step
    }

    pub(crate) fn propose_for_shard(&mut self, shard: ShardId, step: ShardStep) {
        if let ShardStep::Propose(proposal) = &step {
            self.count_leader(shard, proposal.epoch.primary);
        }
        self.known_mut(shard).in_flight = true;
        self.unfinished.insert(shard);
        self.copies.withdraw(shard);
        self.proposer.push(Step::Shard(shard, step));
    }

    pub(crate) fn known(&self, shard: ShardId) -> &Knowledge {
        &self.shards[usize::from(shard.0)]
    }

    pub(crate) fn known_mut(&mut self, shard: ShardId) -> &mut Knowledge {
        &mut self.shards[usize::from(shard.0)]
    }

    pub(crate) fn situation<'a>(&'a self, map: &'a ClusterMap, shard: ShardId) -> Situation<'a> {
        let (known, shard) = (self.known(shard), map.shard(shard));
        Situation {
            now: self.now,
            map,
            record: &shard.record,
            home: &shard.home,
            known,
            roster: &self.roster,
            health: &self.health,
        }
    }
}
