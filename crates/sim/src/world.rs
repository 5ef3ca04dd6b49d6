//! Everything in a run, and the loop that moves it on one event at a time.

use std::collections::BTreeMap;

use ebb_api::{Request, Uid};
use ebb_protocol::{BootId, MemberId};

use crate::agent::Host;
use crate::checks::Checks;
use crate::checks::space::Space;
use crate::clients::gateways::{GatewayId, GatewayInput, Gateways};
use crate::clients::pipelines::{Clients, PipelineId};
use crate::environment::{Environment, HostId, Site, Zone, millis};
use crate::faults::{ControlStep, Fault, Nemesis, Repair, Sequel};
use crate::finalize::Finalize;
use crate::member::{Input, Member};
use crate::operator::{Caller, Operator, OperatorInput};
use crate::orchestrator::Orchestrator;
use crate::scenario::{HOSTS_PER_ZONE, Scenario};
use crate::story::{Story, Summary};
use crate::trace;

#[allow(clippy::large_enum_variant, reason = "most events are for a member")]
pub enum Event {
    /// With no boot, it is for whichever process runs.
    Member(MemberId, Option<BootId>, Input),
    Operator(u64, OperatorInput),
    Orchestrator(Caller, Box<Request>),
    /// An agent compares notes with the orchestrator.
    Agent(HostId),
    StartPod(HostId, String, Uid),
    /// Twice a second: the orchestrator's and agents' timers, and the story's next turn.
    Pulse,
    Client,
    Pipeline(PipelineId),
    Gateway(GatewayId, GatewayInput),
    NextFault,
    Strike(Fault, MemberId),
    Sequel(Sequel),
    Control(ControlStep),
    Repair(Repair),
}

impl Event {
    fn site(&self, world: &World) -> Option<Site> {
        match self {
            Event::Member(member, ..) => Some(Site::Member(*member)),
            Event::Operator(id, _) => world.operators.get(id).map(|operator| Site::Operator(operator.host)),
            Event::Orchestrator(..) => Some(Site::Orchestrator),
            Event::Agent(host) | Event::StartPod(host, ..) => Some(Site::Agent(*host)),
            _ => None,
        }
    }
}

pub struct World {
    pub scenario: Scenario,
    pub env: Environment,
    pub hosts: BTreeMap<HostId, Host>,
    /// Each volume that exists, with its process.
    pub members: BTreeMap<MemberId, Member>,
    pub operators: BTreeMap<u64, Operator>,
    pub orchestrator: Orchestrator,
    pub clients: Clients,
    pub gateways: Gateways,
    pub checks: Checks,
    pub nemesis: Nemesis,
    pub story: Story,
    pub space: Space,
}

impl World {
    pub fn new(scenario: Scenario) -> World {
        trace::enter(Default::default(), None);
        tracing::info!("{scenario:?}");
        let mut env = Environment::new(scenario.seed, scenario.conditions);
        env.finalize = Finalize::new(scenario.seed, scenario.finalizes_after);
        let in_zone = |zone| (1..=HOSTS_PER_ZONE).map(move |number| HostId { zone: Zone(zone), number });
        World {
            hosts: (0..scenario.zones).flat_map(in_zone).map(|id| (id, Host::default())).collect(),
            members: BTreeMap::new(),
            operators: BTreeMap::new(),
            orchestrator: Orchestrator::new(&mut env),
            clients: Clients::new(scenario.shards()),
            gateways: Gateways::default(),
            checks: Checks::new(&scenario),
            nemesis: Nemesis::default(),
            story: Story::new(&scenario),
            space: Space::new(&scenario),
            scenario,
            env,
        }
    }

    pub fn run(self) -> Summary {
        self.run_with(|_| {})
    }

    pub fn run_with(mut self, mut before_step: impl FnMut(&mut World)) -> Summary {
        self.begin();
        self.env.after(millis(100), Event::Pulse);
        self.env.after(millis(1), Event::Client);
        while !self.story.is_over() {
            before_step(&mut self);
            let event = self.env.next();
            self.begin_step();
            trace::enter(self.env.now, event.site(&self));
            self.handle(event);
            self.check_retired_hosts();
        }
        self.summary()
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Member(member, boot, input) => self.deliver(member, boot, input),
            Event::Operator(id, input) => self.deliver_to_operator(id, input),
            Event::Orchestrator(caller, request) => self.serve_operator(caller, *request),
            Event::Agent(host) => self.run_agent(host),
            Event::StartPod(host, name, uid) => self.start_pod(host, &name, uid),
            Event::Pulse => {
                self.env.after(millis(500), Event::Pulse);
                self.env.finalize.advance(self.env.now);
                self.tend_disks();
                self.tick_orchestrator();
                self.wake_agents();
                self.advance_story();
            }
            Event::Client => self.send_requests(),
            Event::Pipeline(id) => self.advance_pipeline(id),
            Event::Gateway(id, input) => self.deliver_to_gateway(id, input),
            Event::NextFault => self.next_fault(),
            Event::Strike(fault, member) => self.strike(fault, member),
            Event::Sequel(sequel) => self.finish_scheme(sequel),
            Event::Control(step) => self.take_control_step(step),
            Event::Repair(repair) => self.repair(repair),
        }
    }
}
