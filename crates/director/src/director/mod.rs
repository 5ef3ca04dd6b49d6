//! The leader's loop, which connects the parts. It decides little itself.
//!
//! Events change the [`Facts`], and flag the shards that they touch. [`Director::poll`] then steers only those shards,
//! so an event costs what it concerns, and a timer's *sweep* covers what no event announces. Every step is proposed to
//! the map, which checks again whatever safety rests on. The facts may therefore be stale or wrong, at the cost of time.
//!
//! Each part owns its state, reads the facts through a [`View`](crate::facts::View), and returns what it decides:
//!
//! | Part | Decides |
//! | --- | --- |
//! | `health` | Which members are late, slow or stuck |
//! | `planning` | Each shard's home |
//! | `epochs` | The best epoch that a shard's live holders allow. It has no state |
//! | `copies` | Which copies bring the data home, when they start and how fast they run |
//! | `room` | Which copies fit, and which writes are refused |
//! | `proof` | Whether a leaver's data is safe elsewhere |
//! | `recorder` | When commits are recorded |
//! | `renewals` | When a wait voids what was read back |
//! | `read_back` | What each member reads back for the proofs to come |
//! | `clients` | Which gateway each client address belongs at |
//! | `publisher` | What each member is told of the map, and when |
//!
//! Only this module changes the facts or calls one part with another's results: `sessions` for what concerns a member,
//! `shards` for what concerns a shard, `hearing` for a new leader's doubts, `notes` for members' notes of the map's version,
//! `relays` for sessions that another member carries, and `recovery` for a person's decisions.

mod choices;
mod clients;
mod hearing;
mod notes;
mod recovery;
mod relays;
mod sessions;
mod shards;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, AdminRequest, Change, ShardView};
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

use self::sessions::Contender;
use crate::clients::ClientPlacement;
use crate::command::{Outcome, ShardStep, Step};
use crate::comparer::Comparer;
use crate::copies::Copies;
use crate::facts::Facts;
use crate::knowledge::{FINDING_LASTS, Fault, Knowledge};
use crate::lull::Lull;
use crate::observe::Observer;
use crate::ping::{Confirmed, PingRounds};
use crate::planning::{Planner, Planning};
use crate::proof::Proofs;
use crate::proposer::{Proposer, Sequel};
use crate::publisher::Publisher;
use crate::read_back::ReadBacks;
use crate::recorder::Recorder;
use crate::renewals::Renewals;
use crate::room::Rooms;
use crate::roster::Liveness;
use crate::{Action, ClusterMap, Event, RequestId, SWEEP_INTERVAL, SessionId, Settings, recover};

/// Most shards of a drain only wait their turn to be copied, and are swept once in this many times.
const SWEEPS_WHILE_QUEUED: u16 = 16;
/// Other shards that take writes and only wait, as for a member to return, take turns once they are more than this.
const WAITING_SHARDS_PER_SWEEP: usize = 1024;
/// A leader that goes this long without running was paused or starved.
const OWN_PAUSE: Duration = Duration::from_millis(300);
/// The time that members have rested is committed this often, so that the next leader counts on from there.
const COUNT_RESTS_EVERY: Duration = Duration::from_secs(2);

pub struct Director {
    facts: Facts,
    next_sweep: Time,
    look_at_overdue: Option<Time>,
    sweeps: u16,
    rests_counted_at: Time,
    /// Whether the leader was the only slow voter at the last sweep.
    is_only_slow_voter: bool,
    /// The map's version when this leader began, unless it had no shards to lose track of.
    inherited_version: Option<u64>,
    /// The members that have had a session with this leader.
    met: BTreeSet<MemberId>,
    held_registrations: BTreeSet<MemberId>,
    /// The latest epoch in which any of those knew of a commit, of any shard.
    newest_commit: EpochNumber,
    hearing: hearing::Hearing,
    notes: notes::Notes,
    sessions: BTreeMap<SessionId, MemberId>,
    relays: relays::Relays,
    contenders: BTreeMap<MemberId, Contender>,
    /// The shards to steer at the next poll.
    dirty: BTreeSet<ShardId>,
    planning: Planning,
    copies: Copies,
    rooms: Rooms,
    proofs: Proofs,
    renewals: Renewals,
    comparer: Comparer,
    lull: Lull,
    read_backs: ReadBacks,
    pings: PingRounds,
    publisher: Publisher,
    clients: ClientPlacement,
    recorder: Recorder,
    proposer: Proposer,
    actions: Vec<Action>,
}

impl Director {
    /// `seed` is random for each term: proofs take their nonces from it.
    pub fn new(now: Time, map: &ClusterMap, leader: MemberId, seed: u64, settings: Settings) -> Self {
        let mut director = Self {
            facts: Facts::new(now, map, leader, settings),
            next_sweep: now,
            look_at_overdue: None,
            sweeps: 0,
            rests_counted_at: now,
            is_only_slow_voter: false,
            inherited_version: (!map.shards.is_empty()).then(|| map.version()),
            met: BTreeSet::new(),
            held_registrations: BTreeSet::new(),
            newest_commit: 0,
            hearing: hearing::Hearing::default(),
            notes: notes::Notes::new(map),
            sessions: BTreeMap::new(),
            relays: relays::Relays::new(),
            contenders: BTreeMap::new(),
            dirty: BTreeSet::new(),
            planning: Planning::default(),
            copies: Copies::new(now, map.calm_micros),
            rooms: Rooms::default(),
            proofs: Proofs::new(seed),
            renewals: Renewals::new(map),
            comparer: Comparer::default(),
            lull: Lull::default(),
            read_backs: ReadBacks::default(),
            pings: PingRounds::default(),
            publisher: Publisher::default(),
            clients: ClientPlacement::default(),
            recorder: Recorder::new(now),
            proposer: Proposer::new(seed),
            actions: Vec::new(),
        };
        director.planning.note_change();
        map.records().for_each(|record| director.absorb_record(map, record.id));
        director.publisher = Publisher::default();
        director
    }

    pub fn handle(&mut self, now: Time, map: &ClusterMap, event: Event) {
        self.advance(now);
        match event {
            Event::Report { session, member, report } => self.on_report(map, session, member, report),
            Event::Relayed(session) => _ = self.relays.insert(session, now),
            Event::SessionClosed(session) => self.on_session_closed(session),
            Event::Admin { id, request } => self.on_request(map, id, request),
            Event::Applied(outcome) => self.on_applied(map, outcome),
            Event::QuorumChanging(changing) => self.facts.quorum_changing = changing,
        }
    }

    pub fn poll(&mut self, now: Time, map: &ClusterMap) -> Vec<Action> {
        self.advance(now);
        self.settle_contests(map);
        self.release_registrations(map);
        let was_registering = self.facts.roster.registration_deadline().is_some();
        for member in self.facts.roster.end_registration(self.facts.now) {
            // One that has registered is up as soon as its boot is committed.
            if self.facts.roster.is(member, |member| member.session.is_none()) {
                self.set_liveness(member, Liveness::Down);
            }
        }
        if was_registering && self.facts.roster.registration_deadline().is_none() {
            self.dirty.extend(&self.facts.unfinished);
        }
        self.review_hearing(map);
        for (stall, lasted) in self.facts.health.overdue_stalls(self.facts.now, &self.facts.roster) {
            self.on_overdue_stall(map, stall, lasted);
        }
        self.review_overdue(map);
        let sweeping = self.facts.now >= self.next_sweep;
        if sweeping {
            self.sweep(map);
        }
        self.name_noters(map, sweeping);
        self.gather_notes(map);
        for (member, shard) in self.publisher.publish(self.facts.view(map), &mut self.actions) {
            self.facts.stop_watching(member, shard);
        }
        // Deciding later, from fresher facts, is better than queueing decisions.
        if self.proposer.has_room() {
            let planner = Planner { view: self.facts.view(map), rooms: &self.rooms, copies: &self.copies };
            self.planning.review(planner, &mut self.proposer);
            for shard in std::mem::take(&mut self.dirty) {
                self.steer(map, shard);
            }
            self.start_copies(map);
            self.clients.review(self.facts.view(map), &mut self.proposer);
        }
        self.proofs.advance(self.facts.view(map), &self.renewals, &mut self.proposer, &mut self.actions);
        for (id, confirmed) in self.pings.take_finished(self.facts.view(map), &mut self.actions) {
            self.actions.push(Action::Reply { id, reply: self.observe(map, Some(&confirmed)) });
        }
        self.actions.extend(self.proposer.next_command(self.facts.now, sweeping).map(Action::Propose));
        std::mem::take(&mut self.actions)
    }

    /// When to poll again if nothing happens before.
    pub fn deadline(&self) -> Time {
        let timers = [
            self.facts.roster.registration_deadline(),
            self.pings.deadline(),
            self.look_at_overdue,
            self.clients.deadline(self.facts.now),
            self.publisher.deadline(self.facts.roster.members.len()),
        ];
        timers.into_iter().flatten().fold(self.next_sweep, Time::min)
    }

    /// How long the leader's disk may take in the cluster as loaded as it is now. `None` if the leader is the only
    /// voter that is sidelined: every commit waits for it, and a proof would outlive its ticket.
    pub fn patience_with_leader(&self) -> Option<Duration> {
        (!self.is_only_slow_voter).then(|| self.facts.health.patience())
    }

    /// What `AdminRequest::Observe` would be answered with.
    pub fn peek(&self, map: &ClusterMap) -> AdminReply {
        self.observe(map, None)
    }

    pub fn has_clients(&self) -> bool {
        self.copies.traffic().requests_per_second >= 1.0
    }

    fn advance(&mut self, now: Time) {
        let gap = now.saturating_sub(self.facts.now);
        if gap >= OWN_PAUSE {
            self.facts.roster.excuse(gap);
            for shard in &self.facts.unfinished {
                self.facts.shards[usize::from(shard.0)].attempt.since += gap;
            }
        }
        self.facts.now += gap;
    }

    fn sweep(&mut self, map: &ClusterMap) {
        self.next_sweep = self.facts.now + SWEEP_INTERVAL;
        self.review_health(map);
        self.facts.gateways.forget_old(&self.facts.roster, self.facts.now);
        let slow_voters = map.voters.iter().filter(|voter| self.facts.health.is_sidelined(**voter));
        self.is_only_slow_voter = slow_voters.eq([&self.facts.leader]);
        let Facts { now, roster, health, settings, .. } = &self.facts;
        for (member, silence) in health.too_silent(*now, roster, settings.silence) {
            self.end_session(member, &format!("it has been silent for too long: {silence:.1?}"));
        }
        self.review_relays(map);
        if self.proposer.has_room() {
            self.give_up_on_absent_members(map);
            self.count_rests_down(map);
        }
        self.recorder.review(self.facts.view(map), &mut self.proposer, &mut self.actions);
        let review = self.copies.review(self.facts.view(map), &mut self.actions);
        let copy_rate = self.copies.traffic().copy_bytes_per_second;
        self.renewals.review(self.facts.view(map), copy_rate, &mut self.proposer);
        self.read_backs.review(self.facts.view(map), &self.copies, &self.renewals, &mut self.actions);
        self.comparer.review(self.facts.view(map), self.copies.transfers(), &mut self.actions);
        if review.barred_have_changed {
            self.planning.note_change();
        }
        let until = self.facts.now + FINDING_LASTS;
        for (shard, member) in review.futile {
            self.facts.known_mut(shard).note_fault(member, Fault::Unconnected, until);
        }
        for member in self.rooms.review(self.facts.view(map), &mut self.actions) {
            let presence =
                self.facts.roster.get_mut(member).expect("only members of the roster are reviewed");
            presence.is_out_of_disk = !presence.is_out_of_disk;
            self.dirty.extend(&presence.shards);
        }
        self.sweeps = self.sweeps.wrapping_add(1);
        let turns = self.facts.unfinished.len().div_ceil(WAITING_SHARDS_PER_SWEEP) as u16;
        let is_due = |shard: &&ShardId| {
            let turn = shard.0.wrapping_add(self.sweeps);
            match self.copies.is_queued(**shard) {
                true => turn.is_multiple_of(SWEEPS_WHILE_QUEUED),
                false => turn.is_multiple_of(turns) || !self.facts.known(**shard).is_waiting,
            }
        };
        self.dirty.extend(self.facts.unfinished.iter().filter(is_due));
    }

    fn count_rests_down(&mut self, map: &ClusterMap) {
        let time = self.facts.now.saturating_sub(self.rests_counted_at);
        if time >= COUNT_RESTS_EVERY {
            self.rests_counted_at = self.facts.now;
            if map.resting().iter().any(|member| map.rest_limits.contains_key(member)) {
                self.proposer.push(Step::Rested(time));
            }
        }
    }

    fn start_copies(&mut self, map: &ClusterMap) {
        if self.planning.is_outdated() {
            return;
        }
        for (shard, new) in self.copies.start(self.facts.view(map), &self.rooms, &mut self.actions) {
            let orders = map.shard(shard).record.copies.iter().copied().chain(new).collect();
            self.propose_for_shard(map, shard, ShardStep::SetCopies(orders));
        }
        let view = self.facts.view(map);
        if let Some(backlogs) = self.copies.review_late_copies(view) {
            let planner = Planner { view, rooms: &self.rooms, copies: &self.copies };
            self.planning.change_receivers(planner, backlogs, &mut self.proposer);
        }
    }

    fn planner<'a>(&'a self, map: &'a ClusterMap) -> Planner<'a> {
        Planner { view: self.facts.view(map), rooms: &self.rooms, copies: &self.copies }
    }

    fn observe(&self, map: &ClusterMap, confirmed: Option<&Confirmed>) -> AdminReply {
        let Self { planning, copies, rooms, read_backs, proposer, .. } = self;
        let observer = Observer { view: self.facts.view(map), planning, copies, rooms, read_backs, proposer };
        AdminReply::Observation(Box::new(observer.observe(confirmed)))
    }

    fn on_request(&mut self, map: &ClusterMap, id: RequestId, request: AdminRequest) {
        let reply = match request {
            AdminRequest::Observe => self.observe(map, None),
            AdminRequest::Ping | AdminRequest::PatientPing | AdminRequest::RollCall => {
                return self.pings.begin(self.facts.view(map), id, &request, &mut self.actions);
            }
            AdminRequest::Shards => {
                let views = map.records().zip(&self.facts.shards);
                let view = |(record, known): (&_, &Knowledge)| ShardView {
                    record: Clone::clone(record),
                    bytes: known.bytes,
                };
                AdminReply::Shards(views.map(view).collect())
            }
            AdminRequest::Preview { exclude, add } => {
                AdminReply::Preview(self.planner(map).preview(&exclude, &add))
            }
            AdminRequest::Impasses => {
                recover::impasses(self.facts.view(map)).map_or_else(AdminReply::Refused, AdminReply::Impasses)
            }
            AdminRequest::Recover { rulings, needed } => {
                let Err(refusal) = self.recover(map, id, rulings, needed) else { return };
                AdminReply::Refused(refusal)
            }
            AdminRequest::SwitchedOff(mut members) => {
                members.retain(|member| self.facts.roster.is(*member, |it| it.session.is_none()));
                return self.proposer.push_for(id, Step::SwitchedOff(members), AdminReply::Done);
            }
            AdminRequest::Change { fence, change: Change::ProveAndRetire(leavers) } => {
                let Err(refusal) =
                    self.proofs.begin(self.facts.view(map), &mut self.renewals, id, fence, leavers, true)
                else {
                    return;
                };
                AdminReply::Refused(refusal)
            }
            AdminRequest::Lull(is_wanted) => {
                self.lull.ask(self.facts.now, is_wanted);
                AdminReply::Done
            }
            AdminRequest::Compare(round) => {
                let step = Step::Change { fence: map.fence, change: Change::Compare(round) };
                return self.proposer.push_for(id, step, AdminReply::Done);
            }
            AdminRequest::Prove { fence, leavers } => {
                let Err(refusal) =
                    self.proofs.begin(self.facts.view(map), &mut self.renewals, id, fence, leavers, false)
                else {
                    return;
                };
                AdminReply::Refused(refusal)
            }
            AdminRequest::Change { fence, change: Change::Overrule(members) } => {
                return self.overrule(map, id, fence, members, |_, _| true);
            }
            AdminRequest::Change { fence, change: Change::OverruleIn(choices) } => {
                let is_meant = |shard, member| choices[&member].is_for(shard, &map.comparisons);
                return self.overrule(map, id, fence, choices.keys().copied().collect(), is_meant);
            }
            AdminRequest::Change { fence, change } => {
                return self.proposer.push_for(id, Step::Change { fence, change }, AdminReply::Done);
            }
        };
        self.actions.push(Action::Reply { id, reply });
    }

    fn on_applied(&mut self, map: &ClusterMap, outcome: Outcome) {
        self.facts.shards.resize_with(map.shards.len(), Knowledge::default);
        outcome.splits.iter().for_each(|&(parent, child)| self.facts.split(parent, child));
        if outcome.policy_changed || !outcome.members.is_empty() || !outcome.homes.is_empty() {
            self.planning.note_change();
        }
        for &member in &outcome.members {
            self.absorb_member(map, member);
        }
        for &shard in &outcome.records {
            self.absorb_record(map, shard);
        }
        self.dirty.extend(outcome.homes);
        outcome.clients.into_iter().for_each(|changes| self.send_client_changes(changes));
        let mut refusals: BTreeMap<_, _> = outcome.refusals.into_iter().collect();
        for (index, sequel) in self.proposer.applied(outcome.command).into_iter().enumerate() {
            match sequel {
                Sequel::Nothing => {}
                Sequel::HearingRecorded => self.on_hearing_recorded(map),
                Sequel::NotersNamed => self.notes.is_naming = false,
                Sequel::ClientsPlaced => self.clients.note_applied(),
                Sequel::Steer(shard) => {
                    self.facts.known_mut(shard).in_flight = false;
                    self.facts.unfinished.insert(shard);
                }
                Sequel::Planned => {
                    self.planning.note_applied();
                    self.copies.look_again();
                }
                Sequel::Reply(id, reply) => {
                    let reply = refusals.remove(&index).map_or(reply, AdminReply::Refused);
                    self.actions.push(Action::Reply { id, reply });
                }
            }
        }
        refusals.values().for_each(|refusal| tracing::debug!(%refusal, "a step was overtaken"));
    }
}
