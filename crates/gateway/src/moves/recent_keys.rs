//! When each caller last used each key at this gateway.
//!
//! Every request is noted, so this is a set-associative cache with no lock. A key that may have been evicted counts as used,
//! which costs a needless refusal.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SETS: usize = 1 << 15;
const CALLERS: usize = 1 << 12;
const TICK_MILLIS: u128 = 250;

/// A request's keys, each hashed with its caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    pub keys: Vec<u64>,
    pub is_write: bool,
}

impl Footprint {
    pub fn of(request: &Request, caller: u64) -> Self {
        Self { keys: hashes(request, caller).collect(), is_write: counts_as_a_write(request) }
    }
}

/// A read that passed a `WATCH` would give a value that the watch doesn't cover.
fn counts_as_a_write(request: &Request) -> bool {
    request.may_write() || request.is_watch()
}

fn hashes(request: &Request, caller: u64) -> impl Iterator<Item = u64> {
    request.keys().map(move |key| xxh3_64_with_seed(key, caller))
}

#[derive(Default)]
#[repr(align(64))]
struct Set {
    /// Each has a tick above a fingerprint.
    entries: [AtomicU64; 7],
    /// The latest tick of those that were evicted.
    evicted: AtomicU64,
}

impl Set {
    fn note(&self, fingerprint: u32, tick: u32) {
        let new = u64::from(tick) << 32 | u64::from(fingerprint);
        loop {
            let entries = self.entries.iter().map(|entry| (entry, entry.load(SeqCst)));
            let (entry, old) =
                entries.min_by_key(|(_, old)| (*old as u32 != fingerprint, *old)).expect("a set has entries");
            if old as u32 != fingerprint {
                self.evicted.fetch_max(old >> 32, SeqCst);
            } else if old >= new {
                return;
            }
            if entry.compare_exchange(old, new, SeqCst, SeqCst).is_ok() {
                return;
            }
        }
    }

    fn may_have(&self, fingerprint: u32, since: u32) -> bool {
        let mut entries = self.entries.iter().map(|entry| entry.load(SeqCst));
        entries.any(|it| it as u32 == fingerprint && it >> 32 >= since.into())
            || self.evicted.load(SeqCst) >= since.into()
    }
}

pub struct RecentKeys {
    /// Made at the first request, since most of a host's clusters may get none.
    sets: OnceLock<Box<[Set]>>,
    callers: Box<[AtomicU32]>,
    /// How many tickets each caller may have, so that the others need no lock.
    tickets: Box<[AtomicU32]>,
}

/// Zero stands for never.
fn tick(time: Time) -> u32 {
    (time.as_millis() / TICK_MILLIS) as u32 + 1
}

impl Default for RecentKeys {
    fn default() -> Self {
        let cells = || (0..CALLERS).map(|_| AtomicU32::new(0)).collect();
        Self { sets: OnceLock::new(), callers: cells(), tickets: cells() }
    }
}

impl RecentKeys {
    fn place(&self, key: u64, is_write: bool) -> (&Set, u32) {
        let sets = self.sets.get_or_init(|| (0..SETS).map(|_| Set::default()).collect());
        (&sets[(key >> 32) as usize % SETS], key as u32 ^ u32::from(is_write))
    }

    pub fn note(&self, request: &Request, caller: u64, now: Time) {
        let (is_write, now) = (counts_as_a_write(request), tick(now));
        for (set, fingerprint) in hashes(request, caller).map(|key| self.place(key, is_write)) {
            set.note(fingerprint, now);
        }
        let last = &self.callers[caller as usize % CALLERS];
        if last.load(SeqCst) < now {
            last.fetch_max(now, SeqCst);
        }
    }

    pub fn has_served(&self, caller: u64, since: Time) -> bool {
        self.callers[caller as usize % CALLERS].load(SeqCst) >= tick(since)
    }

    /// Whether a request has started since then whose order with this one matters.
    pub fn conflicts(&self, Footprint { keys, is_write }: &Footprint, caller: u64, since: Time) -> bool {
        let has = |key, is_write| {
            let (set, fingerprint) = self.place(key, is_write);
            set.may_have(fingerprint, tick(since))
        };
        self.has_served(caller, since)
            && keys.iter().any(|&key| has(key, true) || *is_write && has(key, false))
    }

    pub(super) fn tickets(&self, caller: u64) -> &AtomicU32 {
        &self.tickets[caller as usize % CALLERS]
    }

    pub fn may_have_tickets(&self, caller: u64) -> bool {
        self.tickets(caller).load(SeqCst) > 0
    }
}
