//! A key that is set, deleted and read.

use std::collections::{BTreeMap, VecDeque};

use super::{Fate, Tick, Verdict};

/// Names one write's value.
pub(crate) type Version = u32;
pub(crate) const ABSENT: Version = 0;

/// A value is *settled* once an answer shows that the key held it at some moment between that request's send
/// and its answer: a write's acknowledgement, or a read's reply. It is *superseded* once another request, sent
/// after that answer, has settled. A read may return only what wasn't superseded when it was sent, or an open write.
#[derive(Debug, Default)]
pub(crate) struct Register {
    /// With the tick of the answer, oldest first.
    settled: VecDeque<(Version, Tick)>,
    /// The latest send among settled requests. Answers before it are superseded.
    floor: Tick,
    open: BTreeMap<Version, OpenWrites>,
    /// The floor at the send of each read in flight.
    readers: BTreeMap<Tick, Tick>,
}

/// Deletes share a version, and so do values too short for a unique one.
#[derive(Debug, Default)]
struct OpenWrites {
    in_flight: u32,
    uncertain: u32,
    /// A read returned this version, which only a write in flight explains.
    seen: bool,
}

impl Register {
    pub fn holding(version: Version) -> Self {
        Self { settled: VecDeque::from([(version, 0)]), ..Self::default() }
    }

    /// The key's one possible value, if nothing else needs to be remembered.
    pub fn at_rest(&self) -> Option<Version> {
        let &(version, _) = self.settled.front()?;
        let quiet = self.open.is_empty() && self.readers.is_empty();
        (quiet && self.settled.iter().all(|&(other, _)| other == version)).then_some(version)
    }

    pub fn begin_write(&mut self, version: Version) {
        self.open.entry(version).or_default().in_flight += 1;
    }

    pub fn end_write(&mut self, version: Version, fate: Fate, sent: Tick, now: Tick) -> Verdict {
        let writes = self.open.get_mut(&version).expect("the write began");
        writes.in_flight -= 1;
        writes.uncertain += u32::from(fate == Fate::Uncertain);
        writes.seen &= fate == Fate::Refused;
        let seen_but_refused = writes.seen && writes.in_flight == 0;
        self.close_if_done(version);
        if fate == Fate::Applied {
            self.settle(version, sent, now);
        }
        if seen_but_refused {
            return Err(format!("{} was refused, but a read had returned it", describe(version)));
        }
        Ok(())
    }

    pub fn begin_read(&mut self, now: Tick) {
        self.readers.insert(now, self.floor);
    }

    pub fn cancel_read(&mut self, sent: Tick) {
        self.readers.remove(&sent);
        self.forget_superseded();
    }

    pub fn end_read(&mut self, found: Version, sent: Tick, now: Tick) -> Verdict {
        let verdict = if self.settled_for(sent).any(|version| version == found) {
            Ok(())
        } else if let Some(writes) = self.open.get_mut(&found) {
            match writes.in_flight {
                // It has taken effect now, and cannot do so again.
                0 => writes.uncertain -= 1,
                _ => writes.seen |= writes.uncertain == 0,
            }
            self.close_if_done(found);
            Ok(())
        } else {
            let expected = self.settled_for(sent).next().map_or_else(String::new, describe);
            Err(format!("a read found {}, but the latest acknowledged state is {expected}", describe(found)))
        };
        self.readers.remove(&sent);
        self.settle(found, sent, now);
        verdict
    }

    /// Checks the count that a delete returned. The delete is still in flight, both as a read and as a write.
    pub fn check_delete(&self, existed: bool, sent: Tick) -> Verdict {
        let other_writes = self
            .open
            .iter()
            .filter(|&(&version, writes)| version != ABSENT || writes.in_flight + writes.uncertain > 1);
        let mut possible = self.settled_for(sent).chain(other_writes.map(|(&version, _)| version));
        match (possible.any(|version| (version != ABSENT) == existed), existed) {
            (true, _) => Ok(()),
            (false, true) => Err("a delete found a value, but the key was absent".into()),
            (false, false) => Err("a delete found no value, but one had been acknowledged".into()),
        }
    }

    /// What the read sent at `sent` may return, newest first.
    fn settled_for(&self, sent: Tick) -> impl Iterator<Item = Version> {
        let floor = self.readers[&sent];
        self.settled
            .iter()
            .rev()
            .take_while(move |&&(_, answered)| answered >= floor)
            .map(|&(version, _)| version)
    }

    fn settle(&mut self, version: Version, sent: Tick, now: Tick) {
        self.settled.push_back((version, now));
        self.floor = self.floor.max(sent);
        self.forget_superseded();
    }

    fn forget_superseded(&mut self) {
        let floor = self.readers.first_key_value().map_or(self.floor, |(_, &floor)| floor);
        while self.settled.pop_front_if(|&mut (_, answered)| answered < floor).is_some() {}
    }

    fn close_if_done(&mut self, version: Version) {
        if self.open.get(&version).is_some_and(|writes| writes.in_flight + writes.uncertain == 0) {
            self.open.remove(&version);
        }
    }
}

fn describe(version: Version) -> String {
    if version == ABSENT { "no value".into() } else { format!("version {version}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs requests one after another on a key that starts at version 1.
    struct Story(Register, Tick);

    impl Story {
        fn new() -> Self {
            Self(Register::holding(1), 0)
        }

        fn tick(&mut self) -> Tick {
            self.1 += 1;
            self.1
        }

        fn write(&mut self, version: Version, fate: Fate) {
            let (sent, now) = (self.tick(), self.tick());
            self.0.begin_write(version);
            self.0.end_write(version, fate, sent, now).unwrap();
        }

        fn may_read(&mut self, version: Version) -> bool {
            let (sent, now) = (self.tick(), self.tick());
            self.0.begin_read(sent);
            self.0.end_read(version, sent, now).is_ok()
        }
    }

    #[test]
    fn an_acknowledged_write_hides_the_value_before_it() {
        for newer in [2, ABSENT] {
            let mut story = Story::new();
            story.write(newer, Fate::Applied);
            assert_eq!(story.0.at_rest(), Some(newer));
            assert!(!story.may_read(1));
        }
    }

    #[test]
    fn an_uncertain_write_may_take_effect_late_but_only_once() {
        let mut story = Story::new();
        story.write(2, Fate::Uncertain);
        assert!(story.may_read(1));
        story.write(3, Fate::Applied);
        assert!(story.may_read(2));
        story.write(4, Fate::Applied);
        assert!(!story.may_read(2));
    }

    #[test]
    fn a_refused_write_may_be_read_neither_before_nor_after_its_refusal() {
        let mut story = Story::new();
        story.write(2, Fate::Refused);
        assert!(!story.may_read(2));

        let sent = story.tick();
        story.0.begin_write(3);
        assert!(story.may_read(3));
        let now = story.tick();
        assert!(story.0.end_write(3, Fate::Refused, sent, now).is_err());
    }

    #[test]
    fn either_of_two_overlapping_writes_may_win_until_a_read_decides() {
        for (winner, loser) in [(2, 3), (3, 2)] {
            let mut story = Story(Register::holding(1), 4);
            story.0.begin_write(2);
            story.0.begin_write(3);
            story.0.end_write(2, Fate::Applied, 1, 3).unwrap();
            story.0.end_write(3, Fate::Applied, 2, 4).unwrap();
            assert_eq!(story.0.at_rest(), None);
            assert!(story.may_read(winner));
            assert!(!story.may_read(loser));
        }
    }

    #[test]
    fn a_slow_read_may_return_what_was_current_when_it_was_sent() {
        let mut story = Story::new();
        let sent = story.tick();
        story.0.begin_read(sent);
        story.write(2, Fate::Applied);
        story.write(3, Fate::Applied);
        let now = story.tick();
        assert!(story.0.end_read(1, sent, now).is_ok());
    }
}
