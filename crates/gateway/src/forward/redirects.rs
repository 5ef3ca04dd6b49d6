//! Which of a connection's requests get `MOVED`.
//!
//! Forwarding a request is always right, and redirecting it only saves a hop. A client sends a redirected request
//! again later, so two things must not happen. A request that was sent behind it on the same slot must not run
//! first. And a pipeline should not be redirected in part, since some clients then fail it, and others send all of it
//! again.

use std::collections::VecDeque;

use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use super::Submission;

const REMEMBERED_REQUESTS: usize = 8;
/// Past this many, one fence stands for all slots, so that a connection's memory is bounded.
const MOST_FENCES: usize = 256;
const ALL_SLOTS: u16 = u16::MAX;

#[derive(Default)]
pub(super) struct Redirects {
    /// Slots for which the client may still have to act on a `MOVED`.
    fences: FxHashMap<u16, Fence>,
}

#[derive(Default)]
struct Fence {
    /// Of the last few requests that were the first of their burst to be redirected.
    hashes: VecDeque<u64>,
    /// The last of them stood alone, so its client was waiting for the reply.
    was_lone: bool,
}

impl Redirects {
    /// The slots whose requests in this burst are all to be redirected. `is_open` tells the slots on which the client
    /// has requests under way, and `is_lone` says that the client sent one request and then waited.
    pub fn review<O: Operation + Serialize>(
        &mut self,
        burst: &[Submission<O>],
        is_lone: bool,
        is_open: impl Fn(u16) -> bool,
    ) -> FxHashSet<u16> {
        let mut redirected = FxHashSet::default();
        let is_all_elsewhere =
            burst.iter().all(|it| it.is_elsewhere && it.is_redirectable && !is_open(it.operation.slot()));
        if !is_all_elsewhere && self.fences.is_empty() {
            return redirected;
        }
        if self.fences.len() + if is_all_elsewhere { burst.len() } else { 0 } > MOST_FENCES {
            self.fences =
                FxHashMap::from_iter([(ALL_SLOTS, self.fences.remove(&ALL_SLOTS).unwrap_or_default())]);
        }
        if let Some(first) = burst.first().filter(|_| self.fences.contains_key(&ALL_SLOTS)) {
            if self.is_stopped(ALL_SLOTS, first, is_lone) {
                redirected.extend(burst.iter().map(|it| it.operation.slot()));
            }
            return redirected;
        }
        for submission in burst {
            let slot = submission.operation.slot();
            let is_fenced = is_all_elsewhere || self.fences.contains_key(&slot);
            if is_fenced && !redirected.contains(&slot) && self.is_stopped(slot, submission, is_lone) {
                redirected.insert(slot);
            }
        }
        redirected
    }

    /// Keeps up or lifts a fence, on the first request of a burst that comes to it.
    fn is_stopped<O: Serialize>(&mut self, slot: u16, first: &Submission<O>, is_lone: bool) -> bool {
        let hash =
            xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&first.operation).expect("memory takes it"));
        let fence = self.fences.entry(slot).or_default();
        // If the slot is back, a client that hasn't shown that it has read its `MOVED` gets more, to this address.
        let has_read = fence.hashes.contains(&hash) || fence.was_lone;
        if !first.is_elsewhere && (has_read || !Guard::RedirectFence.holds()) {
            self.fences.remove(&slot);
            return false;
        }
        fence.hashes.truncate(REMEMBERED_REQUESTS - 1);
        fence.hashes.push_front(hash);
        fence.was_lone = is_lone;
        true
    }
}
