//! Operator processes. Each runs the shipped passes as futures, which stop at every call, so that anything can
//! happen between two calls.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ebb_api::{Error, ErrorKind, Reply, Request, Snapshot, Uid};
use ebb_net::admin::{DirectCall, inspection};
use ebb_operator::pacing::{Next, Pacer, after_keeping_pods};
use ebb_operator::{Database, Failure, Orchestrator, Progress, keep_pods, reconcile};
use ebb_protocol::admin::{AdminReply, AdminRequest, Inspection};
use ebb_protocol::format::Features;
use ebb_protocol::recovery::Survey;
use ebb_protocol::{MemberId, Time};
use jiff::{SignedDuration, Timestamp};
use tracing::{debug, info};

use crate::environment::{Environment, HostId, Site, Zone, millis, wall_clock};
use crate::member::Input;
use crate::world::{Event, World};

const TIMEOUT: Duration = Duration::from_secs(5);

/// Which of an operator's loops made a call, and which call it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub operator: u64,
    pub host: HostId,
    task: usize,
    pub call: u64,
}

impl Caller {
    /// Whoever runs `ebb recover`.
    pub const PERSON: Caller = Caller { task: 1, ..Caller::NOBODY };
    /// For a request whose answer is not needed.
    pub const NOBODY: Caller =
        Caller { operator: 0, host: HostId { zone: Zone(0), number: 1 }, task: 0, call: 0 };

    /// The orchestrator, asking for a status. Its answer goes to the checks.
    pub fn orchestrator(call: u64) -> Caller {
        Caller { call, ..Caller::NOBODY }
    }

    pub fn is_orchestrator(self) -> bool {
        self.operator == 0 && self.call != 0
    }

    pub fn answer(self, from: MemberId, reply: Result<AdminReply, String>, env: &mut Environment) {
        let event = Event::Operator(self.operator, OperatorInput::Answer(self, Answer::Database(reply)));
        env.send_in_order(Site::Member(from), Site::Operator(self.host), (self.call, false), event);
    }
}

enum Call {
    Orchestrator(Box<Request>),
    Database(AdminRequest),
    Inspect,
}

pub enum Answer {
    Orchestrator(ebb_api::Result<Reply>),
    Database(Result<AdminReply, String>),
    Inspected(BTreeMap<MemberId, Inspection>),
    TimedOut,
}

pub enum OperatorInput {
    Snapshot(Option<Arc<Snapshot>>),
    Answer(Caller, Answer),
    /// Looks for a leader again.
    Redial(Caller, AdminRequest),
    /// Starts a loop's next pass, if it has made this many.
    Pass(usize, u64),
}

/// What an operator's loops share.
struct Knowledge {
    now: Timestamp,
    features: Features,
    lease: u64,
    snapshot: Option<Arc<Snapshot>>,
    /// Passes from the running future to the simulator, and back.
    call: Option<Call>,
    answer: Option<Answer>,
}

#[derive(Clone)]
struct Port(Rc<RefCell<Knowledge>>);

impl Port {
    async fn call(&self, call: Call) -> Answer {
        self.0.borrow_mut().call = Some(call);
        std::future::poll_fn(|_| self.0.borrow_mut().answer.take().map_or(Poll::Pending, Poll::Ready)).await
    }

    async fn take_lease(&mut self, request: Request) -> ebb_api::Result<()> {
        if let Reply::Lease(lease) = Orchestrator::request(self, request).await? {
            self.0.borrow_mut().lease = lease.number;
        }
        Ok(())
    }
}

impl Orchestrator for Port {
    fn now(&self) -> Timestamp {
        self.0.borrow().now
    }

    fn features(&self) -> Features {
        self.0.borrow().features.clone()
    }

    fn lease(&self) -> u64 {
        self.0.borrow().lease
    }

    fn snapshot(&mut self) -> Option<Arc<Snapshot>> {
        self.0.borrow().snapshot.clone()
    }

    async fn request(&mut self, request: Request) -> ebb_api::Result<Reply> {
        match self.call(Call::Orchestrator(Box::new(request))).await {
            Answer::Orchestrator(reply) => reply,
            _ => Err(Error::new(ErrorKind::Unreachable, "no answer came")),
        }
    }

    async fn raise_lease(&mut self, floor: u64) -> ebb_api::Result<()> {
        self.take_lease(Request::RaiseLease { lease: self.lease(), floor }).await
    }
}

impl Database for Port {
    async fn request(&mut self, request: AdminRequest) -> Result<AdminReply, String> {
        match self.call(Call::Database(request)).await {
            Answer::Database(reply) => reply,
            _ => Err("no leader answered".into()),
        }
    }

    async fn inspect(&mut self) -> BTreeMap<MemberId, Inspection> {
        if let Answer::Inspected(answers) = self.call(Call::Inspect).await {
            answers
        } else {
            BTreeMap::new()
        }
    }
}

type Pass = Pin<Box<dyn Future<Output = Result<Progress, Failure>>>>;

#[derive(Default)]
struct Task {
    pass: Option<Pass>,
    awaited: Option<Caller>,
    passes: u64,
    has_news: bool,
}

pub struct Operator {
    pub host: HostId,
    pub clock_error: SignedDuration,
    /// While it is paused: what has come for it.
    pub paused: Option<Vec<OperatorInput>>,
    /// Its watch shows nothing new until then.
    pub stale_until: Time,
    pod: Uid,
    port: Port,
    /// The loop that keeps pods, and the one that reconciles.
    tasks: [Task; 2],
    pacer: Pacer,
}

impl Operator {
    fn new_pass(&self, task: usize) -> Pass {
        let (mut port, pod) = (self.port.clone(), Some(self.pod));
        match task {
            0 if port.lease() == 0 => Box::pin(async move {
                port.take_lease(Request::AcquireLease { pod, floor: 0 }).await?;
                Ok(Progress::Acted)
            }),
            0 => Box::pin(async move { keep_pods(&mut port).await }),
            _ if port.lease() == 0 => Box::pin(async { Ok(Progress::Waiting { bytes_left: 0, shards: 0 }) }),
            _ => Box::pin(async move { reconcile(&mut port.clone(), &mut port).await }),
        }
    }
}

impl World {
    pub fn start_operator(&mut self, host: HostId, pod: Uid) {
        info!("starts the operator");
        let (id, clock_error) = (self.env.new_id(), SignedDuration::ZERO);
        let features = self.env.finalize.features(Some(host));
        let knowledge =
            Knowledge { now: Timestamp::MIN, features, lease: 0, snapshot: None, call: None, answer: None };
        let (port, (tasks, pacer)) = (Port(Rc::new(RefCell::new(knowledge))), Default::default());
        let operator =
            Operator { host, clock_error, paused: None, stale_until: Time::ZERO, pod, port, tasks, pacer };
        self.operators.insert(id, operator);
        self.show_operators();
        (0..2).for_each(|task| self.env.after(millis(1), Event::Operator(id, OperatorInput::Pass(task, 0))));
    }

    pub fn resume_operator(&mut self, id: u64) {
        let waiting = self.operators.get_mut(&id).and_then(|operator| operator.paused.take());
        waiting.into_iter().flatten().for_each(|input| self.deliver_to_operator(id, input));
    }

    pub fn deliver_to_operator(&mut self, id: u64, input: OperatorInput) {
        let Some(operator) = self.operators.get_mut(&id) else { return };
        if let Some(waiting) = &mut operator.paused {
            return waiting.push(input);
        }
        match input {
            OperatorInput::Snapshot(_) if self.env.now < operator.stale_until => {}
            OperatorInput::Snapshot(snapshot) => {
                operator.port.0.borrow_mut().snapshot = snapshot;
                for (number, task) in operator.tasks.iter_mut().enumerate() {
                    task.has_news = true;
                    self.env.after(millis(1), Event::Operator(id, OperatorInput::Pass(number, task.passes)));
                }
            }
            OperatorInput::Answer(caller, answer) => {
                if operator.tasks[caller.task].awaited.take_if(|awaited| *awaited == caller).is_some() {
                    operator.port.0.borrow_mut().answer = Some(answer);
                    self.poll_pass(id, caller.task);
                }
            }
            OperatorInput::Redial(caller, request) => {
                if operator.tasks[caller.task].awaited == Some(caller) {
                    self.call_database(caller, request);
                }
            }
            OperatorInput::Pass(number, passes) => {
                if operator.tasks[number].pass.is_none() && operator.tasks[number].passes == passes {
                    let pass = operator.new_pass(number);
                    let task = &mut operator.tasks[number];
                    (task.pass, task.passes, task.has_news) = (Some(pass), passes + 1, false);
                    self.poll_pass(id, number);
                }
            }
        }
    }

    fn poll_pass(&mut self, id: u64, number: usize) {
        let operator = self.operators.get_mut(&id).expect("it runs");
        operator.port.0.borrow_mut().now = wall_clock(self.env.now, operator.clock_error);
        let (host, task) = (operator.host, &mut operator.tasks[number]);
        let pass = task.pass.as_mut().expect("a pass is under way");
        if let Poll::Ready(outcome) = pass.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            task.pass = None;
            return self.end_pass(id, number, outcome);
        }
        let caller = Caller { operator: id, host, task: number, call: self.env.new_id() };
        task.awaited = Some(caller);
        let call = operator.port.0.borrow_mut().call.take().expect("a pass waits only for its calls");
        self.env.after(TIMEOUT, Event::Operator(id, OperatorInput::Answer(caller, Answer::TimedOut)));
        if let Call::Orchestrator(request) = &call
            && let Request::Destroy { members, ticket, proof, .. } = &**request
        {
            for &leaver in members {
                self.checks.proof_ages.note_proof(ticket.id, leaver, proof.grace, self.env.now);
            }
        }
        match call {
            Call::Database(request) => self.call_database(caller, request),
            Call::Inspect => {
                let listed = operator.port.snapshot().map(|it| Vec::from_iter(it.volumes.keys().copied()));
                let answers =
                    listed.into_iter().flatten().filter_map(|it| Some((it, self.inspect(host, it)?)));
                let (answer, delay) = (Answer::Inspected(answers.collect()), self.env.latency());
                self.env.after(delay, Event::Operator(id, OperatorInput::Answer(caller, answer)));
            }
            Call::Orchestrator(request) if self.delays_destruction(&request) => {
                self.call_orchestrator_late(caller, *request);
            }
            Call::Orchestrator(request) => {
                let event = Event::Orchestrator(caller, request);
                self.env.send_in_order(Site::Operator(host), Site::Orchestrator, (caller.call, true), event);
            }
        }
    }

    fn inspect(&mut self, from: HostId, id: MemberId) -> Option<Inspection> {
        let process = self.members.get(&id)?.awake()?;
        let log = process.seat.as_ref().and_then(|seat| seat.core.survivor());
        let survey = Survey { has_leader: process.has_session(), ..process.node.survey() };
        let answer = inspection(log, self.lineage_of(id), &survey);
        self.env.connects(Site::Operator(from), Site::Member(id)).then_some(answer)
    }

    fn call_database(&mut self, caller: Caller, request: AdminRequest) {
        let from = Site::Operator(caller.host);
        let target = match DirectCall::for_seed(&request) {
            Some((seed, _)) => Some(seed),
            None => self.find_leader(from, 0).map(|((leader, _), _)| leader),
        };
        let Some(target) = target else {
            return self
                .env
                .after(millis(50), Event::Operator(caller.operator, OperatorInput::Redial(caller, request)));
        };
        if let AdminRequest::Change { change, .. } = &request {
            info!("asks member {target} for {change:?}");
        }
        let event = Event::Member(target, None, Input::Admin(caller, request));
        self.env.send_in_order(from, Site::Member(target), (caller.call, true), event);
    }

    fn end_pass(&mut self, id: u64, number: usize, outcome: Result<Progress, Failure>) {
        let operator = self.operators.get_mut(&id).expect("it runs");
        outcome.as_ref().err().inspect(|failure| debug!("{failure}"));
        let members = operator.port.snapshot().map_or(0, |snapshot| snapshot.volumes.len());
        let next = match number {
            0 => after_keeping_pods(outcome),
            _ => operator.pacer.after_pass(outcome, members, self.env.now),
        };
        let (host, task) = (operator.host, &operator.tasks[number]);
        let pause = match next {
            Next::Stop(_) => return self.crash_operator(host, "was fenced"),
            Next::NewsOr(limit) if !task.has_news => limit,
            Next::News if !task.has_news => return,
            _ => millis(1),
        };
        self.env.after(pause, Event::Operator(id, OperatorInput::Pass(number, task.passes)));
    }
}
