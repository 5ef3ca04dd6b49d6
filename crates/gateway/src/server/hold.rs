//! How long a client's bytes may be left unread.
//!
//! A client that times out while it sends, or while its request lies unread, sends everything again, including what
//! has run. So before that can happen the gateway reads on, and refuses what it has no room for.

use std::time::Duration;

use ebb_protocol::Time;

/// The end of a client's patience, which is kept for reading the rest of what it sends.
const TO_CATCH_UP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Hold {
    /// When it was first left unread, since the gateway last caught up with it.
    pub since: Option<Time>,
    /// Until the gateway has caught up, its requests are refused.
    pub is_refusing: bool,
    /// A write has started in that time, so a timeout would make it run twice.
    pub has_written: bool,
    /// The send that was refused may last until then, so no other hold may delay it.
    hurries_until: Time,
}

impl Hold {
    pub fn note(&mut self, since: Time) {
        self.since = Some(self.since.map_or(since, |known| known.min(since)));
    }

    pub fn ends_at(&self, patience: Duration, now: Time) -> Option<Time> {
        // The asyncio client of redis-py has one timeout for a whole pipeline's send, of which much may be left.
        let longest = if self.has_written { patience / 2 } else { patience - TO_CATCH_UP };
        self.since.map(|since| if now < self.hurries_until { now } else { since + longest })
    }

    pub fn refuse(&mut self, now: Time) {
        if now >= self.hurries_until {
            self.hurries_until = now + 3 * TO_CATCH_UP;
        }
        self.is_refusing = true;
    }

    pub fn catch_up(&mut self) {
        *self = Self { hurries_until: self.hurries_until, ..Self::default() };
    }
}
