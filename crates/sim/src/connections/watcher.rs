//! A client that may change its gateway between a `WATCH` and its `EXEC`. To the toy store every watched key has
//! changed, so none of its transactions may run.

use std::net::IpAddr;

use ebb_protocol::Time;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::gateway::Gateway;
use super::line::Line;
use super::wire::Path;
use super::{OLD, Random};
use crate::environment::millis;
use crate::verdict::require;

pub struct Watcher {
    address: IpAddr,
    gateway: usize,
    /// It keeps those that it has left open.
    lines: [Option<Line>; 2],
    is_watching: bool,
    next_at: Time,
}

impl Watcher {
    pub fn new() -> Self {
        Self {
            address: [10, 2, 0, 0].into(),
            gateway: OLD,
            lines: [None, None],
            is_watching: false,
            next_at: Time::ZERO,
        }
    }

    pub fn lose(&mut self, gateway: usize) {
        // A NAT may give it another address once it has no connection.
        if self.lines[gateway].is_some()
            && self.lines[1 - gateway].is_none()
            && self.next_at.as_millis() % 2 == 1
        {
            self.address = [10, 2, 0, 1].into();
        }
        self.is_watching &= self.lines[gateway].take().is_none_or(|line| line.awaited.is_empty());
        self.gateway = 1 - gateway;
    }

    pub fn step(&mut self, gateways: &mut [Gateway], mapped: usize, random: &mut Random, now: Time) {
        if let Some(line) = &mut self.lines[self.gateway] {
            while let Some(reply) = line.next_reply() {
                line.awaited.pop_front();
                require!(Linearizable, !reply.starts_with(':'), "a transaction ran without its watch");
                self.is_watching &= !reply.starts_with('-');
            }
            if line.socket.has_ended() {
                self.is_watching &= line.awaited.is_empty();
                (self.lines[self.gateway], self.gateway) = (None, mapped);
            } else if !line.awaited.is_empty() {
                return;
            }
        }
        if now < self.next_at {
            return;
        }
        self.next_at = now + millis(*[1, 30, 700, 5000].choose(random).expect("there are some"));
        if random.random_bool(0.5) {
            self.gateway = mapped;
        }
        let who = (self.address, "ioredis", false);
        let path = Path { delay: millis(1), segment_bytes: 1448, gap: millis(0) };
        let line = self.lines[self.gateway]
            .get_or_insert_with(|| Line::open(gateways, self.gateway, who, path, now));
        match self.is_watching {
            true => line.send(&[(&["MULTI"], None), (&["INCR", "watched"], None), (&["EXEC"], None)], now),
            false => line.send(&[(&["WATCH", "watched"], None)], now),
        }
        self.is_watching = !self.is_watching;
    }
}
