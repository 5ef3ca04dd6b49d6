//! Whether so many clients are connecting that the gateway falls behind.
//!
//! A pool opens a connection for each request that finds none free, and another for each that times out. Its requests
//! then wait to be accepted, to log in and for the member, and no window sees the sum.

use std::time::Duration;

use ebb_protocol::Time;

/// A crowd is this many logins in a row that have each waited for longer than the next.
const LATE_LOGINS: u32 = 128;
const LATE: Duration = Duration::from_millis(100);
/// After the last such login, and after the last refusal for its sake.
const LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Crowd {
    late_logins: u32,
    last_login: Time,
    until: Time,
}

impl Crowd {
    pub fn note_login(&mut self, waited: Duration, now: Time) {
        let earlier =
            if now < std::mem::replace(&mut self.last_login, now) + LASTS { self.late_logins } else { 0 };
        self.late_logins = if waited > LATE { earlier.saturating_add(1) } else { 0 };
        if self.late_logins >= LATE_LOGINS {
            self.prolong(now);
        }
    }

    pub fn prolong(&mut self, now: Time) {
        self.until = now + LASTS;
    }

    pub fn is_there(&self, now: Time) -> bool {
        now < self.until
    }
}
