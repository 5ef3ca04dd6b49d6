//! What load to send.

use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ebb_protocol::slots::{MAX_VALUE_BYTES, SLOTS};
use serde::{Deserialize, Serialize};

pub(super) const NEW_KEYS: u64 = 1 << 24;
/// A run has about twice as many hash tags for each slot.
const KEYS_IN_A_SLOT: u64 = (1 << 31) / SLOTS as u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workload {
    /// Rounded up to whole groups of keys that share a slot.
    pub keys: u64,
    /// Keeps the keys, but not the counters, in these slots, so that one shard can be made large.
    pub slots: Option<RangeInclusive<u16>>,
    /// Further keys, for increments.
    pub counters: u64,
    pub value_bytes: usize,
    /// The skew of the choice of keys. 0 is uniform.
    pub zipf: f64,
    pub mix: Mix,
    pub pace: Pace,
    /// With a rate, this many connections to each address, used in turn. By default, as few as the rate needs.
    pub connections: Option<usize>,
    /// The connections are a pool instead, as blocking libraries have. Each carries one request at a time, and is dialled
    /// only once all the others are busy.
    pub is_pooled: bool,
    /// By default, as few as the pace needs.
    pub threads: Option<usize>,
    /// Fixes the sequence of requests. Each run still has keys and values of its own.
    pub seed: u64,
    /// How long a request is retried before it counts as failed.
    pub give_up_after: Duration,
    /// A gateway carries requests for a slot that has left it, and doesn't say so.
    pub reload_map_every: Duration,
}

/// The weight of each kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mix {
    pub gets: u32,
    pub sets: u32,
    pub deletes: u32,
    pub increments: u32,
    pub multi_gets: u32,
    pub multi_sets: u32,
    /// Writes of keys that are new, until 16 million have been used.
    pub inserts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Requests a second, sent whether or not earlier ones were answered.
    Open { rate: u64 },
    /// Each client keeps `pipeline` requests open, and no connection carries more than that.
    Closed { clients: usize, pipeline: usize },
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            keys: 100_000,
            slots: None,
            counters: 1_000,
            value_bytes: 256,
            zipf: 1.0,
            mix: Mix::default(),
            pace: Pace::Open { rate: 2_000 },
            connections: None,
            is_pooled: false,
            threads: None,
            seed: 1,
            give_up_after: Duration::from_secs(60),
            reload_map_every: Duration::from_secs(1),
        }
    }
}

/// Its version, and at most one byte for its group.
const CHECKER_BYTES_PER_KEY: u64 = 5;

impl Workload {
    /// Sets the number of keys so that their values add up to `bytes`.
    pub fn with_data(self, bytes: u64) -> Self {
        Self { keys: (bytes / self.value_bytes.max(1) as u64).max(1), ..self }
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        let most = u64::from(u32::MAX) - NEW_KEYS;
        ensure!((1..=most).contains(&self.keys), "the number of keys must be from 1 to {most}");
        let memory = usize::try_from(self.keys * CHECKER_BYTES_PER_KEY)?;
        let can_have = std::hint::black_box(&mut Vec::<u8>::new()).try_reserve_exact(memory).is_ok();
        ensure!(
            can_have,
            "checking {} keys takes {} MiB, which is more memory than there is",
            self.keys,
            memory >> 20
        );
        if let Some(slots) = &self.slots {
            let new_keys = if self.mix.inserts > 0 { NEW_KEYS } else { 0 };
            let count = slots.clone().filter(|slot| usize::from(*slot) < SLOTS).count() as u64;
            let most = count * KEYS_IN_A_SLOT;
            ensure!(self.keys + new_keys <= most, "the slots {slots:?} can take {most} keys at most");
        }
        ensure!(self.counters <= 1_000_000, "there can be 1,000,000 counters at most");
        ensure!(self.counters > 0 || self.mix.increments == 0, "increments need at least one counter");
        ensure!((1..=MAX_VALUE_BYTES).contains(&self.value_bytes), "values must have from 1 B to 8 MiB");
        ensure!((0.0..=10.0).contains(&self.zipf), "the Zipf skew must be from 0 to 10");
        ensure!(self.mix.weights().iter().any(|&weight| weight > 0), "the mix needs a weight above 0");
        ensure!(self.threads != Some(0), "at least one thread is needed");
        let connections = self.connections.unwrap_or(1);
        ensure!((1..=50_000).contains(&connections), "there must be from 1 to 50,000 connections");
        match self.pace {
            Pace::Open { rate } => {
                ensure!((1..=10_000_000).contains(&rate), "the rate must be from 1 to 10,000,000")
            }
            Pace::Closed { clients, pipeline } => {
                ensure!((1..=50_000).contains(&clients), "there must be from 1 to 50,000 clients");
                ensure!((1..=10_000).contains(&pipeline), "the pipeline depth must be from 1 to 10,000");
            }
        }
        Ok(())
    }
}

impl Default for Mix {
    /// Five writes to one read.
    fn default() -> Self {
        Self { gets: 19, sets: 89, deletes: 4, increments: 6, multi_gets: 1, multi_sets: 1, inserts: 0 }
    }
}

impl Mix {
    pub(super) fn weights(&self) -> [u64; 7] {
        [self.gets, self.sets, self.deletes, self.increments, self.multi_gets, self.multi_sets, self.inserts]
            .map(u64::from)
    }
}

impl FromStr for Mix {
    type Err = anyhow::Error;

    /// Reads `get=1,set=5`. Kinds that are left out get no requests.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut mix =
            Self { gets: 0, sets: 0, deletes: 0, increments: 0, multi_gets: 0, multi_sets: 0, inserts: 0 };
        for part in text.split(',') {
            let (name, weight) = part.split_once('=').unwrap_or((part, "1"));
            let field = match name.trim() {
                "get" => &mut mix.gets,
                "set" => &mut mix.sets,
                "insert" => &mut mix.inserts,
                "del" => &mut mix.deletes,
                "incr" => &mut mix.increments,
                "mget" => &mut mix.multi_gets,
                "mset" => &mut mix.multi_sets,
                other => bail!("{other:?} is not one of get, set, insert, del, incr, mget and mset"),
            };
            *field = weight.trim().parse().with_context(|| format!("{weight:?} is not a whole number"))?;
        }
        Ok(mix)
    }
}
