//! When to dial a member, when to give up on its connection, and what its clock says. All clients share one link to each member.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::operation::{Lifetime, Serials};

const FIRST_PAUSE: Duration = Duration::from_millis(8);
const LONGEST_PAUSE: Duration = Duration::from_millis(256);
/// A link that owes answers and brings no byte for this long is closed, which frees what is queued on it.
const SILENCE: Duration = Duration::from_secs(6);

/// The time for the next try after some failures in a row. Tries fall on the beats of one rhythm, so those that are
/// due at about the same time share a packet. Its phase is random, so that gateways don't all try at once.
pub(super) fn next_try(now: Time, failures: u32, seed: u64) -> Time {
    let Some(doublings) = failures.checked_sub(1) else { return now };
    let beat = LONGEST_PAUSE.min(FIRST_PAUSE * (1 << doublings.min(16))).as_micros() as u64;
    let past_beat = (now.as_micros() as u64 + seed % beat) % beat;
    now + Duration::from_micros(beat - past_beat)
}

#[derive(Default)]
pub(super) struct Link {
    state: State,
    /// Dials since the member last answered.
    failures: u32,
    /// The member's clock in its last answer on this connection, and a time here by which that had arrived.
    reading: Option<(Time, Option<Time>)>,
    /// Of that answer.
    serial: u64,
    /// Counts its connections, since another process may answer on the next.
    connection: u64,
}

/// When a request first arrived at a member, in the serials of one connection.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    connection: u64,
    serial: u64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Down,
    DialDue(Time),
    Dialling,
    Up {
        owed: u64,
        quiet_since: Time,
    },
}

pub(super) enum Action {
    Dial,
    HangUp,
}

impl Link {
    /// If it isn't up, it will be dialled.
    pub fn is_up_for_use(&mut self, now: Time, seed: u64) -> bool {
        if matches!(self.state, State::Down) {
            self.state = State::DialDue(next_try(now, self.failures, seed));
        }
        matches!(self.state, State::Up { .. })
    }

    pub fn opened(&mut self, now: Time) {
        self.state = State::Up { owed: 0, quiet_since: now };
        (self.reading, self.serial, self.connection) = (None, 0, self.connection + 1);
    }

    pub fn hurry(&mut self, now: Time) {
        self.failures = 0;
        if let State::DialDue(at) = &mut self.state {
            *at = now;
        }
    }

    pub fn closed(&mut self) {
        self.state = State::Down;
    }

    pub fn sent(&mut self, now: Time) {
        if let State::Up { owed, quiet_since } = &mut self.state {
            if *owed == 0 {
                *quiet_since = now;
            }
            *owed += 1;
        }
    }

    /// `now` was read after the answers so far had arrived.
    pub fn date_reading(&mut self, now: Time) {
        if let Some((_, arrived)) = &mut self.reading {
            arrived.get_or_insert(now);
        }
    }

    /// For a copy that must not run after `until`. It ends in time even if the member's clock is an eighth slower than
    /// this one. With no reading, or only an old one, it is over at once, and the refusal brings a new reading.
    pub fn lifetime(&self, now: Time, until: Time) -> Lifetime {
        let Some((clock, Some(arrived))) = self.reading else { return Lifetime::default() };
        let expires = clock.saturating_add(until.saturating_sub(arrived) / 8 * 7);
        Lifetime { sent: self.members_clock(now), expires }
    }

    /// It has come at least this far, unless it has stood still.
    pub fn members_clock(&self, now: Time) -> Time {
        let Some((clock, Some(arrived))) = self.reading else { return Time::ZERO };
        clock.saturating_add(now.saturating_sub(arrived))
    }

    /// For a copy that is sent now.
    pub fn serials(&self, arrival: Option<Arrival>) -> Serials {
        let arrival = arrival.filter(|arrival| arrival.connection == self.connection);
        Serials { arrived: arrival.map_or(0, |arrival| arrival.serial), wanted: self.serial }
    }

    /// A long answer may take longer than any silence.
    pub fn heard(&mut self, now: Time) {
        if let State::Up { quiet_since, .. } = &mut self.state {
            *quiet_since = now;
        }
    }

    pub fn answered(&mut self, now: Time, clock: Time, serials: Serials) -> Arrival {
        (self.reading, self.serial) = (Some((clock, None)), serials.wanted);
        if let State::Up { owed, .. } = self.state {
            (self.state, self.failures) = (State::Up { owed: owed.saturating_sub(1), quiet_since: now }, 0);
        }
        Arrival { connection: self.connection, serial: serials.arrived }
    }

    pub fn due(&self) -> Option<Time> {
        match self.state {
            State::DialDue(at) => Some(at),
            State::Up { owed: 1.., quiet_since } => Some(quiet_since + SILENCE),
            _ => None,
        }
    }

    pub fn take_action(&mut self, now: Time) -> Option<Action> {
        self.due().filter(|due| *due <= now)?;
        if matches!(self.state, State::Up { .. }) {
            return Some(Action::HangUp);
        }
        (self.state, self.failures) = (State::Dialling, self.failures.saturating_add(1));
        Some(Action::Dial)
    }
}
