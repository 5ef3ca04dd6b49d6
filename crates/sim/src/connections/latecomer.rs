//! A client that wakes after a seal, and whose map changes before the last of three writes of one key.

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

pub struct Latecomer {
    lines: [Line; 3],
    /// When each write is to be sent, and on which line.
    sends: [Option<(Time, usize)>; 3],
    counts: [Option<u64>; 3],
    are_equal: bool,
    /// How long it takes to follow a redirect, unless that differs for each.
    delay: Option<Time>,
}

impl Latecomer {
    pub fn new(gateways: &mut [Gateway], random: &mut Random, now: Time) -> Self {
        let library =
            *["redis-py", "node-redis", "redis-rs", "unheard-of", ""].choose(random).expect("there are some");
        let who = ([10, 3, 0, 1].into(), library, random.random_bool(0.5));
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: millis(0) };
        let [early, late] = [OLD, NEW].map(|to| Some((now + millis(random.random_range(200..1000)), to)));
        Self {
            lines: [OLD, NEW, STOPOVER].map(|to| Line::open(gateways, to, who, path, now)),
            sends: [early, early, late],
            counts: [None; 3],
            // A pool sends nothing again until it has all its replies.
            are_equal: library != "redis-py" && random.random_bool(0.5),
            delay: (library != "redis-rs").then(|| millis(random.random_range(0..1500))),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.sends != [None; 3]
            || self.lines.iter().any(|it| !it.awaited.is_empty() && !it.socket.has_ended())
    }

    pub fn step(&mut self, random: &mut Random, now: Time) {
        for (place, send) in self.sends.iter_mut().enumerate() {
            if let Some((_, to)) = send.take_if(|(at, _)| *at <= now) {
                let words = WRITES[if self.are_equal { 0 } else { place }];
                self.lines[to].send(&[(words, Some(place as u64))], now);
            }
        }
        for line in &mut self.lines {
            while let Some(reply) = line.next_reply() {
                let Some(Some(place)) = line.awaited.pop_front_if(|_| !reply.starts_with('>')) else {
                    continue;
                };
                if reply.starts_with("-MOVED") {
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
