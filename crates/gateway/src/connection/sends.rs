//! Whether what a client sends in one go is short, and so may be refused in an overload.
//!
//! A bulk load always has more to send than can be served, and loses nothing by being read slowly.

use crate::forward::{Sending, Submission};

const SHORT_REQUESTS: usize = 64;
const SHORT_BYTES: usize = 256 << 10;

/// What has started since the gateway last had nothing more of the client's to start.
#[derive(Default)]
pub struct Sends {
    requests: usize,
    bytes: usize,
    is_bulk: bool,
}

impl Sends {
    /// `parsed` is how many bytes of input the burst took, and `following` how many are left, if the send goes on.
    pub fn classify<O>(&mut self, burst: &mut [Submission<O>], parsed: usize, following: Option<usize>) {
        let begins = self.requests == 0;
        self.requests += burst.len();
        self.bytes += burst.iter().map(|submission| submission.bytes).sum::<usize>();
        let bytes = self.bytes + following.unwrap_or(0);
        let has_many = self.requests + burst.len() * following.unwrap_or(0) / parsed.max(1) > SHORT_REQUESTS;
        self.is_bulk |= has_many || bytes > SHORT_BYTES && (self.requests > 1 || bytes > self.bytes);
        let sending = match (self.is_bulk, begins) {
            (true, _) => Sending::Bulk,
            (false, true) => Sending::Begins,
            (false, false) => Sending::Continues,
        };
        burst.iter_mut().for_each(|submission| submission.sending = sending);
        if following.is_none() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::Time;

    use super::*;

    #[test]
    fn only_a_long_pipeline_is_a_bulk_load_and_it_is_one_from_its_start() {
        let mut sends = Sends::default();
        let mut classify = |count, bytes, following| {
            let submission = |tag| Submission { bytes, ..Submission::new(tag, (), Time::ZERO) };
            let mut burst = Vec::from_iter((0..count).map(submission));
            sends.classify(&mut burst, count as usize * bytes, following);
            burst[0].sending
        };
        assert_eq!([classify(1, 8 << 20, None), classify(64, 100, None)], [Sending::Begins; 2]);
        assert_eq!(
            [classify(16, 100, Some(400)), classify(4, 100, None)],
            [Sending::Begins, Sending::Continues]
        );
        assert_eq!([classify(16, 100, Some(8400)), classify(84, 100, None)], [Sending::Bulk; 2]);
        assert_eq!([classify(1, 1 << 20, Some(5000)), classify(1, 1 << 20, None)], [Sending::Bulk; 2]);
        assert_eq!(classify(1, 100, None), Sending::Begins);
    }
}
