//! Where a client's bytes have paused, which shows what a silence means.
//!
//! A slow link cuts a pipeline anywhere, and so mostly inside a request. A client that sends requests as they come up
//! pauses only between them.

use std::time::Duration;

const SHORTEST_SILENCE: Duration = Duration::from_millis(100);
const LONGEST_SILENCE: Duration = Duration::from_millis(1500);
/// A link is unlikely to cut between two requests this many times in a row.
const PAUSES_OF_A_STREAM: u8 = 4;

#[derive(Default)]
pub struct Pauses {
    /// How many in a row have been between two requests.
    between_requests: u8,
    /// It carries one pipeline at a time, however that is paced.
    is_pooled: bool,
    /// The longest inside a request, since the last such run.
    longest_inside: Duration,
    /// It has gone on after one without awaiting its replies.
    pub has_sent_ahead: bool,
}

impl Pauses {
    pub fn note_between_requests(&mut self, is_pooled: bool) {
        (self.between_requests, self.is_pooled) = (self.between_requests.saturating_add(1), is_pooled);
        if self.between_requests >= PAUSES_OF_A_STREAM {
            self.longest_inside = Duration::ZERO;
        }
    }

    pub fn note_inside_a_request(&mut self, length: Duration) {
        (self.between_requests, self.longest_inside) = (0, self.longest_inside.max(length));
    }

    pub fn show_a_stream(&self) -> bool {
        self.between_requests >= PAUSES_OF_A_STREAM && !self.is_pooled
    }

    /// A silence between two requests that lasts this long is the client's, and not its link's.
    pub fn closing_silence(&self) -> Duration {
        (SHORTEST_SILENCE + 2 * self.longest_inside).min(LONGEST_SILENCE)
    }
}
