//! A service's part in passing its clients to another process, or in taking them from one.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use mio::net::TcpStream;
use tokio::sync::oneshot;

use super::loops::Placement;
use super::{Event, Gateway, Meter, Service};
use crate::connection::Snapshot;

/// More connections than a gateway can accept while its successor starts.
const SPARE_NUMBERS: u64 = 1 << 24;

/// A client's connection, between two gateways.
pub struct Passed {
    pub socket: OwnedFd,
    pub state: Vec<u8>,
}

pub(super) type Courier = Arc<dyn Fn(Passed) + Send + Sync>;

pub(super) enum Step {
    ShareListeners(oneshot::Sender<Option<Vec<OwnedFd>>>),
    PassOn(Courier),
    Inherit(TcpStream, Placement, Box<(Snapshot, Option<ebb_tls::Session>)>),
}

impl Gateway {
    /// A successor that numbers its connections from here gives no `CLIENT ID` twice.
    pub fn unreached_connection_number(&self) -> u64 {
        self.threads.raise_last_connection(0) + SPARE_NUMBERS
    }

    pub fn number_connections_from(&self, first: u64) {
        self.threads.raise_last_connection(first);
    }
}

impl Meter {
    /// Whether it is spreading its clients, or another gateway is handing some over to it.
    pub fn has_clients_on_the_move(&self) -> bool {
        let asked = *self.0.asked.borrow();
        let is_spreading = asked.spread < asked.spreads && !asked.is_closed;
        !asked.must_lose_its_clients()
            && (is_spreading || self.0.post.moves(|moves, now| moves.predecessors.is_any_handing_over(now)))
    }
}

impl Service {
    pub fn has_a_map(&self) -> bool {
        !self.contacts.outlook.borrow().view.members.is_empty()
    }

    /// For as long as a predecessor or a successor has some of the connections.
    pub fn set_divided(&self, is_divided: bool) {
        self.contacts.post.moves(|moves, _| moves.is_divided = is_divided);
    }

    /// For the successor's [`Service::inherit_introductions`], which its new connections need.
    pub fn introductions(&self) -> Vec<u8> {
        let all = self
            .contacts
            .post
            .moves(|moves, now| (moves.predecessors.introductions(.., now), moves.watches.all_heard(now)));
        serde_json::to_vec(&all).expect("they have no map")
    }

    pub fn inherit_introductions(&self, introductions: &[u8]) -> io::Result<()> {
        let (all, watches) = serde_json::from_slice(introductions)?;
        self.contacts.post.moves(|moves, now| {
            moves.predecessors.inherit(all, now);
            moves.watches.receive(watches, now);
        });
        Ok(())
    }

    /// Whoever gets them accepts beside this service.
    pub async fn share_listeners(&self) -> Option<Vec<OwnedFd>> {
        let loops = &self.contacts.loops;
        loops.ask(loops.all().take(1), |asker| Event::Succession(Step::ShareListeners(asker))).await?.pop()?
    }

    /// Accepts no more, and gives each connection to `courier` as soon as it can move.
    pub fn pass_on(&self, courier: impl Fn(Passed) + Send + Sync + 'static) {
        let (loops, courier) = (&self.contacts.loops, Arc::new(courier));
        loops.all().for_each(|id| loops.tell(id, Event::Succession(Step::PassOn(courier.clone()))));
    }

    /// Asking wakes the event loops, which is how they notice that a connection is overdue.
    pub async fn has_passed_all(&self) -> bool {
        self.contacts.loops.measure().await.is_none_or(|metrics| metrics.connections == 0)
    }

    pub fn inherit(&self, Passed { socket, state }: Passed) -> io::Result<()> {
        let (mut snapshot, placement) = (Snapshot::decode(&state)?, self.contacts.place());
        let session = snapshot.tls.take().map(|saved| ebb_tls::Session::restore(&saved)).transpose()?;
        let introductions = std::mem::take(&mut snapshot.introductions);
        self.contacts.post.moves(|moves, now| moves.predecessors.inherit(introductions, now));
        let (id, socket) = (placement.in_loop, TcpStream::from(socket));
        self.contacts
            .loops
            .tell(id, Event::Succession(Step::Inherit(socket, placement, (snapshot, session).into())));
        Ok(())
    }
}
