//! What a primary knows of the links on which it has been kept waiting.
//!
//! Acknowledgements time a link only while there are writes, and only if the epoch outlasts them. So a peer that has kept
//! this member waiting is also sent pings, until it is quick again. A sound cluster sends none.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::{OVERDUE, Report};
use ebb_protocol::store::Store;
use ebb_protocol::{COPIES, MemberId, Time};

use crate::local::{Local, Output};
use crate::message::{Body, Message, Ping};
use crate::timing;

const LONG_WAIT: Duration = Duration::from_millis(100);
/// Pings go on for this long after the last long wait.
const PING_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RoundTrips {
    watched: BTreeMap<MemberId, Watched>,
    /// How long each peer is overdue, as of the present tick.
    overdue: BTreeMap<MemberId, Duration>,
    reported_at: Option<Time>,
}

#[derive(Default)]
struct Watched {
    until: Time,
    pinged_at: Time,
    /// The round trip of the last ping that was answered.
    round_trip: Duration,
    /// A wait for it has been overdue since that answer.
    is_overdue: bool,
}

impl RoundTrips {
    pub fn note_wait(&mut self, now: Time, peer: MemberId, took: Duration) {
        if took >= LONG_WAIT {
            self.watched.entry(peer).or_default().until = now + PING_FOR;
        }
    }

    /// Due at each tick, for a wait that holds up writes.
    pub fn note_running_wait(&mut self, now: Time, member: MemberId, so_far: Duration) {
        self.note_wait(now, member, so_far);
        if so_far >= LONG_WAIT {
            self.watched.entry(member).and_modify(|it| it.is_overdue |= so_far >= OVERDUE);
            self.overdue.entry(member).and_modify(|it| *it = so_far.max(*it)).or_insert(so_far);
        }
    }

    /// The leader may take the link for cut from this report on, and only a round trip tells it otherwise.
    pub fn note_reported_stall(&mut self, peer: MemberId) {
        self.watched.entry(peer).or_default().is_overdue = true;
    }

    /// Ends a tick. The shorter waits go along, since they show whether the trouble is shared.
    fn take_overdue(&mut self, now: Time) -> Option<BTreeMap<MemberId, Duration>> {
        let overdue = std::mem::take(&mut self.overdue);
        let is_news = overdue.values().any(|wait| (OVERDUE..timing::SILENCE).contains(wait));
        (is_news && self.reported_at.is_none_or(|at| now >= at + timing::RESEND)).then(|| {
            self.reported_at = Some(now);
            overdue
        })
    }

    /// A member whose few partners are all slow would otherwise look just as slow as they.
    fn third_party(&self, me: MemberId, others: impl Iterator<Item = MemberId>) -> Option<MemberId> {
        let is_slow = |it: &Watched| it.is_overdue || it.round_trip >= OVERDUE;
        if !(1..=COPIES).contains(&self.watched.len()) || !self.watched.values().all(is_slow) {
            return None;
        }
        others.filter(|it| !self.watched.contains_key(it)).min_by_key(|it| it.0.wrapping_sub(me.0))
    }

    /// One for each heartbeat, so that pings add little to a cluster that is slow all over.
    fn next_to_ping(&mut self, now: Time, can_answer: impl Fn(MemberId) -> bool) -> Option<MemberId> {
        // Nothing else would tell the leader that a cut link has healed.
        self.watched.retain(|peer, it| (now < it.until || it.is_overdue) && can_answer(*peer));
        let (peer, watched) = self.watched.iter_mut().min_by_key(|(_, it)| it.pinged_at)?;
        watched.pinged_at = now;
        Some(*peer)
    }

    fn note_echo(&mut self, now: Time, peer: MemberId, took: Duration) {
        self.note_wait(now, peer, took);
        let Some(watched) = self.watched.get_mut(&peer) else { return };
        watched.round_trip = took;
        if std::mem::take(&mut watched.is_overdue) {
            // The leader may take in the first good news just before the stall.
            watched.until = now + PING_FOR;
        }
    }

    /// How long the peer may answer nothing before it is reported.
    pub fn tolerated_silence(&self, peer: MemberId) -> Duration {
        timing::SILENCE + self.watched.get(&peer).map_or(Duration::ZERO, |it| 2 * it.round_trip)
    }
}

impl<S: Store, R> Local<S, R> {
    pub fn send_ping(&mut self, now: Time) {
        let can_answer = |peer| peer != self.me && self.routing.peer(peer).is_some_and(|it| it.up);
        let others = self.routing.peers().map(|it| it.id).filter(|it| can_answer(*it));
        let watched = self.round_trips.next_to_ping(now, can_answer);
        for peer in watched.into_iter().chain(self.round_trips.third_party(self.me, others)) {
            let ping = Body::Ping(Ping { boot: self.boot, at: now });
            self.outputs.push(Output::Send(peer, Message::about_no_shard(ping)));
        }
    }

    pub fn echo(&mut self, peer: MemberId, ping: Ping) {
        self.outputs.push(Output::Send(peer, Message::about_no_shard(Body::Echo(ping))));
    }

    pub fn note_echo(&mut self, peer: MemberId, Ping { boot, at }: Ping) {
        if boot == self.boot {
            let (took, samples) = (self.since(at), self.waits.followers.entry(peer).or_default());
            if samples.mean().is_none() {
                samples.record(took, 0);
            }
            self.round_trips.note_echo(self.now, peer, took);
        }
    }

    /// Due at the end of each tick.
    pub fn report_overdue(&mut self) {
        self.round_trips.note_running_wait(self.now, self.me, self.syncing_for(self.now));
        self.outputs
            .extend(self.round_trips.take_overdue(self.now).map(|it| Output::Report(Report::Overdue(it))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_pinged_from_its_first_long_wait_until_it_has_been_quick_for_a_while() {
        let (mut trips, peer, millis) = (RoundTrips::default(), MemberId(2), Duration::from_millis);
        trips.note_wait(millis(0), peer, millis(50));
        assert_eq!(trips.next_to_ping(millis(0), |_| true), None);
        trips.note_wait(millis(0), peer, millis(900));
        trips.note_echo(millis(4000), peer, millis(900));
        assert_eq!(trips.next_to_ping(millis(8000), |_| true), Some(peer));
        assert_eq!(trips.tolerated_silence(peer), millis(2800));
        let third_party = |trips: &RoundTrips| trips.third_party(MemberId(1), (2..9).map(MemberId));
        assert_eq!(third_party(&trips), Some(MemberId(3)));
        trips.note_echo(millis(8501), peer, millis(1));
        assert_eq!(third_party(&trips), None);
        assert_eq!(trips.next_to_ping(millis(13_000), |_| true), None);
        assert_eq!(trips.tolerated_silence(peer), timing::SILENCE);
        trips.note_running_wait(millis(14_000), peer, OVERDUE);
        assert_eq!(third_party(&trips), Some(MemberId(3)), "before any round trip has ended");
    }
}
