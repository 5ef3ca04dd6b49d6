//! What a script needs of a draft beyond its commands. It may make far more than its request carried.

use bytes::Bytes;
use ebb_protocol::expiry::Micros;

use super::{Draft, Stop};

impl Draft<'_> {
    pub fn is_rehearsal(&self) -> bool {
        self.keys.is_rehearsal()
    }

    /// Metadata takes no memory, and brings a short value into the cache.
    pub fn read_ahead(&mut self, key: &Bytes) -> Result<(), Stop> {
        if self.guesses.may_read_a_value_ahead() {
            self.value(key).map(drop)
        } else {
            self.metadata(key).map(drop)
        }
    }

    /// From now on a cold key doesn't end the run at once.
    pub fn allow_guesses(&mut self) {
        self.guesses.are_allowed = true;
    }

    pub fn unique_time(&mut self) -> Result<Micros, Stop> {
        self.keys.unique_time().map_err(Stop::Unread)
    }

    pub fn note_made(&mut self, bytes: usize) {
        self.keys.note_made(bytes);
    }
}
