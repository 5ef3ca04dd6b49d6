//! The coordinator's thread: it carries inputs to the [`Coordinator`] and its outputs away.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use ebb_net::admin::{DirectCall, DirectReply};
use ebb_net::leader::{FromLeader, Greeting};
use ebb_net::search::Whereabouts;
use ebb_net::{Channel, Handshake, NetError};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminRequest, Refusal};
use ebb_protocol::control::Report;
use ebb_protocol::launch::CONTROL_NICENESS;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::callers::{CallerId, Callers};
use super::disk::Disk;
use super::peers::Peers;
use super::{Shared, stop_process};
use crate::quorum::{Coordinator, Input, Output, Settings, Write};

/// The thread of a member that isn't a coordinator ends after this long without a leader.
const UNNEEDED: Duration = Duration::from_secs(5);
/// Bounds how long a stream of input can put off a poll, and with it the leader's heartbeats.
const LONGEST_GATHERING: Duration = Duration::from_millis(5);

type Arrival = (Handshake, std::net::TcpStream);

pub(super) enum Event {
    Input(Input),
    Announced(MemberId, SocketAddr),
    Request(CallerId, AdminRequest),
    HungUp(CallerId, Channel),
    Direct(DirectCall, oneshot::Sender<DirectReply>),
}

#[derive(Clone)]
pub(super) struct Events(mpsc::UnboundedSender<Event>);

impl Events {
    pub fn send(&self, event: Event) {
        // Nobody listens only while the thread is ending.
        let _ = self.0.send(event);
    }
}

/// Dropping it ends the thread, and waits until the files are no longer in use.
pub(super) struct ServiceThread(Option<(mpsc::UnboundedSender<Arrival>, thread::JoinHandle<()>)>);

impl ServiceThread {
    pub fn spawn(shared: Arc<Shared>) -> Self {
        let (sender, mut arrivals) = mpsc::unbounded_channel();
        Self(Some((sender, spawn_vital("coordinator", move || run(&shared, &mut arrivals)))))
    }

    pub fn has_ended(&self) -> bool {
        self.0.as_ref().is_none_or(|(arrivals, _)| arrivals.is_closed())
    }

    /// If the thread is just ending, the caller sees its connection close and dials again.
    pub fn pass(&self, arrival: Arrival) {
        if let Some((arrivals, _)) = &self.0 {
            let _ = arrivals.send(arrival);
        }
    }
}

impl Drop for ServiceThread {
    fn drop(&mut self) {
        if let Some((arrivals, thread)) = self.0.take() {
            drop(arrivals);
            thread.join().expect("the thread stops the process rather than panic");
        }
    }
}

fn spawn_vital(name: &str, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> thread::JoinHandle<()> {
    let guarded = || match std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)) {
        Ok(Ok(())) => {}
        Ok(Err(error)) => stop_process(format_args!("{error}; check the volume's folder `coordinator`")),
        Err(_) => stop_process("an invariant is broken"),
    };
    thread::Builder::new().name(name.into()).spawn(guarded).unwrap_or_else(|error| {
        stop_process(format_args!("can't start a thread ({error}); raise the limit on processes"))
    })
}

fn run(shared: &Arc<Shared>, arrivals: &mut mpsc::UnboundedReceiver<Arrival>) -> io::Result<()> {
    // Refused unless the limit on niceness allows it. Linux applies it to this thread and those that it starts.
    let _ = rustix::process::setpriority_process(None, CONTROL_NICENESS);
    let (disk, found) = Disk::open(&shared.launch)?;
    let core =
        Coordinator::new(Duration::ZERO, shared.launch.member, rand::random(), found, Settings::default())
            .map_err(io::Error::other)?;
    if core.is_in_doubt() {
        tracing::info!("this coordinator can't tell that its disk is current, so it asks the others");
    }
    let (events, inbox) = mpsc::unbounded_channel();
    let (writes, unwritten) = std::sync::mpsc::channel();
    let (events, written) = (Events(events.clone()), Events(events));
    let writer = spawn_vital("coordinator-log", move || {
        disk.serve(&unwritten, |id| written.send(Event::Input(Input::Written(id))))
    });
    let service = Service {
        shared: shared.clone(),
        started: Instant::now(),
        peers: Peers::new(shared.clone(), events.clone()),
        callers: Callers::new(shared.endpoint.clone(), events.clone()),
        known: Whereabouts::default(),
        has_news: true,
        founders: Vec::new(),
        core,
        events,
        writes,
    };
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(service.serve(arrivals, inbox));
    writer.join().expect("the writer stops the process rather than panic");
    Ok(())
}

struct Service {
    shared: Arc<Shared>,
    started: Instant,
    core: Coordinator,
    events: Events,
    writes: std::sync::mpsc::Sender<Write>,
    peers: Peers,
    callers: Callers,
    known: Whereabouts,
    /// Something happened that calls for a poll. A member's heartbeat can wait for the next tick.
    has_news: bool,
    /// Who asked for a new quorum. They are answered once it has a leader, and so is durable.
    founders: Vec<oneshot::Sender<DirectReply>>,
}

impl Service {
    async fn serve(
        mut self,
        arrivals: &mut mpsc::UnboundedReceiver<Arrival>,
        mut inbox: mpsc::UnboundedReceiver<Event>,
    ) {
        let mut last_arrival = Instant::now();
        while last_arrival.elapsed() < UNNEEDED || self.is_needed() {
            if std::mem::take(&mut self.has_news) || self.started.elapsed() >= self.core.deadline() {
                self.poll();
            }
            tokio::select! {
                arrival = arrivals.recv() => {
                    let Some(arrival) = arrival else { break };
                    self.accept(arrival);
                    last_arrival = Instant::now();
                }
                Some(event) = inbox.recv() => self.handle(event),
                () = sleep_until(self.started + self.core.deadline()) => self.has_news = true,
            }
            // Whatever else is waiting shares the poll, and so a commit.
            let stop_at = Instant::now() + LONGEST_GATHERING;
            while self.has_news && Instant::now() < stop_at {
                tokio::task::yield_now().await;
                if inbox.is_empty() && arrivals.is_empty() {
                    break;
                }
                std::iter::from_fn(|| arrivals.try_recv().ok()).for_each(|arrival| self.accept(arrival));
                std::iter::from_fn(|| inbox.try_recv().ok()).for_each(|event| self.handle(event));
            }
        }
        self.shared.believe(|belief| belief.serving = false);
    }

    /// Ending is always safe: the log stays, and any coordinator that calls starts the thread again.
    fn is_needed(&self) -> bool {
        if self.core.leaderless_since().is_none_or(|since| self.started.elapsed() < since + UNNEEDED) {
            return true;
        }
        let (me, belief) = (self.shared.launch.member, self.shared.belief.borrow());
        let was_left_out = belief.linked && belief.known.coordinators.iter().all(|(member, _)| *member != me);
        self.core.coordinators().contains(&me) && !was_left_out
    }

    fn accept(&mut self, (peer, stream): Arrival) {
        let Ok(stream) = TcpStream::from_std(stream) else { return };
        match (peer.channel, self.core.serving_term()) {
            (Channel::Raft, _) => self.peers.accept(peer.member, stream),
            (Channel::Direct, _) => {
                tokio::spawn(answer_directly(self.shared.clone(), peer.member, stream, self.events.clone()));
            }
            (_, Some(term)) => {
                self.callers.accept(peer, stream, &Greeting::Leading { term, known: self.known.clone() })
            }
            (_, None) => {}
        }
    }

    fn handle(&mut self, event: Event) {
        self.has_news |= !matches!(event, Event::Input(Input::Report { report: Report::Heartbeat(_), .. }));
        let input = match event {
            Event::Input(Input::Report { session, .. }) if !self.callers.is_open(session) => return,
            Event::Input(input) => input,
            Event::Announced(member, address) => return self.peers.announce(member, address),
            Event::Request(caller, _) if !self.callers.is_open(caller) => return,
            Event::Request(caller, request) => {
                Input::Admin { id: self.callers.begin_request(caller), request }
            }
            Event::HungUp(caller, channel) => {
                if !self.callers.close(caller) || channel != Channel::Session {
                    return;
                }
                Input::SessionClosed(caller)
            }
            Event::Direct(call, reply) => return self.handle_direct(call, reply),
        };
        if let Input::Peer { from, .. } = &input {
            self.peers.heard_from(*from);
        }
        self.core.handle(self.started.elapsed(), input);
    }

    fn handle_direct(&mut self, call: DirectCall, reply: oneshot::Sender<DirectReply>) {
        let now = self.started.elapsed();
        let has_leader = self.core.leader().is_some() || self.shared.belief.borrow().linked;
        let refusal = |reason: &str| DirectReply::Refused(Refusal::Invalid(reason.into()));
        let answer = match call {
            DirectCall::Inspect => DirectReply::Inspected(self.core.survivor()),
            DirectCall::Bootstrap { seed, .. } if seed.id != self.shared.launch.member => {
                refusal("only the seed itself can start the coordinators")
            }
            DirectCall::Bootstrap { .. } if self.shared.belief.borrow().linked => DirectReply::Done,
            DirectCall::Bootstrap { seed, fence } => {
                self.core.bootstrap(now, seed, fence);
                return self.founders.push(reply);
            }
            DirectCall::ForceQuorum(_) if has_leader => {
                refusal("the coordinators have a leader, so their quorum isn't lost")
            }
            DirectCall::ForceQuorum(census) => {
                tracing::warn!("restarting the coordinators from this member alone");
                self.core.force_quorum(now, census);
                return self.founders.push(reply);
            }
        };
        let _ = reply.send(answer);
    }

    fn poll(&mut self) {
        if self.core.is_in_doubt() {
            let directory = self.peers.directory();
            let members: BTreeSet<_> =
                directory.members.keys().chain(&directory.coordinators).copied().collect();
            // One that doesn't list this member yet says nothing about the others. One that names no coordinator
            // is being rebuilt after the orchestrator lost its store, and lacks the members on hosts that are down.
            if members.contains(&self.shared.launch.member) && !directory.coordinators.is_empty() {
                self.core.handle(self.started.elapsed(), Input::Members(members));
            }
        }
        for output in self.core.poll(self.started.elapsed()) {
            match output {
                Output::Send { to, message } => self.peers.send(to, message, self.core.map()),
                Output::Write(write) => self.writes.send(write).expect("the writer outlives the service"),
                Output::Order { session, order } => self.callers.send(session, &order),
                Output::Reply { id, reply } => self.callers.reply(id, &reply),
                Output::Close { session, reason } => {
                    tracing::debug!(session, reason, "closing a session");
                    self.callers.close(session);
                }
                Output::Resigned => self.callers.close_all(),
            }
        }
        self.publish();
        if self.core.leader().is_some() && self.core.applied().index > 1 {
            self.founders.drain(..).for_each(|founder| drop(founder.send(DirectReply::Done)));
        }
    }

    fn publish(&mut self) {
        let contact = |member| Some((member, *self.peers.addresses(member, self.core.map()).first()?));
        let coordinators = self.core.coordinators().into_iter().filter_map(contact).collect();
        let known = Whereabouts { leader: self.core.leader().and_then(contact), coordinators };
        let (serving, has_changed) = (self.core.serving_term().is_some(), known != self.known);
        if has_changed {
            self.callers.tell_all(&FromLeader::Moved(known.clone()));
            self.known = known;
        }
        self.shared.believe(|belief| {
            belief.serving = serving;
            if has_changed && !belief.linked {
                belief.known = self.known.clone();
            }
        });
    }
}

async fn answer_directly(
    shared: Arc<Shared>,
    peer: MemberId,
    stream: TcpStream,
    events: Events,
) -> Result<(), NetError> {
    let (mut reader, mut writer) = shared.endpoint.framed(peer, stream);
    let (reply, answer) = oneshot::channel();
    events.send(Event::Direct(reader.next().await?, reply));
    writer.send(&answer.await.map_err(|_| NetError::Closed)?).await
}
