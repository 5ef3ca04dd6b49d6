//! Requests, and the random choice of the next one.

use ebb_protocol::Time;
use ebb_protocol::slots::slot_of;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use super::keyspace::{Key, Keyspace};
use super::workload::Workload;
use crate::oracle::{ABSENT, Tick, Version};

const KEYS_IN_A_MULTI_KEY_REQUEST: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Get,
    Set,
    Delete,
    Increment,
    GetCounter,
}

/// Small, because an outage queues millions. Its bytes are made only when it is sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub action: Action,
    /// For a counter, `group` is its number.
    pub first: Key,
    /// Neighbours in the group, wrapping around.
    pub keys: u8,
    pub slot: u16,
    pub due: Time,
    pub attempts: u32,
    /// Of the latest attempt. Each attempt writes a new version, so a refused one is known if it ever shows.
    pub sent: Tick,
    pub version: Version,
}

impl Request {
    pub fn new(action: Action, first: Key, keys: u8, due: Time, keyspace: &Keyspace) -> Self {
        let slot = match action {
            Action::Increment | Action::GetCounter => slot_of(&keyspace.counter_name(first.group)),
            Action::Get | Action::Set | Action::Delete => keyspace.slot_of_group(first.group),
        };
        Self { action, first, keys, slot, due, attempts: 0, sent: 0, version: ABSENT }
    }

    pub fn is_write(&self) -> bool {
        !matches!(self.action, Action::Get | Action::GetCounter)
    }

    pub fn each_key(&self, group_size: u8) -> impl Iterator<Item = Key> + use<> {
        let Key { group, index } = self.first;
        (0..self.keys).map(move |offset| Key { group, index: (index + offset) % group_size })
    }
}

/// The groups and counters that one thread owns: every `of`th, from `index` on.
#[derive(Clone, Copy)]
pub(super) struct Share {
    pub index: u32,
    pub of: u32,
}

impl Share {
    pub fn among(self, count: u32) -> impl Iterator<Item = u32> + use<> {
        (self.index..count).step_by(self.of as usize)
    }
}

/// Every thread draws the same sequence and keeps its own share, so together they follow the distribution exactly.
pub(super) struct Chooser {
    random: SmallRng,
    kinds: WeightedIndex<u64>,
    keys: Zipf<f64>,
    counters: Zipf<f64>,
    keyspace: Keyspace,
    share: Share,
    inserted: u64,
}

impl Chooser {
    /// The workload has been validated.
    pub fn new(workload: &Workload, keyspace: &Keyspace, share: Share) -> Self {
        let zipf = |count: u64| Zipf::new(count.max(1) as f64, workload.zipf).expect("a valid skew");
        Self {
            random: SmallRng::seed_from_u64(workload.seed),
            kinds: WeightedIndex::new(workload.mix.weights()).expect("a valid mix"),
            keys: zipf(keyspace.keys()),
            counters: zipf(workload.counters),
            keyspace: keyspace.clone(),
            share,
            inserted: 0,
        }
    }

    /// `None` if the next request is another thread's.
    pub fn draw(&mut self, due: Time) -> Option<Request> {
        let several = KEYS_IN_A_MULTI_KEY_REQUEST.min(self.keyspace.group_size);
        let in_order_of_weights = [
            (Action::Get, 1),
            (Action::Set, 1),
            (Action::Delete, 1),
            (Action::Increment, 1),
            (Action::Get, several),
            (Action::Set, several),
        ];
        let known = in_order_of_weights.get(self.random.sample(&self.kinds)).copied();
        // The last weight is that of inserts.
        let (action, keys) = known.unwrap_or((Action::Set, 1));
        let first = if known.is_none() {
            self.inserted += 1;
            self.keyspace.new_key(self.inserted - 1)
        } else if action == Action::Increment {
            Key {
                group: (self.random.sample(self.counters) as u32).min(self.keyspace.counters) - 1,
                index: 0,
            }
        } else {
            self.keyspace.key_at((self.random.sample(self.keys) as u64).min(self.keyspace.keys()) - 1)
        };
        let mine = first.group % self.share.of == self.share.index;
        mine.then(|| Request::new(action, first, keys, due, &self.keyspace))
    }
}
