//! A connection's place in the event loop, and its way to its service.

use std::net::IpAddr;

use ebb_protocol::Time;
use ebb_protocol::map::GATEWAY_LISTER;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_resp::{Request, Server, Session};
use mio::net::TcpStream;

use super::ServiceId;
use super::service::Service;
use super::slot_map::{Nodes, Viewer};
use crate::connection::{Backend, Charge, Connection, KeptReplies};
use crate::forward::{ClientId, Patience, Submission, Tag};

pub struct Client {
    pub connection: Connection<TcpStream>,
    pub source: IpAddr,
    /// The gateway's own, at which it came in.
    port: u16,
    pub service: ServiceId,
    /// Never reused, unlike its key in the event loop.
    pub number: u64,
    pub charge: Charge,
    /// Whether it is on each of the event loop's lists.
    pub is_due: bool,
    pub is_unsent: bool,
    pub is_waiting: bool,
    /// When the event loop will next review it.
    pub alarm: Option<Time>,
}

impl Client {
    pub fn new(socket: TcpStream, source: IpAddr, service: ServiceId, number: u64, now: Time) -> Self {
        Self {
            port: socket.local_addr().map_or(0, |address| address.port()),
            connection: Connection::new(socket, number, now),
            source,
            service,
            number,
            charge: Charge::default(),
            is_due: false,
            is_unsent: false,
            is_waiting: false,
            alarm: None,
        }
    }

    pub fn start_requests(
        &mut self,
        id: ClientId,
        service: &mut Service,
        burst: &mut Vec<Submission<Request>>,
        most_steps: usize,
        now: Time,
    ) {
        let mut backend = Served { service, id, port: self.port, number: self.number };
        self.connection.start_requests(&mut backend, burst, most_steps, now);
    }
}

struct Served<'a> {
    service: &'a mut Service,
    id: ClientId,
    port: u16,
    number: u64,
}

impl Backend for Served<'_> {
    type Viewer = Viewer;

    fn viewer(&self, session: &Session) -> Viewer {
        let nodes = match session.library() {
            _ if session.is_proxied() => Nodes::This,
            // It forgets a node whose connection closes, and then sends each of that node's commands to any other.
            Some(library) if library.starts_with(b"ioredis") => Nodes::OneHost(self.number),
            Some(library) if library == GATEWAY_LISTER.as_bytes() => Nodes::MainPorts,
            // It may be ioredis with no name. A map of one node gives any other client right answers too.
            None | Some(b"") if session.logs_in_in_lower_case() => Nodes::OneHost(self.number),
            // It forgets the address that it was given, and would be lost once the hosts of its map are gone.
            Some(library) if library.starts_with(b"redis-py") => Nodes::AllAndEndpoint,
            _ => Nodes::All,
        };
        Viewer { port: self.port, nodes }
    }

    fn front(&self, viewer: Viewer) -> impl Server {
        self.service.front(viewer)
    }

    fn is_elsewhere(&self, slot: u16) -> bool {
        self.service.map.is_elsewhere(slot)
    }

    fn kept_replies(&self) -> &KeptReplies {
        &self.service.kept_replies
    }

    fn metrics(&mut self) -> &mut GatewayMetrics {
        &mut self.service.metrics
    }

    fn count_keys(&mut self, tag: Tag, viewer: Viewer) {
        self.service.count_keys(self.id, tag, self.service.map.counts_all(viewer));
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
        let mut client = Connection::new(TcpStream::from_std(socket), 1, Time::ZERO);
        (0..100_000).for_each(|_| client.replies.push_refusal(NO_ROOM, false));
        client.write(Time::ZERO).unwrap();
        assert!(client.is_idle());
    }
}
