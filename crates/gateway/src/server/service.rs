//! One cluster's part of an event loop: its map, its forwarder and its counts.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::operation::{Outcome, Session};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::users::Users;
use ebb_protocol::{MemberId, Time};
use ebb_resp::{Protocol, Readiness, Request, Scripts, Server, Topology};
use mio::net::{TcpListener, TcpStream};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

use super::admission::Lobby;
use super::carried::Carried;
use super::contacts::Contacts;
use super::loops::LoopId;
use super::slot_map::{SlotMap, Viewer};
use super::view::{KeyCount, Outlook};
use super::{Entrance, Role, counting};
use crate::block::SidePort;
use crate::forward::{ClientId, Forwarder, Reply, Submission, Tag, Unread};
use crate::hand_over::Plan;
use crate::ranking::Source;
use crate::traffic::Recorder;

const NOT_COUNTED: &[u8] =
    b"-UNCERTAIN not run: some shard has no primary that answers; see `ebb status`\r\n";

const OVERLOADED: &str = "UNCERTAIN not run, though later requests may have: the cluster is overloaded";

pub struct Service {
    pub contacts: Arc<Contacts>,
    pub listeners: Vec<TcpListener>,
    pub lobby: Lobby<(TcpStream, SocketAddr)>,
    pub map: SlotMap,
    pub forwarder: Forwarder<Carried>,
    /// The keys of its links in the event loop.
    pub links: FxHashMap<MemberId, usize>,
    /// Members that are being dialled for a link to replace the one that they have.
    pub redialling: BTreeSet<MemberId>,
    pub metrics: GatewayMetrics,
    pub recorder: Recorder,
    /// When the forwarder is next to be flushed.
    pub due: Option<Time>,
    /// For the connections that come before the next census.
    pub plan: Plan,
    pub users: Users,
    pub is_stopping: bool,
    pub is_cut_off: bool,
    pub in_loop: LoopId,
    outlook: watch::Receiver<Outlook>,
    /// Each `DBSIZE` waits for a count that began after it came, and one runs at a time.
    counting: Option<Vec<CountRequest>>,
    uncounted: Vec<CountRequest>,
}

struct CountRequest {
    client: ClientId,
    tag: Tag,
    side_port: Option<SidePort>,
    came: Instant,
}

impl Service {
    pub fn new(contacts: Arc<Contacts>, entrance: Entrance, in_loop: LoopId) -> Self {
        let mut outlook = contacts.outlook.subscribe();
        outlook.mark_changed();
        let users = outlook.borrow().users.clone();
        let generation = ebb_tls::now().saturating_sub_signed(contacts.clock_error);
        Self {
            map: SlotMap::new(contacts.access.cluster, contacts.role, entrance.address),
            forwarder: Forwarder::new(Session { generation, id: rand::random() }),
            contacts,
            listeners: entrance.listeners.into_iter().map(TcpListener::from_std).collect(),
            lobby: Lobby::new(),
            links: FxHashMap::default(),
            redialling: BTreeSet::new(),
            metrics: GatewayMetrics::default(),
            recorder: Recorder::default(),
            due: None,
            plan: if entrance.is_sealed { Plan::sealed(entrance.address) } else { Plan::default() },
            users,
            is_stopping: false,
            is_cut_off: false,
            in_loop,
            outlook,
            counting: None,
            uncounted: Vec::new(),
        }
    }

    pub fn accept(&self, place: usize) -> io::Result<(TcpStream, SocketAddr)> {
        self.listeners.get(place).map_or(Err(ErrorKind::WouldBlock.into()), TcpListener::accept)
    }

    pub fn close_listeners(&mut self, registry: &mio::Registry) {
        // A socket that another process has too stays in the poll when it is closed.
        self.listeners.drain(..).for_each(|mut listener| _ = registry.deregister(&mut listener));
    }

    /// The forwarder, for a call whose results are to be flushed.
    pub fn feed(&mut self, now: Time) -> &mut Forwarder<Carried> {
        self.due = Some(now);
        self.forwarder.set_time(now);
        &mut self.forwarder
    }

    pub fn submit(&mut self, client: ClientId, burst: &mut Vec<Submission<Request>>, now: Time) {
        self.metrics.requests += burst.len() as u64;
        self.feed(now).submit(client, burst);
    }

    /// Tells the forwarder that a client has read replies, which may make room for more.
    pub fn note_unread(&mut self, client: ClientId, unread: Unread, now: Time) {
        self.forwarder.set_time(now);
        if self.forwarder.note_unread(client, unread) {
            self.due = Some(now);
        }
    }

    pub fn give_up_parked(&mut self, client: ClientId, now: Time) {
        self.forwarder.set_time(now);
        if self.forwarder.give_up_parked(client) {
            self.due = Some(now);
        }
    }

    /// Returns whether there was any news.
    pub fn catch_up(&mut self, now: Time) -> bool {
        let outlook = self.outlook.borrow_and_update();
        if !outlook.has_changed() {
            return false;
        }
        self.is_cut_off = outlook.is_cut_off;
        self.users = outlook.users.clone();
        let returned = outlook.view.members.iter().filter(|it| self.map.has_returned(it));
        let returned = Vec::from_iter(returned.map(|it| it.id));
        let has_new_primary = self.map.update(&outlook);
        drop(outlook);
        returned.into_iter().for_each(|member| self.feed(now).member_returned(member));
        if has_new_primary {
            self.feed(now).routes_changed();
        }
        true
    }

    pub fn publish_metrics(&self) {
        self.contacts.loops.publish(self.in_loop, self.metrics);
    }

    /// For one that is leaving: the cluster serves, and has no other.
    pub fn is_the_last_gateway(&self) -> bool {
        self.map.is_ready() && !self.is_cut_off && self.map.gateways().is_empty()
    }

    pub fn forget(&mut self, client: ClientId, now: Time) {
        self.feed(now).close(client);
        for counts in self.counting.iter_mut().chain([&mut self.uncounted]) {
            counts.retain(|count| count.client != client);
        }
    }

    pub fn count_keys(&mut self, client: ClientId, tag: Tag, side_port: Option<SidePort>) {
        self.uncounted.push(CountRequest { client, tag, side_port, came: Instant::now() });
        self.start_count();
    }

    fn start_count(&mut self) {
        if self.counting.is_none() && !self.uncounted.is_empty() {
            counting::start(&self.contacts, Some((self.in_loop, self.uncounted[0].came)));
            self.counting = Some(std::mem::take(&mut self.uncounted));
        }
    }

    /// The replies that waited for the count.
    pub fn finish_count(&mut self, count: Option<KeyCount>) -> Vec<(ClientId, Tag, Bytes)> {
        let all = count.map(|count| count.keys);
        let reply = |CountRequest { client, tag, side_port, .. }| {
            let Some(all) = all else { return (client, tag, Bytes::from_static(NOT_COUNTED)) };
            (client, tag, format!(":{}\r\n", side_port.map_or(all, |side| side.share_of(all))).into())
        };
        let replies = self.counting.take().into_iter().flatten().map(reply).collect();
        self.start_count();
        replies
    }

    pub fn front(&self, viewer: Viewer) -> impl Server {
        Front { service: self, viewer }
    }
}

/// A service as one connection sees it.
struct Front<'a> {
    service: &'a Service,
    viewer: Viewer,
}

impl Server for Front<'_> {
    fn users(&self) -> &Users {
        &self.service.users
    }

    fn gateways_password(&self) -> Option<&str> {
        Some(&self.service.contacts.post.password)
    }

    fn scripts(&self) -> &Scripts {
        &self.service.contacts.scripts
    }

    fn share_scripts(&self) {
        self.service.contacts.script_was_loaded.notify_one();
    }

    fn topology(&self) -> Topology {
        let (Service { contacts, map, .. }, viewer) = (self.service, self.viewer);
        if let Some(gateway) = map.gateway_for(viewer.source) {
            contacts.sightings.note_named(gateway);
            if viewer.is_a_cluster_library && gateway != contacts.address {
                contacts.unplaced.note_sent_on(viewer.source);
            }
        }
        if viewer.shares_replicas && contacts.post.moves(|moves, _| moves.has_a_replica_reader(viewer.source))
        {
            return map.topology(viewer.without_standby(), &[]);
        }
        // ioredis asks the endpoint only as it starts, and keeps a node for good if it has no connection there to lose.
        if viewer.stops_over && contacts.role == Role::Endpoint || !viewer.may_know_spare_nodes() {
            return map.topology(viewer, &[]);
        }
        let (spares, successors) = contacts.post.moves(|moves, now| {
            let spares = moves.spares(viewer.source, viewer.stops_over, viewer.is_at_the_unlisted_port, now);
            (spares, moves.stopover_gateways(viewer.source, now))
        });
        let mut topology = map.topology(viewer, &spares);
        if viewer.stops_over {
            map.add_stopovers(&mut topology, successors);
        }
        topology
    }

    fn scanned_slots(&self) -> Option<RangeInclusive<u16>> {
        self.viewer.side_port.filter(|side| *side != SidePort::UNLISTED).map(SidePort::slots)
    }

    fn take_letter(&self, text: &[u8], signature: &[u8]) -> bool {
        self.service.contacts.post.receive(text, signature)
    }

    fn sharding(&self) -> Sharding {
        self.service.map.sharding()
    }

    fn gateways(&self) -> Vec<SocketAddr> {
        (&self.service.map.gateways() | &self.service.contacts.sightings.slow()).into_iter().collect()
    }

    fn readiness(&self) -> Readiness {
        match (self.service.map.is_leaving(), self.service.is_cut_off) {
            (true, _) if self.service.contacts.asked.borrow().is_only_slow() => Readiness::Slow,
            (true, _) => Readiness::Leaving,
            (false, true) => Readiness::CutOff,
            (false, false) => Readiness::Ready,
        }
    }

    fn statistics(&self) -> Vec<(&'static str, String)> {
        self.service.publish_metrics();
        let contacts = &self.service.contacts;
        let count = contacts.key_count.borrow().map(|(count, _)| count);
        contacts.statistics.sections(contacts.loops.metrics(), count)
    }

    fn refresh_statistics(&self) {
        if self.service.contacts.statistics.take_turn_to_count() {
            counting::start(&self.service.contacts, None);
        }
    }
}

/// Puts the forwarder's reply in a client's terms, and counts it.
pub fn encode(reply: Reply, source: Source, map: &SlotMap, metrics: &mut GatewayMetrics) -> Bytes {
    let (outcome, count) = match reply {
        Reply::Done(reply) => return reply,
        Reply::Moved { slot } => (Outcome::Moved { slot, to: map.redirect_for(source) }, &mut metrics.moved),
        Reply::NoRoom => (Outcome::NoRoom, &mut metrics.no_room),
        Reply::Uncertain => (Outcome::Uncertain, &mut metrics.uncertain),
        Reply::ClusterDown(reason) => (error(format!("CLUSTERDOWN {reason}")), &mut metrics.cluster_down),
        Reply::Overloaded => {
            (Outcome::Done(ebb_resp::Reply::Error(OVERLOADED.into())), &mut metrics.overloaded)
        }
        Reply::Dropped(reason) => {
            let text = format!("UNCERTAIN not run, though later requests may have: {reason}");
            (error(text), &mut metrics.cluster_down)
        }
    };
    *count += 1;
    let mut encoded = BytesMut::new();
    // An error is the same in both versions of the protocol.
    ebb_resp::encode(&outcome, Protocol::Resp2, &mut encoded);
    encoded.freeze()
}

fn error(text: String) -> Outcome<ebb_resp::Reply> {
    Outcome::Done(ebb_resp::Reply::Error(text.into()))
}
