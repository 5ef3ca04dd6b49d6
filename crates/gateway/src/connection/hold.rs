//! How long a client's bytes may be left unread.
//!
//! A client that times out while it sends, or while its request lies unread, sends everything again, including what
//! has run. So before that can happen the gateway reads on: into its reserve if that keeps the client going, and
//! otherwise by refusing the rest.

use std::collections::VecDeque;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::slots::MAX_VALUE_BYTES;

use super::library::Library;
use super::pace::Pace;

/// The end of a client's patience, which is kept for reading the rest of what it sends.
pub const TO_CATCH_UP: Duration = Duration::from_secs(1);
/// The time before that, in which it is read into the reserve.
const TO_READ_A_PART: Duration = Duration::from_millis(750);
const STEP_BYTES: usize = 1 << 20;
/// Reading this much ends any part of a send: a value, and the third of its socket's buffer that a sender waits for.
const PART_STEPS: usize = MAX_VALUE_BYTES / STEP_BYTES + 2;

#[derive(Default)]
pub struct Hold {
    /// The earliest at which its timeout may have begun to run, if it has been left unread.
    pub since: Option<Time>,
    /// The error that its requests get, until its pipeline has ended.
    pub refusal: Option<&'static str>,
    /// A write has started in that time, so a timeout would make it run twice.
    pub has_written: bool,
    pub pace: Pace,
    /// When each step since then had been read.
    steps: VecDeque<Time>,
    bytes_in_step: usize,
    /// It was left unread for want of room, and not only while the gateway stood still.
    was_for_room: bool,
    /// The gateway has caught up, so the next hold is a new one. `since` still dates the backlog.
    is_over: bool,
}

impl Hold {
    pub fn note(&mut self, since: Time) {
        let known = self.since.filter(|_| !std::mem::take(&mut self.is_over));
        self.since = Some(known.map_or(since, |known| known.min(since)));
    }

    pub fn note_no_room(&mut self, now: Time) {
        self.note(now);
        self.was_for_room = true;
    }

    /// Its socket has been read dry. That makes up for a pause, but a full gateway may be drawing out one long send.
    /// A pooled client's hold ends with its pipeline, whereas another's backlog may never end.
    pub fn note_dry(&mut self, library: Library) {
        self.pace.note_dry();
        self.is_over = self.since.is_some() && library.times_out && !library.is_pooled && !self.was_for_room;
    }

    /// For a client that sends in parts.
    pub fn note_read(&mut self, bytes: usize, now: Time) {
        self.bytes_in_step += if self.since.is_some() { bytes } else { 0 };
        if self.bytes_in_step >= STEP_BYTES {
            self.bytes_in_step -= STEP_BYTES;
            self.steps.push_back(now);
            if self.steps.len() > PART_STEPS {
                self.since = self.steps.pop_front();
            }
        }
    }

    /// From then on it is read even if the budget is exceeded.
    pub fn urgent_at(&self, library: Library) -> Option<Time> {
        self.ends_at(library).filter(|_| library.sends_in_parts).map(|end| end - TO_READ_A_PART)
    }

    /// If it can't be read by then, it is refused.
    pub fn ends_at(&self, library: Library) -> Option<Time> {
        let patience = library.patience.usual;
        // With one timeout for a whole send, much of that may be left.
        let is_hurried = self.has_written && !library.sends_in_parts;
        let longest = if is_hurried { patience / 2 } else { patience - TO_CATCH_UP };
        self.since.filter(|_| library.times_out).map(|since| since + longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stream_that_has_caught_up_after_a_pause_starts_a_new_hold() {
        let [first, second] = [1, 10].map(Time::from_secs);
        let since = |is_pooled, is_for_room, is_dry| {
            let mut hold = Hold::default();
            if is_for_room {
                hold.note_no_room(first)
            } else {
                hold.note(first)
            }
            if is_dry {
                hold.note_dry(Library { times_out: true, is_pooled, ..Library::NAMELESS });
            }
            assert_eq!(hold.since, Some(first));
            [second, 2 * second].into_iter().for_each(|at| hold.note(at));
            hold.since.unwrap()
        };
        assert_eq!(since(false, false, true), second);
        assert_eq!(
            [since(true, false, true), since(false, true, true), since(false, false, false)],
            [first; 3]
        );
    }
}
