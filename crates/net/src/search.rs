//! Decides whom to ask where the coordinators' leader is, and when. No I/O happens here.
//!
//! Every suspected coordinator is asked at once and kept on the line, so a frozen one delays nothing
//! and a new leader announces itself the moment it is elected. Other members are sampled, ever more
//! slowly, in case the coordinators have all moved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::launch::Directory;
use ebb_protocol::{Lineage, MemberId, Time};
use serde::{Deserialize, Serialize};

/// After this much quiet, look for a newer leader while still listening to the old one.
pub const SUSPICION: Duration = Duration::from_millis(700);

const FIRST_RETRY: Duration = Duration::from_millis(10);
const RETRY_PER_MEMBER: Duration = Duration::from_micros(100);
const SLOWEST_RETRY: Duration = Duration::from_millis(500);
const FIRST_SAMPLE: Duration = Duration::from_millis(150);
const SAMPLE_SIZE: usize = 2;
const PAUSE_STEP: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const DELAY_STEP: Duration = Duration::from_millis(300);
const LONGEST_DELAY: Duration = Duration::from_millis(1500);
const DELAY_WEARS_OFF: Duration = Duration::from_millis(25);

pub type Contact = (MemberId, SocketAddr);

/// What one process believes about the coordinators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub leader: Option<Contact>,
    pub coordinators: Vec<Contact>,
    /// A leader's own, and otherwise the highest that the process has heard of.
    pub lineage: Lineage,
}

impl Whereabouts {
    fn contacts(&self) -> impl Iterator<Item = Contact> {
        self.leader.iter().chain(&self.coordinators).copied()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Attempt {
    open: bool,
    not_before: Time,
    /// Before that, which doubles each time in a row.
    pause: Duration,
}

/// One search, whose clock starts at zero.
#[derive(Debug)]
pub struct Search {
    directory: Directory,
    /// A member may be here under several addresses, since any source can be out of date.
    suspects: BTreeSet<Contact>,
    attempts: BTreeMap<Contact, Attempt>,
    next_sample: Time,
    cursor: usize,
}

impl Search {
    /// `spread` differs between searchers, so that they don't all sample the same members.
    pub fn new(known: &Whereabouts, spread: usize) -> Self {
        Self {
            directory: Directory::default(),
            suspects: known.contacts().collect(),
            attempts: BTreeMap::new(),
            next_sample: FIRST_SAMPLE,
            cursor: spread,
        }
    }

    pub fn read_directory(&mut self, directory: Directory) {
        // Its member has left that address since.
        let has_moved = |(member, address): &Contact| {
            self.directory.members.get(member) == Some(address)
                && directory.members.get(member).is_some_and(|listed| listed != address)
        };
        let moved = Vec::from_iter(self.suspects.extract_if(.., has_moved));
        let named =
            self.suspects.iter().chain(&moved).map(|(member, _)| member).chain(&directory.coordinators);
        // A new cluster has no coordinators yet, and is usually seeded at its first member.
        let seed = directory.members.keys().next().filter(|_| directory.coordinators.is_empty());
        let listed = named.chain(seed).filter_map(|member| Some((*member, *directory.members.get(member)?)));
        self.suspects.extend(listed.collect::<Vec<_>>());
        self.directory = directory;
    }

    /// Whom to dial now. Each stays open until [`ended`](Self::ended).
    pub fn due(&mut self, now: Time) -> Vec<Contact> {
        let mut wanted: Vec<Contact> = self.suspects.iter().copied().collect();
        if now >= self.next_sample {
            self.next_sample = now + FIRST_SAMPLE + 2 * self.patience(now);
            wanted.extend(self.sample());
        }
        wanted.retain(|contact| {
            let attempt = self.attempts.entry(*contact).or_default();
            let is_due = !attempt.open && now >= attempt.not_before;
            attempt.open |= is_due;
            is_due
        });
        wanted
    }

    fn sample(&mut self) -> Vec<Contact> {
        let members = &self.directory.members;
        self.cursor = (self.cursor % members.len().max(1)) + SAMPLE_SIZE;
        let chosen = members.iter().cycle().skip(self.cursor).take(SAMPLE_SIZE);
        chosen.map(|(member, address)| (*member, *address)).collect()
    }

    /// Takes a hint, and says whether its sender is worth keeping on the line.
    pub fn heard(&mut self, from: Contact, hint: &Whereabouts) -> bool {
        self.attempts.entry(from).or_default().pause = Duration::ZERO;
        for (member, address) in hint.contacts() {
            self.suspects.insert((member, address));
            self.suspects.extend(self.directory.members.get(&member).map(|listed| (member, *listed)));
        }
        self.suspects.contains(&from)
    }

    pub fn ended(&mut self, contact: Contact, now: Time) {
        // After a mass restart most addresses are dead for good, and their successors come by the directory.
        let last = self.attempts.get(&contact).map_or(Duration::ZERO, |it| it.pause);
        let pause = self.patience(now).max(now / 4).max(2 * last).min(SLOWEST_RETRY);
        self.attempts.insert(contact, Attempt { open: false, not_before: now + pause, pause });
    }

    /// When to read the directory and call [`due`](Self::due) again, if nothing happens before.
    pub fn next_wake(&self, now: Time) -> Time {
        now + self.patience(now)
    }

    /// Waiting a fraction of the time already spent keeps short outages short and long ones cheap.
    /// In a large cluster everyone searches at once, so each asks less often.
    fn patience(&self, searched_for: Duration) -> Duration {
        let least = FIRST_RETRY + RETRY_PER_MEMBER * self.directory.members.len() as u32;
        (searched_for / 16).max(least).min(SLOWEST_RETRY)
    }
}

/// When a member starts its next search. It lasts as long as the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    pause: Duration,
    delay: Duration,
}

impl Backoff {
    /// Returns how long to wait before searching. A leader hangs up on a member that isn't admitted yet, so each
    /// session in a row that brought no order adds to the wait.
    pub fn session_ended(&mut self, was_served: bool) -> Duration {
        let pause = if was_served { Duration::ZERO } else { LONGEST_PAUSE.min(self.pause + PAUSE_STEP) };
        *self = Self { pause, delay: Duration::ZERO };
        pause
    }

    /// A search costs the coordinators a handshake each, just when the leader is too busy to speak. So each false
    /// alarm puts the next search off, and each word in time takes a little of that back.
    pub fn leader_spoke(&mut self, after: Duration) {
        self.delay = match after >= SUSPICION {
            true => LONGEST_DELAY.min(self.delay + DELAY_STEP),
            false => self.delay.saturating_sub(DELAY_WEARS_OFF),
        };
    }

    /// How long past [`SUSPICION`] a leader may be quiet before the search for a newer one starts.
    pub fn delay(&self) -> Duration {
        self.delay
    }
}
