//! Stand-ins for an event loop, and for the forwarder and the shards behind it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use ebb_gateway::block::SidePort;
use ebb_gateway::connection::{Backend, Connection, KeptReplies, Pulse};
use ebb_gateway::forward::{PATIENCE, Patience, Submission, Tag};
use ebb_gateway::hand_over::{Census, Plan};
use ebb_gateway::moves::{Errands, Letter, Moves};
use ebb_gateway::ranking::{Candidate, Gateways, Homes, Ranking, Source};
use ebb_protocol::clients::{ClientTable, Clients, GROUPS, Place};
use ebb_protocol::format::Features;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::operation::Operation;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::users::Users;
use ebb_protocol::{ClusterId, MemberId, Time};
use ebb_resp::{Request, Server, Session, Topology};

use super::wire::End;
use super::{NEW, OLD, address};

/// Every write raises the counter of its slot.
pub type Store = BTreeMap<u16, u64>;

pub struct Gateway {
    number: usize,
    pub moves: Rc<RefCell<Moves>>,
    clients: Vec<(Source, Connection<End>, Forwarded)>,
    pub must_spread: bool,
    pulse: Pulse,
    accepted: u64,
    scratch: Vec<u8>,
}

struct Forwarded {
    requests: VecDeque<Submission<Request>>,
    patience: Patience,
    metrics: GatewayMetrics,
    kept_replies: KeptReplies,
    source: Source,
    moves: Rc<RefCell<Moves>>,
    gateway: usize,
    is_watching: bool,
}

fn ranking(mapped: usize) -> Ranking {
    let only = Candidate { member: MemberId(1), gateway: address(mapped), zone: None, is_leaving: false };
    Ranking { candidates: vec![only], ..Ranking::default() }
}

impl Gateway {
    pub fn new(number: usize, features: Features) -> Self {
        let moves = Rc::new(RefCell::new(Moves::new(address(number), true, 0, features)));
        let gateway = Self {
            number,
            moves,
            clients: Vec::new(),
            must_spread: false,
            pulse: Pulse::default(),
            accepted: 0,
            scratch: vec![0; 16 << 10],
        };
        gateway.hear_of(OLD, Time::ZERO);
        gateway
    }

    /// Every client now belongs at that gateway.
    pub fn hear_of(&self, mapped: usize, now: Time) {
        self.moves.borrow_mut().set_ranking(ranking(mapped), [OLD, NEW].map(address).into(), now);
    }

    /// The same among so many gateways. The earlier ones have left the maps, and the later ones are next.
    pub fn hear_of_one_among(&self, count: usize, mapped: usize, now: Time) {
        let candidate = |it| Candidate { is_leaving: it != mapped, ..ranking(it).candidates[0] };
        let ranking = Ranking { candidates: (mapped..count).map(candidate).collect(), endpoint: None };
        self.moves.borrow_mut().set_ranking(ranking, (0..count).map(address).collect(), now);
    }

    /// The same, because the coordinators have placed it there. Its hash still names the old one.
    pub fn hear_of_a_place(&self, mapped: usize, now: Time) {
        let member = |number| MemberId(number as u32);
        let candidate = |it| (member(it), Candidate { member: member(it), ..ranking(it).candidates[0] });
        let gateways = Gateways { hashed: ranking(OLD), by_member: [OLD, NEW].map(candidate).into() };
        let place = Place { gateway: Some(member(mapped)), ..Place::default() };
        let places = (0..GROUPS).map(|group| (Clients::Group(group), place)).collect();
        let homes = Homes { gateways, table: ClientTable { version: 1, places }.into() };
        self.moves.borrow_mut().set_ranking(homes, [OLD, NEW].map(address).into(), now);
    }

    pub fn run_errands(&mut self, now: Time) -> Vec<Letter> {
        let Errands { letters, barriers, must_spread } = self.moves.borrow_mut().step(now);
        self.must_spread |= must_spread;
        for barrier in &barriers {
            for (source, connection, _) in &mut self.clients {
                connection.put_behind(barrier, *source);
            }
        }
        letters
    }

    pub fn accept(&mut self, source: Source, side_port: Option<SidePort>, socket: End, now: Time) {
        let (requests, metrics, kept_replies) = Default::default();
        let (patience, gateway) = (Patience::of(PATIENCE), self.number);
        let forwarded = Forwarded {
            requests,
            patience,
            metrics,
            kept_replies,
            source,
            moves: self.moves.clone(),
            gateway,
            is_watching: false,
        };
        self.accepted += 1;
        let mut connection = Connection::new(socket, self.accepted, now);
        connection.side_port = side_port;
        self.clients.push((source, connection, forwarded));
    }

    #[cfg(test)]
    pub fn has_clients(&self) -> bool {
        !self.clients.is_empty()
    }

    /// As `CLIENT KILL` does.
    #[cfg(test)]
    pub fn kill_clients(&mut self, now: Time) {
        let killed = ebb_gateway::connection::Dismissal {
            refusal: "UNCERTAIN not run",
            farewell: None,
            may_return: true,
        };
        self.clients.iter_mut().for_each(|(_, connection, _)| connection.dismiss(killed, now));
    }

    /// Its connections go on as a new process would have them.
    #[cfg(test)]
    pub fn upgrade(&mut self, now: Time) {
        for (source, mut connection, forwarded) in std::mem::take(&mut self.clients) {
            connection.prepare_to_move(true);
            let (side_port, (socket, snapshot)) = (connection.side_port, connection.into_parts(now));
            let mut connection = Connection::new(socket, 1, now);
            (connection.side_port, connection.is_admitted) = (side_port, true);
            connection.restore(snapshot, now);
            connection.note_transit(Time::ZERO, Time::ZERO, now);
            connection.note_replica_reader(source, &mut self.moves.borrow_mut());
            self.clients.push((source, connection, forwarded));
        }
    }

    /// Returns whether a write ran.
    pub fn step(&mut self, store: &mut Store, is_stalled: bool, now: Time) -> bool {
        let mut has_written = false;
        if self.pulse.beat(now) {
            self.clients.iter_mut().for_each(|(_, connection, _)| connection.note_freeze());
        }
        let mut is_open = |connection: &mut Connection<End>, forwarded: &mut Forwarded| {
            connection.is_readable |= connection.socket.has_bytes();
            if connection.socket.has_ended() {
                connection.note_hang_up(false, now);
            }
            if connection.has_given_up(now) {
                return false;
            }
            while let Some(request) = forwarded
                .requests
                .pop_front_if(|it| !is_stalled || now >= it.since + forwarded.patience.usual)
            {
                let is_watch = request.operation.is_watch();
                if std::mem::replace(&mut forwarded.is_watching, is_watch) || is_watch {
                    let state_or_abort = if is_watch { "$9\r\n000000000\r\n" } else { "_\r\n" };
                    connection.replies.fill(request.tag, state_or_abort.into());
                    continue;
                }
                let count = store.entry(request.operation.slot()).or_default();
                *count += u64::from(!is_stalled);
                has_written |= !is_stalled;
                if is_stalled {
                    connection.note_given_up();
                }
                let reply =
                    if is_stalled { "-UNCERTAIN stalled\r\n".into() } else { format!(":{count}\r\n") };
                connection.replies.fill(request.tag, reply.into());
            }
            connection.review_waits(true, now);
            if connection.has_bytes_to_read() {
                connection.read(&mut self.scratch, true, now).expect("a wire doesn't fail");
            }
            while connection.has_requests_to_start() {
                connection.start_requests(forwarded, &mut Vec::new(), 256, now);
                connection.is_admitted |= connection.awaits_admission();
            }
            connection.review_waits(true, now);
            connection.write(now).expect("a wire doesn't fail");
            !connection.is_finished()
        };
        self.clients.retain_mut(|(source, connection, forwarded)| {
            let is_open = is_open(connection, forwarded);
            if !is_open && let Some((caller, writes)) = connection.take_missed_writes(*source, |_| false, now)
            {
                self.moves.borrow_mut().missed_replies.add(caller, writes, Default::default(), now);
            }
            is_open
        });
        has_written
    }

    pub fn census(&mut self, plan: &Plan, now: Time) -> Census {
        self.census_for(NEW, plan, now)
    }

    /// `mapped` is the gateway that its map now names.
    pub fn census_for(&mut self, mapped: usize, plan: &Plan, now: Time) -> Census {
        let mut census = Census::default();
        self.clients.retain_mut(|(source, connection, _)| {
            census.count(plan, *source, connection, || ranking(mapped).choose(*source), now);
            !connection.has_departed(now)
        });
        census
    }
}

impl Backend for Forwarded {
    type Viewer = ();

    fn viewer(&self, _: &Session) {}

    fn front(&self, (): ()) -> impl Server {
        Front(self.gateway)
    }

    fn is_elsewhere(&self, _: u16) -> bool {
        false
    }

    fn has_side_ports(&self, _: std::net::SocketAddr) -> bool {
        true
    }

    fn source(&self) -> Source {
        self.source
    }

    fn moves<T>(&mut self, act: impl FnOnce(&mut Moves, Time) -> T) -> T {
        act(&mut self.moves.borrow_mut(), crate::trace::now())
    }

    fn kept_replies(&self) -> &KeptReplies {
        &self.kept_replies
    }

    fn metrics(&mut self) -> &mut GatewayMetrics {
        &mut self.metrics
    }

    fn count_keys(&mut self, _: Tag) {
        unreachable!("no client counts keys");
    }

    fn inspect(&mut self, _: Tag, _: ebb_resp::Inspection) {
        unreachable!("no client asks about the others");
    }

    fn set_patience(&mut self, patience: Patience) {
        self.patience = patience;
    }

    fn submit(&mut self, burst: &mut Vec<Submission<Request>>, _: Time) {
        self.requests.extend(burst.drain(..));
    }
}

struct Front(usize);

impl Server for Front {
    fn users(&self) -> &Users {
        static USERS: std::sync::LazyLock<Users> = std::sync::LazyLock::new(|| Users::only_default("secret"));
        &USERS
    }

    fn topology(&self) -> Topology {
        let myself = address(self.0);
        Topology {
            cluster: ClusterId(1),
            version: 1,
            myself,
            ranges: vec![ebb_resp::SlotRange::all(myself, Vec::new())],
        }
    }

    fn sharding(&self) -> Sharding {
        Sharding::default()
    }
}
