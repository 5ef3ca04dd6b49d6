//! Requests that a gateway must refuse because of what may have happened on another connection.

use std::io::Write;
use std::net::IpAddr;

use ebb_gateway::hand_over::{HandOver, Purpose};
use ebb_gateway::moves::Letter;
use ebb_gateway::ranking::{Candidate, Ranking};
use ebb_protocol::format::Features;
use ebb_protocol::{MemberId, Time};

use super::gateway::{Gateway, Store};
use super::line::{Line, STOPOVER};
use super::wire::Path;
use super::{NEW, OLD, address};
use crate::environment::millis;

const SOURCE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 1, 0, 1));
const WRITE: &[&str] = &["INCR", "key"];
const WATCH: &[&str] = &["WATCH", "key"];
const TRANSACTION: &[&[&str]] = &[&["MULTI"], WRITE, &["EXEC"]];

struct Pair {
    now: Time,
    gateways: [Gateway; 2],
    frozen: Option<usize>,
    is_stalled: bool,
    store: Store,
    post: Vec<Letter>,
    hand_over: Option<HandOver>,
}

impl Pair {
    fn new() -> Self {
        crate::trace::enter(Time::ZERO, None);
        let gateways = [OLD, NEW].map(|it| Gateway::new(it, Features::default()));
        let (store, post) = Default::default();
        let mut pair =
            Self { now: Time::ZERO, gateways, frozen: None, is_stalled: false, store, post, hand_over: None };
        pair.wait(5000);
        pair
    }

    fn open(&mut self, to: usize, library: &str) -> Line {
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: Time::ZERO };
        let mut line = Line::open(&mut self.gateways, to, (SOURCE, library, false), path, self.now);
        // An event loop gives a connection its order as it accepts it.
        if let Some(work) = &self.hand_over {
            self.gateways[OLD].census(&work.plan(), self.now);
        }
        self.ask(&mut line, &[]);
        line
    }

    fn wait(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += millis(1);
            let now = self.now;
            crate::trace::enter(now, None);
            for (number, gateway) in
                self.gateways.iter_mut().enumerate().filter(|it| Some(it.0) != self.frozen)
            {
                let letters = self.post.extract_if(.., |letter| letter.to == address(number));
                letters.for_each(|letter| gateway.moves.borrow_mut().receive(letter, now));
                self.post.extend(gateway.run_errands(now));
                gateway.step(&mut self.store, self.is_stalled, now);
            }
            if let Some(work) = self.hand_over.as_mut().filter(|_| now.as_millis().is_multiple_of(10)) {
                let old = &mut self.gateways[OLD];
                work.note_acknowledgements(&mut old.moves.borrow_mut());
                let letters =
                    work.advance(old.census(&work.plan(), now), now).into_iter().map(|it| it.letter);
                self.post.extend(old.moves.borrow_mut().prepare(letters, now));
            }
        }
    }

    /// Returns as soon as the last reply has come.
    fn ask(&mut self, line: &mut Line, requests: &[&[&str]]) -> Vec<String> {
        line.send(&Vec::from_iter(requests.iter().map(|words| (*words, None))), self.now);
        let (mut replies, limit) = (Vec::new(), self.now + millis(10_000));
        while !line.awaited.is_empty() {
            assert!(self.now < limit, "only {replies:?} came");
            self.wait(1);
            replies
                .extend(std::iter::from_fn(|| line.next_reply().inspect(|_| _ = line.awaited.pop_front())));
        }
        replies
    }

    fn last_reply(&mut self, line: &mut Line, requests: &[&[&str]]) -> String {
        self.ask(line, requests).pop().unwrap()
    }

    fn begin_to_seal_old(&mut self) {
        self.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, self.now));
        self.gateways[OLD].moves.borrow_mut().set_handing_over(true, self.now);
        self.hand_over = Some(HandOver::new(Purpose::Seal, 1, address(OLD), self.now));
    }

    fn seal_old(&mut self) {
        self.begin_to_seal_old();
        self.wait(6000);
    }

    /// The old gateway redirects a `WATCH`, and is then the client's own again.
    fn redirect_watch(&mut self) -> Line {
        self.seal_old();
        let mut line = self.open(OLD, "node-redis");
        self.wait(200);
        let reply = self.last_reply(&mut line, &[WATCH]);
        assert!(reply.starts_with("-MOVED"), "{reply}");
        self.hand_over = None;
        self.gateways[OLD].census(&Default::default(), self.now);
        self.gateways[OLD].moves.borrow_mut().set_handing_over(false, self.now);
        self.gateways.iter().for_each(|gateway| gateway.hear_of(OLD, self.now));
        self.wait(10_000);
        line
    }
}

fn is_not_run(reply: &str) -> bool {
    reply.starts_with("-UNCERTAIN not run")
}

#[test]
fn a_connection_that_is_older_than_a_freeze_starts_nothing_however_late_it_comes() {
    for library in ["ioredis", "node-redis", "redis-rs", "redis-py", "go-redis", "jedis"] {
        let mut pair = Pair::new();
        let mut old = pair.open(OLD, library);
        pair.frozen = Some(OLD);
        pair.wait(5000);
        pair.frozen = None;
        pair.wait(20_000);
        assert_eq!(pair.last_reply(&mut old, &[&["PING"]]), "+PONG\r\n");
        // The network holds up the end of the pipeline.
        old.send(&[(WRITE, None); 2], pair.now);
        pair.wait(500);
        let replies = pair.ask(&mut old, TRANSACTION);
        assert!(replies.len() == 5 && replies.iter().all(|it| is_not_run(it)), "{library}: {replies:?}");
        pair.wait(10);
        assert!(old.socket.has_ended() && pair.store.is_empty());
        let mut new = pair.open(OLD, library);
        assert_eq!(pair.last_reply(&mut new, &[WRITE]), ":1\r\n");
    }
}

#[test]
fn a_resent_pipeline_runs_once_however_cleanly_it_was_paced() {
    for library in ["redis-py", "go-redis"] {
        let (mut pair, part, parts) = (Pair::new(), [(WRITE, None); 40], 10);
        let mut first = pair.open(OLD, library);
        for _ in 0..parts {
            first.send(&part, pair.now);
            pair.wait(200);
        }
        first.socket.write_all(b"*2\r\n$4\r\nIN").unwrap();
        pair.wait(100);
        drop(first);
        pair.wait(1000);
        let before = pair.store.clone();
        assert_eq!(before.values().sum::<u64>(), 40 * parts);
        let mut second = pair.open(OLD, library);
        pair.ask(&mut second, &vec![WRITE; 40 * parts as usize]);
        assert_eq!(pair.store, before, "{library}");
    }
}

#[test]
fn a_refused_pipeline_stays_refused_if_its_sender_was_only_blocked_by_the_gateway() {
    let mut pair = Pair::new();
    let mut line = pair.open(OLD, "redis-py");
    pair.frozen = Some(OLD);
    line.send(&[(WRITE, None); 1000], pair.now);
    pair.wait(4000);
    pair.frozen = None;
    // Its window opens, and the rest takes a round trip to come.
    pair.wait(50);
    let replies = pair.ask(&mut line, &[WRITE; 10]);
    assert!(replies.len() == 1010 && replies.iter().all(|it| is_not_run(it)) && pair.store.is_empty());
}

/// Its client gives the connection up in the middle of a request.
fn give_up(pair: &mut Pair, mut line: Line) {
    line.socket.write_all(b"*2\r\n$4\r\nIN").unwrap();
    pair.wait(5);
    drop(line);
    pair.wait(5);
}

fn may_have_run(reply: &str) -> bool {
    reply.starts_with("-UNCERTAIN the same write")
}

#[test]
fn a_head_that_came_in_short_parts_runs_once_even_across_an_upgrade() {
    for (parts, upgrades) in
        [(2, false), (5, false), (1, true), (5, true), (12, false), (100, false), (12, true)]
    {
        let mut pair = Pair::new();
        let mut first = pair.open(OLD, "redis-py");
        for _ in 0..parts {
            first.send(&[(WRITE, None)], pair.now);
            pair.wait(200);
        }
        if upgrades {
            pair.gateways[OLD].upgrade(pair.now);
        }
        give_up(&mut pair, first);
        let mut second = pair.open(OLD, "redis-py");
        let replies = pair.ask(&mut second, &vec![WRITE; parts]);
        assert!(replies.iter().all(|it| may_have_run(it)), "{parts}, {upgrades}: {replies:?}");
        assert_eq!(pair.last_reply(&mut second, &[WRITE]), format!(":{}\r\n", parts + 1));
    }
}

#[test]
fn a_refused_pipeline_stays_refused_while_its_replies_are_unread() {
    let mut pair = Pair::new();
    let mut line = pair.open(OLD, "redis-py");
    pair.frozen = Some(OLD);
    line.send(&[(WRITE, None); 1000], pair.now);
    pair.wait(4000);
    pair.frozen = None;
    pair.wait(3000);
    let replies = pair.ask(&mut line, &[WRITE; 10]);
    assert!(replies.len() == 1010 && replies.iter().all(|it| is_not_run(it)) && pair.store.is_empty());
    assert_eq!(pair.last_reply(&mut line, &[WRITE]), ":1\r\n");
}

#[test]
fn a_refusal_that_is_passed_on_in_an_upgrade_ends_with_its_pipeline() {
    for (pause, has_a_rest) in (3000..3050).step_by(10).flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = Pair::new();
        let mut line = pair.open(OLD, "redis-py");
        pair.frozen = Some(OLD);
        line.send(&[(WRITE, None); 1000], pair.now);
        pair.wait(4000);
        pair.frozen = None;
        pair.wait(1000);
        pair.gateways[OLD].upgrade(pair.now);
        pair.wait(pause);
        let replies = pair.ask(&mut line, &vec![WRITE; has_a_rest.into()]);
        assert!(replies.len() >= 1000 && replies.iter().all(|it| is_not_run(it)));
        assert_eq!(pair.last_reply(&mut line, &[WRITE]), ":1\r\n", "{pause}");
    }
}

#[test]
fn a_loop_that_gives_a_connection_up_pays_for_no_more_calls_than_its_next_send_has() {
    for (send, needless) in [(1, 2), (5, 5)] {
        let mut pair = Pair::new();
        let mut first = pair.open(OLD, "redis-py");
        (0..200).for_each(|_| drop(pair.ask(&mut first, &[WRITE])));
        give_up(&mut pair, first);
        let mut second = pair.open(OLD, "redis-py");
        let refused = |replies: Vec<String>| replies.iter().filter(|it| may_have_run(it)).count();
        let errors = refused(pair.ask(&mut second, &vec![WRITE; send]));
        let later: usize = (0..50).map(|_| refused(pair.ask(&mut second, &[WRITE]))).sum();
        assert!(errors <= needless && later <= 2, "{send}: {errors}, {later}");
    }
}

#[test]
fn no_refusal_says_that_a_resend_has_not_run() {
    // The shortest pause makes the gateway refuse what it left unread, and the others are freezes.
    for pause in [4000, 6000, 40_000] {
        let mut pair = Pair::new();
        let [mut second, mut first] = [(); 2].map(|()| pair.open(OLD, "redis-py"));
        first.send(&[(WRITE, None)], pair.now);
        pair.wait(5);
        first.socket.write_all(b"*2\r\n$4\r\nIN").unwrap();
        pair.wait(5);
        // In a freeze the gateway gets to the resend before the end of the first connection.
        let first = (pause > 5000).then_some(first);
        pair.wait(5);
        pair.frozen = Some(OLD);
        drop(first);
        second.send(&[(WRITE, None)], pair.now);
        pair.wait(pause);
        pair.frozen = None;
        let reply = pair.last_reply(&mut second, &[]);
        assert!(may_have_run(&reply), "{pause}: {reply}");
        assert_eq!(pair.store.values().sum::<u64>(), 1);
    }
}

#[test]
fn a_sealed_gateway_does_not_redirect_a_resend() {
    let mut pair = Pair::new();
    let mut first = pair.open(OLD, "redis-py");
    pair.ask(&mut first, &[WRITE]);
    give_up(&mut pair, first);
    pair.seal_old();
    let mut second = pair.open(OLD, "redis-py");
    pair.wait(200);
    let reply = pair.last_reply(&mut second, &[WRITE]);
    assert!(may_have_run(&reply), "{reply}");
}

#[test]
fn a_pool_whose_call_came_in_a_freeze_is_refused_only_once() {
    let mut pair = Pair::new();
    let mut line = pair.open(OLD, "redis-py");
    pair.frozen = Some(OLD);
    pair.wait(3000);
    line.send(&[(WRITE, None)], pair.now);
    pair.wait(3000);
    pair.frozen = None;
    assert!(is_not_run(&pair.last_reply(&mut line, &[])));
    pair.wait(10);
    assert!(line.socket.has_ended());
}

#[test]
fn a_wait_at_the_gate_counts_towards_a_requests_patience() {
    for library in ["node-redis", "redis-rs"] {
        let mut pair = Pair::new();
        let mut stopped = pair.open(OLD, library);
        pair.ask(&mut stopped, &[WRITE]);
        pair.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, pair.now));
        // A neighbour that stops amid a request holds it up for a while.
        stopped.socket.write_all(b"*2\r\n$4\r\nIN").unwrap();
        let mut line = pair.open(NEW, library);
        pair.is_stalled = true;
        line.send(&[(WRITE, None)], pair.now);
        pair.wait(30_010);
        assert_eq!(line.next_reply().as_deref(), Some("-UNCERTAIN stalled\r\n"), "{library}");
    }
}

#[test]
fn a_ticket_of_the_last_move_sends_no_request_round_again_in_the_next() {
    let mut pair = Pair::new();
    let [mut early, mut late] = [(); 2].map(|()| pair.open(NEW, "redis-py"));
    pair.seal_old();
    let mut line = pair.open(OLD, "redis-py");
    pair.wait(200);
    assert!(pair.last_reply(&mut line, &[WRITE]).starts_with("-MOVED"));
    let mut resend = pair.open(NEW, "redis-py");
    assert_eq!(pair.last_reply(&mut resend, &[WRITE]), ":1\r\n");
    pair.wait(10_000);
    assert!(pair.last_reply(&mut early, &[WRITE]).starts_with("-ASK"));

    let mut back = HandOver::new(Purpose::Spread, 2, address(NEW), pair.now);
    let mut census = pair.gateways[NEW].census(&back.plan(), pair.now);
    census.clients.values_mut().for_each(|it| it.next_map.gateway = Some(address(OLD)));
    back.advance(census, pair.now);
    pair.gateways[NEW].census(&back.plan(), pair.now);
    let reply = pair.last_reply(&mut late, &[WRITE]);
    assert!(is_not_run(&reply), "{reply}");
}

#[test]
fn a_stream_is_let_go_soon_after_a_freeze() {
    for library in ["ioredis", "node-redis", "redis-rs"] {
        let mut pair = Pair::new();
        let mut old = pair.open(OLD, library);
        pair.frozen = Some(OLD);
        pair.wait(5000);
        pair.frozen = None;
        for _ in 0..50 {
            old.send(&[(WRITE, None)], pair.now);
            pair.wait(20);
        }
        let replies = Vec::from_iter(std::iter::from_fn(|| old.next_reply()));
        assert!(replies.len() >= 40 && replies.iter().all(|it| is_not_run(it)), "{library}: {replies:?}");
        assert!(old.socket.has_ended() && pair.store.is_empty());
    }
}

#[test]
fn a_call_that_crosses_a_close_does_not_run_behind_later_ones() {
    let libraries = ["ioredis", "node-redis", "redis-rs"];
    for (library, is_killed) in libraries.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut pair, crossing) = (Pair::new(), &["INCRBY", "key", "2"][..]);
        let mut old = pair.open(OLD, library);
        if is_killed {
            pair.gateways[OLD].kill_clients(pair.now);
        } else {
            pair.frozen = Some(OLD);
            pair.wait(5000);
            pair.frozen = None;
        }
        while !old.socket.has_ended() {
            old.send(&[(WRITE, None)], pair.now);
            pair.wait(20);
        }
        old.send(&[(crossing, None)], pair.now);
        pair.wait(5);
        drop(old);
        let mut new = pair.open(OLD, library);
        assert!(pair.last_reply(&mut new, &[&["INCRBY", "key", "3"]]).starts_with(':'));
        assert!(is_not_run(&pair.last_reply(&mut new, &[crossing])), "{library}");
        assert!(pair.last_reply(&mut new, &[crossing]).starts_with(':'));
    }
}

#[test]
fn a_killed_watcher_is_cut_before_its_own_close_can_pass_for_an_orderly_one() {
    let mut pair = Pair::new();
    let mut line = pair.open(OLD, "ioredis");
    assert_eq!(pair.last_reply(&mut line, &[WATCH]), "+OK\r\n");
    pair.gateways[OLD].kill_clients(pair.now);
    pair.wait(10);
    assert!(!pair.gateways[OLD].has_clients());
}

#[test]
fn a_client_that_stops_amid_a_request_loses_that_one_and_holds_up_no_neighbour() {
    for (pause, runs) in [(500, true), (3000, false)] {
        let mut pair = Pair::new();
        let mut stopped = pair.open(OLD, "ioredis");
        pair.ask(&mut stopped, &[WRITE]);
        pair.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, pair.now));
        let request = ebb_resp::command(WRITE);
        stopped.socket.write_all(&request[..10]).unwrap();
        let mut neighbour = pair.open(NEW, "ioredis");
        neighbour.send(&[(WRITE, None)], pair.now);
        pair.wait(pause);
        assert_eq!(neighbour.next_reply().as_deref(), (!runs).then_some(":2\r\n"));
        stopped.socket.write_all(&request[10..]).unwrap();
        pair.wait(500);
        let reply = stopped.next_reply().unwrap();
        assert!(if runs { reply == ":2\r\n" } else { is_not_run(&reply) }, "{reply}");
        assert!(pair.last_reply(&mut stopped, &[WRITE]).starts_with(':'));
    }
}

#[test]
fn a_write_waits_for_a_gateway_that_has_fallen_out_of_the_maps_until_that_would_refuse_earlier_ones() {
    let mut pair = Pair::new();
    let mut old = pair.open(OLD, "redis-rs");
    pair.frozen = Some(OLD);
    old.send(&[(WRITE, None)], pair.now);
    pair.wait(2000);
    let only = Candidate { member: MemberId(1), gateway: address(NEW), zone: None, is_leaving: false };
    let ranking = Ranking { candidates: vec![only], endpoint: None };
    pair.gateways[NEW].moves.borrow_mut().set_ranking(ranking, [address(NEW)].into(), pair.now);
    let mut new = pair.open(NEW, "redis-rs");
    assert_eq!(pair.last_reply(&mut new, &[WRITE]), ":1\r\n");
    pair.frozen = None;
    assert!(is_not_run(&pair.last_reply(&mut old, &[])));
}

#[test]
fn a_seal_leaves_an_idle_ioredis_connected_if_it_came_by_a_stopover() {
    let mut pair = Pair::new();
    let mut old = pair.open(OLD, "ioredis");
    pair.ask(&mut old, &[WRITE]);
    pair.begin_to_seal_old();
    while !pair.last_reply(&mut old, &[WRITE]).starts_with("-MOVED") {
        assert!(pair.now < millis(10_000), "it is never redirected");
        pair.wait(50);
    }
    let mut stopover = pair.open(STOPOVER, "ioredis");
    assert!(pair.last_reply(&mut stopover, &[WRITE]).starts_with(':'));
    let mut moved = pair.open(NEW, "ioredis");
    pair.ask(&mut moved, &[WRITE]);
    pair.wait(20_000);
    let mut later = pair.open(NEW, "ioredis");
    pair.ask(&mut later, &[WRITE]);
    pair.wait(5000);
    let mut seal = HandOver::new(Purpose::Seal, 2, address(NEW), pair.now);
    for _ in 0..1000 {
        seal.advance(pair.gateways[NEW].census_for(OLD, &seal.plan(), pair.now), pair.now);
        pair.wait(10);
    }
    assert_eq!([moved, later].map(|it| it.socket.has_ended()), [false, true]);
}

#[test]
fn a_stream_gets_its_first_redirects_though_its_calls_come_faster_than_tickets() {
    let mut pair = Pair::new();
    let mut line = pair.open(OLD, "ioredis");
    // The watch keeps it until the cut-off.
    pair.ask(&mut line, &[WATCH]);
    pair.begin_to_seal_old();
    for call in 0..10_000 {
        line.send(&[(&["INCR", &call.to_string()], None)], pair.now);
        pair.wait(1);
        let replies = Vec::from_iter(std::iter::from_fn(|| line.next_reply()));
        let redirects = replies.iter().filter(|it| it.starts_with("-MOVED")).count();
        if redirects > 0 {
            return assert!(redirects < 50, "{redirects} were kept back");
        }
    }
    panic!("it got no redirect");
}

#[test]
fn a_redirected_watch_stops_the_next_transaction_on_its_slot_here() {
    let other_slot: &[&[&str]] = &[&["MULTI"], &["INCR", "other"], &["EXEC"]];
    let cases: [(&[&[&str]], _, _); 7] = [
        (&[], TRANSACTION, false),
        (&[&["GET", "key"]], TRANSACTION, false),
        (&[], &[&["MULTI"], &["UNWATCH"], &["EXEC"]], false),
        (TRANSACTION, TRANSACTION, true),
        (&[&["UNWATCH"]], TRANSACTION, true),
        (&[&["MULTI"], &["DISCARD"]], TRANSACTION, true),
        (&[], other_slot, true),
    ];
    for (between, transaction, runs) in cases {
        let mut pair = Pair::new();
        let mut line = pair.redirect_watch();
        pair.ask(&mut line, between);
        let reply = pair.last_reply(&mut line, transaction);
        assert!(if runs { reply.starts_with(':') } else { is_not_run(&reply) }, "{between:?}: {reply}");
    }
}

#[test]
fn a_transaction_that_may_be_a_resend_is_answered_only_once_its_first_try_has_expired() {
    let mut pair = Pair::new();
    pair.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, pair.now));
    pair.wait(70_000);
    let mut first = pair.open(OLD, "redis-py");
    assert_eq!(pair.last_reply(&mut first, &[WATCH]), "+OK\r\n");
    let (mut second, frozen_at) = (pair.open(NEW, "redis-py"), pair.now);
    pair.frozen = Some(OLD);
    second.send(&Vec::from_iter(TRANSACTION.iter().chain([&WRITE]).map(|words| (*words, None))), pair.now);
    pair.wait(3500);
    assert!(pair.store.is_empty(), "the write behind it has run");
    let replies = pair.ask(&mut second, &[]);
    assert!(replies[2].starts_with("-UNCERTAIN this client") && replies[3] == ":1\r\n", "{replies:?}");
    assert!(pair.now < frozen_at + millis(4500), "its client has timed out");
}

#[test]
fn a_watch_fails_if_its_note_reaches_no_holder() {
    let mut pair = Pair::new();
    let mut line = pair.open(NEW, "redis-py");
    pair.frozen = Some(OLD);
    assert!(is_not_run(&pair.last_reply(&mut line, &[WATCH])));
    assert_eq!(pair.last_reply(&mut line, TRANSACTION), "_\r\n");
}
