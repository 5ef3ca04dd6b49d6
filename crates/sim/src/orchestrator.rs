//! The shipped core of the orchestrator, on a store that can be lost or put back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ebb_api::{Change, Error, ErrorKind, Objects, Record, Reply, Request, Snapshot, Stage, Volume};
use ebb_orchestrator::{Core, Entry, Evidence, Now, Observations, Settings, last_look};
use ebb_protocol::{COPIES, Time};
use jiff::SignedDuration;
use rand::Rng;
use tracing::info;

use crate::environment::{Clock, Environment, Site, millis, wall_clock};
use crate::faults::Moment;
use crate::operator::{Answer, Caller, OperatorInput};
use crate::roll_call::RollCalls;
use crate::scenario::CLUSTER;
use crate::verdict::require;
use crate::world::{Event, World};

pub struct Orchestrator {
    /// `None` while it is down.
    pub core: Option<Core>,
    /// Every transaction so far.
    pub store: Vec<Vec<Entry>>,
    pub clock: Clock,
    pub clock_error: SignedDuration,
    pub roll_calls: RollCalls,
    /// When each of the operator's calls came that waits for one.
    held: BTreeMap<u64, Time>,
}

impl Orchestrator {
    pub fn new(env: &mut Environment) -> Orchestrator {
        let clock = Clock::starting(env.now);
        let mut orchestrator = Orchestrator {
            core: None,
            store: Vec::new(),
            clock,
            clock_error: SignedDuration::ZERO,
            roll_calls: RollCalls::default(),
            held: BTreeMap::new(),
        };
        orchestrator.start(env);
        orchestrator
    }

    pub fn start(&mut self, env: &mut Environment) {
        if self.core.is_none() {
            self.clock = Clock::starting(env.now);
            let saved = self.store.iter().flatten().cloned();
            self.core = Some(Core::restore(saved, Settings::default(), env.random.random(), self.now(env)));
        }
    }

    pub fn now(&self, env: &Environment) -> Now {
        Now { wall: wall_clock(env.now, self.clock_error), monotonic: self.clock.read(env.now) }
    }

    pub fn objects(&self) -> Option<&Objects> {
        self.core.as_ref().map(Core::objects)
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.objects()?.snapshot(CLUSTER)
    }

    /// Archived records too.
    pub fn ledger(&self) -> impl Iterator<Item = &Record> {
        let changes = self
            .store
            .iter()
            .flatten()
            .filter_map(|it| if let Entry::Change(it) = it { Some(it) } else { None });
        changes.filter_map(
            |change| if let Change::Record(_, _, record) = &**change { Some(record) } else { None },
        )
    }
}

impl World {
    pub fn call_orchestrator(&mut self, request: Request) -> ebb_api::Result<Reply> {
        let command = if let Request::User { command, .. } = &request { Some(command.clone()) } else { None };
        let is_join = matches!(request, Request::Join(_));
        let reply = self.handle_request(request)?;
        let is_draft = matches!(&reply, Reply::Outcome(outcome) if outcome.serial.is_none());
        command.inspect(|command| self.note_command(command, is_draft));
        if is_join {
            self.check_that_the_request_stands();
        }
        Ok(reply)
    }

    fn evidence_for(&self, request: &Request) -> Option<Evidence> {
        Some(last_look(self.orchestrator.core.as_ref()?.objects(), request)?.1)
    }

    /// Whether a request that came at that time must still wait for a roll call.
    pub fn awaits_last_look(&mut self, request: &Request, came_at: Time) -> bool {
        self.evidence_for(request) == Some(Evidence::RollCall) && self.awaits_roll_call(came_at)
    }

    /// For any cluster.
    pub fn handle_request(&mut self, request: Request) -> ebb_api::Result<Reply> {
        let now = self.orchestrator.now(&self.env);
        let is_users = matches!(request, Request::User { .. });
        let is_destruction = matches!(request, Request::Destroy { .. });
        let observed = match self.evidence_for(&request) {
            Some(Evidence::RollCall) => self.orchestrator.roll_calls.last_answer(self.env.now, now.monotonic),
            Some(_) if is_destruction && self.story.fresh_observation(self.env.now).is_none() => {
                self.orchestrator.roll_calls.last_answer(self.env.now, now.monotonic)
            }
            None if !is_users => None,
            _ => self.story.fresh_observation(self.env.now).cloned(),
        };
        let mut observed: Observations = observed.map(|seen| (CLUSTER.into(), seen)).into_iter().collect();
        if is_users {
            observed.extend(self.space.observe_neighbours());
        }
        let Some(core) = &mut self.orchestrator.core else {
            return Err(Error::new(ErrorKind::Unreachable, "the orchestrator is down"));
        };
        let before = is_users.then(|| core.objects().clone());
        let (reply, entries) = core.handle(request, &observed, now).inspect_err(|error| {
            let is_unchanged = before.is_none_or(|before| before == *core.objects());
            require!(ZoneSpread, is_unchanged, "a request was refused, but half applied: {error}");
        })?;
        self.commit(entries);
        Ok(reply)
    }

    pub fn tick_orchestrator(&mut self) {
        let now = self.orchestrator.now(&self.env);
        let entries = self.orchestrator.core.as_mut().map(|core| core.tick(now));
        self.commit(entries.unwrap_or_default());
        self.check_status();
    }

    fn commit(&mut self, entries: Vec<Entry>) {
        if entries.is_empty() {
            return;
        }
        for entry in &entries {
            match entry {
                Entry::Event(event) => info!("{}", event.message),
                Entry::Change(change) => self.take_change(change),
                _ => {}
            }
        }
        self.orchestrator.store.push(entries);
        self.wake_agents();
        self.show_operators();
    }

    fn take_change(&mut self, change: &Change) {
        match change {
            Change::Tombstone(_, Some(volume)) => self.check_destruction(volume),
            Change::Volume(_, Some(volume)) if volume.cluster == CLUSTER => {
                let host = self.hosts.keys().find(|host| host.to_string() == volume.host);
                self.env.hosts.extend(host.map(|host| (volume.member, *host)));
            }
            Change::Record(_, _, record) => {
                if record.stage == Stage::Destroyed {
                    self.check_that_nobody_holds(record.member_id);
                }
                self.notice(Moment::StageRecorded, record.member_id);
            }
            Change::Cluster(_, Some(cluster)) if cluster.name() == CLUSTER => {
                let zones = &mut self.checks.coordinator_zones;
                *zones = cluster.spec.required_coordinator_zones().min(*zones);
            }
            _ => {}
        }
    }

    /// When an agent discards a folder, which it took from its place at `moved_at`, with the consent of `allowed_at`.
    pub fn check_deletion(&self, volume: &Volume, moved_at: Time, allowed_at: Time) {
        let Some(member) = self.members.get(&volume.member) else {
            return;
        };
        let (id, disk) = (volume.member, member.durable().data);
        let since = self.checks.oldest_nonce_for(id, moved_at);
        let vouches = |it| it != id && self.checks.reports.was_awake_since(it, moved_at);
        for shard in self.checks.records.iter().map(|record| record.id) {
            if disk.state(self.checks.replica_with(shard, disk.sharding())).log.last().index == 0 {
                continue;
            }
            require!(
                DestroyedOnlyOnProof,
                self.checks.logs.is_proved(shard, since, vouches),
                "the folder of member {id} is deleted, and no fresh proof covers its shard {shard}"
            );
            let lately = allowed_at.saturating_sub(millis(3000));
            let holders = self.checks.proof_ages.holders_since(shard, lately).filter(|it| *it != id);
            require!(
                DestroyedOnlyOnProof,
                self.checks.logs.is_proved(shard, lately, vouches)
                    || BTreeSet::from_iter(holders.map(|it| self.env.hosts[&it].zone)).len() >= COPIES,
                "the folder of member {id} is deleted, and its shard {shard} was last checked over 3 s ago"
            );
        }
    }

    /// Sends each operator's watch the present state.
    pub fn show_operators(&mut self) {
        if self.orchestrator.core.is_none() {
            return;
        }
        let snapshot = self.orchestrator.snapshot().map(Arc::new);
        for (&id, operator) in &self.operators {
            let event = Event::Operator(id, OperatorInput::Snapshot(snapshot.clone()));
            self.env.send_in_order(Site::Orchestrator, Site::Operator(operator.host), (id, false), event);
        }
    }

    pub fn serve_operator(&mut self, caller: Caller, request: Request) {
        if self.is_lost_with_its_sender(caller) {
            return;
        }
        // The operator's last observation stands in for the orchestrator's, unless a long proof has outlasted it.
        let came_at = self.orchestrator.held.remove(&caller.call).unwrap_or(self.env.now);
        if self.evidence_for(&request).is_some()
            && self.story.fresh_observation(self.env.now).is_none()
            && self.awaits_roll_call(came_at)
        {
            self.orchestrator.held.insert(caller.call, came_at);
            return self.env.after(millis(5), Event::Orchestrator(caller, Box::new(request)));
        }
        let name = match &request {
            Request::TakeTicket { .. } => "takes a ticket",
            Request::Destroy { .. } => "destroys volumes",
            Request::Operate(batch) if batch.writes.is_empty() => "checks the store",
            Request::Operate(_) => "writes",
            _ => "takes the lease",
        };
        let reply = self.call_orchestrator(request);
        if let Ok(Reply::Ticket(ticket)) = &reply {
            self.checks.proof_ages.note_ticket(ticket.id, self.env.now);
        }
        match &reply {
            Ok(_) => self.note_effect(|| format!("the operator {name}")),
            Err(error) => info!("turns the operator down: {error}"),
        }
        // On the watch's own stream, so that the operator sees its write before it hears of it.
        let event =
            Event::Operator(caller.operator, OperatorInput::Answer(caller, Answer::Orchestrator(reply)));
        self.env.send_in_order(
            Site::Orchestrator,
            Site::Operator(caller.host),
            (caller.operator, false),
            event,
        );
    }

    /// A call that is held up for longer than a ticket lasts, as if its sender had been paused.
    pub fn call_orchestrator_late(&mut self, caller: Caller, request: Request) {
        let delay = Settings::default().ticket_lifetime + self.env.up_to(millis(1500));
        self.env.after(delay, Event::Orchestrator(caller, Box::new(request)));
    }
}
