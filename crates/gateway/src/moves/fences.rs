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

struct Fence {
    time_left: Duration,
    /// `None` until its time has begun.
    last_met: Option<Time>,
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
        self.put(name, name.1.lasts(), Some(now), now + LONGEST_SILENCE)
    }

    /// The same for one whose time begins with the first request that it refuses.
    pub fn raise_ahead(&mut self, name: Name, lapses_at: Time) -> bool {
        self.put(name, name.1.lasts(), None, lapses_at)
    }

    /// Due for each request within its reach.
    pub fn refuses(&mut self, name: Name, now: Time) -> bool {
        let Some(fence) = self.all.get(&name) else { return false };
        let pause = fence.last_met.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        let counted =
            if Guard::FencesOutlastPauses.holds() { pause.min(LONGEST_COUNTED_PAUSE) } else { pause };
        let time_left = fence.time_left.saturating_sub(counted);
        let stands = !time_left.is_zero();
        self.put(name, time_left, Some(now), if stands { now + LONGEST_SILENCE } else { now });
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

    fn put(&mut self, name: Name, time_left: Duration, last_met: Option<Time>, lapses_at: Time) -> bool {
        let old = self.all.insert(name, Fence { time_left, last_met, lapses_at });
        if let Some(old) = &old {
            self.by_lapse.remove(&(old.lapses_at, name));
        }
        self.by_lapse.insert((lapses_at, name));
        old.is_none()
    }
}
