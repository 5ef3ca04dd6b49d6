//! Clients with the worst habits of stock libraries.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::slots::slot_of;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::gateway::{Gateway, Store};
use super::line::{Line, STOPOVER};
use super::wire::Path;
use super::{NEW, OLD, Random, address};
use crate::environment::millis;
use crate::verdict::require;

/// What the clients of one run have in common.
#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    /// All are ioredis at one address, and raise one counter.
    pub is_alike: bool,
    /// One that loads maps may follow its redirect only after the hand-over.
    pub may_be_late: bool,
    /// One of those that are alike has had a whole burst redirected, whose order no ticket proves.
    pub is_fenced: bool,
}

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
    /// A stream whose client also loads a map each second, and often just before it follows a redirect.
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
    pub crowd: Crowd,
    /// ioredis's: when it follows its redirects, when its next map arrives, and the role in which it has the unlisted port.
    follows_at: Option<Time>,
    map_due: Option<Time>,
    is_stopover_a_replica: Option<bool>,
    workers: Vec<Worker>,
}

#[derive(Default)]
struct Worker {
    key: String,
    lines: [Option<Line>; 3],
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
    redirected_to: usize,
    had_a_burst_redirected: bool,
}

impl Client {
    pub fn new(number: u8, crowd: Crowd, random: &mut Random) -> Self {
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
        let kinds = Vec::from_iter(kinds.into_iter().filter(|kind| kind.1 == "ioredis" || !crowd.is_alike));
        let &(habit, library, timeout) = kinds.choose(random).expect("there are some");
        let is_slow = matches!(habit, SlowPipelines | Transactions);
        let gap = if habit == SlowPipelines { random.random_range(5..80) } else { random.random_range(0..3) };
        let segment_bytes = if habit == SlowPipelines { 101 } else { 1448 };
        let workers = if habit == Pipelines { random.random_range(1..5) } else { 1 };
        let number = if crowd.is_alike { 0 } else { number };
        let worker = |worker| Worker { key: format!("counter:{number}:{worker}"), ..Worker::default() };
        Self {
            habit,
            library,
            timeout: millis(timeout),
            // A slow client makes others at its address wait for as long as their patience lasts.
            source: [
                10,
                1,
                u8::from(is_slow && random.random_bool(0.5)),
                u8::from(!crowd.is_alike && random.random_bool(0.5)),
            ]
            .into(),
            path: Path { delay: millis(random.random_range(1..10)), segment_bytes, gap: millis(gap) },
            gateway: OLD,
            crowd,
            follows_at: None,
            map_due: None,
            is_stopover_a_replica: None,
            workers: (0..workers).map(worker).collect(),
        }
    }

    pub fn has_had_a_burst_redirected(&self) -> bool {
        self.workers.iter().any(|worker| worker.had_a_burst_redirected)
    }

    pub fn is_busy(&self) -> bool {
        self.workers.iter().any(|worker| worker.wanted > 0)
    }

    /// Nothing can spare a pipeline that is still arriving when its gateway goes, so a slow client is left connected.
    pub fn lose(&mut self, gateway: usize) {
        if self.habit != Habit::SlowPipelines {
            let has_pipelines = self.habit == Habit::Pipelines;
            self.workers.iter_mut().for_each(|worker| worker.close(gateway, has_pipelines));
            self.gateway = if self.gateway == gateway { 1 - gateway } else { self.gateway };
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
            reloads |= worker.receive(is_stream, self.timeout, self.habit, self.crowd, now);
        }
        if self.library == "ioredis" {
            self.move_like_ioredis(gateways, mapped, reloads, random, now);
        } else if reloads && std::mem::replace(&mut self.gateway, mapped) != mapped && !is_stream {
            self.workers.iter_mut().for_each(|worker| worker.close(1 - mapped, true));
        }
        for worker in &mut self.workers {
            if self.library == "redis-rs" && !worker.redirected.is_empty() {
                worker.follow_redirects(gateways, (self.source, self.library, false), self.path, now);
            }
            let is_waiting = worker.lines.iter().flatten().any(|line| !line.awaited.is_empty())
                || self.follows_at.is_some();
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
                let burst = if self.crowd.is_alike { random.random_range(1..4) } else { 1 };
                (worker.wanted, worker.next_at) =
                    (worker.wanted + burst, now + millis(random.random_range(1..20)));
            } else if worker.wanted == 0 && goes_on {
                let is_lone = self.habit == Habit::Transactions || random.random_bool(0.5);
                worker.wanted = if is_lone { 1 } else { random.random_range(2..300) };
            }
            let postponed = if self.follows_at.is_some() { worker.redirected.len() } else { 0 };
            if worker.sent + postponed == worker.wanted {
                continue;
            }
            let Some(line) = &mut worker.lines[self.gateway] else {
                let who = (self.source, self.library, self.habit == Habit::NoticedStream);
                worker.lines[self.gateway] = Some(Line::open(gateways, self.gateway, who, self.path, now));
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
            let places = (worker.sent + postponed..worker.wanted).map(|_| {
                worker.last_place += 1;
                worker.redirected.pop_front_if(|_| postponed == 0).unwrap_or(worker.last_place)
            });
            line.send(&Vec::from_iter(places.map(|place| (words, Some(place)))), now);
            worker.sent = worker.wanted - postponed;
        }
    }

    /// It sends everything to a redirect's node until its next map has arrived.
    fn move_like_ioredis(
        &mut self,
        gateways: &mut [Gateway],
        mapped: usize,
        reloads: bool,
        random: &mut Random,
        now: Time,
    ) {
        if self.follows_at.is_none() && !self.workers[0].redirected.is_empty() {
            self.follows_at = Some(now);
            if self.habit == Habit::ReloadingStream && random.random_bool(0.7) {
                let delay = if self.crowd.may_be_late { 4000 } else { random.random_range(1..40) };
                (self.map_due, self.follows_at) = (Some(now), Some(now + millis(delay)));
            }
        }
        let follows = self.follows_at.take_if(|at| *at <= now).is_some();
        let mut sends = Vec::<(&[&str], _)>::new();
        let worker = &mut self.workers[0];
        let (to, increment) = (worker.redirected_to, ["INCR", &worker.key]);
        if follows {
            if to == STOPOVER && worker.lines[to].is_none() && random.random_bool(0.5) {
                // As when the next map comes before the connection is ready.
                sends.push((&["READONLY"], None));
            }
            if to == STOPOVER && self.is_stopover_a_replica.replace(false) == Some(true) {
                sends.push((&["READWRITE"], None));
            }
            (self.gateway, worker.sent) = (to, worker.sent + worker.redirected.len());
            sends.extend(worker.redirected.drain(..).map(|place| (&increment[..], Some(place))));
        }
        if reloads || follows {
            self.map_due.get_or_insert(now + millis(random.random_range(1..60)));
        }
        if self.map_due.take_if(|at| *at <= now).is_some() {
            self.gateway = mapped;
            if mapped == NEW && self.is_stopover_a_replica.replace(true) == Some(false) {
                sends.push((&["READONLY"], None));
            }
        }
        if !sends.is_empty() {
            // Calls queue for a new connection, and later ones to the main port can leave first.
            let gap = if to == STOPOVER { millis(random.random_range(0..20)) } else { self.path.gap };
            let (who, path) = ((self.source, self.library, false), Path { gap, ..self.path });
            worker.lines[to]
                .get_or_insert_with(|| Line::open(gateways, to, who, path, now))
                .send(&sends, now);
        }
    }

    /// Adds its acknowledged writes to `expected`.
    pub fn check(&self, expected: &mut Store) {
        for Worker { key, acknowledged, counts, .. } in &self.workers {
            let habit = self.habit;
            *expected.entry(slot_of(key.as_bytes())).or_default() += acknowledged;
            let mut counts = counts.clone();
            counts.sort_unstable();
            let swapped = counts.windows(2).find(|pair| pair[0].1 > pair[1].1);
            require!(
                Linearizable,
                swapped.is_none(),
                "{habit:?} in {:?}: the writes of {key} lost their order at {swapped:?}",
                self.crowd
            );
        }
    }
}

impl Worker {
    fn follow_redirects(
        &mut self,
        gateways: &mut [Gateway],
        who: (IpAddr, &str, bool),
        path: Path,
        now: Time,
    ) {
        let (to, increment) = (self.redirected_to, ["INCR", &self.key]);
        let sends = Vec::from_iter(self.redirected.drain(..).map(|place| (&increment[..], Some(place))));
        self.sent += sends.len();
        self.lines[to].get_or_insert_with(|| Line::open(gateways, to, who, path, now)).send(&sends, now);
    }

    /// Returns whether its client loads a new map.
    fn receive(&mut self, is_stream: bool, timeout: Duration, habit: Habit, crowd: Crowd, now: Time) -> bool {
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
                    self.had_a_burst_redirected |= self.redirected.len() > 1;
                    self.redirected_to =
                        if reply.contains(&address(NEW).to_string()) { NEW } else { STOPOVER };
                    self.sent -= 1;
                } else if reply.starts_with("-MOVED") || reply.starts_with("-ASK") {
                    self.moved += 1;
                } else {
                    let may_be_cut_off =
                        matches!(habit, Habit::SlowPipelines | Habit::Transactions) || crowd.may_be_late;
                    let may_be_unordered = habit != Habit::Stream && !reply.contains("sealed")
                        || crowd.is_fenced && reply.contains("changing its gateway");
                    let is_fair = reply.starts_with("-UNCERTAIN")
                        && (may_be_cut_off || may_be_unordered || reply.contains("stalled"));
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
