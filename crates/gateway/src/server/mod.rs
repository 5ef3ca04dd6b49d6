//! The gateway's shell: sockets and a clock around a [`Forwarder`](crate::forward::Forwarder) for each cluster.
//!
//! One thread serves every client and every link (`event_loop/`), so whatever arrives together leaves in one packet
//! to each member. Slow work stays on the caller's runtime (`contacts.rs`): dialling, and following the map.
//!
//! The same code is a host's gateway, the endpoint, and what answers Redis clients on a member's own port. See [`Role`].

mod admission;
mod budget;
mod client;
mod contacts;
mod event_loop;
mod feed;
mod hand_over;
mod introductions;
mod link;
mod pacer;
mod probe;
mod service;
mod slot_map;
mod tcp;
pub mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};

use ebb_protocol::map::GatewayAddress;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::{ClusterId, MemberId};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::task::AbortHandle;

pub use self::budget::Limits;
use self::contacts::{Connection, Contacts, Dials};
use self::event_loop::EventLoop;
use self::view::News;
use crate::hand_over::{Census, Plan};

const ADOPTIONS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Clients' maps may name it.
    Host,
    /// It has no slots in any map, and only leads new clients to the others.
    Endpoint,
    /// It is in no map, and serves for as long as the member's process lives.
    Member(MemberId),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Access {
    pub cluster: ClusterId,
    pub password: String,
    pub peer_key: String,
}

/// Where a cluster's members were last known to listen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub addresses: BTreeMap<MemberId, SocketAddr>,
    /// Those on the gateway's own host.
    pub local: BTreeSet<MemberId>,
    /// The address that outlasts the hosts. It is the quiet port, if the endpoint has one.
    #[serde(default)]
    pub endpoint: Option<SocketAddr>,
}

/// Where one cluster's clients come in.
pub struct Entrance {
    pub address: GatewayAddress,
    /// It must not block.
    pub listener: Option<TcpListener>,
    /// No request may start, from the first connection on.
    pub is_sealed: bool,
}

impl Entrance {
    /// For clients that come by [`Service::adopt`].
    pub fn adopting(address: SocketAddr) -> Self {
        Self { address: GatewayAddress::new(address, ""), listener: None, is_sealed: false }
    }
}

/// Serves any number of clusters, within one set of [`Limits`], until the process ends.
pub struct Gateway {
    role: Role,
    events: Events,
    dials: Arc<Dials>,
    last_service: ServiceId,
}

/// One cluster at one entrance. Dropping it closes the port and its connections.
pub struct Service {
    contacts: Arc<Contacts>,
    members: watch::Sender<Members>,
    tasks: AbortHandle,
    adoptions: Arc<Semaphore>,
}

type ServiceId = u64;

/// What the event loop is told of a service.
enum Event {
    Open(Arc<Contacts>, Entrance),
    Close,
    Client(TcpStream, SocketAddr, OwnedSemaphorePermit),
    News(News),
    Endpoint(Option<SocketAddr>),
    /// The gateways that have failed their last probe.
    Unfit(BTreeSet<SocketAddr>),
    Leaving(bool),
    /// Every connection is to obey the plan.
    Census(Plan, oneshot::Sender<Census>),
    Dialled(MemberId, Option<Connection>),
    Redialled(MemberId, Option<Connection>),
    Keys(MemberId, u64),
    /// Every member that was asked has sent its [`Event::Keys`], or is out of reach.
    Counted,
    Measure(oneshot::Sender<GatewayMetrics>),
}

#[derive(Clone)]
struct Events {
    queue: mpsc::Sender<(ServiceId, Event)>,
    waker: Arc<mio::Waker>,
}

impl Events {
    fn send(&self, service: ServiceId, event: Event) {
        self.queue.send((service, event)).expect("the event loop runs as long as the process");
        self.waker.wake().expect("an eventfd takes a write");
    }
}

impl Gateway {
    pub fn start(role: Role, limits: Limits) -> io::Result<Self> {
        let (queue, arrivals) = mpsc::channel();
        let (event_loop, waker) = EventLoop::new(limits, arrivals)?;
        std::thread::Builder::new().name("gateway".into()).spawn(|| event_loop.run())?;
        let events = Events { queue, waker: Arc::new(waker) };
        Ok(Self { role, events, dials: Arc::new(Dials::new(limits)), last_service: 0 })
    }

    /// Call it inside a Tokio runtime.
    pub fn serve(&mut self, access: Access, entrance: Entrance, members: Members) -> Service {
        self.last_service += 1;
        let members = watch::Sender::new(members);
        let contacts = Arc::new(Contacts::new(self, access, entrance.address, members.subscribe()));
        let hand_overs = hand_over::start(&contacts, entrance.is_sealed);
        contacts.tell(Event::Open(contacts.clone(), entrance));
        contacts.tell(Event::Endpoint(members.borrow().endpoint));
        let tasks =
            tokio::spawn(futures::future::join(hand_overs, feed::run(contacts.clone()))).abort_handle();
        Service { contacts, members, tasks, adoptions: Arc::new(Semaphore::new(ADOPTIONS_AT_ONCE)) }
    }
}

/// Reads a service's figures.
#[derive(Clone)]
pub struct Meter(Arc<Contacts>);

impl Meter {
    /// `None` once the service is closed. They come from the event loop, so a stuck one gives no answer.
    pub async fn read(&self) -> Option<GatewayMetrics> {
        let (asker, answer) = oneshot::channel();
        self.0.tell(Event::Measure(asker));
        answer.await.ok()
    }

    /// No request can start, and no write is under way.
    pub fn is_sealed(&self) -> bool {
        let asked = *self.0.asked.borrow();
        asked.is_closed || asked.sealed == Some(asked.seals)
    }
}

impl Service {
    pub fn meter(&self) -> Meter {
        Meter(self.contacts.clone())
    }

    pub fn set_members(&self, members: Members) {
        self.contacts.tell(Event::Endpoint(members.endpoint));
        self.members.send_if_modified(|known| std::mem::replace(known, members.clone()) != members);
    }

    /// Begins to hand every client over, after which no request starts here. Or takes clients again.
    pub fn set_sealing(&self, is_to_seal: bool) {
        self.contacts.asked.send_if_modified(|asked| {
            let is_news = std::mem::replace(&mut asked.is_to_seal, is_to_seal) != is_to_seal;
            asked.seals += u64::from(is_news);
            is_news
        });
    }

    /// Hands over the clients whose map would now name another gateway.
    pub fn spread_clients(&self) {
        self.contacts.asked.send_modify(|asked| asked.spreads += u64::from(!asked.is_to_seal));
    }

    /// Takes a connection from this peer, of which nothing has been read. It waits while the event loop is behind.
    pub async fn adopt(&self, client: tokio::net::TcpStream, peer: SocketAddr) -> io::Result<()> {
        let turn = self.adoptions.clone().acquire_owned().await.expect("it is never closed");
        self.contacts.tell(Event::Client(client.into_std()?, peer, turn));
        Ok(())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.tasks.abort();
        self.contacts.asked.send_modify(|asked| asked.is_closed = true);
        self.contacts.tell(Event::Close);
    }
}
