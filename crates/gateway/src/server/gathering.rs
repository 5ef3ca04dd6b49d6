//! When a pipeline has arrived whole.
//!
//! A library may have one timeout for a whole send, and then sends it all again. Nothing says how much is still to
//! come, so none of its pipeline starts before the end is here. A send that times out then leaves nothing to run twice.

use std::time::Duration;

use ebb_resp::Skimmer;

/// A longer pipeline is refused, all of it.
pub const MOST_GATHERED_BYTES: usize = 256 << 20;
/// This much arrives in one packet.
const PACKET_BYTES: usize = 1 << 10;
const BYTES_FOR_A_MILLISECOND: usize = 64 << 10;
const LONGEST_QUIET: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Gathering {
    skimmer: Skimmer,
    bytes: usize,
}

impl Gathering {
    pub fn feed(&mut self, bytes: &[u8]) {
        self.skimmer.feed(bytes);
        self.bytes += bytes.len();
    }

    pub fn has_a_request(&self) -> bool {
        self.skimmer.requests() > 0
    }

    /// For how long nothing more must come, if it can end here. A packet may end between two requests by chance, and
    /// a client that has timed out still sends the rest before it closes.
    pub fn quiet_needed(&self) -> Option<Duration> {
        let is_short = self.skimmer.requests() <= 1 || self.bytes <= PACKET_BYTES;
        let millis = if is_short { 0 } else { self.bytes.div_ceil(BYTES_FOR_A_MILLISECOND) };
        self.skimmer.is_between_requests().then(|| Duration::from_millis(millis as u64).min(LONGEST_QUIET))
    }
}
