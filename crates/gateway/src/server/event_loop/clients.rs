//! Taking, serving and closing clients' sockets.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::metrics::GatewayMetrics;
use ebb_tls::Session;
use mio::net::TcpStream;

use super::sockets::Sockets;
use super::{CLIENT, EventLoop, LISTENERS, token};
use crate::block::SidePort;
use crate::connection::Charge;
use crate::forward::ClientId;
use crate::server::admission::{IDLE, Login};
use crate::server::client::Client;
use crate::server::loops::Placement;
use crate::server::tcp::{ClientSocket, Stage, age_of_new, has_ended, keep_probing};
use crate::server::{Event, ServiceId};

const CLIENT_READ_BYTES: usize = 64 << 10;
const ACCEPTS_PER_TURN: usize = 32;
/// Into the lobby, which costs far less than a login.
const ACCEPTS_IN_A_CROWD: usize = 1024;
/// A client that is given an empty map fails, or backs off for longer than the map takes to come.
const FIRST_MAP_WITHIN: Duration = Duration::from_secs(4);
const TOO_MANY: &str = "ERR max number of clients reached";
pub const NEEDS_TLS: &str = "ERR this cluster requires TLS; connect with what `ebb endpoint --tls` prints";

impl EventLoop {
    pub(super) fn accept(&mut self, key: usize) {
        let (service, place) = ((key / LISTENERS) as ServiceId, key % LISTENERS);
        let Some(it) = self.services.get(&service) else { return };
        let has_a_crowd = it.forwarder.has_a_crowd() || it.lobby.count() > 0;
        let room =
            self.limits.of_one_loop().connections.saturating_sub(self.admission.count() + it.lobby.count());
        let (now, mut has_more) = (self.sockets.now, true);
        for _ in
            0..if has_a_crowd { room.clamp(ACCEPTS_PER_TURN, ACCEPTS_IN_A_CROWD) } else { ACCEPTS_PER_TURN }
        {
            let it = self.services.get_mut(&service).expect("it was found");
            match it.accept(place) {
                Ok(connection) if has_a_crowd => it.lobby.enter(connection, now),
                Ok((socket, peer)) => self.place_client(service, socket, peer),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    // The next connection has this tried again.
                    if error.kind() != ErrorKind::WouldBlock {
                        self.log("cannot accept a client", error);
                    }
                    has_more = false;
                    break;
                }
            }
        }
        for _ in 0..ACCEPTS_PER_TURN {
            let lobby = &mut self.services.get_mut(&service).expect("it was found").lobby;
            let Some((socket, peer)) = lobby.next(|(socket, _)| has_ended(socket), now) else { break };
            self.place_client(service, socket, peer);
        }
        if has_more || self.services[&service].lobby.count() > 0 {
            self.accepting.push(key);
        }
    }

    fn place_client(&mut self, service: ServiceId, socket: TcpStream, peer: SocketAddr) {
        self.services[&service].contacts.statistics.note_connection();
        let (contacts, has_stood_still) =
            (&self.services[&service].contacts, self.is_older_than_a_freeze(&socket));
        let placement = contacts.place();
        match placement.in_loop {
            own if own == self.id => self.add_client(service, (socket, peer), placement, has_stood_still),
            other => contacts
                .loops
                .tell(other, Event::Client { socket, peer, placement, has_stood_still, _turn: None }),
        }
    }

    /// For a new connection. The kernel completes those while a process stands still.
    pub(super) fn is_older_than_a_freeze(&self, socket: &TcpStream) -> bool {
        self.pulse.has_frozen_within(age_of_new(socket).unwrap_or_default(), self.sockets.now)
    }

    pub(super) fn add_client(
        &mut self,
        service: ServiceId,
        (socket, peer): (TcpStream, SocketAddr),
        placement: Placement,
        has_stood_still: bool,
    ) {
        if self.services[&service].is_stopping {
            return;
        }
        let (key, unaccepted) = (self.sockets.clients.vacant_key(), age_of_new(&socket).unwrap_or_default());
        let _ = socket.set_nodelay(true);
        let _ = keep_probing(&socket);
        let main = self.services[&service].contacts.address.port();
        let side_port = socket.local_addr().ok().and_then(|local| SidePort::of(local.port(), main));
        let socket = ClientSocket::new(ebb_net::Socket::plain(socket), Stage::Silent);
        if let Err(error) = socket.register(self.poll.registry(), token(CLIENT, key)) {
            return self.log("cannot watch a client", error);
        }
        self.sockets.clients.insert(Client::new(
            socket,
            (peer.ip(), side_port),
            service,
            placement,
            self.sockets.now,
        ));
        self.sockets.clients[key].unaccepted = unaccepted;
        if has_stood_still {
            self.sockets.clients[key].connection.note_freeze();
        }
        let order = self.services[&service].plan.order_for(self.sockets.clients[key].source);
        self.sockets.clients[key].connection.obey(order, self.sockets.now);
        if let Some(other) =
            self.admission.arrive(key, peer.ip(), |other| self.sockets.clients[other].placement.number)
        {
            self.metrics_of(other).refused += 1;
            self.close_client(other, Some(TOO_MANY));
        }
    }

    fn begin_handshake(&mut self, key: usize) {
        let client = &mut self.sockets.clients[key];
        let (contacts, in_loop, number) =
            (&self.services[&client.service].contacts, self.id, client.placement.number);
        let (socket, loops) = (&mut client.connection.socket, contacts.loops.clone());
        let done = move |session: io::Result<_>| {
            loops.tell(in_loop, Event::Secured { key, number, session: session.map(Box::new) })
        };
        match contacts.handshakes.start(socket.inner.clone(), done) {
            Ok(handshake) => socket.stage = Stage::Handshake(handshake),
            Err(error) => self.end_handshake(key, number, Err(error)),
        }
    }

    pub(super) fn end_handshake(&mut self, key: usize, number: u64, session: io::Result<Box<Session>>) {
        let Some(client) = self.sockets.clients.get_mut(key).filter(|it| it.placement.number == number)
        else {
            return;
        };
        match session {
            Ok(session) => {
                client.open(Some(*session));
                self.sockets.review(key);
            }
            Err(error) => {
                self.close_client(key, None);
                self.log("a client's TLS handshake failed", error);
            }
        }
    }

    pub(super) fn metrics_of(&mut self, client: usize) -> &mut GatewayMetrics {
        let service = self.sockets.clients[client].service;
        &mut self.services.get_mut(&service).expect("a service outlives its clients").metrics
    }

    /// The coordinators give another gateway to an address that keeps asking for maps, unless this one reports it. So a
    /// connection whose packets no longer get through doesn't count. A close would have its library resend its writes.
    pub(super) fn count_reachable_clients(&mut self) {
        let mut reached = BTreeSet::new();
        for (_, client) in &mut self.sockets.clients {
            let address = (client.service, client.source);
            let is_reachable = reached.contains(&address) || client.is_reachable(self.sockets.now);
            reached.extend(is_reachable.then_some(address));
            client.set_reachable(is_reachable, &self.services[&client.service]);
        }
    }

    pub(super) fn release_held(&mut self) {
        self.sockets.due_clients.append(&mut self.held);
    }

    pub(super) fn serve_client(&mut self, key: usize, has_waited: bool) {
        if self.sockets.clients.get_mut(key).is_some_and(|it| it.connection.socket.wants_a_handshake()) {
            self.begin_handshake(key);
        }
        let Sockets { clients, budget, now, .. } = &mut self.sockets;
        let Some(client) = clients.get_mut(key).filter(|client| client.is_due) else { return };
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        // One that a predecessor has logged in may have sent a write, and must be answered before it sends that again.
        if !service.map.is_ready()
            && *now < client.connection.opened + FIRST_MAP_WITHIN
            && client.connection.is_a_stranger()
        {
            return self.held.push(key);
        }
        if client.awaits_its_place(service) {
            return self.held.push(key);
        }
        client.is_due = false;
        client.connection.replies.share = budget.window_share(client.service);
        if client.connection.has_bytes_to_read() {
            // What is refused takes no room.
            let claim = client.connection.claim_to_reserve(*now);
            let room = if client.connection.is_refusing() {
                usize::MAX
            } else {
                budget.readable(key, client.charge, claim)
            };
            let room = room.min(CLIENT_READ_BYTES);
            if room == 0 && !std::mem::replace(&mut client.is_waiting, true) {
                budget.wait(key);
            }
            if room > 0
                && client
                    .connection
                    .read(&mut self.scratch[..room], has_waited || *now < self.wary_until, *now)
                    .is_err()
            {
                return self.close_client(key, None);
            }
        }
        if client.connection.has_given_up(*now) {
            return self.close_client(key, None);
        }
        client.start_requests(key as ClientId, service, &mut self.burst, self.steps, *now);
        if !client.connection.is_in_a_request() {
            budget.end_turn(key);
        }
        if client.connection.awaits_admission() {
            return self.admit(key);
        }
        self.sockets.review(key);
    }

    pub(super) fn admit(&mut self, key: usize) {
        let client = &self.sockets.clients[key];
        if client.lacks_tls(&self.services[&client.service].users) {
            return self.close_client(key, Some(NEEDS_TLS));
        } else if client.poses_as_a_gateway(&self.services[&client.service].contacts.handshakes.keyring) {
            return self.close_client(key, Some("WRONGPASS a gateway must show its host's certificate"));
        }
        let Sockets { clients, now, .. } = &self.sockets;
        let idle_since = |other: usize| {
            let (other, heard) = (&clients[other], clients[other].connection.last_heard());
            let is_spared = other.connection.may_resend_a_write()
                && !(other.connection.is_idle() && *now >= heard + IDLE);
            (other.connection.replies.awaits_none() && !is_spared).then_some(heard)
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
        let (client, now) = (&mut self.sockets.clients[key], self.sockets.now);
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        service.feed(now).note_login(key as ClientId, client.unaccepted + (now - client.connection.opened));
        (client.connection.is_admitted, client.is_due) = (true, true);
        // A predecessor judged its login by other users, perhaps of another token.
        if client.connection.session().login().is_some_and(|login| login.is_revoked(&service.users)) {
            return self.dismiss_client(key, super::dismissals::REVOKED);
        }
        self.serve_client(key, false);
    }

    pub(super) fn write_client(&mut self, key: usize) {
        let Some(client) = self.sockets.clients.get_mut(key) else { return };
        client.is_unsent = false;
        if client.connection.write(self.sockets.now).is_err() || client.connection.is_finished() {
            return self.close_client(key, None);
        }
        let service = self.services.get_mut(&client.service).expect("a service outlives its clients");
        service.note_unread(key as ClientId, client.connection.replies.unread(), self.sockets.now);
        self.sockets.review(key);
    }

    pub(super) fn remove_client(&mut self, key: usize) -> Client {
        let client = self.sockets.clients.remove(key);
        if client.connection.socket.inner.is_shared() {
            // A spill or a handshake would keep it in the poll for a moment.
            client.connection.socket.deregister(self.poll.registry());
        }
        self.admission.leave(key);
        self.sockets.budget.recharge(client.service, client.charge, Charge::default());
        self.sockets.budget.end_turn(key);
        if let Some(service) = self.services.get_mut(&client.service) {
            service.forget(key as ClientId, self.sockets.now);
        }
        client
    }

    /// Keeps what matters if the client of a connection that is about to close goes on over another.
    fn expect_return(&mut self, key: usize) {
        let (Client { connection, source, service, .. }, now) =
            (&mut self.sockets.clients[key], self.sockets.now);
        let Some(service) = self.services.get_mut(service) else { return };
        if connection.must_be_read_last() {
            let _ = connection.read(&mut self.scratch[..1], false, now);
        }
        if connection.has_watches() {
            let is_unacknowledged = connection.socket.has_unacknowledged_bytes();
            service
                .contacts
                .post
                .moves(|moves, now| connection.lose_watches(*source, is_unacknowledged, moves, now));
        }
        if let Some((caller, writes)) =
            connection.take_missed_writes(*source, ClientSocket::has_unacknowledged_bytes, now)
        {
            let strays = service.feed(now).follow_strays(key as ClientId);
            service.contacts.post.moves(|moves, now| moves.missed_replies.add(caller, writes, strays, now));
        }
    }

    pub(super) fn close_client(&mut self, key: usize, farewell: Option<&'static str>) {
        self.expect_return(key);
        let mut client = self.remove_client(key);
        if let Some(error) = farewell.or_else(|| client.connection.dismissal()?.farewell) {
            client.connection.say_farewell(error);
            self.log(error, format_args!("closed a connection from {}", client.source));
        }
        if client.connection.must_be_answered()
            && let Some(service) = self.services.get(&client.service)
            && let place = self.lingering.clone().try_acquire_owned()
            && (place.is_ok() || service.is_stopping)
            && let Ok(linger) = client.connection.socket.linger()
        {
            client.connection.socket.deregister(self.poll.registry());
            let lingering = service.contacts.runtime.spawn(async move { (linger.await, place) });
            if service.is_stopping {
                // The process ends once no connection has a placement.
                let (time, placement) = (client.connection.time_to_read(self.sockets.now), client.placement);
                service
                    .contacts
                    .runtime
                    .spawn(async move { (tokio::time::timeout(time, lingering).await, placement) });
            }
        }
    }

    pub(super) fn close_clients(
        &mut self,
        is_chosen: impl Fn(&Client) -> bool,
        farewell: Option<&'static str>,
    ) {
        let chosen = self.sockets.clients.iter().filter(|(_, client)| is_chosen(client)).map(|(key, _)| key);
        Vec::from_iter(chosen).into_iter().for_each(|key| self.close_client(key, farewell));
    }
}
