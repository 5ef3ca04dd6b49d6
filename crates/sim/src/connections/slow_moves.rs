//! Moves that outlast their timers, as they were captured on a slow link. Every call is the same `INCR`.

use std::net::IpAddr;

use ebb_gateway::hand_over::{HandOver, Purpose};
use ebb_gateway::moves::Letter;
use ebb_protocol::Time;

use super::gateway::{Gateway, Store};
use super::line::{Line, STOPOVER};
use super::wire::Path;
use super::{NEW, OLD, address};
use crate::environment::millis;

const SOURCE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 1, 0, 1));
const CALL: &[&str] = &["INCR", "counter"];

struct Move {
    now: Time,
    gateways: [Gateway; 2],
    store: Store,
    is_store_stalled: bool,
    /// Each with when it arrives.
    post: Vec<(Time, Letter)>,
    letters_take: Time,
    hand_over: Option<HandOver>,
    who: (IpAddr, &'static str, bool),
    last_place: u64,
    /// Of each call that ran, its place and its reply.
    counts: Vec<(u64, u64)>,
}

impl Move {
    /// Returns once the client's line is sealed.
    fn begin(library: &'static str, takes_notices: bool, letters_take: u64) -> (Self, Line) {
        crate::trace::enter(Time::ZERO, None);
        let mut it = Self {
            now: Time::ZERO,
            gateways: [OLD, NEW].map(|it| Gateway::new(it, Default::default())),
            store: Store::default(),
            is_store_stalled: false,
            post: Vec::new(),
            letters_take: millis(letters_take),
            hand_over: None,
            who: (SOURCE, library, takes_notices),
            last_place: 0,
            counts: Vec::new(),
        };
        let mut old = it.open(OLD);
        it.wait(5000);
        it.call(&mut old, 1);
        it.wait(10);
        it.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, it.now));
        it.gateways[OLD].moves.borrow_mut().set_handing_over(true, it.now);
        it.hand_over = Some(HandOver::new(Purpose::Seal, 1, address(OLD), it.now));
        it.wait(900);
        (it, old)
    }

    fn open(&mut self, to: usize) -> Line {
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: Time::ZERO };
        let line = Line::open(&mut self.gateways, to, self.who, path, self.now);
        // An event loop gives a connection its order as it accepts it.
        if let Some(work) = &self.hand_over {
            self.gateways[OLD].census(&work.plan(), self.now);
        }
        self.wait(5);
        line
    }

    fn wait(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += millis(1);
            let (now, mut letters) = (self.now, Vec::new());
            crate::trace::enter(now, None);
            for (number, gateway) in self.gateways.iter_mut().enumerate() {
                for (_, letter) in self.post.extract_if(.., |(at, it)| *at <= now && it.to == address(number))
                {
                    gateway.moves.borrow_mut().receive(letter, now);
                }
                letters.extend(gateway.run_errands(now));
                gateway.step(&mut self.store, self.is_store_stalled, now);
            }
            if let Some(work) = self.hand_over.as_mut().filter(|_| now.as_millis() % 10 == 0) {
                let old = &mut self.gateways[OLD];
                work.note_acknowledgements(&mut old.moves.borrow_mut());
                let introductions = work.advance(old.census(&work.plan(), now), now);
                letters.extend(
                    old.moves.borrow_mut().prepare(introductions.into_iter().map(|it| it.letter), now),
                );
            }
            let arrival = |it: &Letter| if it.to == it.from { now } else { now + self.letters_take };
            self.post.extend(letters.into_iter().map(|it| (arrival(&it), it)));
        }
    }

    /// Makes new calls, in one send.
    fn call(&mut self, line: &mut Line, count: u64) {
        line.send(&Vec::from_iter((1..=count).map(|it| (CALL, Some(self.last_place + it)))), self.now);
        self.last_place += count;
    }

    /// Returns the redirects among the replies.
    fn read(&mut self, line: &mut Line) -> Vec<(u64, String)> {
        let mut redirects = Vec::new();
        while let Some(reply) = line.next_reply() {
            let Some(Some(place)) = line.awaited.pop_front_if(|_| !reply.starts_with('>')) else { continue };
            if let Some(count) = reply.strip_prefix(':') {
                self.counts.push((place, count.trim().parse().unwrap()));
            } else if reply.starts_with("-MOVED") || reply.starts_with("-ASK") {
                redirects.push((place, reply));
            } else {
                assert!(reply.starts_with("-UNCERTAIN not run"), "{reply}");
            }
        }
        redirects
    }

    fn follow(&self, line: &mut Line, redirects: &[(u64, String)]) {
        assert!(!redirects.is_empty(), "nothing was redirected");
        for (place, reply) in redirects {
            let requests = [(&["ASKING"][..], None), (CALL, Some(*place))];
            line.send(&requests[usize::from(!reply.starts_with("-ASK"))..], self.now);
        }
    }

    /// The client must be able to go on, and each write that ran must have been answered, and in its order.
    fn check(mut self, mut line: Line) {
        self.wait(5000);
        self.call(&mut line, 1);
        self.wait(3000);
        self.read(&mut line);
        self.counts.sort_unstable();
        assert_eq!(self.counts.last().unwrap().0, self.last_place, "the last call didn't run");
        let ran = self.store[&ebb_protocol::slots::slot_of(CALL[1].as_bytes())];
        assert!(self.counts.iter().map(|it| it.1).eq(1..=ran), "{:?}", self.counts);
    }

    fn keeps_old_gateway_in_map(&self, asked: usize) -> bool {
        let moves = self.gateways[asked.min(NEW)].moves.borrow();
        moves.origins_of_stopovers(SOURCE, asked == STOPOVER, self.now).iter().any(|it| it.1 == address(OLD))
    }
}

#[test]
fn a_notified_client_may_follow_its_redirects_after_any_time() {
    for (library, pause) in [("node-redis", 600), ("node-redis", 60_000), ("", 600)] {
        let (mut it, mut old) = Move::begin(library, true, 5);
        for _ in 0..3 {
            it.call(&mut old, 1);
            it.wait(4);
        }
        it.wait(100);
        let mut new = it.open(NEW);
        for _ in 0..2 {
            it.call(&mut new, 3);
            it.wait(pause);
        }
        let redirects = it.read(&mut old);
        it.follow(&mut new, &redirects);
        it.check(new);
    }
}

#[test]
fn a_notified_client_that_awaits_its_replies_gets_no_error() {
    let (mut it, mut old) = Move::begin("node-redis", true, 5);
    it.call(&mut old, 1);
    it.wait(60_000);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.follow(&mut new, &redirects);
    it.wait(100);
    it.read(&mut new);
    assert_eq!(it.counts, [(1, 1), (2, 2)]);
    it.check(new);
}

#[test]
fn a_redirected_call_that_arrives_with_new_ones_is_refused_however_long_it_waits() {
    let (mut it, mut before_the_seal) = Move::begin("node-redis", false, 1);
    it.read(&mut before_the_seal);
    it.wait(5000);
    let mut old = it.open(OLD);
    it.wait(200);
    it.call(&mut old, 1);
    it.wait(100);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.call(&mut new, 2);
    // These fill its window.
    new.send(&[(&["GET", "other"][..], None); 1100], it.now);
    it.follow(&mut new, &redirects);
    it.is_store_stalled = true;
    it.wait(5000);
    it.is_store_stalled = false;
    it.check(new);
}

#[test]
fn maps_name_the_gateway_that_ioredis_is_leaving_though_its_pilot_was_given_up() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1);
    for _ in 0..20 {
        it.call(&mut old, 1);
        it.wait(300);
    }
    assert_eq!([OLD, STOPOVER, NEW].map(|at| it.keeps_old_gateway_in_map(at)), [true, true, false]);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.wait(2000);
    assert_eq!([OLD, STOPOVER].map(|at| it.keeps_old_gateway_in_map(at)), [false, true]);
    stopover.send(&[(&["READONLY"], None)], it.now);
    it.wait(10);
    assert!(!it.keeps_old_gateway_in_map(STOPOVER));
}

#[test]
fn ioredis_gets_every_reply_of_a_stopover_that_it_has_ended() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1);
    it.call(&mut old, 1);
    it.wait(50);
    it.letters_take = millis(1000);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.call(&mut stopover, 3);
    it.wait(900);
    stopover.socket.end_stream();
    it.wait(500);
    it.read(&mut stopover);
    assert_eq!(stopover.awaited, [], "it would send these again, behind later calls");
    assert!(stopover.socket.has_ended());
    let new = it.open(NEW);
    it.check(new);
}

#[test]
fn ioredis_gets_no_second_redirect_for_calls_that_crossed_the_first() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1500);
    for _ in 0..600 {
        it.call(&mut old, 1);
        it.wait(10);
    }
    it.wait(5000);
    assert_eq!(it.read(&mut old).len(), 1);
}

#[test]
fn new_calls_cannot_use_up_the_refusals_of_a_pilot_that_was_given_up() {
    for has_loaded_a_map in [false, true] {
        let (mut it, mut old) = Move::begin("ioredis", false, 1);
        it.call(&mut old, 3);
        it.wait(5000);
        let (redirects, mut stopover, mut new) = (it.read(&mut old), it.open(STOPOVER), it.open(NEW));
        it.follow(&mut stopover, &redirects[..1]);
        it.call(&mut stopover, 3);
        if has_loaded_a_map {
            stopover.send(&[(&["READONLY"], None)], it.now);
            it.wait(10);
            it.call(&mut new, 1);
            it.wait(5000);
            stopover.send(&[(&["READWRITE"], None)], it.now);
        }
        it.follow(&mut stopover, &redirects[1..]);
        stopover.send(&[(&["READONLY"], None)], it.now);
        it.wait(100);
        it.read(&mut stopover);
        it.check(new);
    }
}
