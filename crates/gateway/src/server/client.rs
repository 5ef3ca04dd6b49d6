//! A connection's place in the event loop, and its way to its service.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_resp::{Inspection, Request, Server, Session};

use super::ServiceId;
use super::inquiries::{Asker, inspect};
use super::loops::Placement;
use super::service::Service;
use super::slot_map::Viewer;
use super::spill::Spill;
use super::tcp::{ClientSocket, Stage, UNREACHABLE_AFTER};
use super::usage::Counter;
use crate::block::SidePort;
use crate::connection::{Backend, Charge, Connection, KeptReplies, stops_over};
use crate::forward::{ClientId, Patience, Submission, Tag};
use crate::moves::Moves;
use crate::ranking::Source;

pub struct Client {
    pub connection: Connection<ClientSocket>,
    pub source: Source,
    pub service: ServiceId,
    pub placement: Placement,
    pub charge: Charge,
    /// Whether it is on each of the event loop's lists.
    pub is_due: bool,
    pub is_unsent: bool,
    pub is_waiting: bool,
    /// When the event loop will next review it.
    pub alarm: Option<Time>,
    pub spill: Option<Spill>,
    /// How long it had been connected when the event loop got it.
    pub unaccepted: Duration,
    /// From when it has logged in, and has stopped waiting for its place.
    requests: Option<Counter>,
    /// It had that counter until its machine fell silent.
    is_unreachable: bool,
}

impl Client {
    pub fn new(
        socket: ClientSocket,
        (address, side_port): (IpAddr, Option<SidePort>),
        service: ServiceId,
        placement: Placement,
        now: Time,
    ) -> Self {
        let mut connection = Connection::new(socket, placement.number, now);
        connection.side_port = side_port;
        Self {
            connection,
            source: address,
            service,
            placement,
            charge: Charge::default(),
            is_due: false,
            is_unsent: false,
            is_waiting: false,
            alarm: None,
            spill: None,
            unaccepted: Duration::ZERO,
            requests: None,
            is_unreachable: false,
        }
    }

    pub fn follows_maps(&self) -> bool {
        self.connection.is_admitted
            && self.connection.follows_redirects()
            && self.connection.session().user() != ebb_protocol::users::GATEWAY_USER
    }

    /// Any map that a new address were shown before it has its entry could name another gateway than its next map.
    pub fn awaits_its_place(&mut self, service: &Service) -> bool {
        if self.requests.is_some() || !self.connection.is_admitted {
            return false;
        }
        let Service { contacts, map, is_cut_off, .. } = service;
        let follows_maps = self.follows_maps();
        if follows_maps
            && map.lacks_an_entry(self.source)
            && !is_cut_off
            && contacts.unplaced.must_wait(self.source)
        {
            return true;
        }
        self.requests = Some(contacts.count_requests(follows_maps.then_some(self.source)));
        false
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        now < self.connection.last_read() + UNREACHABLE_AFTER || !self.connection.socket.is_unreachable()
    }

    pub fn set_reachable(&mut self, is_reachable: bool, service: &Service) {
        if !is_reachable {
            self.is_unreachable |= self.requests.take().is_some();
        } else if std::mem::take(&mut self.is_unreachable) {
            self.requests = Some(service.contacts.count_requests(self.follows_maps().then_some(self.source)));
        }
    }

    pub fn lacks_tls(&self, users: &ebb_protocol::users::Users) -> bool {
        users.need_tls && self.connection.socket.inner.session.is_none()
    }

    /// A forgotten host still has the gateways' password.
    pub fn poses_as_a_gateway(&self, keyring: &ebb_tls::Keyring) -> bool {
        let peer = self.connection.socket.inner.session.as_ref().and_then(|session| session.peer.as_ref());
        self.connection.session().user() == ebb_protocol::users::GATEWAY_USER
            && peer.is_none_or(|peer| keyring.last().identity.trust.check(peer).is_err())
    }

    /// Due once it is known how its bytes are to be read.
    pub fn open(&mut self, session: Option<ebb_tls::Session>) {
        let Connection { socket, replies, is_readable, is_writable, .. } = &mut self.connection;
        replies.promised_bytes = session.is_some().into();
        (socket.inner.session, socket.stage) = (session.map(Into::into), Stage::Open);
        (*is_readable, *is_writable) = (true, true);
    }

    pub fn start_requests(
        &mut self,
        id: ClientId,
        service: &mut Service,
        burst: &mut Vec<Submission<Request>>,
        most_steps: usize,
        now: Time,
    ) {
        // To ioredis the unlisted port is a replica, with every key.
        let side_port = self.connection.side_port.filter(|_| !stops_over(self.connection.session()));
        let is_at_the_unlisted_port = self.connection.side_port == Some(SidePort::UNLISTED);
        let mut backend = Served { service, id, source: self.source, side_port, is_at_the_unlisted_port };
        let before = backend.service.metrics.requests;
        self.connection.start_requests(&mut backend, burst, most_steps, now);
        self.requests.iter().for_each(|it| it.add(service.metrics.requests - before));
    }
}

struct Served<'a> {
    service: &'a mut Service,
    id: ClientId,
    source: Source,
    side_port: Option<SidePort>,
    is_at_the_unlisted_port: bool,
}

impl Backend for Served<'_> {
    type Viewer = Viewer;

    fn viewer(&self, session: &Session) -> Viewer {
        let mut viewer = Viewer::of(session, self.source, self.side_port);
        viewer.is_at_the_unlisted_port = self.is_at_the_unlisted_port;
        viewer
    }

    fn front(&self, viewer: Viewer) -> impl Server {
        self.service.front(viewer)
    }

    fn is_elsewhere(&self, slot: u16) -> bool {
        self.service.map.is_elsewhere(slot)
    }

    fn has_side_ports(&self, gateway: SocketAddr) -> bool {
        self.service.map.has_side_ports(gateway)
    }

    fn source(&self) -> Source {
        self.source
    }

    fn moves<T>(&mut self, act: impl FnOnce(&mut Moves, Time) -> T) -> T {
        self.service.contacts.post.moves(act)
    }

    fn kept_replies(&self) -> &KeptReplies {
        &self.service.contacts.kept_replies
    }

    fn metrics(&mut self) -> &mut GatewayMetrics {
        &mut self.service.metrics
    }

    fn count_keys(&mut self, tag: Tag) {
        self.service.count_keys(self.id, tag, self.side_port);
    }

    fn inspect(&mut self, tag: Tag, inspection: Inspection) {
        let asker = Asker { key: self.id as usize, number: inspection.asker, tag };
        inspect(&self.service.contacts, self.service.in_loop, asker, inspection);
    }

    fn set_patience(&mut self, patience: Patience) {
        self.service.forwarder.set_patience(self.id, patience);
    }

    fn submit(&mut self, burst: &mut Vec<Submission<Request>>, now: Time) {
        self.service.submit(self.id, burst, now);
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;
    use crate::connection::replies::NO_ROOM;

    /// The event loop would not come back to it, since no event is due.
    #[test]
    fn a_write_leaves_no_refusal_behind_while_the_socket_has_room() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        std::thread::spawn(move || io::copy(&mut peer, &mut io::sink()));
        let mut client =
            Connection::new(ClientSocket::new(ebb_net::Socket::plain(socket), Stage::Open), 1, Time::ZERO);
        (0..100_000).for_each(|_| client.replies.push_refusal(NO_ROOM, false));
        client.write(Time::ZERO).unwrap();
        assert!(client.is_idle());
    }
}
