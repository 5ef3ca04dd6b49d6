//! How redis-py leaves a host that is retired and empty.
//!
//! When that host is switched off, the client resends the writes that were under way. So its gateway runs none, and
//! redirects them all, which the client follows one at a time and in their order.
//!
//! That changes the client's map, perhaps while another thread is splitting a pipeline by it, and a key that is in both
//! parts then loses its order. So nobody is redirected at an address from which a pipeline has come with a key twice.

use std::net::IpAddr;

use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Step};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::service::{self, Service};
use crate::forward::Reply;

/// A pipeline with more counts as repeating one, so that a connection's memory is bounded.
const MOST_KEYS: usize = 4096;

#[derive(Default)]
pub struct Departure {
    /// The hashes of the keys in the pipeline's requests so far.
    keys: FxHashSet<u64>,
    repeats_a_key: bool,
    has_a_write: bool,
    /// All later requests follow a redirect, even if the host stays after all.
    pub is_redirected: bool,
}

impl Departure {
    pub fn end_pipeline(&mut self) {
        *self = Self { is_redirected: self.is_redirected, ..Self::default() };
    }

    /// Returns the step, or a redirect in its place.
    pub fn pass(&mut self, step: Step, source: IpAddr, service: &mut Service) -> Step {
        let Step::Run(request) = &step else { return step };
        if request.is_scan() {
            return step;
        }
        let slot = request.slot();
        if !service.order_keepers.contains(&source) {
            if self.needs_order_with(request) {
                service.order_keepers.insert(source);
            }
            self.is_redirected |= service.map.must_leave(slot);
        }
        if !self.is_redirected {
            return step;
        }
        Step::Reply(service::encode(Reply::Moved { slot }, &service.map, &mut service.metrics))
    }

    fn needs_order_with(&mut self, request: &Request) -> bool {
        let keys = || request.keys().map(|key| xxh3_64(key));
        self.has_a_write |= request.may_write();
        self.repeats_a_key |= self.keys.len() >= MOST_KEYS || keys().any(|key| self.keys.contains(&key));
        self.keys.extend(keys().take(MOST_KEYS.saturating_sub(self.keys.len())));
        self.has_a_write && self.repeats_a_key
    }
}
