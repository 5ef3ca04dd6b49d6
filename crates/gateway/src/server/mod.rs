//! The gateway's shell: sockets and a clock around a [`Forwarder`](crate::forward::Forwarder) for each cluster.
//!
//! A few threads (`loops.rs`) each serve their clients and links (`event_loop/`), so whatever arrives together leaves in
//! one packet to each member. Slow work stays on the caller's runtime (`contacts.rs`): dialling, and following the map.
//!
//! The same code is a host's gateway, the endpoint, a local gateway, and what answers Redis clients on a member's own port. See [`Role`].

mod admission;
mod answers;
mod budget;
mod carried;
mod client;
mod contacts;
mod counting;
mod detours;
mod event_loop;
mod feed;
mod hand_over;
mod handshakes;
mod inquiries;
mod isolation;
mod link;
mod loops;
mod outbox;
mod post;
mod probe;
mod service;
mod slot_map;
mod spill;
mod statistics;
mod strain;
mod succession;
mod tcp;
mod usage;
pub mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::guests::TokenId;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::traffic::{Findings, Inquiry};
use ebb_protocol::users::Users;
use ebb_protocol::{ClusterId, MemberId};
use ebb_tls::Keyring;
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::task::AbortHandle;

pub use self::budget::{Limits, has_large_buffers};
use self::contacts::{Connection, Contacts, Dials};
use self::handshakes::Handshakes;
use self::loops::{Placement, Threads};
use self::spill::Spills;
pub use self::succession::Passed;
use crate::hand_over::{Census, Plan};
use crate::moves::Barrier;

const ADOPTIONS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Clients' maps may name it.
    Host,
    /// It has no slots in any map, and only leads new clients to the others.
    Endpoint,
    /// It is in no map, and serves for as long as the member's process lives.
    Member(MemberId),
    /// It runs on an application's machine, and has only this token's key. Members tell it of no other gateway, so its
    /// maps name only itself.
    Local(TokenId),
}

impl Role {
    fn token(self) -> Option<TokenId> {
        if let Role::Local(token) = self { Some(token) } else { None }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Access {
    pub cluster: ClusterId,
    pub peer_key: String,
}

/// Where a cluster's members were last known to listen, and who may log in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub addresses: BTreeMap<MemberId, SocketAddr>,
    /// Those on the gateway's own host.
    pub local: BTreeSet<MemberId>,
    /// The address that outlasts the hosts.
    #[serde(default)]
    pub endpoint: Option<SocketAddr>,
    #[serde(default)]
    pub users: Users,
    /// From the spec, for the coordinators, which place clients on the hosts that stay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_members: Option<u32>,
}

/// Where one cluster's clients come in.
pub struct Entrance {
    pub address: SocketAddr,
    /// For that address, or for each of [its block's ports](crate::block::ports_from). They must not block.
    pub listeners: Vec<TcpListener>,
    /// No request may start, from the first connection on.
    pub is_sealed: bool,
    /// No earlier process on this host can have run a request of the cluster.
    pub is_first: bool,
}

impl Entrance {
    /// For clients that come by [`Service::adopt`].
    pub fn adopting(address: SocketAddr) -> Self {
        Self { address, listeners: Vec::new(), is_sealed: false, is_first: false }
    }
}

/// Serves any number of clusters, within one set of [`Limits`], until the process ends.
pub struct Gateway {
    role: Role,
    threads: Arc<Threads>,
    dials: Arc<Dials>,
    spills: Arc<Spills>,
    handshakes: Arc<Handshakes>,
    last_service: ServiceId,
    /// How far the machine's clock is ahead of the cluster's, in seconds.
    clock_error: i64,
}

/// One cluster at one entrance. Dropping it closes the port and its connections.
pub struct Service {
    contacts: Arc<Contacts>,
    members: watch::Sender<Members>,
    tasks: AbortHandle,
    adoptions: Arc<Semaphore>,
}

type ServiceId = u64;

/// What an event loop is told of a service.
enum Event {
    Open(Arc<Contacts>, Entrance),
    Close,
    Client {
        socket: TcpStream,
        peer: SocketAddr,
        placement: Placement,
        /// It waited to be accepted during a freeze.
        has_stood_still: bool,
        /// An adopted one comes with its permit.
        _turn: Option<OwnedSemaphorePermit>,
    },
    /// A client's handshake has ended.
    Secured {
        key: usize,
        number: u64,
        session: io::Result<Box<ebb_tls::Session>>,
    },
    /// [`Contacts::outlook`] has changed.
    News,
    /// The process is about to end.
    Stop,
    /// Every connection is to obey the plan.
    Census(Plan, oneshot::Sender<Census>),
    Succession(succession::Step),
    /// For the connections of their callers.
    Barriers(Vec<Barrier>),
    Dialled(MemberId, Option<Connection>),
    Redialled(MemberId, Option<Connection>),
    /// The member is to be dialled anew, through another.
    Detour(MemberId),
    /// Every member that was asked has counted its keys, or is out of reach.
    Counted(Option<view::KeyCount>),
    /// It is to publish its figures.
    Measure(oneshot::Sender<(loops::LoopId, strain::Totals)>),
    Inquiry(Inquiry, oneshot::Sender<Findings>),
    Inspected {
        asker: inquiries::Asker,
        reply: bytes::Bytes,
        is_last: bool,
    },
    Spill {
        key: usize,
        number: u64,
        progress: spill::Progress,
    },
}

impl Gateway {
    /// The folder is for nameless files, which hold stopped clients' replies.
    pub fn start(role: Role, limits: Limits, folder: &Path, keyring: &Keyring) -> io::Result<Self> {
        let (threads, dials) = (Arc::new(Threads::start(limits)?), Arc::new(Dials::new(limits)));
        Ok(Self {
            role,
            threads,
            dials,
            spills: Arc::new(Spills::new(folder.into(), limits)),
            handshakes: Arc::new(Handshakes::new(keyring.clone(), limits.loops)),
            last_service: 0,
            clock_error: 0,
        })
    }

    /// For a machine whose clock nobody vouches for. Sessions are ranked by the time of day, and one that is far ahead
    /// would take live ones' deduplication records. Call it before [`Self::serve`].
    pub fn set_time_of_day(&mut self, since_1970: Duration) {
        self.clock_error = ebb_tls::now().wrapping_sub(since_1970.as_secs()).cast_signed();
    }

    /// Call it inside a Tokio runtime.
    pub fn serve(&mut self, access: Access, entrance: Entrance, members: Members) -> Service {
        self.last_service += 1;
        let members = watch::Sender::new(members);
        let contacts = Arc::new(Contacts::new(self, access, &entrance, members.subscribe()));
        let hand_overs = hand_over::start(&contacts, entrance.is_sealed);
        let Entrance { address, mut listeners, is_sealed, is_first } = entrance;
        contacts.post.moves(|moves, _| moves.tickets.is_first = is_first);
        // The listener's loop comes last, since it may at once pass connections to the others.
        for (place, id) in Vec::from_iter(contacts.loops.all().enumerate()).into_iter().rev() {
            let listeners = if place == 0 { std::mem::take(&mut listeners) } else { Vec::new() };
            let entrance = Entrance { address, listeners, is_sealed, is_first };
            contacts.loops.tell(id, Event::Open(contacts.clone(), entrance));
        }
        let tasks =
            tokio::spawn(futures::future::join(hand_overs, feed::run(contacts.clone()))).abort_handle();
        Service { contacts, members, tasks, adoptions: Arc::new(Semaphore::new(ADOPTIONS_AT_ONCE)) }
    }
}

/// Reads a service's figures, and seals it.
#[derive(Clone)]
pub struct Meter(Arc<Contacts>);

impl Meter {
    /// `None` once the service is closed. They come from the event loops, so a stuck one gives no answer.
    pub async fn read(&self) -> Option<GatewayMetrics> {
        self.0.loops.measure().await
    }

    pub async fn inquire(&self, inquiry: &Inquiry) -> Option<Findings> {
        inquiries::inquire(&self.0.loops, inquiry).await
    }

    pub fn users_version(&self) -> u64 {
        self.0.outlook.borrow().users.version
    }

    /// Refuses these old passwords, and takes again any that an earlier call named.
    pub fn end_passwords(
        &self,
        ended: impl FnOnce(&Users) -> std::collections::BTreeSet<ebb_protocol::users::Verifier>,
    ) {
        let users = self.0.members.borrow().users.clone();
        let (left, enforced) = (users.clone().without(&ended(&users)), self.0.outlook.borrow().users.clone());
        if left.rank() == enforced.rank() && left != enforced {
            self.0.revise(|outlook| outlook.users = left);
        }
    }

    /// Begins to hand every client over, after which no request starts here. Or takes clients again.
    pub fn set_sealing(&self, is_to_seal: bool) {
        self.0.asked.send_if_modified(|asked| {
            let is_news = std::mem::replace(&mut asked.is_to_seal, is_to_seal) != is_to_seal;
            asked.seals += u64::from(is_news);
            is_news
        });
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
        let differs =
            |outlook: &view::Outlook| outlook.endpoint != members.endpoint || outlook.users != members.users;
        if differs(&self.contacts.outlook.borrow()) {
            self.contacts.revise(|outlook| {
                outlook.endpoint = members.endpoint;
                outlook.users.advance_to(&members.users);
            });
        }
        self.members.send_if_modified(|known| std::mem::replace(known, members.clone()) != members);
    }

    /// Closes the port, and each connection once it has the replies to what has started.
    pub fn stop(&self) {
        self.contacts.loops.all().for_each(|id| self.contacts.loops.tell(id, Event::Stop));
    }

    /// Asking wakes the event loops, which is how they notice that a connection is overdue to be passed on.
    pub async fn is_empty(&self) -> bool {
        self.contacts.loops.measure().await.is_none_or(|metrics| metrics.connections == 0)
    }

    /// Hands over the clients whose map would now name another gateway.
    pub fn spread_clients(&self) {
        self.contacts.asked.send_modify(|asked| {
            asked.spreads += u64::from(!asked.is_to_seal);
            asked.rebalances += 1;
        });
        self.contacts.report_is_due.notify_one();
    }

    /// Takes a connection from this peer, of which nothing has been read. It waits while the event loop is behind.
    pub async fn adopt(&self, client: tokio::net::TcpStream, peer: SocketAddr) -> io::Result<()> {
        let turn = self.adoptions.clone().acquire_owned().await.expect("it is never closed");
        let (socket, placement) = (TcpStream::from_std(client.into_std()?), self.contacts.place());
        let in_loop = placement.in_loop;
        let client = Event::Client { socket, peer, placement, has_stood_still: false, _turn: Some(turn) };
        self.contacts.loops.tell(in_loop, client);
        Ok(())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.tasks.abort();
        self.contacts.asked.send_modify(|asked| asked.is_closed = true);
        self.contacts.loops.all().for_each(|id| self.contacts.loops.tell(id, Event::Close));
    }
}
