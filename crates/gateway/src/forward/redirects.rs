//! Which of a connection's requests get `MOVED`.
//!
//! Forwarding a request is always right, and redirecting it only saves a hop, so only one that came alone is
//! redirected. It may still be the head of a pipeline whose sender was held up, and nothing shows that a client has
//! read its reply. So the connection's later requests on that slot follow it, for as long as the slot is elsewhere.

use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use rustc_hash::FxHashSet;

use super::Submission;

/// Requests on further slots are forwarded, so that a connection's memory is bounded.
const MOST_FENCES: usize = 1024;

#[derive(Default)]
pub(super) struct Redirects {
    /// Slots for which the client may still have to act on a `MOVED`.
    fences: FxHashSet<u16>,
    /// More was known to follow the last burst.
    is_in_a_pipeline: bool,
}

impl Redirects {
    /// Sets and lifts fences. `may_redirect` says that the burst is one request that came alone, and that no earlier
    /// one can run after it.
    pub fn review<O: Operation>(&mut self, burst: &[Submission<O>], may_redirect: bool, more_follows: bool) {
        if !Guard::RedirectFence.holds() {
            self.fences.clear();
        }
        if !std::mem::replace(&mut self.is_in_a_pipeline, more_follows) && !self.fences.is_empty() {
            for returned in burst.iter().filter(|it| !it.is_elsewhere) {
                self.fences.remove(&returned.operation.slot());
            }
        }
        if let [Submission { operation, is_elsewhere: true, is_redirectable: true, .. }] = burst
            && may_redirect
            && self.fences.len() < MOST_FENCES
        {
            self.fences.insert(operation.slot());
        }
    }

    pub fn covers(&self, slot: u16) -> bool {
        self.fences.contains(&slot)
    }
}
