//! The one judge of members' health. Only liveness depends on it: a wrong verdict costs time, never an answer.
//!
//! A write waits for all three replicas, so a member that is slow or stuck must be replaced. But when a cluster is
//! merely overloaded, replacing members adds work and makes more of them late. Three rules tell the two apart:
//!
//! - **A wait counts only if it stands out** from what other members take, and from what the member's own load and
//!   Ebb's own throttling explain (`evidence`). The time for which its waits stand out is its *score*. In a calm
//!   cluster, one wait that is still running can be enough (`overdue`).
//! - **Timeouts stretch with the cluster.** Silence and stalls are given a multiple of what the median member
//!   takes, or of what several have waited for a core, so they are short in a sound cluster and long in a swamped one
//!   (`stalls`).
//! - **One budget bounds the verdicts.** Trouble that a zone or two, or a fifth of the members, can't account for is
//!   nobody's fault (`thresholds`). And no shard gives up a slow replica unless two other full copies are live.
//!
//! There are two remedies (`remedies`). A *sidelined* member is left out of the epochs but follows their logs, which
//! is quick and free to undo. It is *emptied* only once it has been slow for about as long as that takes. A drain
//! waits for neither: when only sidelined members keep its shards from being whole, they are *recalled* for the proofs.
//!
//! The state here is private, and none of it is committed. The leader feeds in heartbeats and stall reports, calls
//! [`Health::review`] on a timer, and asks about one member at a time.

mod evidence;
mod overdue;
mod reach;
mod remedies;
mod stalls;
mod thresholds;

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::control::{OVERDUE, STALL};
use ebb_protocol::waits::Waits;
use ebb_protocol::{MemberId, Time};

use self::evidence::Evidence;
use self::remedies::Cases;
pub(crate) use self::remedies::{Change, Surroundings, grace};
pub(crate) use self::stalls::Stall;
use self::stalls::Stalls;
pub(crate) use self::thresholds::is_widespread;
use self::thresholds::{SHARDS_ON_TRIAL, WAIT_MARGIN, stands_out};
use crate::roster::Roster;

#[derive(Default)]
pub(crate) struct Health {
    evidence: Evidence,
    stalls: Stalls,
    cases: Cases,
    overdue: overdue::Reports,
    reach: reach::Reach,
}

impl Health {
    pub fn note_heartbeat(&mut self, now: Time, roster: &Roster, member: MemberId, waits: Waits) {
        let answered = waits.followers.iter().filter(|(_, samples)| samples.mean().is_some());
        self.note_answers(member, answered.map(|(follower, _)| *follower));
        self.evidence.note(now, roster, member, waits);
    }

    /// The primary has just heard from these, so its links to them aren't cut.
    pub fn note_answers(&mut self, primary: MemberId, followers: impl Iterator<Item = MemberId>) {
        followers.for_each(|follower| self.reach.note_round_trip(primary, follower));
    }

    pub fn note_unreachable(
        &mut self,
        now: Time,
        roster: &Roster,
        reporter: MemberId,
        members: BTreeSet<MemberId>,
    ) {
        members.into_iter().for_each(|member| self.reach.note_failed_dial(now, roster, [reporter, member]));
    }

    /// Scores the latest evidence. Returns the members whose disks have begun or ceased to hang, or links to be bad.
    pub fn review(&mut self, now: Time, roster: &Roster) -> Vec<MemberId> {
        let bad_links = |evidence: &Evidence| BTreeSet::from_iter(evidence.bad_links().map(|(ends, _)| ends));
        let bad_before = bad_links(&self.evidence);
        self.overdue.retain(|_, (at, _)| now < *at + STALL);
        self.evidence
            .review(now, roster, self.stalls.patience_for_load(), |member| self.cases.is_sidelined(member));
        self.cases.review(now, roster, &self.evidence);
        let mut changed = self.stalls.review(now, roster, &self.evidence);
        changed.extend(bad_links(&self.evidence).symmetric_difference(&bad_before).flatten());
        changed.extend(self.reach.review(now, roster, self.patience()));
        changed
    }

    /// Whether both members are up, and nothing passes between them.
    pub fn is_cut(&self, one: MemberId, other: MemberId) -> bool {
        self.reach.is_cut(one, other)
    }

    /// Some gateway can't connect to it, even through other members.
    pub fn is_unreachable(&self, member: MemberId) -> bool {
        self.reach.is_unreachable(member)
    }

    /// For each link that has just been timed, the follower and what a write would have waited for it.
    pub fn waits_for_followers(&self, now: Time) -> impl Iterator<Item = (MemberId, Duration)> {
        self.evidence.waits_for_followers(now)
    }

    /// The round trip that all who talk to the member have to allow for.
    pub fn delay(&self, member: MemberId) -> Duration {
        self.evidence.delay(member)
    }

    pub fn is_behind_a_slow_link(&self, member: MemberId) -> bool {
        self.delay(member) >= OVERDUE && (self.is_sidelined(member) || self.evidence.has_scored(member))
    }

    /// The link is slow though both its ends are sound, so a third replica had better lead.
    pub fn is_bad_link(&self, one: MemberId, other: MemberId) -> bool {
        self.evidence.bad_links().any(|(ends, _)| ends == [one.min(other), one.max(other)])
    }

    /// Whether so long a wait is nothing unusual on the member's links.
    pub fn is_usual_for(&self, member: MemberId, wait: Duration) -> bool {
        !stands_out(wait, self.evidence.round_trip(member).max(self.delay(member)), WAIT_MARGIN)
    }

    /// The end that makes this link slow, and then the other. A slow end's heartbeats and other links are slow too.
    pub fn slow_end_first(&self, now: Time, primary: MemberId, late: MemberId) -> [MemberId; 2] {
        let slowness = |end| {
            (self.evidence.has_late_heartbeats(end), !self.has_just_been_quick(now, end), self.delay(end))
        };
        if slowness(primary) > slowness(late) { [primary, late] } else { [late, primary] }
    }

    /// Whether any of the member's links has just had a quick round trip.
    pub fn has_just_been_quick(&self, now: Time, member: MemberId) -> bool {
        self.evidence.has_just_been_quick(now, member)
    }

    /// Whether the member's links were quick, and none of them is now.
    pub fn is_quick_no_more(&self, now: Time, member: MemberId) -> bool {
        self.evidence.was_ever_quick(member) && !self.has_just_been_quick(now, member)
    }

    /// Whether the member's link to this zone was slow when it was last timed.
    pub fn is_slow_to(&self, member: MemberId, zone: usize) -> bool {
        !stands_out(STALL, self.evidence.last_trip_to(member, zone).max(self.delay(member)), WAIT_MARGIN)
    }

    /// Whether the member is so slow that others lead its shards and send its copies.
    pub fn is_sidelined(&self, member: MemberId) -> bool {
        self.cases.is_sidelined(member)
    }

    /// Sidelined, and not needed for a proof just now.
    pub fn is_kept_out(&self, member: MemberId) -> bool {
        self.cases.is_kept_out(member)
    }

    /// Whether its replicas are to be rebuilt elsewhere. `grace` says how long a hung disk is waited for.
    pub fn must_be_emptied(&self, member: MemberId, grace: impl FnOnce() -> Duration) -> bool {
        self.cases.is_emptied(member)
            || (self.is_hung(member) && self.evidence.syncing_for(member) >= grace())
    }

    /// Whether a member that is receiving, or has just received, so many shards may be sent another.
    pub fn allows_copy(&self, member: MemberId, received: impl FnOnce() -> usize) -> bool {
        !self.cases.was_emptied(member) || received() < SHARDS_ON_TRIAL
    }
}
