//! When a pipeline has arrived whole.
//!
//! A library may have one timeout for a whole send, and then sends it all again. So none of its pipeline starts before
//! the end is here, and a send that times out leaves nothing to run twice. Nothing marks that end but a silence. Its
//! timeout for a reply may run from the first byte on, so a pipeline that takes too long to arrive is refused.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_resp::Skimmer;

/// A longer pipeline is refused, all of it.
pub const MOST_GATHERED_BYTES: usize = 256 << 20;
/// A client that has sent nothing for this long has ended its pipeline. It covers a lost packet's resending.
pub const LONGEST_QUIET: Duration = Duration::from_millis(750);
/// This much arrives in one packet.
const PACKET_BYTES: usize = 1 << 10;
const BYTES_FOR_A_MILLISECOND: usize = 64 << 10;

pub struct Gathering {
    skimmer: Skimmer,
    bytes: usize,
    began: Time,
    last_fed: Time,
}

impl Gathering {
    pub fn new(now: Time) -> Self {
        Self { skimmer: Skimmer::default(), bytes: 0, began: now, last_fed: now }
    }

    pub fn feed(&mut self, bytes: &[u8], now: Time) {
        self.skimmer.feed(bytes);
        (self.bytes, self.last_fed) = (self.bytes + bytes.len(), now);
    }

    pub fn has_a_request(&self) -> bool {
        self.skimmer.requests() > 0
    }

    /// When its first byte came, if it has more than one request.
    pub fn pipeline_began(&self) -> Option<Time> {
        (self.skimmer.requests() > u64::from(self.skimmer.is_between_requests())).then_some(self.began)
    }

    /// When it ends if nothing more comes, if it can end here.
    ///
    /// The network cuts a send only after a full segment, so an end there proves nothing. Any other shows that the
    /// sender ran dry, and it gets as long to go on as it has taken so far.
    pub fn end(&self, segment_bytes: impl FnOnce() -> Option<usize>) -> Option<Time> {
        if !self.skimmer.is_between_requests() {
            return None;
        }
        let quiet = if self.bytes <= PACKET_BYTES {
            Duration::ZERO
        } else if segment_bytes().is_none_or(|segment| self.bytes.is_multiple_of(segment)) {
            LONGEST_QUIET
        } else if self.skimmer.requests() <= 1 {
            Duration::ZERO
        } else {
            let by_size = Duration::from_millis(self.bytes.div_ceil(BYTES_FOR_A_MILLISECOND) as u64);
            (by_size + (self.last_fed - self.began)).min(LONGEST_QUIET)
        };
        Some(self.last_fed + quiet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_gap_between_the_packets_of_a_slow_link_passes_for_the_end() {
        let pipeline = "INCR {a}counter:000000000000000\n".repeat(2000);
        for gap in [2, 50, 500].map(Duration::from_millis) {
            // The sender may also run dry once, which shifts the later segments.
            for (first, rest) in [0, 2 * 1448 + 1].map(|at| pipeline.as_bytes().split_at(at)) {
                let (mut gathering, mut now) = (Gathering::new(Time::ZERO), Time::ZERO);
                for packet in first.chunks(1448).chain(rest.chunks(1448)) {
                    assert!(now.is_zero() || gathering.end(|| Some(1448)).is_none_or(|end| end > now));
                    gathering.feed(packet, now);
                    now += gap;
                }
                assert!(gathering.end(|| Some(1448)).is_some());
            }
        }
    }
}
