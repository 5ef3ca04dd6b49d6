//! Busy ioredis clients whose next gateway hands them on while their first is still handing them over.
//!
//! Each client loads its maps from the gateways that it knows, and closes its connections to the nodes that a map lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use ebb_gateway::block::SidePort;
use ebb_gateway::connection::Socket;
use ebb_gateway::hand_over::{HandOver, Plan, Purpose};
use ebb_gateway::moves::Letter;
use ebb_protocol::Time;
use ebb_protocol::slots::slot_of;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::gateway::{Gateway, Store};
use super::line::Line;
use super::single_move::SOURCE;
use super::wire::Path;
use super::{Random, address};
use crate::environment::millis;
use crate::verdict::{self, require};
use crate::{Broken, Summary};

const GATEWAYS: usize = 3;

/// A gateway, and whether the port is its unlisted one.
type Node = (usize, bool);

fn node_at(port: SocketAddr) -> Node {
    let main = (0..GATEWAYS).find(|it| address(*it) == port).map(|it| (it, false));
    let unlisted = (0..GATEWAYS).find(|it| SidePort::UNLISTED.at(address(*it)) == port).map(|it| (it, true));
    main.or(unlisted).expect("it is a gateway's")
}

/// What a gateway's service keeps beside its connections.
struct Service {
    /// The gateway that its map names.
    mapped: usize,
    /// Its hand-over, with when that is asked for.
    request: Option<(Purpose, Time)>,
    hand_over: Option<(Purpose, HandOver)>,
    plan: Plan,
    pause: Range<Time>,
}

struct Client {
    key: String,
    path: Path,
    /// Calls queue for a new connection, so later ones to a main port can leave first.
    gap_at_a_stopover: Time,
    primary: Node,
    /// Says of each whether it is taken for a replica.
    nodes: BTreeMap<Node, bool>,
    lines: BTreeMap<Node, Line>,
    /// Those that it has ended, with when it stops reading them.
    dropped: Vec<(Line, Time)>,
    /// The node that it is asking for a map, and when that gets the question.
    asking: Option<(Node, Time)>,
    /// The primary and the other nodes of an answer, and when that arrives.
    answer: Option<(Node, BTreeSet<Node>, Time)>,
    /// How often it loads a map unasked, in milliseconds.
    reloads_every: Option<u128>,
    next_at: Time,
    last_place: u64,
    /// Of each call that ran, its place and its reply.
    counts: Vec<(u64, u64)>,
}

impl Client {
    fn new(number: usize, random: &mut Random) -> Self {
        Self {
            key: format!("counter:{number}"),
            path: Path { delay: millis(random.random_range(1..10)), segment_bytes: 1448, gap: Time::ZERO },
            gap_at_a_stopover: millis(random.random_range(0..20)),
            primary: (0, false),
            nodes: [((0, false), false)].into(),
            lines: BTreeMap::new(),
            dropped: Vec::new(),
            asking: None,
            answer: None,
            reloads_every: random.random_bool(0.3).then(|| random.random_range(100..1000)),
            next_at: Time::ZERO,
            last_place: 0,
            counts: Vec::new(),
        }
    }

    fn send(&mut self, node: Node, words: &[&str], place: Option<u64>, gateways: &mut [Gateway], now: Time) {
        let (side_port, who) = (node.1.then_some(SidePort::UNLISTED), (SOURCE, "ioredis", false));
        let path = Path { gap: if node.1 { self.gap_at_a_stopover } else { Time::ZERO }, ..self.path };
        let open = || Line::open_at(&mut gateways[node.0], side_port, who, path, now);
        self.lines.entry(node).or_insert_with(open).send(&[(words, place)], now);
    }

    fn call(&mut self, node: Node, place: u64, gateways: &mut [Gateway], now: Time) {
        self.send(node, &["INCR", &self.key.clone()], Some(place), gateways, now);
    }

    fn set_role(&mut self, node: Node, is_a_replica: bool, gateways: &mut [Gateway], now: Time) {
        if self.nodes.insert(node, is_a_replica) == Some(!is_a_replica) {
            self.send(node, &[if is_a_replica { "READONLY" } else { "READWRITE" }], None, gateways, now);
        }
    }

    fn receive(&mut self, gateways: &mut [Gateway], random: &mut Random, now: Time) {
        let (mut redirects, mut lost) = (Vec::new(), Vec::new());
        for line in self.lines.values_mut().chain(self.dropped.iter_mut().map(|(line, _)| line)) {
            while let Some(reply) = line.next_reply() {
                let Some(Some(place)) = line.awaited.pop_front() else { continue };
                match reply.split_whitespace().collect::<Vec<_>>()[..] {
                    [count] => self.counts.push((place, count[1..].parse().expect("it is a number"))),
                    ["-MOVED", slot, to] => {
                        redirects.push((place, slot != "0", node_at(to.parse().expect("it is an address"))))
                    }
                    _ => require!(Invariant, reply.starts_with("-UNCERTAIN not run"), "a call got {reply}"),
                }
            }
        }
        for (node, line) in self.lines.extract_if(.., |_, line| line.socket.has_ended()) {
            self.nodes.remove(&node);
            lost.extend(line.awaited);
        }
        let closed = self.dropped.extract_if(.., |(line, until)| line.socket.has_ended() || now >= *until);
        lost.extend(closed.flat_map(|(line, _)| line.awaited));
        let is_due = self.reloads_every.is_some_and(|it| now.as_millis().is_multiple_of(it));
        let needs_a_map = is_due || !redirects.is_empty() || !self.nodes.contains_key(&self.primary);
        for (place, moves_its_slot, node) in redirects {
            self.primary = if moves_its_slot { node } else { self.primary };
            self.set_role(node, false, gateways, now);
            self.call(node, place, gateways, now);
        }
        lost.into_iter().flatten().for_each(|place| self.call(self.primary, place, gateways, now));
        if needs_a_map && self.asking.is_none() && self.answer.is_none() {
            let node = self.nodes.keys().copied().choose(random).unwrap_or((GATEWAYS - 1, false));
            self.asking = Some((node, now + millis(random.random_range(3..60))));
        }
    }

    fn load_a_map(&mut self, gateways: &mut [Gateway], services: &[Service], random: &mut Random, now: Time) {
        if let Some(((asked, is_unlisted), at)) = self.asking.filter(|(_, at)| now >= *at) {
            if !services[asked].pause.contains(&now) {
                let (moves, mapped) = (gateways[asked].moves.borrow(), services[asked].mapped);
                let spares = moves.spares(SOURCE, true, is_unlisted, now).into_iter().map(node_at);
                let stops = moves.stopover_gateways(SOURCE, now).into_iter().map(|it| (node_at(it).0, true));
                let mut others = BTreeSet::from_iter(spares.chain(stops).filter(|it| *it != (mapped, false)));
                others.extend((!others.is_empty()).then_some((mapped, true)));
                (self.asking, self.answer) = (None, Some(((mapped, false), others, now + self.path.delay)));
            } else if now >= at + millis(1000) {
                self.asking = self.nodes.keys().choose(random).map(|node| (*node, now));
            }
        }
        let Some((primary, others, _)) = self.answer.take_if(|(.., at)| now >= *at) else { return };
        self.nodes.retain(|node, _| *node == primary || others.contains(node));
        for (_, mut line) in self.lines.extract_if(.., |node, _| !self.nodes.contains_key(node)) {
            line.socket.end_stream().expect("a wire doesn't fail");
            self.dropped.push((line, now + millis(2000)));
        }
        self.primary = primary;
        self.set_role(primary, false, gateways, now);
        others.into_iter().for_each(|node| self.set_role(node, true, gateways, now));
    }

    fn check(mut self, store: &Store) -> u64 {
        self.counts.sort_unstable();
        let ran = store[&slot_of(self.key.as_bytes())];
        let swapped = self.counts.windows(2).find(|pair| pair[0].1 > pair[1].1);
        require!(
            Linearizable,
            self.counts.len() as u64 == ran,
            "{} writes counted {ran} times",
            self.counts.len()
        );
        require!(Linearizable, swapped.is_none(), "writes lost their order at {swapped:?}");
        let has_gone_on = self.counts.last().is_some_and(|(place, _)| *place == self.last_place);
        require!(Convergence, has_gone_on, "a client's last call didn't run");
        ran
    }
}

impl Service {
    /// Returns whether its hand-over has just begun.
    fn step(&mut self, number: usize, gateway: &mut Gateway, post: &mut Vec<Letter>, now: Time) -> bool {
        let moves = gateway.moves.clone();
        let begun = self.request.take_if(|(_, at)| now >= *at);
        if let Some((purpose, _)) = begun {
            moves.borrow_mut().set_handing_over(true, now);
            self.hand_over = Some((purpose, HandOver::new(purpose, 1, address(number), now)));
        }
        if self
            .hand_over
            .take_if(|(purpose, work)| *purpose == Purpose::Spread && work.may_end(now))
            .is_some()
        {
            moves.borrow_mut().set_handing_over(false, now);
        }
        // An event loop gives a connection its order as it accepts it, so this census is taken at each step.
        self.plan = self.hand_over.as_ref().map(|(_, work)| work.plan()).unwrap_or_default();
        let census = gateway.census_for(self.mapped, &self.plan, now);
        if let Some((_, work)) = self.hand_over.as_mut().filter(|_| now.as_millis().is_multiple_of(10)) {
            work.note_acknowledgements(&mut moves.borrow_mut());
            let letters = Vec::from_iter(work.advance(census, now).into_iter().map(|it| it.letter));
            let mut moves = moves.borrow_mut();
            post.extend(moves.copies(&letters));
            post.extend(moves.prepare(letters, now));
        }
        begun.is_some()
    }

    fn is_sealed(&self) -> bool {
        self.hand_over.as_ref().is_some_and(|(purpose, work)| *purpose == Purpose::Seal && work.is_complete())
    }
}

pub fn run(seed: u64) -> Result<Summary, Broken> {
    verdict::catch(|| play(seed))
}

fn play(seed: u64) -> Summary {
    let random = &mut Random::seed_from_u64(seed);
    crate::trace::enter(Time::ZERO, None);
    let mut gateways = Vec::from_iter((0..GATEWAYS).map(|it| Gateway::new(it, Default::default())));
    let mut clients = Vec::from_iter((0..random.random_range(1..4)).map(|it| Client::new(it, random)));
    let first = millis(6000);
    // The first pilots leave after about 0.9 s.
    let second =
        first + millis(random.random_range(if seed.is_multiple_of(3) { 0..2500 } else { 600..1000 }));
    // The coordinators move an address whatever its gateways are doing. A seal waits, unless the two cross.
    let (is_by_the_table, crosses) = (random.random_bool(0.3), random.random_bool(0.6));
    let is_first_a_spread = seed.is_multiple_of(4);
    let mut service = |asked: Option<Time>, is_a_spread: bool| {
        let start = first + millis(random.random_range(0..2500));
        let length = millis(if random.random_bool(0.3) { random.random_range(0..3000) } else { 0 });
        let request = asked
            .map(|at| if is_a_spread { (Purpose::Spread, at + millis(200)) } else { (Purpose::Seal, at) });
        Service { mapped: 0, request, hand_over: None, plan: Plan::default(), pause: start..start + length }
    };
    let mut services = [
        service(Some(first), is_first_a_spread),
        service(Some(second), is_by_the_table),
        service(None, false),
    ];
    let sync_takes = [1, 150, 300, 550, 1200][random.random_range(0..5)];
    let (well_at, last_call) = (first + millis(6000), first + millis(14_000));
    // When each gateway hears of a map, and whom that names.
    let mut news = Vec::from_iter((0..GATEWAYS).map(|it| (Time::ZERO, it, 0)));
    let (mut now, mut store, mut post) = (Time::ZERO, Store::default(), Vec::<Letter>::new());
    while now < last_call + millis(1000) {
        now += millis(1);
        crate::trace::enter(now, None);
        let moved = [(first, is_first_a_spread), (second, is_by_the_table)].into_iter().enumerate();
        let mut withdrawn =
            Vec::from_iter(moved.filter(|(_, it)| *it == (now, true)).map(|(number, _)| number));
        for client in &mut clients {
            client.receive(&mut gateways, random, now);
            if now >= client.next_at && now < last_call {
                (client.last_place, client.next_at) =
                    (client.last_place + 1, now + millis(random.random_range(2..20)));
                client.call(client.primary, client.last_place, &mut gateways, now);
            }
        }
        for (number, (gateway, service)) in gateways.iter_mut().zip(&mut services).enumerate() {
            if service.pause.contains(&now) {
                continue;
            }
            for (.., mapped) in news.extract_if(.., |(at, to, _)| *at <= now && *to == number) {
                service.mapped = service.mapped.max(mapped);
                gateway.hear_of_one_among(GATEWAYS, service.mapped, now);
            }
            if crosses && let Some((_, at)) = service.request.as_mut().filter(|(_, at)| now >= *at) {
                *at = Time::ZERO;
            }
            for letter in post.extract_if(.., |letter| letter.to == address(number)) {
                gateway.moves.borrow_mut().receive(letter, now);
            }
            withdrawn.extend(service.step(number, gateway, &mut post, now).then_some(number));
            post.extend(gateway.run_errands(now));
            let is_stalled = (first..well_at).contains(&now) && !now.as_millis().is_multiple_of(sync_takes);
            let has_written = gateway.step(&mut store, is_stalled, now);
            require!(
                TrueReports,
                !(service.is_sealed() && has_written),
                "a write ran through a sealed gateway"
            );
        }
        // A gateway that has stood still reads its news before it gives out a map.
        clients.iter_mut().for_each(|client| client.load_a_map(&mut gateways, &services, random, now));
        for number in withdrawn {
            let delay = |it| if it == number { 0 } else { 100 };
            news.extend(
                (0..GATEWAYS).map(|it| (now + millis(random.random_range(0..=delay(it))), it, number + 1)),
            );
        }
    }
    let acknowledged_writes = clients.into_iter().map(|client| client.check(&store)).sum();
    Summary { steps: now.as_millis() as u64, length: now, acknowledged_writes, ..Summary::default() }
}
