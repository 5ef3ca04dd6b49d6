//! Which readings of a member's files count for which exclusions.
//!
//! A *pass* is one reading of a whole file from the device that found it sound. It counts for the exclusions of which the
//! member had heard when it began, until it is too old. Every time here is from one clock, which starts at a reboot.
//!
//! A member that frees a spare copy names no exclusion. Only passes that began after it first asked count for it.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::guard::Guard;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::{EpochNumber, ShardId, Time};
use serde::{Deserialize, Serialize};

/// Or twice as long as all the passes took, if that is more, since the first would otherwise lapse before the last.
const LIFETIME: Duration = Duration::from_mins(30);
/// One that is forgotten is only read for again.
const MOST_EXCLUSIONS: usize = 4096;
/// Whoever waits for a reading asks every second. One that returns after this long has waited for something else.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Marks a name that a member has given to an inquiry. The other bits are the inquiry's start, in nanoseconds.
const INQUIRY: u64 = 1 << 63;

/// An unbroken series of requests for one shard's reading, which name no exclusion.
#[derive(Clone, Copy, Debug)]
struct Inquiry {
    epoch: EpochNumber,
    began: Time,
    last_asked: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pass {
    pub began: Time,
    /// With its pauses, which are most of a reading beside clients.
    pub took: Duration,
}

impl Pass {
    /// One whose time at the device isn't known, and so lengthens the life of none.
    pub fn since(began: Time) -> Self {
        Self { began, took: Duration::ZERO }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Passes<File: Ord> {
    first_heard: BTreeMap<Exclusion, Time>,
    latest: BTreeMap<File, Pass>,
    /// The sum over `latest`.
    took: Duration,
    #[serde(skip)]
    inquiries: BTreeMap<ShardId, Inquiry>,
}

impl<File: Ord> Default for Passes<File> {
    fn default() -> Self {
        Self {
            first_heard: BTreeMap::new(),
            latest: BTreeMap::new(),
            took: Duration::ZERO,
            inquiries: BTreeMap::new(),
        }
    }
}

impl<File: Ord> Passes<File> {
    pub fn hear_of(&mut self, exclusion: Exclusion, now: Time) {
        if self.first_heard.len() >= MOST_EXCLUSIONS && !self.first_heard.contains_key(&exclusion) {
            self.first_heard.pop_first();
        }
        self.first_heard.entry(exclusion).or_insert(now);
    }

    /// Notes a request for a shard's reading, and returns the exclusion that its passes must follow.
    pub fn hear_request(
        &mut self,
        shard: ShardId,
        epoch: EpochNumber,
        named: Exclusion,
        now: Time,
    ) -> Exclusion {
        if named != Exclusion::default() {
            self.hear_of(named, now);
            return named;
        }
        let fresh = Inquiry { epoch, began: now, last_asked: now };
        let inquiry = self.inquiries.entry(shard).or_insert(fresh);
        if inquiry.epoch != epoch || now > inquiry.last_asked + LONGEST_SILENCE {
            *inquiry = fresh;
        }
        inquiry.last_asked = now;
        Exclusion(INQUIRY | inquiry.began.as_nanos() as u64)
    }

    fn heard_at(&self, exclusion: Exclusion) -> Option<Time> {
        match exclusion.0.checked_sub(INQUIRY) {
            Some(nanos) => Some(Time::from_nanos(nanos)),
            None => self.first_heard.get(&exclusion).copied(),
        }
    }

    pub fn add(&mut self, file: File, pass: Pass) {
        self.took += pass.took;
        self.took -= self.latest.insert(file, pass).map_or(Duration::ZERO, |earlier| earlier.took);
    }

    pub fn retain(&mut self, keeps: impl Fn(&File) -> bool) {
        self.latest.retain(|file, _| keeps(file));
        self.took = self.latest.values().map(|pass| pass.took).sum();
    }

    /// Whether the file has passed since the exclusion, however long ago.
    pub fn follows(&self, file: &File, exclusion: Exclusion) -> bool {
        let both = self.latest.get(file).zip(self.heard_at(exclusion));
        both.is_some_and(|(pass, heard)| pass.began > heard || !Guard::PassesFollowTheExclusion.holds())
    }

    pub fn follows_every_exclusion(&self, time: Time) -> bool {
        self.first_heard
            .values()
            .chain(self.inquiries.values().map(|it| &it.began))
            .all(|heard| time > *heard)
    }

    pub fn counts(&self, file: &File, exclusion: Exclusion, now: Time) -> bool {
        self.follows(file, exclusion) && self.is_recent(self.latest[file].began, now)
    }

    pub fn is_recent(&self, time: Time, now: Time) -> bool {
        now <= time + LIFETIME.max(2 * self.took)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pass(began: u64, took: u64) -> Pass {
        Pass { began: Time::from_mins(began), took: Duration::from_mins(took) }
    }

    #[test]
    fn a_pass_counts_only_for_the_exclusions_that_were_heard_of_before_it_began() {
        let mut passes = Passes::default();
        // After a recovery, a later one may have a lower number.
        [(7, 1), (8, 3), (6, 3), (7, 3)]
            .into_iter()
            .for_each(|(it, at)| passes.hear_of(Exclusion(it), Time::from_mins(at)));
        passes.add("table", pass(2, 2));
        assert_eq!(
            [6, 7, 8, 9].map(|it| passes.counts(&"table", Exclusion(it), Time::from_mins(5))),
            [false, true, false, false]
        );
    }

    #[test]
    fn a_request_that_names_no_exclusion_needs_a_pass_since_the_asking_began() {
        let (mut passes, at) = (Passes::default(), Time::from_secs);
        let counts = |passes: &mut Passes<&str>, epoch, now| {
            let exclusion = passes.hear_request(ShardId(0), epoch, Exclusion::default(), at(now));
            passes.counts(&"table", exclusion, at(now))
        };
        passes.add("table", Pass::since(at(1)));
        assert!(!counts(&mut passes, 1, 2));
        passes.add("table", Pass::since(at(3)));
        assert!((4..60).all(|now| counts(&mut passes, 1, now)));
        assert!(!counts(&mut passes, 1, 70));
        passes.add("table", Pass::since(at(71)));
        assert!(counts(&mut passes, 1, 72) && !counts(&mut passes, 2, 73));
    }

    #[test]
    fn a_pass_lasts_half_an_hour_or_twice_as_long_as_all_the_reading_took() {
        let mut passes = Passes::default();
        passes.hear_of(Exclusion(1), Time::ZERO);
        let lasts = |passes: &Passes<&str>| {
            (0..).find(|age| !passes.counts(&"first", Exclusion(1), Time::from_mins(2 + age)))
        };
        passes.add("first", pass(1, 10));
        assert_eq!(lasts(&passes), Some(30));
        (0..2).for_each(|_| passes.add("second", pass(11, 15)));
        assert_eq!(lasts(&passes), Some(50));
        passes.retain(|file| *file == "first");
        assert_eq!(lasts(&passes), Some(30));
    }
}
