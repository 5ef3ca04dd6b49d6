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
//!   nobody's fault ([`fits_budget`]). And no shard gives up a slow replica unless two other full copies are live.
//!
//! There are two remedies (`remedies`). A *sidelined* member is left out of the epochs but follows their logs, which
//! is quick and free to undo. It is *emptied* only once it has been slow for about as long as that takes. A drain
//! waits for neither: when only sidelined members keep its shards from being whole, they are *recalled* for the proofs.
//!
//! The state here is private, and none of it is committed. The leader feeds in heartbeats and stall reports, calls
//! [`Health::review`] on a timer, and asks about one member at a time.

mod evidence;
mod overdue;
mod remedies;
mod stalls;

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::control::{HEARTBEAT_INTERVAL, OVERDUE, STALL};
use ebb_protocol::waits::Waits;
use ebb_protocol::{COPIES, MemberId, Time};

use self::evidence::Evidence;
use self::remedies::Cases;
pub(crate) use self::remedies::{Change, Surroundings, grace};
pub(crate) use self::stalls::Stall;
use self::stalls::Stalls;
use crate::roster::Roster;

/// A wait or a score stands out when it is this many times the usual one, and more than that by a margin.
const STANDS_OUT_BY: u32 = 4;
const WAIT_MARGIN: Duration = Duration::from_millis(20);
/// A member's links must be slow this many times as often as the median member's. Its partners share its trouble, so
/// among four members the ratio is only three.
const LINKS_STAND_OUT_BY: f64 = 2.5;
/// A round trip that stands out from this one is no matter of distance.
const LONGEST_DISTANCE: Duration = Duration::from_millis(100);
/// A hiccup of 2 s stays within it.
const SCORE_MARGIN: Duration = Duration::from_millis(2200);
/// From here, a score can pass the margin on a wait that is over: one heartbeat to report it, and then while it stands.
const SUSPECT_SCORE: Duration = SCORE_MARGIN.checked_div(2).unwrap();
/// A reported wait stands for this long, so that evidence has no gaps between heartbeats.
const WAIT_STANDS_FOR: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// A longer wait adds to the score faster, by half at most.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// The time in which a score fades to a third. It spans several of a lossy link's rare stalls.
const MEMORY: Duration = Duration::from_secs(20);
/// A member's own reads and writes explain a wait as long as they would take at this rate.
const SOUND_BYTES_PER_SECOND: f64 = (512 << 20) as f64;
/// A member that reads and writes this much may be at its machine's limit, where queues of any length build up.
const SATURATING_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

/// Silence and stalls are put up with for this many times the median member's recent peak wait.
const PATIENCE_FACTOR: u32 = 20;
const LONGEST_PATIENCE: Duration = Duration::from_secs(30);
/// Silence gets no more than this many times its usual limit.
const LONGEST_SILENCE_FACTOR: u32 = 8;
/// The time in which peaks and patience fade to a third. A stall that isn't reported for this long is over.
const PEAK_MEMORY: Duration = Duration::from_secs(3);

/// The budget: one member in this many, or else this many zones if the cluster can lose them.
const BUDGET_ONE_IN: usize = 5;
const BUDGET_ZONES: usize = 2;

/// A member that was steadily slow is back once it has been quick for this long. One that was slow only now and then,
/// or has just relapsed, needs [`MEMORY`].
const QUICK_FOR: Duration = Duration::from_secs(1);
/// Long enough for an epoch change, a proof, and the operator to finish.
const RECALL: Duration = Duration::from_secs(5);
/// What moving a member's data is reckoned to take, with many receivers at work.
const MOVE_BYTES_PER_SECOND: u64 = 1 << 30;
const LONGEST_MOVE: Duration = Duration::from_secs(300);
/// An emptied member waits this long for a trial, and twice as long each further time, up to the second figure.
const HOLD_DOWN: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(3600));
/// A member on trial is given this many shards at most, so that a failed trial wastes little.
const SHARDS_ON_TRIAL: usize = 2;

#[derive(Default)]
pub(crate) struct Health {
    evidence: Evidence,
    stalls: Stalls,
    cases: Cases,
    overdue: overdue::Reports,
}

impl Health {
    pub fn note_heartbeat(&mut self, now: Time, roster: &Roster, member: MemberId, waits: Waits) {
        self.evidence.note(now, roster, member, waits);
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
        changed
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

    /// On any of its links.
    pub fn has_just_been_quick(&self, now: Time, member: MemberId) -> bool {
        self.evidence.has_just_been_quick(now, member)
    }

    /// As it was last timed.
    pub fn is_slow_to(&self, member: MemberId, zone: usize) -> bool {
        !stands_out(STALL, self.evidence.last_trip_to(member, zone).max(self.delay(member)), WAIT_MARGIN)
    }

    /// It is slow, so others lead its shards and send its copies.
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

fn stands_out(own: Duration, usual: Duration, margin: Duration) -> bool {
    own > usual * STANDS_OUT_BY + margin
}

/// The lower of the two middle values.
fn median(mut values: Vec<Duration>) -> Option<Duration> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// What is left of `value` after `elapsed`, if it fades to a third in each `period`.
fn faded(value: Duration, elapsed: Duration, period: Duration) -> Duration {
    value.mul_f64((-elapsed.div_duration_f64(period)).exp())
}

/// Whether few enough members, or zones, account for all these troubles. Each is between two members, either of which
/// may be at fault, or names one member twice. A few troubles always fit, or small clusters could never act.
fn fits_budget(troubles: &[[MemberId; 2]], roster: &Roster, always_fit: usize) -> bool {
    let (mut involved, mut unrelated) = (BTreeSet::new(), 0);
    for ends in troubles {
        if ends.iter().all(|end| !involved.contains(end)) {
            involved.extend(*ends);
            unrelated += 1;
        }
    }
    unrelated <= (roster.live_members() / BUDGET_ONE_IN).max(always_fit) || {
        let zones = troubles.iter().map(|ends| ends.map(|end| roster.members[&end].zone));
        let spare_zones = roster.live_zones().saturating_sub(COPIES).clamp(1, BUDGET_ZONES);
        zones_account_for(&Vec::from_iter(BTreeSet::from_iter(zones)), spare_zones)
    }
}

/// Whether so many zones can be chosen that each trouble has an end in one of them.
fn zones_account_for(troubles: &[[usize; 2]], zones: usize) -> bool {
    let Some(first) = troubles.first() else { return true };
    let rest = |zone| Vec::from_iter(troubles.iter().copied().filter(|ends| !ends.contains(zone)));
    zones > 0 && first.iter().any(|zone| zones_account_for(&rest(zone), zones - 1))
}
