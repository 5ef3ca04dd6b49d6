//! One connection's part in noticing that its client may have [missed replies](crate::moves), and will send writes again.
//!
//! No byte marks a pipeline's end, so [`LastPipeline`] guesses it from a short send or a silence. A guess may end a wait, but
//! it neither overrules replies that are unread nor makes the gateway forget the writes just before it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_resp::Request;
use serde::{Deserialize, Serialize};

use super::arrival::digest;
use super::departure::WHOLE_SEND_BYTES;
use super::gate::CUT_OFF;
use super::verdict::Gate;
use super::{Backend, Connection, Dismissal, Socket};
use crate::forward::{Tag, Unsettled};
use crate::moves::{Caller, MOST_MISSED, MissedWrites, Moves};
use crate::ranking::Source;

const MAY_HAVE_RUN: &str =
    "UNCERTAIN the same write may have run on a connection that this client gave up, so it was not run again";
/// A busy event loop may get to its timeout before a reply that took longer than this.
const PROMPT: Duration = Duration::from_millis(500);
/// A connection that ends after so long a silence was idle.
const GIVEN_UP_WITHIN: Duration = Duration::from_secs(30);
/// Long pipelines in a row look like the parts of one, so a part is kept for only this long, or twice that.
const PARTS_KEPT_FOR: Duration = Duration::from_secs(15);
/// So many short parts count against any send, since a resend may be cut too. Each can cost a needless error.
const MOST_EARLIER: usize = 8;
/// Among so many writes, older ones count against a send that is long enough to hold them and all that followed.
const MOST_RECENT: usize = 128;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// No event says that a client has taken its replies.
const ASK_SOCKET_EVERY: Duration = Duration::from_millis(50);

/// Its latest pipeline, which a pool sends again whole. A part of it ends wherever the gateway has caught up.
#[derive(Default)]
pub(super) struct LastPipeline {
    /// The digests of its writes that have no token, since `kept_since` and before.
    writes: [Vec<u64>; 2],
    kept_since: Time,
    /// The writes of those that seemed to end before it, with when they ended. They may be its head.
    earlier: VecDeque<(Vec<u64>, Time)>,
    /// Its connection's latest writes, with where and when their parts began.
    recent: VecDeque<(u64, u64, Time)>,
    /// Of the latest part, among the connection's bytes.
    part: Range<u64>,
    part_began: Time,
    /// How much older that part is than this process, whose clock can't date it.
    part_age_at_start: Duration,
    /// Of the latest part's first command.
    first_end: u64,
    /// The next request that starts begins another part.
    has_caught_up: bool,
    /// The network may have cut the latest burst from something longer.
    may_be_cut: bool,
    /// The gateway's predecessor was slow to answer the latest part.
    was_answered_late: bool,
}

/// A [`LastPipeline`] on its way to the gateway's successor.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct PassedPipeline {
    writes: Vec<u64>,
    earlier: Vec<Vec<u64>>,
    recent: Vec<(u64, u64)>,
    part_bytes: u64,
    part_began_ago: Duration,
    may_be_cut: bool,
    was_answered_late: bool,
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
    fn seems_whole(&self) -> bool {
        self.part.end - self.part.start <= WHOLE_SEND_BYTES as u64
    }

    fn part_age(&self, now: Time) -> Duration {
        now.saturating_sub(self.part_began) + self.part_age_at_start
    }

    pub fn has_one_command(&self) -> bool {
        self.part.end == self.first_end
    }

    pub fn may_be_cut(&self) -> bool {
        self.may_be_cut
    }

    /// Due when all that the client has sent is answered.
    pub fn end_part(&mut self) {
        self.has_caught_up = true;
    }

    /// Due for each command, even one with no key, with where it ends.
    pub fn note(&mut self, end: u64, since: Time) {
        if std::mem::take(&mut self.has_caught_up) {
            if self.seems_whole() {
                self.end(since);
            } else if since >= self.kept_since + PARTS_KEPT_FOR {
                let [latest, _] = std::mem::take(&mut self.writes);
                (self.writes[1], self.kept_since) = (latest, since);
            }
            (self.part.start, self.part_began, self.first_end) = (self.part.end, since, end);
            (self.was_answered_late, self.part_age_at_start) = (false, Duration::ZERO);
        }
        self.part.end = self.part.end.max(end);
    }

    /// Due after each burst of commands. `read_bytes` is the size of the latest read.
    pub fn note_burst(&mut self, was_at_rest: bool, is_lone: bool, read_bytes: usize) {
        self.may_be_cut = !(is_lone || was_at_rest && read_bytes <= WHOLE_SEND_BYTES);
    }

    fn end(&mut self, now: Time) {
        let [mut writes, older] = std::mem::take(&mut self.writes);
        writes.extend(older);
        self.kept_since = now;
        if !(writes.is_empty() && self.earlier.is_empty()) {
            self.earlier.push_back((writes, now));
        }
        while self.earlier.len() > MOST_EARLIER || self.count() > MOST_MISSED {
            self.earlier.pop_front();
        }
    }

    fn add(&mut self, digest: u64) {
        let [writes, _] = &mut self.writes;
        writes.extend((writes.len() < MOST_MISSED).then_some(digest));
        if self.recent.len() >= MOST_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back((digest, self.part.start, self.part_began));
    }

    /// Each with the length of a pipeline that would have had it and all later commands.
    fn recent(&self, now: Time) -> Vec<(u64, u64)> {
        let fresh = self.recent.iter().filter(|(_, _, at)| now <= *at + GIVEN_UP_WITHIN);
        // A part that a predecessor read began before this connection's first byte.
        fresh.map(|(digest, start, _)| (*digest, self.part.end.wrapping_sub(*start))).collect()
    }

    fn count(&self) -> usize {
        self.writes.iter().chain(self.earlier.iter().map(|(writes, _)| writes)).map(Vec::len).sum()
    }

    fn heads(earlier: VecDeque<(Vec<u64>, Time)>, now: Time) -> Vec<Vec<u64>> {
        earlier.into_iter().filter(|(_, at)| now <= *at + GIVEN_UP_WITHIN).map(|(writes, _)| writes).collect()
    }

    /// Those that a resend may have.
    fn into_writes(self, now: Time) -> MissedWrites {
        let mut older = self.recent(now);
        let (last, mut heads) = (self.writes.concat(), Self::heads(self.earlier, now));
        // A loop that repeats one call would otherwise pay for each of them.
        if heads.len() == MOST_EARLIER && heads.iter().all(|writes| *writes == last) {
            heads.truncate(1);
        }
        let latest = Vec::from_iter(heads.into_iter().flatten().chain(last));
        older.truncate(older.len().saturating_sub(latest.len()));
        MissedWrites { latest, older }
    }
}

impl<S: Socket> Connection<S> {
    /// When the pipeline that is being refused ends, if its client's silence lasts. That silence is long enough at `quiet_at`.
    ///
    /// A pool reads every reply before it begins another pipeline. So one that leaves some unread may only be standing still.
    pub(super) fn end_of_pipeline(&self, quiet_at: Time, now: Time) -> Time {
        let has_unread_replies = || {
            !self.is_writable
                || self.lent_bytes.is_some()
                || self.has_bytes_to_write()
                || self.socket.has_undelivered_bytes()
        };
        let goes_on = quiet_at <= now && self.library.is_pooled && !self.is_ending && has_unread_replies();
        if goes_on { now + ASK_SOCKET_EVERY } else { quiet_at }
    }
}

impl<S> Connection<S> {
    /// Due for each request that is about to start.
    pub(super) fn gate_resend(&mut self, request: &Request, backend: &mut impl Backend, now: Time) -> Gate
    where
        S: Socket,
    {
        let Some(digest) = self.digest_of_write(request) else {
            return self.gate_crossed(request, backend, now);
        };
        // Even if it is refused, since its client may miss that too.
        self.last_pipeline.add(digest);
        if self.take_resend(digest, backend, now) { may_have_run() } else { Gate::Open }
    }

    /// Due for each verdict of the gate. A resend must neither hear that it has not run, nor be sent to a gateway that would run it.
    pub(super) fn overrule_for_a_resend(
        &mut self,
        gate: Gate,
        request: &Request,
        backend: &mut impl Backend,
        now: Time,
    ) -> Gate {
        let says_not_run = match &gate {
            Gate::SendAway(reply) => reply.starts_with(b"-UNCERTAIN not run"),
            gate => matches!(gate, Gate::Redirect(_)),
        };
        if says_not_run && self.is_a_resend(request, backend, now) { may_have_run() } else { gate }
    }

    /// Takes the place of an error that says `not run`, if the refused request may be a resend.
    ///
    /// A command that was refused unparsed has no `request`, and may be any of its caller's missed writes.
    pub(super) fn doubt_of_refusal(
        &mut self,
        request: Option<&Request>,
        backend: &mut impl Backend,
        now: Time,
    ) -> Option<&'static str> {
        let is_in_doubt = match request {
            Some(request) => self.is_a_resend(request, backend, now),
            None => self.library.is_pooled && self.await_missed(None, backend, now),
        };
        is_in_doubt.then_some(MAY_HAVE_RUN)
    }

    /// For a request that won't start.
    fn is_a_resend(&mut self, request: &Request, backend: &mut impl Backend, now: Time) -> bool {
        let resent = self.digest_of_write(request).filter(|digest| self.take_resend(*digest, backend, now));
        resent.inspect(|digest| self.last_pipeline.add(*digest)).is_some()
    }

    /// `None` unless it is a pool's, and could run twice.
    fn digest_of_write(&self, request: &Request) -> Option<u64> {
        // A transaction's watches are part of it, so one that has watched anew is no resend.
        (request.may_write_twice() && self.current_library().is_pooled)
            .then(|| if request.is_self_contained() { digest(request) } else { digest(&request.commands()) })
    }

    fn take_resend(&mut self, digest: u64, backend: &mut impl Backend, now: Time) -> bool {
        let is_missed = self.await_missed(Some(digest), backend, now);
        backend.metrics().uncertain += u64::from(is_missed);
        is_missed
    }

    /// Returns whether its caller has missed the reply to this write, or with `None` to any.
    fn await_missed(&mut self, digest: Option<u64>, backend: &mut impl Backend, now: Time) -> bool {
        let caller = self.caller(backend.source());
        let send_bytes = self.bytes_read.saturating_sub(self.last_pipeline.part.start);
        let unsettled = backend.moves(|Moves { missed_replies, .. }, now| {
            let is_missed = match digest {
                Some(digest) => missed_replies.take(caller, digest, send_bytes, now),
                None => missed_replies.has_any(caller, send_bytes, now),
            };
            is_missed.then(|| missed_replies.unsettled(caller, now))
        });
        unsettled.map(|lives| self.await_first_tries(lives, now)).is_some()
    }

    /// Due just before a resend is refused, with how long each of the [`FirstTries`] may live.
    pub(super) fn await_first_tries(
        &mut self,
        lives: impl IntoIterator<Item = (Option<Unsettled>, Duration)>,
        now: Time,
    ) {
        let ends = Vec::from_iter(lives.into_iter().map(|(strays, life)| (strays, now + life)));
        // Only refused resends come while earlier ones wait, and the latest has all of its caller's.
        if let Some(first_tries) = &mut self.first_tries {
            first_tries.ends = ends;
        } else if ends.iter().any(|(_, end)| now < *end) {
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
        self.has_hung_up && (self.session.is_watching() || self.last_pipeline.count() > 0)
    }

    /// Whether a proxy's client may only be standing still, and would send a whole pipeline again if it were closed.
    pub(super) fn may_be_amid_a_pipeline(&self, now: Time) -> bool {
        let resends_all = self.library.times_out || !self.is_a_library();
        let is_recent = now < self.last_heard() + GIVEN_UP_WITHIN;
        let may_be_cut = self.last_pipeline.may_be_cut;
        self.session.is_proxied() && resends_all && may_be_cut && self.has_sent_a_write && is_recent
    }

    /// For its first request after the seal.
    pub(super) fn refuse_rest_of_pipeline(&mut self, now: Time) -> Gate
    where
        S: Socket,
    {
        self.is_in_a_pipeline = true;
        self.dismiss(Dismissal { refusal: CUT_OFF, farewell: None, may_return: false }, now);
        Gate::Refuse
    }

    /// Due before its socket is closed. Returns the writes that its client may send again.
    pub fn take_missed_writes(
        &mut self,
        source: Source,
        has_unacknowledged_bytes: impl FnOnce(&S) -> bool,
        now: Time,
    ) -> Option<(Caller, MissedWrites)> {
        let pipeline = std::mem::take(&mut self.last_pipeline);
        if pipeline.count() == 0 || self.has_been_idle(now) {
            return None;
        }
        let may_have_timed_out = (pipeline.was_answered_late || self.is_answered_late())
            && pipeline.part_age(now) > self.library.patience.usual;
        let has_ended = self.has_hung_up || self.is_ending;
        let is_missed = self.has_left
            || !self.is_idle()
            || has_ended && may_have_timed_out
            || self.has_hung_up && has_unacknowledged_bytes(&self.socket);
        is_missed.then(|| (self.caller(source), pipeline.into_writes(self.last_read)))
    }

    /// A silence says nothing of a client that is owed a reply, or whose gateway wasn't listening.
    fn has_been_idle(&self, now: Time) -> bool {
        now > self.last_heard() + GIVEN_UP_WITHIN && self.is_idle() && !self.has_stood_still
    }

    fn is_answered_late(&self) -> bool {
        self.last_written > self.last_read + PROMPT
    }

    /// About how much its [`Snapshot`](super::Snapshot) has to encode.
    pub fn bytes_to_pass_on(&self) -> usize {
        let numbers = self.last_pipeline.count() + 2 * self.last_pipeline.recent.len();
        self.session.held_bytes() + size_of::<u64>() * numbers
    }

    pub(super) fn pass_pipeline_on(&mut self, now: Time) -> Option<Box<PassedPipeline>> {
        let pipeline = std::mem::take(&mut self.last_pipeline);
        let matters = pipeline.count() > 0 || pipeline.may_be_cut;
        (matters && !self.has_been_idle(now)).then(|| {
            let part_began_ago = pipeline.part_age(now);
            Box::new(PassedPipeline {
                writes: pipeline.writes.concat(),
                recent: pipeline.recent(self.last_read),
                earlier: LastPipeline::heads(pipeline.earlier, self.last_read),
                part_bytes: pipeline.part.end - pipeline.part.start,
                part_began_ago,
                may_be_cut: pipeline.may_be_cut,
                was_answered_late: pipeline.was_answered_late || self.is_answered_late(),
            })
        })
    }

    /// Returns how many of the connection's bytes to count as read already, which stand for the latest part.
    pub(super) fn inherit_pipeline(&mut self, passed: PassedPipeline, now: Time) -> u64 {
        let place = |(digest, bytes)| (digest, passed.part_bytes.wrapping_sub(bytes), now);
        self.last_pipeline = LastPipeline {
            recent: passed.recent.into_iter().map(place).collect(),
            writes: [passed.writes, Vec::new()],
            kept_since: now,
            earlier: passed.earlier.into_iter().map(|writes| (writes, now)).collect(),
            part: 0..passed.part_bytes,
            part_began: now.saturating_sub(passed.part_began_ago),
            part_age_at_start: passed.part_began_ago.saturating_sub(now),
            may_be_cut: passed.may_be_cut,
            was_answered_late: passed.was_answered_late,
            ..LastPipeline::default()
        };
        passed.part_bytes
    }
}

fn may_have_run() -> Gate {
    Gate::SendAway(format!("-{MAY_HAVE_RUN}\r\n").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each part has its size, its second and one write.
    fn remembered(parts: impl IntoIterator<Item = (u64, u64, u64)>) -> Vec<u64> {
        let (mut pipeline, mut end, mut now) = (LastPipeline::default(), 0, Time::ZERO);
        for (bytes, second, write) in parts {
            (end, now) = (end + bytes, Time::from_secs(second));
            pipeline.end_part();
            pipeline.note(end, now);
            pipeline.add(write);
        }
        let mut writes = pipeline.into_writes(now).latest;
        writes.sort_unstable();
        writes
    }

    #[test]
    fn long_parts_are_remembered_for_a_while() {
        assert_eq!(remembered([(6000, 0, 1), (6000, 0, 2), (6000, 1, 3)]), [1, 2, 3]);
        assert_eq!(remembered([(6000, 1, 1), (6000, 16, 2), (6000, 31, 3)]), [2, 3]);
    }

    #[test]
    fn a_short_part_among_long_ones_makes_none_of_them_forgotten() {
        assert_eq!(remembered([(6000, 0, 1), (6000, 0, 2), (100, 0, 3), (6000, 1, 4)]), [1, 2, 3, 4]);
    }

    #[test]
    fn the_latest_short_parts_are_remembered_too_but_a_loop_pays_for_only_two() {
        assert_eq!(remembered((0..20).map(|write| (100, 0, write))), Vec::from_iter(11..20));
        assert_eq!(remembered([(100, 0, 7); 4]), [7; 4]);
        assert_eq!(remembered([(100, 0, 7); 20]), [7; 2]);
        assert_eq!(remembered([(100, 0, 1), (100, 0, 2), (100, 31, 3)]), [2, 3]);
    }

    #[test]
    fn a_successor_takes_a_close_for_a_timeout_only_if_the_late_part_is_old_enough() {
        for (age, is_missed) in [(1, false), (60, true)] {
            let (mut connection, now) = (Connection::new((), 1, Time::ZERO), Time::from_millis(100));
            let part_began_ago = Duration::from_secs(age);
            let passed = PassedPipeline {
                writes: vec![7],
                part_began_ago,
                was_answered_late: true,
                ..Default::default()
            };
            connection.inherit_pipeline(passed, now);
            connection.has_hung_up = true;
            assert_eq!(
                connection.take_missed_writes([10, 0, 0, 1].into(), |()| false, now).is_some(),
                is_missed
            );
        }
    }
}
