//! Refusals that keep a client's order where a [ticket](super::tickets) can't prove it.
//!
//! A ticket knows its request only by its words. If an equal call may have used it, the redirected request may still
//! be on its way, and would run behind later ones. So a *fence* refuses whatever could be that request, for a while.
//!
//! A fence's time runs only while its client shows that it is running too. One that stands still amid its resends
//! sends the rest when it wakes, and must find the fence still there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;

/// The rest of a longer silence doesn't count towards a fence's time.
const LONGEST_COUNTED_PAUSE: Duration = Duration::from_secs(1);
/// After this a client is taken to have nothing more to resend.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// Which of a caller's requests a fence refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Those with this digest, at the unlisted port or at the others.
    Equal {
        digest: u64,
        is_at_a_stopover: bool,
    },
    /// Those with this digest that a pool sends by themselves, as it does each resend.
    Lone {
        digest: u64,
    },
    AllWrites,
}

impl Reach {
    pub fn lasts(self) -> Duration {
        Duration::from_secs(if self == Self::AllWrites { 2 } else { 4 })
    }
}

/// With a caller's hash.
type Name = (u64, Reach);

/// A fence's time. That of a read's runs from the use of its ticket, though the fence rises only at the next write.
#[derive(Clone, Copy)]
pub struct Term {
    time_left: Duration,
    /// `None` until its time has begun.
    last_met: Option<Time>,
}

impl Term {
    pub fn begin(reach: Reach, now: Time) -> Self {
        Self { time_left: reach.lasts(), last_met: Some(now) }
    }

    /// Due for each request within the fence's reach.
    pub fn meet(&mut self, now: Time) {
        let pause = self.last_met.replace(now).map_or(Duration::ZERO, |at| now.saturating_sub(at));
        let counted =
            if Guard::FencesOutlastPauses.holds() { pause.min(LONGEST_COUNTED_PAUSE) } else { pause };
        self.time_left = self.time_left.saturating_sub(counted);
    }
}

struct Fence {
    term: Term,
    lapses_at: Time,
}

#[derive(Default)]
pub struct Fences {
    all: BTreeMap<Name, Fence>,
    by_lapse: BTreeSet<(Time, Name)>,
}

impl Fences {
    /// Its time begins now. Returns whether it is new.
    pub fn raise(&mut self, name: Name, now: Time) -> bool {
        self.put(name, Term::begin(name.1, now), now + LONGEST_SILENCE)
    }

    /// The same for one whose time has already begun. A fence that stands is never shortened.
    pub fn raise_for(&mut self, name: Name, term: Term, now: Time) -> bool {
        let standing = self.all.get(&name).map_or(term, |it| it.term);
        let term = Term {
            time_left: term.time_left.max(standing.time_left),
            last_met: term.last_met.zip(standing.last_met).map(|(one, other)| one.max(other)),
        };
        self.put(name, term, now + LONGEST_SILENCE)
    }

    /// The same for one whose time begins with the first request that it refuses.
    pub fn raise_ahead(&mut self, name: Name, lapses_at: Time) -> bool {
        self.put(name, Term { time_left: name.1.lasts(), last_met: None }, lapses_at)
    }

    /// Due for each request within its reach.
    pub fn refuses(&mut self, name: Name, now: Time) -> bool {
        let Some(&Fence { mut term, .. }) = self.all.get(&name) else { return false };
        term.meet(now);
        let stands = !term.time_left.is_zero();
        self.put(name, term, if stands { now + LONGEST_SILENCE } else { now });
        stands && Guard::DoubtedTicketsAreFenced.holds()
    }

    /// Removes one that has ended, and returns its caller.
    pub fn take_lapsed(&mut self, now: Time) -> Option<u64> {
        let &(at, name) = self.by_lapse.first().filter(|(at, _)| *at <= now)?;
        self.by_lapse.remove(&(at, name));
        self.all.remove(&name);
        Some(name.0)
    }

    pub fn has(&self, name: Name) -> bool {
        self.all.contains_key(&name)
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    fn put(&mut self, name: Name, term: Term, lapses_at: Time) -> bool {
        let old = self.all.insert(name, Fence { term, lapses_at });
        if let Some(old) = &old {
            self.by_lapse.remove(&(old.lapses_at, name));
        }
        self.by_lapse.insert((lapses_at, name));
        old.is_none()
    }
}
