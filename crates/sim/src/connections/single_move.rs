//! One client's move, for stories that say what it does at each step. Every call is the same `INCR`.

use std::net::IpAddr;

use ebb_gateway::hand_over::{HandOver, Purpose};
use ebb_gateway::moves::Letter;
use ebb_protocol::Time;

use super::gateway::{Gateway, Store};
use super::line::Line;
use super::wire::Path;
use super::{NEW, OLD, address};
use crate::environment::millis;
use crate::verdict::require;

pub const SOURCE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 1, 0, 1));
pub const CALL: &[&str] = &["INCR", "counter"];

pub struct Move {
    pub now: Time,
    pub gateways: [Gateway; 2],
    pub store: Store,
    pub is_store_stalled: bool,
    /// Each with when it arrives.
    pub post: Vec<(Time, Letter)>,
    pub letters_take: Time,
    hand_over: Option<HandOver>,
    pub who: (IpAddr, &'static str, bool),
    pub last_place: u64,
    /// Of each call that ran, its place and its reply.
    pub counts: Vec<(u64, u64)>,
}

impl Move {
    /// Returns once the client's line is sealed.
    pub fn begin(library: &'static str, takes_notices: bool, letters_take: u64) -> (Self, Line) {
        let (mut it, old) = Self::at_rest(library, takes_notices, letters_take);
        it.seal();
        it.wait(900);
        (it, old)
    }

    /// The client has made one call at its old gateway.
    pub fn at_rest(library: &'static str, takes_notices: bool, letters_take: u64) -> (Self, Line) {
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
        (it, old)
    }

    pub fn seal(&mut self) {
        self.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, self.now));
        self.hand_over_for(Purpose::Seal);
    }

    #[cfg(test)]
    pub fn end_the_hand_over(&mut self) {
        self.hand_over = None;
        self.gateways[OLD].census(&Default::default(), self.now);
        self.gateways[OLD].moves.borrow_mut().set_handing_over(false, self.now);
    }

    fn hand_over_for(&mut self, purpose: Purpose) {
        self.gateways[OLD].moves.borrow_mut().set_handing_over(true, self.now);
        self.hand_over = Some(HandOver::new(purpose, 1, address(OLD), self.now));
    }

    pub fn open(&mut self, to: usize) -> Line {
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: Time::ZERO };
        let line = Line::open(&mut self.gateways, to, self.who, path, self.now);
        // An event loop gives a connection its order as it accepts it.
        if let Some(work) = &self.hand_over {
            self.gateways[OLD].census(&work.plan(), self.now);
        }
        self.wait(5);
        line
    }

    pub fn wait(&mut self, milliseconds: u64) {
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
            if self.gateways[OLD].must_spread && self.hand_over.is_none() {
                self.hand_over_for(Purpose::Spread);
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
    pub fn call(&mut self, line: &mut Line, count: u64) {
        line.send(&Vec::from_iter((1..=count).map(|it| (CALL, Some(self.last_place + it)))), self.now);
        self.last_place += count;
    }

    /// Returns the redirects among the replies.
    pub fn read(&mut self, line: &mut Line) -> Vec<(u64, String)> {
        let mut redirects = Vec::new();
        while let Some(reply) = line.next_reply() {
            let Some(Some(place)) = line.awaited.pop_front_if(|_| !reply.starts_with('>')) else { continue };
            if let Some(count) = reply.strip_prefix(':') {
                self.counts.push((place, count.trim().parse().expect("it is a number")));
            } else if reply.starts_with("-MOVED") || reply.starts_with("-ASK") {
                redirects.push((place, reply));
            } else {
                let is_fair =
                    reply.starts_with("-UNCERTAIN not run") || reply.contains("it was not run here");
                require!(Invariant, is_fair, "a call got {reply}");
            }
        }
        redirects
    }

    pub fn follow(&self, line: &mut Line, redirects: &[(u64, String)]) {
        require!(Convergence, !redirects.is_empty(), "nothing was redirected");
        for (place, reply) in redirects {
            let requests = [(&["ASKING"][..], None), (CALL, Some(*place))];
            line.send(&requests[usize::from(!reply.starts_with("-ASK"))..], self.now);
        }
    }

    /// Makes a call every 100 ms.
    pub fn keep_calling(&mut self, line: &mut Line, milliseconds: u64) {
        for _ in 0..milliseconds / 100 {
            self.call(line, 1);
            self.wait(100);
        }
    }

    /// The client must be able to go on, and each write that ran must have been answered, and in its order.
    pub fn check(mut self, mut line: Line) {
        self.wait(5000);
        self.call(&mut line, 1);
        self.wait(3000);
        self.read(&mut line);
        self.counts.sort_unstable();
        let has_gone_on = self.counts.last().is_some_and(|it| it.0 == self.last_place);
        require!(Convergence, has_gone_on, "the last call didn't run");
        let ran = self.store[&ebb_protocol::slots::slot_of(CALL[1].as_bytes())];
        let is_in_order = self.counts.iter().map(|it| it.1).eq(1..=ran);
        require!(Linearizable, is_in_order, "{ran} writes ran, and calls got {:?}", self.counts);
    }
}
