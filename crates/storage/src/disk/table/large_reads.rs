//! Limits the large blocks that threads read at once. Each is in memory twice while it is unpacked.

use std::sync::{Condvar, Mutex};

/// No further read begins past this many bytes, which are enough to keep a disk busy.
const MOST_BYTES: u32 = 12 << 20;

#[derive(Default)]
pub(super) struct LargeReads {
    bytes: Mutex<u32>,
    has_room: Condvar,
}

impl LargeReads {
    pub fn in_turn<T>(&self, bytes: u32, read: impl FnOnce() -> T) -> T {
        let bytes = bytes.min(MOST_BYTES);
        *self.has_room.wait_while(self.bytes.lock().unwrap(), |taken| *taken >= MOST_BYTES).unwrap() += bytes;
        let outcome = read();
        *self.bytes.lock().unwrap() -= bytes;
        self.has_room.notify_all();
        outcome
    }
}
