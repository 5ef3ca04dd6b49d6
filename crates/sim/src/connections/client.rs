//! Clients with the worst habits of stock libraries.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::IpAddr;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::slots::slot_of;
use ebb_resp::command;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::gateway::{Gateway, Store};
use super::wire::{self, End, Path};
use super::{OLD, Random};
use crate::environment::millis;
use crate::verdict::require;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    /// Each worker awaits a pipeline on a connection of its own, and sends it all again after a redirect, a timeout or
    /// a lost connection. A new map closes every connection to the old gateway.
    Pipelines,
    /// The same, with one worker, on a link over which a pipeline takes seconds.
    SlowPipelines,
    /// It awaits each reply within a transaction, and may then pause for seconds.
    Transactions,
    /// It never waits, and follows each redirect by itself.
    Stream,
    /// It never waits, and goes to the successor as soon as it has a notice.
    NoticedStream,
    /// A stream whose client also loads a map each second.
    ReloadingStream,
}

pub struct Client {
    habit: Habit,
    library: &'static str,
    timeout: Duration,
    source: IpAddr,
    path: Path,
    /// By its map.
    gateway: usize,
    workers: Vec<Worker>,
}

#[derive(Default)]
struct Worker {
    key: String,
    /// To each gateway.
    lines: [Option<Line>; 2],
    next_at: Time,
    /// The writes of its pipeline, and how many of them have been sent, have run and have been redirected.
    wanted: usize,
    sent: usize,
    ran: usize,
    moved: usize,
    is_in_a_transaction: bool,
    acknowledged: u64,
    /// Each write's place in the order of sending, and the count that it got.
    counts: Vec<(u64, u64)>,
    last_place: u64,
    /// Of a stream's redirected writes, which it sends again before any new one.
    redirected: VecDeque<u64>,
}

struct Line {
    socket: End,
    input: Vec<u8>,
    /// With each write's place.
    awaited: VecDeque<Option<u64>>,
    heard_at: Time,
}

impl Line {
    fn send(&mut self, requests: &[(&[&str], Option<u64>)], now: Time) {
        if self.awaited.is_empty() {
            self.heard_at = now;
        }
        self.awaited.extend(requests.iter().map(|(_, place)| *place));
        let bytes = Vec::from_iter(requests.iter().flat_map(|(words, _)| command(words)));
        self.socket.write_all(&bytes).expect("a wire doesn't fail");
    }

    fn next_reply(&mut self) -> Option<String> {
        if self.socket.has_bytes() {
            let _ = self.socket.read_to_end(&mut self.input);
        }
        let length = frame_length(&self.input)?;
        Some(String::from_utf8_lossy(self.input.drain(..length).as_slice()).into())
    }
}

fn frame_length(bytes: &[u8]) -> Option<usize> {
    let header = bytes.iter().position(|byte| *byte == b'\n')? + 1;
    let number = || String::from_utf8_lossy(&bytes[1..header - 2]).parse::<usize>().expect("it is a length");
    let parts = match bytes[0] {
        b'$' => return Some(header + number() + 2).filter(|length| *length <= bytes.len()),
        b'*' | b'>' => number(),
        b'%' => 2 * number(),
        _ => 0,
    };
    (0..parts).try_fold(header, |length, _| Some(length + frame_length(&bytes[length..])?))
}

impl Client {
    pub fn new(number: u8, random: &mut Random) -> Self {
        use Habit::*;
        let kinds = [
            (Pipelines, "redis-py", 5000),
            (Pipelines, "go-redis", 3000),
            (Pipelines, "unheard-of", 5000),
            (SlowPipelines, "redis-rs", 60_000),
            (Transactions, "redis-rs", 60_000),
            (Stream, "ioredis", 60_000),
            (Stream, "redis-rs", 60_000),
            (ReloadingStream, "ioredis", 60_000),
            (NoticedStream, "node-redis", 60_000),
        ];
        let &(habit, library, timeout) = kinds.choose(random).expect("there are some");
        let is_slow = matches!(habit, SlowPipelines | Transactions);
        let gap = if habit == SlowPipelines { random.random_range(5..80) } else { random.random_range(0..3) };
        let segment_bytes = if habit == SlowPipelines { 101 } else { 1448 };
        let workers = if habit == Pipelines { random.random_range(1..5) } else { 1 };
        let worker = |worker| Worker { key: format!("counter:{number}:{worker}"), ..Worker::default() };
        Self {
            habit,
            library,
            timeout: millis(timeout),
            // A slow client makes others at its address wait for as long as their patience lasts.
            source: [10, 1, u8::from(is_slow && random.random_bool(0.5)), random.random_range(0..2)].into(),
            path: Path { delay: millis(random.random_range(1..10)), segment_bytes, gap: millis(gap) },
            gateway: OLD,
            workers: (0..workers).map(worker).collect(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.workers.iter().any(|worker| worker.wanted > 0)
    }

    /// Nothing can spare a pipeline that is still arriving when its gateway goes, so a slow client is left connected.
    pub fn lose(&mut self, gateway: usize) {
        if self.habit != Habit::SlowPipelines {
            let has_pipelines = self.habit == Habit::Pipelines;
            self.workers.iter_mut().for_each(|worker| worker.close(gateway, has_pipelines));
            self.gateway = 1 - gateway;
        }
    }

    /// `mapped` is the gateway that a new map would name.
    pub fn step(
        &mut self,
        gateways: &mut [Gateway],
        mapped: usize,
        goes_on: bool,
        random: &mut Random,
        now: Time,
    ) {
        let is_stream = matches!(self.habit, Habit::Stream | Habit::NoticedStream | Habit::ReloadingStream);
        let mut reloads = self.habit == Habit::ReloadingStream && now.subsec_millis() == 0;
        for worker in &mut self.workers {
            reloads |= worker.receive(is_stream, self.timeout, self.habit, now);
        }
        if reloads && std::mem::replace(&mut self.gateway, mapped) != mapped && !is_stream {
            self.workers.iter_mut().for_each(|worker| worker.close(1 - mapped, true));
        }
        for worker in &mut self.workers {
            let is_waiting = worker.lines.iter().flatten().any(|line| !line.awaited.is_empty());
            if !is_waiting && worker.wanted > 0 && worker.sent == worker.wanted {
                require!(
                    Linearizable,
                    worker.ran == 0 || worker.moved == 0,
                    "a pipeline was redirected in part"
                );
                if worker.moved == 0 {
                    worker.wanted = 0;
                    worker.next_at =
                        if is_stream { worker.next_at } else { now + millis(random.random_range(0..60)) };
                }
                (worker.sent, worker.ran, worker.moved) = (0, 0, 0);
            }
            if now < worker.next_at || is_waiting && !is_stream {
                continue;
            }
            if is_stream && goes_on {
                (worker.wanted, worker.next_at) =
                    (worker.wanted + 1, now + millis(random.random_range(1..20)));
            } else if worker.wanted == 0 && goes_on {
                let is_lone = self.habit == Habit::Transactions || random.random_bool(0.5);
                worker.wanted = if is_lone { 1 } else { random.random_range(2..300) };
            }
            if worker.sent == worker.wanted {
                continue;
            }
            let Some(line) = &mut worker.lines[self.gateway] else {
                let (socket, far_end) = wire::connect(self.path);
                gateways[self.gateway].accept(self.source, far_end, now);
                let mut line = Line { socket, input: Vec::new(), awaited: VecDeque::new(), heard_at: now };
                let greeting: [(&[&str], _); 3] = [
                    (&["HELLO", "3", "AUTH", "default", "secret"], None),
                    (&["CLIENT", "SETINFO", "LIB-NAME", self.library], None),
                    (&["CLIENT", "MAINT_NOTIFICATIONS", "ON"], None),
                ];
                line.send(&greeting[..2 + usize::from(self.habit == Habit::NoticedStream)], now);
                worker.lines[self.gateway] = Some(line);
                continue;
            };
            let increment = ["INCR", &worker.key];
            if self.habit == Habit::Transactions && !std::mem::replace(&mut worker.is_in_a_transaction, true)
            {
                line.send(&[(&["MULTI"], None), (&increment, None)], now);
                worker.next_at = now + millis(*[1, 30, 700, 6000].choose(random).expect("there are some"));
                continue;
            }
            let words: &[&str] =
                if std::mem::take(&mut worker.is_in_a_transaction) { &["EXEC"] } else { &increment };
            let places = (worker.sent..worker.wanted).map(|_| {
                worker.last_place += 1;
                worker.redirected.pop_front().unwrap_or(worker.last_place)
            });
            line.send(&Vec::from_iter(places.map(|place| (words, Some(place)))), now);
            worker.sent = worker.wanted;
        }
    }

    /// Returns how many writes were acknowledged.
    pub fn check(&self, store: &Store) -> u64 {
        for Worker { key, acknowledged, counts, .. } in &self.workers {
            let (habit, count) = (self.habit, store.get(&slot_of(key.as_bytes())).copied().unwrap_or(0));
            require!(
                Linearizable,
                count == *acknowledged,
                "{habit:?}: {acknowledged} writes of {key} counted {count} times"
            );
            let mut counts = counts.clone();
            counts.sort_unstable();
            let is_in_order = counts.is_sorted_by_key(|(_, count)| count);
            require!(Linearizable, is_in_order, "{habit:?}: the writes of {key} lost their order");
        }
        self.workers.iter().map(|worker| worker.acknowledged).sum()
    }
}

impl Worker {
    /// Returns whether its client loads a new map.
    fn receive(&mut self, is_stream: bool, timeout: Duration, habit: Habit, now: Time) -> bool {
        let mut reloads = false;
        for gateway in 0..self.lines.len() {
            let Some(line) = &mut self.lines[gateway] else { continue };
            while let Some(reply) = line.next_reply() {
                reloads |= reply.contains("SMIGRATED") || reply.starts_with("-MOVED");
                if reply.starts_with('>') {
                    continue;
                }
                line.heard_at = now;
                let Some(place) = line.awaited.pop_front().expect("each reply has a request") else {
                    continue;
                };
                if let Some(count) = reply.strip_prefix(':') {
                    (self.ran, self.acknowledged) = (self.ran + 1, self.acknowledged + 1);
                    self.counts.push((place, count.trim().parse().expect("it is a number")));
                } else if reply.starts_with("-MOVED") && is_stream {
                    self.redirected.push_back(place);
                    self.sent -= 1;
                } else if reply.starts_with("-MOVED") {
                    self.moved += 1;
                } else {
                    let may_be_cut_off = matches!(habit, Habit::SlowPipelines | Habit::Transactions);
                    let is_fair =
                        reply.starts_with("-UNCERTAIN") && (may_be_cut_off || !reply.contains("sealed"));
                    require!(Invariant, is_fair, "{habit:?} got {reply}");
                }
            }
            let has_timed_out = !line.awaited.is_empty() && now > line.heard_at + timeout;
            if has_timed_out || line.socket.has_ended() {
                self.close(gateway, !is_stream);
                reloads = true;
            }
        }
        reloads
    }

    /// Whatever was open on the connection is sent again, and its caller hears only of that.
    fn close(&mut self, gateway: usize, resends_all: bool) {
        let Some(line) = self.lines[gateway].take() else { return };
        let open = line.awaited.iter().flatten().count();
        self.is_in_a_transaction = false;
        if resends_all && (open > 0 || self.moved > 0) {
            self.acknowledged -= self.ran as u64;
            (self.sent, self.ran, self.moved) = (0, 0, 0);
        } else {
            self.sent -= open;
        }
    }
}
