//! The coordinator's thread: it carries inputs to the [`Coordinator`] and its outputs away.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use ebb_consensus::io::Disk;
use ebb_net::admin::DirectReply;
use ebb_net::leader::{FromLeader, Greeting};
use ebb_net::search::Whereabouts;
use ebb_net::{Channel, Handshake, NetError, Socket, Stream};
use ebb_protocol::MemberId;
use ebb_protocol::control::Report;
use ebb_protocol::launch::{COORDINATOR_HIGH_WATER, TAKEN_OVER};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::callers::Callers;
use super::events::{Event, Events};
use super::peers::Peers;
use super::shared::{Shared, log_path, stop_process};
use crate::quorum::{Coordinator, Input, Output, RaftInput, RaftOutput, Settings, Write};

/// Bounds how long a stream of input can put off a poll, and with it the leader's heartbeats.
const LONGEST_GATHERING: Duration = Duration::from_millis(5);

/// Three members' shares of a busy host. With more, a leader that is never idle starves them until it fails them over.
const NICENESS: i32 = -5;

type Arrival = (Handshake, Socket);

/// It runs a coordinator for as long as one is needed, and again for the next caller, so that none is turned away.
/// Dropping it ends the thread, and waits until the files are no longer in use.
pub(super) struct ServiceThread(Option<(mpsc::UnboundedSender<Arrival>, thread::JoinHandle<()>)>);

impl ServiceThread {
    pub fn spawn(shared: Arc<Shared>) -> Self {
        let (sender, mut arrivals) = mpsc::unbounded_channel();
        let work = move || {
            run(&shared, None, &mut arrivals)?;
            while let Some(first) = arrivals.blocking_recv() {
                run(&shared, Some(first), &mut arrivals)?;
            }
            Ok(())
        };
        Self(Some((sender, spawn_vital("coordinator", work))))
    }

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

fn run(
    shared: &Arc<Shared>,
    first: Option<Arrival>,
    arrivals: &mut mpsc::UnboundedReceiver<Arrival>,
) -> io::Result<()> {
    // Refused unless the limit on niceness allows it. Linux applies it to this thread and those that it starts.
    let _ = rustix::process::setpriority_process(None, NICENESS);
    let (mut disk, mut found) =
        Disk::open(log_path(&shared.launch), shared.launch.high_water_dir.join(COORDINATOR_HIGH_WATER))?;
    let mut taken_over = Some(shared.launch.volume.join(TAKEN_OVER)).filter(|file| file.exists());
    found.is_copy |= taken_over.is_some();
    let mut settings = Settings::default();
    // A member that restarts needs new epochs before it can serve even reads.
    disk.outlast_a_full_disk(settings.compact_after_bytes);
    settings.director.features = ebb_protocol::format::Features::of_process().clone();
    let mut core = Coordinator::new(Duration::ZERO, shared.launch.member, rand::random(), found, settings)
        .map_err(io::Error::other)?;
    core.hear_of(Duration::ZERO, shared.highest.get());
    if core.is_rejoining() {
        tracing::info!("this coordinator can't tell that its disk is current, so it asks the others");
    }
    let (events, inbox) = mpsc::unbounded_channel();
    let (writes, unwritten) = std::sync::mpsc::channel();
    let (events, written) = (Events(events.clone()), Events(events));
    let writer = spawn_vital("coordinator-log", move || {
        disk.serve(&unwritten, |id| {
            // If the file stays or comes back, that costs only one more swap of voters.
            let _ = taken_over.take().map(std::fs::remove_file);
            written.send(Event::Input(Input::Raft(RaftInput::Written(id))))
        })
    });
    let service = Service {
        shared: shared.clone(),
        started: Instant::now(),
        peers: Peers::new(shared.clone(), events.clone()),
        callers: Callers::new(shared.endpoint.clone(), events.clone()),
        known: Whereabouts::default(),
        has_news: true,
        calls: BTreeMap::new(),
        last_call: 0,
        core,
        events,
        writes,
    };
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(service.serve(first, arrivals, inbox));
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
    /// Direct calls that have no answer yet.
    calls: BTreeMap<u64, oneshot::Sender<DirectReply>>,
    last_call: u64,
}

impl Service {
    async fn serve(
        mut self,
        first: Option<Arrival>,
        arrivals: &mut mpsc::UnboundedReceiver<Arrival>,
        mut inbox: mpsc::UnboundedReceiver<Event>,
    ) {
        first.into_iter().for_each(|arrival| self.accept(arrival));
        let (highest, mut lineage) = (self.shared.highest.clone(), 0);
        while self.is_needed() {
            if std::mem::take(&mut self.has_news) || self.started.elapsed() >= self.core.deadline() {
                self.poll();
            }
            tokio::select! {
                arrival = arrivals.recv() => {
                    let Some(arrival) = arrival else { break };
                    self.accept(arrival);
                }
                () = highest.passes(lineage) => {
                    (lineage, self.has_news) = (highest.get(), true);
                    self.core.hear_of(self.started.elapsed(), lineage);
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
        self.shared.believe(|belief| (belief.serving, belief.followed) = (false, None));
    }

    fn is_needed(&self) -> bool {
        let belief = self.shared.belief.borrow();
        let counted = belief.linked.then(|| belief.known.coordinators.iter().map(|(id, _)| *id).collect());
        self.core.is_needed(self.started.elapsed(), counted.as_ref())
    }

    fn accept(&mut self, (peer, stream): Arrival) {
        self.core.handle(self.started.elapsed(), Input::Connected);
        let Ok(stream) = Stream::new(stream) else { return };
        match (peer.channel, self.core.serving_term()) {
            (Channel::AcknowledgedRaft, _) => self.peers.accept(peer.member, stream),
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
            Event::Input(Input::Report { session, .. } | Input::Relayed(session))
                if !self.callers.is_open(session) =>
            {
                return;
            }
            Event::Input(input) => input,
            Event::Announced(member, address) => return self.peers.announce(member, address),
            Event::Request(caller, _) if !self.callers.is_open(caller) => return,
            Event::Request(caller, request) => {
                Input::Admin { id: self.callers.begin_request(caller), request }
            }
            Event::HungUp(caller, channel) => {
                if !self.callers.close(caller) || channel == Channel::Admin {
                    return;
                }
                Input::SessionClosed(caller)
            }
            Event::Direct(call, reply) => {
                self.core.hear_of(self.started.elapsed(), self.shared.highest.get());
                self.last_call += 1;
                self.calls.insert(self.last_call, reply);
                Input::Direct { id: self.last_call, call, has_session: self.shared.belief.borrow().linked }
            }
        };
        if let Input::Raft(RaftInput::Peer { from, .. }) = &input {
            self.peers.heard_from(*from);
        }
        self.core.handle(self.started.elapsed(), input);
    }

    fn poll(&mut self) {
        if self.core.wants_directory() {
            let directory = self.peers.directory();
            let members = directory.members.keys().chain(&directory.coordinators).copied().collect();
            let given_up = RaftInput::GivenUp(directory.given_up.clone());
            self.core.handle(self.started.elapsed(), Input::Raft(given_up));
            self.core.handle(
                self.started.elapsed(),
                Input::Raft(RaftInput::Directory {
                    members,
                    disk: Some(self.shared.disk),
                    version: self.shared.map_version.load(Ordering::Relaxed),
                }),
            );
        }
        for output in self.core.poll(self.started.elapsed()) {
            match output {
                Output::Raft(RaftOutput::Send { to, message }) => {
                    self.peers.send(to, message, self.core.map())
                }
                // A writer that has gone is about to stop the process, and to say why.
                Output::Raft(RaftOutput::Write(write)) => drop(self.writes.send(write)),
                Output::Order { session, order } => self.callers.send(session, &order),
                Output::Reply { id, reply } => self.callers.reply(id, &reply),
                // A caller that has hung up needs no answer.
                Output::Answer { id, reply } => drop(self.calls.remove(&id).map(|caller| caller.send(reply))),
                Output::Close { session, reason } => {
                    tracing::debug!(session, reason, "closing a session");
                    self.callers.close(session);
                }
                Output::CompareLineages(member) => {
                    for address in self.peers.current_addresses(member, self.core.map()) {
                        self.shared.highest.compare_with(&self.shared.endpoint, (member, address));
                    }
                }
                Output::Resigned => self.callers.close_all(),
            }
        }
        self.publish();
    }

    fn publish(&mut self) {
        let contact = |member| Some((member, *self.peers.addresses(member, self.core.map()).first()?));
        let coordinators = self.core.coordinators().into_iter().filter_map(contact).collect();
        let lineage = self.core.lineage().unwrap_or(self.known.lineage);
        self.shared.highest.raise(lineage);
        let known = Whereabouts { leader: self.core.leader().and_then(contact), coordinators, lineage };
        let (serving, has_changed) = (self.core.serving_term().is_some(), known != self.known);
        if has_changed {
            self.callers.tell_all(&FromLeader::Moved(known.clone()));
            self.known = known;
        }
        self.shared.believe(|belief| {
            (belief.serving, belief.followed) = (serving, self.known.leader);
            if has_changed && !belief.linked {
                belief.known = self.known.clone();
            }
        });
    }
}

async fn answer_directly(
    shared: Arc<Shared>,
    peer: MemberId,
    stream: Stream,
    events: Events,
) -> Result<(), NetError> {
    let (mut reader, mut writer) = shared.endpoint.framed(peer, stream);
    let (reply, answer) = oneshot::channel();
    events.send(Event::Direct(reader.next().await?, reply));
    writer.send(&answer.await.map_err(|_| NetError::Closed)?).await
}
