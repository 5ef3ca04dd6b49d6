//! A client that wakes after a seal, and whose map changes between two writes of one key.

use ebb_protocol::Time;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::gateway::Gateway;
use super::line::Line;
use super::wire::Path;
use super::{NEW, OLD, Random};
use crate::environment::millis;
use crate::verdict::require;

const WRITES: [&[&str]; 2] = [&["INCR", "late"], &["DECR", "late"]];

pub struct Latecomer {
    lines: [Line; 2],
    /// When each write is to be sent, and to which gateway.
    sends: [Option<(Time, usize)>; 2],
    counts: [Option<u64>; 2],
}

impl Latecomer {
    pub fn new(gateways: &mut [Gateway], random: &mut Random, now: Time) -> Self {
        let library =
            ["redis-py", "node-redis", "redis-rs", "unheard-of", ""].choose(random).expect("there are some");
        let who = ([10, 3, 0, 1].into(), *library, random.random_bool(0.5));
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: millis(0) };
        Self {
            lines: [OLD, NEW].map(|to| Line::open(gateways, to, who, path, now)),
            sends: [OLD, NEW].map(|to| Some((now + millis(random.random_range(200..1000)), to))),
            counts: [None; 2],
        }
    }

    pub fn is_busy(&self) -> bool {
        self.sends != [None; 2]
            || self.lines.iter().any(|it| !it.awaited.is_empty() && !it.socket.has_ended())
    }

    pub fn step(&mut self, random: &mut Random, now: Time) {
        for (place, send) in self.sends.iter_mut().enumerate() {
            if let Some((_, to)) = send.take_if(|(at, _)| *at <= now) {
                self.lines[to].send(&[(WRITES[place], Some(place as u64))], now);
            }
        }
        for line in &mut self.lines {
            while let Some(reply) = line.next_reply() {
                let Some(Some(place)) = line.awaited.pop_front_if(|_| !reply.starts_with('>')) else {
                    continue;
                };
                if reply.starts_with("-MOVED") {
                    self.sends[place as usize] = Some((now + millis(random.random_range(0..1500)), NEW));
                }
                self.counts[place as usize] =
                    reply.strip_prefix(':').and_then(|count| count.trim().parse().ok());
            }
        }
        if let [Some(first), Some(second)] = self.counts {
            require!(Linearizable, first < second, "a redirected write ran after a later one");
        }
    }
}
