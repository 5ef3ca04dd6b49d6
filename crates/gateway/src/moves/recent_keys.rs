//! When each caller last used each key at this gateway.
//!
//! Every request is noted, so this is a set-associative cache with no lock. A key that may have been evicted counts as used,
//! which costs a needless refusal.
//!
//! A script may use keys that it doesn't name, so it counts as using every key of its slot.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SETS: usize = 1 << 15;
/// Slots have sets of their own, so that they evict no key.
const SLOT_SETS: usize = 1 << 14;
const CALLERS: usize = 1 << 12;
const TICK_MILLIS: u128 = 250;
const FINGERPRINT_BITS: u32 = 24;
const FINGERPRINT: u64 = (1 << FINGERPRINT_BITS) - 1;
/// The top of the word that gives a footprint's slot. Below it are 9 bits of the first key, [`SCRIPT_BIT`] and the slot.
const SLOT_MARK: u64 = 0x9e_37_79_b9_7f;
const SLOT_MARK_SHIFT: u32 = 24;
const SCRIPT_BIT: u64 = 1 << 14;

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
    /// A last word gives the slot. Release 0.6.0 sends none, and takes it for a key that nobody uses.
    pub(super) keys: Vec<u64>,
    pub is_write: bool,
}

impl Footprint {
    pub fn of(request: &Request, caller: u64) -> Self {
        let mut keys = Vec::from_iter(hashes(request, caller));
        if let Some((&first, SlotUse { slot, has_a_script })) = keys.first().zip(SlotUse::of(request)) {
            // The first key keeps 0.6.0 from taking all requests of a slot for rivals.
            let top = SLOT_MARK << SLOT_MARK_SHIFT | (first & 0x1ff) << 15;
            keys.push(top | if has_a_script { SCRIPT_BIT } else { 0 } | u64::from(slot));
        }
        Self { keys, is_write: counts_as_a_write(request) }
    }

    pub fn named_keys(&self) -> &[u64] {
        &self.keys[..self.keys.len() - usize::from(self.slot_use().is_some())]
    }

    pub(super) fn slot_use(&self) -> Option<SlotUse> {
        let word = self.keys.last().filter(|word| *word >> SLOT_MARK_SHIFT == SLOT_MARK)?;
        Some(SlotUse { slot: (word % SCRIPT_BIT) as u16, has_a_script: word & SCRIPT_BIT != 0 })
    }

    pub(super) fn has_a_script(&self) -> bool {
        self.slot_use().is_some_and(|it| it.has_a_script)
    }

    /// Whether every request whose order with `other` matters is a rival of this one too.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.slot_use().map(|it| it.slot));
        self.is_write && (self.keys == other.keys || self.has_a_script() && own == others)
    }
}

/// A slot has two groups: all of a caller's requests there, and those with scripts.
#[derive(Clone, Copy)]
pub(super) struct SlotUse {
    slot: u16,
    has_a_script: bool,
}

impl SlotUse {
    fn of(request: &Request) -> Option<Self> {
        request.keys().next().map(|_| Self { slot: request.slot(), has_a_script: request.has_a_script() })
    }

    fn group(self, is_of_scripts: bool, caller: u64) -> u64 {
        xxh3_64_with_seed(&(self.slot << 1 | u16::from(is_of_scripts)).to_le_bytes(), caller)
    }

    /// Those that the request belongs to.
    pub fn groups(self, caller: u64) -> impl Iterator<Item = u64> {
        std::iter::once(self.group(false, caller)).chain(self.has_a_script.then(|| self.group(true, caller)))
    }

    /// The group that may share a key with the request, whichever keys they name.
    pub fn rivals(self, caller: u64) -> u64 {
        self.group(!self.has_a_script, caller)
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

fn place<const N: usize>(sets: &[Set; N], hash: u64, is_write: bool) -> (&Set, u64) {
    (&sets[(hash >> 32) as usize % N], hash & FINGERPRINT ^ u64::from(is_write))
}

pub struct RecentKeys {
    /// Made at the first request, since most of a host's clusters may get none.
    sets: OnceLock<Box<[Set]>>,
    callers: Box<[AtomicU64]>,
    writers: Box<[AtomicU64]>,
    script_callers: Box<[AtomicU64]>,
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
        let (callers, writers, script_callers) = (cells(), cells(), cells());
        Self { sets, callers, writers, script_callers, least_tick, tickets: cells(), last_ticket }
    }
}

impl RecentKeys {
    /// Those of keys, and those of slots' groups.
    fn sets(&self) -> (&[Set; SETS], &[Set; SLOT_SETS]) {
        let sets = self.sets.get_or_init(|| (0..SETS + SLOT_SETS).map(|_| Set::default()).collect());
        sets.first_chunk().zip(sets.last_chunk()).expect("there are that many")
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
        if let Some(slot) = SlotUse::of(request) {
            let (keys, slots) = self.sets();
            let named = hashes(request, caller).map(|key| place(keys, key, is_write));
            let groups = slot.groups(caller).map(|group| place(slots, group, is_write));
            named.chain(groups).for_each(|(set, fingerprint)| set.note(fingerprint, tick));
            if slot.has_a_script {
                self.note_in(&self.script_callers, caller, now);
            }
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
    pub fn conflicts(&self, footprint: &Footprint, caller: u64, since: Tick) -> bool {
        if self.last_served(caller) < since.0 {
            return false;
        }
        let (keys, slots) = self.sets();
        let has_a_rival = |places: [(&Set, u64); 2]| {
            let [write, read] = places.map(|(set, fingerprint)| set.may_have(fingerprint, since));
            write || footprint.is_write && read
        };
        // An eviction among the slots must cost nothing to a caller that runs no scripts.
        let has_run_a_script = self.script_callers[caller as usize % CALLERS].load(SeqCst) >= since.0;
        let slot = footprint.slot_use().filter(|it| it.has_a_script || has_run_a_script);
        footprint.named_keys().iter().any(|&key| has_a_rival([true, false].map(|it| place(keys, key, it))))
            || slot.is_some_and(|slot| {
                has_a_rival([true, false].map(|it| place(slots, slot.rivals(caller), it)))
            })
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
