//! One connection's part in noticing that its client may have [missed replies](crate::moves), and will send writes again.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::arrival::digest;
use super::verdict::Gate;
use super::{Backend, Connection};
use crate::moves::{Caller, MOST_MISSED};
use crate::ranking::Source;

const MAY_HAVE_RUN: &[u8] =
    b"-UNCERTAIN the same write may have run on a connection that this client gave up, so it was not run again\r\n";
/// A busy event loop may get to its timeout before a reply that took longer than this.
const PROMPT: Duration = Duration::from_millis(500);
/// A connection that ends after so long a silence was idle.
const GIVEN_UP_WITHIN: Duration = Duration::from_secs(30);

/// Its latest pipeline, which a pool sends again whole.
#[derive(Default)]
pub(super) struct LastPipeline {
    /// The digests of its writes that have no token.
    writes: Vec<u64>,
    began: Time,
    /// The next request that starts begins another.
    pub is_over: bool,
}

impl<S> Connection<S> {
    /// Due for each request that is about to start, and came at `since`.
    pub(super) fn gate_resend(&mut self, request: &Request, backend: &mut impl Backend, since: Time) -> Gate {
        if self.last_pipeline.is_over {
            self.last_pipeline = LastPipeline { began: since, ..LastPipeline::default() };
        }
        if !request.may_write() || request.has_token() || !self.current_library().is_pooled {
            return Gate::Open;
        }
        let (caller, digest) = (self.caller(backend.source()), digest(request));
        let writes = &mut self.last_pipeline.writes;
        // Even if it is refused, since its client may miss that too.
        writes.extend((writes.len() < MOST_MISSED).then_some(digest));
        if !backend.moves(|moves, now| moves.missed_replies.take(caller, digest, now)) {
            return Gate::Open;
        }
        backend.metrics().uncertain += 1;
        Gate::SendAway(Bytes::from_static(MAY_HAVE_RUN))
    }

    /// Due before its socket is closed. Returns the writes that its client may send again.
    pub fn take_missed_writes(
        &mut self,
        source: Source,
        has_unacknowledged_bytes: impl FnOnce(&S) -> bool,
        now: Time,
    ) -> Option<(Caller, Vec<u64>)> {
        let LastPipeline { writes, began, .. } = std::mem::take(&mut self.last_pipeline);
        if writes.is_empty() || now > self.last_heard() + GIVEN_UP_WITHIN {
            return None;
        }
        let may_have_timed_out =
            self.last_written > self.last_read + PROMPT && now > began + self.library.patience.usual;
        let has_ended = self.has_hung_up || self.is_ending;
        let is_missed = self.has_left
            || !self.is_idle()
            || has_ended && may_have_timed_out
            || self.has_hung_up && has_unacknowledged_bytes(&self.socket);
        is_missed.then(|| (self.caller(source), writes))
    }
}
