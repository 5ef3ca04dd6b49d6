//! How a gateway learns that another has ended the requests that it had from a caller.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;

use super::letter::{Caller, Message};

pub const REPEAT_EVERY: Duration = Duration::from_millis(200);
/// A waiting request looks far more often, so nobody waits for the answer any more.
const UNWANTED_AFTER: Duration = Duration::from_secs(1);
/// Longer than a hand-over or a failover holds one.
const LONGEST_HOLD: Duration = Duration::from_secs(8);

/// Each of the caller's connections keeps a copy until its requests so far have ended.
#[derive(Clone)]
pub struct Barrier {
    pub caller: Caller,
    /// It passes a connection that waits at a barrier itself. The asker isn't the caller's gateway, and the two
    /// could wait for each other.
    pub skips_waiters: bool,
    /// The gateway asks itself, on behalf of its main port.
    pub is_for_stopovers: bool,
    _count: Arc<()>,
}

#[derive(Default)]
struct Asked {
    /// The lowest number that would let every waiting request go, and when one last looked.
    wanted: (u64, Time),
    /// The one that has no answer yet, and when it was last sent.
    open: Option<(u64, Time)>,
    is_repeated: bool,
    passed: u64,
}

/// Its caller, its asker, its number, and whether it skips waiters.
type Name = (Caller, SocketAddr, u64, bool);

pub struct Barriers {
    myself: SocketAddr,
    next_number: u64,
    asked: BTreeMap<(Caller, SocketAddr), Asked>,
    raised: BTreeMap<Name, (Weak<()>, Time)>,
    /// Those that the connections have yet to be given.
    pub fresh: Vec<Barrier>,
}

impl Barriers {
    pub fn new(myself: SocketAddr, first_number: u64) -> Self {
        Self {
            myself,
            next_number: first_number + 1,
            asked: BTreeMap::new(),
            raised: BTreeMap::new(),
            fresh: Vec::new(),
        }
    }

    /// A barrier with this number or a higher one is asked for later than now.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// If not, one will be asked for.
    pub fn has_passed(&mut self, caller: Caller, at: SocketAddr, number: u64, now: Time) -> bool {
        let asked = self.asked.entry((caller, at)).or_default();
        asked.wanted = (asked.wanted.0.max(number), now);
        asked.passed >= number
    }

    /// Whether that gateway is slow to pass one, and so may have requests of the caller.
    pub fn is_open(&self, caller: Caller, at: SocketAddr) -> bool {
        self.asked.get(&(caller, at)).is_some_and(|asked| asked.open.is_some() && asked.is_repeated)
    }

    pub fn note_passed(&mut self, caller: Caller, at: SocketAddr, number: u64) {
        if let Some(asked) = self.asked.get_mut(&(caller, at))
            && asked.open.take_if(|(open, _)| *open == number).is_some()
        {
            asked.passed = number;
        }
    }

    pub fn raise(&mut self, caller: Caller, asker: SocketAddr, number: u64, skips_waiters: bool, now: Time) {
        self.raised.entry((caller, asker, number, skips_waiters)).or_insert_with(|| {
            let count = Arc::new(());
            let is_for_stopovers = asker == self.myself;
            self.fresh.push(Barrier { caller, skips_waiters, is_for_stopovers, _count: count.clone() });
            (Arc::downgrade(&count), now)
        });
    }

    /// Says so once in each such span.
    pub fn has_held_one_up(&mut self, now: Time) -> bool {
        let has = self.raised.values().any(|(_, at)| now >= *at + LONGEST_HOLD);
        self.raised.values_mut().filter(|_| has).for_each(|(_, at)| *at = now);
        has
    }

    pub fn is_busy(&self) -> bool {
        !self.raised.is_empty() || self.asked.values().any(|asked| asked.passed < asked.wanted.0)
    }

    /// `is_held` names the callers that have requests on their way from here to another gateway.
    pub fn step(
        &mut self,
        belongs_here: impl Fn(Caller) -> bool,
        is_held: impl Fn(Caller) -> bool,
        send: &mut impl FnMut(SocketAddr, Message),
        now: Time,
    ) {
        self.asked.retain(|_, asked| now < asked.wanted.1 + UNWANTED_AFTER);
        for (&(caller, at), asked) in &mut self.asked {
            let number = match asked.open {
                Some((number, sent)) if now >= sent + REPEAT_EVERY => number,
                None if asked.passed < asked.wanted.0 => {
                    self.next_number += 1;
                    self.next_number - 1
                }
                _ => continue,
            };
            asked.is_repeated = asked.open.replace((number, now)).is_some();
            send(
                at,
                Message::Barrier {
                    caller,
                    number,
                    skips_waiters: at != self.myself && !belongs_here(caller),
                },
            );
        }
        let passed =
            self.raised.extract_if(.., |key, (count, _)| count.strong_count() == 0 && !is_held(key.0));
        passed.for_each(|((caller, asker, number, _), _)| send(asker, Message::Passed { caller, number }));
    }
}
