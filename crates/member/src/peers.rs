//! Connections to other members, made when first needed. Replication resends what a broken one loses.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use ebb_net::leader::SUSPICION;
use ebb_net::{Channel, FrameReader, Handshake, LinkSocket, NetError, Socket, UNACKNOWLEDGED, frame};
use ebb_protocol::map::Peer;
use ebb_protocol::{BootId, MemberId};
use ebb_replication::{Message, Routing};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tracing::debug;

use crate::member::Member;
use crate::round_trips::RoundTrips;

const REDIAL_DELAY: Duration = Duration::from_millis(50);
/// More than this is queued only for a peer that is cut off, and then it is dropped.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const KEPT_BUFFER_BYTES: usize = 64 << 10;
const KEPT_MESSAGES: usize = 256;
/// About how much is encoded for one write.
const WRITE_BYTES: usize = 256 << 10;
/// A larger message is encoded in parts of this size, so that no link holds a copy of all of it.
const PART_BYTES: usize = 2 << 20;

#[derive(Default)]
struct Link {
    /// The process at the other end, or the one being dialled.
    boot: Cell<Option<BootId>>,
    /// Encoded only when their turn comes. Until then they share their entries with the log.
    queued: RefCell<VecDeque<Message>>,
    queued_bytes: Cell<usize>,
    has_queued: Notify,
    close: Notify,
    /// One that the peer made meanwhile. It takes over, since the peer may be unable to take connections.
    standby: RefCell<Weak<Link>>,
}

impl Link {
    /// Returns a message that is to follow in parts.
    fn encode_some(&self, buffer: &mut Vec<u8>, most_bytes: usize) -> Option<Message> {
        let (mut queued, mut large) = (self.queued.borrow_mut(), None);
        while let Some(message) = queued.pop_front_if(|_| buffer.len() < most_bytes) {
            self.queued_bytes.update(|bytes| bytes - message.bytes());
            if message.bytes() > PART_BYTES {
                large = Some(message);
                break;
            }
            buffer.reserve(message.bytes());
            frame::encode(&message, buffer).expect("requests are limited to far less than a frame");
        }
        if queued.is_empty() {
            queued.shrink_to(KEPT_MESSAGES);
        } else {
            self.has_queued.notify_one();
        }
        large
    }
}

#[derive(Default)]
pub struct Peers {
    /// The link that each peer is sent to on.
    links: RefCell<BTreeMap<MemberId, Rc<Link>>>,
    pub round_trips: RoundTrips,
}

impl Peers {
    pub fn linked(&self) -> Vec<MemberId> {
        self.links.borrow().keys().copied().collect()
    }

    pub fn send(&self, member: &Rc<Member>, to: MemberId, message: Message) {
        let mut links = self.links.borrow_mut();
        let link = match links.get(&to) {
            Some(link) => link,
            None => {
                let node = member.node.borrow();
                let Some(&Peer { address: Some(address), boot, .. }) = node.routing().peer(to) else {
                    return;
                };
                let link = Rc::new(Link { boot: Cell::new(boot), ..Link::default() });
                spawn_local(dial(member.clone(), to, address, link.clone()));
                links.entry(to).or_insert(link)
            }
        };
        let mut queued = link.queued.borrow_mut();
        if queued.is_empty() {
            link.has_queued.notify_one();
        }
        if link.queued_bytes.get() < MAX_QUEUED_BYTES {
            link.queued_bytes.update(|bytes| bytes + message.bytes());
            queued.push_back(message);
        }
    }

    /// Drops the link to a process that the map has replaced: its machine may never say goodbye.
    pub fn notice(&self, peer: &Peer) {
        let mut links = self.links.borrow_mut();
        if links
            .get(&peer.id)
            .is_some_and(|link| peer.up && peer.boot.is_some() && link.boot.get() != peer.boot)
            && let Some(link) = links.remove(&peer.id)
        {
            link.close.notify_one();
        }
    }

    /// A process whose place was taken over goes on dialling for a lease, and must not get its successor's messages.
    pub fn notice_all(&self, routing: &Routing) {
        let linked = Vec::from_iter(self.links.borrow().keys().filter_map(|id| routing.peer(*id)));
        linked.into_iter().for_each(|peer| self.notice(peer));
    }

    fn remove(&self, peer: MemberId, link: &Rc<Link>) {
        let mut links = self.links.borrow_mut();
        if links.get(&peer).is_some_and(|current| Rc::ptr_eq(current, link)) {
            match link.standby.take().upgrade().filter(|standby| standby.boot == link.boot) {
                Some(standby) => links.insert(peer, standby),
                None => links.remove(&peer),
            };
        }
    }
}

async fn dial(member: Rc<Member>, to: MemberId, address: SocketAddr, link: Rc<Link>) {
    let mut dialled = member.endpoint.dial_link(to, address, Channel::Shard).await;
    if dialled.is_err()
        && !member.control.has_heard_within(SUSPICION)
        && let Some(listed) = member.control.listed_address(to).filter(|listed| *listed != address)
    {
        dialled = member.endpoint.dial_link(to, listed, Channel::Shard).await;
    }
    match dialled {
        Ok((peer, socket)) => converse(&member, peer, socket, &link).await,
        Err(error) => {
            debug!("cannot reach member {to} at {address}: {error}");
            tokio::time::sleep(REDIAL_DELAY).await;
            if member.node.borrow().routing().peer(to).is_some_and(|peer| peer.address != Some(address)) {
                // Some were sent since it moved, and would otherwise wait for their resends.
                member.peers.remove(to, &link);
                link.queued.take().into_iter().for_each(|message| member.peers.send(&member, to, message));
            }
        }
    }
    member.peers.remove(to, &link);
}

/// Takes a connection that a peer made.
pub async fn serve(member: Rc<Member>, peer: Handshake, socket: Socket) {
    let link = Rc::new(Link::default());
    let id = peer.member;
    {
        // When both dial at once, both settle on the lower id's, so that TCP's acknowledgements ride on replies.
        let mut links = member.peers.links.borrow_mut();
        let named = member.node.borrow().routing().peer(id).filter(|it| it.up).and_then(|it| it.boot);
        let keeps_own = |own: &Rc<Link>| match own.boot.get() {
            Some(boot) if boot == peer.boot => member.launch.member < id,
            boot => boot.is_some() && boot == named,
        };
        if let Some(own) = links.get(&id).filter(|own| keeps_own(own)) {
            own.standby.replace(Rc::downgrade(&link));
        } else {
            links.insert(id, link.clone());
        }
    }
    converse(&member, peer, socket, &link).await;
    member.peers.remove(id, &link);
}

async fn converse(member: &Member, peer: Handshake, socket: Socket, link: &Link) {
    link.boot.set(Some(peer.boot));
    let Ok(socket) = LinkSocket::new(socket) else { return };
    let Err(error) = tokio::select! {
        biased;
        ended = write_messages(member, peer.member, &socket, link) => ended,
        ended = read_messages(member, &peer, &socket) => ended,
        () = link.close.notified() => Err(NetError::Closed),
    };
    debug!("the connection with member {} ended: {error}", peer.member);
}

type Ended = Result<std::convert::Infallible, NetError>;

async fn read_messages(member: &Member, peer: &Handshake, socket: &LinkSocket) -> Ended {
    let mut frames = FrameReader::new(socket);
    loop {
        let first = frames.next().await?;
        let mut node = member.feed();
        let mut receive = |message: Message| match message.timing_echo() {
            Some(sent) => member.peers.round_trips.note_echo(peer.member, sent, member.now()),
            None => node.receive(peer.member, peer.boot, message),
        };
        receive(first);
        while let Some(message) = frames.buffered()? {
            receive(message);
        }
    }
}

async fn write_messages(member: &Member, to: MemberId, socket: &LinkSocket, link: &Link) -> Ended {
    let gate = member.endpoint.gate(to);
    let mut sending = Vec::new();
    loop {
        link.has_queued.notified().await;
        gate.opened().await;
        let delay = gate.delay();
        // An acted delay is to slow each message, and not to narrow the link.
        let large = link.encode_some(&mut sending, if delay.is_zero() { WRITE_BYTES } else { usize::MAX });
        gate.hold_back(delay).await;
        socket.send(&sending, UNACKNOWLEDGED).await?;
        if let Some(message) = large {
            for start in (0..).step_by(PART_BYTES) {
                sending.clear();
                let is_last = frame::encode_part(&message, start..start + PART_BYTES, &mut sending)?;
                socket.send(&sending, UNACKNOWLEDGED).await?;
                if is_last {
                    break;
                }
            }
        }
        sending.clear();
        sending.shrink_to(KEPT_BUFFER_BYTES);
    }
}
