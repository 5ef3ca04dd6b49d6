//! A client that wakes after a seal, and whose map changes before the last of three writes of one key.
//!
//! redis-rs may instead send the first to its standby, while it reconnects to its gateway.

use ebb_gateway::block::SidePort;
use ebb_protocol::Time;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::gateway::Gateway;
use super::line::{Line, STOPOVER};
use super::wire::Path;
use super::{NEW, OLD, Random, address};
use crate::environment::millis;
use crate::verdict::require;

const WRITES: [&[&str]; 3] = [&["INCR", "late"], &["DECR", "late"], &["INCRBY", "late", "2"]];
const SOURCE: [u8; 4] = [10, 3, 0, 1];
const PATH: Path = Path { delay: Time::from_millis(1), segment_bytes: 1448, gap: Time::ZERO };

pub struct Latecomer {
    lines: [Line; 3],
    /// When each write is to be sent, and on which line.
    sends: [Option<(Time, usize)>; 3],
    counts: [Option<u64>; 3],
    are_equal: bool,
    /// It sends nothing again until it has all its replies, and then one write at a time.
    is_pooled: bool,
    is_redirected: [bool; 3],
    /// How long it takes to follow a redirect, unless that differs for each.
    delay: Option<Time>,
}

impl Latecomer {
    pub fn open_standby(gateways: &mut [Gateway], now: Time) -> Line {
        let mut line = Line::open(gateways, NEW, (SOURCE.into(), "redis-rs", false), PATH, now);
        line.send(&[(&["PING"], None)], now);
        line
    }

    pub fn new(gateways: &mut [Gateway], standby: Option<Line>, random: &mut Random, now: Time) -> Self {
        let library =
            *["redis-py", "node-redis", "redis-rs", "unheard-of", ""].choose(random).expect("there are some");
        let who = (SOURCE.into(), library, random.random_bool(0.5));
        let [early, late] = [OLD, NEW].map(|to| Some((now + millis(random.random_range(200..1000)), to)));
        let mut it = Self {
            lines: [OLD, NEW, STOPOVER].map(|to| Line::open(gateways, to, who, PATH, now)),
            sends: [early, early, late],
            counts: [None; 3],
            are_equal: random.random_bool(0.5),
            is_pooled: library == "redis-py",
            is_redirected: [false; 3],
            delay: (library != "redis-rs").then(|| millis(random.random_range(0..1500))),
        };
        if let Some(standby) = standby.filter(|_| library == "redis-rs" && random.random_bool(0.5)) {
            (it.lines[NEW], it.sends) = (standby, [late, early, early]);
        }
        it
    }

    pub fn is_busy(&self) -> bool {
        self.sends != [None; 3] || self.awaits_a_reply()
    }

    fn awaits_a_reply(&self) -> bool {
        self.lines.iter().any(|it| !it.awaited.is_empty() && !it.socket.has_ended())
    }

    fn is_its_turn(&self, place: usize) -> bool {
        let goes_first = |it: usize| self.sends[it].is_some() && (it < place || !self.is_redirected[it]);
        !(self.is_pooled && self.is_redirected[place] && (self.awaits_a_reply() || (0..3).any(goes_first)))
    }

    pub fn step(&mut self, random: &mut Random, now: Time) {
        for place in 0..3 {
            let is_its_turn = self.is_its_turn(place);
            if let Some((_, to)) = self.sends[place].take_if(|(at, _)| *at <= now && is_its_turn) {
                let words = WRITES[if self.are_equal { 0 } else { place }];
                self.lines[to].send(&[(words, Some(place as u64))], now);
            }
        }
        for line in &mut self.lines {
            while let Some(reply) = line.next_reply() {
                let Some(Some(place)) = line.awaited.pop_front_if(|_| !reply.starts_with('>')) else {
                    continue;
                };
                if reply.starts_with("-MOVED") || reply.starts_with("-ASK") {
                    self.is_redirected[place as usize] = true;
                    let is_unlisted = reply.contains(&SidePort::UNLISTED.at(address(NEW)).to_string());
                    let delay = self.delay.unwrap_or_else(|| millis(random.random_range(0..1500)));
                    self.sends[place as usize] =
                        Some((now + delay, if is_unlisted { STOPOVER } else { NEW }));
                }
                self.counts[place as usize] =
                    reply.strip_prefix(':').and_then(|count| count.trim().parse().ok());
            }
        }
        require!(
            Linearizable,
            self.counts.iter().flatten().is_sorted(),
            "a redirected write ran after a later one"
        );
    }
}
