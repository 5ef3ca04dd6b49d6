//! One connection's part in noticing that its client may have [missed replies](crate::moves), and will send writes again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_resp::Request;

use super::arrival::digest;
use super::departure::WHOLE_SEND_BYTES;
use super::gate::CUT_OFF;
use super::verdict::Gate;
use super::{Backend, Connection, Dismissal, Socket};
use crate::forward::{Tag, Unsettled};
use crate::moves::{Caller, MOST_MISSED, Moves};
use crate::ranking::Source;

const MAY_HAVE_RUN: &[u8] =
    b"-UNCERTAIN the same write may have run on a connection that this client gave up, so it was not run again\r\n";
/// A busy event loop may get to its timeout before a reply that took longer than this.
const PROMPT: Duration = Duration::from_millis(500);
/// A connection that ends after so long a silence was idle.
const GIVEN_UP_WITHIN: Duration = Duration::from_secs(30);
/// Long pipelines in a row look like the parts of one, so a part is kept for only this long, or twice that.
const PARTS_KEPT_FOR: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Its latest pipeline, which a pool sends again whole. A part of it ends wherever the gateway has caught up.
#[derive(Default)]
pub(super) struct LastPipeline {
    /// The digests of its writes that have no token, since `kept_since` and before.
    writes: [Vec<u64>; 2],
    kept_since: Time,
    /// Of the latest part, among the connection's bytes.
    part: Range<u64>,
    part_began: Time,
    /// Of the latest part's first command.
    first_end: u64,
    /// The next request that starts begins another part.
    pub has_caught_up: bool,
}

/// Writes on other connections that may yet take effect, though their resend is about to get `UNCERTAIN`. Such a write must
/// not land after its client's next one. So that error waits until they no longer can, and no later request starts meanwhile.
pub(super) struct FirstTries {
    /// An empty reply ahead of the error.
    place: Tag,
    /// When they expire. Those of this gateway show if they are settled sooner.
    ends: Vec<(Option<Unsettled>, Time)>,
}

impl LastPipeline {
    fn is_over(&self) -> bool {
        self.part.end - self.part.start <= WHOLE_SEND_BYTES as u64
    }

    pub fn has_one_command(&self) -> bool {
        self.part.end == self.first_end
    }

    /// Due for each command, even one with no key, with where it ends.
    pub fn note(&mut self, end: u64, since: Time) {
        if std::mem::take(&mut self.has_caught_up) {
            let was_last = self.is_over();
            if was_last || since >= self.kept_since + PARTS_KEPT_FOR {
                let [latest, _] = std::mem::take(&mut self.writes);
                (self.writes[1], self.kept_since) = (if was_last { Vec::new() } else { latest }, since);
            }
            (self.part.start, self.part_began, self.first_end) = (self.part.end, since, end);
        }
        self.part.end = self.part.end.max(end);
    }
}

impl<S> Connection<S> {
    /// Due for each request that is about to start.
    pub(super) fn gate_resend(&mut self, request: &Request, backend: &mut impl Backend, now: Time) -> Gate {
        if !request.may_write_twice() || !self.current_library().is_pooled {
            return Gate::Open;
        }
        // A transaction's watches are part of it, so one that has watched anew is no resend.
        let digest = if request.is_self_contained() { digest(request) } else { digest(&request.commands()) };
        let caller = self.caller(backend.source());
        let [writes, _] = &mut self.last_pipeline.writes;
        // Even if it is refused, since its client may miss that too.
        writes.extend((writes.len() < MOST_MISSED).then_some(digest));
        let unsettled = backend.moves(|Moves { missed_replies, .. }, now| {
            missed_replies.take(caller, digest, now).then(|| missed_replies.unsettled(caller, now))
        });
        let Some(unsettled) = unsettled else { return Gate::Open };
        self.await_first_tries(unsettled.into_iter().map(|(strays, life)| (Some(strays), life)), now);
        backend.metrics().uncertain += 1;
        Gate::SendAway(Bytes::from_static(MAY_HAVE_RUN))
    }

    /// Due just before a resend is refused, with how long each of the [`FirstTries`] may live.
    pub(super) fn await_first_tries(
        &mut self,
        lives: impl IntoIterator<Item = (Option<Unsettled>, Duration)>,
        now: Time,
    ) {
        let ends = Vec::from_iter(lives.into_iter().map(|(strays, life)| (strays, now + life)));
        if ends.iter().any(|(_, end)| now < *end) {
            self.first_tries = Some(Box::new(FirstTries { place: self.replies.reserve(0, false), ends }));
        }
    }

    /// Returns when to look again.
    pub(super) fn review_first_tries(&mut self, now: Time) -> Option<Time> {
        let FirstTries { place, ends } = &mut **self.first_tries.as_mut()?;
        ends.retain(|(strays, end)| now < *end && strays.as_ref().is_none_or(|it| it.strong_count() > 0));
        let next =
            ends.iter().map(|(strays, end)| if strays.is_some() { now + LOOK_EVERY } else { *end }).min();
        if next.is_none() {
            self.replies.fill(*place, Bytes::new());
            self.first_tries = None;
        }
        next
    }

    /// Whether bytes that came along with the end of its stream would show that it was cut, and not done.
    pub fn must_be_read_last(&self) -> bool {
        self.has_hung_up
            && (self.session.is_watching() || self.library.is_pooled && !self.last_pipeline.is_over())
    }

    /// Whether a proxy's client may only be standing still, and would send a whole pipeline again if it were closed.
    pub(super) fn may_be_amid_a_pipeline(&self, now: Time) -> bool {
        let resends_all = self.library.times_out || !self.is_a_library();
        let is_recent = now < self.last_heard() + GIVEN_UP_WITHIN;
        self.session.is_proxied() && resends_all && self.may_be_cut && self.has_sent_a_write && is_recent
    }

    /// For its first request after the seal.
    pub(super) fn refuse_rest_of_pipeline(&mut self, now: Time) -> Gate
    where
        S: Socket,
    {
        self.is_in_a_pipeline = true;
        self.dismiss(Dismissal { refusal: CUT_OFF, farewell: None }, now);
        Gate::Refuse
    }

    /// Due before its socket is closed. Returns the writes that its client may send again.
    pub fn take_missed_writes(
        &mut self,
        source: Source,
        has_unacknowledged_bytes: impl FnOnce(&S) -> bool,
        now: Time,
    ) -> Option<(Caller, Vec<u64>)> {
        let LastPipeline { writes, part_began: began, .. } = std::mem::take(&mut self.last_pipeline);
        if writes.iter().all(Vec::is_empty) || now > self.last_heard() + GIVEN_UP_WITHIN {
            return None;
        }
        let may_have_timed_out =
            self.last_written > self.last_read + PROMPT && now > began + self.library.patience.usual;
        let has_ended = self.has_hung_up || self.is_ending;
        let is_missed = self.has_left
            || !self.is_idle()
            || has_ended && may_have_timed_out
            || self.has_hung_up && has_unacknowledged_bytes(&self.socket);
        is_missed.then(|| (self.caller(source), writes.concat()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pipeline_is_remembered_across_its_parts_until_a_short_one_or_for_a_while() {
        let (mut pipeline, mut end) = (LastPipeline::default(), 0);
        let parts = [(6000, 0), (6000, 0), (100, 1), (6000, 1), (6000, 16), (6000, 31)];
        let remembered = parts.map(|(bytes, second)| {
            (pipeline.has_caught_up, end) = (true, end + bytes);
            pipeline.note(end, Time::from_secs(second));
            pipeline.writes[0].push(end);
            pipeline.writes.concat().len()
        });
        assert_eq!(remembered, [1, 2, 3, 1, 2, 2]);
    }
}
