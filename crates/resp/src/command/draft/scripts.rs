//! What a script needs of a draft beyond its commands. It may make far more than its request carried.

use bytes::Bytes;
use ebb_protocol::expiry::Micros;

use super::{Draft, Stop};

impl Draft<'_> {
    pub fn is_rehearsal(&self) -> bool {
        self.keys.is_rehearsal()
    }

    pub fn read_ahead(&mut self, key: &Bytes) -> Result<(), Stop> {
        self.value(key).map(drop)
    }

    pub fn unique_time(&mut self) -> Result<Micros, Stop> {
        self.keys.unique_time().map_err(Stop::Unread)
    }

    pub fn read_bytes(&self) -> usize {
        self.read_bytes
    }

    /// Those that the request didn't carry.
    pub fn written_bytes(&self) -> usize {
        self.rewritten_bytes
    }

    pub fn note_made(&mut self, bytes: usize) {
        self.keys.note_made(bytes);
    }
}
