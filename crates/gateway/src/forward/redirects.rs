//! Which of a connection's requests get `MOVED`.
//!
//! Forwarding a request is always right, and redirecting it only saves a hop, so only one that came alone is
//! redirected. It may still be the head of a pipeline whose sender was held up, and nothing shows that a client has
//! read its reply. So all of the connection's later requests on that slot follow it, wherever the slot is by then.
//! That sends no client round in a circle, since they go to a host's gateway, and those redirect nobody.

use ebb_protocol::guard::Guard;
use rustc_hash::FxHashSet;

/// Requests on further slots are forwarded, so that a connection's memory is bounded.
const MOST_SLOTS: usize = 1024;

#[derive(Default)]
pub(super) struct Redirects(FxHashSet<u16>);

impl Redirects {
    /// `may_begin` says that the request came alone, for a slot that is elsewhere, and that no earlier one can run after it.
    pub fn sends_away(&mut self, slot: u16, may_begin: bool) -> bool {
        if may_begin && self.0.len() < MOST_SLOTS {
            self.0.insert(slot);
        }
        self.0.contains(&slot) && (may_begin || Guard::RedirectFence.holds())
    }
}
