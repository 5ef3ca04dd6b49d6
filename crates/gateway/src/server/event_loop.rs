//! The thread that serves a gateway's sockets.
//!
//! Each turn reads once from every socket that has something, lets the forwarders decide, and then writes once to
//! every socket that is owed something. A client that has more waits for the next turn, so none can hold up the rest.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::{MemberId, Time};
use ebb_resp::Request;
use mio::net::TcpStream;
use mio::{Interest, Poll, Token, Waker};
use rustc_hash::FxHashMap;
use rustix::net::sockopt;
use slab::Slab;
use tracing::warn;

use super::admission::{Admission, IDLE, Login};
use super::budget::{ALLOWANCE, Budget, Charge, STALL, STRANGERS_ALLOWANCE, steps_for_each};
use super::client::{Client, PAUSE};
use super::contacts::Connection;
use super::contacts::Contacts;
use super::link::Link;
use super::pacer::Pacer;
use super::replies::{NO_ROOM, REPLY_DROPPED};
use super::service::{self, Service};
use super::slot_map::SlotMap;
use super::{Event, Limits, ServiceId};
use crate::forward::{ClientId, Reply, Shell, Submission, Tag};
use crate::wire::Forward;

const CLIENT_READ_BYTES: usize = 64 << 10;
const LINK_READ_BYTES: usize = 256 << 10;
const ACCEPTS_PER_TURN: usize = 32;
/// A client that is given an empty map fails, or backs off for longer than the map takes to come.
const FIRST_MAP_WITHIN: Duration = Duration::from_secs(4);
const LOGIN_WITHIN: Duration = Duration::from_secs(60);
/// A machine that loses power never closes its connections.
const PROBE_AFTER: Duration = Duration::from_secs(300);
const LINK_KEPT_IDLE: Duration = Duration::from_secs(60);
const SWEEP: Duration = Duration::from_secs(5);
/// While clients wait for a map, for memory or for a link.
const URGENT_SWEEP: Duration = Duration::from_millis(250);
/// A client whose library would resend a write is never closed for its unread replies. It loses the long ones after this.
const WRITERS_STALL: Duration = Duration::from_secs(30);
/// Each kind of trouble that clients can cause is logged at most this often.
const LOG_EVERY: Duration = Duration::from_secs(60);

const TOO_MANY: &str = "ERR max number of clients reached";
const TOO_MUCH: &str = "ERR the gateway's buffers are full, and this connection held too much of them";
const NO_LOGIN: &str = "NOAUTH the connection was closed, as it did not log in within a minute";

/// A token is a key, with one of these in its low bits.
const CLIENT: usize = 0;
const LINK: usize = 1;
const LISTENER: usize = 2;
const WAKER: usize = 3;

fn token(kind: usize, key: usize) -> Token {
    Token(key << 2 | kind)
}

pub struct EventLoop {
    poll: Poll,
    arrivals: mpsc::Receiver<(ServiceId, Event)>,
    started: Instant,
    limits: Limits,
    admission: Admission,
    services: FxHashMap<ServiceId, Service>,
    sockets: Sockets,
    /// Services whose listeners may have more connections.
    accepting: Vec<ServiceId>,
    /// Clients that wait for their service's first map.
    held: Vec<usize>,
    last_client: u64,
    last_sweep: Time,
    /// Until then, what it reads may have arrived while it stood still.
    wary_until: Time,
    /// How many requests each client may start in this turn.
    steps: usize,
    logged: FxHashMap<&'static str, Time>,
    scratch: Vec<u8>,
    burst: Vec<Submission<Request>>,
}

/// A key on a list may have passed to another socket, for which the extra look does no harm.
struct Sockets {
    now: Time,
    /// When clients' waits may be over.
    alarms: BTreeSet<(Time, usize)>,
    budget: Budget,
    pacer: Pacer,
    clients: Slab<Client>,
    links: Slab<Link>,
    due_clients: Vec<usize>,
    unsent_clients: Vec<usize>,
    due_links: Vec<usize>,
    unsent_links: Vec<usize>,
}

impl EventLoop {
    pub fn new(limits: Limits, arrivals: mpsc::Receiver<(ServiceId, Event)>) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), token(WAKER, 0))?;
        let sockets = Sockets {
            now: Time::ZERO,
            alarms: BTreeSet::new(),
            budget: Budget::new(limits.buffer_bytes),
            pacer: Pacer::default(),
            clients: Slab::new(),
            links: Slab::new(),
            due_clients: Vec::new(),
            unsent_clients: Vec::new(),
            due_links: Vec::new(),
            unsent_links: Vec::new(),
        };
        let event_loop = Self {
            poll,
            arrivals,
            started: Instant::now(),
            limits,
            admission: Admission::new(limits),
            services: FxHashMap::default(),
            sockets,
            accepting: Vec::new(),
            held: Vec::new(),
            last_client: 0,
            last_sweep: Time::ZERO,
            wary_until: Time::ZERO,
            steps: steps_for_each(0),
            logged: FxHashMap::default(),
            scratch: vec![0; LINK_READ_BYTES],
            burst: Vec::new(),
        };
        Ok((event_loop, waker))
    }

    pub fn run(mut self) {
        let (mut events, mut keys) = (mio::Events::with_capacity(1024), Vec::new());
        // Not `now`, which moves on within a turn: what arrives during any part of one waits for the next.
        let mut last_turn = Time::ZERO;
        loop {
            let timeout = self.next_turn().map(|at| at.saturating_sub(self.sockets.now));
            let turn = self.sockets.pacer.turn(self.sockets.now);
            if !turn.is_zero() && timeout != Some(Duration::ZERO) {
                std::thread::sleep((self.sockets.now + turn).saturating_sub(self.started.elapsed()));
            }
            if let Err(error) = self.poll.poll(&mut events, timeout) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "cannot wait for sockets: {error}");
            }
            self.sockets.now = self.started.elapsed();
            if self.sockets.now > std::mem::replace(&mut last_turn, self.sockets.now) + PAUSE {
                self.wary_until = self.sockets.now + URGENT_SWEEP;
            }
            events.iter().for_each(|event| self.note_readiness(event));
            std::mem::take(&mut self.accepting).into_iter().for_each(|service| self.accept(service));
            self.sockets.ring_alarms();
            self.drain(&mut keys, |sockets| &mut sockets.due_links, Self::read_link);
            self.steps = steps_for_each(self.sockets.due_clients.len());
            self.drain(&mut keys, |sockets| &mut sockets.due_clients, Self::serve_client);
            if self.next_sweep().is_some_and(|at| at <= self.sockets.now) {
                self.sweep();
            }
            self.flush_forwarders();
            self.drain(&mut keys, |sockets| &mut sockets.unsent_links, Self::write_link);
            self.drain(&mut keys, |sockets| &mut sockets.unsent_clients, Self::write_client);
            self.give_turns();
        }
    }

    /// Keys that are listed meanwhile are for the next turn.
    fn drain(
        &mut self,
        keys: &mut Vec<usize>,
        list: fn(&mut Sockets) -> &mut Vec<usize>,
        act: impl Fn(&mut Self, usize),
    ) {
        std::mem::swap(keys, list(&mut self.sockets));
        keys.drain(..).for_each(|key| act(self, key));
    }

    fn next_turn(&self) -> Option<Time> {
        let Sockets { due_clients, due_links, alarms, now, .. } = &self.sockets;
        if !(due_clients.is_empty() && due_links.is_empty() && self.accepting.is_empty()) {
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
        let Sockets { budget, links, .. } = &self.sockets;
        let is_urgent = !self.held.is_empty() || budget.is_exceeded() || self.is_short_of_links();
        let is_needed = is_urgent || self.admission.has_strangers() || !links.is_empty();
        is_needed.then_some(self.last_sweep + if is_urgent { URGENT_SWEEP } else { SWEEP })
    }

    /// The rest of the links may be dials under way.
    fn is_short_of_links(&self) -> bool {
        self.sockets.links.len() + self.limits.dials >= self.limits.links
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
                    client.note_hang_up(event.is_error(), sockets.now);
                }
                if client.has_given_up(sockets.now) {
                    return self.close_client(key, None);
                }
                client.is_readable |= is_readable;
                client.is_writable |= event.is_writable() || event.is_error();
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
            LISTENER if self.accepting.contains(&(key as ServiceId)) => {}
            LISTENER => self.accepting.push(key as ServiceId),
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
            let mut service = Service::new(contacts, entrance);
            service.metrics.most_connections = self.limits.logged_in() as u64;
            for listener in &mut service.listeners {
                let token = token(LISTENER, id as usize);
                self.poll.registry().register(listener, token, Interest::READABLE).expect("epoll has room");
            }
            return drop(self.services.insert(id, service));
        }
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
            }
            Event::Client(socket, peer, _turn) => self.add_client(id, TcpStream::from_std(socket), peer),
            Event::News(news) => {
                service.hear(news, now);
                self.redial_stray_links(id);
                self.release_held();
            }
            Event::Dialled(member, None) => service.feed(now).link_closed(member),
            Event::Dialled(member, Some(connection)) => self.add_link(id, member, connection),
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
            Event::Endpoint(address) => service.map.set_endpoint(address),
            Event::Keys(member, keys) => service.note_keys(member, keys),
            Event::Counted => {
                service
                    .finish_count()
                    .into_iter()
                    .for_each(|(client, tag, reply)| self.sockets.reply(client, tag, reply));
            }
            Event::Measure(asker) => {
                let buffered_bytes = self.sockets.budget.used() as u64;
                let _ = asker.send(GatewayMetrics { buffered_bytes, ..service.metrics });
            }
        }
    }

    fn add_link(&mut self, id: ServiceId, member: MemberId, connection: Connection) {
        let (now, Some(service)) = (self.sockets.now, self.services.get_mut(&id)) else { return };
        let link = Link::new(connection, id, member, now);
        if link.register(self.poll.registry(), token(LINK, self.sockets.links.vacant_key())).is_err() {
            return service.feed(now).link_closed(member);
        }
        service.links.insert(member, self.sockets.links.insert(link));
        service.feed(now).link_opened(member);
        self.redial_stray_links(id);
    }

    /// Two processes can answer as one member after a take-over, and only the one in the map serves. A link to
    /// another address stays until that one answers, since the map may be stale.
    fn redial_stray_links(&mut self, id: ServiceId) {
        let Some(service) = self.services.get_mut(&id) else { return };
        for (&member, &key) in &service.links {
            if let Some(address) = service.map.better_address(member, self.sockets.links[key].address)
                && service.redialling.insert(member)
            {
                service.contacts.reopen_link(member, address);
            }
        }
    }

    fn accept(&mut self, service: ServiceId) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(outcome) = self.services.get(&service).map(Service::accept) else { return };
            match outcome {
                Ok((socket, peer)) => self.add_client(service, socket, peer),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // The next connection has this tried again.
                Err(error) => return self.log("cannot accept a client", error),
            }
        }
        self.accepting.push(service);
    }

    fn add_client(&mut self, service: ServiceId, mut socket: TcpStream, peer: SocketAddr) {
        let (key, both) = (self.sockets.clients.vacant_key(), Interest::READABLE | Interest::WRITABLE);
        let _ = socket.set_nodelay(true);
        let _ =
            sockopt::set_socket_keepalive(&socket, true).and(sockopt::set_tcp_keepidle(&socket, PROBE_AFTER));
        if let Err(error) = self.poll.registry().register(&mut socket, token(CLIENT, key), both) {
            return self.log("cannot watch a client", error);
        }
        self.last_client += 1;
        self.sockets.clients.insert(Client::new(
            socket,
            peer.ip(),
            service,
            self.last_client,
            self.sockets.now,
        ));
        self.metrics_of(key).connections += 1;
        if let Some(other) = self.admission.arrive(key, peer.ip(), |other| self.sockets.clients[other].number)
        {
            self.metrics_of(other).refused += 1;
            self.close_client(other, Some(TOO_MANY));
        }
    }

    fn metrics_of(&mut self, client: usize) -> &mut GatewayMetrics {
        let service = self.sockets.clients[client].service;
        &mut self.services.get_mut(&service).expect("a service outlives its clients").metrics
    }

    fn release_held(&mut self) {
        self.sockets.due_clients.append(&mut self.held);
    }

    fn serve_client(&mut self, key: usize) {
        let Sockets { clients, budget, pacer, now, .. } = &mut self.sockets;
        let Some(client) = clients.get_mut(key).filter(|client| client.is_due) else { return };
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        if !service.map.is_ready() && *now < client.opened + FIRST_MAP_WITHIN {
            return self.held.push(key);
        }
        client.is_due = false;
        client.replies.share = budget.window_share();
        if client.has_bytes_to_read() {
            pacer.note_burst();
            // What is refused takes no room.
            let claim = client.claim_to_reserve(*now);
            let room =
                if client.is_refusing() { usize::MAX } else { budget.readable(key, client.charge, claim) };
            let room = room.min(CLIENT_READ_BYTES);
            if room == 0 && !std::mem::replace(&mut client.is_waiting, true) {
                budget.wait(key);
            }
            if room > 0 && client.read(&mut self.scratch[..room], *now < self.wary_until, *now).is_err() {
                return self.close_client(key, None);
            }
        }
        if client.has_given_up(*now) {
            return self.close_client(key, None);
        }
        client.start_requests(key as ClientId, service, &mut self.burst, self.steps, *now);
        if !client.is_in_a_request() {
            budget.end_turn(key);
        }
        if client.awaits_admission() {
            return self.admit(key);
        }
        self.sockets.review(key);
    }

    fn admit(&mut self, key: usize) {
        let Sockets { clients, now, .. } = &self.sockets;
        let idle_since = |other: usize| {
            let (other, heard) = (&clients[other], clients[other].last_heard());
            let is_spared = other.may_resend_a_write() && !(other.is_idle() && *now >= heard + IDLE);
            (other.replies.awaits_none() && !is_spared).then_some(heard)
        };
        match self.admission.log_in(key, clients[key].source, *now, idle_since) {
            Login::Admitted => {}
            Login::Displaces(other) => {
                self.metrics_of(other).displaced += 1;
                self.close_client(other, Some(TOO_MANY));
            }
            Login::Refused => {
                self.metrics_of(key).refused += 1;
                return self.close_client(key, Some(TOO_MANY));
            }
        }
        let client = &mut self.sockets.clients[key];
        (client.is_admitted, client.is_due) = (true, true);
        self.serve_client(key);
    }

    fn write_client(&mut self, key: usize) {
        let Some(client) = self.sockets.clients.get_mut(key) else { return };
        client.is_unsent = false;
        if client.write(self.sockets.now).is_err() || client.is_finished() {
            return self.close_client(key, None);
        }
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        service.note_unread(key as ClientId, client.replies.unread(), self.sockets.now);
        self.sockets.review(key);
    }

    fn close_client(&mut self, key: usize, farewell: Option<&'static str>) {
        self.metrics_of(key).connections -= 1;
        let mut client = self.sockets.clients.remove(key);
        self.admission.leave(key);
        self.sockets.budget.recharge(client.service, client.charge, Charge::default());
        self.sockets.budget.end_turn(key);
        if let Some(service) = self.services.get_mut(&client.service) {
            service.forget(key as ClientId, self.sockets.now);
        }
        if let Some(error) = farewell {
            client.say_farewell(error);
            self.log(error, format_args!("closed a connection from {}", client.source));
        }
    }

    fn close_clients(&mut self, is_chosen: impl Fn(&Client) -> bool, farewell: Option<&'static str>) {
        let chosen = self.sockets.clients.iter().filter(|(_, client)| is_chosen(client)).map(|(key, _)| key);
        Vec::from_iter(chosen).into_iter().for_each(|key| self.close_client(key, farewell));
    }

    fn read_link(&mut self, key: usize) {
        let Some(link) = self.sockets.links.get_mut(key).filter(|link| link.is_readable) else { return };
        let service = self.services.get_mut(&link.service).expect("a service outlives its links");
        let (member, forwarder) = (link.member, service.feed(self.sockets.now));
        forwarder.set_unread_limit(self.sockets.budget.unread_limit());
        match link.read(&mut self.scratch, |answer| forwarder.receive(member, answer)) {
            Ok(()) => self.sockets.due_links.extend(link.is_readable.then_some(key)),
            Err(_) => self.close_link(key),
        }
    }

    fn write_link(&mut self, key: usize) {
        let Some(link) = self.sockets.links.get_mut(key) else { return };
        if link.write(self.poll.registry(), token(LINK, key)).is_err() {
            return self.close_link(key);
        }
        let charge = link.current_charge();
        self.sockets.budget.recharge(link.service, std::mem::replace(&mut link.charge, charge), charge);
    }

    fn close_link(&mut self, key: usize) {
        let link = self.sockets.remove_link(key);
        let service = self.services.get_mut(&link.service).expect("a service outlives its links");
        service.links.remove(&link.member);
        service.feed(self.sockets.now).link_closed(link.member);
    }

    fn flush_forwarders(&mut self) {
        self.sockets.now = self.started.elapsed();
        let now = self.sockets.now;
        for service in self.services.values_mut().filter(|service| service.due.is_some_and(|due| due <= now))
        {
            let Service { contacts, map, forwarder, links, metrics, due, .. } = service;
            forwarder.set_time(now);
            *due = forwarder.flush(&mut Outlet { contacts, map, links, metrics, sockets: &mut self.sockets });
        }
    }

    fn give_turns(&mut self) {
        let Sockets { clients, budget, now, due_clients, .. } = &mut self.sockets;
        let finisher =
            |client: &Client| (client.is_admitted && client.is_in_a_request()).then_some(client.service);
        while let Some(key) = budget.next_reader(*now, |key| clients.get(key).and_then(finisher)) {
            if let Some(client) = clients.get_mut(key) {
                client.is_waiting = false;
                due_clients.extend((!std::mem::replace(&mut client.is_due, true)).then_some(key));
            }
        }
    }

    fn largest_holder(&self, is_at_fault: impl Fn(usize, &Client) -> bool) -> Option<usize> {
        let held = |client: &Client| client.charge.total - client.charge.under_way;
        let holders =
            self.sockets.clients.iter().filter(|(key, it)| held(it) > ALLOWANCE && is_at_fault(*key, it));
        holders.max_by_key(|(_, client)| held(client)).map(|(key, _)| key)
    }

    /// Takes memory back from those who hold it without moving.
    fn keep_to_budget(&mut self) {
        let now = self.sockets.now;
        if self.sockets.budget.is_exceeded() {
            let is_greedy =
                |client: &Client| !client.is_admitted && client.charge.total > STRANGERS_ALLOWANCE;
            self.close_clients(is_greedy, Some(TOO_MUCH));
        }
        let may_close = |client: &Client| !client.may_resend_a_write();
        while self.sockets.budget.is_exceeded()
            && let Some(key) = self.largest_holder(|key, client| {
                let stall = if self.sockets.budget.is_overrun() { URGENT_SWEEP } else { STALL };
                let is_at_fault = client.is_stalling() && now > client.last_heard() + stall
                    || self.sockets.budget.has_overstayed(key, now);
                is_at_fault && (may_close(client) || !client.is_refusing())
            })
        {
            if may_close(&self.sockets.clients[key]) {
                self.metrics_of(key).over_budget += 1;
                self.close_client(key, Some(TOO_MUCH));
            } else {
                self.sockets.clients[key].refuse(NO_ROOM);
                self.sockets.review(key);
            }
        }
        let has_stalled = |client: &Client| !client.is_writable && now > client.last_heard() + WRITERS_STALL;
        let stalled = self.sockets.clients.iter().filter(|(_, client)| has_stalled(client));
        for key in Vec::from_iter(stalled.map(|(key, _)| key)) {
            if self.sockets.budget.is_exceeded() {
                self.sockets.clients[key].replies.drop_long();
                self.sockets.review(key);
            }
        }
    }

    fn sweep(&mut self) {
        let now = self.sockets.now;
        self.last_sweep = now;
        self.release_held();
        self.close_clients(
            |client| !client.is_admitted && now > client.opened + LOGIN_WITHIN,
            Some(NO_LOGIN),
        );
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

impl Sockets {
    /// Due after anything has happened to a client. Charges it, and lists it for what it can do next.
    fn review(&mut self, key: usize) {
        let client = &mut self.clients[key];
        let charge = client.current_charge();
        self.budget.recharge(client.service, std::mem::replace(&mut client.charge, charge), charge);
        client.replies.share = self.budget.window_share();
        let has_budget =
            !client.is_waiting || self.budget.readable(key, charge, client.claim_to_reserve(self.now)) > 0;
        if let Some(at) = client.review_waits(has_budget, self.now)
            && client.alarm.is_none_or(|alarm| at < alarm)
        {
            client.alarm = Some(at);
            self.alarms.insert((at, key));
        }
        let may_read = has_budget || client.is_refusing();
        if !client.is_due && (client.has_requests_to_start() || client.has_bytes_to_read() && may_read) {
            client.is_due = true;
            self.due_clients.push(key);
        }
        if !client.is_unsent
            && (client.is_writable && !client.replies.output.is_empty() || client.is_finished())
        {
            client.is_unsent = true;
            self.unsent_clients.push(key);
        }
    }

    fn ring_alarms(&mut self) {
        while let Some(&(at, key)) = self.alarms.first().filter(|(at, _)| *at <= self.now) {
            self.alarms.pop_first();
            if self.clients.get_mut(key).and_then(|client| client.alarm.take_if(|due| *due == at)).is_some() {
                self.review(key);
            }
        }
    }

    fn reply(&mut self, client: ClientId, tag: Tag, reply: Bytes) {
        let came = self.clients[client as usize].replies.fill(tag, reply);
        self.pacer.note_reply(self.now - came);
        self.review(client as usize);
    }

    fn remove_link(&mut self, key: usize) -> Link {
        let link = self.links.remove(key);
        self.budget.recharge(link.service, link.charge, Charge::default());
        link
    }
}

/// Carries out what one service's forwarder decides.
struct Outlet<'a> {
    contacts: &'a std::sync::Arc<Contacts>,
    map: &'a SlotMap,
    links: &'a mut FxHashMap<MemberId, usize>,
    metrics: &'a mut GatewayMetrics,
    sockets: &'a mut Sockets,
}

impl Shell<Request> for Outlet<'_> {
    fn primary(&self, slot: u16) -> Option<MemberId> {
        self.map.primary(slot)
    }

    fn dial(&mut self, member: MemberId) {
        self.contacts.open_link(member, self.map.address(member));
    }

    fn hang_up(&mut self, member: MemberId) {
        self.links.remove(&member).map(|key| self.sockets.remove_link(key));
    }

    fn send(&mut self, member: MemberId, forward: &Forward<&Request>) {
        let key = self.links[&member];
        self.metrics.sent_away += u64::from(!self.map.is_local(member));
        if self.sockets.links[key].push(forward, self.sockets.now) {
            self.sockets.unsent_links.push(key);
        }
    }

    fn reply(&mut self, client: ClientId, tag: Tag, reply: Reply) {
        if matches!(reply, Reply::Dropped(_) | Reply::Uncertain) {
            self.sockets.clients[client as usize].note_given_up();
        }
        let mut reply = service::encode(reply, self.map, self.metrics);
        if reply.len() > ALLOWANCE && self.sockets.budget.is_overrun() {
            reply = Bytes::from_static(REPLY_DROPPED);
            self.metrics.uncertain += 1;
        }
        self.sockets.reply(client, tag, reply);
    }
}
