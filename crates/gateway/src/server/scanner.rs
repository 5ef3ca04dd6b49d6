//! Decides whether this host's gateway answers a `SCAN` with the whole cluster's keys, or with none.
//!
//! A cluster client scans each node in its map, and nothing tells a node how old that map is. If each node answered
//! for its own slots, a slot that moved meanwhile would be missed or repeated. So one gateway, the *scanner*, answers
//! for all of them: that of the live member with the lowest id, which seldom changes and is shown in every map.
//! A former scanner keeps the duty for as long as a client may have it in its map and lack its successor.

use std::time::Duration;

use ebb_protocol::{MemberId, Time};

/// Covers the gateways' delay in hearing of a change, and a client's between asking one node and the next.
const OVERLAP: Duration = Duration::from_secs(2);
/// A map that was made while the usual scanner was away is trusted to be gone after this many times that absence.
const MAP_LIFE_PER_ABSENCE: u32 = 10;

#[derive(Default)]
pub struct Scanner {
    /// The member through which this gateway is the scanner, and since when.
    term: Option<(MemberId, Time)>,
    /// When the last term ended, and until when the connections of that time are still answered.
    last_term: Option<(Time, Time)>,
    is_listed: bool,
    was_listed: bool,
}

impl Scanner {
    /// `scanner` is the deciding member, and whether it is on this host. `is_listed` is whether this gateway has slots.
    pub fn update(&mut self, scanner: Option<(MemberId, bool)>, is_listed: bool, now: Time) {
        (self.is_listed, self.was_listed) = (is_listed, self.was_listed || is_listed);
        match (self.term, scanner) {
            (term, Some((member, true))) => self.term = Some((member, term.map_or(now, |(_, since)| since))),
            (Some((member, since)), Some((successor, false))) => {
                // A junior successor was already in the maps of this term. A senior one was away.
                let absence = if successor < member { now - since } else { Duration::ZERO };
                let until = now + OVERLAP + absence * MAP_LIFE_PER_ABSENCE;
                self.last_term = Some((now, self.last_term.map_or(until, |(_, earlier)| earlier.max(until))));
                self.term = None;
            }
            (None, Some(_)) | (_, None) => {}
        }
    }

    pub fn has_duty(&self, opened: Time, now: Time) -> bool {
        // Only an old map leads to a gateway with no slots, and this may have been the scanner of that map.
        let is_in_old_maps = !self.is_listed && (self.last_term.is_some() || !self.was_listed);
        let is_overlapping = |(ended, until)| opened <= ended + OVERLAP && now <= until;
        self.term.is_some() || is_in_old_maps || self.last_term.is_some_and(is_overlapping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::from_secs(seconds)
    }

    fn after_a_term_of_member_2(successor: u32, is_listed: bool) -> Scanner {
        let mut scanner = Scanner::default();
        scanner.update(Some((MemberId(2), true)), true, at(100));
        scanner.update(Some((MemberId(successor), false)), is_listed, at(160));
        scanner
    }

    #[test]
    fn a_scanner_that_is_still_listed_yields_at_once() {
        let scanner = after_a_term_of_member_2(3, true);
        assert!(scanner.has_duty(at(161), at(161)) && !scanner.has_duty(at(110), at(170)));
    }

    #[test]
    fn a_scanner_that_is_no_longer_listed_answers_old_maps_for_ever() {
        assert!(after_a_term_of_member_2(3, false).has_duty(at(99_999), at(99_999)));
    }

    #[test]
    fn a_deputy_goes_on_answering_the_clients_of_its_term() {
        let scanner = after_a_term_of_member_2(1, true);
        assert!(scanner.has_duty(at(150), at(700)) && !scanner.has_duty(at(170), at(170)));
    }
}
