//! Records a light, varied load in full, and checks afterwards that it is linearizable.
//!
//! Requests work on *pairs* of keys in one slot, so the check also covers the atomicity of multi-key commands
//! and transactions. Checking takes time exponential in a pair's uncertain writes, so a pair is retired after a
//! few of those, or after some hundred requests. From then on it is only read.

mod model;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use porcupine_rs::{CheckResult, Operation};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::model::{Call, Command, Pair};
use crate::{CallError, Client};

const CLIENTS: u64 = 8;
const LIVE_PAIRS: usize = 32;
const CALLS_ON_A_PAIR: usize = 200;
const UNCERTAIN_CALLS_ON_A_PAIR: usize = 2;
const PAUSE_BETWEEN_CALLS: Duration = Duration::from_millis(5);
/// Short, so that a client stuck on one shard soon turns to the others.
const PATIENCE: Duration = Duration::from_secs(2);
const CHECK_TIMEOUT_FOR_A_PAIR: Duration = Duration::from_secs(60);

pub struct Recorder {
    url: String,
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<()>>,
}

/// Of a history that passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub answered: usize,
    pub uncertain: usize,
    pub pairs: usize,
}

struct Shared {
    run: u32,
    origin: Instant,
    stopping: AtomicBool,
    history: Mutex<History>,
}

struct History {
    pairs: Vec<Vec<Operation<Pair>>>,
    live: Vec<usize>,
}

impl Recorder {
    pub fn start(url: &str, seed: u64) -> anyhow::Result<Self> {
        Self::start_at(&[url], seed)
    }

    /// Its clients take turns among these URLs of one cluster, and share their keys.
    pub fn start_at(urls: &[&str], seed: u64) -> anyhow::Result<Self> {
        let history =
            Mutex::new(History { pairs: vec![Vec::new(); LIVE_PAIRS], live: (0..LIVE_PAIRS).collect() });
        let shared =
            Arc::new(Shared { run: rand::random(), origin: Instant::now(), stopping: false.into(), history });
        let mut recorder = Self { url: urls[0].into(), shared, clients: Vec::new() };
        for (number, url) in (0..CLIENTS).zip(urls.iter().cycle()) {
            let client = Client::connect(url)?.with_patience(PATIENCE);
            let random = SmallRng::seed_from_u64(seed.wrapping_mul(CLIENTS).wrapping_add(number));
            let shared = recorder.shared.clone();
            recorder.clients.push(thread::spawn(move || shared.send_until_stopped(client, random)));
        }
        Ok(recorder)
    }

    /// Calls answered so far.
    pub fn answered(&self) -> usize {
        self.shared.history.lock().unwrap().summary().answered
    }

    /// Stops the clients, reads every pair once more, and checks the whole history. A pair that cannot be read,
    /// or that the checker cannot decide in time, is a failure.
    pub fn finish(mut self) -> anyhow::Result<Summary> {
        self.shared.stopping.store(true, Ordering::Relaxed);
        for client in self.clients.drain(..) {
            client.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
        ensure!(self.answered() > 0, "no request was answered, so there is nothing to check");
        let mut client = Client::connect(&self.url)?.with_patience(Duration::from_secs(60));
        let pairs = self.shared.history.lock().unwrap().pairs.len();
        for pair in 0..pairs {
            self.shared.call(&mut client, pair, Command::GetBoth).context("cannot read a key back")?;
        }
        let history = self.shared.history.lock().unwrap();
        for (pair, calls) in history.pairs.iter().enumerate() {
            let problem = match porcupine_rs::check_operations_timeout(calls, CHECK_TIMEOUT_FOR_A_PAIR) {
                CheckResult::Ok => continue,
                CheckResult::Illegal => "is not linearizable",
                CheckResult::Unknown => "could not be checked in time",
            };
            let keys = self.shared.keys(pair);
            let slot = ebb_protocol::slots::slot_of(keys[0].as_bytes());
            bail!("the history of {keys:?} in slot {slot} {problem}:\n{}", describe(calls));
        }
        Ok(history.summary())
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    fn send_until_stopped(&self, mut client: Client, mut random: SmallRng) {
        while !self.stopping.load(Ordering::Relaxed) {
            let (pair, command) = self.history.lock().unwrap().choose(&mut random);
            // A failure is part of the history.
            let _ = self.call(&mut client, pair, command);
            thread::sleep(PAUSE_BETWEEN_CALLS);
        }
    }

    fn call(&self, client: &mut Client, pair: usize, command: Command) -> Result<(), CallError> {
        let call_time = self.now();
        let result = command.send(client, &self.keys(pair));
        let (reply, return_time) = match &result {
            Ok(reply) => (Some(reply.clone()), self.now()),
            // It stays open for ever, so the checker may also place it after everything else: never, in effect.
            Err(CallError::Uncertain(_)) if command.is_write() => (None, i64::MAX),
            Err(_) => return result.map(drop),
        };
        let op = Call { command, reply };
        let operation = Operation { client_id: None, call_time, return_time, op, metadata: None };
        self.history.lock().unwrap().pairs[pair].push(operation);
        result.map(drop)
    }

    fn keys(&self, pair: usize) -> [String; 2] {
        ["a", "b"].map(|name| format!("history:{{{:08x}:{pair}}}:{name}", self.run))
    }

    fn now(&self) -> i64 {
        self.origin.elapsed().as_nanos() as i64
    }
}

impl History {
    fn choose(&mut self, random: &mut SmallRng) -> (usize, Command) {
        if random.random_ratio(1, 10) {
            return (random.random_range(0..self.pairs.len()), Command::GetBoth);
        }
        // Squaring favours the first few, so that clients often meet on a pair.
        let pair = &mut self.live[(random.random::<f64>().powi(2) * LIVE_PAIRS as f64) as usize];
        let calls = &self.pairs[*pair];
        if calls.len() >= CALLS_ON_A_PAIR || count_uncertain(calls) >= UNCERTAIN_CALLS_ON_A_PAIR {
            *pair = self.pairs.len();
            self.pairs.push(Vec::new());
        }
        let latest = self.pairs[*pair].last().map(|operation| operation.op.command);
        (*pair, Command::random(random, latest))
    }

    fn summary(&self) -> Summary {
        let uncertain = self.pairs.iter().map(|calls| count_uncertain(calls)).sum();
        let answered = self.pairs.iter().map(Vec::len).sum::<usize>() - uncertain;
        Summary { answered, uncertain, pairs: self.pairs.len() }
    }
}

fn count_uncertain(calls: &[Operation<Pair>]) -> usize {
    calls.iter().filter(|operation| operation.op.reply.is_none()).count()
}

fn describe(calls: &[Operation<Pair>]) -> String {
    let line = |Operation { call_time, return_time, op, .. }: &Operation<Pair>| {
        let [from, to] = [call_time, return_time].map(|&nanoseconds| nanoseconds as f64 / 1e9);
        match &op.reply {
            Some(reply) => format!("{from:.6} to {to:.6} s  {:?} -> {reply:?}\n", op.command),
            None => format!("{from:.6} s  {:?} -> uncertain\n", op.command),
        }
    };
    calls.iter().map(line).collect()
}
