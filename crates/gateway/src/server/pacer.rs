//! Spaces the event loop's turns while many clients wait for the members anyway.
//!
//! A loop that wakes for each packet spends most of its time on wake-ups and tiny sends, and so do the members that it
//! sends to. A turn that takes a small share of a request's time gathers several. Few clients get no delay at all.

use std::time::Duration;

use ebb_protocol::Time;

const WINDOW: Duration = Duration::from_millis(50);
/// A request meets half a turn on its way in and half on its way out, so this is also the share that it loses.
const TURNS_PER_REQUEST: u32 = 8;
const LONGEST_TURN: Duration = Duration::from_millis(1);
/// A timer's wake-up costs more than a packet's, so shorter turns only add delay.
const SHORTEST_TURN: Duration = Duration::from_micros(750);

#[derive(Default)]
pub struct Pacer {
    began: Time,
    bursts: u32,
    replies: u32,
    waited: Duration,
    turn: Duration,
}

impl Pacer {
    /// One read from one client, however many requests it held.
    pub fn note_burst(&mut self) {
        self.bursts += 1;
    }

    pub fn note_reply(&mut self, waited: Duration) {
        // So that one stalled shard doesn't slow the others' clients.
        self.waited += waited.min(LONGEST_TURN * TURNS_PER_REQUEST);
        self.replies += 1;
    }

    /// The least time from the start of this turn to that of the next.
    pub fn turn(&mut self, now: Time) -> Duration {
        if now >= self.began + WINDOW {
            let gap = (now - self.began).checked_div(self.bursts).unwrap_or(WINDOW);
            let wait = self.waited.checked_div(self.replies).unwrap_or_default();
            let turn = wait / TURNS_PER_REQUEST;
            let turn = if turn >= SHORTEST_TURN.max(gap) { turn } else { Duration::ZERO };
            *self = Self { began: now, turn, ..Self::default() };
        }
        self.turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn_after(bursts: u32, waited_micros: u64) -> u128 {
        let mut pacer = Pacer::default();
        for _ in 0..bursts {
            pacer.note_burst();
            pacer.note_reply(Duration::from_micros(waited_micros));
        }
        pacer.turn(WINDOW).as_micros()
    }

    #[test]
    fn only_many_clients_who_wait_anyway_are_delayed() {
        assert_eq!([turn_after(500, 4000), turn_after(500, 6400)], [0, 800]);
        assert_eq!(turn_after(500, 4_000_000), 1000);
        assert_eq!([turn_after(60, 800), turn_after(5000, 400), turn_after(0, 0)], [0; 3]);
    }
}
