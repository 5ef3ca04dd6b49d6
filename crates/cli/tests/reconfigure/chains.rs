//! Seeded chains of random requests, with operator kills and mass deletions between and during them.
//!
//! `EBB_CHAINS` sets how many run, and `EBB_FIRST_CHAIN` the first seed. A seed fixes the requests and the
//! pauses between them, but not how the processes interleave.

use std::sync::Mutex;
use std::time::Duration;

use rand::prelude::*;

use super::loaded::{Loaded, words};
use crate::support::{Outcome, number, setting};

const ZONES: [char; 6] = ['a', 'b', 'c', 'd', 'e', 'f'];
const REQUESTS: usize = 8;
/// A drain then takes about as long as a few of the pauses between requests.
const DRAIN_RATE: &str = "drainRate: 1MiB";

#[test]
fn chains_of_random_requests_end_converged_on_the_last_accepted_spec() {
    let first = setting("EBB_FIRST_CHAIN", 0);
    let seeds = Mutex::new(first..first + setting("EBB_CHAINS", 3));
    let next_seed = || seeds.lock().unwrap().next();
    let failed = Mutex::new(Vec::new());
    let at_once = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(6));
    std::thread::scope(|scope| {
        for _ in 0..at_once {
            scope.spawn(|| {
                for seed in std::iter::from_fn(next_seed) {
                    if std::panic::catch_unwind(|| run_chain(seed)).is_err() {
                        eprintln!("chain {seed} FAILED");
                        failed.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [0; 0], "these seeds failed");
}

fn run_chain(seed: u64) {
    let db = Loaded::start("a=2,b=2,c=2,d=2,e=2,f=2", &format!("members: 8, {DRAIN_RATE}"));
    let mut chain = Chain { db: &db, seed, random: StdRng::seed_from_u64(seed), members: Some(8) };
    for _ in 0..REQUESTS {
        chain.request();
        chain.linger();
        chain.disturb();
        chain.linger();
    }
    let members = chain.members;
    db.ok("resume db");
    assert!(members.is_none_or(|members| members == number(&db.spec()["members"])));
    let counts = db.finish();
    eprintln!("chain {seed} passed, with {} writes acknowledged", counts.writes);
}

struct Chain<'a> {
    db: &'a Loaded,
    seed: u64,
    random: StdRng,
    /// The size last accepted. After a cancel, only the orchestrator knows.
    members: Option<u64>,
}

impl Chain<'_> {
    fn request(&mut self) {
        let size = self.random.random_range(4..=12);
        let host = format!("{}-{}", ZONES.choose(&mut self.random).unwrap(), self.random.random_range(1..=2));
        match self.random.random_range(0..16) {
            0..4 => self.resize(size, self.run(&format!("scale db --members {size}"))),
            4 => self.rezone(),
            5 | 6 => {
                self.run("cancel db");
                self.members = None;
            }
            7 => drop(self.run("pause db")),
            8 => drop(self.run("resume db")),
            9 => self.replace(),
            10 => drop(self.run(&format!("retire {host}"))),
            11 => drop(self.run("retire --undo a-1 b-1 c-1 d-1 e-1 f-1")),
            12 => drop(self.run(&format!("maintenance {host} --for 2s"))),
            13 => {
                let coordinators = [3, 5, 7].choose(&mut self.random).unwrap();
                self.apply(size, &format!("coordinators: {coordinators}, coordinatorZones: 3"));
            }
            _ => {
                let cache = ["8MiB", "16MiB", "900TiB"].choose(&mut self.random).unwrap();
                self.apply(size, &format!("config: {{cacheSize: {cache}}}"));
            }
        }
    }

    fn rezone(&mut self) {
        let counts = ZONES.map(|_| self.random.random_range(0..=3));
        let zones: Vec<_> = ZONES.iter().zip(counts).map(|(zone, count)| format!("{zone}={count}")).collect();
        let size = counts.iter().sum();
        let line = format!("scale db --members {size} --zones {} --coordinator-zones 3", zones.join(","));
        self.resize(size, self.run(&line));
    }

    fn replace(&mut self) {
        let count = self.random.random_range(1..=5);
        // The number of members depends on timing, and must not shift the chain's later draws.
        let mut picker = StdRng::seed_from_u64(self.random.random());
        let status = self.db.status("db");
        let staying = status["members"].as_array().unwrap().iter().filter(|member| member["stage"].is_null());
        let staying = staying.map(|member| member["name"].as_str().unwrap().to_owned());
        self.run(&format!("replace db {}", words(&staying.choose_multiple(&mut picker, count))));
    }

    fn apply(&mut self, size: u64, keys: &str) {
        let outcome = self.db.try_apply("db", &format!("members: {size}, {keys}, {DRAIN_RATE}"));
        self.resize(size, self.judge(&format!("apply members: {size}, {keys}"), outcome));
    }

    fn resize(&mut self, size: u64, accepted: bool) {
        if accepted {
            self.members = Some(size);
        }
    }

    fn disturb(&mut self) {
        let line = match self.random.random_range(0..8) {
            0 => "delete pods --all",
            1 => "delete pods --all --new-addresses",
            2 | 3 => "delete pods ebb-operator",
            _ => return,
        };
        self.run(line);
    }

    fn linger(&mut self) {
        let longest = [1, 50, 300, 1000].choose(&mut self.random).unwrap();
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..*longest)));
    }

    fn run(&self, line: &str) -> bool {
        self.judge(line, self.db.run(line))
    }

    /// Whether the request was accepted. The only other thing it may be is refused, with a reason.
    fn judge(&self, line: &str, outcome: Outcome) -> bool {
        eprintln!("chain {}: {line} -> {:?}", self.seed, outcome.code);
        let refused = outcome.code == Some(3) && !outcome.stderr.is_empty();
        assert!(outcome.code == Some(0) || refused, "chain {}: `{line}`: {outcome:?}", self.seed);
        !refused
    }
}
