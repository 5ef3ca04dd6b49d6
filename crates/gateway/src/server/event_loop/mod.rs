//! A thread that serves its part of a gateway's sockets.
//!
//! Each turn waits for the sockets, notes which are due, and then serves the clusters (`rounds.rs`).

mod census;
mod clients;
mod dismissals;
mod inquiries;
mod links;
mod memory;
mod rounds;
mod sockets;
mod succession;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use ebb_net::Stopwatch;
use ebb_net::batching::{Batching, Processors, SHORTEST_TURN};
use ebb_protocol::Time;
use ebb_resp::Request;
use mio::{Interest, Poll, Token, Waker};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::Semaphore;
use tracing::warn;

use self::rounds::Rounds;
use self::sockets::Sockets;
use super::admission::Admission;
use super::budget::{Budget, steps_for_each};
use super::loops::LoopId;
use super::service::Service;
use super::strain::Meter;
use super::succession::Courier;
use super::{Event, Limits, ServiceId};
use crate::connection::{PAUSE, Pulse};
use crate::forward::Submission;

const LINK_READ_BYTES: usize = 256 << 10;
const EVENTS: usize = 1024;
const LOGIN_WITHIN: Duration = Duration::from_secs(60);
const LINK_KEPT_IDLE: Duration = Duration::from_secs(60);
const SWEEP: Duration = Duration::from_secs(5);
/// While clients wait for a map, for memory or for a link.
const URGENT_SWEEP: Duration = Duration::from_millis(250);
/// Each kind of trouble that clients can cause is logged at most this often.
const LOG_EVERY: Duration = Duration::from_secs(60);

const NO_LOGIN: &str = "NOAUTH the connection was closed, as it did not log in within a minute";

/// A token is a key, with one of these in its low bits.
const CLIENT: usize = 0;
const LINK: usize = 1;
const LISTENER: usize = 2;
const WAKER: usize = 3;
/// A listener's key is its service's id times this, and its place there.
const LISTENERS: usize = crate::block::BLOCK_PORTS as usize;

fn token(kind: usize, key: usize) -> Token {
    Token(key << 2 | kind)
}

pub fn waker(poll: &Poll) -> io::Result<Waker> {
    Waker::new(poll.registry(), token(WAKER, 0))
}

pub struct EventLoop {
    id: LoopId,
    poll: Poll,
    arrivals: mpsc::Receiver<(ServiceId, Event)>,
    started: Stopwatch,
    limits: Limits,
    admission: Admission,
    services: FxHashMap<ServiceId, Service>,
    sockets: Sockets,
    /// For the services whose clients go to a successor, with when they are overdue.
    couriers: FxHashMap<ServiceId, (Courier, Time)>,
    /// The keys of the listeners that may have more connections.
    accepting: Vec<usize>,
    /// Clients that wait for their service's first map, or for their entry in its table.
    held: Vec<usize>,
    /// For the sockets of closed connections, which no other limit counts.
    lingering: Arc<Semaphore>,
    rounds: Rounds,
    last_sweep: Time,
    last_count: Time,
    /// Not `now`, which moves on within a turn: what arrives during any part of one waits for the next.
    polled_at: Time,
    /// Until then, what it reads may have arrived while it stood still.
    wary_until: Time,
    pulse: Pulse,
    strain: Meter,
    /// How many requests the client that is being served may start.
    steps: usize,
    logged: FxHashMap<&'static str, Time>,
    scratch: Vec<u8>,
    burst: Vec<Submission<Request>>,
}

impl EventLoop {
    pub fn new(
        id: LoopId,
        poll: Poll,
        limits: Limits,
        budget: Budget,
        arrivals: mpsc::Receiver<(ServiceId, Event)>,
    ) -> Self {
        let sockets = Sockets {
            now: Time::ZERO,
            alarms: BTreeSet::new(),
            budget,
            replies: 0,
            clients: Slab::new(),
            links: Slab::new(),
            due_clients: Vec::new(),
            unsent_clients: Vec::new(),
            due_links: Vec::new(),
            unsent_links: Vec::new(),
        };
        Self {
            id,
            poll,
            arrivals,
            started: Stopwatch::start(),
            limits,
            admission: Admission::new(limits.of_one_loop()),
            services: FxHashMap::default(),
            sockets,
            couriers: FxHashMap::default(),
            accepting: Vec::new(),
            held: Vec::new(),
            lingering: Arc::new(Semaphore::new(limits.of_one_loop().connections.div_ceil(16))),
            rounds: Rounds::default(),
            last_sweep: Time::ZERO,
            last_count: Time::ZERO,
            polled_at: Time::ZERO,
            wary_until: Time::ZERO,
            pulse: Pulse::default(),
            strain: Meter::default(),
            steps: steps_for_each(0),
            logged: FxHashMap::default(),
            scratch: vec![0; LINK_READ_BYTES],
            burst: Vec::new(),
        }
    }

    pub fn run(mut self) {
        let mut events = mio::Events::with_capacity(EVENTS);
        let (mut batching, mut processors) = (Batching::default(), Processors::default());
        loop {
            let due = self.next_turn().into_iter().chain(self.pulse.next_beat(self.is_serving())).min();
            let timeout = due.map(|at| at.saturating_sub(self.sockets.now));
            let (replies, mut pause) = (std::mem::take(&mut self.sockets.replies), Duration::ZERO);
            batching.note_turn(replies);
            batching.steer(self.sockets.now, || processors.take_used());
            let turn = batching.turn();
            // One cluster's slow requests are no reason to delay another's.
            if turn >= SHORTEST_TURN
                && timeout != Some(Duration::ZERO)
                && !self.rounds.is_shared(self.sockets.now)
            {
                pause = (self.sockets.now + turn).saturating_sub(self.started.elapsed());
                std::thread::sleep(pause);
            }
            let timeout = self.strain.end_turn(self.started.elapsed(), replies, pause, timeout);
            self.take_events(&mut events, timeout);
            std::mem::take(&mut self.accepting).into_iter().for_each(|key| self.accept(key));
            self.sockets.ring_alarms();
            self.serve_clusters();
            if self.next_sweep().is_some_and(|at| at <= self.sockets.now) {
                self.sweep();
            }
            self.give_turns();
            self.sort_due_sockets();
            self.pass_clients_on();
        }
    }

    /// Events from before a pause say nothing of the clients that have hung up since, so it then asks again.
    fn take_events(&mut self, events: &mut mio::Events, mut timeout: Option<Duration>) {
        let mut has_paused = false;
        loop {
            if let Err(error) = self.poll.poll(events, timeout.replace(Duration::ZERO)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "cannot wait for sockets: {error}");
            }
            self.read_clock();
            if !has_paused {
                self.strain.begin_turn(self.sockets.now);
            }
            let are_stale =
                self.sockets.now > std::mem::replace(&mut self.polled_at, self.sockets.now) + PAUSE;
            if are_stale {
                (self.wary_until, has_paused) = (self.sockets.now + URGENT_SWEEP, true);
            }
            events.iter().for_each(|event| self.note_readiness(event));
            if !(are_stale
                || has_paused && events.iter().count() == EVENTS && self.sockets.now < self.wary_until)
            {
                return;
            }
        }
    }

    fn is_serving(&self) -> bool {
        !self.sockets.clients.is_empty()
            || self.services.values().any(|service| !service.listeners.is_empty())
    }

    fn read_clock(&mut self) {
        self.sockets.now = self.started.elapsed();
        if self.pulse.beat(self.sockets.now) {
            self.sockets.clients.iter_mut().for_each(|(_, client)| client.connection.note_freeze());
            self.services.values_mut().for_each(|service| service.feed(self.sockets.now).note_freeze());
        }
    }

    fn has_paused_in_this_turn(&self) -> bool {
        self.started.elapsed() > self.polled_at + PAUSE
    }

    fn next_turn(&self) -> Option<Time> {
        let Sockets { alarms, now, .. } = &self.sockets;
        if self.rounds.has_work() || !self.accepting.is_empty() {
            return Some(*now);
        }
        self.services
            .values()
            .filter_map(|service| service.due)
            .chain(self.next_sweep())
            .chain(alarms.first().map(|(at, _)| *at))
            .min()
    }

    fn next_sweep(&self) -> Option<Time> {
        let Sockets { budget, clients, links, .. } = &self.sockets;
        let is_urgent = !self.held.is_empty() || budget.is_exceeded() || self.is_short_of_links();
        let is_needed = is_urgent || !clients.is_empty() || !links.is_empty();
        is_needed.then_some(self.last_sweep + if is_urgent { URGENT_SWEEP } else { SWEEP })
    }

    /// All loops and clusters draw on one stock.
    fn is_short_of_links(&self) -> bool {
        let is_short =
            |service: &Service| service.contacts.dials.links.available_permits() <= self.limits.dials;
        !self.sockets.links.is_empty() && self.services.values().next().is_some_and(is_short)
    }

    fn note_readiness(&mut self, event: &mio::event::Event) {
        let (kind, key) = (event.token().0 & 3, event.token().0 >> 2);
        let has_hung_up = event.is_read_closed() || event.is_error();
        let is_readable = event.is_readable() || has_hung_up;
        let sockets = &mut self.sockets;
        match kind {
            CLIENT => {
                let Some(client) = sockets.clients.get_mut(key) else { return };
                if has_hung_up {
                    client.connection.note_hang_up(event.is_error(), sockets.now);
                }
                if client.connection.has_given_up(sockets.now) {
                    return self.close_client(key, None);
                }
                client.connection.is_readable |= is_readable;
                client.connection.is_writable |= event.is_writable() || event.is_error();
                sockets.review(key);
            }
            LINK => {
                let Some(link) = sockets.links.get_mut(key) else { return };
                link.has_hung_up |= has_hung_up;
                if is_readable && !std::mem::replace(&mut link.is_readable, true) {
                    sockets.due_links.push(key);
                }
                sockets.unsent_links.extend(event.is_writable().then_some(key));
            }
            LISTENER if self.accepting.contains(&key) => {}
            LISTENER => self.accepting.push(key),
            _ => {
                while let Ok((service, event)) = self.arrivals.try_recv() {
                    self.handle(service, event);
                }
            }
        }
    }

    fn handle(&mut self, id: ServiceId, event: Event) {
        let now = self.sockets.now;
        if let Event::Open(contacts, entrance) = event {
            let mut service = Service::new(contacts, entrance, self.id);
            service.forwarder.set_reply_room(self.sockets.budget.reply_room().clone());
            service.metrics.most_connections = self.limits.logged_in() as u64;
            for (place, listener) in service.listeners.iter_mut().enumerate() {
                let token = token(LISTENER, id as usize * LISTENERS + place);
                self.poll.registry().register(listener, token, Interest::READABLE).expect("epoll has room");
            }
            return drop(self.services.insert(id, service));
        }
        self.catch_up(id);
        let Some(service) = self.services.get_mut(&id) else { return };
        match event {
            Event::Open(..) => unreachable!("it was handled above"),
            Event::Close => {
                Vec::from_iter(service.links.values().copied())
                    .into_iter()
                    .for_each(|key| self.close_link(key));
                self.close_clients(|client| client.service == id, None);
                self.services.remove(&id);
                self.sockets.budget.forget(id);
                self.rounds.forget(id);
            }
            Event::Client { socket, peer, placement, has_stood_still, _turn } => {
                let has_stood_still = has_stood_still || self.is_older_than_a_freeze(&socket);
                self.add_client(id, (socket, peer), placement, has_stood_still)
            }
            Event::Secured { key, number, session } => self.end_handshake(key, number, session),
            Event::News => {}
            Event::Stop => self.stop(id),
            Event::Succession(step) => self.take_step(id, step),
            Event::Dialled(member, None) => service.feed(now).link_closed(member),
            Event::Dialled(member, Some(connection)) => self.add_link(id, member, connection),
            Event::Detour(member) => {
                service.links.get(&member).copied().into_iter().for_each(|key| self.close_link(key))
            }
            Event::Redialled(member, connection) => {
                service.redialling.remove(&member);
                if let (Some(connection), Some(&key)) = (connection, service.links.get(&member))
                    && service.map.better_address(member, self.sockets.links[key].address)
                        == Some(connection.address)
                {
                    self.close_link(key);
                    self.add_link(id, member, connection);
                }
                self.redial_stray_links(id);
            }
            Event::Census(plan, asker) => drop(asker.send(self.take_census(id, plan))),
            Event::Barriers(barriers) => self.put_up(id, &barriers),
            Event::Counted(count) => {
                service
                    .finish_count(count)
                    .into_iter()
                    .for_each(|(client, tag, reply)| self.sockets.reply(client, tag, reply));
            }
            Event::Spill { key, number, progress } => self.note_spill(key, number, progress),
            Event::Inquiry(inquiry, asker) => drop(asker.send(self.inquire(id, &inquiry))),
            Event::Inspected { asker, reply, is_last } => self.answer_asker(asker, reply, is_last),
            Event::Measure(asker) => {
                service.metrics.buffered_bytes = self.sockets.budget.used() as u64;
                service.publish_metrics();
                let _ = asker.send((self.id, self.strain.read()));
            }
        }
    }

    fn catch_up(&mut self, id: ServiceId) {
        let before = self.services.get(&id).map(|service| service.users.clone());
        if self.services.get_mut(&id).is_some_and(|service| service.catch_up(self.sockets.now)) {
            let Service { users, map, contacts, .. } = &self.services[&id];
            if map.is_ready() {
                contacts.post.moves(|moves, _| moves.notes.note_map());
            }
            let users = users.clone();
            if before.as_ref() != Some(&users) {
                let is_revoked = |login: &ebb_resp::Login| login.is_revoked(&users);
                self.dismiss_clients(
                    |it| it.service == id && it.connection.session().login().is_some_and(is_revoked),
                    dismissals::REVOKED,
                );
                self.dismiss_clients(
                    |it| it.service == id && it.connection.is_admitted && it.lacks_tls(&users),
                    dismissals::LACKS_TLS,
                );
            }
            self.redial_stray_links(id);
            self.release_held();
        }
    }

    fn sweep(&mut self) {
        let now = self.sockets.now;
        self.last_sweep = now;
        self.release_held();
        self.close_clients(
            |client| !client.connection.is_admitted && now > client.connection.opened + LOGIN_WITHIN,
            Some(NO_LOGIN),
        );
        if now >= self.last_count + SWEEP {
            self.last_count = now;
            self.count_reachable_clients();
        }
        // Room may have come free in the reserve.
        if self.sockets.budget.is_exceeded() {
            let keys = Vec::from_iter(self.sockets.clients.iter().map(|(key, _)| key));
            keys.into_iter().for_each(|key| self.sockets.review(key));
        }
        self.keep_to_budget();
        let kept_idle = if self.is_short_of_links() { URGENT_SWEEP } else { LINK_KEPT_IDLE };
        let idle = self.sockets.links.iter().filter(|(_, link)| {
            now > link.last_used + kept_idle
                && self.services[&link.service].forwarder.is_link_idle(link.member)
        });
        Vec::from_iter(idle.map(|(key, _)| key)).into_iter().for_each(|key| self.close_link(key));
    }

    fn log(&mut self, trouble: &'static str, detail: impl std::fmt::Display) {
        let now = self.sockets.now;
        if self.logged.get(trouble).is_none_or(|&last| now >= last + LOG_EVERY) {
            self.logged.insert(trouble, now);
            warn!("{trouble}: {detail}");
        }
    }
}
