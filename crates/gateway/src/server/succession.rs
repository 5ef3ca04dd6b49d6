//! A service's part in passing its clients to another process, or in taking them from one.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use ebb_net::frame;
use mio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_blocking;

use super::loops::Placement;
use super::post::{division, notes};
use super::{Event, Gateway, Meter, Service};
use crate::connection::Snapshot;

/// More connections than a gateway can accept while its successor starts.
const SPARE_NUMBERS: u64 = 1 << 24;
/// A snapshot of more takes too long to encode or decode for other connections to wait.
const SMALL_BYTES: usize = 16 << 10;
const BYTES_ON_THE_WAY: usize = 8 << 20;

/// A client's connection, between two gateways.
pub struct Passed {
    pub socket: OwnedFd,
    pub state: Vec<u8>,
}

/// Holds further large connections back, until it is dropped.
pub struct Turn(Option<OwnedSemaphorePermit>);

/// Nobody serves a connection on its way. So large ones go a few at a time, are served until then, and hold up no others.
#[derive(Clone)]
pub(super) struct Courier {
    deliver: Arc<dyn Fn(Passed, Turn) + Send + Sync>,
    room: Arc<Semaphore>,
    runtime: Handle,
}

impl Courier {
    /// For a connection whose unfinished request or transaction has this size.
    pub fn turn(&self, bytes: usize) -> Option<Turn> {
        if bytes <= SMALL_BYTES {
            return Some(Turn(None));
        }
        let charge = bytes.clamp(BYTES_ON_THE_WAY / 16, BYTES_ON_THE_WAY) as u32;
        self.room.clone().try_acquire_many_owned(charge).ok().map(|permit| Turn(Some(permit)))
    }

    /// The connection counts until its `placement` is dropped.
    pub fn carry(self, socket: OwnedFd, snapshot: Snapshot, placement: Placement, turn: Turn) {
        let is_small = turn.0.is_none();
        let carry = move || {
            (self.deliver)(Passed { socket, state: snapshot.encode() }, turn);
            drop(placement);
        };
        if is_small { carry() } else { drop(self.runtime.spawn_blocking(carry)) }
    }
}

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
    /// Otherwise those that have ended, or that it has passed on, would seem to die with it.
    pub fn has_saved_its_watches(&self) -> bool {
        self.contacts.post.moves(|moves, now| moves.notes.is_settled(now))
    }

    pub fn has_a_map(&self) -> bool {
        !self.contacts.outlook.borrow().view.members.is_empty()
    }

    /// For as long as a predecessor or a successor has some of the connections.
    pub fn set_divided(&self, is_divided: bool) {
        if !is_divided {
            notes::load(&self.contacts);
            division::end(&self.contacts);
        }
        self.contacts.post.moves(|moves, _| moves.set_divided(is_divided));
        self.contacts.post.was_divided.notify_one();
    }

    /// For the successor's [`Service::inherit_introductions`], which its new connections need. Any scripts follow the
    /// JSON. There are none before the finalize, so the release before gets none.
    pub fn introductions(&self) -> Vec<u8> {
        division::offer(&self.contacts);
        let all = self
            .contacts
            .post
            .moves(|moves, now| (moves.predecessors.introductions(.., now), moves.watches.all_heard(now)));
        let mut bytes = serde_json::to_vec(&all).expect("they have no map");
        let scripts = self.contacts.scripts.sources();
        if scripts.iter().any(|sources| !sources.is_empty()) {
            frame::encode(&scripts, &mut bytes).expect("they are far below a frame");
        }
        bytes
    }

    pub fn inherit_introductions(&self, introductions: &[u8]) -> io::Result<()> {
        division::accept_offer(&self.contacts);
        let mut json = serde_json::Deserializer::from_slice(introductions).into_iter();
        let (all, watches) = json.next().ok_or(io::ErrorKind::UnexpectedEof)??;
        let scripts = frame::decode(&introductions[json.byte_offset()..]).map_err(io::Error::other)?;
        scripts.into_iter().for_each(|(sources, _)| self.contacts.scripts.inherit(sources));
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

    /// Accepts no more, and gives each connection to `deliver` as soon as it can move.
    pub fn pass_on(&self, deliver: impl Fn(Passed, Turn) + Send + Sync + 'static) {
        division::withdraw_offer(&self.contacts);
        let (loops, room) = (&self.contacts.loops, Arc::new(Semaphore::new(BYTES_ON_THE_WAY)));
        let courier = Courier { deliver: Arc::new(deliver), room, runtime: self.contacts.runtime.clone() };
        loops.all().for_each(|id| loops.tell(id, Event::Succession(Step::PassOn(courier.clone()))));
    }

    pub async fn inherit(&self, Passed { socket, state }: Passed) -> io::Result<()> {
        let mut snapshot = match state.len() {
            ..=SMALL_BYTES => Snapshot::decode(&state)?,
            _ => spawn_blocking(move || Snapshot::decode(&state)).await??,
        };
        let placement = self.contacts.place();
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
