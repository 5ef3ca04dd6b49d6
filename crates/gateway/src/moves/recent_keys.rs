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
const FINGERPRINT_BITS: u32 = 24;
const FINGERPRINT: u64 = (1 << FINGERPRINT_BITS) - 1;

/// A coarse time, whose last byte counts the moments that were told apart within it. Zero stands for never.
#[derive(Clone, Copy)]
pub struct Tick(u64);

impl Tick {
    pub fn of(time: Time) -> Self {
        Self(((time.as_millis() / TICK_MILLIS) as u64 + 1) << 8)
    }
}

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
    fn note(&self, fingerprint: u64, Tick(tick): Tick) {
        let new = tick << FINGERPRINT_BITS | fingerprint;
        loop {
            let entries = self.entries.iter().map(|entry| (entry, entry.load(SeqCst)));
            let (entry, old) = entries
                .min_by_key(|(_, old)| (old & FINGERPRINT != fingerprint, *old))
                .expect("a set has entries");
            if old & FINGERPRINT != fingerprint {
                self.evicted.fetch_max(old >> FINGERPRINT_BITS, SeqCst);
            } else if old >= new {
                return;
            }
            if entry.compare_exchange(old, new, SeqCst, SeqCst).is_ok() {
                return;
            }
        }
    }

    fn may_have(&self, fingerprint: u64, Tick(since): Tick) -> bool {
        let mut entries = self.entries.iter().map(|entry| entry.load(SeqCst));
        entries.any(|it| it & FINGERPRINT == fingerprint && it >> FINGERPRINT_BITS >= since)
            || self.evicted.load(SeqCst) >= since
    }
}

pub struct RecentKeys {
    /// Made at the first request, since most of a host's clusters may get none.
    sets: OnceLock<Box<[Set]>>,
    callers: Box<[AtomicU64]>,
    writers: Box<[AtomicU64]>,
    /// No request is noted with a lower one.
    least_tick: AtomicU64,
    /// How many tickets and fences each caller may have, so that the others need no lock.
    tickets: Box<[AtomicU32]>,
    pub(super) last_ticket: AtomicU64,
}

impl Default for RecentKeys {
    fn default() -> Self {
        fn cells<T: Default>() -> Box<[T]> {
            (0..CALLERS).map(|_| T::default()).collect()
        }
        let (sets, least_tick, last_ticket) = Default::default();
        Self { sets, callers: cells(), writers: cells(), least_tick, tickets: cells(), last_ticket }
    }
}

impl RecentKeys {
    fn place(&self, key: u64, is_write: bool) -> (&Set, u64) {
        let sets = self.sets.get_or_init(|| (0..SETS).map(|_| Set::default()).collect());
        (&sets[(key >> 32) as usize % SETS], key & FINGERPRINT ^ u64::from(is_write))
    }

    /// One that parts the requests so far from all later ones.
    pub fn next_tick(&self, now: Time) -> Tick {
        self.least_tick.fetch_max(Tick::of(now).0, SeqCst);
        Tick(self.least_tick.fetch_add(1, SeqCst) + 1)
    }

    fn tick(&self, now: Time) -> Tick {
        Tick(Tick::of(now).0.max(self.least_tick.load(SeqCst)))
    }

    pub fn note(&self, request: &Request, caller: u64, now: Time) {
        let (is_write, tick) = (counts_as_a_write(request), self.tick(now));
        for (set, fingerprint) in hashes(request, caller).map(|key| self.place(key, is_write)) {
            set.note(fingerprint, tick);
        }
        self.note_caller(caller, now);
        if is_write {
            self.note_writer(caller, now);
        }
    }

    pub fn note_caller(&self, caller: u64, now: Time) {
        self.note_in(&self.callers, caller, now);
    }

    pub fn note_writer(&self, caller: u64, now: Time) {
        self.note_in(&self.writers, caller, now);
    }

    fn note_in(&self, cells: &[AtomicU64], caller: u64, now: Time) {
        let (last, Tick(tick)) = (&cells[caller as usize % CALLERS], self.tick(now));
        if last.load(SeqCst) < tick {
            last.fetch_max(tick, SeqCst);
        }
    }

    pub fn has_written(&self, caller: u64, since: Time) -> bool {
        self.writers[caller as usize % CALLERS].load(SeqCst) >= Tick::of(since).0
    }

    pub fn has_served(&self, caller: u64, since: Time) -> bool {
        self.last_served(caller) >= Tick::of(since).0
    }

    fn last_served(&self, caller: u64) -> u64 {
        self.callers[caller as usize % CALLERS].load(SeqCst)
    }

    /// Whether a request has started since then whose order with this one matters.
    pub fn conflicts(&self, Footprint { keys, is_write }: &Footprint, caller: u64, since: Tick) -> bool {
        let has = |key, is_write| {
            let (set, fingerprint) = self.place(key, is_write);
            set.may_have(fingerprint, since)
        };
        self.last_served(caller) >= since.0
            && keys.iter().any(|&key| has(key, true) || *is_write && has(key, false))
    }

    pub(super) fn tickets(&self, caller: u64) -> &AtomicU32 {
        &self.tickets[caller as usize % CALLERS]
    }

    pub fn last_ticket(&self) -> u64 {
        self.last_ticket.load(SeqCst)
    }

    pub fn may_have_tickets(&self, caller: u64) -> bool {
        self.tickets(caller).load(SeqCst) > 0
    }
}
