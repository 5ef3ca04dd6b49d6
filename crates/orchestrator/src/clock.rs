//! The time of day that objects are dated by. A controller that takes the lead counts on from the last leader's, so
//! that no age or deadline jumps by the difference between their machines' clocks.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::CredentialClock;
use ebb_protocol::countdowns::Majority;
use jiff::Timestamp;

use crate::core::{Now, credential_time};

/// It runs faster or slower by this part, until it meets this machine's clock.
const SLEW_ONE_IN: u32 = 10;
/// More than a wrong time zone explains, and too much to slew.
const WIDEST_GAP: Duration = Duration::from_secs(24 * 3600);
/// Two clocks agree if they are this close.
const AGREEMENT: Duration = Duration::from_secs(60);

/// A clone is the same clock.
#[derive(Clone, Default)]
pub struct WallClock(Arc<Mutex<Inherited>>, Arc<Mutex<Option<Verdict>>>);

/// The core's last word on the keepers' clocks.
#[derive(Clone, Copy)]
struct Verdict {
    majority: Majority,
    /// When the core's monotonic clock read zero.
    started: Instant,
    known_since: Instant,
}

#[derive(Default)]
struct Inherited {
    /// Another leader's last reading, and when that arrived.
    reading: Option<(Timestamp, Instant)>,
    /// The controllers whose machines' clocks have since agreed with this one's.
    agreeing: BTreeSet<SocketAddr>,
    is_overruled: bool,
}

impl WallClock {
    fn inherited(&self) -> MutexGuard<'_, Inherited> {
        self.0.lock().expect("nothing panics under it")
    }

    fn verdict(&self) -> MutexGuard<'_, Option<Verdict>> {
        self.1.lock().expect("nothing panics under it")
    }

    pub fn note_majority(&self, majority: Option<Majority>, started: Instant) {
        let mut verdict = self.verdict();
        let known_since = verdict.map_or_else(Instant::now, |it| it.known_since);
        *verdict = majority.map(|majority| Verdict { majority, started, known_since });
    }

    /// How long ago the keepers' clocks became known.
    pub fn known_for(&self) -> Duration {
        self.verdict().map_or(Duration::ZERO, |it| it.known_since.elapsed())
    }

    /// This clock's time, and the clock by which credentials end.
    pub fn read(&self) -> (Timestamp, CredentialClock) {
        let (wall, verdict) = (self.now(), *self.verdict());
        let time =
            verdict.map(|it| credential_time(it.majority, Now { wall, monotonic: it.started.elapsed() }));
        match time {
            None => (wall, CredentialClock::Unknown),
            Some(time) if time == wall => (wall, CredentialClock::Own),
            Some(time) => (wall, CredentialClock::Keepers(time)),
        }
    }

    pub fn follow(&self, leaders: Timestamp) {
        let mut inherited = self.inherited();
        let kept = inherited.reading.filter(|(then, arrived)| is_late(leaders, *then, arrived.elapsed()));
        *inherited = Inherited { reading: kept.or(Some((leaders, Instant::now()))), ..Default::default() };
    }

    /// Takes the time of a follower's machine. Most of the `controllers` together overrule a last leader that was far off.
    pub fn compare(&self, follower: SocketAddr, theirs: Option<Timestamp>, controllers: usize) {
        let gap = |time: Timestamp| time.duration_since(Timestamp::now()).unsigned_abs();
        let is_far_off = gap(self.now()) > WIDEST_GAP;
        let mut inherited = self.inherited();
        if !is_far_off {
            inherited.agreeing.clear();
        } else if theirs.is_some_and(|theirs| gap(theirs) < AGREEMENT) {
            inherited.agreeing.insert(follower);
        } else {
            inherited.agreeing.remove(&follower);
        }
        inherited.is_overruled = inherited.agreeing.len() >= (controllers / 2).max(1);
    }

    /// Steps to this machine's clock if the last leader is overruled. That would move every stored deadline, so they come first.
    pub fn settle(&self, has_deadlines_after: impl FnOnce(Timestamp) -> bool) {
        let is_overruled = self.inherited().is_overruled;
        if is_overruled && !has_deadlines_after(self.now().min(Timestamp::now())) {
            *self.inherited() = Inherited::default();
        }
    }

    pub fn now(&self) -> Timestamp {
        let (reading, own) = (self.inherited().reading, Timestamp::now());
        reading.and_then(|(then, arrived)| slewed(then, arrived.elapsed(), own)).unwrap_or(own)
    }
}

/// Whether a reading was held up, as by a pause of this process: it has gained less on the last than any leader's clock would.
/// One from before the last shows a clock that was set back.
fn is_late(reading: Timestamp, last: Timestamp, elapsed: Duration) -> bool {
    let gain = Duration::try_from(reading.duration_since(last));
    gain.is_ok_and(|gain| gain < elapsed - 2 * (elapsed / SLEW_ONE_IN))
}

fn slewed(then: Timestamp, elapsed: Duration, own: Timestamp) -> Option<Timestamp> {
    let slack = elapsed / SLEW_ONE_IN;
    Some(own.clamp(then.checked_add(elapsed - slack).ok()?, then.checked_add(elapsed + slack).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_most_controllers_together_overrule_a_last_leader_and_only_if_it_was_far_off() {
        let ahead = |hours: u64| Timestamp::now() + Duration::from_secs(3600 * hours);
        let is_overruled = |leaders: u64, answers: &[(u16, u64)]| {
            let clock = WallClock::default();
            clock.follow(ahead(leaders));
            for &(port, hours) in answers {
                clock.compare(([127, 0, 0, 1], port).into(), Some(ahead(hours)), 5);
            }
            clock.settle(|_| true);
            assert!(clock.now() > ahead(1), "a step would move the deadlines");
            clock.settle(|_| false);
            clock.now() < ahead(1)
        };
        assert!(is_overruled(10_000, &[(1, 0), (2, 10_000), (3, 0)]));
        assert!(!is_overruled(10_000, &[(1, 0), (2, 10_000), (1, 0)]));
        assert!(!is_overruled(10_000, &[(1, 0), (1, 10_000), (2, 0)]));
        assert!(!is_overruled(8, &[(1, 0), (2, 0), (3, 0)]));
    }

    #[test]
    fn a_reading_is_late_after_a_pause_but_not_from_a_clock_that_slews_or_is_set() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let is_late_at = |second| is_late(at(second), at(0), Duration::from_secs(100));
        assert_eq!([0, 1, 79].map(is_late_at), [true; 3]);
        assert_eq!([-3600, -1, 90, 100, 3600].map(is_late_at), [false; 5]);
    }

    #[test]
    fn it_starts_at_the_last_leaders_time_and_ends_at_its_own() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let read =
            |elapsed: i64, skew| slewed(at(0), Duration::from_secs(elapsed as u64), at(elapsed + skew));
        assert_eq!([0, 100, 600, 900].map(|it| read(it, 60)), [0, 110, 660, 960].map(|it| Some(at(it))));
        assert_eq!([0, 100, 900].map(|it| read(it, -60)), [0, 90, 840].map(|it| Some(at(it))));
    }
}
