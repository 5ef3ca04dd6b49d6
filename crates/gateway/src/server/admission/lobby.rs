//! Connections that were accepted amid a crowd, and have yet to be served.
//!
//! The kernel's queue gives the oldest first. Once that is longer than the clients' timeout, each has given up by its
//! turn, and its pool has opened another. So the gateway empties that queue, and takes the newest.

use std::collections::VecDeque;
use std::time::Duration;

use ebb_protocol::Time;

/// One that has waited this long goes first, unless its client has left.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

pub struct Lobby<T>(VecDeque<(T, Time)>);

impl<T> Lobby<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn enter(&mut self, connection: T, now: Time) {
        self.0.push_back((connection, now));
    }

    pub fn next(&mut self, has_left: impl Fn(&T) -> bool, now: Time) -> Option<T> {
        while let Some((oldest, _)) = self.0.pop_front_if(|(_, since)| now >= *since + LONGEST_WAIT) {
            if !has_left(&oldest) {
                return Some(oldest);
            }
        }
        std::iter::from_fn(|| self.0.pop_back()).map(|(newest, _)| newest).find(|it| !has_left(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_goes_first_but_a_patient_client_is_not_passed_over_for_long() {
        let mut lobby = Lobby::new();
        (0..6).for_each(|number| lobby.enter(number, Time::from_millis(number / 3)));
        let mut next = |now| lobby.next(|it| [0, 4].contains(it), now);
        let turns = [Time::ZERO, LONGEST_WAIT, LONGEST_WAIT, LONGEST_WAIT, LONGEST_WAIT];
        assert_eq!(turns.map(&mut next), [Some(5), Some(1), Some(2), Some(3), None]);
    }
}
