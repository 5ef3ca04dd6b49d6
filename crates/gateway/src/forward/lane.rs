//! One client's open requests on one slot, and which of them may be sent.
//!
//! A write never passes an earlier one, because it is numbered and names its predecessor. A read names the write
//! before it in the same way. What is left is a read that is sent again after a later write has run. So a read that
//! is known to have a write behind it is numbered too, and its reply is kept like a write's. If the write comes
//! only once the read has left, the read is sent anew with a number, or else the write waits until it is answered.

use std::collections::VecDeque;

use ebb_protocol::guard::Guard;
use ebb_protocol::operation::SMALL_REPLY_BYTES;

use super::ids::RequestId;

/// How many writes a lane may have open at the risk of previews, until replies show their size.
const FIRST_RISKS: usize = 16;

#[derive(Default)]
pub(super) struct Lane {
    /// Not admitted to the slot's stream yet, each with whether it may write.
    queued: VecDeque<(RequestId, bool)>,
    queued_writes: usize,
    /// Admitted with no number, oldest first.
    reads: VecDeque<RequestId>,
    open: usize,
    has_had_large_reply: bool,
    /// Since the last large one.
    small_replies: usize,
    /// The last number given to one of its requests.
    pub last_number: u64,
}

impl Lane {
    /// A new one, with the little room that this empty one has.
    pub fn renewed(self) -> Self {
        let Self { mut queued, mut reads, .. } = self;
        queued.shrink_to(4);
        reads.shrink_to(4);
        Self { queued, reads, ..Self::default() }
    }

    pub fn push(&mut self, id: RequestId, may_write: bool) {
        self.queued.push_back((id, may_write));
        self.queued_writes += usize::from(may_write);
        self.open += 1;
    }

    /// The next request that may be sent, and whether it needs a number.
    pub fn next(&self) -> Option<(RequestId, bool)> {
        let has_write = self.queued_writes > 0 && Guard::ReadsBeforeWrites.holds();
        let (id, may_write) = self.queued.front().filter(|_| !has_write || self.reads.is_empty())?;
        Some((*id, *may_write || has_write))
    }

    /// Puts the reads for which a write waits back ahead of it, if `is_cheap` holds for them. Returns those that it did.
    pub fn requeue_reads(
        &mut self,
        is_cheap: impl FnOnce(&VecDeque<RequestId>) -> bool,
    ) -> VecDeque<RequestId> {
        if self.queued.is_empty() || self.next().is_some() || !is_cheap(&self.reads) {
            return VecDeque::new();
        }
        self.reads.iter().rev().for_each(|id| self.queued.push_front((*id, false)));
        std::mem::take(&mut self.reads)
    }

    /// Whether a write may be numbered with no room for a large reply. Each that then needs a preview holds up all the
    /// slot's later writes, other clients' too, for a commit. Small replies double the allowance with each round trip.
    pub fn may_risk_preview(&self) -> bool {
        let numbered = self.open - self.queued.len() - self.reads.len();
        numbered < self.small_replies + if self.has_had_large_reply { 1 } else { FIRST_RISKS }
    }

    pub fn note_reply(&mut self, bytes: usize) {
        self.small_replies += 1;
        if bytes > SMALL_REPLY_BYTES {
            (self.has_had_large_reply, self.small_replies) = (true, 0);
        }
    }

    /// Takes the next request out.
    pub fn admit(&mut self, needs_number: bool) {
        let (id, may_write) = self.queued.pop_front().expect("there is a next request");
        self.queued_writes -= usize::from(may_write);
        if !needs_number {
            self.reads.push_back(id);
        }
    }

    /// A read's answer counts only then, or an earlier read that is sent again could see a later value.
    pub fn is_first_read(&self, id: RequestId) -> bool {
        self.reads.front() == Some(&id)
    }

    /// Returns whether any request is left.
    pub fn remove(&mut self, id: RequestId) -> bool {
        if let Ok(place) = self.reads.binary_search(&id) {
            self.reads.remove(place);
        } else if let Ok(place) = self.queued.binary_search_by_key(&id, |(id, _)| *id) {
            self.queued_writes -= usize::from(self.queued.remove(place).expect("it was found").1);
        }
        self.open -= 1;
        self.open > 0
    }
}
