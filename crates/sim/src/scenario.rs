//! What a seed fixes before its run begins.

use std::time::Duration;

use ebb_api::{ClusterSpec, Period};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::environment::{Random, millis};
use crate::faults::{Fault, Slowness};
use crate::sweep::Crash;

pub const CLUSTER: &str = "db";
pub const HOSTS_PER_ZONE: u8 = 2;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub zones: u8,
    pub spec: ClusterSpec,
    pub conditions: Conditions,
    pub plot: Plot,
    /// What is damaged on every disk stays so, and a person gives it up. Otherwise its bits flip back in the end.
    pub keeps_damage: bool,
    /// The run begins in an upgrade, which is finalized after this long.
    pub finalizes_after: Option<Duration>,
}

#[derive(Clone, Debug)]
pub enum Plot {
    /// Each seed draws from only some faults, so that rare pairs of them meet often.
    Storm { faults: Vec<Fault>, length: Duration, mean_gap: Duration, during_creation: bool },
    /// One shrink that moves a coordinator, and at most one crash.
    Shrink { crash: Option<Crash> },
    /// One replica turns slow for good, in a cluster that may be shrinking, and nothing else goes wrong.
    Limp { slowness: Slowness, shrinks: bool },
}

/// Upper bounds, and chances.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub latency: Duration,
    pub sync: Duration,
    pub copy: Duration,
    pub client_gap: Duration,
    /// Of a message being lost, of its coming twice, and of its coming very late.
    pub mishap: f64,
    /// Of a log being trimmed at a heartbeat.
    pub trim: f64,
    pub compact_after_bytes: usize,
    /// Large values fill batches and windows.
    pub value_bytes: usize,
    /// The unsynced bytes in flight to a follower, while faults last. With few, it gets and syncs a log in small pieces.
    pub window: Option<usize>,
    /// Disks may be emptied or damaged at any time and in any number, but none is put back.
    pub loses_disks_freely: bool,
    /// Writes have tokens of `ONCE`, many of which they share.
    pub uses_tokens: bool,
    /// Requests watch their keys, and use locks that expire.
    pub uses_locks: bool,
    /// Requests run Lua scripts, and many of their reads are cold.
    pub runs_scripts: bool,
}

impl Conditions {
    const GOOD: Conditions = Conditions {
        latency: millis(1),
        sync: millis(2),
        copy: millis(100),
        client_gap: millis(40),
        mishap: 0.0,
        trim: 0.3,
        compact_after_bytes: 4000,
        value_bytes: 16,
        window: None,
        loses_disks_freely: false,
        uses_tokens: false,
        uses_locks: false,
        runs_scripts: false,
    };
}

fn spec(members: u32, coordinators: u32, coordinator_zones: u32, shards: u32) -> ClusterSpec {
    ClusterSpec {
        coordinators,
        coordinator_zones: Some(coordinator_zones),
        shards: Some(shards),
        replace_after: Period(Duration::from_secs(20)),
        ..ClusterSpec::new(members)
    }
}

impl Scenario {
    pub fn random(seed: u64) -> Scenario {
        let random = &mut Random::seed_from_u64(!seed);
        let zones = random.random_range(3..=5);
        let coordinators = pick(random, &[3, 5]);
        let members = random.random_range(coordinators.max(zones)..=10);
        let spec = spec(members, coordinators, coordinators.min(zones), pick(random, &[1, 2, 3, 4, 6]));
        let mut conditions = Conditions {
            latency: millis(pick(random, &[1, 1, 4, 20])),
            sync: millis(pick(random, &[1, 3, 10, 60])),
            copy: millis(pick(random, &[10, 200, 2000])),
            client_gap: millis(pick(random, &[30, 100, 300])),
            mishap: pick(random, &[0.0, 0.0, 0.005, 0.05]),
            trim: pick(random, &[0.0, 0.2, 1.0]),
            compact_after_bytes: pick(random, &[200, 4000, 1 << 20]),
            value_bytes: pick(random, &[16, 16, 16, 100_000]),
            window: None,
            loses_disks_freely: random.random_bool(0.15),
            uses_tokens: false,
            uses_locks: false,
            runs_scripts: false,
        };
        let kinds = random.random_range(2..=10);
        let plot = Plot::Storm {
            faults: (0..kinds).map(|_| Fault::draw(random)).collect(),
            length: millis(random.random_range(2000..15_000)),
            mean_gap: millis(pick(random, &[150, 500, 1500])),
            during_creation: random.random_bool(0.1),
        };
        conditions.window = pick(random, &[None, None, Some(1), Some(4 * conditions.value_bytes + 300)]);
        let finalizes_after = random.random_bool(0.2).then(|| millis(random.random_range(0..20_000)));
        Scenario { seed, zones: zones as u8, spec, conditions, plot, keeps_damage: false, finalizes_after }
    }

    pub fn shrink(seed: u64, crash: Option<Crash>) -> Scenario {
        let plot = Plot::Shrink { crash };
        Scenario {
            seed,
            zones: 5,
            spec: spec(10, 5, 5, 6),
            conditions: Conditions::GOOD,
            plot,
            keeps_damage: false,
            finalizes_after: None,
        }
    }

    pub fn limp(seed: u64) -> Scenario {
        let random = &mut Random::seed_from_u64(!seed);
        let plot = Plot::Limp {
            slowness: pick(random, &[Slowness::Disk, Slowness::Link]),
            shrinks: random.random(),
        };
        let conditions = Conditions { client_gap: millis(10), ..Conditions::GOOD };
        Scenario {
            seed,
            zones: 5,
            spec: spec(10, 5, 5, 20),
            conditions,
            plot,
            keeps_damage: false,
            finalizes_after: None,
        }
    }

    pub fn shards(&self) -> usize {
        self.spec.shards.expect("every scenario names its shard count") as usize
    }
}

fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    *choices.choose(random).expect("there are choices")
}
