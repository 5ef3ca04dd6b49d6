//! Clients that behave as redis-py does. One writes a pipeline in pieces, perhaps with long pauses, before it acts on
//! any reply. Then it sends each request that was redirected or refused again, one at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_gateway::forward::{ClientId, Reply, Submission};
use ebb_protocol::{MemberId, ShardId, Time};
use ebb_replication::Cookie;
use rand::Rng;
use tracing::debug;

use crate::checks::tokens::token_of;
use crate::clients::gateways::GatewayId;
use crate::clients::{Access, Kind, keys_for};
use crate::environment::{HostId, millis};
use crate::scenario::Plot;
use crate::verdict::require;
use crate::world::{Event, World};

const KINDS: [Kind; 7] =
    [Kind::Read, Kind::Read, Kind::Read, Kind::Write, Kind::Write, Kind::WriteIfEven, Kind::Delete];
const MOST_RESENDS: u32 = 12;

pub type PipelineId = u64;

struct Pipeline {
    gateway: GatewayId,
    steps: Vec<Step>,
    /// How many of them have been sent for the first time.
    written: usize,
    resends: u32,
}

struct Step {
    shard: ShardId,
    key: Bytes,
    kind: Kind,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Due,
    Sent(GatewayId, Cookie),
    Over,
}

pub struct Clients {
    pub keys: Vec<(ShardId, Bytes)>,
    /// Until then, gateways are told at random that a slot is elsewhere.
    pub flap_until: Time,
    /// Each has a connection of its own to any gateway.
    pipelines: BTreeMap<PipelineId, Pipeline>,
}

impl Clients {
    pub fn new(shards: usize) -> Clients {
        Clients { keys: keys_for(shards), flap_until: Time::ZERO, pipelines: BTreeMap::new() }
    }
}

impl World {
    /// Nothing that was sent so far can still take effect.
    pub fn are_clients_quiet(&self) -> bool {
        self.clients.pipelines.is_empty() && !self.gateways.have_copies_under_way()
    }

    /// Starts one request or a pipeline, mostly beside a member that believes it leads the shard.
    pub fn send_requests(&mut self) {
        let gap = self.env.up_to(self.env.conditions.client_gap);
        self.env.after(gap, Event::Client);
        if !self.story.has_clients() {
            return;
        }
        let first = self.env.pick(&self.clients.keys).expect("there are keys").clone();
        let Some(host) = self.host_for(first.0) else { return };
        let count = if self.env.chance(0.2) { self.env.random.random_range(2..7) } else { 1 };
        let step = |_| {
            let other = self.env.pick(&self.clients.keys).filter(|_| count > 1 && self.env.chance(0.2));
            let (shard, key) = other.unwrap_or(&first).clone();
            Step { shard, key, kind: self.env.pick(KINDS).expect("there are kinds"), state: State::Due }
        };
        let steps = (0..count).map(step).collect();
        let gateway = self.gateway_of(host);
        self.start_pipeline(gateway, steps);
    }

    fn host_for(&mut self, shard: ShardId) -> Option<HostId> {
        let believer = self.env.pick(self.would_serve(shard)).filter(|_| self.env.chance(0.95));
        let member = believer.or_else(|| self.env.pick(self.members.keys().copied()))?;
        Some(self.env.hosts[&member])
    }

    /// One request, at the member's host.
    pub fn send_request(&mut self, member: MemberId, key: (ShardId, Bytes), kind: Kind) -> Cookie {
        let gateway = self.gateway_of(self.env.hosts[&member]);
        self.send_through(gateway, key, kind)
    }

    /// It is neither redirected nor sent again.
    pub fn send_through(&mut self, gateway: GatewayId, (shard, key): (ShardId, Bytes), kind: Kind) -> Cookie {
        let (id, steps) = (self.env.new_id(), vec![Step { shard, key, kind, state: State::Due }]);
        self.clients.pipelines.insert(id, Pipeline { gateway, steps, written: 1, resends: MOST_RESENDS });
        self.write(id, gateway, 0..1)
    }

    fn start_pipeline(&mut self, gateway: GatewayId, steps: Vec<Step>) {
        let id = self.env.new_id();
        self.clients.pipelines.insert(id, Pipeline { gateway, steps, written: 0, resends: 0 });
        self.advance_pipeline(id);
    }

    pub fn advance_pipeline(&mut self, id: PipelineId) {
        let Some(pipeline) = self.clients.pipelines.get_mut(&id) else { return };
        let (first, count) = (pipeline.written, pipeline.steps.len());
        if !self.story.has_clients() {
            (pipeline.written, pipeline.resends) = (count, MOST_RESENDS);
        }
        if pipeline.written < count {
            let end =
                if self.env.chance(0.5) { count } else { self.env.random.random_range(first + 1..=count) };
            pipeline.written = end;
            let gateway = pipeline.gateway;
            if end < count {
                let pause = self.env.between(millis(1), millis(6000));
                self.env.after(pause, Event::Pipeline(id));
            }
            self.write(id, gateway, first..end);
        } else if pipeline.steps.iter().all(|step| !matches!(step.state, State::Sent(..))) {
            let due = pipeline.steps.iter().position(|step| step.state == State::Due);
            let Some(place) = due.filter(|_| pipeline.resends < MOST_RESENDS) else {
                return self.end_pipeline(id);
            };
            pipeline.resends += 1;
            let shard = pipeline.steps[place].shard;
            let Some(host) = self.host_for(shard) else { return self.end_pipeline(id) };
            let gateway = self.gateway_of(host);
            self.write(id, gateway, place..place + 1);
        }
    }

    /// Returns the last request's cookie.
    fn write(&mut self, id: PipelineId, to: GatewayId, places: std::ops::Range<usize>) -> Cookie {
        self.read_map(to);
        let (pipeline, gateway) =
            (self.clients.pipelines.get_mut(&id).expect("it runs"), &self.gateways.running[&to]);
        let (mut burst, mut cookie) = (Vec::new(), 0);
        let flap = (self.env.now < self.clients.flap_until).then(|| self.env.chance(0.5));
        let may_redirect = self.env.chance(0.8);
        let since = self.env.now;
        for place in places {
            let step = &mut pipeline.steps[place];
            cookie = self.env.new_id();
            step.state = State::Sent(to, cookie);
            let (key, value_bytes) = (step.key.clone(), self.env.conditions.value_bytes);
            let has_token = self.env.conditions.uses_tokens && step.kind != Kind::Read;
            let token = has_token.then(|| token_of(since.saturating_sub(self.env.up_to(millis(5000)))));
            let (uses_lock, runs_a_script) =
                (self.env.conditions.uses_locks, self.env.conditions.runs_scripts);
            self.checks.expiries.sent.extend(uses_lock.then_some((cookie, since)));
            let parted = self.checks.history.parted.clone();
            let operation =
                Access { cookie, key, kind: step.kind, value_bytes, token, uses_lock, runs_a_script, parted };
            debug!("{operation:?}, at {place} in pipeline {id}, goes to gateway {to}");
            self.checks.history.sent(&operation, (id, place, to));
            let primary = gateway.routes.primary(ebb_protocol::slots::slot_of(&step.key));
            let is_remote = primary.is_some_and(|primary| self.env.hosts[&primary] != gateway.host);
            let is_elsewhere = may_redirect && flap.unwrap_or(is_remote) && pipeline.resends < MOST_RESENDS;
            // Some count as large, so that windows fill.
            let bytes = if cookie.is_multiple_of(16) { 256 << 10 } else { 0 };
            burst.push(Submission {
                bytes,
                is_elsewhere,
                is_redirectable: true,
                ..Submission::new(cookie, operation, since)
            });
        }
        self.gateway(to).expect("it runs").core.submit(id, &mut burst);
        self.flush_gateway(to);
        cookie
    }

    pub fn take_reply(&mut self, id: ClientId, cookie: Cookie, reply: Reply) {
        debug!("request {cookie} gets {reply:?}");
        let is_served = matches!(reply, Reply::Done(_) | Reply::Moved { .. });
        let is_only_a_delay = matches!(self.scenario.plot, Plot::Shrink { .. });
        require!(Convergence, is_served || !is_only_a_delay, "request {cookie} got {reply:?} in a shrink");
        self.checks.history.answered(cookie, &reply);
        self.check_token(&reply);
        self.check_expiry(&reply);
        self.checks.logs.answered(cookie, None);
        let pipeline = self.clients.pipelines.get_mut(&id).expect("only an open request is answered");
        let step =
            pipeline.steps.iter_mut().find(|step| matches!(step.state, State::Sent(_, it) if it == cookie));
        let is_resent = matches!(reply, Reply::Moved { .. } | Reply::ClusterDown(_));
        step.expect("it was sent").state = if is_resent { State::Due } else { State::Over };
        let is_answered = pipeline.steps.iter().all(|step| !matches!(step.state, State::Sent(..)));
        if is_answered && pipeline.written == pipeline.steps.len() {
            let pause = self.env.latency();
            self.env.after(pause, Event::Pipeline(id));
        }
    }

    /// Closes its connections, whatever is open on them.
    pub fn end_pipeline(&mut self, id: PipelineId) {
        let Some(pipeline) = self.clients.pipelines.remove(&id) else { return };
        self.gateways.running.values_mut().for_each(|gateway| gateway.core.close(id));
        for step in pipeline.steps {
            if let State::Sent(_, cookie) = step.state {
                self.checks.history.answered(cookie, &Reply::Uncertain);
                self.checks.logs.answered(cookie, None);
            }
        }
        if !self.gateways.of_host.values().any(|gateway| *gateway == pipeline.gateway) {
            self.stop_gateway(pipeline.gateway);
        }
    }

    pub fn pipelines_at(&self, gateway: GatewayId) -> Vec<PipelineId> {
        let uses = |pipeline: &Pipeline| {
            let is_there = |step: &Step| matches!(step.state, State::Sent(to, _) if to == gateway);
            pipeline.gateway == gateway || pipeline.steps.iter().any(is_there)
        };
        self.clients.pipelines.iter().filter(|(_, pipeline)| uses(pipeline)).map(|(id, _)| *id).collect()
    }

    pub fn lose_connections_to(&mut self, gateway: GatewayId) {
        self.pipelines_at(gateway).into_iter().for_each(|id| self.end_pipeline(id));
    }
}
