use std::net::{IpAddr, Ipv4Addr};

use ebb_protocol::MemberId;

use super::*;
use crate::moves::{Cleared, Message, Moves};
use crate::ranking::Candidate;

const CALLER: Caller = Caller { source: IpAddr::V4(Ipv4Addr::LOCALHOST), library: 1 };
/// The last is an endpoint, which no ranking has.
const GATEWAYS: usize = 6;

/// A connection's state.
type Line = (Cleared, Inquired);

#[derive(Default)]
struct Cluster {
    running: BTreeMap<usize, Moves>,
    disks: BTreeMap<Author, Vec<Note>>,
    processes: u32,
    now: Time,
}

fn address(gateway: usize) -> SocketAddr {
    ([10, 0, 0, 1], gateway as u16).into()
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self::default();
        (0..GATEWAYS).for_each(|gateway| cluster.restart(gateway));
        cluster
    }

    fn restart(&mut self, gateway: usize) {
        self.processes += 1;
        let mut moves = Moves::new(address(gateway), gateway < GATEWAYS - 1, self.processes);
        let candidate = |it| Candidate {
            member: MemberId(it as u32),
            gateway: address(it),
            zone: None,
            is_leaving: false,
        };
        let ranking = Ranking { candidates: (0..GATEWAYS - 1).map(candidate).collect(), endpoint: None };
        moves.set_ranking(ranking, BTreeSet::new(), self.now);
        for (author, notes) in self.disks.iter().filter(|(author, _)| author.gateway == address(gateway)) {
            moves.notes.load(*author, notes.clone(), self.now);
        }
        self.running.insert(gateway, moves);
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(10);
        for letter in Vec::from_iter(self.running.values_mut().flat_map(|it| it.step(self.now).letters)) {
            let Some(moves) = self.running.get_mut(&letter.to.port().into()) else { continue };
            if let (true, Message::Notes(NoteMessage::Keep { notes, .. })) =
                (letter.to == letter.from, &letter.message)
            {
                self.disks.insert(moves.notes.me, notes.clone());
            }
            moves.receive(letter, self.now);
        }
    }

    fn wait(&mut self, seconds: u32) {
        (0..100 * seconds).for_each(|_| self.step());
    }

    /// Returns as soon as its reply could leave.
    fn watch(&mut self, gateway: usize, slot: u16) -> NotedSlot {
        let noted = self.running.get_mut(&gateway).unwrap().notes.add(CALLER, slot, self.now);
        let limit = self.now + 3 * ANSWER_WITHIN;
        while !noted.is_spread() {
            assert!(self.now < limit);
            self.step();
        }
        noted
    }

    fn refuses(&mut self, gateway: usize, slot: Option<u16>, (cleared, inquired): &mut Line) -> bool {
        let limit = self.now + 3 * ANSWER_WITHIN;
        loop {
            let moves = self.running.get_mut(&gateway).unwrap();
            if moves.has_inquired((CALLER, slot), inquired, self.now) {
                return moves.may_have_lost_a_watch((CALLER, slot), (cleared, inquired), self.now);
            }
            assert!(self.now < limit);
            self.step();
        }
    }

    /// How many of the running gateways refuse a new connection's transaction.
    fn refusals(&mut self, slot: Option<u16>) -> usize {
        let gateways = Vec::from_iter(self.running.keys().copied());
        gateways.into_iter().filter(|it| self.refuses(*it, slot, &mut Line::default())).count()
    }
}

#[test]
fn every_gateway_knows_of_a_watch_after_its_own_has_died_with_any_other() {
    for (own, other) in (0..GATEWAYS).flat_map(|own| (0..GATEWAYS).map(move |other| (own, other))) {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(own, 7);
        cluster.running.retain(|it, _| ![own, other].contains(it));
        let all = cluster.running.len();
        assert_eq!(
            [Some(7), None, Some(8)].map(|slot| cluster.refusals(slot)),
            [all, all, 0],
            "{own} and {other}"
        );
    }
}

#[test]
fn a_watch_is_known_after_every_gateway_has_restarted() {
    for own in 0..GATEWAYS {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(own, 7);
        (0..GATEWAYS).for_each(|gateway| cluster.restart(gateway));
        cluster.step();
        assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
    }
}

#[test]
fn a_live_or_ended_watch_costs_nothing() {
    for own in 0..GATEWAYS {
        let mut cluster = Cluster::new();
        let watch = cluster.watch(own, 7);
        assert_eq!(cluster.refusals(Some(7)), 0);
        drop(watch);
        cluster.wait(1);
        cluster.restart(own);
        assert_eq!(cluster.refusals(None), 0);
    }
}

#[test]
fn a_connection_that_met_a_watch_alive_is_refused_once_after_its_loss() {
    for other in 1..GATEWAYS {
        let (mut cluster, mut line) = (Cluster::new(), Line::default());
        let _watch = cluster.watch(0, 7);
        assert!(!cluster.refuses(other, Some(7), &mut line));
        cluster.running.remove(&0);
        assert_eq!([(); 2].map(|()| cluster.refuses(other, Some(7), &mut line)), [true, false]);
    }
}

#[test]
fn every_gateway_knows_at_once_of_a_watch_that_was_cut_at_an_endpoint() {
    let mut cluster = Cluster::new();
    drop(cluster.watch(GATEWAYS - 1, 7));
    let (endpoint, now) = (cluster.running.get_mut(&(GATEWAYS - 1)).unwrap(), cluster.now);
    let watch = endpoint.watches.begin(CALLER, 7, true, now);
    endpoint.watches.cut(watch, now);
    endpoint.notes.add_lost(CALLER, 7, REMEMBERED_FOR, now);
    assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
}

#[test]
fn a_client_that_connects_for_each_try_gets_past_a_dead_gateways_watch() {
    for other in 1..GATEWAYS {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(0, 7);
        cluster.running.remove(&0);
        let tries = [(); 3].map(|()| {
            cluster.wait(7);
            let mut line = Line::default();
            line.0.watching_since = Some(cluster.now);
            cluster.refuses(other, Some(7), &mut line)
        });
        assert_eq!(tries, [true, false, false]);
        assert!(cluster.refuses(other, Some(7), &mut Line::default()));
    }
}
