//! What a gateway and a member say to each other, one frame for each message.
//!
//! A link is ordered and lossless while it lasts, and carries the requests of many clients. The member starts the
//! requests of one slot in the order of their arrival, and answers each once, whenever it is done.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::operation::{Serials, Stamp};
use ebb_protocol::{MemberId, Time};
use serde::{Deserialize, Serialize};

/// Names one copy of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyId {
    pub request: u64,
    pub copy: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forward<O> {
    pub id: CopyId,
    pub stamp: Stamp,
    /// Since its client began to wait.
    pub age_micros: u32,
    /// For a copy that has no turn, what [`Lifetime::sent`](ebb_protocol::operation::Lifetime::sent) is to the others.
    pub sent: Option<Time>,
    /// `None` only lets the shard drop the session's deduplication records that the stamp says are no longer needed.
    pub operation: Option<O>,
}

impl<O> Forward<O> {
    /// The same copy, with its operation in another form.
    pub fn carrying<P>(&self, operation: P) -> Forward<P> {
        let Self { id, stamp, age_micros, sent, .. } = *self;
        Forward { id, stamp, age_micros, sent, operation: Some(operation) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub id: CopyId,
    pub verdict: Verdict,
    /// The member's own, from which the lifetimes of later copies on this link are reckoned.
    pub clock: Time,
    /// For the next copy of this request on this link.
    pub serials: Serials,
    /// How long the copy waited to start: unread, for the disk, or behind other requests.
    pub queued: Duration,
}

/// Unless it is `Done`, `AsPreviewed` or `Uncertain`, this copy has had no effect and never will. Other copies may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The reply of the request's one run, encoded for its client.
    Done(Bytes),
    /// What the reply would be, from a shard with no room to keep it. A copy that names the digest runs.
    Preview {
        reply: Bytes,
        digest: u64,
    },
    /// It has run, and its reply was the preview with this digest.
    AsPreviewed(u64),
    /// With the shard's primary, as far as the member knows.
    Moved(Option<MemberId>),
    /// The shard can't serve now, for this reason.
    Unavailable(String),
    /// A request that it must follow has not run.
    Early,
    /// Its gateway may have given it up. A new copy shows that it hasn't.
    Late,
    /// The slot has forgotten the session or this request's reply for good, or a guest's generation is too high. It would
    /// take the generation after this.
    Forgotten {
        newest: u64,
    },
    /// If the stamp says that it is a repeat, this is in its dedup record, and so holds for every copy.
    NoRoom,
    Uncertain,
}
