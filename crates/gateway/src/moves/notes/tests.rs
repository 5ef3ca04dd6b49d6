mod guests;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Mutex;

use ebb_protocol::MemberId;
use ebb_protocol::format::Feature;

use super::holders::holders;
use super::*;
use crate::forward::LONGEST_LIFETIME;
use crate::moves::{Attempt, Cleared, Letter, Message, Moves, Office, Refusal};
use crate::ranking::Candidate;

const CALLER: Caller = Caller { source: IpAddr::V4(Ipv4Addr::LOCALHOST), library: 1 };
/// The last is an endpoint, which no ranking has.
const GATEWAYS: usize = 6;

const CUT: Ending = Ending::Cut { is_behind_exec: false };

/// A connection's state.
type Line = (Cleared, [Inquired; 2]);

/// Of the client whose address is so far past [`CALLER`]'s.
fn callers(offset: u8) -> [Caller; 2] {
    let caller = Caller { source: [127, 0, 0, 1 + offset].into(), ..CALLER };
    [caller, caller.anywhere("proxy")]
}

#[derive(Default)]
struct Cluster {
    running: BTreeMap<usize, Moves>,
    disks: BTreeMap<Author, Vec<Note>>,
    /// They run, but no letter reaches them or leaves them.
    cut_off: BTreeSet<usize>,
    full_disks: BTreeSet<usize>,
    offices: BTreeMap<SocketAddr, Office>,
    features: Features,
    processes: u32,
    now: Time,
}

fn address(gateway: usize) -> SocketAddr {
    ([10, 0, 0, 1], gateway as u16).into()
}

/// The first two share a zone, and so do the next two.
fn ranking(gateways: impl Iterator<Item = usize>) -> Ranking {
    let candidate = |it| Candidate {
        member: MemberId(it as u32),
        gateway: address(it),
        zone: Some(it as u32 / 2),
        is_leaving: false,
    };
    let candidates = gateways.filter(|it| *it < GATEWAYS - 1).map(candidate).collect();
    Ranking { candidates, endpoint: None }
}

fn follow(moves: &mut Moves, ranking: &Ranking, now: Time) {
    match moves.notes.rankings.is_local() {
        true => moves.set_holders(Some(ranking.clone()), now),
        false => moves.set_ranking(ranking.clone(), BTreeSet::new(), now),
    }
}

fn holders_of(caller: Caller) -> BTreeSet<usize> {
    holders(&ranking(0..GATEWAYS), caller.source).iter().map(|it| it.port().into()).collect()
}

fn state(key: &str) -> KeyState {
    KeyState::new(key.as_bytes(), [1; 9])
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self::default();
        (0..GATEWAYS).for_each(|gateway| cluster.restart(gateway));
        cluster
    }

    fn restart(&mut self, gateway: usize) {
        self.processes += 1;
        let mut moves =
            Moves::new(address(gateway), gateway < GATEWAYS - 1, self.processes, self.features.clone());
        moves.set_ranking(ranking(0..GATEWAYS), BTreeSet::new(), self.now);
        for (author, notes) in self.disks.iter().filter(|(author, _)| author.gateway == address(gateway)) {
            moves.notes.load(*author, notes.clone(), self.now);
        }
        self.running.insert(gateway, moves);
    }

    /// Takes those that don't run out of every ranking, as the members do within seconds.
    fn drop_the_dead(&mut self) {
        let ranking = ranking(self.running.keys().copied());
        self.running.values_mut().for_each(|it| follow(it, &ranking, self.now));
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(10);
        for letter in Vec::from_iter(self.running.values_mut().flat_map(|it| it.step(self.now).letters)) {
            self.post(letter).into_iter().for_each(|letter| self.deliver(letter));
        }
    }

    fn deliver(&mut self, letter: Letter) {
        let number_of =
            |address| self.running.iter().find(|(_, it)| it.notes.me.gateway == address).map(|it| *it.0);
        let (from, Some(to)) = (number_of(letter.from), number_of(letter.to)) else { return };
        let moves = self.running.get_mut(&to).unwrap();
        match &letter.message {
            Message::Notes(NoteMessage::Keep { notes, .. }) if from == Some(to) => {
                if self.full_disks.contains(&to) {
                    return;
                }
                self.disks.insert(moves.notes.me, notes.clone());
            }
            _ if from != Some(to) && from.iter().chain([&to]).any(|it| self.cut_off.contains(it)) => return,
            _ => {}
        }
        moves.receive(letter, self.now);
    }

    fn wait(&mut self, seconds: u32) {
        (0..100 * seconds).for_each(|_| self.step());
    }

    fn notes(&mut self, gateway: usize) -> &mut Notes {
        &mut self.running.get_mut(&gateway).unwrap().notes
    }

    fn watch(&mut self, gateway: usize, slot: u16) -> NotedSlot {
        self.watch_by(Weak::new(), gateway, slot)
    }

    /// Whether a watch's reply could leave within 10 s.
    fn takes_a_watch(&mut self, gateway: usize) -> bool {
        let now = self.now;
        let noted = self.notes(gateway).add(callers(0), 7, Weak::new(), now);
        self.wait(10);
        noted.is_spread()
    }

    /// Returns as soon as its reply could leave.
    fn watch_by(&mut self, watcher: Weak<Watcher>, gateway: usize, slot: u16) -> NotedSlot {
        let noted = self.running.get_mut(&gateway).unwrap().notes.add(callers(0), slot, watcher, self.now);
        let limit = self.now + 3 * ANSWER_WITHIN;
        while !noted.is_spread() {
            assert!(self.now < limit);
            self.step();
        }
        noted
    }

    fn lose(&mut self, gateway: usize, ending: Ending) {
        let _noted = self.watch(gateway, 7);
        let moves = self.running.get_mut(&gateway).unwrap();
        if ending == CUT {
            let watch = moves.watches.begin(CALLER, 7, true, self.now);
            moves.watches.cut(watch, self.now);
        }
        moves.notes.add_lost(callers(0), 7, ending, self.now);
    }

    /// A connection that watches the key is closed in good order.
    fn close(&mut self, gateway: usize, key: &str) {
        let _noted = self.watch(gateway, 7);
        let notes = &mut self.running.get_mut(&gateway).unwrap().notes;
        notes.add_closed(callers(0), 7, Some(vec![state(key)]), self.now);
    }

    /// An unwatched write of slot 7, on a new connection.
    fn attempt(&self) -> Attempt {
        let (callers, connected_at) = (callers(0), self.now);
        Attempt { callers, slot: Some(7), connected_at, is_watched: false, may_write: true, digest: 1 }
    }

    /// Whether each is refused, on a new connection, 7 s after the last.
    fn tries<const N: usize>(&mut self, gateway: usize, attempt: Attempt) -> [bool; N] {
        [(); N].map(|()| {
            self.wait(7);
            self.stops(gateway, Attempt { connected_at: self.now, ..attempt }, &mut Line::default())
        })
    }

    fn refuses(&mut self, gateway: usize, slot: Option<u16>, line: &mut Line) -> bool {
        self.stops(gateway, Attempt { slot, ..self.attempt() }, line)
    }

    fn stops(&mut self, gateway: usize, attempt: Attempt, line: &mut Line) -> bool {
        self.check(gateway, attempt, line).is_err()
    }

    fn check(
        &mut self,
        gateway: usize,
        attempt: Attempt,
        (cleared, inquired): &mut Line,
    ) -> Result<BTreeSet<KeyState>, Refusal> {
        let limit = self.now + 3 * ANSWER_WITHIN;
        loop {
            let moves = self.running.get_mut(&gateway).unwrap();
            if moves.has_inquired((attempt.callers, attempt.slot), (inquired, &Weak::new()), self.now) {
                return moves.check_for_lost_watches(&attempt, (cleared, inquired), self.now);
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
        assert_eq!(cluster.refusals(Some(7)), cluster.running.len(), "{own} and {other}");
        cluster.drop_the_dead();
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
fn a_watch_is_known_after_all_the_others_have_restarted_while_its_gateway_is_down() {
    for own in 0..GATEWAYS {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(own, 7);
        cluster.running.clear();
        (0..GATEWAYS).filter(|it| *it != own).for_each(|gateway| cluster.restart(gateway));
        assert_eq!(cluster.refusals(Some(7)), GATEWAYS - 1);
    }
}

#[test]
fn a_transaction_is_called_not_run_only_if_no_exec_can_have_followed_the_lost_watch() {
    for (ending, refusal) in [
        (Some(CUT), Refusal::NotRun),
        (Some(Ending::Closed), Refusal::NotRun),
        (Some(Ending::Cut { is_behind_exec: true }), Refusal::MayHaveRun(LONGEST_LIFETIME)),
        (Some(Ending::Answered(1)), Refusal::MayHaveRun(Duration::ZERO)),
        (None, Refusal::MayHaveRun(LONGEST_LIFETIME)),
    ] {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(0, 7);
        match ending {
            Some(ending) => cluster.lose(0, ending),
            None => cluster.restart(0),
        }
        assert_eq!(cluster.check(1, cluster.attempt(), &mut Line::default()), Err(refusal));
    }
}

#[test]
fn an_end_that_may_be_no_fault_stops_no_more_after_its_gateway_restarts() {
    for ending in [Ending::Closed, Ending::Answered(1)] {
        let mut cluster = Cluster::new();
        cluster.lose(0, ending);
        cluster.wait(1);
        cluster.restart(0);
        let watched = Attempt { is_watched: true, ..cluster.attempt() };
        assert_eq!(cluster.stops(1, watched, &mut Line::default()), ending == Ending::Closed);
        assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
        cluster.wait(31);
        assert!(!cluster.stops(
            1,
            Attempt { callers: callers(1), ..cluster.attempt() },
            &mut Line::default()
        ));
    }
}

#[test]
fn no_number_of_equal_watchers_lets_one_through() {
    for ending in [Ending::Closed, Ending::Answered(1)] {
        let (mut cluster, mut lines) = (Cluster::new(), <[Line; 8]>::default());
        for line in &mut lines {
            cluster.lose(0, ending);
            cluster.wait(2);
            assert!(cluster.refuses(1, Some(7), line) && cluster.refuses(2, Some(7), &mut Line::default()));
        }
        assert_eq!(cluster.tries(1, cluster.attempt()), [true; 3]);
        assert!(!cluster.refuses(1, Some(7), &mut lines[7]), "a retry on the same connection runs");
    }
}

#[test]
fn a_transaction_takes_over_the_watches_of_connections_that_were_closed() {
    let mut cluster = Cluster::new();
    [(0, "a"), (0, "a"), (GATEWAYS - 1, "b")]
        .into_iter()
        .for_each(|(gateway, key)| cluster.close(gateway, key));
    for gateway in 0..GATEWAYS {
        let mut line = Line::default();
        let left = [(); 2].map(|()| cluster.check(gateway, cluster.attempt(), &mut line));
        assert_eq!(left, [Ok([state("a"), state("b")].into()), Ok([].into())]);
    }
    for spared in
        [Attempt { slot: Some(8), ..cluster.attempt() }, Attempt { may_write: false, ..cluster.attempt() }]
    {
        assert_eq!(cluster.check(1, spared, &mut Line::default()), Ok([].into()));
    }
    cluster.close(0, &"long".repeat(1000));
    assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
}

#[test]
fn other_gateways_hear_of_no_keys_before_the_finalize_and_refuse() {
    let mut cluster = Cluster { features: Features::unfinalized(), ..Cluster::default() };
    (0..GATEWAYS).for_each(|gateway| cluster.restart(gateway));
    cluster.close(0, "a");
    assert_eq!(cluster.refusals(Some(7)), GATEWAYS - 1);
    cluster.features.commit(Feature::FORMAT);
    assert_eq!(cluster.refusals(Some(7)), 0);
}

#[test]
fn an_error_for_a_resend_waits_only_as_long_as_its_first_try_can_live() {
    let mut cluster = Cluster::new();
    cluster.lose(0, Ending::Cut { is_behind_exec: true });
    let lives = [(); 3].map(|()| {
        let refusal = cluster.check(0, cluster.attempt(), &mut Line::default());
        cluster.wait(2);
        let Err(Refusal::MayHaveRun(life)) = refusal else { panic!("{refusal:?}") };
        life.as_secs()
    });
    assert_eq!(lives, [3, 1, 0]);
}

#[test]
fn a_note_is_not_spread_until_most_holders_have_it() {
    for caller in callers(0) {
        let mut cluster = Cluster::new();
        cluster.cut_off = holders_of(caller).into_iter().skip(1).collect();
        let noted = cluster.running.get_mut(&(GATEWAYS - 1)).unwrap().notes.add(
            callers(0),
            7,
            Weak::new(),
            cluster.now,
        );
        cluster.wait(10);
        assert!(!noted.is_spread());
        cluster.cut_off.clear();
        cluster.wait(2);
        assert!(noted.is_spread());
    }
}

#[test]
fn an_inquiry_that_too_few_holders_answer_stops_a_connections_first_transaction() {
    for caller in callers(0) {
        let (mut cluster, mut line) = (Cluster::new(), Line::default());
        cluster.cut_off = holders_of(caller).into_iter().skip(1).collect();
        let refusal = cluster.check(GATEWAYS - 1, cluster.attempt(), &mut line);
        assert_eq!(refusal, Err(Refusal::MayHaveRun(LONGEST_LIFETIME - QUORUM_WITHIN)));
        assert!(!cluster.refuses(GATEWAYS - 1, Some(7), &mut line));
    }
}

#[test]
fn a_gateway_with_no_map_takes_that_for_silence() {
    let mut cluster = Cluster::default();
    cluster.running.insert(0, Moves::new(address(0), true, 0, Features::default()));
    assert_eq!(cluster.refusals(Some(7)), 1);
    cluster.running.get_mut(&0).unwrap().notes.note_map();
    assert_eq!(cluster.refusals(Some(7)), 0);
}

#[test]
fn the_death_of_every_holder_stops_first_transactions_for_a_minute() {
    let (mut cluster, holders) = (Cluster::new(), holders_of(callers(0)[1]));
    let own = *holders.first().unwrap();
    let _watch = cluster.watch(own, 7);
    cluster.running.retain(|it, _| !holders.contains(it));
    cluster.drop_the_dead();
    cluster.wait(30);
    let elsewhere = Attempt { callers: callers(1), ..cluster.attempt() };
    assert_eq!(cluster.tries::<8>(GATEWAYS - 1, Attempt { digest: 2, ..elsewhere })[..3], [true; 3]);
    assert_eq!(cluster.refusals(Some(8)), 0);
}

/// Returns the gateways that are left, once `holders` have been out of the ranking for a second and are then switched off.
fn retire(cluster: &mut Cluster, holders: &BTreeSet<usize>) -> usize {
    let ranking = ranking((0..GATEWAYS).filter(|it| !holders.contains(it)));
    cluster.running.values_mut().for_each(|it| follow(it, &ranking, cluster.now));
    cluster.wait(1);
    cluster.running.retain(|it, _| !holders.contains(it));
    cluster.cut_off.clear();
    cluster.running.len()
}

#[test]
fn holders_that_leave_in_good_order_pass_their_notes_on_and_stop_nothing_else() {
    for (caller, is_watched) in callers(0).into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, holders) = (Cluster::new(), holders_of(caller));
        cluster.wait(1);
        let _watch = is_watched.then(|| cluster.watch(GATEWAYS - 1, 7));
        // Only the holders know of it now.
        cluster.running.remove(&(GATEWAYS - 1));
        let left = retire(&mut cluster, &holders);
        assert_eq!([7, 8].map(|slot| cluster.refusals(Some(slot))), [left * usize::from(is_watched), 0]);
    }
}

#[test]
fn holders_that_cannot_pass_their_notes_on_are_still_asked() {
    let (mut cluster, holders) = (Cluster::new(), holders_of(callers(0)[1]));
    let _watch = cluster.watch(*holders.first().unwrap(), 7);
    let others = Vec::from_iter((0..GATEWAYS - 1).filter(|it| !holders.contains(it)));
    // They reach only one of the next holders.
    cluster.cut_off = others[1..].iter().copied().collect();
    retire(&mut cluster, &holders);
    assert!(cluster.refuses(others[0], Some(8), &mut Line::default()));
}

#[test]
fn any_two_zones_leave_a_holder() {
    for offset in 0..100 {
        assert_eq!(BTreeSet::from_iter(holders_of(callers(offset)[0]).iter().map(|it| it / 2)).len(), 3);
    }
}

#[test]
fn a_loss_that_lapses_spares_no_other_watcher() {
    let mut cluster = Cluster::new();
    cluster.lose(0, Ending::Closed);
    cluster.wait(27);
    cluster.lose(0, Ending::Closed);
    for pause in [1, 15] {
        cluster.wait(pause);
        assert!(cluster.refuses(1, Some(7), &mut Line::default()));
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
    cluster.lose(GATEWAYS - 1, CUT);
    assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
}

#[test]
fn a_client_that_returns_from_another_address_is_refused_once_at_any_gateway() {
    let endings = [None, Some(CUT), Some(Ending::Closed), Some(Ending::Answered(1))];
    for (own, ending) in (0..GATEWAYS).flat_map(|own| endings.map(|ending| (own, ending))) {
        let mut cluster = Cluster::new();
        let _watch = cluster.watch(own, 7);
        match ending {
            Some(ending) => cluster.lose(own, ending),
            None => cluster.restart(own),
        }
        for gateway in 0..GATEWAYS {
            let (attempt, mut line) = (Attempt { callers: callers(1), ..cluster.attempt() }, Line::default());
            assert_eq!(
                [(); 2].map(|()| cluster.stops(gateway, attempt, &mut line)),
                [true, false],
                "{ending:?}"
            );
            let other_user = [callers(1)[0], CALLER.anywhere("other")];
            for spared in [Attempt { slot: Some(8), ..attempt }, Attempt { callers: other_user, ..attempt }] {
                assert!(!cluster.stops(gateway, spared, &mut Line::default()));
            }
        }
    }
}

#[test]
fn an_end_that_may_be_no_fault_stops_what_may_follow_from_it_and_briefly() {
    for ending in [Ending::Closed, Ending::Answered(1)] {
        let mut cluster = Cluster::new();
        cluster.lose(0, ending);
        let attempt = cluster.attempt();
        let watched = Attempt { is_watched: true, ..attempt };
        assert_eq!(cluster.stops(1, watched, &mut Line::default()), ending == Ending::Closed);
        assert!(!cluster.stops(1, Attempt { may_write: false, digest: 2, ..attempt }, &mut Line::default()));
        cluster.wait(40);
        assert_eq!(cluster.refusals(Some(7)), 0);
    }
}

#[test]
fn a_program_that_connects_for_each_try_gets_through_once_every_watcher_could_have_been_refused() {
    let mut cluster = Cluster::new();
    let _watches = [(); 3].map(|()| cluster.watch(0, 7));
    cluster.running.remove(&0);
    for digest in [1, 2] {
        let [first, second, third, .., last] = cluster.tries::<7>(1, Attempt { digest, ..cluster.attempt() });
        assert!(first && second && third && !last);
    }
}

#[test]
fn a_neighbours_retry_lets_no_transaction_through_that_has_only_some_of_its_watches() {
    let mut cluster = Cluster::new();
    cluster.lose(0, CUT);
    for digest in [1, 2] {
        assert_eq!(
            cluster.tries(1, Attempt { is_watched: true, digest, ..cluster.attempt() }),
            [true, true, false]
        );
    }
}

#[test]
fn each_of_several_watchers_that_have_lost_the_first_of_two_watches_is_refused() {
    let mut cluster = Cluster::new();
    (0..3).for_each(|_| cluster.lose(0, CUT));
    let [first, second, third, .., last] =
        cluster.tries::<7>(1, Attempt { is_watched: true, ..cluster.attempt() });
    assert!(first && second && third && !last);
}

#[test]
fn a_lost_watch_costs_other_addresses_nothing_after_a_minute_of_refusals() {
    let mut cluster = Cluster::new();
    cluster.lose(0, CUT);
    let attempt = Attempt { callers: callers(1), ..cluster.attempt() };
    for (digest, is_refused) in [(1, true), (2, false)] {
        cluster.wait(60);
        assert_eq!(cluster.tries(1, Attempt { digest, ..attempt }), [is_refused]);
    }
    assert_eq!(cluster.tries(1, cluster.attempt()), [true]);
}

#[test]
fn a_holder_counts_only_once_it_has_saved_the_note() {
    let holders = Vec::from_iter(holders_of(callers(0)[1]));
    for own in 0..GATEWAYS {
        let mut cluster = Cluster::new();
        cluster.full_disks.insert(holders[0]);
        assert!(cluster.takes_a_watch(own), "{own}");
        cluster.full_disks.insert(holders[1]);
        assert!(!cluster.takes_a_watch(own), "{own}");
    }
}

#[test]
fn an_author_with_a_full_disk_does_not_pass_for_dead() {
    let (mut cluster, own) = (Cluster::new(), *holders_of(callers(0)[1]).first().unwrap());
    cluster.full_disks.insert(own);
    let _watch = cluster.watch(own, 7);
    let _others = Vec::from_iter((0..GATEWAYS).map(|gateway| cluster.watch(gateway, 8)));
    assert_eq!(cluster.refusals(Some(7)), 0);
}

#[test]
fn a_gateway_with_no_holders_is_its_own_once_it_has_a_map() {
    let mut cluster = Cluster::default();
    cluster.running.insert(0, Moves::new(address(0), false, 0, Features::default()));
    assert!(!cluster.takes_a_watch(0));
    cluster.notes(0).note_map();
    assert!(cluster.takes_a_watch(0));
    cluster.full_disks.insert(0);
    assert!(!cluster.takes_a_watch(0));
}

fn watcher() -> (Arc<Watcher>, Arc<Mutex<SocketState>>) {
    let socket = Arc::new(Mutex::new(SocketState::Open));
    let polled = socket.clone();
    (Watcher::new(Box::new(move || *polled.lock().unwrap())), socket)
}

#[test]
fn a_watch_whose_socket_has_ended_stands_while_its_event_loop_is_behind() {
    for (state, may_be_done_sending, refusals) in [
        (SocketState::Open, false, 0),
        (SocketState::HungUp, true, 0),
        (SocketState::HungUp, false, GATEWAYS),
        (SocketState::Reset, true, GATEWAYS),
    ] {
        let (mut cluster, (watcher, socket)) = (Cluster::new(), watcher());
        let _watch = cluster.watch_by(Arc::downgrade(&watcher), 0, 7);
        *socket.lock().unwrap() = state;
        watcher.set_may_be_done_sending(may_be_done_sending);
        assert_eq!([7, 8].map(|slot| cluster.refusals(Some(slot))), [refusals, 0], "{state:?}");
    }
}

#[test]
fn an_inquiry_waits_for_the_event_loop_to_say_how_a_connection_ended() {
    for (gateway, was_cut) in [0, 1].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, (watcher, socket), mut line) = (Cluster::new(), watcher(), Line::default());
        let watch = cluster.watch_by(Arc::downgrade(&watcher), 0, 7);
        *socket.lock().unwrap() = SocketState::HungUp;
        for _ in 0..20 {
            let (moves, inquired) = (cluster.running.get_mut(&gateway).unwrap(), (&mut line.1, &Weak::new()));
            assert!(!moves.has_inquired((callers(0), Some(7)), inquired, cluster.now));
            cluster.step();
        }
        let now = cluster.now;
        if was_cut {
            cluster.notes(0).add_lost(callers(0), 7, CUT, now);
        }
        drop((watch, watcher));
        assert_eq!(
            cluster.check(gateway, cluster.attempt(), &mut line).err(),
            was_cut.then_some(Refusal::NotRun)
        );
    }
}

#[test]
fn a_connection_that_has_hung_up_does_not_wait_for_its_own_watch() {
    let (mut cluster, (watcher, socket), mut line) = (Cluster::new(), watcher(), Line::default());
    let (own, attempt) = (Arc::downgrade(&watcher), cluster.attempt());
    let _watch = cluster.watch_by(own.clone(), 0, 7);
    *socket.lock().unwrap() = SocketState::HungUp;
    while !cluster.running.get_mut(&0).unwrap().has_inquired(
        (callers(0), Some(7)),
        (&mut line.1, &own),
        cluster.now,
    ) {
        cluster.step();
    }
    assert!(!cluster.stops(0, attempt, &mut line));
}

#[test]
fn a_watch_that_is_passed_on_stands_until_the_successor_has_given_its_receipt() {
    for is_taken in [false, true] {
        let mut cluster = Cluster::new();
        let (watch, now) = (cluster.watch(0, 7), cluster.now);
        cluster.notes(0).expect_receipts(true);
        let receipt = cluster.notes(0).pass_on(callers(0), [7].into(), now).unwrap();
        drop(watch);
        cluster.wait(1);
        assert_eq!(cluster.refusals(Some(7)), GATEWAYS);
        let now = cluster.now;
        assert!(!cluster.notes(0).is_settled(now));
        cluster.notes(0).note_receipts(Vec::from_iter(is_taken.then_some(receipt)), now);
        cluster.wait(5);
        let now = cluster.now;
        assert!(cluster.notes(0).is_settled(now));
        cluster.restart(0);
        assert_eq!(cluster.refusals(Some(7)), if is_taken { 0 } else { GATEWAYS });
    }
}

#[test]
fn a_successor_gives_a_receipt_only_once_its_own_note_is_spread() {
    let (mut cluster, now) = (Cluster::new(), Time::ZERO);
    let noted = cluster.notes(0).add(callers(0), 7, Weak::new(), now);
    cluster.notes(0).take_on(5, vec![noted], now);
    assert_eq!(cluster.notes(0).begin_exchange(now).receipts, [0; 0]);
    cluster.wait(1);
    assert_eq!(cluster.notes(0).begin_exchange(now).receipts, [5]);
}

#[test]
fn a_divided_gateway_answers_only_once_it_has_read_the_other_processs_notes() {
    let (mut other, mut cluster, mut line) = (Cluster::new(), Cluster::new(), Line::default());
    let _watch = other.watch(0, 7);
    cluster.restart(0);
    cluster.running.get_mut(&0).unwrap().set_divided(true);
    assert!(cluster.refuses(0, Some(8), &mut Line::default()), "its folder can't be read");
    let now = cluster.now;
    let stale = cluster.notes(0).begin_exchange(now).reading.unwrap();
    let moves = cluster.running.get_mut(&0).unwrap();
    assert!(!moves.has_inquired((callers(0), Some(7)), (&mut line.1, &Weak::new()), now));
    moves.notes.end_reading(stale, Vec::new(), now);
    (0..10).for_each(|_| cluster.step());
    let fresh = cluster.notes(0).begin_exchange(now).reading.unwrap();
    cluster.notes(0).end_reading(fresh, other.disks.into_iter().collect(), now);
    assert!(cluster.refuses(0, Some(7), &mut line));
}

#[test]
fn an_inquiry_waits_for_a_watch_that_is_on_its_way_to_a_hosts_next_process() {
    for (asker, arrival) in
        [0, 1].into_iter().flat_map(|it| [(it, SocketState::Open), (it, SocketState::Reset)])
    {
        let (mut cluster, mut line) = (Cluster::new(), Line::default());
        let _old_watch = cluster.watch(0, 7);
        let old = cluster.notes(0).me;
        cluster.restart(0);
        cluster.running.get_mut(&0).unwrap().set_divided(true);
        let attempt = Attempt { callers: callers(1), ..cluster.attempt() };
        let mut has_inquired = |cluster: &mut Cluster| {
            cluster.step();
            let (now, saved) = (cluster.now, vec![(old, cluster.disks[&old].clone())]);
            if let Some(reading) = cluster.notes(0).begin_exchange(now).reading {
                cluster.notes(0).end_reading(reading, saved, now);
            }
            let moves = cluster.running.get_mut(&asker).unwrap();
            moves.has_inquired((attempt.callers, attempt.slot), (&mut line.1, &Weak::new()), now)
        };
        assert!((0..10).all(|_| !has_inquired(&mut cluster)));

        let (watcher, socket) = watcher();
        *socket.lock().unwrap() = arrival;
        let _watch = cluster.watch_by(Arc::downgrade(&watcher), 0, 7);
        cluster.disks.insert(old, Vec::new());
        while !has_inquired(&mut cluster) {}
        let (now, moves) = (cluster.now, cluster.running.get_mut(&asker).unwrap());
        let verdict = moves.check_for_lost_watches(&attempt, (&mut line.0, &mut line.1), now);
        assert_eq!(verdict.is_err(), arrival == SocketState::Reset, "at {asker}");
    }
}

#[test]
fn a_file_that_is_behind_its_author_ends_no_note() {
    let (mut cluster, holder) = (Cluster::new(), *holders_of(callers(0)[1]).first().unwrap());
    let _watch = cluster.watch(GATEWAYS - 1, 7);
    let (author, now) = (cluster.notes(GATEWAYS - 1).me, cluster.now);
    cluster.running.remove(&(GATEWAYS - 1));
    cluster.notes(holder).load(author, Vec::new(), now);
    assert!(cluster.stops(
        holder,
        Attempt { callers: callers(1), ..cluster.attempt() },
        &mut Line::default()
    ));
}

#[test]
fn holders_that_die_in_turn_stop_only_what_was_watched() {
    let (mut cluster, holders) = (Cluster::new(), holders_of(callers(0)[1]));
    let _watch = cluster.watch(*holders.first().unwrap(), 7);
    for holder in holders {
        cluster.running.remove(&holder);
        cluster.drop_the_dead();
        cluster.wait(3);
    }
    cluster.running.remove(&(GATEWAYS - 1));
    assert_eq!([7, 8].map(|slot| cluster.refusals(Some(slot))), [2, 0]);
}

#[test]
fn silence_after_a_change_of_gateways_stops_only_a_connection_that_may_take_a_watch_over() {
    for is_past_suspicion in [false, true] {
        let (mut cluster, mut line) = (Cluster::new(), Line::default());
        assert!(!cluster.refuses(GATEWAYS - 1, Some(7), &mut line));
        cluster.running.remove(&0);
        cluster.drop_the_dead();
        cluster.cut_off.insert(GATEWAYS - 1);
        line.1[0].is_past_suspicion = is_past_suspicion;
        assert_eq!(cluster.refuses(GATEWAYS - 1, Some(7), &mut line), !is_past_suspicion);
    }
}

#[test]
fn a_gateway_whose_dials_are_refused_shrinks_no_quorum() {
    let (mut cluster, alone) = (Cluster::new(), GATEWAYS - 1);
    cluster.cut_off.insert(alone);
    (0..alone).for_each(|it| cluster.running.get_mut(&alone).unwrap().note_death(address(it), Time::ZERO));
    assert!(!cluster.takes_a_watch(alone));
    cluster.wait(70);
    assert!(cluster.refuses(alone, Some(8), &mut Line::default()));
}

#[test]
fn an_inquiry_reaches_holders_that_are_restarting() {
    let (mut cluster, asker, mut line) = (Cluster::new(), GATEWAYS - 1, Line::default());
    cluster.cut_off.insert(asker);
    for _ in 0..30 {
        let moves = cluster.running.get_mut(&asker).unwrap();
        assert!(!moves.has_inquired((callers(0), Some(7)), (&mut line.1, &Weak::new()), cluster.now));
        (0..asker).for_each(|it| moves.note_death(address(it), cluster.now));
        cluster.step();
    }
    cluster.cut_off.clear();
    assert!(!cluster.refuses(asker, Some(7), &mut line));
}

#[test]
fn a_gateway_that_has_left_stops_writing_to_one_that_is_gone() {
    for has_refused in [false, true] {
        let mut cluster = Cluster::new();
        cluster.wait(1);
        let (ranking, now) = (ranking(2..GATEWAYS), cluster.now);
        cluster.running.values_mut().for_each(|it| follow(it, &ranking, now));
        cluster.wait(1);
        let leaver = cluster.running.get_mut(&1).unwrap();
        if has_refused {
            leaver.note_death(address(0), cluster.now);
        }
        let later = (1..30).flat_map(|second| leaver.step(cluster.now + Duration::from_secs(second)).letters);
        let told = BTreeSet::from_iter(later.map(|letter| letter.to));
        assert_eq!([0, 2].map(|it| told.contains(&address(it))), [!has_refused, true]);
    }
}
